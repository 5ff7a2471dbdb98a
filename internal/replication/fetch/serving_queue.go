package fetch

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/replication/peers"
	"github.com/pumalo/pumalo/internal/replication/replicationpb"
	"github.com/pumalo/pumalo/internal/rpc"
)

// maxServingCount limits the requests of other peers that read this peer's disk or hold a response at once.
const maxServingCount = 32

// bypassDivisor limits the small responses that overtake others to a part of the serving rate.
const bypassDivisor = 4

// servingQueue admits requests for blocks in order. It tells the readers that wait in it that it advances, so that they
// do not take this peer for one whose disk hangs.
type servingQueue struct {
	clock   *peers.Table
	slots   *semaphore.Weighted
	limiter *rate.Limiter
	// bypassLimiter admits the responses that take their tokens from limiter without waiting behind the others.
	bypassLimiter *rate.Limiter

	rateLimitedCount atomic.Int32 // slots that wait for limiter
	releaseTime      atomic.Int64 // the uptime at which the last slot was released
}

func newServingQueue(clock *peers.Table, bytesPerSecond int64) *servingQueue {
	return &servingQueue{
		clock: clock, slots: semaphore.NewWeighted(maxServingCount), limiter: rate.NewLimiter(rate.Limit(bytesPerSecond), replicationpb.MaxBatchBytes),
		bypassLimiter: rate.NewLimiter(rate.Limit(bytesPerSecond)/bypassDivisor, 2*maxSmallResponseBytes),
	}
}

// acquireSlot reports false if ctx has ended.
func (q *servingQueue) acquireSlot(ctx context.Context) bool {
	if ctx.Err() == nil && q.slots.TryAcquire(1) {
		return true
	}
	defer rpc.ReportWhileQueued(ctx, q.isAdvancing)()
	return q.slots.Acquire(ctx, 1) == nil
}

func (q *servingQueue) releaseSlot() {
	q.releaseTime.Store(int64(q.clock.GetUptime()))
	q.slots.Release(1)
}

func (q *servingQueue) isAdvancing() bool {
	return q.rateLimitedCount.Load() > 0 || q.clock.GetUptime()-time.Duration(q.releaseTime.Load()) < stallDelay/2
}

// waitForRate returns once byteCount bytes may be sent, for which a program waits if isAwaited. It reports false if ctx has ended.
func (q *servingQueue) waitForRate(ctx context.Context, byteCount int, isAwaited bool) bool {
	now := time.Now()
	if q.limiter.AllowN(now, byteCount) {
		return true
	}
	if isAwaited && byteCount <= maxSmallResponseBytes && q.bypassLimiter.AllowN(now, byteCount) {
		q.limiter.ReserveN(now, byteCount)
		return true
	}
	q.rateLimitedCount.Add(1)
	defer q.rateLimitedCount.Add(-1)
	defer rpc.ReportWhileQueued(ctx, q.isAdvancing)()
	return goroutine.WaitForTokens(ctx, q.limiter, byteCount)
}
