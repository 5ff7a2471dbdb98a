package treefs

import (
	"bytes"
	"context"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/activity"
	"github.com/pumalo/pumalo/internal/blockbuffer"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/tree"
)

// ReadPastFile returns a range of file, which is valid for the duration of scope.
func (r *Request[State]) ReadPastFile(file tree.Node, offset int64, length int, scope *blockbuffer.Scope) ([][]byte, error) {
	slices, err := r.fs.Tree.Versions.BorrowSlices(r, file.Root.Content, offset, length, scope)
	return slices, tree.ClassifyBlockError(err)
}

// ReadResult is the reply to a READ. Its Scope ends once the reply has been sent.
type ReadResult struct {
	Scope  blockbuffer.Scope
	slices [][]byte
	size   int
}

// Slices returns the bytes without copying them.
func (r *ReadResult) Slices() ([][]byte, fuse.Status) { return r.slices, fuse.OK }

// Bytes implements fuse.ReadResult.
func (r *ReadResult) Bytes([]byte) ([]byte, fuse.Status) { return bytes.Join(r.slices, nil), fuse.OK }

// Size implements fuse.ReadResult.
func (r *ReadResult) Size() int { return r.size }

// Done implements fuse.ReadResult.
func (r *ReadResult) Done() { r.Scope.Close() }

// FinishRead completes result with the slices that were read in its Scope, and counts them for `pumalo top` and `pumalo run --stats`.
func (r *Request[State]) FinishRead(result *ReadResult, slices [][]byte) fuse.ReadResult {
	result.slices = slices
	for _, slice := range slices {
		result.size += len(slice)
	}
	r.RecordActivity(activity.Read, result.size)
	r.Statistics.AddReadBytes(result.size)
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
