package mount

import (
	"slices"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/mount/nodes"
	"github.com/pumalo/pumalo/internal/mount/treefs"
	"github.com/pumalo/pumalo/internal/openfile"
	"github.com/pumalo/pumalo/internal/process"
	"github.com/pumalo/pumalo/internal/tree"
)

// A detached change goes on while its caller waits without a kernel lock (journal/waiting-saves.md):
//
//  1. Its request is answered with ESTALE, upon which the kernel unlocks the directory and repeats the system call.
//  2. That path walk checks search permission on the directory. Its GETATTR waits for the change, and reports a failure.
//  3. The thread's lookups get the answers from before the change, with no timeouts (repeated_walk.go).
//  4. The repeated request gets the result.

// detach reports whether the kernel will repeat the caller's system call after ESTALE, and prepares for that.
func (c *runningChange) detach() bool {
	fs, threadID := c.request.fs, c.request.Caller.Pid
	t := &fs.changes
	c.systemCall = process.ReadSystemCall(threadID)
	if repeated, _ := t.repeatedCalls.GetIfPresent(threadID); repeated == c.systemCall {
		return false
	}
	var isKnown bool
	if c.walked, isKnown = c.findWalkedPaths(); !isKnown {
		return false
	}
	for index, step := range c.walked.steps {
		if step.child != nil && !fs.inodes.retain(step.child) {
			fs.releaseChildren(c.walked.steps[:index])
			return false
		}
	}
	c.request.IsDetached.Store(true)
	c.saveRecord()
	c.countDetachedOpen(1)
	t.mu.Lock()
	t.detached[threadID] = c
	t.detachedCount.Add(1)
	t.mu.Unlock()
	fs.Kernel.InodeNotify(c.request.Inode.ID, -1, 0)
	go func() {
		for t.findDetached(threadID) == c && !process.HasLeftSystemCall(threadID, c.systemCall) {
			if !goroutine.Sleep(fs.Lifetime, treefs.InterruptPollInterval) {
				return
			}
		}
		c.abandon()
	}()
	return true
}

func (fs *fileSystem) releaseChildren(entries []changedEntry) {
	for _, entry := range entries {
		if entry.child != nil {
			fs.Forget(entry.child.ID, 1)
		}
	}
}

// remove takes a detached change from the table, and reports whether it was there.
func (c *runningChange) remove() bool {
	t, threadID := &c.request.fs.changes, c.request.Caller.Pid
	t.mu.Lock()
	isPresent := t.detached[threadID] == c
	if isPresent {
		delete(t.detached, threadID)
		t.detachedCount.Add(-1)
	}
	t.mu.Unlock()
	if isPresent {
		c.request.fs.Kernel.Journal.Delete(&c.record)
		c.request.fs.releaseChildren(c.walked.steps)
		go func() {
			if <-c.done; c.err == nil {
				time.Sleep(replyDelay)
			}
			c.countDetachedOpen(-1)
		}()
	}
	return isPresent
}

func (c *runningChange) countDetachedOpen(difference int) {
	if c.request.Operation != createAndOpenOperation {
		return
	}
	t, entry := &c.request.fs.changes, c.entries[0].dentry
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.detachedOpens[entry] += difference; t.detachedOpens[entry] == 0 {
		delete(t.detachedOpens, entry)
	}
}

func (t *changeTable) hasDetachedOpen(entry dentry) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.detachedOpens[entry] > 0
}

// waitForDetachedOpens precedes an OPEN for writing. The kernel takes the size in the answer to a CREATE even if it has
// seen later writes, and would then append at the wrong offset.
func (r *request) waitForDetachedOpens() error {
	for r.fs.changes.hasDetachedOpen(r.findUsedEntry(r.Inode)) {
		if !goroutine.Sleep(r, expiryPollInterval) {
			return errkind.NewContextError(r, "wait for the creation of the file")
		}
	}
	return nil
}

// abandon ends a detached change whose caller no longer waits for it.
func (c *runningChange) abandon() {
	if !c.remove() {
		return
	}
	if c.cancel(); c.discard != nil {
		c.discard()
	}
}

