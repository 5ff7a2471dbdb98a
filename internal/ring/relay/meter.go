package relay

import (
	"math"
	"sync"
	"sync/atomic"
	"time"
)

// A Meter's rate follows a rise within meterPeriod, and halves in each meterHalfLife after a fall.
const meterPeriod, meterHalfLife = 50 * time.Millisecond, 500 * time.Millisecond

// An unanswered request counts as pendingRequestRate a second. The clients of an overloaded ring send few requests, because each
// waits for its last, and must not conclude that the load has ended.
const pendingRequestRate = 20

// Meter measures a rate of requests. It is safe for concurrent use, and the zero value is ready.
type Meter struct {
	rate         atomic.Uint32
	totalCount   atomic.Uint64
	pendingCount atomic.Int32

	mutex       sync.Mutex
	periodStart time.Time
	count       int
}

// RecordRequest counts one request.
func (m *Meter) RecordRequest() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.count++
	m.totalCount.Add(1)
	if elapsed := time.Since(m.periodStart); elapsed >= meterPeriod {
		m.rate.Store(uint32(max(float64(m.count)/elapsed.Seconds(), decayRate(float64(m.rate.Load()), elapsed))))
		m.periodStart, m.count = time.Now(), 0
	}
}

// BeginRequest is RecordRequest for a request that can wait. It is pending until end is called.
func (m *Meter) BeginRequest() (end func()) {
	m.RecordRequest()
	m.pendingCount.Add(1)
	return func() { m.pendingCount.Add(-1) }
}

func decayRate(rate float64, elapsed time.Duration) float64 {
	return rate * math.Exp2(-float64(elapsed)/float64(meterHalfLife))
}

// GetCount returns the number of requests so far.
func (m *Meter) GetCount() uint64 { return m.totalCount.Load() }

// GetRate returns the requests a second, as of the last one.
func (m *Meter) GetRate() uint32 {
	return max(m.rate.Load(), pendingRequestRate*uint32(m.pendingCount.Load()))
}
