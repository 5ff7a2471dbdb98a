package mount

import (
	"cmp"
	"context"
	"errors"
	"os"
	"strings"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/mount/treefs"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/openfile"
	"github.com/pumalo/pumalo/internal/process"
	"github.com/pumalo/pumalo/internal/ring/lease"
	"github.com/pumalo/pumalo/internal/tree"
)

// The kernel checks permissions itself, because it opens FIFOs, adds inotify watches and follows symlinks without a
// request. For that it needs the attributes of each directory on a path. It keeps them under the peer's read lease: their
// timeout ends before the lease does, and they are dropped before a revocation is acknowledged. That timeout stops
// during a suspend, so on a machine that can suspend it is zero.
//
// Only a GETATTR gives them a timeout. The kernel ignores a reply that an invalidation has overtaken only if the inode
// already exists, which a LOOKUP does not prove.

// rootReadTimeout limits the read that tells an outage of the ring from one of the holders.
const rootReadTimeout = time.Second

// getDirectoryAttributes answers the GETATTR of a current directory.
func (r *request) getDirectoryAttributes(out *fuse.AttrOut) error {
	fs, inodeNumber := r.fs, r.Inode.Identity.InodeNumber()
	fs.inodes.beginWalkStep(r.Inode, r.Caller.Pid)
	r.confirmMove()
	hasDeferredErrors, err := fs.inodes.finishLookup(r.Inode, r.Caller.Pid)
	if err != nil {
		return err
	}
	r.finishRenameMove()
	directory, err := r.readDirectoryAfterOutdatedEntries()
	switch {
	case r.Inode.IsRoot() && errkind.Of(err) == errkind.Unavailable && !r.readsOutdatedRoot():
		out.Attr = *r.Inode.State.lastAttributes.Load() // .pumalo is reached through the root.
		fs.inodes.markPermissionsUnconfirmed(r.Inode)
	case err != nil:
		return err
	case !directory.Exists():
		// A descriptor or working directory still reaches it, and so does a walk whose LOOKUP preceded the removal.
		out.Attr = *cmp.Or(r.Inode.State.lastAttributes.Load(), new(newUnknownDirectoryAttributes(inodeNumber)))
		out.Nlink = 0
	default:
		if err := r.CheckEnforceable(directory); err != nil {
			return err
		}
		out.Attr = treefs.NewAttributes(openfile.NewState(directory), inodeNumber)
		r.Inode.State.lastAttributes.Store(new(out.Attr))
		sent := fs.inodes.recordPermissions(r.Inode, directory.Root)
		if err := r.checkRepeatedPermissions(&out.Attr, sent.aclChangeTime); err != nil {
			return err
		}
		if err := r.waitUntilSearchIsChecked(directory.Root); err != nil {
			return err
		}
		hasCurrentParent, err := r.followMove(directory)
		if err != nil {
			return err
		}
		// The answer to a concurrent GETXATTR can have the previous ACL, which the kernel would keep with these attributes.
		hasNewACL := !sent.aclChangeTime.IsZero() && time.Since(sent.aclChangeTime) < lease.MaxHold
		if hasCurrentParent && !hasNewACL && !hasDeferredErrors && !fs.canSuspend && !fs.changes.hasDetached(r.Inode) {
			out.SetTimeout(fs.leaseAttributes(r.Inode, directory))
		}
	}
	return nil
}

// readsOutdatedRoot reports that the caller asks for the root's attributes themselves, and that the ring names a version
// whose block is unavailable.
func (r *request) readsOutdatedRoot() bool {
	call := process.ReadPathCall(r.Caller.Pid, process.ReadSystemCall(r.Caller.Pid))
	if !call.IsStat || strings.Contains(call.Paths[0].Text, namespace.ControlDirectoryName) {
		return false
	}
	ctx, cancel := context.WithTimeout(r.fs.Lifetime, rootReadTimeout)
	defer cancel()
	_, _, err := r.fs.Tree.Ring.Read(ctx, []id.Identity{id.RootIdentity})
	return err == nil
}

// newUnknownDirectoryAttributes lets users search a directory whose mode is unknown, but not read, watch or change it.
func newUnknownDirectoryAttributes(inodeNumber uint64) fuse.Attr {
	return fuse.Attr{Ino: inodeNumber, Mode: syscall.S_IFDIR | 0o111, Nlink: 1}
}

// hasSleepStates reports whether the file at path lists any. A kernel without power management has no such file.
func hasSleepStates(path string) bool {
	states, err := os.ReadFile(path)
	return strings.TrimSpace(string(states)) != "" || (err != nil && !errors.Is(err, os.ErrNotExist))
}

// leaseAttributes returns how long the kernel may keep the attributes of node as those of directory.
func (fs *fileSystem) leaseAttributes(directory *inode, node tree.Node) time.Duration {
	invalidate := func() {
		// A second invalidation would only make the kernel discard the reply that brings the new attributes.
		if timer := directory.State.attributeTimer.Load(); timer != nil {
			timer.Stop()
		}
		fs.Kernel.InodeNotify(directory.ID, -1, 0)
	}
	duration := fs.WatchPointer(node.Identity, node.Pointer.Version, directory.ID, invalidate)
	if duration <= timeoutMargin {
		return 0
	}
	// The timeout starts late if the daemon or the caller is delayed.
	fs.inodes.Lock()
	defer fs.inodes.Unlock()
	if timer := directory.State.attributeTimer.Load(); timer == nil {
		directory.State.attributeTimer.Store(time.AfterFunc(duration, invalidate))
	} else {
		timer.Reset(duration)
	}
	return duration - timeoutMargin
}
