package blockcache

import (
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/blockbuffer"
)

// readDirect returns the block at location of file, for the duration of scope, without adding it to the page cache. A
// peer that is behind a crowd needs each block once, and new pages cost more than the read (journal/block-buffers.md).
// After false the caller must read through the page cache, as on a file system without O_DIRECT.
func readDirect(file vfs.File, location location, scope *blockbuffer.Scope) (data []byte, buffer *blockbuffer.Buffer, isRead bool) {
	if file.Fd() == vfs.InvalidFd {
		return nil, nil, false
	}
	start := int(location.offset % directAlignment)
	end := start + int(location.size)
	pages, buffer := scope.Allocate((end + directAlignment - 1) &^ (directAlignment - 1))
	if uintptr(unsafe.Pointer(unsafe.SliceData(pages)))%directAlignment != 0 {
		return nil, nil, false
	}
	if _, err := unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT); err != nil {
		return nil, nil, false
	}
	if length, _ := unix.Pread(int(file.Fd()), pages, int64(location.offset)-int64(start)); length < end {
		_, _ = unix.FcntlInt(file.Fd(), unix.F_SETFL, 0) // The caller's read reports any error.
		return nil, nil, false
	}
	return pages[start:end:end], buffer, true
}
