package verdict

import (
	"cmp"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/test/robustness/history"
)

type operation = history.Operation

const first, second, third, fourth history.Value = 11, 12, 13, 14

const sceneKey = "directory/0.blend"

var (
	create     = operation{Kind: history.Swap, Value: first, Size: 1}
	replace    = operation{Kind: history.Swap, Expected: first, Value: second, Size: 2}
	readFirst  = operation{Kind: history.Read, Value: first}
	readSecond = operation{Kind: history.Read, Value: second}

	lateSave  = operation{Kind: history.Swap, Method: "mount O_TRUNC", Expected: first, Value: second, Outcome: history.Unknown}
	mountSave = operation{Kind: history.Swap, Method: "mount rename", Expected: first, Value: third}

	mountRead     = operation{Kind: history.Read, Method: "mount read", Value: first}
	colleagueSave = operation{Kind: history.Write, Value: second, Client: "colleague"}
	unrelatedCall = operation{Kind: history.Stat, Method: "mount stat", Outcome: history.Failed}
	staleUnlink   = operation{Kind: history.Remove, Method: "mount unlink", Outcome: history.Failed, ErrorCode: "ESTALE"}

	longLock      = withLateReturn(operation{Kind: history.Lock})
	confirmedLock = withLateReturn(operation{Kind: history.Lock, IsConfirmed: true})
	lateLock      = operation{Kind: history.Lock, Since: 29 * time.Second, Call: 30 * time.Second}

	appendFirst, appendSecond = operation{Kind: history.Append, Value: first}, operation{Kind: history.Append, Value: second}

	publishFirst  = operation{Kind: history.Write, Value: first, CommitIndex: 10}
	publishSecond = operation{Kind: history.Write, Value: second, CommitIndex: 20}
	readPinned    = operation{Kind: history.ReadPinned, Value: first, CommitIndex: 19, RetainedUntil: time.Hour}

	failedVersionRead = operation{Kind: history.ReadVersion, Outcome: history.Failed, ErrorCode: "EIO", RetainedUntil: time.Hour}
	renameDirectory   = operation{Kind: history.Remove, Method: "mount rename directory"}
)

func withOutcome(o operation, outcome history.Outcome) operation {
	o.Outcome = outcome
	return o
}

// withLateReturn makes o concurrent with all later operations.
func withLateReturn(o operation) operation {
	o.Return = time.Minute
	return o
}

func withCall(o operation, call time.Duration) operation {
	o.Call = call
	return o
}

func withKey(o operation, key string) operation {
	o.Key = key
	return o
}

func withClient(o operation, client string) operation {
	o.Client = client
	return o
}

func withMethod(o operation, method string) operation {
	o.Method = method
	return o
}

func withSceneKey(sequence []operation) []operation {
	for index := range sequence {
		sequence[index].Key = sceneKey
	}
	return sequence
}

// newLateSaveSequence has uncertainSave commit between the read of the base of save, and save.
func newLateSaveSequence(uncertainSave, save operation) []operation {
	return []operation{create, uncertainSave, readFirst, withClient(readSecond, "colleague"), save}
}

// newTaskRead reads in a task that started at startMilliseconds. The operation at index i of a sequence starts at 2i ms, and takes 1 ms.
func newTaskRead(key string, value history.Value, startMilliseconds int) operation {
	startTime := time.Duration(startMilliseconds) * time.Millisecond
	return operation{Kind: history.ReadInTask, Key: key, Value: value, Since: startTime, Until: time.Minute}
}

// newIndexRead reads an unused key in a task whose start lasted from 1.5 ms to readyTime.
func newIndexRead(seenIndex uint64, readyTime time.Duration) operation {
	return operation{Kind: history.ReadInTask, Key: "unused", SeenIndex: seenIndex, Since: 1500 * time.Microsecond, Until: readyTime}
}

func withUntil(o operation, until time.Duration) operation {
	o.Until = until
	return o
}

