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

// writeReply must not send a notification, which can wait for a page.
func writeReply(device int, reply []byte) error {
	_, err := callDevice(unix.SYS_WRITE, device, reply)
	return err
}

func callDevice(number uintptr, device int, buffer []byte) (int, error) {
	length, _, errno := unix.RawSyscall(number, uintptr(device), uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)))
	if errno != 0 {
		return 0, errno
	}
	return int(length), nil
}
