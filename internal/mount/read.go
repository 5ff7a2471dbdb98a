package mount

import (
	"os"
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

// readahead detects a sequential reader of one file. Sparse readers fetch only the pages that they touch.
type readahead struct {
	mu                                      sync.Mutex
	nextOffset, runLength, contiguousLength int64
	prefetchedEnd                           int64
}

// observe records a read of a file of fileSize bytes. It returns the range to prefetch, which is usually empty, and else
// ends with a block.
func (a *readahead) observe(offset, length, fileSize int64) (start, end int64) {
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

// Read implements fuse.RawFileSystem.
func (fs *fileSystem) Read(interrupt <-chan struct{}, input *fuse.ReadIn, buffer []byte) (result fuse.ReadResult, status fuse.Status) {
	status = fs.serve(interrupt, &input.InHeader, "read", func(r *request) error {
		state, err := r.getFileState(r.inode)
		if err != nil {
			return err
		}
		if r.isReadaheadOfReloadEnd(input) {
			return syscall.EAGAIN
		}
		content, offset, length := state.Node.Root.Content, int64(input.Offset), int(input.Size)
		r.recordRead(offset, int64(length))
		if offset == 0 {
			fs.tree.RecordFirstRead(state.Node)
		}
		if start, end := r.inode.readahead.observe(offset, int64(length), content.Size); start < end {
			// The read that needs a block reports the failure to fetch it.
			_ = fs.tree.Versions.PrefetchRange(r, content, start, end-start)
		}
		var slices [][]byte
		if r.inode.kind == currentFile {
			handle := fs.files.get(input.Fh)
			handle.RecordReader(r.caller.Pid)
			read := handle.Read
			if input.ReadFlags&fuse.READ_LOCKOWNER != 0 { // The kernel sets that unless it fills a page.
				read = handle.ReadDirect
			}
			slices, err = read(r, buffer, offset, length)
		} else {
			slices, err = fs.tree.Versions.ReadSlices(r, content, offset, length)
			err = tree.ClassifyBlockError(err)
		}
		if err == nil {
			result = fuse.ReadResultVector(slices)
			r.recordActivity(activity.Read, result.Size())
		}
		return err
	})
	return result, status
}

// isReadaheadOfReloadEnd reports a READ that would make a program seem to have reloaded a file of which it may read only the
// start. Before Linux 6.6 such a handle cannot bypass the page cache. Those kernels ignore a failed readahead, and then
// request each page that the program uses by itself.
func (r *request) isReadaheadOfReloadEnd(input *fuse.ReadIn) bool {
	return r.inode.kind == currentFile && !(workstation{r.fs}).CanMapDirectHandles() && int(input.Size) > os.Getpagesize() &&
		input.Flags&syscall.O_DIRECT == 0 && r.fs.files.get(input.Fh).IsReloadEnd(int64(input.Offset)+int64(input.Size))
}

// Lseek implements fuse.RawFileSystem, for SEEK_DATA and SEEK_HOLE.
func (fs *fileSystem) Lseek(interrupt <-chan struct{}, input *fuse.LseekIn, out *fuse.LseekOut) fuse.Status {
	return fs.serve(interrupt, &input.InHeader, "lseek", func(r *request) error {
		offset, err := r.seek(input)
		if int64(input.Offset) < 0 || errkind.Of(err) == errkind.NotFound {
			return syscall.ENXIO
		}
		out.Offset = uint64(offset)
		return err
	})
}

func (r *request) seek(input *fuse.LseekIn) (int64, error) {
	offset, findHole := int64(input.Offset), input.Whence == unix.SEEK_HOLE
	if r.inode.kind == currentFile {
		return r.fs.files.get(input.Fh).Seek(r, offset, findHole)
	}
	state, err := r.getFileState(r.inode)
	if err != nil {
		return 0, err
	}
	return r.fs.tree.Versions.Seek(r, state.Node.Root.Content, offset, findHole)
}
