package nodes

import (
	"slices"
	"sync/atomic"
)

// Every lookup needs the path of its directory, so that is cached and read without the table's lock.

// cachedPath is the path of a directory, with a final slash.
type cachedPath struct {
	text string
	// isOutdated is shared by all paths that were cached since a directory on any of them last changed its entries.
	isOutdated *atomic.Bool
}

// invalidatePathsLocked precedes a change of the inode's entries.
func (i *Inode[State]) invalidatePathsLocked() {
	if cached := i.path.Load(); cached != nil {
		cached.isOutdated.Store(true)
	}
}

// GetPath returns the path from the tree's root by which child was found last.
func (t *Table[State]) GetPath(child *Inode[State]) string { return t.GetEntryPath(t.GetEntry(child)) }

// GetEntryPath returns the path of entry from the tree's root.
func (t *Table[State]) GetEntryPath(entry Entry[State]) string {
	if entry.Parent == nil {
		return "/"
	}
	cached := entry.Parent.path.Load()
	if cached == nil || cached.isOutdated.Load() {
		cached = t.cachePath(entry.Parent)
	}
	return cached.text + entry.Name
}

// cachePath caches the paths of directory and of those above it.
func (t *Table[State]) cachePath(directory *Inode[State]) *cachedPath {
	t.Lock()
	defer t.Unlock()
	if t.arePathsOutdated == nil || t.arePathsOutdated.Load() {
		t.arePathsOutdated = new(atomic.Bool)
	}
	var uncached []*Inode[State]
	var cached *cachedPath
	for ; directory != nil && len(uncached) < MaxDepth; directory = directory.GetEntryLocked().Parent {
		if known := directory.path.Load(); known != nil && !known.isOutdated.Load() {
			cached = known
			break
		}
		uncached = append(uncached, directory)
	}
	for _, directory := range slices.Backward(uncached) {
		text := "/"
		if cached != nil {
			text = cached.text + directory.GetEntryLocked().Name + "/"
		}
		cached = &cachedPath{text, t.arePathsOutdated}
		directory.path.Store(cached)
	}
	return cached
}
