package verdict

import (
	"fmt"
	"time"

	"github.com/pumalo/pumalo/test/robustness/history"
)

// lockSessionTimeout is how long a peer that cannot reach the ring keeps its locks.
const lockSessionTimeout = 20 * time.Second

// checkLocks requires that no lock is granted while another client holds it.
func checkLocks(operations []*history.Operation, faults timeline) (details []string) {
	for _, locks := range groupByKey(operations, history.Lock) {
		for index, next := range locks[1:] {
			held := locks[index]
			if next.Call < min(held.Return, held.Since+lockSessionTimeout) && next.Call < next.Return && !faults.hasRestarted(held.Peer, held.Since, next.Call) {
				details = append(details, fmt.Sprintf("two clients held one lock: %s; %s", held, next))
			}
		}
	}
	return details
}
