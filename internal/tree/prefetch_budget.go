package tree

import (
	"sync"
	"time"
)

const (
	// An item that is still unused after unusedLifetime may have left the caches.
	unusedLifetime = time.Minute
	maxUnusedCount = 8192
	maxBucketCount = 1024
	// A bucket is full again once its task has missed nothing for bucketIdleTimeout. A steady refill would let a slow task
	// waste more than it reads.
	bucketIdleTimeout = 5 * time.Second
)

// prefetchBudget has a token bucket for each task, which slows down prefetching whose items are not used.
type prefetchBudget struct {
	capacity float64
	// tokensPerUse is the number of items that may be prefetched in vain for each that a task needs.
	tokensPerUse float64

	mu      sync.Mutex
	buckets map[uint32]*tokenBucket
	// unused has the time at which each item was prefetched.
	unused map[fixedKey]time.Time
}

type tokenBucket struct {
	tokenCount float64
	updateTime time.Time
}

// newFileBudget wastes little, because the root of a small file has its content.
func newFileBudget() *prefetchBudget {
	return &prefetchBudget{capacity: 1024, tokensPerUse: 0.1}
}

func newDirectoryBudget(capacity float64) *prefetchBudget {
	return &prefetchBudget{capacity: capacity, tokensPerUse: 3}
}

func (b *prefetchBudget) addTokensLocked(taskID uint32, count float64) *tokenBucket {
	bucket, now := b.buckets[taskID], time.Now()
	if bucket == nil || now.Sub(bucket.updateTime) >= bucketIdleTimeout {
		if b.buckets == nil || len(b.buckets) == maxBucketCount {
			b.buckets = map[uint32]*tokenBucket{}
		}
		bucket = &tokenBucket{b.capacity, now}
		b.buckets[taskID] = bucket
	}
	bucket.tokenCount, bucket.updateTime = min(bucket.tokenCount+count, b.capacity), now
	return bucket
}

// hasTokens reports whether count items may be prefetched now.
func (b *prefetchBudget) hasTokens(taskID uint32, count float64) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.addTokensLocked(taskID, 0).tokenCount >= count
}

// trySpend reports whether the item may be prefetched: the budget allows it, and it has not been already.
func (b *prefetchBudget) trySpend(taskID uint32, key fixedKey) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	bucket := b.addTokensLocked(taskID, 0)
	if bucket.tokenCount < 1 || b.isUnusedLocked(key) {
		return false
	}
	if b.unused == nil || len(b.unused) == maxUnusedCount {
		b.unused = map[fixedKey]time.Time{}
	}
	bucket.tokenCount, b.unused[key] = bucket.tokenCount-1, bucket.updateTime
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

// recordUse reports whether this is the first use of an item that was prefetched recently. Any other use earns tokens only
// if isMissing.
func (b *prefetchBudget) recordUse(taskID uint32, key fixedKey, isMissing bool) (wasPrefetched bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if wasPrefetched = b.isUnusedLocked(key); wasPrefetched {
		delete(b.unused, key)
		b.addTokensLocked(taskID, 1+b.tokensPerUse)
	} else if isMissing {
		b.addTokensLocked(taskID, b.tokensPerUse)
	}
	return wasPrefetched
}
