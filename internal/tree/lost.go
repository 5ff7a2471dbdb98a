package tree

import (
	"context"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/version"
)

// A directory entry whose root block is lost leads to a node with a version.NewPlaceholder, so that its name can be listed,
// moved, replaced and removed. So does an entry of a deleted identity, which is a further name of such a file.

const (
	maxLostVersions = 1 << 17
	// lossLifetime is how long a root counts as lost without another search. One removal loads it several times.
	lossLifetime = 10 * time.Second
)

// IsLost reports whether the node has a placeholder instead of its root.
func (n Node) IsLost() bool { return n.Root != nil && n.Root.IsLost }

// NewLostError returns the error for any use of a lost node other than that of its name.
func NewLostError() error {
	return errkind.Unavailable.Errorf("%w; if its holders are gone for good, delete, replace or restore it", version.ErrLost)
}

// LoadSurvivingRoots is version.Store.LoadRoots, except that a lost root is nil.
func (t *Tree) LoadSurvivingRoots(ctx context.Context, versions []id.Version) ([]*version.Root, error) {
	isKnownLost := func(named id.Version) bool {
		lossTime, isKnown := t.lossTimes.GetIfPresent(named)
		return isKnown && time.Since(lossTime) < lossLifetime
	}
	sought := slices.DeleteFunc(slices.Clone(versions), isKnownLost)
	found, err := t.Versions.LoadRoots(ctx, sought)
	if errkind.Of(err) == errkind.NotFound {
		if sought, err = t.omitLost(ctx, sought); err == nil {
			found, err = t.Versions.LoadRoots(ctx, sought)
		}
	}
	if err != nil || len(found) == len(versions) {
		return found, ClassifyBlockError(err)
	}
	roots := make([]*version.Root, len(versions))
	for index, named := range versions {
		if len(sought) > 0 && sought[0] == named {
			roots[index], sought, found = found[0], sought[1:], found[1:]
		}
	}
	return roots, nil
}

// omitLost records the lost ones of versions, which include at least one, and returns the others.
func (t *Tree) omitLost(ctx context.Context, versions []id.Version) (surviving []id.Version, err error) {
	isLost := []bool{true}
	if len(versions) > 1 {
		hashes := make([]id.Hash, len(versions))
		for index, named := range versions {
			hashes[index] = id.Hash(named)
		}
		isLost, err = t.Blocks.FindLost(ctx, hashes)
	}
	for index := range isLost {
		if isLost[index] {
			t.lossTimes.Set(versions[index], time.Now())
		} else {
			surviving = append(surviving, versions[index])
		}
	}
	return surviving, err
}

// LoadRoot returns the root of a version or, if that is lost, the placeholder to which its entry has led.
func (t *Tree) LoadRoot(ctx context.Context, named id.Version) (*version.Root, error) {
	roots, err := t.LoadSurvivingRoots(ctx, []id.Version{named})
	if err != nil {
		return nil, err
	} else if roots[0] == nil {
		return t.getPlaceholder(named)
	}
	return roots[0], nil
}

func (t *Tree) getPlaceholder(named id.Version) (*version.Root, error) {
	if placeholder, isKnown := t.placeholders.GetIfPresent(named); isKnown {
		return placeholder, nil
	}
	return nil, NewLostError()
}

// completeEntry gives node, which loadSurviving has returned for entry, a placeholder if it needs one.
func (t *Tree) completeEntry(node Node, directory Node, entry version.Entry) Node {
	if node.IsPurged() {
		return Node{}
	} else if !node.Exists() {
		node.Root = version.NewPlaceholder(entry.Identity, entry.Kind == version.KindDirectory, directory.Identity)
		if !node.Pointer.Version.IsZero() {
			t.placeholders.Set(node.Pointer.Version, node.Root)
		}
	}
	return node
}
