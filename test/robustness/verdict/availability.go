package verdict

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/pumalo/pumalo/test/robustness/history"
)

// toleratedFailureCount is the number of peers, and of five ring members, whose failure no read may notice.
const toleratedFailureCount = 2

// pastReadKinds need no ring majority.
var pastReadKinds = []history.Kind{history.ReadVersion, history.ReadDescriptor, history.ReadPinned, history.ReadPinnedMount, history.ReadLastKnown, history.ReadInTask}

// currentReadKinds need a majority or a standby.
var currentReadKinds = []history.Kind{history.Read, history.Stat, history.Exists, history.List, history.StartTask}

// timeline is the faults of a history.
type timeline []*history.Operation

// listImpairedNodes returns the nodes that had a fault at any time from start to end.
func (t timeline) listImpairedNodes(start, end time.Duration) (peers, members []string) {
	for _, fault := range t {
		for _, name := range fault.Nodes {
			switch {
			case fault.Return < start || fault.Call > end || slices.Contains(peers, name) || slices.Contains(members, name):
			case strings.HasPrefix(name, "ring"):
				members = append(members, name)
			default:
				peers = append(peers, name)
			}
		}
	}
	return peers, members
}

func (t timeline) hasRestarted(peer string, start, end time.Duration) bool {
	return slices.ContainsFunc(t, func(fault *history.Operation) bool {
		return fault.Restarts && fault.Call <= end && fault.Return >= start && slices.Contains(fault.Nodes, peer)
	})
}

func (t timeline) hasLostData(peer string, start, end time.Duration) bool {
	return slices.ContainsFunc(t, func(fault *history.Operation) bool {
		return fault.LosesData && timeline{fault}.hasRestarted(peer, start, end)
	})
}

// checkRetainedReads requires that a read of a retained version succeeds, unless its own peer or too many other nodes
// were impaired. It applies only to a history whose faults are recorded.
func checkRetainedReads(operations []*history.Operation, faults timeline) (details []string) {
	if len(faults) == 0 {
		return nil
	}
	for _, read := range selectKinds(operations, pastReadKinds...) {
		if read.Outcome == history.Succeeded || read.Return >= read.RetainedUntil || isAbsentAtIndex(read) {
			continue
		}
		peers, members := faults.listImpairedNodes(read.Call, read.Return)
		needsMember := read.Kind != history.ReadVersion && read.Kind != history.ReadDescriptor
		// A peer restores its pinned mounts after a crash, and removes them when it is stopped.
		endsAtRestart := read.Since != 0 && (read.Kind != history.ReadPinnedMount || read.ErrorCode == "not mounted")
		switch {
		case slices.Contains(peers, read.Peer), len(peers) > toleratedFailureCount:
		case needsMember && len(members) > toleratedFailureCount: // the others may not have applied the commit index
		case read.Retention != 0 && faults.mayHaveLostPin(read):
		case endsAtRestart && faults.hasRestarted(read.Peer, read.Since, read.Return):
		default:
			details = append(details, fmt.Sprintf("with only %v impaired: %s", slices.Concat(peers, members), read))
		}
	}
	return details
}

// checkRefusedSaves requires that the bytes of a stale save are listed as a conflict, unless its peer may have been unable
// to commit them. It applies only to a history whose faults are recorded.
func checkRefusedSaves(operations []*history.Operation, faults timeline) (details []string) {
	for _, read := range selectKinds(operations, history.ReadRefused) {
		if len(faults) == 0 || read.Outcome != history.Succeeded || read.Value == read.Expected || read.Return >= read.RetainedUntil {
			continue
		}
		if peers, members := faults.listImpairedNodes(read.Call, read.Return); !slices.Contains(peers, read.Peer) && max(len(peers), len(members)) <= toleratedFailureCount {
			details = append(details, fmt.Sprintf("with only %v impaired: %s", slices.Concat(peers, members), read))
		}
	}
	return details
}

// checkMajorityLoss requires that no change is acknowledged while the ring has no majority, and that each kind of read
// of committed versions that is attempted in the first half of such a period also succeeds within it. While there
// is a standby, that applies to reads of the current tree.
func checkMajorityLoss(operations []*history.Operation) (details []string) {
	for _, outage := range selectKinds(operations, history.NoMajority, history.Standby) {
		isAttempted, hasSucceeded := map[history.Kind]bool{}, map[history.Kind]bool{}
		for _, operation := range operations {
			if operation.Call < outage.Call || operation.Call > outage.Return {
				continue
			}
			if operation.Call < (outage.Call+outage.Return)/2 && operation.ErrorCode != "ENOTCONN" {
				isAttempted[operation.Kind] = true
			}
			if operation.Return < outage.Return && (operation.Outcome == history.Succeeded || isAbsentAtIndex(operation)) {
				if hasSucceeded[operation.Kind] = true; operation.IsChange() {
					details = append(details, "a change was acknowledged: "+operation.String())
				}
			}
		}
		requiredKinds := pastReadKinds
		if outage.Kind == history.Standby {
			requiredKinds = currentReadKinds
		}
		for _, kind := range requiredKinds {
			if isAttempted[kind] && !hasSucceeded[kind] {
				details = append(details, fmt.Sprintf("no %s succeeded during %s", kind, outage))
			}
		}
	}
	return details
}
