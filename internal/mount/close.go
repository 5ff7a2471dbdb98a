package mount

import (
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/pumalo/pumalo/internal/activity"
	"github.com/pumalo/pumalo/internal/mount/nodes"
)

// Flush implements fuse.RawFileSystem. It arrives for each close of a current file, duplicates included. It ends the
// process's record locks, and is the acknowledgement of a save. Only a fatal signal ends its wait.
func (fs *fileSystem) Flush(interrupt <-chan struct{}, input *fuse.FlushIn) fuse.Status {
	return fs.serveSave(interrupt, &input.InHeader, "close", func(r *request) error {
		r.IsClose = true
		if r.Inode.Kind != nodes.CurrentFile || !fs.files.Get(input.Fh).NeedsClose(input.LockOwner) {
			return nil
		}
		return r.countSave(input.Fh, func() error { return fs.files.Get(input.Fh).Close(r, r.getCloser(), input.LockOwner) })
	})
}

// Fsync implements fuse.RawFileSystem.
func (fs *fileSystem) Fsync(interrupt <-chan struct{}, input *fuse.FsyncIn) fuse.Status {
	return fs.serveSave(interrupt, &input.InHeader, "fsync", func(r *request) error {
		if r.Inode.Kind != nodes.CurrentFile {
			return nil
		}
		return r.countSave(input.Fh, func() error { return fs.files.Get(input.Fh).Sync(r, r.getCaller()) })
	})
}

// countSave runs acknowledge, and counts it for `pumalo top` if it gives the handle's file a new version.
func (r *request) countSave(handleID uint64, acknowledge func() error) error {
	handle := r.fs.files.Get(handleID)
	previous := handle.GetState().Node.Pointer
	r.finishPartialAppend(handle, false)
	err := acknowledge()
	if handle.GetState().Node.Pointer != previous {
		r.RecordActivity(activity.Change, 0)
	}
	return err
}

// Release implements fuse.RawFileSystem.
func (fs *fileSystem) Release(_ <-chan struct{}, input *fuse.ReleaseIn) {
	fs.serveSave(nil, &input.InHeader, "release", func(r *request) error {
		if r.Inode.Kind != nodes.CurrentFile {
			if handle := fs.pastFiles.Remove(input.Fh); handle != nil {
				fs.Kernel.Journal.Delete(&handle.record)
				handle.unpin()
			}
			return nil
		}
		handle := fs.files.Remove(input.Fh)
		if handle == nil { // An earlier process has released it.
			return nil
		}
		r.finishPartialAppend(handle, true)
		err := handle.Release(r)
		if attributes := &r.Inode.State.attributes; attributes.hasOpenTimeout.Load() && !r.Inode.State.file.IsOpen() {
			attributes.hasOpenTimeout.Store(false)
			fs.Kernel.InodeNotify(r.Inode.ID, -1, 0)
		}
		return err
	})
}