func (t *changeTable) findDetached(threadID uint32) *runningChange {
	if t.detachedCount.Load() == 0 {
		return nil
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.detached[threadID]
}

// hasDetached reports whether a caller relies on the GETATTR of directory, whose attributes then must not be cached.
func (t *changeTable) hasDetached(directory *inode) bool {
	if t.detachedCount.Load() == 0 {
		return false
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, change := range t.detached {
		if change.request.Inode.Identity == directory.Identity {
			return true
		}
	}
	return false
}

// findOwnChange returns the detached change of the system call that the thread is in, or nil.
func (t *changeTable) findOwnChange(threadID uint32) *runningChange {
	change := t.findDetached(threadID)
	if change != nil && process.HasLeftSystemCall(threadID, change.systemCall) {
		change.abandon()
		return nil
	}
	return change
}

// interruptOwnChange follows a request that a signal has canceled with err. It cancels the thread's detached change, and
// returns err only if that has had no effect. Otherwise the change stays, because the kernel may repeat the request.
func (r *request) interruptOwnChange(err error) error {
	change := r.fs.changes.findOwnChange(r.Caller.Pid)
	if change == nil {
		return err
	}
	if change.cancel(); change.mayHaveCommitted() {
		return errkind.OutcomeUnknown.Errorf("a signal has interrupted a waiting change, which may have committed")
	}
	change.abandon()
	return err
}

// mayHaveCommitted needs a change that has ended.
func (c *runningChange) mayHaveCommitted() bool {
	return c.err == nil || errkind.Of(c.err) == errkind.OutcomeUnknown
}

// waitForOwnChange precedes a thread's GETATTR of a directory. It returns the failure of its detached change there.
func (fs *fileSystem) waitForOwnChange(interrupt <-chan struct{}, header *fuse.InHeader) fuse.Status {
	change := fs.changes.findOwnChange(header.Pid)
	if change == nil {
		return fuse.OK
	}
	if directory := fs.inodes.Get(header.NodeId); directory == nil || directory.Identity != change.request.Inode.Identity {
		return fuse.OK
	}
	return fs.serve(interrupt, header, change.request.Operation, func(r *request) error {
		err := change.wait(r)
		if err == nil || !change.remove() || isStale(err) { // ESTALE asks for the second attempt, which this call is.
			return nil
		}
		fs.changes.repeatedCalls.Invalidate(header.Pid)
		return err
	})
}

func (r *request) replyWithPreviousEntry(entry changedEntry, out *fuse.EntryOut) error {
	child, t := entry.child, &r.fs.inodes
	if child == nil {
		return errkind.NotFound
	}
	var err error
	if out.Attr, err = r.readChildAttributes(child); err != nil {
		return err
	}
	if child.Kind == nodes.CurrentFile && !child.State.file.Retain() {
		return errkind.Internal.Errorf("the inode of %q was forgotten during its change", entry.Name)
	}
	t.Lock()
	defer t.Unlock()
	// The kernel cannot move a directory back during a rename, if another thread has found it under its new name.
	if child.Kind == nodes.CurrentDirectory && child.GetEntryLocked() != entry.dentry {
		child = t.AddLocked(&inode{Kind: nodes.CurrentDirectory, Identity: child.Identity})
	}
	t.AttachLocked(entry.dentry, child)
	out.NodeId = child.ID
	return nil
}

func (r *request) readChildAttributes(child *inode) (attributes fuse.Attr, err error) {
	if child.Kind == nodes.CurrentFile {
		state, err := r.getFileState(child)
		if err != nil {
			return attributes, err
		}
		return treefs.NewAttributes(state, state.InodeNumber), nil
	}
	err = r.fs.Tree.Read(r, func(snapshot *tree.Snapshot) error {
		directory, err := snapshot.Load(r, child.Identity)
		// The caller has passed the check of a sticky parent before it removed the directory.
		attributes = fuse.Attr{Ino: child.Identity.InodeNumber(), Mode: syscall.S_IFDIR | 0o777, Nlink: 1, Owner: r.Caller.Owner}
		if directory.Exists() {
			attributes = treefs.NewAttributes(openfile.NewState(directory), attributes.Ino)
		}
		return err
	})
	return attributes, err
}

// resumeChange returns the detached change that the request repeats, or nil if the request is to make its own.
func (r *request) resumeChange(entries []changedEntry) (*runningChange, error) {
	change := r.fs.changes.findOwnChange(r.Caller.Pid)
	if change == nil {
		return nil, nil
	}
	isSame := change.request.Inode.Identity == r.Inode.Identity && change.request.Operation == r.Operation &&
		slices.EqualFunc(change.entries, entries, func(first, second changedEntry) bool {
			// LINK has no name for its source, whose entry is the one that any process looked up last.
			isSameSource := r.Operation == linkOperation && first.child != nil && first.child == second.child
			return isSameSource || first.isSameName(second.dentry)
		})
	if isSame && change.remove() {
		return change, nil
	}
	return nil, change.endDivergedWalk()
}

// recordStaleAnswer notes that the kernel is about to make its last attempt at the caller's system call. Only requests
// that a path can cause count, because /proc can block during the close of an execve.
func (r *request) recordStaleAnswer() {
	if r.changesDirectory || r.Operation == "lookup" || r.Operation == "getattr" || r.Operation == "open" {
		r.fs.changes.repeatedCalls.Set(r.Caller.Pid, process.ReadSystemCall(r.Caller.Pid))
	}
}
