package purge

import (
	"bytes"
	"context"
	"path"
	"slices"

	"github.com/pumalo/pumalo/internal/history"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/location"
	"github.com/pumalo/pumalo/internal/purge/purgepb"
	"github.com/pumalo/pumalo/internal/tree"
)

// describeSharingFiles lists each version under every path that its file has, or else under the last one. It leaves out
// a path that it cannot find.
func (p *Purger) describeSharingFiles(ctx context.Context, versions map[id.Identity]id.Version) (files []*purgepb.SharingFile) {
	paths := map[id.Identity][]string{}
	if snapshot, err := p.pinTree(ctx); err == nil {
		var current []tree.Node
		for identity := range versions {
			if node, _ := snapshot.Load(ctx, identity); node.Exists() {
				current = append(current, node)
			} else {
				paths[identity] = []string{p.findLastPath(ctx, snapshot, identity)}
			}
		}
		names, _ := location.FindNames(ctx, snapshot, current)
		for _, found := range names {
			paths[found.File] = append(paths[found.File], found.Path)
		}
	}
	for identity, shared := range versions {
		if len(paths[identity]) == 0 {
			paths[identity] = []string{""}
		}
		for _, sharingPath := range paths[identity] {
			files = append(files, &purgepb.SharingFile{Path: []byte(sharingPath), Version: shared[:]})
		}
	}
	slices.SortFunc(files, func(a, b *purgepb.SharingFile) int { return bytes.Compare(a.Path, b.Path) })
	return files
}

// findLastPath returns the path of a directory in current, or that of a deleted file or directory in the last retained tree
// that has it. It is empty if that is unknown.
func (p *Purger) findLastPath(ctx context.Context, current *tree.Snapshot, identity id.Identity) string {
	if found, err := current.FindPath(ctx, identity); err == nil {
		return found
	}
	var indexes []id.CommitIndex
	if pointers, err := p.tree.Ring.ReadHistory(ctx, identity, current.GetIndex(), 1); err == nil && len(pointers) > 0 {
		pinned, _ := p.listPinnedIndexes(ctx)
		position, _ := slices.BinarySearch(pinned, pointers[0].Index)
		if pointers[0].Version.IsZero() { // The deletion is retained.
			indexes = slices.Concat(pinned[:position], []id.CommitIndex{pointers[0].Index - 1})
		} else {
			indexes = pinned[position:]
			slices.Reverse(indexes)
		}
	}
	for _, index := range slices.Backward(indexes) { // The nearest may be a snapshot of another path.
		if found, err := p.tree.At(index).FindPath(ctx, identity); err == nil {
			return found
		}
	}
	return ""
}

// listPinnedIndexes is history.History.ListPinnedIndexes, which must be complete.
func (p *Purger) listPinnedIndexes(ctx context.Context) ([]id.CommitIndex, error) {
	for {
		indexes, hasMajority, err := history.New(history.Config{Namespace: p.Namespace}).ListPinnedIndexes(ctx)
		if hasMajority || err != nil {
			return indexes, err
		}
		if err := p.tree.Ring.CheckMajority(ctx); err != nil {
			return nil, err
		}
	}
}

// listTopmostPaths sorts paths, and leaves out each that is below another.
func listTopmostPaths(paths []string) (topmost [][]byte) {
	isListed := map[string]bool{}
	for _, listed := range paths {
		isListed[listed] = true
	}
	for listed := range isListed {
		ancestor := path.Dir(listed)
		for ancestor != "/" && !isListed[ancestor] {
			ancestor = path.Dir(ancestor)
		}
		if ancestor == "/" {
			topmost = append(topmost, []byte(listed))
		}
	}
	return sortPaths(topmost)
}

// sortPaths also removes repetitions, and applies maxListedPaths.
func sortPaths(paths [][]byte) [][]byte {
	slices.SortFunc(paths, bytes.Compare)
	paths = slices.CompactFunc(paths, bytes.Equal)
	return paths[:min(len(paths), maxListedPaths)]
}
