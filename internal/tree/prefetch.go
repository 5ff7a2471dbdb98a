package tree

import (
	"context"
	"time"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/version"
)

// A program that opens one file of a directory usually opens its neighbours too, one at a time, and each costs a
// ring read and a block fetch. So a lookup that misses the caches loads the neighbours in the background, in one
// batch. That only fills caches: every answer is still confirmed as usual. See journal/prefetch.md.

const (
	// prefetchWindow is the number of entries that one miss prefetches: at most 512 KiB of roots.
	prefetchWindow  = 32
	prefetchTimeout = 5 * time.Second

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
	if node, isCached := s.getCachedNode(entry.Identity); isCached && node.Exists() {
		return node, nil
	}
	if !wasPrefetched && directory.Root.Content.Size > 1 && s.tree.rootBudget.recordMiss() {
		go s.tree.prefetchNeighbours(s.index, directory.Root.Content, entry)
	}
	return s.LoadEntry(ctx, entry)
}

// RecordFirstRead tells the prefetcher that a program reads the start of file.
func (t *Tree) RecordFirstRead(file Node) {
	if _, isInline := file.Root.Content.GetInline(); !isInline && !t.contentBudget.recordUse(fixedKey{identity: file.Identity}) {
		t.contentBudget.recordMiss()
	}
}

// prefetchNeighbours loads the entries of missed's kind that follow it, or all those of a small directory, as of
// index (zero: now). A failure is reported by the call that needs the data.
func (t *Tree) prefetchNeighbours(index id.CommitIndex, directory version.Content, missed version.Entry) {
	ctx, cancel := context.WithTimeout(context.Background(), prefetchTimeout)
	defer cancel()
	after := missed.Name
	if directory.Size <= prefetchWindow {
		after = ""
	}
	entries, _ := t.Versions.ListEntries(ctx, directory, after, prefetchWindow)
	snapshot := t.newOptimisticSnapshot()
	if index != 0 {
		snapshot = t.At(index)
	}
	var identities []id.Identity
	for _, entry := range entries {
		if entry.Kind != missed.Kind || entry.Identity == missed.Identity {
			continue
		}
		if _, isCached := snapshot.getCachedNode(entry.Identity); !isCached && t.rootBudget.trySpend(fixedKey{index, entry.Identity}) {
			identities = append(identities, entry.Identity)
		}
	}
	nodes, _ := snapshot.LoadMany(ctx, identities)
	for _, node := range nodes {
		if !node.Exists() || node.Root.Kind != version.KindFile {
			continue
		}
		// Every format has its header at the start, and most files end within their first block.
		if _, isInline := node.Root.Content.GetInline(); !isInline && t.contentBudget.trySpend(fixedKey{identity: node.Identity}) {
			_ = t.Versions.PrefetchRange(ctx, node.Root.Content, 0, 1)
		}
	}
}
