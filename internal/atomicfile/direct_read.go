package atomicfile

import (
	"errors"
	"fmt"
	"io"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// alignment is a multiple of the logical block size of common devices.
const alignment = 4096

// NewDirectReader returns a reader of what the disk has of file. Without O_DIRECT, it reads through the page cache.
func NewDirectReader(file vfs.File) io.ReaderAt {
	if file.Fd() == vfs.InvalidFd {
		return file
	}
	return directReader{file}
}

type directReader struct {
	file vfs.File
}

func (r directReader) ReadAt(buffer []byte, offset int64) (int, error) {
	// The flag belongs to the open file description, which the writers share.
	descriptor, err := unix.Open(fmt.Sprint("/proc/self/fd/", r.file.Fd()), unix.O_RDONLY|unix.O_DIRECT|unix.O_CLOEXEC, 0)
	if err != nil {
		return r.file.ReadAt(buffer, offset)
	}
	defer func() { _ = unix.Close(descriptor) }() // nothing was written
	skippedLength := int(offset % alignment)
	aligned := allocateAligned(skippedLength + len(buffer))
	length, err := unix.Pread(descriptor, aligned, offset-int64(skippedLength))
	if errors.Is(err, unix.EINVAL) || errors.Is(err, unix.EINTR) {
		return r.file.ReadAt(buffer, offset)
	} else if err != nil {
		return 0, err
	}
	if length < skippedLength+len(buffer) {
		return r.file.ReadAt(buffer, offset) // tells the end of the file from an error after a partial read
	}
	return copy(buffer, aligned[skippedLength:]), nil
}

// allocateAligned returns a buffer of at least length bytes, whose address and length are multiples of alignment.
func allocateAligned(length int) []byte {
	length = (length + alignment - 1) / alignment * alignment
	buffer := make([]byte, length+alignment)
	start := -uintptr(unsafe.Pointer(&buffer[0])) % alignment
	return buffer[start:][:length]
}
