package tree

import (
	"sync"
	"time"
)

const (
	// refillTime is how long an empty budget takes to fill without any use, which bounds the rate of useless prefetches.
	refillTime = 10 * time.Second
	// tokensPerUse is what the use of a prefetched item adds: prefetching lasts while one item in four is used.
	tokensPerUse = 4

	// An item that is still unused after unusedLifetime may have left the caches.
	unusedLifetime = time.Minute
	maxUnusedCount = 8192
)

// prefetchBudget is a token bucket that slows down prefetching whose items are not used, as under random access.
type prefetchBudget struct {
	capacity float64

	mu         sync.Mutex
	tokenCount float64
	updateTime time.Time
	// unused has the time at which each item was prefetched.
	unused map[fixedKey]time.Time
}

func (b *prefetchBudget) addTokensLocked(count float64) {
	now := time.Now()
	count += b.capacity * now.Sub(b.updateTime).Seconds() / refillTime.Seconds()
	b.tokenCount, b.updateTime = min(b.tokenCount+count, b.capacity), now
}

// hasTokens reports whether count items may be prefetched now.
func (b *prefetchBudget) hasTokens(count float64) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.addTokensLocked(0)
	return b.tokenCount >= count
}

// trySpend reports whether the item may be prefetched: the budget allows it, and it has not been already.
func (b *prefetchBudget) trySpend(key fixedKey) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.addTokensLocked(0); b.tokenCount < 1 || b.isUnusedLocked(key) {
		return false
	}
	if b.unused == nil || len(b.unused) == maxUnusedCount {
		b.unused = map[fixedKey]time.Time{}
	}
	b.tokenCount, b.unused[key] = b.tokenCount-1, b.updateTime
	return true
}

// isUnused reports whether the item was prefetched recently and has not been used since.
func (b *prefetchBudget) isUnused(key fixedKey) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.isUnusedLocked(key)
}

func (b *prefetchBudget) isUnusedLocked(key fixedKey) bool {
	prefetchTime, isUnused := b.unused[key]
	return isUnused && time.Since(prefetchTime) < unusedLifetime
}

// recordUse reports whether this is the first use of an item that was prefetched recently.
func (b *prefetchBudget) recordUse(key fixedKey) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.isUnusedLocked(key) {
		return false
	}
	delete(b.unused, key)
	b.addTokensLocked(tokensPerUse)
	return true
}
