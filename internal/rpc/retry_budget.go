package rpc

import (
	"sync"
	"time"
)

const (
	// requestsPerRetry first attempts earn one retry, and at most maxSavedRetries are kept.
	requestsPerRetry = 20
	maxSavedRetries  = 16

	// RetryRefillInterval after the last retry even an empty budget allows one, so it delays a retry and never prevents it.
	RetryRefillInterval = 250 * time.Millisecond
)

// RetryBudget limits the hedges and retries of requests that are only late. When many are late the cause is load, which
// further requests would raise (journal/overload-feedback.md). The zero value is a full budget. It is safe for
// concurrent use.
type RetryBudget struct {
	// Cost, unless it is zero, is the load that a retry causes, in first attempts. It divides the rates at which retries are earned.
	Cost int

	mutex         sync.Mutex
	debt          int // in requests
	lastRetryTime time.Time
}

// RecordRequests credits count first attempts.
func (b *RetryBudget) RecordRequests(count int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.debt = max(b.debt-count, 0)
}

// TryRetry reports whether a request that makes no progress may be repeated now, and if so debits that.
func (b *RetryBudget) TryRetry() bool { return b.tryDebit(true) }

// TryOptionalRetry is TryRetry for a request that will finish by itself. An empty budget never allows it.
func (b *RetryBudget) TryOptionalRetry() bool { return b.tryDebit(false) }

func (b *RetryBudget) tryDebit(mayRefill bool) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	now, cost := time.Now(), max(b.Cost, 1)
	if price := cost * requestsPerRetry; b.debt+price <= maxSavedRetries*price {
		b.debt += price
	} else if !mayRefill || now.Sub(b.lastRetryTime) < time.Duration(cost)*RetryRefillInterval {
		return false
	}
	b.lastRetryTime = now
	return true
}
