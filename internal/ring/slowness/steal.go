package slowness

import (
	"sync"
	"time"

	"github.com/prometheus/procfs"
)

const (
	// A StealMeter's share covers at least stealInterval, and minDemandSeconds in which a core ran or waited to run.
	stealInterval    = 500 * time.Millisecond
	minDemandSeconds = 0.2
)

// readCPUStat returns the machine's times and its number of cores. The times are zero if the process may not read them.
func readCPUStat() (total procfs.CPUStat, coreCount int) {
	stat, _ := procfs.NewStat() //nolint:staticcheck // The replacement is the same two calls.
	return stat.CPUTotal, max(len(stat.CPU), 1)
}

// StealMeter measures a hypervisor's contention in a way that does not depend on the machine's own load. It is safe for
// concurrent use, and the zero value is ready.
type StealMeter struct {
	mutex                        sync.Mutex
	readTime                     time.Time
	stolenSeconds, demandSeconds float64
	share                        float32
}

// GetStolenShare returns the share of the time, since an earlier call, in which a core that had work did not get to run.
func (m *StealMeter) GetStolenShare() float32 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if time.Since(m.readTime) < stealInterval {
		return m.share
	}
	m.readTime = time.Now()
	total, _ := readCPUStat()
	if demandSeconds := total.User + total.Nice + total.System + total.IRQ + total.SoftIRQ + total.Steal; demandSeconds-m.demandSeconds >= minDemandSeconds {
		m.share = float32((total.Steal - m.stolenSeconds) / (demandSeconds - m.demandSeconds))
		m.stolenSeconds, m.demandSeconds = total.Steal, demandSeconds
	}
	return m.share
}
