package treefs

import (
	"context"
	"sync"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/activity"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

const (
	// minContiguousBytes is how much a reader must read without a gap before whole blocks are fetched for it. It exceeds
	// what the kernel reads ahead for one small read.
	minContiguousBytes = 96 << 10
	// minSequentialBytes is how much a reader must read nearly in order before many blocks are fetched ahead of it.
	minSequentialBytes = 1 << 20
	maxReadaheadBytes  = 32 << 20
)

// Readahead detects a sequential reader of one file. Sparse readers fetch only the pages that they touch.
type Readahead struct {
	mu                                      sync.Mutex
	nextOffset, runLength, contiguousLength int64
	prefetchedEnd                           int64
}

// observe records a read of a file of fileSize bytes. It returns the range to prefetch, which is usually empty, and else
// ends with a block.
func (a *Readahead) observe(offset, length, fileSize int64) (start, end int64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	isContiguous := offset == a.nextOffset || offset == 0
	if offset != a.nextOffset {
		a.contiguousLength = 0
	}
	// The kernel's own readahead requests are concurrent, so they arrive slightly out of order.
	tolerance := max(2*length, version.BlockSize)
	if offset < a.nextOffset-tolerance || offset > a.nextOffset+tolerance {
		a.nextOffset, a.runLength, a.prefetchedEnd = offset, 0, 0
	}
	window := a.contiguousLength
	a.nextOffset, a.runLength, a.contiguousLength = max(a.nextOffset, offset+length), a.runLength+length, a.contiguousLength+length
	switch {
	case a.runLength >= minSequentialBytes:
		window = min(2*a.runLength, maxReadaheadBytes)
	case !isContiguous || a.contiguousLength < minContiguousBytes && fileSize > version.BlockSize:
		return 0, 0
	}
	if a.prefetchedEnd-a.nextOffset > window*3/4 {
		return 0, 0
	}
	blockEnd := (a.nextOffset + version.BlockSize - 1) / version.BlockSize * version.BlockSize
	start, a.prefetchedEnd = max(a.prefetchedEnd, offset), max(blockEnd, (a.nextOffset+window)/version.BlockSize*version.BlockSize)
	return start, a.prefetchedEnd
}

// PrefetchForRead precedes the READ of a range of file, whose inode has readahead.
func (r *Request[State]) PrefetchForRead(readahead *Readahead, file tree.Node, offset, length int64) {
	if offset == 0 {
		r.fs.Tree.RecordFirstRead(file)
	}
	if start, end := readahead.observe(offset, length, file.Root.Content.Size); start < end {
		// The read that needs a block reports the failure to fetch it.
		_ = r.fs.Tree.Versions.PrefetchRange(r, file.Root.Content, start, end-start)
	}
}

// ReadPastFile returns a range of file.
func (r *Request[State]) ReadPastFile(file tree.Node, offset int64, length int) ([][]byte, error) {
	slices, err := r.fs.Tree.Versions.ReadSlices(r, file.Root.Content, offset, length)
	return slices, tree.ClassifyBlockError(err)
}

// NewReadResult returns the reply to a READ that has read slices, and counts it for `pumalo top`.
func (r *Request[State]) NewReadResult(slices [][]byte) fuse.ReadResult {
	result := fuse.ReadResultVector(slices)
	r.RecordActivity(activity.Read, result.Size())
	return result
}

// SeekPastFile is openfile.Handle.Seek for the request's past file.
func (r *Request[State]) SeekPastFile(ctx context.Context, offset int64, findHole bool) (int64, error) {
	state, err := r.ReadPastFileState(r.Inode)
	if err != nil {
		return 0, err
	}
	return r.fs.Tree.Versions.Seek(ctx, state.Node.Root.Content, offset, findHole)
}

// ReplyWithOffset answers an LSEEK, for SEEK_DATA or SEEK_HOLE, with the result of seek.
func (r *Request[State]) ReplyWithOffset(input *fuse.LseekIn, out *fuse.LseekOut, seek func(ctx context.Context, offset int64, findHole bool) (int64, error)) error {
	offset, err := seek(r, int64(input.Offset), input.Whence == unix.SEEK_HOLE)
	if int64(input.Offset) < 0 || errkind.Of(err) == errkind.NotFound {
		return syscall.ENXIO
	}
	out.Offset = uint64(offset)
	return err
}