func newFault(nodes ...string) operation {
	return withLateReturn(operation{Kind: history.Fault, Nodes: nodes, Restarts: true})
}

func newPause(nodes ...string) operation {
	return withLateReturn(operation{Kind: history.Fault, Nodes: nodes})
}

func withDataLoss(fault operation) operation {
	fault.LosesData = true
	return fault
}

func newLongFault(duration time.Duration) operation {
	return operation{Kind: history.Fault, Nodes: []string{"peer1"}, Return: duration, Restarts: true}
}

// newPinnedMountRead reads, ten minutes after the pin, a tree in which publishFirst is current.
func newPinnedMountRead(value history.Value, errorCode string) operation {
	read := operation{Kind: history.ReadPinnedMount, Value: value, CommitIndex: 19, Since: 1, Call: 10 * time.Minute, RetainedUntil: history.Infinity, Retention: time.Minute}
	if read.ErrorCode = errorCode; errorCode != "" {
		read.Outcome = history.Failed
	}
	return read
}

func newLogRead(values ...history.Value) operation {
	return operation{Kind: history.ReadLog, Value: history.HashValues(0, values...), Values: values}
}

// violationCases are legal histories, each of which violates rule once the operation at index is replaced.
var violationCases = []struct {
	name, rule  string
	legal       []operation
	index       int
	replacement operation
}{
	{"stale read", "linearizable", []operation{create, withLateReturn(replace), readFirst}, 1, replace},
	{"stale size", "linearizable", []operation{create, replace, {Kind: history.Stat, Size: 2}}, 2, operation{Kind: history.Stat, Size: 1}},
	{"stale missing name", "linearizable", []operation{create, {Kind: history.Exists}}, 1, operation{Kind: history.Read}},
	{"stale probe", "linearizable", []operation{create, replace, {Kind: history.Probe, Expected: first, Outcome: history.Refused}}, 2, operation{Kind: history.Probe, Expected: first}},
	{"stale listing", "linearizable", []operation{create, {Kind: history.List, Key: "directory", Value: 1}}, 1, operation{Kind: history.List, Key: "directory"}},
	{"read of an older version than before", "linearizable", []operation{create, withLateReturn(replace), readSecond, readSecond}, 3, readFirst},
	{"lost update", "linearizable", []operation{create, replace, withOutcome(replace, history.Refused)}, 2, replace},
	{"lost update by rename", "linearizable", []operation{create, {Kind: history.Remove}, {Kind: history.Rename, Expected: first, Value: third}}, 1, replace},
	{"overwrite of another client's late save", "linearizable", newLateSaveSequence(lateSave, mountSave), 1, withClient(lateSave, "colleague")},
	{"overwrite of an acknowledged save", "linearizable", newLateSaveSequence(lateSave, mountSave), 1, withLateReturn(withOutcome(lateSave, history.Succeeded))},
	{"put over its client's late save", "linearizable", newLateSaveSequence(lateSave, mountSave), 4, withMethod(mountSave, "client put")},
	{"exclusive create over its client's late save", "linearizable", newLateSaveSequence(lateSave, mountSave), 4, operation{Kind: history.Swap, Method: "mount O_EXCL", Value: history.Empty}},
	{"overwrite of a colleague's save that follows a late save", "linearizable", []operation{create, lateSave, readFirst, readSecond, readSecond, mountSave},
		4, operation{Kind: history.Swap, Client: "colleague", Expected: second, Value: fourth}},
	{"overwrite of a colleague's save after an uncertain rename", "linearizable",
		[]operation{create, {Kind: history.Write, Method: "client rename", Value: fourth, Outcome: history.Unknown}, readFirst, readFirst, mountSave}, 3, withClient(replace, "colleague")},
	{"overwrite of a late put of a scene", "linearizable", withSceneKey(newLateSaveSequence(lateSave, mountSave)), 1, withKey(withMethod(lateSave, "client put"), sceneKey)},
	{"overwrite of another client's late put", "linearizable", newLateSaveSequence(withMethod(lateSave, "client put"), mountSave), 1, withClient(withMethod(lateSave, "client put"), "colleague")},
	{"refusal without a conflict", "linearizable", []operation{create, replace}, 1, withOutcome(replace, history.Refused)},
	{"second exclusive create", "linearizable", []operation{create, withOutcome(create, history.Refused)}, 1, create},
	{"failed save that took effect", "linearizable", []operation{create, withOutcome(replace, history.Unknown), readFirst, readSecond}, 1, withOutcome(replace, history.Failed)},
	{"killed writer that was published", "linearizable", []operation{create, {Kind: history.Write, Value: second, Outcome: history.Failed}, readFirst}, 2, readSecond},
	{"empty file after a failed close", "linearizable", []operation{create, withOutcome(replace, history.Unknown), readFirst}, 2, operation{Kind: history.Read, Value: history.Empty}},
	{"lost save", "linearizable", []operation{withOutcome(create, history.Unknown), {Kind: history.Audit, Client: "auditor"}}, 0, create},

	{"lost append", "appends", []operation{appendFirst, withOutcome(appendSecond, history.Unknown), newLogRead(first)}, 1, appendSecond},
	{"repeated append", "appends", []operation{appendFirst, newLogRead(first)}, 1, newLogRead(first, first)},
	{"reordered appends", "appends", []operation{withLateReturn(appendFirst), appendSecond, newLogRead(second, first)}, 0, appendFirst},
	{"failed append that took effect", "appends", []operation{appendFirst, newLogRead(first)}, 0, withOutcome(appendFirst, history.Failed)},
	{"stale log", "appends", []operation{appendFirst, newLogRead(first), newLogRead(first)}, 1, newLogRead()},
	{"follower that mixes versions", "appends", []operation{appendFirst, appendSecond, {Kind: history.FollowLog, Size: 1, Value: history.HashValues(0, first)}, newLogRead(first, second)},
		2, operation{Kind: history.FollowLog, Size: 1, Value: history.HashValues(0, second)}},
	{"log that is not live", "live logs", []operation{{Kind: history.AwaitLog}}, 0, operation{Kind: history.AwaitLog, Outcome: history.Refused}},

	{"forked file", "one line", []operation{{Kind: history.Write, Identity: "i", Sequence: 1, Version: "a", CommitIndex: 1}, {Kind: history.Write, Identity: "i", Sequence: 2, Version: "b", CommitIndex: 2}},
		1, operation{Kind: history.Write, Identity: "i", Sequence: 1, Version: "b", CommitIndex: 2}},
	{"save without a version", "one line", []operation{{Kind: history.Write, Version: "0a"}}, 0, operation{Kind: history.Write, Version: "00"}},
	{"mutable version", "one line", []operation{{Kind: history.Write, Version: "a", Value: first}, {Kind: history.ReadVersion, Version: "a", Value: first}},
		1, operation{Kind: history.ReadVersion, Version: "a", Value: second}},

	{"mixed blocks", "valid content", []operation{{Kind: history.Read, Outcome: history.Failed, ErrorCode: "EIO"}}, 0, operation{Kind: history.Read, Outcome: history.Failed, ErrorCode: "invalid content"}},
	{"ESTALE after one rename", "documented errors", []operation{create, renameDirectory, publishFirst, withLateReturn(renameDirectory), {Kind: history.Read, Outcome: history.Failed, ErrorCode: "ESTALE"}}, 1, readFirst},
	{"descriptor at another version", "descriptors", []operation{{Kind: history.ReadDescriptor, Expected: first, Value: first}}, 0, operation{Kind: history.ReadDescriptor, Expected: first, Value: second}},
	{"pinned read that is too old", "pinned", []operation{publishFirst, publishSecond, readPinned}, 2, operation{Kind: history.ReadPinned, Value: first, CommitIndex: 20}},
	{"pinned read that is too new", "pinned", []operation{publishFirst, publishSecond, readPinned}, 2, operation{Kind: history.ReadPinned, Value: second, CommitIndex: 19}},
	{"pinned read that changes", "pinned", []operation{publishFirst, withOutcome(publishSecond, history.Unknown), readPinned, readPinned}, 3, operation{Kind: history.ReadPinned, Value: second, CommitIndex: 19}},
	{"task that starts in an old tree", "a task sees", []operation{create, withLateReturn(replace), newTaskRead("", first, 4)}, 1, replace},
	{"task that lacks a saved file", "a task sees", []operation{create, newTaskRead("", history.Absent, 1)}, 1, newTaskRead("", history.Absent, 2)},
	{"task that is older than another read", "a task sees", []operation{create, withOutcome(replace, history.Unknown), readFirst, newTaskRead("", first, 6)}, 2, readSecond},
	{"task that is older than a publish", "a task sees", []operation{publishFirst, withLateReturn(publishSecond), newTaskRead("", first, 4)}, 1, publishSecond},
	{"task that sees a failed save", "a task sees", []operation{create, withOutcome(replace, history.Unknown), newTaskRead("", second, 1)}, 1, withOutcome(replace, history.Failed)},
	{"task that sees a later save but not an earlier one", "a task sees", []operation{create, replace, withKey(create, "b"), newTaskRead("b", first, 2), newTaskRead("", second, 2)}, 4, newTaskRead("", first, 2)},
	{"task that misses a save and then sees a later one", "a task sees", []operation{create, replace, withKey(create, "b"), newTaskRead("", first, 2), newTaskRead("b", history.Absent, 2)}, 4, newTaskRead("b", first, 2)},
	{"task whose file changes", "a task sees", []operation{create, withLateReturn(replace), newTaskRead("", first, 4), newTaskRead("", first, 4)}, 3, newTaskRead("", second, 4)},
	{"task that sees a save after its start", "a task sees",
		[]operation{create, replace, withUntil(newTaskRead("", first, 1), time.Millisecond)},
		2, withUntil(newTaskRead("", second, 1), time.Millisecond)},
	{"task whose commit index advances", "one commit index", []operation{newIndexRead(10, time.Minute), newIndexRead(10, time.Minute)},
		1, newIndexRead(11, time.Minute)},
	{"task at an index before its start", "one commit index", []operation{publishFirst, newIndexRead(10, time.Minute)},
		1, newIndexRead(9, time.Minute)},
	{"task at an index after its start", "one commit index", []operation{publishFirst, publishSecond, newIndexRead(19, 1600*time.Microsecond)},
		2, newIndexRead(20, 1600*time.Microsecond)},
	{"task at another index", "pinned reads", []operation{publishFirst, publishSecond, {Kind: history.ReadInTask, Value: first, CommitIndex: 19}}, 2, operation{Kind: history.ReadInTask, Value: second, CommitIndex: 19}},
	{"task that cannot read", "P4", []operation{newFault("peer1"), {Kind: history.ReadInTask, Outcome: history.Failed, ErrorCode: "EIO", RetainedUntil: history.Infinity}}, 0, newFault("peer2")},
	{"task that does not start", "tasks start", []operation{newFault("peer1"), {Kind: history.StartTask, Outcome: history.Failed, ErrorCode: "not started"}}, 0, newFault("peer2")},
	{"last-known older than seen", "last-known", []operation{withDataLoss(newFault("peer1")), {Kind: history.ReadLastKnown, SeenIndex: 2, CommitIndex: 1}}, 0, withDataLoss(newFault("peer2"))},
	{"last-known older than seen before a restart", "last-known", []operation{withDataLoss(newFault("peer1")), {Kind: history.ReadLastKnown, SeenIndex: 2, CommitIndex: 1}}, 0, newFault("peer1")},

	{"unreadable with two failed peers", "P4", []operation{newFault("peer2", "peer3", "peer4"), failedVersionRead}, 0, newFault("peer2", "peer3", "ring1", "ring2", "ring3")},
	{"collected too early", "P4", []operation{newFault(), {Kind: history.ReadVersion, Outcome: history.Failed, ErrorCode: "ENOENT"}}, 1, failedVersionRead},
	{"pinned mount that moves", "pinned reads", []operation{publishFirst, publishSecond, newPinnedMountRead(first, "")}, 2, newPinnedMountRead(second, "")},
	{"pinned mount that starts too old", "new pinned mount", []operation{withLateReturn(publishSecond), {Kind: history.Pin, CommitIndex: 19}}, 0, publishSecond},
	{"expired pinned file reported as missing", "pinned reads", []operation{publishFirst, newLongFault(time.Minute), newPinnedMountRead(0, "EIO")}, 2, newPinnedMountRead(0, "ENOENT")},
	{"pin lost in a short outage", "P4", []operation{publishFirst, newLongFault(time.Minute), newPinnedMountRead(0, "EIO")}, 1, newLongFault(50 * time.Second)},
	{"pinned mount unreadable after a restart", "P4", []operation{newLongFault(time.Second), newPinnedMountRead(0, "not mounted")}, 1, newPinnedMountRead(0, "ENOTCONN")},
	{"pinned mount gone without a restart", "P4", []operation{newFault("peer1"), newPinnedMountRead(0, "not mounted")}, 0, newFault("peer2")},
	{"restore of a retained version refused", "documented errors", []operation{{Kind: history.Write, Outcome: history.Failed, ErrorCode: "ErrExpired", RetainedUntil: 1}},
		0, operation{Kind: history.Write, Outcome: history.Failed, ErrorCode: "ErrExpired", RetainedUntil: time.Hour}},
	{"unlink refused after a read of the current version", "documented errors", []operation{create, mountRead, colleagueSave, unrelatedCall, staleUnlink},
		3, withMethod(readSecond, "mount read")},
	{"unlink refused to a client that never used the name", "documented errors", []operation{create, mountRead, colleagueSave, staleUnlink}, 1, unrelatedCall},
	{"unlink refused to a client that saved last", "documented errors", []operation{create, mountRead, colleagueSave, unrelatedCall, staleUnlink},
		3, operation{Kind: history.Write, Method: "mount rename", Value: third}},
	{"unlink refused although the peer kept the base", "documented errors", []operation{withDataLoss(newFault("peer1")), create, colleagueSave, withMethod(readSecond, "mount read"), staleUnlink},
		0, newFault("peer1")},
	{"attribute change refused", "documented errors", []operation{publishFirst}, 0, operation{Kind: history.Write, Outcome: history.Failed, ErrorCode: "ESTALE"}},
	{"refused bytes lost", "refused saves", []operation{newFault("peer1"), {Kind: history.ReadRefused, Expected: first, RetainedUntil: time.Hour}}, 0, newFault("peer2")},
	{"write without a majority", "P5", []operation{withLateReturn(operation{Kind: history.NoMajority}), withOutcome(create, history.Unknown)}, 1, create},
	{"no read without a majority", "P5", []operation{withLateReturn(operation{Kind: history.NoMajority}), {Kind: history.ReadVersion}}, 1, withLateReturn(operation{Kind: history.ReadVersion})},
	{"no task with a standby", "P5", []operation{withLateReturn(operation{Kind: history.Standby}), {Kind: history.StartTask}}, 1, withLateReturn(operation{Kind: history.StartTask})},
	{"lock that expires without a fault", "locks", []operation{newPause("peer1"), withLateReturn(operation{Kind: history.Lock}), {Kind: history.Lock, Call: 30 * time.Second}}, 0, newPause("peer2")},
	{"lock that expires early", "locks", []operation{newPause("peer1"), withLateReturn(operation{Kind: history.Lock}), {Kind: history.Lock, Call: 15 * time.Second}}, 2, operation{Kind: history.Lock, Call: 14 * time.Second}},
	{"lock that expires soon after a fault", "locks", []operation{withLateReturn(operation{Kind: history.Lock}), withCall(newPause("peer1"), 15*time.Second), {Kind: history.Lock, Call: 30 * time.Second}},
		1, withCall(newPause("peer1"), 16*time.Second)},
	{"lock that expires in a fault of a ring minority", "locks", []operation{newPause("ring1", "ring2", "ring3"), longLock, lateLock}, 0, newPause("ring1", "ring2")},
	{"change under an expired lock", "locks", []operation{newPause("peer1"), longLock, lateLock}, 1, confirmedLock},
	{"change under a lock that a restart ended", "locks", []operation{withDataLoss(newFault("peer1")), confirmedLock, lateLock}, 0, newFault("peer1")},
	{"change under a lock that expired before its reply", "locks", []operation{newPause("peer1"), withCall(confirmedLock, 29*time.Second), withCall(longLock, 30*time.Second)},
		2, withCall(confirmedLock, 30*time.Second)},
	{"second holder after a lock of unknown length", "locks", []operation{newPause("peer2"), longLock, {Kind: history.Lock, Call: time.Second, Return: time.Second}, withCall(lateLock, 2*time.Minute)},
		3, lateLock},
	{"two lock holders", "locks", []operation{{Kind: history.Lock}, {Kind: history.Lock}}, 0, withLateReturn(operation{Kind: history.Lock})},
}

