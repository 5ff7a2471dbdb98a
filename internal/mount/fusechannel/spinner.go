package fusechannel

import (
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// maxSpinTime covers a caller's wake-up and its next system call, on a virtual machine.
	maxSpinTime = 300 * time.Microsecond
	// surplusSpinTime keeps an additional reader through short gaps, because starting one costs a wake-up.
	surplusSpinTime = 30 * time.Microsecond

	// A spin that finds a request earns one credit, and one that does not costs spinFailureCost.
	maxSpinCredit   = 16
	spinFailureCost = 4
	// probeInterval is the number of waits after which a spinner without credit tries again.
	probeInterval = 32

	// A spin that takes longer than maxYieldTime has lost its core for a time slice. Spinning then stops for
	// shortPause, or for longPause if it has not regained its full credit since the last time.
	maxYieldTime = time.Millisecond
	shortPause   = 50 * time.Millisecond
	longPause    = time.Second
)

// spinner polls the device for as long as that mostly succeeds. It stops for callers that compute between their
// calls, and on a machine whose cores are busy. Its state is a heuristic, so concurrent readers may lose an update.
type spinner struct {
	credit       atomic.Int32
	skippedCount atomic.Uint32
	pauseEnd     atomic.Pointer[time.Time]
	isRecovering atomic.Bool
}

// read returns EAGAIN if no request arrived in time, or if spinning is not worthwhile.
func (s *spinner) read(device int, buffer []byte) (int, error) {
	start, credit := time.Now(), s.credit.Load()
	if pauseEnd := s.pauseEnd.Load(); pauseEnd != nil && start.Before(*pauseEnd) || credit == 0 && s.skippedCount.Add(1)%probeInterval != 0 {
		return 0, unix.EAGAIN
	}
	length, err := readRepeatedly(device, buffer, maxSpinTime, true)
	switch {
	case time.Since(start) > maxYieldTime:
		pause := shortPause
		if s.isRecovering.Swap(true) {
			pause = longPause
		}
		s.pauseEnd.Store(new(start.Add(pause)))
		s.credit.Store(0)
	case err != nil:
		s.credit.Store(max(credit-spinFailureCost, 0))
	case credit < maxSpinCredit:
		s.credit.Store(credit + 1)
	default:
		s.isRecovering.Store(false)
	}
	return length, err
}

// readRepeatedly reads a non-blocking device until it has data or timeout has passed. With yields it lets a caller
// run that the scheduler has woken on this core.
func readRepeatedly(device int, buffer []byte, timeout time.Duration, yields bool) (int, error) {
	for start := time.Now(); time.Since(start) < timeout; {
		if yields {
			_, _, _ = unix.Syscall(unix.SYS_SCHED_YIELD, 0, 0, 0) // It cannot fail.
		}
		if length, err := unix.Read(device, buffer); !errors.Is(err, unix.EAGAIN) {
			return length, err
		}
	}
	return 0, unix.EAGAIN
}
