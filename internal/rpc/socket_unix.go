//go:build unix

package rpc

import (
	"errors"
	"os"
	"syscall"
)

// writeWithoutBlocking writes as much of data as the socket's buffer accepts.
func writeWithoutBlocking(raw syscall.RawConn, data []byte) (int, error) {
	var size int
	var writeErr error
	err := raw.Write(func(descriptor uintptr) bool {
		size, writeErr = syscall.Write(int(descriptor), data)
		return true
	})
	if err != nil || errors.Is(writeErr, syscall.EAGAIN) || errors.Is(writeErr, syscall.EINTR) {
		return 0, err
	}
	return size, os.NewSyscallError("write", writeErr)
}
