package gc

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/retention"
)

// The ring cannot tell whether a version was still retained when a peer pinned it. A peer may have been suspended with
// the file open, or have opened a version ID from its cache. Such a version must not stop collection for everyone.

// listPinnedVersions maps each pinned version to whether open files alone pin it.
func (c *cycle) listPinnedVersions(ctx context.Context) (map[id.Version]bool, error) {
	ctx, cancel := context.WithTimeout(ctx, retention.RequestTimeout)
	defer cancel()
	records, err := c.config.Ring.ListRecords(ctx, "", false)
	pinned := map[id.Version]bool{}
	for _, record := range records {
		for _, version := range record.PinnedVersions {
			isOnlyOpen, isListed := pinned[version]
			pinned[version] = (isOnlyOpen || !isListed) && strings.HasPrefix(record.Key, pointer.PinKeyPrefix)
		}
	}
	return pinned, err
}

// walkPinnedVersions passes over the collected blocks of an open version, and of a refused save whose base was collected.
// A version that is also in the retained history gets no such exception in its partition.
func (c *cycle) walkPinnedVersions(ctx context.Context, walker *retention.Walker, pinned map[id.Version]bool) error {
	var bases sync.Map // id.Version to id.Version
	visitRoots, handleUnreadable := walker.VisitRoots, walker.HandleUnreadable
	walker.VisitRoots = func(ctx context.Context, roots []retention.Root) error {
		for _, root := range roots {
			if !root.Parent.IsZero() {
				bases.Store(root.Version, root.Parent)
			}
		}
		return visitRoots(ctx, roots)
	}
	walker.HandleUnreadable = func(block retention.Block, cause error) error {
		isDeleted := func(hash id.Hash) bool { return c.config.Blocks.IsDeniedByContinuousMember(ctx, hash) }
		base, hasBase := bases.Load(block.Version)
		if errors.Is(cause, retention.ErrMissing) && isDeleted(block.Hash) && (pinned[block.Version] || hasBase && isDeleted(id.Hash(base.(id.Version)))) {
			c.config.Logger.Info("a pinned version has lost a block to an earlier collection", "version", block.Version, "block", block.Hash)
			return nil
		}
		return handleUnreadable(block, cause)
	}
	return walker.WalkVersions(ctx, slices.Collect(maps.Keys(pinned)))
}
