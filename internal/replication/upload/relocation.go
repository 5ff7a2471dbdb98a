package upload

import (
	"context"
	"slices"
	"strconv"
	"time"

	"github.com/pumalo/pumalo/internal/replication/bucket"
	"github.com/pumalo/pumalo/internal/replication/peers"
)

// This file redirects a copy whose target has left the bucket. Every writer's cache is out of date after a bucket has moved,
// and a lookup costs a few calls, where a substitute costs over 100 (journal/cost-of-a-save.md).

// relocationTimeout is how long a declined copy waits for the lookup, before its target takes it as a substitute.
const relocationTimeout = 100 * time.Millisecond

// relocateBucket refreshes the cached locations of b now, and those of the buckets that move with it in the background.
func (uploader *Uploader) relocateBucket(b bucket.Number) {
	uploader.Locator.MarkStale(b)
	_, _, _ = uploader.relocations.Do(strconv.Itoa(int(b)), func() (any, error) {
		ctx, cancel := context.WithTimeout(uploader.Lifetime, relocationTimeout)
		defer cancel()
		return uploader.Locator.LocateAtRoots(ctx, []bucket.Number{b})
	})
}

// relocateCopy replaces recordResult for an attempt that target has declined. The attempt stays pending during the lookup.
func (b *outgoingBlock) relocateCopy(target *peers.Peer) {
	uploader := b.upload.uploader
	uploader.relocateBucket(b.bucket)
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.isFinished {
		return
	}
	index := b.findAttemptLocked(target)
	b.attempts, b.isRelocated = slices.Delete(b.attempts, index, index+1), true
	b.requiredAlwaysOnCount = max(b.requiredAlwaysOnCount, uploader.countRequiredAlwaysOnCopies(b.bucket))
	b.advanceLocked()
}
