package tree

import (
	"context"
	"errors"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
)

// CheckRetained fails as pointer.Ring.ReadAt does, unless the whole tree or some path is retained at index. If only paths are,
// it drops the pointers that were cached for index before the others expired, because their blocks may be gone.
func (t *Tree) CheckRetained(ctx context.Context, index id.CommitIndex) error {
	_, err := t.Ring.ReadAt(ctx, index, nil)
	if !errors.Is(err, errkind.Expired) {
		return err
	}
	if _, err := t.Ring.ReadAt(ctx, index, []id.Identity{id.RootIdentity}); err != nil {
		return err
	}
	if _, isKnown := t.partialIndexes.Load(index); !isKnown {
		for key := range t.fixedPointers.Keys() {
			if key.index == index {
				t.fixedPointers.Invalidate(key)
			}
		}
		t.partialIndexes.Store(index, nil)
	}
	return nil
}
