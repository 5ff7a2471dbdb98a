package pinned

import (
	"fmt"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/pumalo/pumalo/internal/mount/treefs"
	"github.com/pumalo/pumalo/internal/mounttable"
)

// GetAttr implements fuse.RawFileSystem.
func (fs *fileSystem) GetAttr(interrupt <-chan struct{}, input *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	return fs.serve(interrupt, &input.InHeader, "getattr", func(r *request) error {
		if r.Inode.IsSynthetic() {
			out.Attr = treefs.NewSyntheticAttributes(uint64(r.Inode.Kind))
			out.SetTimeout(treefs.UnlimitedTimeout)
			return nil
		}
		return r.ReplyWithPastAttributes(out)
	})
}

// Readlink implements fuse.RawFileSystem.
func (fs *fileSystem) Readlink(interrupt <-chan struct{}, header *fuse.InHeader) (target []byte, status fuse.Status) {
	status = fs.serve(interrupt, header, "readlink", func(r *request) (err error) {
		target, err = r.ReadLinkTarget(r.ReadStoredState)
		return err
	})
	return target, status
}

// Open implements fuse.RawFileSystem. After ENOSYS the kernel opens and releases files without a request.
func (*fileSystem) Open(<-chan struct{}, *fuse.OpenIn, *fuse.OpenOut) fuse.Status { return fuse.ENOSYS }

// Flush implements fuse.RawFileSystem. After ENOSYS the kernel closes files without a request.
func (*fileSystem) Flush(<-chan struct{}, *fuse.FlushIn) fuse.Status { return fuse.ENOSYS }

// Read implements fuse.RawFileSystem.
func (fs *fileSystem) Read(interrupt <-chan struct{}, input *fuse.ReadIn, _ []byte) (result fuse.ReadResult, status fuse.Status) {
	status = fs.serve(interrupt, &input.InHeader, "read", func(r *request) error {
		state, err := r.ReadPastFileState(r.Inode)
		if err != nil {
			return err
		}
		offset, length := int64(input.Offset), int(input.Size)
		r.recordRead(offset, int64(length))
		r.RecordRead(state.Node, offset, int64(length))
		reply := new(treefs.ReadResult)
		reply.Scope.FillsPageCache = fs.isShared() && input.ReadFlags&fuse.READ_LOCKOWNER == 0 // Later tasks find these pages too.
		slices, err := r.ReadPastFile(state.Node, offset, length, &reply.Scope)
		if err == nil {
			result = r.FinishRead(reply, slices)
		}
		return err
	})
	return result, status
}

// Lseek implements fuse.RawFileSystem, for SEEK_DATA and SEEK_HOLE.
func (fs *fileSystem) Lseek(interrupt <-chan struct{}, input *fuse.LseekIn, out *fuse.LseekOut) fuse.Status {
	return fs.serve(interrupt, &input.InHeader, "lseek", func(r *request) error { return r.ReplyWithOffset(input, out, r.SeekPastFile) })
}

// Ioctl implements fuse.RawFileSystem.
func (fs *fileSystem) Ioctl(<-chan struct{}, *fuse.IoctlIn, []byte, *fuse.IoctlOut, []byte) fuse.Status {
	return fuse.Status(syscall.ENOTTY)
}

// GetXAttr implements fuse.RawFileSystem.
func (fs *fileSystem) GetXAttr(interrupt <-chan struct{}, header *fuse.InHeader, name string, buffer []byte) (uint32, fuse.Status) {
	if name == mounttable.CommitIndexAttribute {
		asked := fs.inodes.Get(header.NodeId)
		view := fs.inodes.findView(asked)
		if view == nil || asked.IsFile() && fs.isShared() { // A file can belong to several views.
			return 0, fuse.ENOTDIR
		}
		return treefs.ReplyWithBytes(buffer, fmt.Append(nil, uint64(view.GetIndex())), fuse.OK)
	}
	var value []byte
	status := fs.serve(interrupt, header, "getxattr", func(r *request) (err error) {
		value, err = r.GetXattr(name, r.ReadStoredState)
		return err
	})
	return treefs.ReplyWithBytes(buffer, value, status)
}

// ListXAttr implements fuse.RawFileSystem.
func (fs *fileSystem) ListXAttr(interrupt <-chan struct{}, header *fuse.InHeader, buffer []byte) (uint32, fuse.Status) {
	var list []byte
	status := fs.serve(interrupt, header, "listxattr", func(r *request) (err error) {
		list, err = r.ListXattrs(r.ReadStoredState)
		return err
	})
	return treefs.ReplyWithBytes(buffer, list, status)
}
