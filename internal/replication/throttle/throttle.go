// Package throttle slows a peer's background transfers while it receives or sends blocks for readers in bulk.
// journal/background-traffic.md has the measurements.
package throttle

import (
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/pumalo/pumalo/internal/goroutine"
)

const (
	// A peer is busy for busyDuration after it has transferred busyBytes for readers within sampleInterval: 8 MiB/s.
	busyBytes      = 4 << 20
	sampleInterval = 500 * time.Millisecond
	busyDuration   = time.Second

	// RateDivisor divides the repair rate to give the rate of all background transfers of a busy peer.
	RateDivisor = 16
	// chunkBytes is the unit in which concurrent transfers take turns, and notice that the peer is no longer busy.
	chunkBytes = 64 << 10
)

// Throttle is shared by all background transfers of one peer. It is safe for concurrent use.
type Throttle struct {
	limiter *rate.Limiter

	mu                         sync.Mutex
	sampleEndTime, busyEndTime time.Time
	sampleBytes                int
}

// New returns the Throttle of a peer with the given repair rate.
func New(repairBytesPerSecond int64) *Throttle {
	return &Throttle{limiter: rate.NewLimiter(rate.Limit(repairBytesPerSecond)/RateDivisor, chunkBytes)}
}

// RecordForeground counts byteCount bytes that this peer has received for a reader, or sent to one.
func (t *Throttle) RecordForeground(byteCount int) {
	now := time.Now()
	t.mu.Lock()
	defer t.mu.Unlock()
	if !now.Before(t.sampleEndTime) {
		t.sampleEndTime, t.sampleBytes = now.Add(sampleInterval), 0
	}
	if t.sampleBytes += byteCount; t.sampleBytes >= busyBytes {
		t.busyEndTime = now.Add(busyDuration)
	}
}

func (t *Throttle) isBusy() bool { return t.WasBusyWithin(0) }

// WasBusyWithin reports whether the peer is busy, or was less than period ago.
func (t *Throttle) WasBusyWithin(period time.Duration) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return time.Since(t.busyEndTime) < period
}

// WaitForBytes returns once a background transfer of byteCount bytes may start, which is at once unless the peer is
// busy. It reports false if ctx ended.
func (t *Throttle) WaitForBytes(ctx context.Context, byteCount int) bool {
	for byteCount > 0 && t.isBusy() && goroutine.WaitForTokens(ctx, t.limiter, min(byteCount, chunkBytes)) {
		byteCount -= chunkBytes
	}
	return ctx.Err() == nil
}
