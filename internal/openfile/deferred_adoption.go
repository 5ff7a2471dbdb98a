package openfile

import (
	"context"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// If another workstation creates the name of a deferred file first, the File becomes one of that file, as if its open had found
// it and the creator's later calls had applied to it. Everything in this file needs fileGroup.editMu.

// attributeEdit is a call that has changed the attributes of a deferred file.
type attributeEdit struct {
	credentials *namespace.Credentials
	apply       namespace.AttributeEdit
}

// adoptExistingFile follows a commit that has found the name in use. It ends the deferral, unless the name is unused again or
// the error is transient.
func (d *deferredCreate) adoptExistingFile(ctx context.Context, credentials *namespace.Credentials) error {
	f := d.handle.file
	current, err := f.table.loadName(ctx, d.name)
	switch {
	case errkind.Of(err) == errkind.NotFound, err == nil && !current.node.Exists():
		return nil
	case err != nil:
		return err
	case current.node.Identity == f.GetIdentity():
		d.adopt(current.node) // An attempt whose outcome was unknown has committed.
		return nil
	}
	existing, err := d.transferAttributes(ctx, credentials, current.node)
	switch {
	case errkind.Of(err) == errkind.NotFound:
	case isTransient(err):
		return err
	case err != nil:
		d.discard(err)
	case !d.adopt(existing):
		d.discard(namespace.NewStaleError(existing))
	}
	return nil
}

// transferAttributes returns existing with the creator's edits. It fails with errkind.Stale if the creator's open or one of those
// edits would have failed on it, or if the bytes of either creator would become readable by more users.
func (d *deferredCreate) transferAttributes(
	ctx context.Context, credentials *namespace.Credentials, existing tree.Node,
) (tree.Node, error) {
	t, own, staleErr := d.handle.file.table, d.handle.file.getNode().Root, namespace.NewStaleError(existing)
	directory, err := t.loadCommitted(ctx, d.name.Directory)
	if err == nil {
		err = tree.RequireDirectory(directory)
	}
	if err != nil {
		return existing, err
	}
	if !d.mayOpen(directory, existing) {
		return existing, staleErr
	}
	if d.areEditsRedundant(existing.Root) {
		if namespace.GrantsWiderAccess(existing.Root, own, namespace.AccessRead) {
			return existing, staleErr
		}
		return existing, nil
	}
	return t.Namespace.EditAttributes(ctx, credentials, existing.Identity, func(_ *namespace.Credentials, root *version.Root) error {
		previous := *root
		if root.Content.Size > 0 { // The attributes were not meant for another writer's content.
			return staleErr
		}
		for _, edit := range d.edits {
			if edit.apply(edit.credentials, root) != nil {
				return staleErr
			}
		}
		if namespace.GrantsWiderAccess(root, own, namespace.AccessRead) ||
			namespace.GrantsWiderAccess(root, &previous, namespace.AccessRead) {
			return staleErr
		}
		return nil
	})
}

// mayOpen reports whether the creator's open would have succeeded on existing. In a sticky directory that depends on
// fs.protected_regular, which only the kernel applies.
func (d *deferredCreate) mayOpen(directory, existing tree.Node) bool {
	h, access := d.handle, Intent{Reads: d.handle.intent.Reads, Writes: true}.GetAccess()
	return existing.Root.Kind == version.KindFile && h.credentials.CheckAccess(existing.Root, access) == nil &&
		!namespace.IsProtectedFile(directory, existing, h.credentials.UID)
}

// areEditsRedundant reports whether the creator's edits would leave root as it is, as when each user of a lock file sets the same mode.
func (d *deferredCreate) areEditsRedundant(root *version.Root) bool {
	edited := *root
	for _, edit := range d.edits {
		if edit.apply(new(namespace.Credentials), &edited) != nil { // UID 0 passes the permission checks.
			return false
		}
	}
	return edited.HasSameAttributes(root) && edited.ModifyTime.Equal(root.ModifyTime) && edited.AccessTime.Equal(root.AccessTime)
}

// adopt makes the File one of existing. If that has content, the File is at an empty version before it, so that a lock
// moves it and a save is stale. It reports false if the kernel has another inode for existing.
func (d *deferredCreate) adopt(existing tree.Node) bool {
	f, t := d.handle.file, d.handle.file.table
	t.mu.Lock()
	if previous := f.GetIdentity(); existing.Identity != previous {
		if t.groups[existing.Identity] != nil {
			t.mu.Unlock()
			return false
		}
		delete(t.groups, previous)
		t.groups[existing.Identity] = f.group
		f.group.adoptedIdentity.Store(new(existing.Identity))
		f.chooseInodeNumberLocked()
		f.state.InodeNumber = f.inodeNumber
	}
	t.mu.Unlock()
	if existing.Root.Content.Size > 0 {
		root := *existing.Root
		root.Sequence, root.ContentSequence, root.Content = 0, 0, version.Content{}
		existing = tree.Node{Identity: existing.Identity, Root: &root}
	}
	d.moveTo(existing)
	t.Kernel.InvalidateAttributes(f.ID)
	return true
}
