// Package history records what clients sent and got back, and which faults were in effect meanwhile.
package history

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"
)

// Infinity is later than every recorded time.
const Infinity = time.Duration(math.MaxInt64)

// Value identifies the content of a file. No two saves write the same Value, except for Empty.
type Value uint64

// The values that have no generated content.
const (
	Absent Value = iota // the name does not exist
	Empty
)

// Kind is the meaning of an operation to the checkers.
type Kind string

// The kinds of operation, with the fields that each one uses.
const (
	Read   Kind = "read"   // Key has Value
	Stat   Kind = "stat"   // Key has Size bytes
	Exists Kind = "exists" // Key is not Absent
	Probe  Kind = "probe"  // Key has Expected; Refused if it has not
	List   Kind = "list"   // bit i of Value is set if FormatEntryKey(Key, i) exists

	Swap   Kind = "swap"   // replaces Expected with Value, which has Size bytes
	Rename Kind = "rename" // is Swap, but also succeeds if Key is Absent, since it then overwrites nothing
	Write  Kind = "write"  // replaces any value with Value, which has Size bytes
	Remove Kind = "remove" // Refused if Key is Absent

	Append  Kind = "append"   // adds Value to the log at Key
	ReadLog Kind = "read-log" // the log has Size records whose HashValues is Value; an audit also lists the Values
	// FollowLog is ReadLog through a descriptor that was opened earlier, which may lack the newest records.
	FollowLog Kind = "follow-log"
	AwaitLog  Kind = "await-log" // unacknowledged appends were committed, or reached a descriptor; Refused if not in time

	Lock Kind = "lock" // an exclusive lock on Key was requested at Since, and held from Call to Return

	ReadVersion    Kind = "read-version"    // Version has Value
	ReadDescriptor Kind = "read-descriptor" // a descriptor that had Expected when it was opened at Since has Value
	ReadPinned     Kind = "read-pinned"     // Key had Value at CommitIndex
	ReadLastKnown  Kind = "read-last-known" // Key is at CommitIndex; the client saw it at SeenIndex after Since

	Pin             Kind = "pin"               // the current tree was mounted at CommitIndex
	ReadPinnedMount Kind = "read-pinned-mount" // is ReadPinned, in a mount that was requested at Since
	ReadRefused     Kind = "read-refused"      // the conflicts have Value for the save of Expected, which began at Call

	StartTask Kind = "start-task" // `pumalo run` started its command
	// ReadInTask found that Key has Value in the task that Client started at Since. Until is when that start had returned,
	// or zero with --at. The task's tree had CommitIndex at its start and SeenIndex after the read, unless they are zero.
	ReadInTask Kind = "read-in-task"

	Audit Kind = "audit" // Client has read every key that exists

	Fault      Kind = "fault"       // the fault named by Method impaired Nodes, at most from Call to Return
	NoMajority Kind = "no-majority" // the ring had no majority, at least from Call to Return
	Standby    Kind = "standby"     // as NoMajority, and the status at Call said that current reads continue
)

// Outcome is what the caller may conclude from a result.
type Outcome string

// The outcomes.
const (
	Succeeded Outcome = "succeeded"
	Refused   Outcome = "refused" // the precondition was false, and nothing was changed
	Failed    Outcome = "failed"  // nothing was changed or observed
	Unknown   Outcome = "unknown" // the change may take effect at any time after Call, or never
)

// Operation is one call and its result.
type Operation struct {
	ID     int64  `json:"id"` // unique for Client
	Client string `json:"client"`
	Peer   string `json:"peer,omitempty"`
	Kind   Kind   `json:"kind"`
	Method string `json:"method,omitempty"` // the system calls or client method
	Key    string `json:"key,omitempty"`

	Call      time.Duration `json:"call"`
	Return    time.Duration `json:"return"`
	Outcome   Outcome       `json:"outcome"`
	ErrorCode string        `json:"error_code,omitempty"` // the name of an errno or of a client error
	Error     string        `json:"error,omitempty"`

	Value    Value   `json:"value,omitempty"`
	Expected Value   `json:"expected,omitempty"`
	Values   []Value `json:"values,omitempty"`
	Size     int64   `json:"size,omitempty"`

	Identity    string `json:"identity,omitempty"`
	Sequence    uint64 `json:"sequence,omitempty"`
	Version     string `json:"version,omitempty"`
	CommitIndex uint64 `json:"commit_index,omitempty"`
	SeenIndex   uint64 `json:"seen_index,omitempty"`

	Since time.Duration `json:"since,omitempty"`
	Until time.Duration `json:"until,omitempty"`
	// RetainedUntil is the earliest time at which the version that is read may expire.
	RetainedUntil time.Duration `json:"retained_until,omitempty"`
	// Retention is the cluster's retention period, for a read that depends on a pin.
	Retention time.Duration `json:"retention,omitempty"`
	Nodes     []string      `json:"nodes,omitempty"`
	// Restarts states that a Fault may have ended the processes of its Nodes.
	Restarts bool `json:"restarts,omitempty"`
	// LosesData states that a Fault may have destroyed or rolled back what its Nodes had on disk.
	LosesData bool `json:"loses_data,omitempty"`
	// IsConfirmed states that a change under a Lock, or its release, was called after Return and succeeded.
	IsConfirmed bool `json:"is_confirmed,omitempty"`
}

// IsChange reports whether the operation may modify its key.
func (o *Operation) IsChange() bool {
	return o.Kind == Swap || o.Kind == Rename || o.Kind == Write || o.Kind == Remove || o.Kind == Append
}

// UsesMount reports whether the operation was made by system calls on a mount.
func (o *Operation) UsesMount() bool { return strings.HasPrefix(o.Method, "mount ") }

func (o *Operation) String() string {
	return fmt.Sprintf("%s #%d [%.6f, %.6f] %s (%s) %s expected=%d value=%d size=%d index=%d: %s %s", o.Client, o.ID, o.Call.Seconds(),
		o.Return.Seconds(), o.Kind, o.Method, o.Key, o.Expected, o.Value, o.Size, o.CommitIndex, o.Outcome, o.Error)
}

// ListedEntryCount is the number of names that a List covers.
const ListedEntryCount = 16

// FormatEntryKey returns the key of a numbered entry of directory.
func FormatEntryKey(directory string, index int) string { return directory + "/" + strconv.Itoa(index) }

// HashValues extends hash, which is zero for an empty log, by values.
func HashValues(hash Value, values ...Value) Value {
	for _, value := range values {
		hash = (hash ^ hash>>29 ^ value) * 0x9e3779b97f4a7c15
	}
	return hash
}
