package mount

import (
	"os"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/activity"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/readahead"
	"github.com/pumalo/pumalo/internal/tree"
)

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
		fs.predictor.RecordRead(readahead.Read{File: state.Node, Offset: offset, Length: int64(length)}, r.locateFile)
		var slices [][]byte
		if r.inode.kind == currentFile {
			slices, err = fs.files.get(input.Fh).Read(r, buffer, offset, length)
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

// getReadaheadTask returns the group of readers that are predicted together. A view's filler reads for its task.
func (fs *fileSystem) getReadaheadTask(processGroupID uint32) uint32 {
	if fs.isTaskView() {
		return 0
	}
	return processGroupID
}

// locateFile returns the caller's readahead task, and the entries through which it has reached the request's file.
func (r *request) locateFile() (taskID uint32, location readahead.Location) {
	var view pastView
	r.fs.inodes.mu.Lock()
	entry := r.inode.getDentryLocked()
	for ; entry.parent != nil && !entry.parent.isSynthetic() && len(location.Positions) < maxDepth; entry = entry.parent.getDentryLocked() {
		location.Positions, view = append(location.Positions, tree.ListingPosition{Directory: entry.parent.identity, Name: entry.name}), entry.parent.view
	}
	r.fs.inodes.mu.Unlock()
	location.Index = view.getIndex()
	return r.fs.getReadaheadTask(r.getThread().processGroupID), location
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
