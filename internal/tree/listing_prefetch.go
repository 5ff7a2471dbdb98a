package tree

import (
	"context"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/version"
)

// A program that lists a directory usually visits its entries in that order, and then its subdirectories. find needs only
// the directories, and ls -l, du and rsync need the files too, so the two are prefetched separately. See journal/prefetch.md.

const (
	// maxListedEntries bounds the entries that one prefetch examines in each directory, and maxScannedEntries in all.
	maxListedEntries  = 1024
	maxScannedEntries = 16 * maxListedEntries
	// maxSubdirectories is the number of directories that one listing prefetches.
	maxSubdirectories = 512
	// directoryBudgetCapacity bounds the directories that are prefetched and never listed before prefetching slows down.
	directoryBudgetCapacity = 2 * maxSubdirectories
	// expansionInterval is the least time between two prefetches of one directory's subdirectories.
	expansionInterval = 10 * time.Second

	// ListedFileInterval is the number of files after which a program's walk needs the next PrefetchListedFiles.
	ListedFileInterval = 128
	listedFileWindow   = 4 * ListedFileInterval
)

// ListingPosition is the entry that a program has reached in a directory that it has listed.
type ListingPosition struct {
	Directory id.Identity
	Name      string
}

// PrefetchSubdirectories loads the directories below a current directory that a program starts to list, level by level.
func (t *Tree) PrefetchSubdirectories(directory Node) {
	t.directoryBudget.recordUse(fixedKey{identity: directory.Identity})
	if t.tryBeginExpansion(directory) {
		go t.runListingPrefetch(func(p prefetch) { p.loadSubdirectories(directory) })
	}
}

// tryBeginExpansion reports whether directory has subdirectories that were not prefetched recently.
func (t *Tree) tryBeginExpansion(directory Node) bool {
	if !hasSubdirectories(directory) {
		return false
	}
	if expansionTime, _ := t.expansionTimes.GetIfPresent(directory.Identity); time.Since(expansionTime) < expansionInterval {
		return false
	}
	t.expansionTimes.Set(directory.Identity, time.Now())
	return true
}

func hasSubdirectories(node Node) bool { return node.IsDirectory() && node.Root.LinkCount > 2 }

func (t *Tree) runListingPrefetch(run func(prefetch)) {
	snapshot := t.newOptimisticSnapshot()
	snapshot.requiresLeases = true
	ctx, cancel := context.WithTimeout(context.Background(), prefetchTimeout)
	defer cancel()
	run(prefetch{snapshot, ctx})
}

func (p prefetch) loadSubdirectories(top Node) {
	directoryCount, scannedCount := 0, 0
	for level := []Node{top}; len(level) > 0; {
		var identities []id.Identity
		for _, directory := range level {
			if directoryCount >= maxSubdirectories || scannedCount >= maxScannedEntries {
				break
			}
			if directory.Identity != top.Identity && !p.tree.tryBeginExpansion(directory) {
				continue
			}
			entries, _ := p.tree.Versions.ListEntries(p.ctx, directory.Root.Content, "", maxListedEntries)
			scannedCount += len(entries)
			for _, entry := range entries {
				if entry.Kind != version.KindDirectory {
					continue
				}
				if _, isCached := p.getCachedNode(entry.Identity); isCached || p.tree.directoryBudget.trySpend(fixedKey{identity: entry.Identity}) {
					identities, directoryCount = append(identities, entry.Identity), directoryCount+1
				}
			}
		}
		level, _ = p.LoadMany(p.ctx, identities)
	}
}

// PrefetchListedFiles loads the roots of the files that a depth-first walk of the current tree visits next. The first
// position is the walk's, and each further one is in the parent of the previous directory.
func (t *Tree) PrefetchListedFiles(positions []ListingPosition) {
	go t.runListingPrefetch(func(p prefetch) {
		walk := listingWalk{prefetch: p, remainingCount: listedFileWindow}
		for depth, position := range positions {
			directory, _ := p.Load(p.ctx, position.Directory)
			if depth == 0 {
				walk.addFiles(directory, position.Name)
				walk.addSubdirectories(directory, "")
			} else {
				walk.addSubdirectories(directory, position.Name)
			}
		}
		walk.loadBatch()
	})
}

// listingWalk loads files in batches, in the order of a depth-first walk.
type listingWalk struct {
	prefetch
	remainingCount int
	batch          []id.Identity
}

func (w *listingWalk) listEntries(directory Node, after string, limit int) (entries []version.Entry) {
	if directory.IsDirectory() && w.remainingCount > 0 {
		entries, _ = w.tree.Versions.ListEntries(w.ctx, directory.Root.Content, after, limit)
	}
	return entries
}

func (w *listingWalk) addFiles(directory Node, after string) {
	for _, entry := range w.listEntries(directory, after, w.remainingCount) {
		w.remainingCount--
		if entry.Kind == version.KindDirectory {
			continue
		}
		if _, isCached := w.getCachedNode(entry.Identity); !isCached && w.tree.rootBudget.trySpend(w.getPrefetchKey(entry.Identity)) {
			if w.batch = append(w.batch, entry.Identity); len(w.batch) == ListedFileInterval {
				w.loadBatch()
			}
		}
	}
}

func (w *listingWalk) addSubdirectories(directory Node, after string) {
	if !hasSubdirectories(directory) {
		return
	}
	entries := slices.DeleteFunc(w.listEntries(directory, after, maxListedEntries), func(entry version.Entry) bool { return entry.Kind != version.KindDirectory })
	for _, entry := range entries {
		if w.remainingCount--; w.remainingCount <= 0 {
			return
		}
		subdirectory, _ := w.Load(w.ctx, entry.Identity)
		w.addFiles(subdirectory, "")
		w.addSubdirectories(subdirectory, "")
	}
}

func (w *listingWalk) loadBatch() {
	_, _ = w.LoadMany(w.ctx, w.batch)
	w.batch = nil
}
