package ring

import (
	"sync"
	"sync/atomic"
	"time"
)

// The leader's first limit is its rate of messages, which it shares with Raft, and not that of transactions. So it tells its
// clients how long to collect transactions for one request. See journal/leader-request-rate.md.

const (
	// Commits get the requests a second that reads and probes leave of requestBudget, and at least minCommitBudget.
	requestBudget   = 14_000
	minCommitBudget = 5_000
	// From loadedCommitRate requests a second the interval is at least minCommitInterval, so that clients use no receipts.
	loadedCommitRate  = 2_000
	minCommitInterval = 250 * time.Microsecond
	maxCommitInterval = 200 * time.Millisecond
	// initialCommitInterval is where growth starts, because a shorter interval collects few transactions.
	initialCommitInterval = 4 * time.Millisecond

	pacingPeriod = 200 * time.Millisecond
	// These bound the change in one period. A stall of the leader lowers the rate too, and must not end the pacing.
	minIntervalFactor, maxIntervalFactor = 0.5, 4
	// A period longer than idleTimeout ends it.
	idleTimeout = time.Second
)

// pacer sets the interval between a client's commit requests. It is safe for concurrent use, and the zero value is ready.
type pacer struct {
	otherCount atomic.Int64 // requests other than commits, since periodStart

	mutex        sync.Mutex
	periodStart  time.Time
	commitCount  int
	commitWeight float64
	interval     time.Duration
}

// recordCommit counts a request that takes weight of the budget, and returns the interval for its sender.
func (p *pacer) recordCommit(weight float64) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.commitCount, p.commitWeight = p.commitCount+1, p.commitWeight+weight
	elapsed := time.Since(p.periodStart)
	if elapsed < pacingPeriod {
		return p.interval
	}
	commitRate, otherRate := float64(p.commitCount)/elapsed.Seconds(), float64(p.otherCount.Swap(0))/elapsed.Seconds()
	factor := min(max(p.commitWeight/elapsed.Seconds()/max(requestBudget-otherRate, minCommitBudget), minIntervalFactor), maxIntervalFactor)
	p.periodStart, p.commitCount, p.commitWeight = time.Now(), 0, 0
	if factor > 1 {
		p.interval = max(p.interval, initialCommitInterval)
	}
	p.interval = min(time.Duration(float64(p.interval)*factor), maxCommitInterval)
	switch {
	case commitRate >= loadedCommitRate:
		p.interval = max(p.interval, minCommitInterval)
	case p.interval < minCommitInterval || elapsed > idleTimeout:
		p.interval = 0
	}
	return p.interval
}
