package relay

import (
	"math"
	"sync"
	"sync/atomic"
	"time"
)

// A Meter's rate follows a rise within meterPeriod, and halves in each meterHalfLife after a fall.
const meterPeriod, meterHalfLife = 50 * time.Millisecond, 500 * time.Millisecond

// Meter measures a rate of requests. It is safe for concurrent use, and the zero value is ready.
type Meter struct {
	rate       atomic.Uint32
	totalCount atomic.Uint64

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
		decayed := float64(m.rate.Load()) * math.Exp2(-float64(elapsed)/float64(meterHalfLife))
		m.rate.Store(uint32(max(float64(m.count)/elapsed.Seconds(), decayed)))
		m.periodStart, m.count = time.Now(), 0
	}
}

// GetCount returns the number of requests so far.
func (m *Meter) GetCount() uint64 { return m.totalCount.Load() }

// GetRate returns the requests a second, as of the last one.
func (m *Meter) GetRate() uint32 { return m.rate.Load() }
