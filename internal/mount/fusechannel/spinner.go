package fusechannel

import (
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// maxSpinTime covers a caller's wake-up on a virtual machine, its wait behind another thread, and its next system call.
	maxSpinTime = 400 * time.Microsecond
	// surplusSpinTime keeps an additional reader through short gaps, because starting one costs a wake-up.
	surplusSpinTime = 30 * time.Microsecond
	// maxSpinCredit is how many spins in a row may fail before spinning stops.
	maxSpinCredit = 16
	// probeInterval is the number of waits after which a spinner without credit tries again.
	probeInterval = 32
)

// spinner polls the device for as long as that mostly succeeds. It stops for callers that compute between their
// calls, and on a machine without an idle core, where it would take time from them.
type spinner struct {
	// credit is a heuristic, so concurrent readers may lose an update.
	credit       atomic.Int32
	skippedCount atomic.Uint32
}

// read returns EAGAIN if no request arrived in time, or if spinning is not worthwhile.
func (s *spinner) read(readOnce func() (int, error)) (int, error) {
	credit := s.credit.Load()
	if credit == 0 && s.skippedCount.Add(1)%probeInterval != 0 || !hasIdleCore() {
		return 0, unix.EAGAIN
	}
	length, err := readRepeatedly(readOnce, maxSpinTime)
	if err == nil {
		s.credit.Store(min(credit+1, maxSpinCredit))
	} else {
		s.credit.Store(max(credit-1, 0))
	}
	return length, err
}

// readRepeatedly reads a non-blocking device until it has data or timeout has passed.
func readRepeatedly(readOnce func() (int, error), timeout time.Duration) (int, error) {
	for start := time.Now(); time.Since(start) < timeout; {
		if length, err := readOnce(); !errors.Is(err, unix.EAGAIN) {
			return length, err
		}
		_, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0) // The caller is often queued on this core although others are idle.
	}
	return 0, unix.EAGAIN
}
