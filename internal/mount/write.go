package mount

import (
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/activity"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/mount/nodes"
	"github.com/pumalo/pumalo/internal/openfile"
	"github.com/pumalo/pumalo/internal/version"
)

// maxCopyBytes keeps the result of one copy within the reply's 32 bits, and aligned to blocks.
const maxCopyBytes = 1 << 30

// Write implements fuse.RawFileSystem.
func (fs *fileSystem) Write(interrupt <-chan struct{}, input *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	return uint32(len(data)), fs.serveSave(interrupt, &input.InHeader, "write", func(r *request) error {
		r.RecordActivity(activity.Write, len(data))
		handle := fs.files.Get(input.Fh)
		switch {
		case input.WriteFlags&fuse.WRITE_CACHE != 0:
			return handle.Write(r, openfile.Caller{}, data, int64(input.Offset), openfile.WriteMapped)
		case input.Flags&unix.O_APPEND != 0:
			return r.append(handle, input, data)
		}
		if err := handle.Write(r, r.getCaller(), data, int64(input.Offset), openfile.WriteAtOffset); err != nil {
			return err
		}
		return r.syncAfterWrite(handle, input)
	})
}

// syncAfterWrite implements O_SYNC for a write that bypasses the page cache, after which the kernel sends no FSYNC.
func (r *request) syncAfterWrite(handle *openfile.Handle, input *fuse.WriteIn) error {
	if handle.Caching == openfile.BypassPages && input.Flags&unix.O_DSYNC != 0 {
		return handle.Sync(r, r.getCaller())
	}
	return nil
}

// Fallocate implements fuse.RawFileSystem. It reserves no space, since blocks are placed by their content.
func (fs *fileSystem) Fallocate(interrupt <-chan struct{}, input *fuse.FallocateIn) fuse.Status {
	return fs.serveSave(interrupt, &input.InHeader, "fallocate", func(r *request) error {
		const zeroingModes = unix.FALLOC_FL_PUNCH_HOLE | unix.FALLOC_FL_ZERO_RANGE
		if input.Mode&^(zeroingModes|unix.FALLOC_FL_KEEP_SIZE) != 0 {
			return errkind.Unsupported
		}
		return fs.files.Get(input.Fh).Allocate(r, r.getCaller(), int64(input.Offset), int64(input.Length), input.Mode&zeroingModes != 0, input.Mode&unix.FALLOC_FL_KEEP_SIZE != 0)
	})
}

// CopyFileRange implements fuse.RawFileSystem by sharing blocks. After EOPNOTSUPP the kernel copies the bytes.
func (fs *fileSystem) CopyFileRange(interrupt <-chan struct{}, input *fuse.CopyFileRangeIn) (copied uint32, status fuse.Status) {
	status = fs.serveSave(interrupt, &input.InHeader, "copy_file_range", func(r *request) error {
		source, err := r.getFileState(r.Inode)
		if err == nil && r.Inode.Kind == nodes.CurrentFile {
			err = fs.files.Get(input.FhIn).CheckVersion()
		}
		if err != nil {
			return err
		}
		length := min(int64(min(input.Len, maxCopyBytes)), source.Size-int64(input.OffIn))
		if length <= 0 {
			return nil
		}
		if source.HasUnsavedContent || source.ChecksEachRead || length <= version.MaxInlineSize || (input.OffIn-input.OffOut)%version.BlockSize != 0 {
			return errkind.Unsupported
		}
		sourceIndex, err := r.findSourceIndex(source)
		if err != nil {
			return err
		}
		if sourceIndex == 0 {
			return errkind.Unsupported
		}
		if copied = uint32(length); r.Inode.Kind == nodes.CurrentFile {
			fs.files.Get(input.FhIn).RecordCopy()
		}
		return fs.files.Get(input.FhOut).CopyRange(r, r.getCaller(), source.Node, sourceIndex, int64(input.OffIn), int64(input.OffOut), length)
	})
	return copied, status
}

// findSourceIndex returns a commit index at which the request's file had the version of source, or zero. The copy's
// commit is conditional on that index being retained, which keeps garbage collection from taking the shared blocks.
func (r *request) findSourceIndex(source openfile.State) (id.CommitIndex, error) {
	if r.Inode.Kind == nodes.PastFile {
		index := r.fs.inodes.GetPastContent(r.Inode).SourceIndex
		// A restored ring also retains the versions that were collected after its backup.
		if index == 0 || index < r.fs.Tree.Ring.GetRestoredIndex() || r.expiresSoon(index) {
			return 0, nil
		}
		return index, nil
	}
	pointers, index, err := r.fs.Tree.Ring.Read(r, []id.Identity{getIdentity(r.Inode)})
	if err != nil || pointers[0].Version != source.Node.Pointer.Version {
		return 0, err
	}
	return index, nil
}

// expiresSoon reports that index has left the retention period or is in its last eighth. A snapshot keeps an older one.
func (r *request) expiresSoon(index id.CommitIndex) bool {
	isExpired := func(index id.CommitIndex) bool {
		_, err := r.fs.Tree.Ring.ReadAt(r, index, []id.Identity{id.RootIdentity})
		return errkind.Of(err) == errkind.Expired
	}
	retention, err := r.fs.Namespace.GetRetention(r)
	if err != nil {
		return true
	}
	if oldest, err := r.fs.Tree.Ring.ResolveTime(r, r.fs.Tree.Now().Add(retention/8-retention)); err != nil || index >= oldest {
		return isExpired(index)
	}
	return isExpired(index) || !isExpired(index+1)
}
