package fusechannel

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// The device is non-blocking, so its system calls bypass Go's scheduler. Its monitor thread would otherwise take the
// processor from a reader that has run for 10 ms, and wake every 70 us to do so again.

func readDevice(device int, buffer []byte) (int, error) {
	return callDevice(unix.SYS_READ, device, buffer)
}

func writeReply(device int, opcode uint32, reply []byte) (err error) {
	if opcode == opcodeRelease { // It can free all pages of a file, for which a garbage collection must not wait.
		_, err = unix.Write(device, reply)
	} else {
		_, err = callDevice(unix.SYS_WRITE, device, reply)
	}
	return err
}

func callDevice(number uintptr, device int, buffer []byte) (int, error) {
	length, _, errno := unix.RawSyscall(number, uintptr(device), uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)))
	if errno != 0 {
		return 0, errno
	}
	return int(length), nil
}
