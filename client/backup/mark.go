package backup

import (
	"context"

	"github.com/pumalo/pumalo/internal/backup/backuppb"
	"github.com/pumalo/pumalo/internal/backup/repository"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/version"
)

// markWalk flags the blocks of backups as live, and collects the files that lack one. It reads listings, roots and tree nodes, and
// takes the state of data blocks from the index. What is intact is visited once, and damage once in each tree.
type markWalk struct {
	index           *repository.Index
	listings, roots *repository.Reader
	versions        *version.Store
	onProgress      ProgressFunc
	label           treeLabel
	damage          damageList
}

func newMarkWalk(index *repository.Index, onProgress ProgressFunc) *markWalk {
	roots := index.NewReader(listingCacheSegments)
	return &markWalk{index: index, listings: index.NewReader(listingCacheSegments), roots: roots, versions: newStoredVersions(roots), onProgress: onProgress}
}

func (w *markWalk) markBackup(ctx context.Context, manifest *backuppb.Manifest) (isIntact bool, err error) {
	isIntact = true
	for _, snapshot := range append([]*backuppb.Snapshot{{Tree: manifest.Tree}}, manifest.Snapshots...) {
		w.label = treeLabel{manifest.Id, snapshot.Name}
		isTreeIntact, err := w.markEntry(ctx, getTreePath(snapshot.Tree.Chain), getTop(snapshot.Tree))
		if isIntact = isIntact && isTreeIntact; err != nil {
			return false, err
		}
	}
	return isIntact, nil
}

func (w *markWalk) markEntry(ctx context.Context, treePath string, entry *backuppb.Entry) (isIntact bool, err error) {
	if entry.IsDirectory {
		return w.markListing(ctx, treePath, entry.Listing)
	}
	return w.markOnce(treePath, toHash(entry.Version), func() (bool, error) {
		w.onProgress.report(1, 0)
		block, err := w.roots.ReadBlock(ctx, toHash(entry.Version))
		if err != nil {
			return false, err
		}
		root, err := version.DecodeRoot(block)
		if err != nil {
			return false, err
		}
		var damage error // The other blocks of a damaged file stay too.
		err = w.versions.WalkContent(ctx, root.Content, version.Visitor{
			VisitBlock: func(hash id.Hash, _ bool) bool {
				w.index.SetFlag(hash, repository.FlagLive)
				if err := w.index.CheckBlock(hash); err != nil {
					damage = err
					return false
				}
				return true
			},
			HandleError: func(_ id.Hash, err error) error { return err },
		})
		if err == nil {
			err = damage
		}
		return err == nil, err
	})
}

// markOnce records the damage that markChildren returns, and passes on any other error.
func (w *markWalk) markOnce(treePath string, hash id.Hash, markChildren func() (isIntact bool, err error)) (bool, error) {
	if w.index.HasFlag(hash, repository.FlagComplete) {
		return true, nil
	}
	isIntact, err := markChildren()
	if w.index.SetFlag(hash, repository.FlagLive); isIntact {
		w.index.SetFlag(hash, repository.FlagComplete)
	} else if repository.IsDamage(err) {
		w.damage.addFile(w.label, treePath, err)
		return false, nil
	}
	return isIntact, err
}

func (w *markWalk) markListing(ctx context.Context, treePath string, hash []byte) (bool, error) {
	return w.markOnce(treePath, toHash(hash), func() (bool, error) {
		listing, err := readListing(ctx, w.listings, hash)
		if err != nil {
			return false, err
		}
		var isIntact bool
		areAllIntact := true
		for index := 0; err == nil && index < len(listing.Pages); index++ {
			isIntact, err = w.markListing(ctx, treePath, listing.Pages[index])
			areAllIntact = areAllIntact && isIntact
		}
		for index := 0; err == nil && index < len(listing.Entries); index++ {
			isIntact, err = w.markEntry(ctx, joinPath(treePath, listing.Entries[index].Name), listing.Entries[index])
			areAllIntact = areAllIntact && isIntact
		}
		if err == nil {
			err = ctx.Err()
		}
		return areAllIntact && err == nil, err
	})
}
