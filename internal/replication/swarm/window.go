package swarm

import (
	"cmp"
	"slices"
	"time"
)

const (
	// The bytes in flight stay within these bounds, unless programs wait for more.
	minBudget, initialBudget, maxBudget = 512 << 10, 4 << 20, 32 << 20
	// queueDelay is the time that a transfer may spend in queues. A save or a small read on a busy link waits about as long.
	queueDelay = 10 * time.Millisecond
	// In a crowd most queues are at the sources. So the budget falls below sharedBudget only if the mean latency exceeds
	// the least by maxSharedLatency.
	sharedBudget, maxSharedLatency = 4 << 20, 100 * time.Millisecond

	// The least latency is that of the last one or two periods, in case the path has changed.
	minLatencyPeriod = 10 * time.Second
	// maxLatencySample keeps an outage out of the mean.
	maxLatencySample = time.Second
	minLateDelay     = 100 * time.Millisecond
	// silentLateDelay is added while no later transfer has ended, because this peer's own link may be the slow one.
	silentLateDelay = 500 * time.Millisecond

	minProbeDelay, maxProbeDelay = 2 * time.Millisecond, 30 * time.Millisecond
)

// window limits the bytes in flight by their delay, as LEDBAT does (RFC 6817).
type window struct {
	budget, pendingBytes    int
	minLatency, meanLatency time.Duration
	// periodMinLatency is the least of the period that ends at periodEndTime.
	periodMinLatency, periodEndTime time.Duration
	// A queue on this peer's link delays all of recentLatencies, and a busy source only some.
	recentLatencies [4]time.Duration
	// overtakingStartTime is the latest start of a transfer that has ended.
	overtakingStartTime time.Duration
	slices              sliceLatency
}

func (w *window) getBudget() int { return cmp.Or(w.budget, initialBudget) }

func (w *window) hasRoom(now time.Duration) bool {
	if w.slices.isDelayed(now) {
		return w.pendingBytes < w.getBudget()/yieldDivisor
	}
	return w.pendingBytes < w.getBudget()
}

func (w *window) addSample(startTime, latency time.Duration, size int, isInCrowd bool) {
	w.overtakingStartTime = max(w.overtakingStartTime, startTime)
	if startTime >= w.periodEndTime {
		w.minLatency, w.periodMinLatency, w.periodEndTime = cmp.Or(w.periodMinLatency, latency), latency, startTime+minLatencyPeriod
	}
	w.minLatency, w.periodMinLatency = min(w.minLatency, latency), min(w.periodMinLatency, latency)
	w.meanLatency += (latency - w.meanLatency) / 8
	copy(w.recentLatencies[1:], w.recentLatencies[:])
	w.recentLatencies[0] = latency
	switch budget := w.getBudget(); {
	case slices.Min(w.recentLatencies[:]) > w.minLatency+queueDelay && (budget > sharedBudget || w.meanLatency > w.minLatency+maxSharedLatency):
		w.budget = max(budget-size/4, minBudget)
	case 2*w.pendingBytes < budget:
	case isInCrowd:
		w.budget = min(budget+size/4, maxBudget)
	default:
		w.budget = min(budget+size, maxBudget)
	}
}

// getLateDelay returns the age at which a transfer is repeated elsewhere.
func (w *window) getLateDelay() time.Duration { return max(4*w.meanLatency, minLateDelay) }

// getProbeDelay returns the time in which a source answers an urgent want.
func (w *window) getProbeDelay() time.Duration {
	return min(max(2*w.minLatency, minProbeDelay), maxProbeDelay)
}
