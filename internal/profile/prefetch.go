package profile

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/readahead"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

const (
	// The first batch of a session is small, so that the files which a task needs first do not wait for all roots.
	firstBatchFileCount = 32
	maxBatchFileCount   = 512
	prefetchTimeout     = 5 * time.Second
)

// prefetcher loads the accesses of one session. It ignores failures, which the call that needs the data reports.
type prefetcher struct {
	*Recorder
	readahead.TaskKey
	// isOutdated is set once a directory is known to have been replaced. Files then wait until their names are resolved.
	isOutdated atomic.Bool
	// loadingBytes estimates what has been started and is not yet charged to the task.
	loadingBytes atomic.Int64
	// batchFileCount limits the next batch. Only the caller of start uses it.
	batchFileCount int
	// unlistedBatches are those whose files the predictor may not have yet. Only the caller of start uses it.
	unlistedBatches []*accessBatch

	mu sync.Mutex
	// directories has the node that each directory's path was found to have, which may not exist.
	directories map[string]tree.Node
}

// accessBatch is consecutive accesses of a profile that are loaded together.
type accessBatch struct {
	accesses []Access
	// listed ends once the predictor has their files.
	listed     context.Context
	markListed context.CancelFunc
}

func (r *Recorder) newPrefetcher(groupID uint32) *prefetcher {
	p := &prefetcher{Recorder: r, TaskKey: readahead.TaskKey{GroupID: groupID}, batchFileCount: firstBatchFileCount, directories: map[string]tree.Node{}}
	if r.GetIndex != nil {
		p.Index = r.GetIndex()
	}
	return p
}

// start loads accesses in the background, in concurrent batches. isEstablished reports that a task which has ended made them.
func (p *prefetcher) start(accesses []Access, isEstablished bool) {
	if len(accesses) == 0 {
		return
	}
	p.service.prefetchedNames.Add(float64(len(accesses)))
	ctx, cancel := context.WithTimeout(p.service.lifetime, prefetchTimeout)
	var batches, directoryLoad sync.WaitGroup
	directoryLoad.Go(func() { p.loadDirectories(ctx, accesses) })
	for remaining := accesses; len(remaining) > 0; p.batchFileCount = maxBatchFileCount {
		count := 0
		for fileCount := 0; count < len(remaining) && fileCount < p.batchFileCount; count++ {
			if isFile(remaining[count]) {
				fileCount++
			}
		}
		batch, predecessors := p.addBatch(ctx, slices.Clone(remaining[:count]))
		p.loadingBytes.Add(estimateBytes(batch.accesses...))
		batches.Go(func() { p.loadBatch(ctx, batch, predecessors, isEstablished, directoryLoad.Wait) })
		remaining = remaining[count:]
	}
	go func() {
		defer cancel()
		batches.Wait()
	}()
}

// addBatch also returns the batches that the predictor must get first. It gives its room to whole files in the order of their
// listing, so a large one that overtook the files before it would take theirs (journal/tiles.md).
func (p *prefetcher) addBatch(ctx context.Context, accesses []Access) (added *accessBatch, predecessors []*accessBatch) {
	p.unlistedBatches = slices.DeleteFunc(p.unlistedBatches, func(earlier *accessBatch) bool { return earlier.listed.Err() != nil })
	if slices.ContainsFunc(accesses, func(access Access) bool { return access.IsWhole }) {
		predecessors = slices.Clone(p.unlistedBatches)
	}
	added = &accessBatch{accesses: accesses}
	added.listed, added.markListed = context.WithCancel(ctx)
	p.unlistedBatches = append(p.unlistedBatches, added)
	return added, predecessors
}

func isFile(access Access) bool { return !access.Identity.IsZero() && !access.IsDirectory }

// estimateBytes returns what the task will probably be charged for accesses.
func estimateBytes(accesses ...Access) (byteCount int64) {
	for _, access := range accesses {
		if isFile(access) {
			byteCount += max(access.countBytes(), readahead.RootEstimateBytes)
		}
	}
	return byteCount
}

// getRoom returns the bytes that the task's budget has for further accesses.
func (p *prefetcher) getRoom() int64 { return p.Predictor.GetRoom(p.TaskKey) - p.loadingBytes.Load() }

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
	_, _ = p.service.Tree.Preload(ctx, p.Index, recorded)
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
	loaded, _ := p.service.Tree.Preload(ctx, p.Index, slices.DeleteFunc(slices.Clone(identities), id.Identity.IsZero))
	nodes := make([]tree.Node, len(identities))
	for index, identity := range identities {
		if !identity.IsZero() && len(loaded) > 0 {
			nodes[index], loaded = loaded[0], loaded[1:]
		}
	}
	return nodes
}

// loadBatch loads the recorded files at once, and then those whose names turn out to have other identities.
func (p *prefetcher) loadBatch(ctx context.Context, loaded *accessBatch, predecessors []*accessBatch, isEstablished bool, waitForDirectories func()) {
	batch := loaded.accesses
	identities, replacements, isOutdated := make([]id.Identity, len(batch)), make([]id.Identity, len(batch)), p.isOutdated.Load()
	defer p.loadingBytes.Add(-estimateBytes(batch...))
	for index, access := range batch {
		if isFile(access) {
			identities[index] = access.Identity
		}
	}
	recorded := p.loadNodes(ctx, identities)
	for _, predecessor := range predecessors {
		<-predecessor.listed.Done()
	}
	if !isOutdated {
		p.listFiles(batch, recorded, recorded, isEstablished)
		loaded.markListed()
	}
	waitForDirectories()
	for index := range batch {
		access := &batch[index]
		entry := p.findEntry(ctx, access.Path)
		isReplaced := entry.Identity != access.Identity
		if access.Identity, access.IsDirectory = entry.Identity, entry.Kind == version.KindDirectory; isFile(*access) && (isReplaced || isOutdated) {
			replacements[index] = entry.Identity
		}
	}
	p.listFiles(batch, p.loadNodes(ctx, replacements), recorded, isEstablished)
	loaded.markListed()
	if p.OnPrefetch != nil && ctx.Err() == nil {
		p.OnPrefetch(batch)
	}
}

// listFiles passes the files among nodes to the predictor. It drops the ranges of those whose layout differs from the recorded one.
func (p *prefetcher) listFiles(batch []Access, nodes, recorded []tree.Node, isEstablished bool) {
	var files []readahead.ListedFile
	for index, node := range nodes {
		if !node.Exists() || node.IsDirectory() {
			continue
		}
		access, previous := &batch[index], recorded[index]
		isResized := !previous.Exists() || previous.Root.Content.Size != node.Root.Content.Size
		if isResized {
			access.Ranges = nil
		}
		_, name := splitPath(access.Path)
		files = append(files, readahead.ListedFile{
			Name: name, Node: node, Ranges: mergeRanges(access.Ranges), IsWhole: access.IsWhole, IsLayoutUnknown: isResized,
			VaryingBytes: access.VaryingBytes, IsConfirmed: isEstablished && previous.Identity == node.Identity,
		})
		p.service.prefetchedBytes.Add(float64(access.countBytes()))
	}
	if len(files) > 0 {
		p.Predictor.ListFiles(p.TaskKey, files)
	}
}
