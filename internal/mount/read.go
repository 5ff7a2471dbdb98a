package mount

import (
	"os"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/pumalo/pumalo/internal/mount/nodes"
	"github.com/pumalo/pumalo/internal/mount/treefs"
)

// Read implements fuse.RawFileSystem.
func (fs *fileSystem) Read(interrupt <-chan struct{}, input *fuse.ReadIn, buffer []byte) (result fuse.ReadResult, status fuse.Status) {
	status = fs.serve(interrupt, &input.InHeader, "read", func(r *request) error {
		state, err := r.getFileState(r.Inode)
		if err != nil {
			return err
		}
		if r.isReadaheadOfReloadEnd(input) {
			return syscall.EAGAIN
		}
		offset, length := int64(input.Offset), int(input.Size)
		fs.Accesses.RecordRead(r.Inode.Identity, offset, int64(length))
		r.RecordRead(state.Node, offset, int64(length))
		var slices [][]byte
		reply := new(treefs.ReadResult)
		reply.Scope.FillsPageCache = input.ReadFlags&fuse.READ_LOCKOWNER == 0 // The kernel sets that unless it fills a page.
		if r.Inode.Kind == nodes.CurrentFile {
			handle := fs.files.Get(input.Fh)
			handle.RecordReader(r.Caller.Pid)
			read := handle.Read
			if !reply.Scope.FillsPageCache {
				read = handle.ReadDirect
			}
			slices, err = read(r, buffer, offset, length, &reply.Scope)
		} else {
			slices, err = r.ReadPastFile(state.Node, offset, length, &reply.Scope)
		}
		if err == nil {
			result = r.FinishRead(reply, slices)
		}
		return err
	})
	return result, status
}

// isReadaheadOfReloadEnd reports a READ that would make a program seem to have reloaded a file of which it may read only the
// start. Before Linux 6.6 such a handle cannot bypass the page cache. Those kernels ignore a failed readahead, and then
// request each page that the program uses by itself.
func (r *request) isReadaheadOfReloadEnd(input *fuse.ReadIn) bool {
	return r.Inode.Kind == nodes.CurrentFile && !(workstation{r.fs}).CanMapDirectHandles() && int(input.Size) > os.Getpagesize() &&
		input.Flags&syscall.O_DIRECT == 0 && r.fs.files.Get(input.Fh).IsReloadEnd(int64(input.Offset)+int64(input.Size))
}

// Lseek implements fuse.RawFileSystem, for SEEK_DATA and SEEK_HOLE.
func (fs *fileSystem) Lseek(interrupt <-chan struct{}, input *fuse.LseekIn, out *fuse.LseekOut) fuse.Status {
	return fs.serve(interrupt, &input.InHeader, "lseek", func(r *request) error {
		if r.Inode.Kind == nodes.CurrentFile {
			return r.ReplyWithOffset(input, out, fs.files.Get(input.Fh).Seek)
		}
		return r.ReplyWithOffset(input, out, r.SeekPastFile)
	})
}
