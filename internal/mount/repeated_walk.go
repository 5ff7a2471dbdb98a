package mount

import (
	"path"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/process"
)

// The kernel walks the paths of a detached change again, and the change may commit meanwhile. That walk must end at the same
// names, or the call would make a second change, or report an error for one that has committed. So a change is detached only
// if the mount answers every step of its paths, and the walk gets the first one's answers.

// walkedPaths is what the first walk of a detached change has passed.
type walkedPaths struct {
	// steps are the lookups. The change holds a reference to each child.
	steps []changedEntry
	// permissions has the attributes of each directory that was searched.
	permissions map[id.Identity]*fuse.Attr
}

// findWalkedPaths returns the steps of the caller's paths, and reports whether they have no symlink, no ".." and no name
// outside the mount, except for those of the mount point.
func (c *runningChange) findWalkedPaths() (walked walkedPaths, isKnown bool) {
	r, t := c.request, &c.request.fs.inodes
	paths, ends := process.ReadPathCall(r.Caller.Pid, c.systemCall).Paths, c.entries
	if len(ends) == 0 {
		ends = []changedEntry{{t.GetEntry(r.Inode), r.Inode}}
	}
	if len(paths) != len(ends) {
		return walked, false
	}
	walked.permissions = map[id.Identity]*fuse.Attr{}
	for index, argument := range paths {
		text, isBelowMountPoint := strings.CutPrefix(argument.Text, path.Clean(r.fs.Directory)+"/")
		if (path.IsAbs(text) && !isBelowMountPoint) || path.Base(text) == "." {
			return walked, false
		}
		step, start := ends[index], r.Inode
		for _, name := range slices.Backward(strings.Split(text, "/")) {
			if name == "" || name == "." {
				continue
			}
			if step.Parent == nil || step.Name != name {
				return walked, false
			}
			start, walked.steps = step.Parent, append(walked.steps, step)
			walked.permissions[start.Identity] = start.State.lastAttributes.Load()
			step = changedEntry{t.GetEntry(start), start}
		}
		if isBelowMountPoint && !start.IsRoot() || !isBelowMountPoint && !argument.StartsAt(r.fs.Directory, start.Identity.InodeNumber()) {
			return walked, false
		}
	}
	return walked, true
}

// isSameName compares directories by identity, because a repeated walk gets another inode for one that has moved.
func (d changedEntry) isSameName(other dentry) bool {
	return d.Name == other.Name && d.Parent.Identity == other.Parent.Identity
}

// repeatLookup answers a LOOKUP of the walk that leads to the thread's detached change, and reports whether it is one.
func (r *request) repeatLookup(name string, out *fuse.EntryOut) (isRepeated bool, err error) {
	change, entry := r.fs.changes.findOwnChange(r.Caller.Pid), r.Inode.NewEntry(name)
	if change == nil {
		return false, nil
	}
	index := slices.IndexFunc(change.walked.steps, func(step changedEntry) bool { return step.isSameName(entry) })
	if index < 0 { // Another thread has changed the working directory.
		err := change.endDivergedWalk()
		return err != nil, err
	}
	child := change.walked.steps[index].child
	if len(change.entries) == 0 && child == change.request.Inode {
		// A path that ends at the directory causes no GETATTR of it. An error here would detach its entry.
		_ = change.wait(r)
	}
	err = r.replyWithPreviousEntry(changedEntry{entry, child}, out)
	if child != nil && change.request.Operation == linkOperation && child == change.entries[0].child {
		// An unlink of the new name may come first and lower the kernel's count. At zero the kernel fails the link with ENOENT.
		out.Nlink++
	}
	return true, err
}

// checkRepeatedPermissions follows a GETATTR of a directory. It fails if the kernel could now refuse the caller a walk whose
// change has committed.
func (r *request) checkRepeatedPermissions(current *fuse.Attr, aclChangeTime time.Time) error {
	change := r.fs.changes.findOwnChange(r.Caller.Pid)
	if change == nil || r.Caller.Uid == 0 {
		return nil
	}
	if previous := change.walked.permissions[r.Inode.Identity]; previous == nil || (previous.Mode == current.Mode && previous.Owner == current.Owner &&
		aclChangeTime.Before(change.request.GetStartTime())) {
		return nil
	}
	return change.endDivergedWalk()
}

// endDivergedWalk abandons a change whose result cannot reach its caller. It fails unless the change has had no effect.
func (c *runningChange) endDivergedWalk() error {
	c.abandon()
	if <-c.done; !c.mayHaveCommitted() {
		return nil
	}
	return errkind.OutcomeUnknown.Errorf("the path of a waiting change no longer leads to it, and the change may have committed")
}

// waitForRepeatedWalks precedes the removal of a directory, after which the kernel fails each walk through it without a
// request. A removal that cannot be detached holds a kernel lock that those walks need, so it gets EBUSY.
func (r *request) waitForRepeatedWalks(removed id.Identity) error {
	for start := time.Now(); r.fs.changes.hasCommittedWalkThrough(removed); {
		if !r.IsDetached.Load() && time.Since(start) > 2*detachDelay {
			return syscall.EBUSY
		}
		if !goroutine.Sleep(r, expiryPollInterval) {
			return errkind.NewContextError(r, "wait for the return of an earlier change in the directory")
		}
	}
	return nil
}

// hasCommittedWalkThrough reports a detached change that may have committed, and whose paths search directory.
func (t *changeTable) hasCommittedWalkThrough(directory id.Identity) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, change := range t.detached {
		if _, isSearched := change.walked.permissions[directory]; !isSearched {
			continue
		}
		select {
		case <-change.done:
			if change.mayHaveCommitted() {
				return true
			}
		default:
		}
	}
	return false
}
