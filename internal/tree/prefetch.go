package tree

import (
	"context"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/version"
)

// A program that opens one file of a directory usually opens its neighbors too, one at a time, and each costs a
// ring read and a block fetch. So a lookup that misses the caches loads the neighbors in the background, in one
// batch, and the first lookup of a directory loads as many whole levels below it as are small. That only fills
// caches: every answer is still confirmed as usual. See journal/prefetch.md.

const (
	// prefetchWindow is the number of entries that one miss prefetches: at most 512 KiB of roots.
	prefetchWindow = 32
	// maxSubtreeEntries is the number of entries below a directory that are prefetched.
	maxSubtreeEntries = 512
	prefetchTimeout   = 5 * time.Second

	// These bound the roots, and the data blocks, that are prefetched in vain before prefetching slows down.
	maxRootDebt    = 1024
	maxContentDebt = 128
)

// LookupWithPrefetch is Lookup for a program's own calls, which predict its next ones.
func (s *Snapshot) LookupWithPrefetch(ctx context.Context, directory Node, name string) (Node, error) {
	entry, isFound, err := s.findEntry(ctx, directory, name)
	if !isFound {
		return Node{}, err
	}
	if s.mode == modeRepeated {
		return s.LoadEntry(ctx, entry)
	}
	wasPrefetched := s.tree.rootBudget.recordUse(fixedKey{s.index, entry.Identity})
	node, isCached := s.getCachedNode(entry.Identity)
	mayPrefetch := wasPrefetched || !isCached && s.tree.rootBudget.recordMiss()
	if mayPrefetch && !wasPrefetched && directory.Root.Content.Size > 1 {
		s.startPrefetch(func(p prefetch) { p.loadNeighbors(directory.Root.Content, entry) })
	}
	if !node.Exists() {
		node, err = s.LoadEntry(ctx, entry)
	}
	if mayPrefetch && node.IsDirectory() {
		content := node.Root.Content
		s.startPrefetch(func(p prefetch) { p.loadSubtree(content) })
	}
	return node, err
}

// RecordFirstRead tells the prefetcher that a program reads the start of file.
func (t *Tree) RecordFirstRead(file Node) {
	if hasDataBlocks(file) && !t.contentBudget.recordUse(fixedKey{identity: file.Identity}) {
		t.contentBudget.recordMiss()
	}
}

// prefetch is one background load. It ignores failures, which the call that needs the data reports.
type prefetch struct {
	*Snapshot
	ctx context.Context
}

func (s *Snapshot) startPrefetch(run func(prefetch)) {
	snapshot := s
	if s.mode != modeFixed {
		snapshot = s.tree.newOptimisticSnapshot()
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
	p.loadEntries(slices.DeleteFunc(entries, func(entry version.Entry) bool { return entry.Kind != missed.Kind || entry == missed }))
}

// loadSubtree loads the levels below directory, up to the first that would exceed maxSubtreeEntries or that
// consists of directories larger than prefetchWindow.
func (p prefetch) loadSubtree(directory version.Content) {
	level := []version.Content{directory}
	for remainingCount := maxSubtreeEntries; len(level) > 0; {
		var entries []version.Entry
		for _, content := range level {
			if content.Size > prefetchWindow {
				continue
			}
			children, _ := p.tree.Versions.ListEntries(p.ctx, content, "", prefetchWindow)
			if entries = append(entries, children...); len(entries) > remainingCount {
				return
			}
		}
		level, remainingCount = p.loadEntries(entries), remainingCount-len(entries)
	}
}

// loadEntries loads the roots of entries and the first blocks of their files, as far as the budgets allow. It
// returns the directories among them.
func (p prefetch) loadEntries(entries []version.Entry) (directories []version.Content) {
	var identities []id.Identity
	for _, entry := range entries {
		if node, isCached := p.getCachedNode(entry.Identity); node.IsDirectory() {
			directories = append(directories, node.Root.Content)
		} else if !isCached && p.tree.rootBudget.trySpend(fixedKey{p.index, entry.Identity}) {
			identities = append(identities, entry.Identity)
		}
	}
	nodes, _ := p.LoadMany(p.ctx, identities)
	for _, node := range nodes {
		if node.IsDirectory() {
			directories = append(directories, node.Root.Content)
		} else if hasDataBlocks(node) && p.tree.contentBudget.trySpend(fixedKey{identity: node.Identity}) {
			// Formats have their header at the start, and most files end within their first block.
			_ = p.tree.Versions.PrefetchRange(p.ctx, node.Root.Content, 0, 1)
		}
	}
	return directories
}

func hasDataBlocks(node Node) bool {
	return node.Exists() && node.Root.Kind == version.KindFile && node.Root.Content.Size > version.MaxInlineSize
}
