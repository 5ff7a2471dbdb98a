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

// checkLocks requires that no lock is granted while another client holds it.
func checkLocks(operations []*history.Operation, faults timeline) (details []string) {
	for _, locks := range groupByKey(operations, history.Lock) {
		for index, next := range locks[1:] {
			held := locks[index]
			if next.Call < held.Return && next.Call < next.Return && !faults.mayHaveEndedLock(held, next.Call) {
				details = append(details, fmt.Sprintf("two clients held one lock: %s; %s", held, next))
			}
		}
	}
	return details
}

// mayHaveEndedLock reports whether a restart or an expiry can have ended lock by endTime. An expiry needs a fault of the
// holder's peer or of the ring that began a whole session earlier, unless the history has no record of faults.
func (t timeline) mayHaveEndedLock(lock *history.Operation, endTime time.Duration) bool {
	latestFaultStart := endTime - lockSessionTimeout + maxRenewalAge
	peers, members := t.listImpairedNodes(lock.Since-maxRenewalAge, latestFaultStart)
	wasImpaired := len(t) == 0 || len(members) > 0 || slices.Contains(peers, lock.Peer)
	return t.hasRestarted(lock.Peer, lock.Since, endTime) || (wasImpaired && lock.Since <= latestFaultStart)
}
