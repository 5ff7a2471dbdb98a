package tree

import (
	"context"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/version"
)

// A program that opens one file of a directory usually opens its neighbors too, one at a time, and each costs a
// ring read and a block fetch. So a lookup that lacks a lease or a root loads the neighbors in the background, in one
// batch, and a lookup of a directory loads as many whole levels below it as are small. That only fills
// caches: every answer is still confirmed as usual. See journal/prefetch.md.

const (
	// prefetchWindow is the number of entries that one miss prefetches: at most 512 KiB of roots.
	prefetchWindow = 32
	// maxSubtreeEntries is the number of entries below a directory that are prefetched.
	maxSubtreeEntries = 512
	// maxEntriesBelowNeighbors covers a chain of directories below each neighbor, as along a search path.
	maxEntriesBelowNeighbors = 3 * prefetchWindow
	// subtreeInterval is the least time between two prefetches of a subtree. The later ones load what has changed.
	subtreeInterval = time.Second
	// largeSubtreeInterval applies to one with more than maxSubtreeEntries, of which a program uses little.
	largeSubtreeInterval = time.Minute
	maxSubtreeTimes      = 8192
	prefetchTimeout      = 5 * time.Second

	// A large file is often read sparsely, so only the kernel's largest first read of it is prefetched.
	largeFileSize       = 1 << 20
	largeFileHeaderSize = 128 << 10

	// These bound the roots, and the data blocks, that are prefetched in vain before prefetching slows down.
	rootBudgetCapacity    = 2048
	contentBudgetCapacity = 128
)

// LookupWithPrefetch is Lookup for a program's own calls, which predict its next ones. It prefetches nothing if
// isPredicted reports that those are being loaded already.
func (s *Snapshot) LookupWithPrefetch(ctx context.Context, directory Node, name string, isPredicted func(id.Identity) bool) (Node, error) {
	entry, isFound, err := s.findEntry(ctx, directory, name)
	if !isFound {
		return Node{}, err
	}
	wasPrefetched := s.tree.rootBudget.recordUse(s.getPrefetchKey(entry.Identity))
	node, isCached := s.getCachedNode(entry.Identity)
	isMiss := !wasPrefetched && (!isCached || s.mode != modeFixed && s.tree.NeedsLease(entry.Identity))
	if isMiss && directory.Root.Content.Size > 1 && !isPredicted(entry.Identity) {
		s.startPrefetch(func(p prefetch) { p.loadNeighbors(directory.Root.Content, entry) })
	}
	if !node.Exists() {
		node, err = s.loadEntry(ctx, directory, entry)
	}
	if isSmallDirectory(node) && (wasPrefetched || s.isSubtreeDue(node)) && !isPredicted(entry.Identity) {
		s.delaySubtree(node, subtreeInterval)
		top := node // Capturing node would allocate it on every lookup.
		s.startPrefetch(func(p prefetch) { p.loadSubtree(top) })
	}
	return node, err
}

// Preload brings nodes into the caches, as of index or, if that is zero, with leases on their current pointers. The
// result is not confirmed, so it may guide only further prefetching.
func (t *Tree) Preload(ctx context.Context, index id.CommitIndex, identities []id.Identity) ([]Node, error) {
	if index != 0 {
		return t.At(index).LoadMany(ctx, identities)
	}
	snapshot := t.newOptimisticSnapshot()
	defer snapshot.returnToPool()
	snapshot.requiresLeases = true
	return snapshot.LoadMany(ctx, identities)
}

// getPrefetchKey returns a key that all snapshots of the current tree share.
func (s *Snapshot) getPrefetchKey(identity id.Identity) fixedKey {
	if s.mode != modeFixed {
		return fixedKey{identity: identity}
	}
	return fixedKey{s.index, identity}
}

func (s *Snapshot) isSubtreeDue(directory Node) bool {
	dueTime, _ := s.tree.subtreeTimes.GetIfPresent(s.getPrefetchKey(directory.Identity))
	return !time.Now().Before(dueTime)
}

func (s *Snapshot) delaySubtree(directory Node, delay time.Duration) {
	s.tree.subtreeTimes.Set(s.getPrefetchKey(directory.Identity), time.Now().Add(delay))
}

// RecordFirstRead tells the prefetcher that a program reads the start of file.
func (t *Tree) RecordFirstRead(file Node) {
	if hasDataBlocks(file) {
		t.contentBudget.recordUse(fixedKey{identity: file.Identity})
	}
}

