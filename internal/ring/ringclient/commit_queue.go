package ringclient

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/ring/relay"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
)

const (
	// With unpacedBatchCount or more batches in flight, the next one follows the last by batchInterval for each of them.
	// No batch waits for the answer to another, and their number grows only with the square root of the ring's latency.
	// See journal/read-leases.md.
	unpacedBatchCount = 2
	batchInterval     = 500 * time.Microsecond
	// That alone lets the queues of an overloaded ring grow until requests time out. So the interval for each is also at least the
	// latency over latencyDivisor, which leaves about four in flight. The latency is the least of the last latencyCount batches,
	// because a wait for a lease holder delays only some. See journal/ring-overload.md.
	latencyDivisor, latencyCount = 16, 4
	// Four for each of 500 clients are still too many for the ring's timeouts. So one of many clients waits for the whole latency, which
	// leaves one in flight, or below queueingLatency for a proportional part. Its batches fit a relay, so any backlog stays in the client.
	queueingLatency = 30 * time.Millisecond
	sharedBatchSize = relay.MaxPayloadSize * 7 / 8
	// maxLatency keeps the batches that waited through an outage from delaying the next ones.
	maxLatency = 500 * time.Millisecond

	// groupTimeout is how long a transaction waits for the others of its pointer.Group.
	groupTimeout = 2 * time.Millisecond
	// minGroupInterval is the least interval of the leader for which GetGroupInterval groups saves.
	minGroupInterval = 2 * time.Millisecond
	// maxSharedGroupInterval limits what it derives from the latency. A group waits for its whole interval, also if a failover ends sooner.
	maxSharedGroupInterval = 50 * time.Millisecond

	// targetBatchSize leaves space for the batch's windows within ringpb.MaxBatchSize.
	targetBatchSize = ringpb.MaxBatchSize / 2
)

// commitQueue coalesces transactions into batches. It holds one transaction for each waiting caller.
type commitQueue struct {
	session        [ringpb.SessionSize]byte
	sendBatch      func([]*pendingCommit)
	hasManyClients func() bool // see relay.Client
	// requestInterval is the time.Duration between batches that the leader has last asked for.
	requestInterval atomic.Int64

	mutex                        sync.Mutex
	activeCount                  int
	lastSendTime, silenceStart   time.Time
	latencies                    [latencyCount]time.Duration // the newest first
	queue                        []*pendingCommit
	groupDueTime                 time.Time // unless it is zero, queue has members of a group, which have waited for the leader's interval
	pacingTimer                  *time.Timer
	batchWindow, operationWindow window
	hasUnreportedRelease         bool
	isReportScheduled            bool
}

// GetGroupInterval returns how long the caller is to collect saves for one pointer.Group, or zero if the leader is not loaded.
func (c *Client) GetGroupInterval() time.Duration {
	c.commits.mutex.Lock()
	defer c.commits.mutex.Unlock()
	sharedInterval := min(c.commits.getSharedIntervalLocked(), maxSharedGroupInterval)
	if time.Duration(c.commits.requestInterval.Load()) < minGroupInterval {
		return sharedInterval
	}
	return max(c.commits.getIntervalLocked(), sharedInterval)
}

// getSharedIntervalLocked returns the interval that limits the batches in flight of one of many clients, and otherwise zero.
func (q *commitQueue) getSharedIntervalLocked() time.Duration {
	if !q.hasManyClients() {
		return 0
	}
	latency := q.getLatencyLocked()
	return time.Duration(q.activeCount) * (latency * min(latency, queueingLatency) / queueingLatency)
}

// getIntervalLocked adds half of the leader's interval for each batch in flight, because a leader that is too slow to answer
// cannot raise that.
func (q *commitQueue) getIntervalLocked() time.Duration {
	return time.Duration(q.requestInterval.Load()) * time.Duration(2+q.activeCount) / 2
}

// getPacingDelayLocked returns how long the next batch must wait.
func (q *commitQueue) getPacingDelayLocked() time.Duration {
	if !q.groupDueTime.IsZero() {
		return max(time.Until(q.groupDueTime), q.getSharedIntervalLocked()-time.Since(q.lastSendTime))
	}
	interval := max(q.getIntervalLocked(), q.getSharedIntervalLocked())
	if q.activeCount >= unpacedBatchCount {
		interval = max(interval, time.Duration(q.activeCount)*max(batchInterval, q.getLatencyLocked()/latencyDivisor))
	}
	return interval - time.Since(q.lastSendTime)
}

func (q *commitQueue) tryActivateLocked() bool {
	if len(q.queue) > 0 || q.getPacingDelayLocked() > 0 {
		return false
	}
	q.activateLocked()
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
	if pending.group != nil {
		if pending.group.RemainingCount.Add(-1) <= 0 {
			q.groupDueTime = time.Now()
		} else if q.groupDueTime.IsZero() {
			q.groupDueTime = time.Now().Add(groupTimeout)
		}
		q.queue = append(q.queue, pending)
		q.sendQueuedLocked()
		return true
	}
	if q.tryActivateLocked() {
		return false
	}
	if q.queue = append(q.queue, pending); len(q.queue) == 1 {
		q.sendQueuedLocked()
	}
	return true
}

// getLatencyLocked is at least the time for which the batches in flight have had no result.
func (q *commitQueue) getLatencyLocked() time.Duration {
	return min(max(slices.Min(q.latencies[:]), q.lastSendTime.Sub(q.silenceStart)), maxLatency)
}

func (q *commitQueue) activateLocked() {
	if q.activeCount, q.lastSendTime = q.activeCount+1, time.Now(); q.activeCount == 1 {
		q.silenceStart = q.lastSendTime
	}
}

func (q *commitQueue) recordLatencyLocked(latency time.Duration) {
	q.silenceStart = time.Now()
	copy(q.latencies[1:], q.latencies[:])
	q.latencies[0] = latency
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
		count, size, maxSize := 0, 0, targetBatchSize
		if q.hasManyClients() {
			maxSize = sharedBatchSize
		}
		for ; count < len(q.queue); count++ {
			if size += q.queue[count].transaction.SizeVT(); count > 0 && size > maxSize {
				break
			}
		}
		q.startBatchLocked(slices.Clone(q.queue[:count]))
		q.queue = slices.Delete(q.queue, 0, count)
	}
	if q.groupDueTime = (time.Time{}); q.pacingTimer != nil {
		q.pacingTimer.Stop()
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
	q.activateLocked()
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
