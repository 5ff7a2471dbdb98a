package history

import (
	"context"
	"errors"
	"slices"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
)

// ListPinnedIndexes returns, in ascending order, the indexes that snapshots, pinned mounts and tasks retain, some for one path only. Without a ring
// majority it has only those of the last known snapshots, and hasMajority is false.
func (h *History) ListPinnedIndexes(ctx context.Context) (indexes []id.CommitIndex, hasMajority bool, err error) {
	snapshots, hasMajority, err := h.readSnapshots(ctx, "")
	if err == nil && hasMajority {
		indexes, err = h.namespace.ListPinnedIndexes(ctx)
	}
	for _, snapshot := range snapshots {
		indexes = append(indexes, snapshot.Index)
	}
	slices.Sort(indexes)
	return slices.Compact(indexes), hasMajority, err
}

// hasRetainedIndex reports whether identity is retained in the tree of some index from first to last.
func (w *logWalker) hasRetainedIndex(ctx context.Context, identity id.Identity, first, last id.CommitIndex) (bool, error) {
	_, err := w.tree.Ring.ReadAt(ctx, last, []id.Identity{identity})
	if !errors.Is(err, errkind.Expired) {
		return err == nil, err
	}
	pinned, _, err := w.ListPinnedIndexes(ctx)
	for position, _ := slices.BinarySearch(pinned, first); err == nil && position < len(pinned) && pinned[position] <= last; position++ {
		if _, err := w.tree.Ring.ReadAt(ctx, pinned[position], []id.Identity{identity}); !errors.Is(err, errkind.Expired) {
			return err == nil, err
		}
	}
	return false, err
}
