package mount

import (
	"errors"
	"path"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/pumalo/pumalo/internal/activity"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/mount/nodes"
	"github.com/pumalo/pumalo/internal/mount/treefs"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/openfile"
	"github.com/pumalo/pumalo/internal/process"
	"github.com/pumalo/pumalo/internal/ring/lease"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// unknownOwnerID is no user or group.
const unknownOwnerID = ^uint32(0)

// Lookup implements fuse.RawFileSystem.
func (fs *fileSystem) Lookup(interrupt <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut) (status fuse.Status) {
	defer func() { fs.symlinkFollowers.recordLookup(header.Pid, status, out.Mode) }()
	return fs.serve(interrupt, header, "lookup", func(r *request) error {
		r.RecordActivity(activity.Lookup, 0)
		switch {
		case len(name) > namespace.MaxNameLength:
			return errkind.NameTooLong
		case r.Inode.IsSynthetic(), r.Inode.IsRoot() && name == namespace.ControlDirectoryName:
			return r.lookupSynthetic(name, out)
		case r.Inode.Kind == nodes.PastDirectory:
			return r.lookupPast(name, out)
		}
		if isRepeated, err := r.repeatLookup(name, out); isRepeated {
			return err
		}
		err := r.lookupCurrent(name, out)
		if kind := errkind.Of(err); kind != errkind.None && kind != errkind.NotFound && !errors.Is(err, syscall.ESTALE) && !process.MayAnswerFromEntry(r.Caller.Pid) {
			if out.NodeId = fs.inodes.deferLookupError(r.Inode.NewEntry(name), r.Caller.Pid, err); out.NodeId != 0 {
				out.Attr = newUnknownDirectoryAttributes(0)
				return nil
			}
		}
		return err
	})
}

// lookupCurrent leaves search permission to the kernel, except after a change of it.
func (r *request) lookupCurrent(name string, out *fuse.EntryOut) error {
	inodes, entry := &r.fs.inodes, r.Inode.NewEntry(name)
	changeCount := inodes.beginWalkStep(r.Inode, r.Caller.Pid)
	if err := r.verifyPathAfterPause(name); err != nil {
		return err
	}
	var parent tree.Node
	child, err := r.fs.openFiles.LookupName(r, r.Inode.Identity, name, func() (child tree.Node, err error) {
		var isAnswered bool
		if child, parent, isAnswered = r.lookUpForChange(name); isAnswered {
			return child, nil
		}
		if child, parent, err = r.FindChild(name, treefs.RecordedLookup); err == nil && !child.Exists() && r.fs.Namespace.RecallForLookup(r, parent) {
			child, parent, err = r.FindChild(name, treefs.RecordedLookup)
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
		if r.fs.openFiles.RecreateDirectories(r, func() string { return inodes.GetEntryPath(entry) }) {
			return r.lookupCurrent(name, out)
		}
		return errkind.NotFound
	}
	r.preloadNextEntries(child.Identity)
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
		if timeout > 0 && inodes.cacheEntry(entry, child.Identity, parent.Pointer.Version, changeCount, r.Caller.Pid, timeout) {
			out.SetEntryTimeout(timeout)
		}
	}
	if child.Root.Kind == version.KindSymlink {
		r.recordFollowedSymlink(name, child)
	}
	if err := r.replyWithCurrentEntry(name, child, out); err != nil || child.IsDirectory() {
		return err
	}
	file := inodes.Get(out.NodeId).State.file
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
	systemCall := process.ReadSystemCall(r.Caller.Pid)
	call := process.ReadPathCall(r.Caller.Pid, systemCall)
	if call.IsCreation {
		return path.Base(call.Paths[len(call.Paths)-1].Text) != name
	}
	return (!call.IsStat && !process.IsReadingCall(systemCall)) || child.Root.Kind == version.KindSymlink
}

// isLinkSource reports whether the caller's system call links the file that it has found under name.
func (r *request) isLinkSource(name string) bool {
	call := process.ReadPathCall(r.Caller.Pid, process.ReadSystemCall(r.Caller.Pid))
	return call.IsCreation && len(call.Paths) == 2 && (path.Base(call.Paths[0].Text) == name || path.Base(call.Paths[1].Text) != name)
}

// replyWithCurrentEntry gives the kernel an inode for node.
func (r *request) replyWithCurrentEntry(name string, node tree.Node, out *fuse.EntryOut) (err error) {
	entry := r.Inode.NewEntry(name)
	if node.IsDirectory() {
		out.NodeId, out.Attr = r.attachCurrentDirectory(entry, node.Identity), treefs.NewAttributes(openfile.NewState(node), node.Identity.InodeNumber())
		directory := r.fs.inodes.Get(out.NodeId)
		directory.State.lastAttributes.Store(new(out.Attr))
		r.fs.inodes.recordPermissions(directory, node.Root)
	} else {
		_, err = r.replyWithFileEntry(entry, node, out)
	}
	return err
}
