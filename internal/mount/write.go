package mount

import (
	"slices"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/activity"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/process"
	"github.com/pumalo/pumalo/internal/version"
)

// maxCopyBytes keeps the result of one copy within the reply's 32 bits, and aligned to blocks.
const maxCopyBytes = 1 << 30

// noteWriter records that the caller writes through handle, so that its close commits.
func (r *request) noteWriter(handle *fileHandle) namespace.Writer {
	handle.mu.Lock()
	defer handle.mu.Unlock()
	handle.releaseDeadline = time.Time{}
	if r.caller.Pid != handle.lastWriterThreadID {
		handle.lastWriterThreadID = r.caller.Pid
		if processID := r.getThread().processID; !slices.Contains(handle.writerProcessIDs, processID) {
			handle.writerProcessIDs = append(handle.writerProcessIDs, processID)
		}
	}
	return handle.writer
}

// Write implements fuse.RawFileSystem.
func (fs *fileSystem) Write(interrupt <-chan struct{}, input *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	return uint32(len(data)), fs.serve(interrupt, &input.InHeader, "write", func(r *request) error {
		r.recordActivity(activity.Write, len(data))
		handle, offset := fs.files.get(input.Fh), int64(input.Offset)
		isMapped := input.WriteFlags&fuse.WRITE_CACHE != 0
		if isMapped {
			r.inode.hasMappedWrites.Store(true)
		}
		isAppend := input.Flags&unix.O_APPEND != 0 && !isMapped
		if isAppend && offset != handle.file.GetState().Size { // The request has the descriptor's flags, but not the call's.
			isAppend = !process.IsOverridingAppend(r.caller.Pid)
		}
		defer handle.changeCount.Add(1)
		if isMapped && r.inode.activeMoveCount.Load() > 0 {
			return handle.file.RefuseWrite(handle.writer, errkind.Stale.Errorf("a mapping was written while a lock moved its file to a newer version"))
		}
		err := handle.file.Write(r, r.noteWriter(handle), data, offset, isAppend)
		if isAppend && handle.file.GetState().Size != offset+int64(len(data)) {
			// The kernel appended at the size from before a lock moved the file to another version. It holds the
			// misplaced pages locked until this request ends.
			go fs.dropPages(r.inode)
		}
		return err
	})
}

// Fallocate implements fuse.RawFileSystem. It reserves no space, since blocks are placed by their content.
func (fs *fileSystem) Fallocate(interrupt <-chan struct{}, input *fuse.FallocateIn) fuse.Status {
	return fs.serve(interrupt, &input.InHeader, "fallocate", func(r *request) error {
		const zeroingModes = unix.FALLOC_FL_PUNCH_HOLE | unix.FALLOC_FL_ZERO_RANGE
		if input.Mode&^(zeroingModes|unix.FALLOC_FL_KEEP_SIZE) != 0 {
			return errkind.Unsupported
		}
		handle := fs.files.get(input.Fh)
		defer handle.changeCount.Add(1)
		return handle.file.Allocate(r, r.noteWriter(handle), int64(input.Offset), int64(input.Length), input.Mode&zeroingModes != 0, input.Mode&unix.FALLOC_FL_KEEP_SIZE != 0)
	})
}

// CopyFileRange implements fuse.RawFileSystem by sharing blocks. After EOPNOTSUPP the kernel copies the bytes.
func (fs *fileSystem) CopyFileRange(interrupt <-chan struct{}, input *fuse.CopyFileRangeIn) (copied uint32, status fuse.Status) {
	status = fs.serve(interrupt, &input.InHeader, "copy_file_range", func(r *request) error {
		source, target := fs.files.get(input.FhIn).file.GetState(), fs.files.get(input.FhOut)
		length := min(int64(min(input.Len, maxCopyBytes)), source.Size-int64(input.OffIn))
		if length <= 0 {
			return nil
		}
		if source.IsDirty || source.IsPrivate || length <= version.MaxInlineSize || (input.OffIn-input.OffOut)%version.BlockSize != 0 {
			return errkind.Unsupported
		}
		sourceIndex, err := r.findSourceIndex(source)
		if err != nil {
			return err
		}
		if sourceIndex == 0 {
			return errkind.Unsupported
		}
		copied = uint32(length)
		defer target.changeCount.Add(1)
		return target.file.CopyRange(r, r.noteWriter(target), source.Node.Root.Content, sourceIndex, int64(input.OffIn), int64(input.OffOut), length)
	})
	return copied, status
}

// findSourceIndex returns a commit index at which the request's file had the version of source, or zero. The copy's
// commit is conditional on that index being retained, which keeps garbage collection from taking the shared blocks.
func (r *request) findSourceIndex(source namespace.FileState) (id.CommitIndex, error) {
	if r.inode.kind == pastFile {
		return r.fs.inodes.getContent(r.inode).sourceIndex, nil
	}
	pointers, index, err := r.fs.tree.Ring.Read(r, []id.Identity{r.inode.identity})
	if err != nil || pointers[0].Version != source.Node.Pointer.Version {
		return 0, err
	}
	return index, nil
}
