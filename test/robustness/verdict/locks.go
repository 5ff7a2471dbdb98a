package verdict

import (
	"fmt"
	"slices"
	"time"

	"github.com/pumalo/pumalo/test/robustness/history"
)

// A session expires lockSessionTimeout after its last renewal, which precedes a grant by at most maxRenewalAge.
const (
	lockSessionTimeout = 20 * time.Second
	maxRenewalAge      = 5 * time.Second
)

// checkLocks requires that no lock is granted while another client holds it. The later Call may belong to the earlier
// grant, if a fault delayed its reply.
func checkLocks(operations []*history.Operation, faults timeline) (details []string) {
	for _, locks := range groupByKey(operations, history.Lock) {
		for index, held := range locks {
			for _, next := range locks[index+1:] {
				if next.Call >= held.Return {
					break
				}
				if next.Call < next.Return && !faults.mayHaveEndedLock(held, next.Call) && !faults.mayHaveEndedLock(next, held.Call) {
					details = append(details, fmt.Sprintf("two clients held one lock: %s; %s", held, next))
				}
			}
		}
	}
	return details
}

// mayHaveEndedLock reports whether a restart or an expiry can have ended lock by endTime. Its holder is then fenced, unless
// the peer has lost its record of the lock. An expiry needs a fault of the holder's peer or of a ring majority that began a
// whole session earlier, unless the history has no record of faults.
func (t timeline) mayHaveEndedLock(lock *history.Operation, endTime time.Duration) bool {
	if lock.IsConfirmed && len(t) > 0 && !t.hasLostData(lock.Peer, lock.Since, lock.Return+faultAftermath) {
		return false
	}
	latestFaultStart := endTime - lockSessionTimeout + maxRenewalAge
	peers, members := t.listImpairedNodes(lock.Since-maxRenewalAge, latestFaultStart)
	wasImpaired := len(t) == 0 || len(members) > toleratedFailureCount || slices.Contains(peers, lock.Peer)
	return lock.Since <= endTime && t.hasRestarted(lock.Peer, lock.Since, endTime) || (wasImpaired && lock.Since <= latestFaultStart)
}
