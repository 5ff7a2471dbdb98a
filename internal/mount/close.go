package mount

import (
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/pumalo/pumalo/internal/activity"
)

// Flush implements fuse.RawFileSystem. It arrives for each close of a current file, duplicates included. It ends the
// process's record locks, and is the acknowledgement of a save. Only a fatal signal ends its wait.
func (fs *fileSystem) Flush(interrupt <-chan struct{}, input *fuse.FlushIn) fuse.Status {
	if fs.isPinned() {
		return fuse.ENOSYS
	}
	return fs.serveSave(interrupt, &input.InHeader, "close", func(r *request) error {
		r.isClose = true
		if r.inode.kind != currentFile || !fs.files.get(input.Fh).NeedsClose(input.LockOwner) {
			return nil
		}
		return r.countSave(input.Fh, func() error { return fs.files.get(input.Fh).Close(r, r.getCaller(), input.LockOwner) })
	})
}

// Fsync implements fuse.RawFileSystem.
func (fs *fileSystem) Fsync(interrupt <-chan struct{}, input *fuse.FsyncIn) fuse.Status {
	if fs.isPinned() {
		return fuse.ENOSYS
	}
	return fs.serveSave(interrupt, &input.InHeader, "fsync", func(r *request) error {
		if r.inode.kind != currentFile {
			return nil
		}
		return r.countSave(input.Fh, func() error { return fs.files.get(input.Fh).Sync(r, r.getCaller()) })
	})
}

// countSave runs acknowledge, and counts it for `pumalo top` if it gives the handle's file a new version.
func (r *request) countSave(handleID uint64, acknowledge func() error) error {
	handle := r.fs.files.get(handleID)
	previous := handle.GetState().Node.Pointer
	r.finishPartialAppend(handle, false)
	err := acknowledge()
	if handle.GetState().Node.Pointer != previous {
		r.recordActivity(activity.Change, 0)
	}
	return err
}

// Release implements fuse.RawFileSystem.
func (fs *fileSystem) Release(_ <-chan struct{}, input *fuse.ReleaseIn) {
	fs.serveSave(nil, &input.InHeader, "release", func(r *request) error {
		if r.inode.kind != currentFile {
			fs.pastFiles.remove(input.Fh).unpin()
			return nil
		}
		handle := fs.files.remove(input.Fh)
		r.finishPartialAppend(handle, true)
		err := handle.Release(r)
		if attributes := &r.inode.attributes; attributes.hasOpenTimeout.Load() && !r.inode.file.IsOpen() {
			attributes.hasOpenTimeout.Store(false)
			fs.kernel.InodeNotify(r.inode.nodeID, -1, 0)
		}
		return err
	})
}
