package tree

import (
	"context"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/pumalo/pumalo/internal/boundedcache"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/version"
)

// Package readahead decides what a mount loads ahead of its programs. That only fills caches: every answer is still
// confirmed as usual.

const (
	// neighborCount is the number of entries whose current versions one permission check of a past file loads.
	neighborCount = 32
	// A neighbor is loaded at most once in neighborInterval, so that its writer waits for at most one revocation.
	neighborInterval = time.Minute
	maxNeighborTimes = 8192
	// These bound the batches of neighbors.
	neighborBatchRate, neighborBatchBurst = 200, 64
	neighborTimeout                       = 5 * time.Second
)

// neighborState limits PrefetchNeighbors.
type neighborState struct {
	limiter   *rate.Limiter
	loadTimes *boundedcache.Cache[id.Identity, time.Time]
}

func newNeighborState() neighborState {
	return neighborState{rate.NewLimiter(neighborBatchRate, neighborBatchBurst), boundedcache.New[id.Identity, time.Time](maxNeighborTimes)}
}

func (n neighborState) wasLoaded(identity id.Identity) bool {
	loadTime, _ := n.loadTimes.GetIfPresent(identity)
	return time.Since(loadTime) < neighborInterval
}

// LookupAndReport is Lookup for a program's own calls, which predict its next ones. It calls report before it waits for the
// node. The entry of an unused name has no identity, and isCached is set if neither the node nor its lease needs a request.
func (s *Snapshot) LookupAndReport(ctx context.Context, directory Node, name string, report func(entry version.Entry, isCached bool)) (Node, error) {
	entry, isFound, err := s.findEntry(ctx, directory, name)
	if !isFound {
		if err == nil {
			report(version.Entry{}, true)
		}
		return Node{}, err
	}
	node, isCached := s.getCachedNode(entry.Identity)
	if report(entry, isCached && (s.mode == modeFixed || !s.tree.NeedsLease(entry.Identity))); node.Exists() && !s.isLagging {
		return node, nil
	}
	return s.loadEntry(ctx, directory, entry)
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
	nodes, err := snapshot.LoadMany(ctx, identities)
	if t.PrefetchNames != nil {
		var directories []id.Identity
		for _, node := range nodes {
			if node.IsDirectory() {
				directories = append(directories, node.Identity)
			}
		}
		t.PrefetchNames(directories)
	}
	return nodes, err
}

// IsPreloaded reports whether a Preload of identity would need no request.
func (t *Tree) IsPreloaded(index id.CommitIndex, identity id.Identity) bool {
	if index == 0 {
		return !t.NeedsLease(identity) && t.GetLastSeen(identity).Exists()
	}
	fixed, isCached := t.fixedPointers.GetIfPresent(fixedKey{index, identity})
	if isCached {
		_, isCached = t.getCachedNode(identity, fixed)
	}
	return isCached
}

// PrefetchNeighbors loads, in the background, the current files that follow missed in directory, or all those of a small
// one. A program that reads the past has each file's permissions checked against them, which no mount's predictor sees.
func (t *Tree) PrefetchNeighbors(directory Node, missed version.Entry) {
	content := directory.Root.Content
	if content.Size <= 1 || t.IsPreloaded(0, missed.Identity) || t.neighbors.wasLoaded(missed.Identity) || !t.neighbors.limiter.Allow() {
		return
	}
	after := missed.Name
	if content.Size <= neighborCount {
		after = ""
	}
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), neighborTimeout)
		defer cancel()
		entries, _ := t.Versions.ListEntries(ctx, content, after, neighborCount) // The call that needs a node reports the failure.
		entries = slices.DeleteFunc(entries, func(entry version.Entry) bool {
			return entry.Kind != missed.Kind || entry == missed || t.neighbors.wasLoaded(entry.Identity)
		})
		for _, entry := range entries {
			t.neighbors.loadTimes.Set(entry.Identity, time.Now())
		}
		_, _ = t.Preload(ctx, 0, getIdentities(entries))
	}()
}
