package tree

import (
	"sync"
	"time"
)

const (
	// missRepayment is the debt that a miss repays, so that useless prefetching adds at most this share of fetches.
	missRepayment = 1.0 / 8
	// useRepayment is the debt that the use of a prefetched item repays: prefetching lasts while one in four is used.
	useRepayment = 4

	// An item that is still unused after unusedLifetime may have left the caches.
	unusedLifetime = time.Minute
	maxUnusedCount = 8192
)

// prefetchBudget stops prefetching that does not pay off, as under random access. Each prefetched item adds one to
// a debt, which uses and misses repay.
type prefetchBudget struct {
	maxDebt float64

	mu   sync.Mutex
	debt float64
	// unused has the time at which each item was prefetched.
	unused map[fixedKey]time.Time
}

// trySpend reports whether the item may be prefetched: the budget allows it, and it has not been already.
func (b *prefetchBudget) trySpend(key fixedKey) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.debt+1 > b.maxDebt || time.Since(b.unused[key]) < unusedLifetime {
		return false
	}
	if b.unused == nil || len(b.unused) == maxUnusedCount {
		b.unused = map[fixedKey]time.Time{}
	}
	b.debt, b.unused[key] = b.debt+1, time.Now()
	return true
}

// isUnused reports whether the item was prefetched recently and has not been used since.
func (b *prefetchBudget) isUnused(key fixedKey) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return time.Since(b.unused[key]) < unusedLifetime
}

// recordUse reports whether this is the first use of an item that was prefetched recently.
func (b *prefetchBudget) recordUse(key fixedKey) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	prefetchTime, isUnused := b.unused[key]
	if !isUnused {
		return false
	}
	delete(b.unused, key)
	if time.Since(prefetchTime) >= unusedLifetime {
		return false
	}
	b.debt = max(b.debt-useRepayment, 0)
	return true
}

// recordMiss counts an item that was needed but not prefetched, and reports whether any may be prefetched now.
func (b *prefetchBudget) recordMiss() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.debt = max(b.debt-missRepayment, 0)
	return b.debt+1 <= b.maxDebt
}
