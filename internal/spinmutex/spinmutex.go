// Package spinmutex has a mutex for critical sections of under a microsecond that every FUSE request enters. A sync.Mutex does not
// spin on a processor that has just woken a waiter, so under such a load its waiters form a convoy. See journal/parallel-requests.md.
package spinmutex

import (
	"runtime"
	"sync"
	"time"
)

const (
	// maxSpinTime is about what parking and waking a thread costs on a virtual machine.
	maxSpinTime = 20 * time.Microsecond
	// maxSpinCount ends a spin inside testing/synctest, whose clock stands still meanwhile.
	maxSpinCount = 1000
	// minSpinningCoreCount excludes the machines on which the holder of a contended mutex is usually not running.
	minSpinningCoreCount = 4
)

// Mutex is a sync.Mutex whose Lock polls for up to maxSpinTime before it parks.
type Mutex struct{ sync.Mutex }

// Lock implements sync.Locker.
func (m *Mutex) Lock() {
	if !m.TryLock() {
		m.lockContended()
	}
}

func (m *Mutex) lockContended() {
	if runtime.NumCPU() >= minSpinningCoreCount {
		for startTime, count := time.Now(), 0; count < maxSpinCount && time.Since(startTime) < maxSpinTime; count++ {
			if m.TryLock() {
				return
			}
		}
	}
	m.Mutex.Lock()
}
