package verdict

import (
	"fmt"
	"slices"

	"github.com/pumalo/pumalo/test/robustness/history"
)

// pinRenewalsPerRetention is how often a peer renews a pin, each of which lasts for one retention period.
const pinRenewalsPerRetention = 8

// checkPins requires that a mount of the current tree includes every commit that a client saw before it was requested.
func checkPins(operations []*history.Operation) (details []string) {
	commits := slices.DeleteFunc(slices.Clone(operations), func(operation *history.Operation) bool {
		return operation.CommitIndex == 0 || operation.Outcome != history.Succeeded || slices.Contains(pastReadKinds, operation.Kind)
	})
	for _, pin := range selectKinds(commits, history.Pin) {
		isMissed := func(commit *history.Operation) bool {
			return commit.Return < pin.Call && commit.CommitIndex > pin.CommitIndex
		}
		if index := slices.IndexFunc(commits, isMissed); index >= 0 {
			details = append(details, fmt.Sprintf("%s is older than %s", pin, commits[index]))
		}
	}
	return details
}

// mayHaveLostPin reports whether faults of the peer of read, or of a ring majority, lasted without a gap for long enough
// that its pin expired.
func (t timeline) mayHaveLostPin(read *history.Operation) bool {
	start, end := read.Since, read.Since
	for _, fault := range t {
		if peers, members := (timeline{fault}).listImpairedNodes(read.Since, read.Return); !slices.Contains(peers, read.Peer) && len(members) <= toleratedFailureCount {
			continue
		}
		if fault.Call > end {
			start = fault.Call
		}
		if end = max(end, min(fault.Return, read.Return)); end-start >= read.Retention-read.Retention/pinRenewalsPerRetention {
			return true
		}
	}
	return false
}
