package mount

import (
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/pumalo/pumalo/internal/activity"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/process"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// unlimitedTimeout is the kernel cache timeout of what never changes.
const unlimitedTimeout = 365 * 24 * time.Hour

// Lookup implements fuse.RawFileSystem.
func (fs *fileSystem) Lookup(interrupt <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	return fs.serve(interrupt, header, "lookup", func(r *request) error {
		r.recordActivity(activity.Lookup, 0)
		switch {
		case len(name) > namespace.MaxNameLength:
			return errkind.NameTooLong
		case r.inode.isSynthetic(), r.inode.isCurrentRoot() && name == namespace.ControlDirectoryName:
			return r.lookupSynthetic(name, out)
		case r.inode.kind == currentDirectory && fs.Namespace.IsContended(r.inode.identity):
			if err := r.lookupAtBatcher(name); err != nil {
				return err
			}
		}
		child, isCacheable, err := r.findChild(name)
		switch {
		case err != nil:
			return err
		case r.inode.kind == pastDirectory:
			return r.lookupPast(name, child, isCacheable, out)
		case !child.Exists():
			return errkind.NotFound
		case child.Root.Kind == version.KindFifo, child.Root.Kind == version.KindSocket:
			if err := r.checkKernelOpen(child); err != nil {
				return err
			}
		}
		_, err = r.replyWithCurrentEntry(name, child, isCacheable, out)
		return err
	})
}

// checkKernelOpen checks the access to a FIFO or socket, which the kernel opens with no request after the lookup.
func (r *request) checkKernelOpen(node tree.Node) error {
	credentials := r.getCredentials()
	if credentials.CheckAccess(node.Root, namespace.AccessRead|namespace.AccessWrite) == nil {
		return nil
	}
	if mode, isOpening := process.FindOpenMode(r.caller.Pid); isOpening {
		return credentials.CheckAccess(node.Root, decodeOpenFlags(mode).getAccess())
	}
	return nil
}

// lookupAtBatcher returns errkind.NotFound if the directory's batcher confirms that name is unused, and nil if the
// directory must be read.
func (r *request) lookupAtBatcher(name string) error {
	if !r.fs.inodes.findIdentity(dentry{r.inode, name}).IsZero() {
		return nil
	}
	err := r.readAfterHints(name, func(*tree.Snapshot) error { return nil })
	if err == nil && r.fs.Namespace.ConfirmAbsence(r, r.getCredentials(), namespace.Entry{Directory: r.inode.identity, Name: name}) {
		return errkind.NotFound
	}
	return err
}

// findChild returns the node that name has in the request's directory, and whether the kernel may keep the entry.
func (r *request) findChild(name string) (child tree.Node, isCacheable bool, err error) {
	err = r.readDirectory(name, func(snapshot *tree.Snapshot, directory tree.Node) (err error) {
		if err := r.checkDirectory(directory, namespace.AccessExecute); err != nil {
			return err
		}
		if child, err = snapshot.LookupWithPrefetch(r, directory, name); err == nil && (child.IsDirectory() || r.inode.kind == pastDirectory) {
			isCacheable, err = r.isSearchImplied(snapshot, directory)
		}
		return err
	})
	return child, isCacheable, err
}

// checkDirectory checks the caller's access to directory. On a pinned mount the kernel has done that.
func (r *request) checkDirectory(directory tree.Node, access namespace.Access) error {
	if r.fs.isPinned() {
		return tree.RequireDirectory(directory)
	}
	return r.getCredentials().CheckDirectory(directory, access)
}

// isSearchImplied reports whether everyone who can reach directory may also search it. Only then may the kernel
// keep its entries, because it shares them between users and leaves permission checks to the daemon.
func (r *request) isSearchImplied(snapshot *tree.Snapshot, directory tree.Node) (bool, error) {
	const ownerSearch, otherSearch, allSearch = 0o100, 0o001, 0o111
	own := directory.Root
	if r.fs.isPinned() || own.Mode&allSearch == allSearch {
		return true, nil
	}
	parentNode, err := snapshot.Load(r, own.ParentDirectory)
	if err != nil || !parentNode.Exists() || directory.Identity == id.RootIdentity {
		return false, err
	}
	parent := parentNode.Root
	hasSameUsers := parent.GID == own.GID && (parent.UID == own.UID || parent.UID == 0)
	required := parent.Mode&allSearch | ownerSearch
	return hasSameUsers && parent.Mode&otherSearch == 0 && own.Mode&required == required, nil
}

// replyWithCurrentEntry gives the kernel an inode for node, and returns it if it is a file's.
func (r *request) replyWithCurrentEntry(name string, node tree.Node, isCacheable bool, out *fuse.EntryOut) (*inode, error) {
	entry := dentry{r.inode, name}
	state := newFileState(node)
	if node.IsDirectory() {
		var timeout time.Duration
		if isCacheable {
			timeout = r.fs.HoldName(node.Identity) - hintMargin
		}
		nodeID, isHint := r.fs.inodes.attachDirectory(entry, currentDirectory, node.Identity, pastView{}, timeout > 0)
		if isHint {
			out.SetEntryTimeout(timeout)
		}
		out.NodeId, out.Attr = nodeID, newAttributes(state, node.Identity.InodeNumber())
		return nil, nil
	}
	attached, content := r.attachCurrentFile(entry, node)
	if content.file != nil || content.sequence != node.Root.Sequence {
		var err error
		if state, err = r.getFileState(attached); err != nil {
			r.fs.Forget(attached.nodeID, 1)
			return nil, err
		}
	}
	out.NodeId, out.Attr = attached.nodeID, newAttributes(state, node.Identity.InodeNumber())
	out.SetAttrTimeout(unlimitedTimeout)
	return attached, nil
}
