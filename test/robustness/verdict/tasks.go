package verdict

import (
	"fmt"
	"slices"
	"time"

	"github.com/pumalo/pumalo/test/robustness/history"
)

// Tasks read only keys that are never removed, and whose values are each written once.

// lifetime bounds the time in which a key had one value.
type lifetime struct{ start, end time.Duration }

type taskID struct {
	client    string
	startTime time.Duration
}

// checkTaskIndexes requires exactly one commit index for each task. Without --at, it has every publish that returned before
// the task's start, and none that was called after it. checkPinnedReads compares the task's shots with that index.
func checkTaskIndexes(operations []*history.Operation) (details []string) {
	publishes := slices.DeleteFunc(selectKinds(operations, history.Write), func(publish *history.Operation) bool {
		return publish.Outcome != history.Succeeded || publish.CommitIndex == 0
	})
	indexes := map[taskID]uint64{}
	for _, read := range selectKinds(operations, history.ReadInTask) {
		task := taskID{read.Client, read.Since}
		for _, index := range []uint64{read.CommitIndex, read.SeenIndex} {
			if index == 0 || index == indexes[task] {
				continue
			}
			contradicts := func(publish *history.Operation) bool {
				return publish.Return < read.Since && publish.CommitIndex > index || publish.Call > read.Until && publish.CommitIndex <= index
			}
			if indexes[task] != 0 {
				details = append(details, fmt.Sprintf("one task had the commit indexes %d and %d: %s", indexes[task], index, read))
			} else if position := slices.IndexFunc(publishes, contradicts); position >= 0 && read.Until != 0 {
				details = append(details, fmt.Sprintf("commit index %d was not current at the task's start: %s; %s", index, read, publishes[position]))
			}
			indexes[task] = index
		}
	}
	return details
}

// checkTaskViews requires that all reads of a task without --at are explained by the tree of one moment of its start. It
// does not rely on the commit index that the task reports.
func checkTaskViews(operations []*history.Operation) (details []string) {
	// latestStart and earliestEnd are the reads that bound the moment of a task's tree.
	type bounds struct {
		lifetime
		latestStart, earliestEnd *history.Operation
	}
	tasks, registers := map[taskID]*bounds{}, groupByKey(operations, history.Read, history.Swap, history.Write)
	lifetimesByKey := map[string]map[history.Value]lifetime{}
	for _, read := range selectKinds(operations, history.ReadInTask) {
		if read.Outcome != history.Succeeded || read.Until == 0 {
			continue
		}
		if lifetimesByKey[read.Key] == nil {
			lifetimesByKey[read.Key] = findLifetimes(registers[read.Key])
		}
		current, wasWritten := lifetimesByKey[read.Key][read.Value]
		task := tasks[taskID{read.Client, read.Since}]
		if task == nil {
			task = &bounds{lifetime: lifetime{0, history.Infinity}}
			tasks[taskID{read.Client, read.Since}] = task
		}
		switch {
		case !wasWritten || current.start > read.Return:
			details = append(details, "no save that may have succeeded wrote the result of "+read.String())
		case current.end < read.Since:
			details = append(details, fmt.Sprintf("the value was replaced by %.6f, and the task started at %.6f: %s", current.end.Seconds(), read.Since.Seconds(), read))
		case current.start > read.Until:
			details = append(details, fmt.Sprintf("the save began at %.6f, and the task had started by %.6f: %s",
				current.start.Seconds(), read.Until.Seconds(), read))
		case current.end < task.start:
			details = append(details, fmt.Sprintf("one task saw two trees: %s; %s", task.latestStart, read))
		case current.start > task.end:
			details = append(details, fmt.Sprintf("one task saw two trees: %s; %s", task.earliestEnd, read))
		default:
			if current.start > task.start {
				task.start, task.latestStart = current.start, read
			}
			if current.end < task.end {
				task.end, task.earliestEnd = current.end, read
			}
		}
	}
	return append(details, checkRepeatedTaskReads(operations)...)
}

// checkRepeatedTaskReads tells two values apart even if their saves overlap.
func checkRepeatedTaskReads(operations []*history.Operation) (details []string) {
	for _, reads := range groupByKey(operations, history.ReadInTask) {
		firstByTask := map[string]*history.Operation{}
		for _, read := range reads {
			task := fmt.Sprint(read.Client, read.Since)
			if first := firstByTask[task]; read.Outcome != history.Succeeded {
				continue
			} else if first == nil {
				firstByTask[task] = read
			} else if first.Value != read.Value {
				details = append(details, fmt.Sprintf("one task saw two values: %s; %s", first, read))
			}
		}
	}
	return details
}

// findLifetimes returns the lifetime of each value that register may have had. A value ends once a save that must follow
// it has been acknowledged or read.
func findLifetimes(register []*history.Operation) map[history.Value]lifetime {
	// visibleTimes has a time by which each value had been committed.
	visibleTimes := map[history.Value]time.Duration{history.Absent: -1}
	for _, operation := range register {
		if known, isKnown := visibleTimes[operation.Value]; operation.Outcome == history.Succeeded && (!isKnown || operation.Return < known) {
			visibleTimes[operation.Value] = operation.Return
		}
	}
	changes := slices.DeleteFunc(slices.Clone(register), func(operation *history.Operation) bool {
		return !operation.IsChange() || operation.Outcome == history.Failed || operation.Outcome == history.Refused
	})
	lifetimes := map[history.Value]lifetime{}
	for _, change := range append(changes, &history.Operation{Value: history.Absent}) {
		visibleTime, wasVisible := visibleTimes[change.Value]
		current := lifetime{change.Call, history.Infinity}
		for _, next := range changes {
			mustFollow := wasVisible && next.Call > visibleTime || next.Kind == history.Swap && next.Expected == change.Value
			if nextTime, isCommitted := visibleTimes[next.Value]; isCommitted && mustFollow {
				current.end = min(current.end, nextTime)
			}
		}
		lifetimes[change.Value] = current
	}
	return lifetimes
}

// checkTaskStarts allows a start to fail for another reason than an unavailable cluster only while its peer restarts, or
// once its tree may have expired. It applies only to a history whose faults are recorded.
func checkTaskStarts(operations []*history.Operation, faults timeline) (details []string) {
	for _, start := range selectKinds(operations, history.StartTask) {
		mayHaveExpired := start.RetainedUntil != 0 && start.Return >= start.RetainedUntil
		if start.ErrorCode == "not started" && len(faults) > 0 && !mayHaveExpired && !faults.hasRestarted(start.Peer, start.Call, start.Return) {
			details = append(details, start.String())
		}
	}
	return details
}
