package history

import (
	"cmp"
	"context"
	"path"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/version"
)

// An old ring backup can name versions of directories that have been collected. A restore by root empties each such
// directory, in a transaction of its own, and then fills it from the source.

func (r *restoration) mayClearLost() bool { return r.Credentials.IsRoot() && !r.KeepsAdded }

// clearLostRoot precedes a restore of the whole tree, because no path resolves while the root directory's root block is lost.
func (r *restoration) clearLostRoot(ctx context.Context) error {
	if !r.mayClearLost() || path.Clean("/"+r.Path) != "/" {
		return nil
	}
	nodes, err := r.tree.AtCurrent(r.Current).LoadSurviving(ctx, []id.Identity{id.RootIdentity})
	if err != nil || nodes[0].Exists() {
		return err
	}
	source, err := r.tree.At(r.Source).Load(ctx, id.RootIdentity)
	if err != nil {
		return err
	}
	nodes[0].Root = version.NewPlaceholder(id.RootIdentity, true, id.RootIdentity)
	cleared, err := r.namespace.ClearUnlistable(ctx, r.Credentials, nodes[0], id.RootIdentity, source.Root)
	if err == nil {
		r.Current = cleared.Pointer.Index // That tree has nothing which a concurrent save could have changed.
	}
	return err
}

// clearLostDirectory replaces pair.From if that is a directory which cannot be listed, and its source is not lost too.
func (r *restoration) clearLostDirectory(ctx context.Context, pair *Pair) error {
	if !r.mayClearLost() || !pair.From.IsDirectory() || pair.From.Pointer.Version == pair.To.Pointer.Version {
		return nil
	}
	parent := pair.From.Root.ParentDirectory
	if pair.Depth > 0 {
		parent = r.batch.Entries[r.openDirectories[pair.Depth-1]].Base.Identity
	}
	return r.runStep(ctx, func(ctx context.Context) (err error) {
		if pair.To.Exists() && r.namespace.IsUnlistable(ctx, pair.To) {
			return nil
		}
		pair.From, err = r.namespace.ClearUnlistable(ctx, r.Credentials, pair.From, parent, cmp.Or(pair.To.Root, pair.From.Root))
		return err
	})
}
