package treefs

import (
	"context"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/activity"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/tree"
)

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
