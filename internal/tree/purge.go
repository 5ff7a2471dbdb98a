package tree

import (
	"context"
	"errors"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
)

// IsPurged reports whether the node is from a past tree, and its identity has been purged since. Directories of that tree
// still have its entry, which readers skip.
func (n Node) IsPurged() bool { return n.Pointer == pointer.Purged }

// RequireUnpurged makes the commit fail with errkind.Expired if one of sources, whose content the change reuses, has
// been purged.
func (c *Change) RequireUnpurged(sources ...id.Identity) {
	for _, source := range sources {
		if !source.IsZero() {
			c.Transaction.SourceIdentities = append(c.Transaction.SourceIdentities, source)
		}
	}
}

// OnPurge makes ForgetPurged call forget, until unregister is called.
func (t *Tree) OnPurge(forget func(context.Context) error) (unregister func()) {
	t.purgeObservers.Store(&forget, true)
	return func() { t.purgeObservers.Delete(&forget) }
}

// ForgetPurged drops the cached pointers of past trees and all decoded blocks, and then calls the functions of OnPurge.
func (t *Tree) ForgetPurged(ctx context.Context) (err error) {
	t.fixedPointers.InvalidateAll()
	t.Versions.ClearCache()
	for observer := range t.purgeObservers.Range {
		err = errors.Join(err, (*observer.(*func(context.Context) error))(ctx))
	}
	return err
}
