package fusechannel

import (
	"os"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const watchdogInterval = 2 * time.Millisecond

var processStartTime = time.Now()

// watchdog notices that no reader has received a request for one to two watchdogIntervals. Its timer is the kernel's,
// because postponing one of Go's still wakes a thread at the old deadline.
type watchdog struct {
	timer      *os.File
	descriptor int
	// armTime is when the timer was last set, since processStartTime.
	armTime atomic.Int64
}

func (w *watchdog) open() (err error) {
	if w.descriptor, err = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC); err != nil {
		return os.NewSyscallError("timerfd_create", err)
	}
	w.timer = os.NewFile(uintptr(w.descriptor), "watchdog")
	w.armTime.Store(int64(-watchdogInterval))
	return nil
}

// postpone makes the timer fire between one and two watchdogIntervals after now.
func (w *watchdog) postpone(now time.Time) {
	if elapsed := int64(now.Sub(processStartTime)); elapsed-w.armTime.Load() >= int64(watchdogInterval) {
		w.armTime.Store(elapsed)
		w.setTimer(2 * watchdogInterval)
	}
}

// setTimer stops the timer if timeout is zero.
func (w *watchdog) setTimer(timeout time.Duration) {
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(timeout))}
	_, _, _ = syscall.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(w.descriptor), 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
}

// suspendWatchdog stops the timer until the next request, which saves a thread's wake-up. The caller must be an available reader.
func (c *Channel) suspendWatchdog() {
	w := &c.watchdog
	if w.armTime.Load() < 0 || c.follower.idleThreadID.Load() != 0 {
		return
	}
	// In this order, a concurrent postpone can leave the timer running, but never a stopped one that counts as set.
	w.setTimer(0)
	w.armTime.Store(int64(-watchdogInterval))
	if c.follower.idleThreadID.Load() != 0 {
		w.postpone(time.Now())
	}
}

// runWatchdog replaces readers that are blocked in a handler, and ends the starvation of one that is in SCHED_IDLE.
func (c *Channel) runWatchdog() {
	for expiryCount := make([]byte, 8); ; {
		if _, err := c.watchdog.timer.Read(expiryCount); err != nil {
			return // closeDevice has closed the timer.
		}
		c.deviceMutex.RLock()
		if threadID := c.follower.idleThreadID.Load(); threadID != 0 {
			setPolicy(threadID, unix.SCHED_NORMAL)
			c.watchdog.postpone(time.Now()) // The thread may not have entered SCHED_IDLE yet.
		}
		c.deviceMutex.RUnlock()
		c.EnsureReader()
	}
}
