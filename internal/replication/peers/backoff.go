package peers

import (
	"sync/atomic"
	"time"
)

// A peer that fails or is slow is avoided for a period that doubles with each repetition, within these bounds.
const (
	minimumBackoff = 100 * time.Millisecond
	maximumBackoff = 5 * time.Second
)

// Backoff is a period during which other peers are preferred. It never forbids a call. Times are uptimes.
type Backoff struct {
	endTime, duration atomic.Int64
}

// IsActive reports whether the period includes now.
func (b *Backoff) IsActive(now time.Duration) bool { return int64(now) < b.endTime.Load() }

// RecordFailure starts a period twice as long as the last, unless one is active.
func (b *Backoff) RecordFailure(now time.Duration) {
	if !b.IsActive(now) {
		duration := min(max(2*time.Duration(b.duration.Load()), minimumBackoff), maximumBackoff)
		b.duration.Store(int64(duration))
		b.endTime.Store(int64(now + duration))
	}
}

// RecordSuccess ends the period, and resets its duration.
func (b *Backoff) RecordSuccess() {
	if b.duration.Load() != 0 {
		b.duration.Store(0)
		b.endTime.Store(0)
	}
}

// LatencyEstimator smooths latencies as TCP does (RFC 6298). Concurrent samples may overwrite each other.
type LatencyEstimator struct {
	mean, deviation atomic.Int64
}

// Initialize sets the result of GetUpperBound before the first sample.
func (e *LatencyEstimator) Initialize(upperBound time.Duration) {
	e.deviation.Store(int64(upperBound / 4))
}

// AddSample records the latency of one call.
func (e *LatencyEstimator) AddSample(latency time.Duration) {
	mean, deviation := e.mean.Load(), e.deviation.Load()
	difference := int64(latency) - mean
	e.mean.Store(mean + difference/16)
	e.deviation.Store(deviation + (max(difference, -difference)-deviation)/16)
}

// GetUpperBound returns a latency that few calls exceed.
func (e *LatencyEstimator) GetUpperBound() time.Duration {
	return time.Duration(2*e.mean.Load() + 4*e.deviation.Load())
}
