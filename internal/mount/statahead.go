package mount

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/version"
)

// GNU du, find, rm and chmod list up to 100,000 entries of a large directory, and then look those up in the order of their inode
// numbers. Package readahead follows names, so each lookup would wait for the ring and for a holder. See journal/memory-budget.md.

const (
	// minStataheadEntryCount is the size above which those programs sort.
	minStataheadEntryCount = 10_000
	// maxStataheadEntryCount exceeds their batch by the pages that the C library and the listing read ahead.
	maxStataheadEntryCount = 104_000
	// A lookup is in order if it skips fewer than maxStataheadGap entries. Loads start after minOrderedLookupCount such lookups.
	maxStataheadGap, minOrderedLookupCount = 64, 8
	// The loads are up to maxStataheadWindow entries ahead, and at most as far as the program has come.
	maxStataheadWindow = 2048
	stataheadTimeout   = 10 * time.Second
)

// statahead follows the lookups of the entries that one handle has listed. It only fills caches.
type statahead struct {
	mu sync.Mutex
	// identities were listed since the last lookup. The next lookup sorts them by inode number.
	identities []id.Identity
	isSorted   bool
	// nextIndex follows the last lookup, and loadedIndex the last load.
	nextIndex, loadedIndex int
	orderedCount           int
}

// recordPage takes a page of the listing.
func (s *statahead) recordPage(entries []version.Entry) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.isSorted || len(s.identities) >= maxStataheadEntryCount {
		s.identities, s.isSorted, s.nextIndex, s.loadedIndex, s.orderedCount = s.identities[:0], false, 0, 0, 0
	}
	for _, entry := range entries {
		s.identities = append(s.identities, entry.Identity)
	}
}

// recordLookup takes a lookup that has found identity, and returns the identities that should now be loaded.
func (s *statahead) recordLookup(identity id.Identity) (predicted []id.Identity) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.identities) < minStataheadEntryCount {
		return nil
	}
	if !s.isSorted {
		slices.SortFunc(s.identities, compareInodeNumbers)
		s.isSorted = true
	}
	index, isListed := slices.BinarySearchFunc(s.identities, identity, compareInodeNumbers)
	switch {
	case !isListed, index == s.nextIndex-1: // A stat and an unlink look up the same name.
		return nil
	case index < s.nextIndex || index >= s.nextIndex+maxStataheadGap:
		s.orderedCount, s.loadedIndex = 0, 0
	}
	s.nextIndex, s.orderedCount = index+1, s.orderedCount+1
	start, window := max(s.loadedIndex, s.nextIndex), min(s.orderedCount, maxStataheadWindow)
	if s.orderedCount < minOrderedLookupCount || start-s.nextIndex > window*3/4 {
		return nil
	}
	s.loadedIndex = min(s.nextIndex+window, len(s.identities))
	return slices.Clone(s.identities[start:s.loadedIndex])
}

func compareInodeNumbers(first, second id.Identity) int {
	return cmp.Compare(first.InodeNumber(), second.InodeNumber())
}

// recordListedPage takes a page that handle lists of the request's current directory.
func (r *request) recordListedPage(handle *directoryHandle, entries []version.Entry) {
	if handle.Directory.Root.Content.Size > minStataheadEntryCount {
		handle.statahead.recordPage(entries)
		r.Inode.State.statahead.Store(&handle.statahead)
	}
}

// preloadNextEntries follows a lookup that has found identity in the request's directory.
func (r *request) preloadNextEntries(identity id.Identity) {
	listed := r.Inode.State.statahead.Load()
	if listed == nil {
		return
	}
	if fs, predicted := r.fs, listed.recordLookup(identity); len(predicted) > 0 {
		go func() {
			ctx, cancel := context.WithTimeout(fs.Lifetime, stataheadTimeout)
			defer cancel()
			_, _ = fs.Tree.Preload(ctx, 0, predicted) // The lookup that needs a node reports the failure.
		}()
	}
}
