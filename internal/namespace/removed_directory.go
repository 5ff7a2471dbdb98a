package namespace

import (
	"cmp"
	"context"
	"path"

	"github.com/pumalo/pumalo/internal/acl"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// Other workstations do not see a deferred file, so they can remove its directory as empty. The file then goes to the path
// that the directory had last. See journal/deferred-creates.md.

// RecreateDirectory returns the directory that takes the deferred files of directory: itself if it exists, and otherwise the one
// at its last path. That and its ancestors are created with their former attributes if they are missing. The caller has checked
// write permission on directory. It fails with errkind.Stale if the files cannot go to that path, and with errkind.AccessDenied
// if a parent's permissions have changed since the removal and do not let the caller write it.
func (n *Namespace) RecreateDirectory(ctx context.Context, credentials *Credentials, directory id.Identity) (id.Identity, error) {
	var current tree.Node
	err := n.Tree.Read(ctx, func(snapshot *tree.Snapshot) (err error) {
		current, err = snapshot.Load(ctx, directory)
		return err
	})
	if err != nil || current.Exists() {
		return directory, err
	}
	removed, err := n.loadRemovedDirectory(ctx, current)
	for err == nil {
		var parent, successor id.Identity
		if parent, err = n.RecreateDirectory(ctx, credentials, removed.ParentDirectory); err != nil {
			break
		}
		successor, err = n.findOrCreateSuccessor(ctx, credentials, Entry{Directory: parent, Name: removed.name}, removed)
		if err == nil && !successor.IsZero() {
			return successor, nil
		}
	}
	if kind := errkind.Of(err); kind == errkind.Expired || kind == errkind.NotFound {
		err = errkind.Stale.Errorf("stale update refused: the directory was removed after the file was opened: %v", err)
	}
	return id.Identity{}, err
}

// removedDirectory is a directory and its parent, just before its removal.
type removedDirectory struct {
	*version.Root
	name   string
	parent *version.Root
}

// loadRemovedDirectory returns the last state of deleted, which does not exist.
func (n *Namespace) loadRemovedDirectory(ctx context.Context, deleted tree.Node) (removed removedDirectory, err error) {
	if deleted.Pointer.Index == 0 || deleted.IsPurged() {
		return removed, errkind.Expired
	}
	before := n.Tree.At(deleted.Pointer.Index - 1)
	loadDirectory := func(identity id.Identity) (*version.Root, error) {
		last, err := before.Load(ctx, identity)
		return last.Root, cmp.Or(err, tree.RequireDirectory(last))
	}
	lastPath, err := before.FindPath(ctx, deleted.Identity)
	if removed.name = path.Base(lastPath); err == nil {
		removed.Root, err = loadDirectory(deleted.Identity)
	}
	if err == nil {
		removed.parent, err = loadDirectory(removed.ParentDirectory)
	}
	return removed, err
}

// findOrCreateSuccessor returns the directory that stands for removed at entry, or zero if the directory of entry has been removed too.
func (n *Namespace) findOrCreateSuccessor(
	ctx context.Context, credentials *Credentials, entry Entry, removed removedDirectory,
) (id.Identity, error) {
	var successor tree.Node
	_, _, err := n.Update(ctx, credentials, func(change *Change) error {
		change.isPrepared, successor = true, tree.Node{}
		parent, err := change.Load(ctx, entry.Directory)
		if err != nil || !parent.Exists() {
			return err
		}
		target, err := change.Lookup(ctx, parent, entry.Name)
		if err != nil {
			return err
		}
		if successor = target.Node; successor.Exists() {
			return checkSuccessor(credentials, entry.Name, successor, removed.Root)
		}
		// Undoing the removal needs no permission, as it would have failed on a local disk. A later restriction applies.
		if !acl.GetPermissions(removed.parent).Equal(acl.GetPermissions(parent.Root)) {
			if err := credentials.CheckDirectory(parent, AccessWrite|AccessExecute); err != nil {
				return err
			}
		}
		root := n.newRoot(NewNode{Kind: version.KindDirectory, Mode: removed.Mode})
		root.UID, root.GID, root.Xattrs, root.LinkCount, root.ParentDirectory = removed.UID, removed.GID, removed.Xattrs, 2, parent.Identity
		change.RequireUnpurged(removed.Identity)
		successor, err = change.Create(ctx, target, root, nil)
		return err
	})
	return successor.Identity, err
}

// checkSuccessor fails unless the files that were meant for removed may go to successor, which has taken its name.
func checkSuccessor(credentials *Credentials, name string, successor tree.Node, removed *version.Root) error {
	isEquivalent := successor.IsDirectory() && successor.Root.HasSameAttributes(removed)
	mayWrite := credentials.CheckDirectory(successor, AccessWrite|AccessExecute) == nil
	if isEquivalent || (mayWrite && !GrantsWiderAccess(successor.Root, removed, AccessExecute)) {
		return nil
	}
	return errkind.Stale.Errorf("stale update refused: after the file was opened, the directory %q was replaced by a file, "+
		"or by a directory with other permissions", name)
}
