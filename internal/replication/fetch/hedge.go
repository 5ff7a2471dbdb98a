package fetch

import (
	"context"
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/replication/replicationpb"
	"github.com/pumalo/pumalo/internal/rpc"
)

const (
	// Latencies are estimated separately for requests of 1, up to 7, up to 31, and more blocks, and for background ones.
	fetchClassCount = 5

	// A request is repeated at another holder after the estimated upper bound of its latency, within these limits.
	minimumFetchHedgeDelay = 5 * time.Millisecond
	maximumFetchHedgeDelay = time.Second

	// RequestTimeout without progress ends a request after its hedge has failed. So a timely request needs no second timer.
	RequestTimeout = 20 * time.Second

	// initialFetchHedgeDelay applies until latencies are known. The first requests also open connections.
	initialFetchHedgeDelay = 25 * time.Millisecond

	// maxProgressInterval is above the period at which a holder reports that its queue advances.
	maxProgressInterval = 400 * time.Millisecond

	// minimumBackgroundHedgeDelay applies while no program waits. Those requests fill the link, so their latency varies.
	minimumBackgroundHedgeDelay = 200 * time.Millisecond
)

// hedge repeats a batch at other locations if its answer is late.
type hedge struct {
	client          *Client
	batch           *fetchBatch
	depth           int // the number of earlier requests for these blocks that are in flight
	delay           time.Duration
	cancelRequest   context.CancelFunc
	precedesArchive bool // this is the first or second request, and its source may answer

	mu        sync.Mutex
	timer     *time.Timer
	startTime time.Duration // of the current request
	isStopped bool
	done      chan struct{} // not nil once the hedge has started
}

// fetchWithHedge requests batch on the caller's goroutine. It continues with other locations after a miss or a
// failure, and concurrently if the answer is late.
func (c *Client) fetchWithHedge(ctx context.Context, batch *fetchBatch, depth int) {
	requestCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	estimator, minimumDelay := &c.fetchLatencies[min(bits.Len(uint(len(batch.fetches)))/2, fetchClassCount-2)], minimumFetchHedgeDelay
	if batch.fetches[0].isBackground {
		estimator, minimumDelay = &c.fetchLatencies[fetchClassCount-1], minimumBackgroundHedgeDelay
	}
	upperBound := max(estimator.GetUpperBound(), minimumDelay)
	delay := upperBound << min(depth, 8)
	h := &hedge{client: c, batch: batch, depth: depth, delay: min(delay, maximumFetchHedgeDelay), cancelRequest: cancel, startTime: c.Peers.GetUptime()}
	h.precedesArchive = depth <= 1 && !c.Peers.IsDown(batch.source)
	h.countPending(1)
	h.mu.Lock()
	h.timer = time.AfterFunc(h.delay, func() { h.run(requestCtx) })
	h.mu.Unlock()

	for remaining := batch.fetches; len(remaining) > 0; {
		deferred, err := c.requestBlocks(requestCtx, batch.fetchTarget, remaining)
		if err != nil {
			break
		}
		remaining = selectUnfinished(deferred)
		latency := h.recordAnswer()
		if latency < h.delay {
			batch.source.ReadBackoff.RecordSuccess()
		} else if latency >= stallDelay {
			c.slowAnswerTime.Store(int64(c.Peers.GetUptime()))
		}
		estimator.AddSample(min(latency, upperBound, maximumFetchHedgeDelay))
	}
	if done := h.stop(); done != nil && len(selectUnfinished(batch.fetches)) > 0 {
		<-done
	}
	c.fetchFromUntried(ctx, selectUnfinished(batch.fetches), depth)
}

// countPending makes the stall monitor wait for this hedge, if precedesArchive is set.
func (h *hedge) countPending(change int32) {
	if h.precedesArchive {
		for _, f := range h.batch.fetches {
			f.pendingHedgeCount.Add(change)
		}
	}
}

// recordAnswer returns the latency of the current request, and restarts the delay for the next.
func (h *hedge) recordAnswer() (latency time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	latency = h.client.Peers.GetUptime() - h.startTime
	h.startTime += latency
	return latency
}

// stop prevents the hedge, or else returns a channel that is closed when it ends.
func (h *hedge) stop() chan struct{} {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.isStopped = true
	h.timer.Stop()
	if h.done == nil {
		h.countPending(-1)
	}
	return h.done
}

func (h *hedge) run(ctx context.Context) {
	c := h.client
	if !h.tryStart() {
		return
	}
	defer close(h.done)
	c.metrics.hedgedFetches.Inc()
	c.fetchFromUntried(ctx, selectUnfinished(h.batch.fetches), h.depth+1)
	if len(selectUnfinished(h.batch.fetches)) == 0 && ctx.Err() == nil {
		h.batch.source.ReadBackoff.RecordFailure(c.Peers.GetUptime())
		// If the other holders have declined, this request may bring one of the crowd's few copies. No program is blocked on it.
		if h.batch.mode != replicationpb.ModeSeed || !slices.ContainsFunc(h.batch.fetches, func(f *fetch) bool { return !f.isFinished.Load() }) {
			h.cancelRequest()
			return
		}
	}
	context.AfterFunc(ctx, c.Peers.AfterStall(h.batch.source, replicationpb.FetchMethod, RequestTimeout, h.cancelRequest))
}

// tryStart sets the timer again unless the hedge is due and allowed.
func (h *hedge) tryStart() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	now := h.client.Peers.GetUptime()
	switch elapsed := now - h.startTime; {
	case h.isStopped:
	case elapsed < h.delay:
		h.timer.Reset(h.delay - elapsed)
	case !h.admitLocked(now):
		h.timer.Reset(min(elapsed/4, rpc.RetryRefillInterval))
	default:
		h.done = make(chan struct{})
		h.countPending(-1)
	}
	return h.done != nil
}

// admitLocked charges the budget for the hedge. Leaving a source is free if it is down or unresponsive, or has just lost
// to another hedge.
func (h *hedge) admitLocked(now time.Duration) bool {
	c, source := h.client, h.batch.source
	progressTime := source.GetProgressTime(replicationpb.FetchMethod, h.startTime)
	switch stalledFor := now - progressTime; {
	case progressTime > h.startTime && stalledFor < max(h.delay, maxProgressInterval):
		return c.hedgeBudget.TryOptionalRetry()
	case stalledFor >= h.delay && (source.ReadBackoff.IsActive(now) || c.Peers.IsDown(source)), c.Peers.IsUnresponsive(source, stalledFor):
		return true
	}
	return c.hedgeBudget.TryRetry()
}
