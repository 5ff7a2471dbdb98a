package mount

import (
	"cmp"
	"slices"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/pumalo/pumalo/internal/activity"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/process"
)

const (
	// The search in /proc can block on this very request if the opener itself is closing in execve. Its limit counts
	// ticks, so that a pause of the daemon does not use it up.
	descriptorCheckTicks        = 40
	descriptorCheckTickInterval = 50 * time.Millisecond
	// releaseTimeout is how long after a close its RELEASE is expected, if that close was the last.
	releaseTimeout = time.Second
)

// Flush implements fuse.RawFileSystem. It arrives for each close of a writable descriptor, duplicates included, and
// is the acknowledgement of a save. It ignores signals, because the caller cannot repeat a close.
func (fs *fileSystem) Flush(_ <-chan struct{}, input *fuse.FlushIn) fuse.Status {
	if fs.isPinned() {
		return fuse.ENOSYS
	}
	return fs.serve(nil, &input.InHeader, "close", func(r *request) (err error) {
		handle := fs.files.get(input.Fh)
		owner := lockOwner{id: input.LockOwner}
		r.inode.assignLockOwner(owner, nil)
		switch {
		case fs.Namespace.Locks.HoldsLock(r.inode.identity, owner.id):
			err = r.releaseLocks(handle, owner)
		case !handle.isWritable, handle.isIdle():
		case r.mayDeferSave(handle):
			return nil
		default:
			err = r.saveUnlessIdle(handle)
		}
		handle.mu.Lock()
		defer handle.mu.Unlock()
		handle.releaseDeadline = time.Now().Add(releaseTimeout)
		return err
	})
}

// isIdle reports that every change through the handle is saved. Its close must not publish the writes of another.
func (h *fileHandle) isIdle() bool {
	return h.changeCount.Load() == h.savedChangeCount.Load() && !h.inode.hasMappedWrites.Load()
}

// saveUnlessIdle orders the closes of a handle. One that is overtaken must not publish the next save of the file.
func (r *request) saveUnlessIdle(handle *fileHandle) error {
	handle.closeMu.Lock()
	defer handle.closeMu.Unlock()
	if handle.isIdle() {
		return nil
	}
	return r.save(handle)
}

// waitForRelease reports whether a writable handle has left its inode. It waits if the last close may have returned,
// because the RELEASE races with the requests that follow that close.
func (h *fileHandle) waitForRelease() bool {
	select {
	case <-h.released:
		return true
	case <-time.After(h.getReleaseTimeout()):
		return false
	}
}

func (h *fileHandle) getReleaseTimeout() time.Duration {
	h.mu.Lock()
	defer h.mu.Unlock()
	return time.Until(h.releaseDeadline)
}

// waitForReleases is waitForRelease for each writable handle. The caller holds openMu, which is released during the wait.
func (i *inode) waitForReleases() {
	for _, handle := range slices.Clone(i.handles) {
		if handle.isWritable && handle.getReleaseTimeout() > 0 {
			i.openMu.Unlock()
			handle.waitForRelease()
			i.openMu.Lock()
		}
	}
}

// mayDeferSave reports whether this close is of a mere duplicate, such as a shell's redirection or a child's
// inherited descriptor: the caller did not write, and the opener provably still holds the descriptor.
func (r *request) mayDeferSave(handle *fileHandle) bool {
	if !handle.file.GetState().IsDirty {
		return false
	}
	closerID, openerID := r.getThread().processID, handle.opener.processID
	handle.mu.Lock()
	hasWritten := slices.Contains(handle.writerProcessIDs, closerID)
	handle.mu.Unlock()
	if hasWritten || closerID == 0 {
		return false
	}
	// /proc shows the same inode number for every descriptor of the file, whichever version it has open.
	for _, other := range r.fs.findWritableHandles(r.inode.identity, openerID) {
		if other != handle && !other.waitForRelease() {
			return false
		}
	}
	result, inodeNumber := make(chan bool, 1), r.inode.identity.InodeNumber()
	go func() { result <- process.HoldsWritableDescriptor(openerID, inodeNumber) }()
	for tick := 0; tick < descriptorCheckTicks || (closerID != openerID && r.Err() == nil); tick++ {
		select {
		case isHeld := <-result:
			return isHeld
		case <-time.After(descriptorCheckTickInterval):
		}
	}
	return false
}

// save commits the uncommitted writes to the file of handle.
func (r *request) save(handle *fileHandle) error {
	handle.mu.Lock()
	handle.writerProcessIDs, handle.lastWriterThreadID = nil, 0
	handle.mu.Unlock()
	changeCount, replaced := handle.changeCount.Load(), namespace.GetBase(handle.file.GetState().Node)
	isSaved, err := handle.file.Save(r)
	if err != nil {
		return err
	}
	handle.savedChangeCount.Store(changeCount)
	if isSaved {
		r.recordActivity(activity.Change, 0)
	}
	if handle.isWritable {
		handle.advanceBase(&r.fs.inodes, replaced)
	}
	return nil
}

// saveOpenFiles commits the uncommitted writes to a file that the caller is about to rename or link.
func (r *request) saveOpenFiles(identity id.Identity) error {
	isSaved, err := r.fs.Namespace.SaveOpenFiles(r, identity)
	if isSaved {
		for _, handle := range r.fs.findWritableHandles(identity, r.getThread().processID) {
			if !handle.isIdle() {
				handle.advanceBase(&r.fs.inodes)
			}
		}
	}
	return err
}

func (fs *fileSystem) findWritableHandles(identity id.Identity, openerID uint32) []*fileHandle {
	return fs.files.findAll(func(handle *fileHandle) bool {
		return handle.isWritable && handle.inode.identity == identity && handle.opener.processID == openerID
	})
}

// Fsync implements fuse.RawFileSystem.
func (fs *fileSystem) Fsync(interrupt <-chan struct{}, input *fuse.FsyncIn) fuse.Status {
	if fs.isPinned() {
		return fuse.ENOSYS
	}
	return fs.serve(interrupt, &input.InHeader, "fsync", func(r *request) error { return r.save(fs.files.get(input.Fh)) })
}

// Release implements fuse.RawFileSystem. It arrives after the last close or munmap has returned, so its failures
// reach only the log and the list of refused saves.
func (fs *fileSystem) Release(_ <-chan struct{}, input *fuse.ReleaseIn) {
	fs.serve(nil, &input.InHeader, "release", func(r *request) (err error) {
		handle := fs.files.remove(input.Fh)
		r.inode.openMu.Lock()
		defer r.inode.openMu.Unlock()
		defer fs.removeHandle(handle)
		for _, owner := range handle.lockOwners {
			err = cmp.Or(err, r.releaseLocks(handle, owner))
		}
		// What is left came through a mapping. While another writer is open, it may be part of that writer's save.
		if state := handle.file.GetState(); state.IsDirty && !state.HasFailed && !r.inode.hasWriter(func(other *fileHandle) bool { return other != handle }) {
			err = cmp.Or(err, r.save(handle))
		}
		return err
	})
}
