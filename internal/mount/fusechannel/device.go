package fusechannel

import (
	"runtime"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// briefWaitTimeout is how long a reader keeps its Go processor and its core while it waits for a request.
const briefWaitTimeout = 5 * time.Millisecond

// With minLongWaitProcessorCount processors it keeps its own for longWaitTimeout. Whenever all of them have been idle, the next
// system call makes Go's monitor thread poll every 20 µs again, which was a quarter of a saving peer's CPU time (journal/cost-of-a-save.md).
const longWaitTimeout, minLongWaitProcessorCount = 100 * time.Millisecond, 4

// Calls that cannot block bypass Go's scheduler. A reply wakes its caller, which on a busy machine takes the reader's core. Go
// would take that for a blocked call, and wake two more threads (journal/cpu-per-request.md).

// readDevice fills first, and then second.
func readDevice(device int, first, second []byte) (int, error) {
	parts := [2]unix.Iovec{{Base: &first[0]}, {Base: &second[0]}}
	parts[0].SetLen(len(first))
	parts[1].SetLen(len(second))
	length, _, errno := syscall.RawSyscall(unix.SYS_READV, uintptr(device), uintptr(unsafe.Pointer(&parts)), uintptr(len(parts)))
	return int(length), toError(errno)
}

// isBriefReply reports whether the kernel only copies a little and wakes a caller when it gets the reply to the request with header.
func isBriefReply(header *fuse.InHeader) bool {
	switch header.Opcode {
	case opcodeLookup, opcodeGetAttr, opcodeOpen, opcodeFlush, opcodeRead:
		return getTransferSize(header) <= maxInlineReadBytes
	}
	return false
}

func writeDevice(device int, parts []unix.Iovec, isBrief bool) error {
	var errno syscall.Errno
	if isBrief {
		_, _, errno = syscall.RawSyscall(unix.SYS_WRITEV, uintptr(device), uintptr(unsafe.Pointer(&parts[0])), uintptr(len(parts)))
	} else {
		_, _, errno = syscall.Syscall(unix.SYS_WRITEV, uintptr(device), uintptr(unsafe.Pointer(&parts[0])), uintptr(len(parts)))
	}
	return toError(errno)
}

// appendVector appends the parts that are not empty.
func appendVector(vector []unix.Iovec, parts ...[]byte) []unix.Iovec {
	for _, part := range parts {
		if len(part) > 0 {
			vector = append(vector, unix.Iovec{Base: &part[0]})
			vector[len(vector)-1].SetLen(len(part))
		}
	}
	return vector
}

// hasRawWaiter limits the process to one processor that is held by a waiting reader.
var hasRawWaiter atomic.Bool

// waitWithProcessor waits for a request for up to duration, unless Go has no processor to spare. It bypasses Go's
// scheduler, which would nearly double the CPU time of requests that are 1 ms apart (journal/cpu-per-byte.md).
func waitWithProcessor(device int, duration time.Duration) (hasWaited bool) {
	if runtime.GOMAXPROCS(0) == 1 || hasRawWaiter.Swap(true) {
		return false
	}
	defer hasRawWaiter.Store(false)
	descriptor, timeout := unix.PollFd{Fd: int32(device), Events: unix.POLLIN}, unix.NsecToTimespec(duration.Nanoseconds())
	// Go's signal for a preemption or a garbage collection ends the wait.
	_, _, _ = syscall.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&descriptor)), 1, uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
	return true
}

func waitForDevice(device, timeoutMilliseconds int) {
	_, _ = unix.Poll([]unix.PollFd{{Fd: int32(device), Events: unix.POLLIN}}, timeoutMilliseconds) // The next read reports any error.
}

func toError(errno syscall.Errno) error {
	if errno != 0 {
		return errno
	}
	return nil
}
