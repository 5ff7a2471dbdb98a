package tree

import (
	"context"
	"slices"

	"github.com/pumalo/pumalo/internal/acl"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/version"
)

type entryKey struct {
	directory id.Identity
	name      string
}

// AllowMerges lets the commit absorb concurrent changes to other names of its directories, and to their times and extended
// attributes, by rewriting only those directories. A large change that was built again after each conflict would never
// commit in a busy directory.
//
// It must be called before the first lookup. The change may then depend on a directory that it does not delete only
// through its permissions and the names that it looks up, must look up every name that it sets, and must add no swaps
// or conditions of its own.
func (c *Change) AllowMerges() { c.lookedUpNames = make(map[entryKey]bool) }

// mergeConflict moves the transaction onto the pointers of conflict. If it reports false, the change must be built again.
func (c *Change) mergeConflict(ctx context.Context, conflict *pointer.ConflictError) bool {
	if c.lookedUpNames == nil || len(conflict.RecordKeys) > 0 {
		return false
	}
	for identity, current := range conflict.Pointers {
		if !c.mergeDirectory(ctx, Node{Identity: identity, Pointer: current}) {
			return false
		}
	}
	c.Transaction.Swaps, c.Transaction.EntryChanges, c.Transaction.Conditions = nil, nil, nil
	c.appendSwapsAndConditions()
	return true
}

func (c *Change) mergeDirectory(ctx context.Context, current Node) bool {
	tree, position := c.snapshot.tree, slices.Index(c.snapshot.identities, current.Identity)
	if position < 0 || current.Pointer.Version.IsZero() {
		return false
	}
	base, err := c.snapshot.Load(ctx, current.Identity)
	if err != nil || !base.IsDirectory() {
		return false
	}
	current.Root, err = tree.Versions.LoadRoot(ctx, current.Pointer.Version)
	if err != nil || !acl.HasSamePermissions(current.Root, base.Root) || !current.Root.Delegation.Equal(base.Root.Delegation) {
		return false
	}
	err = tree.Versions.DiffEntries(ctx, base.Root.Content, current.Root.Content, func(before, after version.Entry) error {
		if c.lookedUpNames[entryKey{current.Identity, max(before.Name, after.Name)}] {
			return ErrRetry
		}
		return nil
	})
	drafted := c.drafts[current.Identity]
	if err != nil || (drafted != nil && drafted.root == nil) {
		return false
	}
	if c.snapshot.pointers[position] = current.Pointer; drafted == nil {
		return true
	}
	root, newer := drafted.root, current.Root
	if !newer.HasSameAttributes(base.Root) || !newer.AccessTime.Equal(base.Root.AccessTime) {
		if !root.HasSameAttributes(base.Root) || !root.AccessTime.Equal(base.Root.AccessTime) {
			return false
		}
		root.Xattrs, root.AccessTime = newer.Xattrs, newer.AccessTime
	}
	root.Sequence, root.Parent, root.ParentDirectory = newer.Sequence+1, current.Pointer.Version, newer.ParentDirectory
	root.Content, root.ContentSequence = newer.Content, newer.ContentSequence
	root.LinkCount += newer.LinkCount - base.Root.LinkCount
	root.ChangeTime, root.ModifyTime, drafted.base = tree.Now(), newer.ModifyTime, current
	if len(drafted.entries) > 0 {
		root.ModifyTime = root.ChangeTime
	}
	return c.storeDraft(ctx, drafted) == nil
}
