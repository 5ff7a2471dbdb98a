package verdict

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/pumalo/pumalo/test/robustness/history"
)

// checkVersionLines requires one content for each version ID, one version ID for each sequence number of a file, and
// commit indexes that increase with the sequence numbers.
func checkVersionLines(operations []*history.Operation) (details []string) {
	firstByVersion, lines := map[string]*history.Operation{}, map[string][]*history.Operation{}
	for _, operation := range operations {
		if operation.Version == "" || operation.Outcome != history.Succeeded {
			continue
		}
		if first := firstByVersion[operation.Version]; strings.Trim(operation.Version, "0") == "" {
			details = append(details, "no version ID was returned by "+operation.String())
		} else if first == nil {
			firstByVersion[operation.Version] = operation
		} else if first.Value != operation.Value {
			details = append(details, fmt.Sprintf("version %s has two contents: %s; %s", operation.Version, first, operation))
		}
		if operation.Identity != "" {
			lines[operation.Identity] = append(lines[operation.Identity], operation)
		}
	}
	for identity, line := range lines {
		slices.SortFunc(line, func(a, b *history.Operation) int { return cmp.Compare(a.Sequence, b.Sequence) })
		for index, next := range line[1:] {
			previous := line[index]
			if previous.Version != next.Version && (previous.Sequence == next.Sequence || previous.CommitIndex >= next.CommitIndex) {
				details = append(details, fmt.Sprintf("sequence numbers %d and %d of file %s are not in one line: %s; %s", previous.Sequence, next.Sequence, identity, previous, next))
			}
		}
	}
	return details
}

func checkDescriptors(operations []*history.Operation) (details []string) {
	for _, read := range selectKinds(operations, history.ReadDescriptor) {
		if read.Outcome == history.Succeeded && read.Value != read.Expected {
			details = append(details, read.String())
		}
	}
	return details
}

// checkPinnedReads requires that a read at a commit index returns the last publish up to that index, every time.
func checkPinnedReads(operations []*history.Operation) (details []string) {
	publishesByKey := groupByKey(operations, history.Write)
	for key, reads := range groupByKey(operations, history.ReadPinned, history.ReadPinnedMount, history.ReadInTask) {
		firstByIndex := map[uint64]*history.Operation{}
		for _, read := range reads {
			if read.Outcome != history.Succeeded && !isAbsentAtIndex(read) || read.Kind == history.ReadInTask && read.CommitIndex == 0 {
				continue
			}
			first := cmp.Or(firstByIndex[read.CommitIndex], read)
			if firstByIndex[read.CommitIndex] = first; first.Value != read.Value {
				details = append(details, fmt.Sprintf("one commit index has two contents: %s; %s", first, read))
			} else if !slices.Contains(listPossibleValues(publishesByKey[key], read.CommitIndex), read.Value) {
				details = append(details, "the last publish up to the commit index differs from "+read.String())
			}
		}
	}
	return details
}

// isAbsentAtIndex reports whether a pinned read found that the first file of its directory did not exist.
func isAbsentAtIndex(read *history.Operation) bool {
	isAtIndex := read.Kind == history.ReadPinned || read.Kind == history.ReadPinnedMount
	return isAtIndex && isNotFound(read) && read.Value == history.Absent && read.Return < read.RetainedUntil
}

func isNotFound(operation *history.Operation) bool {
	return operation.ErrorCode == "ENOENT" || operation.ErrorCode == "ErrNotFound"
}

func listPossibleValues(publishes []*history.Operation, commitIndex uint64) (values []history.Value) {
	last := &history.Operation{Value: history.Absent}
	for _, publish := range publishes {
		if publish.Outcome == history.Unknown {
			values = append(values, publish.Value)
		} else if publish.Outcome == history.Succeeded && publish.CommitIndex <= commitIndex && publish.CommitIndex > last.CommitIndex {
			last = publish
		}
	}
	return append(values, last.Value)
}

// checkLastKnownReads requires that a peer never serves a file older than it has seen, unless it has lost its data since.
func checkLastKnownReads(operations []*history.Operation, faults timeline) (details []string) {
	for _, read := range selectKinds(operations, history.ReadLastKnown) {
		isOlder := isNotFound(read) || read.Outcome == history.Succeeded && read.CommitIndex < read.SeenIndex
		if isOlder && !faults.hasLostData(read.Peer, read.Since, read.Return) {
			details = append(details, fmt.Sprintf("the client had seen commit index %d before %s", read.SeenIndex, read))
		}
	}
	return details
}