// prefetch is one background load. It ignores failures, which the call that needs the data reports.
type prefetch struct {
	*Snapshot
	ctx context.Context
}

func (s *Snapshot) startPrefetch(run func(prefetch)) {
	if !s.tree.rootBudget.hasTokens(prefetchWindow) {
		return
	}
	snapshot := s
	if s.mode != modeFixed {
		snapshot = s.tree.newOptimisticSnapshot()
		snapshot.requiresLeases = true
	}
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), prefetchTimeout)
		defer cancel()
		run(prefetch{snapshot, ctx})
	}()
}

// loadNeighbors loads the entries of missed's kind that follow it, or all those of a small directory.
func (p prefetch) loadNeighbors(directory version.Content, missed version.Entry) {
	after := missed.Name
	if directory.Size <= prefetchWindow {
		after = ""
	}
	entries, _ := p.tree.Versions.ListEntries(p.ctx, directory, after, prefetchWindow)
	entries = slices.DeleteFunc(entries, func(entry version.Entry) bool { return entry.Kind != missed.Kind || entry == missed })
	neighbors := p.loadEntries(entries)
	p.loadFirstBlocks(neighbors)
	p.loadLevels(neighbors, maxEntriesBelowNeighbors)
}

// loadSubtree loads data blocks only for the files in top itself, because a program may enter few of the directories.
func (p prefetch) loadSubtree(top Node) {
	entries, _ := p.tree.Versions.ListEntries(p.ctx, top.Root.Content, "", prefetchWindow)
	children := p.loadEntries(entries)
	p.loadFirstBlocks(children)
	directories, isComplete := p.loadLevels(children, maxSubtreeEntries-len(entries))
	if !isComplete {
		p.delaySubtree(top, largeSubtreeInterval)
	}
	for _, directory := range directories {
		p.delaySubtree(directory, subtreeInterval)
	}
}

// loadLevels loads the levels below the small directories in level, up to the first that would exceed maxEntryCount. If
// none does, it returns all those directories.
func (p prefetch) loadLevels(level []Node, maxEntryCount int) (directories []Node, isComplete bool) {
	for len(level) > 0 {
		var entries []version.Entry
		for _, node := range level {
			if !isSmallDirectory(node) {
				continue
			}
			children, _ := p.tree.Versions.ListEntries(p.ctx, node.Root.Content, "", prefetchWindow)
			if entries, directories = append(entries, children...), append(directories, node); len(entries) > maxEntryCount {
				return nil, false
			}
		}
		level, maxEntryCount = p.loadEntries(entries), maxEntryCount-len(entries)
	}
	return directories, true
}

// loadEntries loads the roots of entries, as far as the budget allows. It returns the directories among them, and
// the prefetched files that no program has looked up yet.
func (p prefetch) loadEntries(entries []version.Entry) []Node {
	var identities []id.Identity
	for _, entry := range entries {
		key, budget := p.getPrefetchKey(entry.Identity), &p.tree.rootBudget
		if node, isCached := p.getCachedNode(entry.Identity); node.IsDirectory() || !isCached && budget.trySpend(key) || budget.isUnused(key) {
			identities = append(identities, entry.Identity)
		}
	}
	nodes, _ := p.LoadMany(p.ctx, identities)
	return nodes
}

func (p prefetch) loadFirstBlocks(nodes []Node) {
	for _, node := range nodes {
		p.tree.PrefetchFirstBlock(p.ctx, node)
	}
}

// PrefetchFirstBlock loads the start of a file, where formats have their header, as far as such prefetches are being
// used. Most files end within that block.
func (t *Tree) PrefetchFirstBlock(ctx context.Context, node Node) {
	if hasDataBlocks(node) && t.contentBudget.trySpend(fixedKey{identity: node.Identity}) {
		length := int64(version.BlockSize)
		if node.Root.Content.Size > largeFileSize {
			length = largeFileHeaderSize
		}
		_ = t.Versions.PrefetchRange(ctx, node.Root.Content, 0, length)
	}
}

func isSmallDirectory(node Node) bool {
	return node.IsDirectory() && node.Root.Content.Size > 0 && node.Root.Content.Size <= prefetchWindow
}

func hasDataBlocks(node Node) bool {
	if !node.Exists() || node.Root.Kind != version.KindFile {
		return false
	}
	_, isInline := node.Root.Content.GetInline()
	return !isInline
}
