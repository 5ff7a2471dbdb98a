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
	// It is loading for as long after its own programs have received loadingBytes. A task that reads tiles on a slow machine does.
	loadingBytes = 1 << 20

	// RateDivisor divides the repair rate to give the rate of all background transfers of a busy peer.
	RateDivisor = 16
	// chunkBytes is the unit in which concurrent transfers take turns, and notice that the peer is no longer busy.
	chunkBytes = 64 << 10

	// MaxDeferral is how far deferrable transfers may fall behind that rate. It covers the load of a production shot.
	MaxDeferral          = 30 * time.Second
	deferralPollInterval = 250 * time.Millisecond
)

// burstDetector is active for busyDuration after a sampleInterval with enough bytes.
type burstDetector struct {
	sampleEndTime, activeEndTime time.Time
	sampleBytes                  int
}

func (d *burstDetector) recordBytes(now time.Time, byteCount, minBytes int) {
	if !now.Before(d.sampleEndTime) {
		d.sampleEndTime, d.sampleBytes = now.Add(sampleInterval), 0
	}
	if d.sampleBytes += byteCount; d.sampleBytes >= minBytes {
		d.activeEndTime = now.Add(busyDuration)
	}
}

// Throttle is shared by all background transfers of one peer. It is safe for concurrent use.
type Throttle struct {
	limiter *rate.Limiter

	mu            sync.Mutex
	busy, loading burstDetector
	// deferredTime is how far the deferrable transfers are behind, including a pause that lasts until pauseEndTime.
	deferredTime time.Duration
	pauseEndTime time.Time
	// lastDeferrableTime is when one has last been admitted or paused.
	lastDeferrableTime time.Time
}

// New returns the Throttle of a peer with the given repair rate.
func New(repairBytesPerSecond int64) *Throttle {
	return &Throttle{limiter: rate.NewLimiter(rate.Limit(repairBytesPerSecond)/RateDivisor, chunkBytes)}
}

// RecordForeground counts byteCount bytes that this peer has sent to a reader.
func (t *Throttle) RecordForeground(byteCount int) {
	now := time.Now()
	t.mu.Lock()
	defer t.mu.Unlock()
	t.busy.recordBytes(now, byteCount, busyBytes)
}

// RecordReceived is RecordForeground for bytes that this peer has received for its own programs.
func (t *Throttle) RecordReceived(byteCount int) {
	now := time.Now()
	t.mu.Lock()
	defer t.mu.Unlock()
	t.busy.recordBytes(now, byteCount, busyBytes)
	t.loading.recordBytes(now, byteCount, loadingBytes)
}

func (t *Throttle) isBusy() bool { return t.WasBusyWithin(0) }

// WasBusyWithin reports whether the peer is busy, or was less than period ago.
func (t *Throttle) WasBusyWithin(period time.Duration) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return time.Since(t.busy.activeEndTime) < period
}

// WaitForBytes returns once a background transfer of byteCount bytes may start, which is at once unless the peer is
// busy. It reports false if ctx ended.
func (t *Throttle) WaitForBytes(ctx context.Context, byteCount int) bool {
	for byteCount > 0 && t.isBusy() && goroutine.WaitForTokens(ctx, t.limiter, min(byteCount, chunkBytes)) {
		byteCount -= chunkBytes
	}
	return ctx.Err() == nil
}

// WaitForDeferrableBytes is WaitForBytes for a transfer that can wait for the end of this peer's own load. Those transfers
// pause for up to MaxDeferral, and then catch up between loads. So their mean rate is no lower than with WaitForBytes.
func (t *Throttle) WaitForDeferrableBytes(ctx context.Context, byteCount int) bool {
	for {
		switch pause, isCatchingUp := t.scheduleDeferrable(byteCount); {
		case isCatchingUp:
			return ctx.Err() == nil
		case pause <= 0:
			return t.WaitForBytes(ctx, byteCount)
		case !goroutine.Sleep(ctx, pause):
			return false
		}
	}
}

// scheduleDeferrable returns how long a transfer must pause before it asks again, or whether it is exempt from the limiter.
func (t *Throttle) scheduleDeferrable(byteCount int) (pause time.Duration, isCatchingUp bool) {
	now := time.Now()
	t.mu.Lock()
	defer t.mu.Unlock()
	if now.Sub(t.lastDeferrableTime) > MaxDeferral { // The backlog has ended.
		t.deferredTime = 0
	}
	t.lastDeferrableTime = now
	switch isLoading := now.Before(t.loading.activeEndTime); {
	case now.Before(t.pauseEndTime):
	case isLoading && t.deferredTime < MaxDeferral:
		t.deferredTime, t.pauseEndTime = t.deferredTime+deferralPollInterval, now.Add(deferralPollInterval)
	case !isLoading && t.deferredTime > 0:
		// The archive then sends at twice the limiter's rate, so half of its bytes are the ones that were deferred.
		t.deferredTime = max(t.deferredTime-time.Duration(float64(byteCount)/2/float64(t.limiter.Limit())*float64(time.Second)), 0)
		isCatchingUp = true
	}
	return t.pauseEndTime.Sub(now), isCatchingUp
}
