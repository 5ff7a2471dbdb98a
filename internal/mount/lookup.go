package mount

import (
	"errors"
	"path"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/pumalo/pumalo/internal/activity"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/openfile"
	"github.com/pumalo/pumalo/internal/process"
	"github.com/pumalo/pumalo/internal/ring/lease"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// unlimitedTimeout is the kernel cache timeout of what never changes.
const unlimitedTimeout = 365 * 24 * time.Hour

// unknownOwnerID is no user or group.
const unknownOwnerID = ^uint32(0)

// Lookup implements fuse.RawFileSystem.
func (fs *fileSystem) Lookup(interrupt <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	return fs.serve(interrupt, header, "lookup", func(r *request) error {
		r.recordActivity(activity.Lookup, 0)
		switch {
		case len(name) > namespace.MaxNameLength:
			return errkind.NameTooLong
		case r.inode.isSynthetic(), r.inode.isCurrentRoot() && name == namespace.ControlDirectoryName:
			return r.lookupSynthetic(name, out)
		case r.inode.kind == pastDirectory:
			return r.lookupPast(name, out)
		}
		if isRepeated, err := r.repeatLookup(name, out); isRepeated {
			return err
		}
		err := r.lookupCurrent(name, out)
		if kind := errkind.Of(err); kind != errkind.None && kind != errkind.NotFound && !errors.Is(err, syscall.ESTALE) && !process.MayAnswerFromEntry(r.caller.Pid) {
			if out.NodeId = fs.inodes.deferLookupError(dentry{r.inode, name}, r.caller.Pid, err); out.NodeId != 0 {
				out.Attr = newUnknownDirectoryAttributes(0)
				return nil
			}
		}
		return err
	})
}

// lookupCurrent leaves search permission to the kernel, except after a change of it.
func (r *request) lookupCurrent(name string, out *fuse.EntryOut) error {
	inodes, entry := &r.fs.inodes, dentry{r.inode, name}
	changeCount := inodes.beginWalkStep(r.inode, r.caller.Pid)
	if err := r.verifyPathAfterPause(name); err != nil {
		return err
	}
	var parent tree.Node
	child, err := r.fs.openFiles.LookupName(r, r.inode.identity, name, func() (child tree.Node, err error) {
		if r.isAbsentAtBatcher(name) {
			return child, nil
		}
		if child, parent, err = r.findChild(name); err == nil && !child.Exists() && r.fs.Namespace.RecallForLookup(r, parent) {
			child, parent, err = r.findChild(name)
		}
		return child, err
	})
	if err == nil {
		err = r.checkChangedSearchPermission(parent)
	}
	if err != nil {
		return err
	}
	if !child.Exists() {
		if r.fs.openFiles.RecreateDirectories(r, func() string { return inodes.getEntryPath(entry) }) {
			return r.lookupCurrent(name, out)
		}
		return errkind.NotFound
	}
	if needsOwnInode, err := r.needsOwnInode(entry, child); err != nil {
		return err
	} else if needsOwnInode {
		return r.replyWithOwnInode(entry, child, out)
	}
	if child.IsDirectory() {
		r.waitUntilMovable(child.Identity)
		timeout := r.fs.HoldName(child.Identity) - timeoutMargin
		if timeout <= 0 && !inodes.hasCachedEntry(entry) {
			timeout = lease.MaxHold - timeoutMargin // HoldName has requested the lease, and holds it once it arrives.
		}
		if timeout > 0 && inodes.cacheEntry(entry, child.Identity, parent.Pointer.Version, changeCount, r.caller.Pid, timeout) {
			out.SetEntryTimeout(timeout)
		}
	} else if positions := inodes.recordWalkStep(entry); positions != nil {
		r.fs.tree.PrefetchListedFiles(positions)
	}
	if child.Root.Kind == version.KindSymlink {
		r.recordFollowedSymlink(name, child)
	}
	if err := r.replyWithCurrentEntry(name, child, out); err != nil || child.IsDirectory() {
		return err
	}
	file := inodes.get(out.NodeId).file
	isOutdated := file.ReplaceKernelOwner(out.Uid, out.Gid)
	if isOutdated && !r.mayUseCachedOwner(name, child) {
		file.ReplaceKernelOwner(unknownOwnerID, unknownOwnerID) // The kernel may discard this reply's attributes.
		isOutdated = false
	}
	if file.ReplaceKernelMode(out.Mode) && !isOutdated {
		if isOutdated = r.isLinkSource(name); !isOutdated {
			file.ForgetKernelMode()
		}
	}
	if !isOutdated {
		return nil
	}
	r.fs.Forget(out.NodeId, 1)
	return syscall.ESTALE // The kernel looks the name up again.
}

// mayUseCachedOwner reports whether the caller's system call may check the owner of child, which it has found under name,
// without a refresh. The kernel repeats a call only once, and never for the name that it is to create.
func (r *request) mayUseCachedOwner(name string, child tree.Node) bool {
	systemCall := process.ReadSystemCall(r.caller.Pid)
	call := process.ReadPathCall(r.caller.Pid, systemCall)
	if call.IsCreation {
		return path.Base(call.Paths[len(call.Paths)-1].Text) != name
	}
	return (!call.IsStat && !process.IsReadingCall(systemCall)) || child.Root.Kind == version.KindSymlink
}

// isLinkSource reports whether the caller's system call links the file that it has found under name.
func (r *request) isLinkSource(name string) bool {
	call := process.ReadPathCall(r.caller.Pid, process.ReadSystemCall(r.caller.Pid))
	return call.IsCreation && len(call.Paths) == 2 && (path.Base(call.Paths[0].Text) == name || path.Base(call.Paths[1].Text) != name)
}

// isAbsentAtBatcher reports whether the directory is contended and its batcher confirms that name is unused.
func (r *request) isAbsentAtBatcher(name string) bool {
	if !r.fs.Namespace.IsContended(r.inode.identity) || !r.fs.inodes.findIdentity(dentry{r.inode, name}).IsZero() {
		return false
	}
	_, isUnused := r.fs.Namespace.ReadContendedDirectory(r, r.inode.identity, name)
	return isUnused
}

// findChild returns the node that name has in the request's directory, and that directory.
func (r *request) findChild(name string) (child, parent tree.Node, err error) {
	isFill := r.isFill()
	isRecorded := !isFill && (r.inode.kind == currentDirectory || r.fs.isPinned())
	var taskID uint32
	var path string
	if isRecorded {
		taskID, path = r.getThread().processID, r.getName(name).Path
	}
	isPredicted := func(found id.Identity) bool {
		return isFill || isRecorded && r.fs.accesses.IsPredicted(taskID, path, found)
	}
	err = r.readDirectory(func(snapshot *tree.Snapshot, directory tree.Node) (err error) {
		if err := tree.RequireDirectory(directory); err != nil {
			return err
		}
		parent = directory
		child, err = snapshot.LookupWithPrefetch(r, directory, name, isPredicted)
		if child.IsLost() && r.inode.kind != currentDirectory { // The kernel would keep its attributes if the block returned.
			return tree.NewLostError()
		}
		return err
	})
	if isRecorded && err == nil {
		r.fs.accesses.RecordLookup(taskID, path, child)
	}
	return child, parent, err
}

// readDirectory calls read with the request's directory, which may no longer exist. As in tree.Read, read may run more
// than once for a current directory.
func (r *request) readDirectory(read func(snapshot *tree.Snapshot, directory tree.Node) error) error {
	return r.readTree(func(snapshot *tree.Snapshot) error {
		directory, err := snapshot.Load(r, r.inode.identity)
		if err != nil {
			return err
		}
		return read(snapshot, directory)
	})
}

// readTree runs read on the tree that the request's directory belongs to.
func (r *request) readTree(read func(*tree.Snapshot) error) error {
	if r.inode.kind == pastDirectory {
		return r.readPast(func(snapshot *tree.Snapshot) ([]tree.Node, error) { return nil, read(snapshot) })
	}
	return r.fs.tree.Read(r, read)
}

// checkDirectory checks the caller's access to directory. On a pinned mount the kernel has done that.
func (r *request) checkDirectory(directory tree.Node, access namespace.Access) error {
	if r.fs.isPinned() {
		return tree.RequireDirectory(directory)
	}
	return r.getCredentials().CheckDirectory(directory, access)
}

// replyWithCurrentEntry gives the kernel an inode for node.
func (r *request) replyWithCurrentEntry(name string, node tree.Node, out *fuse.EntryOut) (err error) {
	entry := dentry{r.inode, name}
	if node.IsDirectory() {
		out.NodeId, out.Attr = r.attachCurrentDirectory(entry, node.Identity), newAttributes(openfile.NewState(node), node.Identity.InodeNumber())
		directory := r.fs.inodes.get(out.NodeId)
		directory.lastAttributes.Store(new(out.Attr))
		r.fs.inodes.recordPermissions(directory, &out.Attr)
	} else {
		_, err = r.replyWithFileEntry(entry, node, out)
	}
	return err
}
