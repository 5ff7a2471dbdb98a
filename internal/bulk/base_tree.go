package bulk

import (
	"context"
	"errors"
	"fmt"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/tree"
)

// resolveBaseDirectory finds what the batch's path was at BaseIndex. That is a read of the past, with today's permissions too.
func (c *comparer) resolveBaseDirectory(ctx context.Context) error {
	if c.BaseIndex == 0 {
		return nil
	}
	location, err := c.Namespace.ResolvePast(ctx, c.Namespace.Tree.At(c.BaseIndex), c.Credentials, c.Path, true, 0)
	if errors.Is(err, errkind.NotFound) || errors.Is(err, errkind.NotDirectory) {
		return nil
	}
	c.baseDirectories[0] = location.Node
	return err
}

// hasSameBase reports whether only attributes have changed between two versions. All placeholders of a file have one base.
func hasSameBase(earlier, existing tree.Node) bool {
	return namespace.GetBase(earlier) == namespace.GetBase(existing) && (!existing.IsLost() || earlier.Pointer.Version == existing.Pointer.Version)
}

// checkBaseTree refuses the entry at index if its name was saved, created or deleted after BaseIndex.
func (c *comparer) checkBaseTree(ctx context.Context, index int) (err error) {
	entry, existing, parentIndex := &c.Entries[index], c.Existing[index], c.parentIndexes[index]
	var earlier tree.Node
	switch directory := c.baseDirectories[parentIndex]; {
	case existing.Exists() && existing.Pointer.Index <= c.BaseIndex && directory.Identity == c.Existing[parentIndex].Identity:
		earlier = existing // It has had the name since.
	case c.Credentials.CheckDirectory(directory, namespace.AccessExecute) == nil:
		if earlier, err = c.Namespace.Tree.At(c.BaseIndex).Lookup(ctx, directory, entry.Name); err != nil {
			return err
		}
	}
	switch {
	case !existing.Exists() && earlier.Exists():
		return errkind.Stale.Errorf("stale update refused: it was deleted or renamed after the base @%d", c.BaseIndex)
	case !existing.Exists() || existing.IsDirectory():
		c.baseDirectories[index] = earlier
		return nil
	case earlier.Exists() && hasSameBase(earlier, existing):
		entry.kept = findKeptAttributes(c.Credentials, entry.Template, earlier.Root, c.findEntryOrigin(index).Fetched)
		return nil
	}
	return c.refuseUnseen(entry, existing, FetchedAttributes{}, fmt.Sprintf("after the base @%d", c.BaseIndex))
}
