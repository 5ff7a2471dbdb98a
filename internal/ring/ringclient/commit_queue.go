package ringclient

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
)

const (
	// With unpacedBatchCount or more batches in flight, the next one follows the last by batchInterval for each of them.
	// No batch waits for the answer to another, and their number grows only with the square root of the ring's latency.
	// See journal/read-leases.md.
	unpacedBatchCount = 2
	batchInterval     = 500 * time.Microsecond

	// targetBatchSize leaves space for the batch's windows within ringpb.MaxBatchSize.
	targetBatchSize = ringpb.MaxBatchSize / 2
)

// commitQueue coalesces transactions into batches. It holds one transaction for each waiting caller.
type commitQueue struct {
	session   [ringpb.SessionSize]byte
	sendBatch func([]*pendingCommit)
	// requestInterval is the time.Duration between batches that the leader has last asked for.
	requestInterval atomic.Int64

	mutex                        sync.Mutex
	activeCount                  int
	lastSendTime                 time.Time
	queue                        []*pendingCommit
	pacingTimer                  *time.Timer
	batchWindow, operationWindow window
	hasUnreportedRelease         bool
	isReportScheduled            bool
}

// getPacingDelayLocked returns how long the next batch must wait.
func (q *commitQueue) getPacingDelayLocked() time.Duration {
	// Each batch in flight adds half of the leader's interval, because a leader that is too slow to answer cannot raise that.
	interval := time.Duration(q.requestInterval.Load()) * time.Duration(2+q.activeCount) / 2
	if q.activeCount >= unpacedBatchCount {
		interval = max(interval, time.Duration(q.activeCount)*batchInterval)
	}
	return interval - time.Since(q.lastSendTime)
}

func (q *commitQueue) tryActivateLocked() bool {
	if len(q.queue) > 0 || q.getPacingDelayLocked() > 0 {
		return false
	}
	q.activeCount, q.lastSendTime = q.activeCount+1, time.Now()
	return true
}

// tryActivate reports whether the caller is to send a batch now, and then call deactivate.
func (q *commitQueue) tryActivate() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.tryActivateLocked()
}

// enqueueIfBusy reports false if the caller is to send pending itself, and then call deactivate.
func (q *commitQueue) enqueueIfBusy(pending *pendingCommit) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.tryActivateLocked() {
		return false
	}
	if q.queue = append(q.queue, pending); len(q.queue) == 1 {
		q.sendQueuedLocked()
	}
	return true
}

// deactivate ends an active batch.
func (q *commitQueue) deactivate() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.activeCount--
	q.sendQueuedLocked()
}

// sendQueuedLocked starts the batches that are due, and sets the timer for the next.
func (q *commitQueue) sendQueuedLocked() {
	for len(q.queue) > 0 {
		if delay := q.getPacingDelayLocked(); delay > 0 {
			q.setPacingTimerLocked(delay)
			return
		}
		count, size := 0, 0
		for ; count < len(q.queue); count++ {
			if size += q.queue[count].transaction.SizeVT(); count > 0 && size > targetBatchSize {
				break
			}
		}
		q.startBatchLocked(slices.Clone(q.queue[:count]))
		q.queue = slices.Delete(q.queue, 0, count)
	}
}

func (q *commitQueue) setPacingTimerLocked(delay time.Duration) {
	if q.pacingTimer != nil {
		q.pacingTimer.Reset(delay)
		return
	}
	q.pacingTimer = time.AfterFunc(delay, func() {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.sendQueuedLocked()
	})
}

func (q *commitQueue) startBatchLocked(commits []*pendingCommit) {
	q.activeCount, q.lastSendTime = q.activeCount+1, time.Now()
	go func() {
		goroutine.GrowStack()
		q.sendBatch(commits)
		q.deactivate()
	}()
}

// sendGroups starts one batch for each distinct value in groups, which has one for each of commits.
func (q *commitQueue) sendGroups(commits []*pendingCommit, groups []uint32) {
	batches := map[uint32][]*pendingCommit{}
	for index, pending := range commits {
		batches[groups[index]] = append(batches[groups[index]], pending)
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, batch := range batches {
		q.startBatchLocked(batch)
	}
}

// abandon returns the error for a caller whose context has ended, or nil if pending has its result.
func (q *commitQueue) abandon(pending *pendingCommit, contextErr error) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	select {
	case <-pending.done:
		return nil
	default:
	}
	pending.isAbandoned = true
	q.queue = slices.DeleteFunc(q.queue, func(queued *pendingCommit) bool { return queued == pending })
	if pending.mayBeApplied {
		return newOutcomeUnknownError(contextErr)
	}
	return newContextError(contextErr, errAbandoned)
}
