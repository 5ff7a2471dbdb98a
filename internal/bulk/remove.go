package bulk

import (
	"context"
	"errors"
	"fmt"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

const (
	// maxRemovalsPerTransaction bounds the memory and duration of one step of a recursive removal.
	maxRemovalsPerTransaction = 4096
	removalPageSize           = 1024
)

var errUnlistable = errors.New("a block of the directory is lost")

// RemoveSubtree commits one step of the recursive removal of directory, which entry must name. A directory that is emptied within the step is only
// deleted, never rewritten, so a step stores few blocks however many entries it removes.
func RemoveSubtree(ctx context.Context, n *namespace.Namespace, credentials *namespace.Credentials, entry namespace.Entry, directory id.Identity,
) (removedCount int64, isComplete bool, err error) {
	_, _, err = n.Update(ctx, credentials, func(change *namespace.Change) error {
		top, err := change.LookupEntry(ctx, entry)
		if err != nil {
			return err
		}
		if !top.Node.Exists() {
			return errkind.NotFound
		} else if top.Node.Identity != directory {
			return ErrDirectoryMoved
		}
		step := removalStep{change: change, versions: n.Tree.Versions, credentials: credentials}
		isComplete, err = step.removeEntry(ctx, top, entry.Name)
		removedCount = step.removedCount
		return err
	})
	return removedCount, isComplete, err
}

// removalStep drafts removals depth first, until it has maxRemovalsPerTransaction of them.
type removalStep struct {
	change       *namespace.Change
	versions     *version.Store
	credentials  *namespace.Credentials
	removedCount int64
}

// removeEntry reports whether it removed target with everything below it. path names target in errors.
func (r *removalStep) removeEntry(ctx context.Context, target namespace.Location, path string) (bool, error) {
	if r.removedCount >= maxRemovalsPerTransaction {
		return false, nil
	}
	err := r.credentials.CheckRemoval(target.Parent, target.Node)
	hasEntries := target.Node.IsDirectory() && !target.Node.IsLost() && target.Node.Root.Content.Size > 0
	if err == nil && hasEntries {
		err = r.credentials.CheckAccess(target.Node.Root, namespace.AccessRead|namespace.AccessExecute)
	}
	isUnlistable := false
	if err == nil && hasEntries {
		isEmptied, err := r.removeChildren(ctx, target.Node, path)
		if isUnlistable = errors.Is(err, errUnlistable); !isUnlistable && (err != nil || !isEmptied) {
			return false, err
		}
	}
	if isUnlistable {
		err = r.change.RemoveUnlistable(ctx, target)
	} else if err == nil {
		err = r.change.Remove(ctx, target, target.Node.IsDirectory(), namespace.Base{})
	}
	if err != nil {
		return false, fmt.Errorf("remove %q: %w", path, err)
	}
	r.removedCount++
	return true, nil
}

func (r *removalStep) removeChildren(ctx context.Context, directory tree.Node, path string) (bool, error) {
	for after := ""; ; {
		entries, err := r.versions.ListEntries(ctx, directory.Root.Content, after, removalPageSize)
		if errors.Is(err, version.ErrLost) {
			return false, errUnlistable
		} else if err != nil || len(entries) == 0 {
			return err == nil, tree.ClassifyBlockError(err)
		}
		identities := make([]id.Identity, len(entries))
		for index, entry := range entries {
			identities[index] = entry.Identity
		}
		if err := r.change.Preload(ctx, identities); err != nil {
			return false, err
		}
		for _, entry := range entries {
			child, err := r.change.Lookup(ctx, directory, entry.Name)
			if err != nil {
				return false, err
			}
			if isRemoved, err := r.removeEntry(ctx, child, path+"/"+entry.Name); err != nil || !isRemoved {
				return false, err
			}
			after = entry.Name
		}
	}
}
