package namespace

import (
	"context"
	"errors"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// firstPageSize is the number of entries that a program must be able to list before it can remove any.
const firstPageSize = 1024

// ReplaceLost gives the name of lost, which is a file, to a new node. That needs the permission to remove the name.
func (n *Namespace) ReplaceLost(
	ctx context.Context, credentials *Credentials, entry Entry, lost tree.Node, node NewNode,
) (tree.Node, error) {
	var identity id.Identity
	change, _, err := n.Update(ctx, credentials, func(change *Change) error {
		target, err := change.LookupEntry(ctx, entry)
		if err != nil {
			return err
		} else if !target.Node.IsLost() || target.Node.Identity != lost.Identity {
			return NewStaleError(target.Node)
		}
		change.RequireUpload(node.Upload)
		change.umaskClearedMode = node.Mode & node.Umask
		created, err := change.Create(ctx, target, n.newRoot(node), nil)
		identity = created.Identity
		return err
	})
	if err != nil {
		return tree.Node{}, err
	}
	return change.GetResult(identity), nil
}

// IsUnlistable reports whether a block of the first entries of directory is lost.
func (n *Namespace) IsUnlistable(ctx context.Context, directory tree.Node) bool {
	if directory.IsLost() || !directory.IsDirectory() {
		return directory.IsDirectory()
	}
	_, err := n.Tree.Versions.ListEntries(ctx, directory.Root.Content, "", firstPageSize)
	return errors.Is(err, version.ErrLost)
}

// RemoveUnlistable drafts the removal of a directory that has lost a block, with whatever it still contains, which
// RemoveOrphans deletes later. Unless the caller could remove any such content, that needs root.
func (c *Change) RemoveUnlistable(ctx context.Context, target Location) error {
	if err := c.credentials.CheckRemoval(target.Parent, target.Node); err != nil {
		return err
	}
	root := target.Node.Root
	hasOnlyRemovableFiles := !root.IsLost && root.LinkCount == 2 &&
		c.credentials.CheckAccess(root, AccessRead|AccessWrite|AccessExecute) == nil &&
		(root.Mode&modeSticky == 0 || c.credentials.IsOwnerOrRoot(root))
	if !hasOnlyRemovableFiles && !c.credentials.IsRoot() {
		return errkind.NotPermitted.Errorf("the directory has lost blocks and may contain other users' files, so only root may remove it")
	}
	if err := c.unlinkAdmitted(ctx, target); err != nil {
		return err
	}
	record := pointer.RecordWrite{Key: orphansKeyPrefix + root.Identity.String()}
	c.drafts.Transaction.RecordWrites = append(c.drafts.Transaction.RecordWrites, record)
	return nil
}

// ClearUnlistable returns directory, a version that may be outdated, unless a block of its first entries is lost. It then commits
// an empty version in parent, with the attributes of template. RemoveOrphans later deletes what the directory contained.
// The caller is root.
func (n *Namespace) ClearUnlistable(ctx context.Context, credentials *Credentials, directory tree.Node, parent id.Identity, template *version.Root) (tree.Node, error) {
	if !n.IsUnlistable(ctx, directory) {
		return directory, nil
	}
	change, _, err := n.Update(ctx, credentials, func(change *Change) error {
		next := change.drafts.PreviewNext(directory)
		next.Sequence = max(next.Sequence, uint64(directory.Pointer.Index)+1) // above that of a lost root
		next.IsLost, next.Content, next.LinkCount, next.ParentDirectory, next.Delegation = false, version.Content{}, 2, parent, nil
		next.Mode, next.UID, next.GID, next.Xattrs = template.Mode, template.UID, template.GID, template.Xattrs
		if directory.Identity != id.RootIdentity { // The policy's checks read the root directory.
			if err := change.admit(ctx, effect{before: directory, after: &next}); err != nil {
				return err
			}
		}
		*change.drafts.Modify(directory) = next
		transaction := &change.drafts.Transaction
		transaction.UnlinkedDirectories = append(transaction.UnlinkedDirectories, directory.Identity) // Its owner may change.
		transaction.RecordWrites = append(transaction.RecordWrites,
			pointer.RecordWrite{Key: orphansKeyPrefix + directory.Identity.String(), ExpectedRevision: pointer.AnyRevision})
		return nil
	})
	if err != nil {
		return tree.Node{}, err
	}
	return change.GetResult(directory.Identity), nil
}
