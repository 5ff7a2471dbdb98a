package profile

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

const (
	// The first batch is small, so that the files which a task needs first do not wait for all roots.
	firstBatchFileCount = 32
	maxBatchFileCount   = 128
	prefetchTimeout     = 5 * time.Second
)

// prefetcher loads the accesses of one session. It ignores failures, which the call that needs the data reports.
type prefetcher struct {
	*Recorder
	index id.CommitIndex // zero for the current tree

	// sparse is guarded by Recorder.mu.
	sparse sparseState

	mu sync.Mutex
	// directories has the node that each directory's path was found to have, which may not exist.
	directories map[string]tree.Node
}

func (r *Recorder) newPrefetcher() *prefetcher {
	p := &prefetcher{Recorder: r, directories: map[string]tree.Node{}}
	if r.GetIndex != nil {
		p.index = r.GetIndex()
	}
	return p
}

// start loads accesses in the background, in concurrent batches.
func (p *prefetcher) start(accesses []Access) {
	if len(accesses) == 0 {
		return
	}
	p.service.prefetchedNames.Add(float64(len(accesses)))
	ctx, cancel := context.WithTimeout(p.service.lifetime, prefetchTimeout)
	var batches, directoryLoad sync.WaitGroup
	directoryLoad.Go(func() { p.loadDirectories(ctx, accesses) })
	for remaining, limit := accesses, firstBatchFileCount; len(remaining) > 0; limit = min(2*limit, maxBatchFileCount) {
		count := 0
		for fileCount := 0; count < len(remaining) && fileCount < limit; count++ {
			if isFile(remaining[count]) {
				fileCount++
			}
		}
		batch := slices.Clone(remaining[:count])
		batches.Go(func() { p.loadBatch(ctx, batch, directoryLoad.Wait) })
		remaining = remaining[count:]
	}
	go func() {
		defer cancel()
		batches.Wait()
	}()
}

func isFile(access Access) bool { return !access.Identity.IsZero() && !access.IsDirectory }

// loadDirectories resolves every directory that has one of accesses. Their recorded identities are loaded first and at
// once, so only a directory that has been replaced costs round trips for each level.
func (p *prefetcher) loadDirectories(ctx context.Context, accesses []Access) {
	var recorded []id.Identity
	unresolved := map[string]bool{}
	p.mu.Lock()
	for _, access := range accesses {
		path, _ := splitPath(access.Path)
		if access.IsDirectory {
			path, recorded = access.Path, append(recorded, access.Identity)
		}
		for _, isKnown := p.directories[path]; !isKnown && !unresolved[path]; _, isKnown = p.directories[path] {
			unresolved[path] = true
			path, _ = splitPath(path)
		}
	}
	p.mu.Unlock()
	if len(unresolved) == 0 {
		return
	}
	_, _ = p.service.Tree.Preload(ctx, p.index, recorded)
	for len(unresolved) > 0 && ctx.Err() == nil {
		var paths []string
		var identities []id.Identity
		for path := range unresolved {
			if parent, _ := splitPath(path); path == "" {
				paths, identities = append(paths, path), append(identities, id.RootIdentity)
			} else if !unresolved[parent] {
				paths, identities = append(paths, path), append(identities, p.findEntry(ctx, path).Identity)
			}
		}
		nodes := p.loadNodes(ctx, identities)
		p.mu.Lock()
		for index, path := range paths {
			p.directories[path] = nodes[index]
			delete(unresolved, path)
		}
		p.mu.Unlock()
	}
}

// findEntry returns the entry of path, whose directory has been resolved. Its identity is zero if there is none.
func (p *prefetcher) findEntry(ctx context.Context, path string) version.Entry {
	parentPath, name := splitPath(path)
	p.mu.Lock()
	parent := p.directories[parentPath]
	p.mu.Unlock()
	if !parent.IsDirectory() {
		return version.Entry{}
	}
	entry, _, _ := p.service.Tree.Versions.LookupEntry(ctx, parent.Root.Content, name)
	return entry
}

// loadNodes returns a node for each of identities. That of a zero identity, or after a failure, does not exist.
func (p *prefetcher) loadNodes(ctx context.Context, identities []id.Identity) []tree.Node {
	loaded, _ := p.service.Tree.Preload(ctx, p.index, slices.DeleteFunc(slices.Clone(identities), id.Identity.IsZero))
	nodes := make([]tree.Node, len(identities))
	for index, identity := range identities {
		if !identity.IsZero() && len(loaded) > 0 {
			nodes[index], loaded = loaded[0], loaded[1:]
		}
	}
	return nodes
}

// loadBatch loads the recorded files at once, and then those whose names turn out to have other identities.
func (p *prefetcher) loadBatch(ctx context.Context, batch []Access, waitForDirectories func()) {
	identities, replacements := make([]id.Identity, len(batch)), make([]id.Identity, len(batch))
	for index, access := range batch {
		if isFile(access) {
			identities[index] = access.Identity
		}
	}
	recorded := p.loadNodes(ctx, identities)
	for index, node := range recorded {
		p.loadRanges(ctx, node, batch[index])
	}
	waitForDirectories()
	for index := range batch {
		access := &batch[index]
		if entry := p.findEntry(ctx, access.Path); entry.Identity != access.Identity {
			if access.Identity, access.IsDirectory = entry.Identity, entry.Kind == version.KindDirectory; isFile(*access) {
				replacements[index] = entry.Identity
			}
		}
	}
	for index, node := range p.loadNodes(ctx, replacements) {
		// A file of another size has another layout.
		if previous := recorded[index]; node.Exists() && (!previous.Exists() || previous.Root.Content.Size != node.Root.Content.Size) {
			batch[index].Ranges = nil
			p.service.Tree.PrefetchFirstBlock(ctx, node)
		}
		p.loadRanges(ctx, node, batch[index])
	}
	if p.OnPrefetch != nil && ctx.Err() == nil {
		p.OnPrefetch(batch)
	}
}

func (p *prefetcher) loadRanges(ctx context.Context, node tree.Node, access Access) {
	if !node.Exists() || node.Root.Kind != version.KindFile {
		return
	}
	for _, r := range access.Ranges {
		_ = p.service.Tree.Versions.PrefetchRange(ctx, node.Root.Content, r.Offset, r.Length)
	}
	p.service.prefetchedBytes.Add(float64(access.countBytes()))
	if len(access.Ranges) > 0 && access.countBytes() < node.Root.Content.Size {
		p.addSparseFile(node, access.Ranges)
	}
}