// checkSequence checks operations that run one after another, followed by an unrelated change and an audit.
func checkSequence(t *testing.T, sequence []operation) []Violation {
	var operations []*operation
	for index, o := range append(sequence, operation{Kind: history.Write, Key: "other", Call: time.Hour}, operation{Kind: history.Audit, Call: 2 * time.Hour}) {
		o.Call = cmp.Or(o.Call, time.Duration(2*index)*time.Millisecond)
		o.Return, o.Outcome = cmp.Or(o.Return, o.Call+time.Millisecond), cmp.Or(o.Outcome, history.Succeeded)
		o.Key, o.Client, o.Peer = cmp.Or(o.Key, history.FormatEntryKey("directory", 0)), cmp.Or(o.Client, "client"), "peer1"
		operations = append(operations, &o)
	}
	return Check(operations, t.TempDir()).Violations
}

func TestEachViolationIsDetected(t *testing.T) {
	for _, testCase := range violationCases {
		t.Run(testCase.name, func(t *testing.T) {
			require.Empty(t, checkSequence(t, testCase.legal))
			illegal := slices.Clone(testCase.legal)
			illegal[testCase.index] = testCase.replacement
			violations := checkSequence(t, illegal)
			require.Len(t, violations, 1)
			require.Contains(t, violations[0].Rule, testCase.rule)
		})
	}
}

func TestIOErrorNeedsARecentFault(t *testing.T) {
	fault := operation{Kind: history.Fault, Nodes: []string{"peer2"}, Call: time.Minute, Return: 2 * time.Minute}
	for call, violationCount := range map[time.Duration]int{time.Second: 1, 90 * time.Second: 0, 149 * time.Second: 0, 151 * time.Second: 1} {
		sequence := []operation{fault, {Kind: history.Read, Outcome: history.Failed, ErrorCode: "EIO", Call: call}}
		require.Len(t, checkSequence(t, sequence), violationCount, "call at %s", call)
	}
}

func TestIncompleteHistoryIsRejected(t *testing.T) {
	require.Contains(t, Check(nil, t.TempDir()).String(), "no change was acknowledged")
	require.Contains(t, Check([]*operation{new(withOutcome(create, history.Succeeded))}, t.TempDir()).String(), "no audit")
}

func TestViolationLeavesDiagram(t *testing.T) {
	directory := t.TempDir()
	Check([]*operation{new(withOutcome(readFirst, history.Succeeded))}, directory)
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Len(t, entries, 1)
}
