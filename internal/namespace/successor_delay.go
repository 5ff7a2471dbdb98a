package namespace

import (
	"sync/atomic"
	"time"

	"github.com/pumalo/pumalo/internal/tree"
)

const successorDelayStep, maxSuccessorDelay = 500 * time.Microsecond, 20 * time.Millisecond

// successorDelay is how long an owner gathers operations after it has sent a commit. The next batch cannot be sent before that
// commit ends, so it starts as late as lets its blocks be durable by then. See journal/frame-steps.md.
type successorDelay struct{ nanoseconds atomic.Int64 }

// adapt returns the delay after change, which is about to be sent. hasPredecessor reports that it has waited for an earlier commit.
func (d *successorDelay) adapt(change *tree.Change, hasPredecessor bool) time.Duration {
	if !change.IsContended {
		return 0
	}
	delay := time.Duration(d.nanoseconds.Load())
	if hasPredecessor {
		if change.Transaction.UnsyncedBlocks != nil && change.GetUpload().IsDurable() {
			delay = min(delay+successorDelayStep, maxSuccessorDelay)
		} else {
			delay = max(delay-successorDelayStep, 0)
		}
		d.nanoseconds.Store(int64(delay))
	}
	return delay
}
