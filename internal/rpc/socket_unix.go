//go:build unix

package rpc

import (
	"io"
	"os"
	"syscall"
	"unsafe"
)

// transfer runs one kind of system call on a non-blocking socket, for one goroutine at a time.
type transfer struct {
	data  []byte
	size  int
	errno syscall.Errno
	// attempt is allocated once. It reports false to wait until the socket is readable.
	attempt func(descriptor uintptr) bool
	// prepareWait, if not nil, runs before a read waits.
	prepareWait func(descriptor uintptr)
}

// newTransfer takes syscall.SYS_READ or syscall.SYS_WRITE.
func newTransfer(callNumber uintptr) *transfer {
	t := &transfer{}
	t.attempt = func(descriptor uintptr) bool {
		// syscall.Syscall wakes the runtime's monitor thread in a process that was idle, which costs more than the
		// transfer itself (journal/cpu-per-byte.md). No call moves more than maxWriteSize bytes.
		size, _, errno := syscall.RawSyscall(callNumber, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(t.data))), uintptr(len(t.data)))
		t.size, t.errno = int(size), errno
		mustWait := callNumber == syscall.SYS_READ && t.errno == syscall.EAGAIN
		if mustWait && t.prepareWait != nil {
			t.prepareWait(descriptor)
		}
		return !mustWait
	}
	return t
}

// setLowWaterMark makes a TCP socket signal that it is readable only once it has byteCount bytes. A read still returns fewer.
func setLowWaterMark(descriptor uintptr, byteCount int) syscall.Errno {
	value := int32(byteCount)
	_, _, errno := syscall.RawSyscall6(syscall.SYS_SETSOCKOPT, descriptor, syscall.SOL_SOCKET, syscall.SO_RCVLOWAT, uintptr(unsafe.Pointer(&value)), unsafe.Sizeof(value), 0)
	return errno
}

// run transfers at most len(data) bytes through use, which is the Read or Write method of a syscall.RawConn.
// It returns zero without an error if the call was interrupted or the socket's send buffer is full.
func (t *transfer) run(use func(func(uintptr) bool) error, data []byte) (int, error) {
	t.data = data
	err := use(t.attempt)
	t.data = nil
	switch {
	case err != nil || t.errno == syscall.EAGAIN || t.errno == syscall.EINTR:
		return 0, err
	case t.errno != 0:
		return 0, os.NewSyscallError("socket transfer", t.errno)
	case t.size == 0 && len(data) > 0:
		return 0, io.EOF
	}
	return t.size, nil
}
