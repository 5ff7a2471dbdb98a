package fusechannel

import (
	"runtime"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

const minNiceValue = -20

// canUseIdlePolicy reports whether the daemon's threads have the default policy, and may return to it from SCHED_IDLE,
// which needs CAP_SYS_NICE or RLIMIT_NICE.
var canUseIdlePolicy = sync.OnceValue(func() bool {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	attributes, err := unix.SchedGetAttr(0, 0)
	if err != nil || attributes.Policy != unix.SCHED_NORMAL || attributes.Nice == minNiceValue {
		return false
	}
	// Lowering the nice value needs the same privilege, and unlike entering SCHED_IDLE it can always be undone.
	nice := int(attributes.Nice)
	return unix.Setpriority(unix.PRIO_PROCESS, 0, nice-1) == nil && unix.Setpriority(unix.PRIO_PROCESS, 0, nice) == nil
})

// zeroPriority is the struct sched_param of both policies.
var zeroPriority int32

// setPolicy sets the scheduling policy of a thread of this process, or of the calling one if threadID is zero.
//
//go:nosplit
//go:norace
func setPolicy(threadID int32, policy uintptr) {
	_, _, _ = syscall.RawSyscall(unix.SYS_SCHED_SETSCHEDULER, uintptr(threadID), policy, uintptr(unsafe.Pointer(&zeroPriority)))
}

// writeDeviceWithIdlePolicy is writeDevice in SCHED_IDLE. To Go's scheduler its three system calls are one, so that a
// thread that starves in that policy holds no lock and delays no garbage collection.
//
//go:nosplit
//go:norace
func writeDeviceWithIdlePolicy(device int, parts []unix.Iovec) error {
	enterSystemCall()
	setPolicy(0, unix.SCHED_IDLE)
	_, _, errno := syscall.RawSyscall(unix.SYS_WRITEV, uintptr(device), uintptr(unsafe.Pointer(unsafe.SliceData(parts))), uintptr(len(parts)))
	setPolicy(0, unix.SCHED_NORMAL)
	exitSystemCall()
	return toError(errno)
}

//go:linkname enterSystemCall runtime.entersyscall
func enterSystemCall()

//go:linkname exitSystemCall runtime.exitsyscall
func exitSystemCall()
