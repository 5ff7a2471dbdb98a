// Package readahead predicts what the programs on one mount use next: the rest of a file that they read in order, the files
// that a load profile lists, and the other files of the subtree that they work in. It loads pointers and roots, and proposes
// byte ranges with their distance from the reader, under one budget for each task. That only fills caches: every answer is
// still confirmed as usual. journal/readahead.md has the measurements.
package readahead

import (
	"cmp"
	"context"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/pumalo/pumalo/internal/boundedcache"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// maxTaskCount bounds the tasks that are followed at once. Further ones get no predictions.
const maxTaskCount = 1024

// A READ does not wait while ranges are proposed that are at least minDistantBytes ahead of it (journal/lone-reader.md).
const minDistantBytes = 2 << 20

// Source is the tree that a Predictor loads.
type Source interface {
	// Preload and IsPreloaded are those of tree.Tree.
	Preload(ctx context.Context, index id.CommitIndex, identities []id.Identity) ([]tree.Node, error)
	IsPreloaded(index id.CommitIndex, identity id.Identity) bool
	// ListEntries and PrefetchRange are those of version.Store.
	ListEntries(ctx context.Context, directory version.Content, after string, limit int) ([]version.Entry, error)
	PrefetchRange(ctx context.Context, file version.Content, offset, length, bytesAhead int64) (isLocal bool)
}

// NewSource returns the Source that reads t.
func NewSource(t *tree.Tree) Source {
	return struct {
		*tree.Tree
		*version.Store
	}{t, t.Versions}
}

// TaskKey names the calls that are predicted together: those of one process group in one tree.
type TaskKey struct {
	GroupID uint32
	Index   id.CommitIndex // zero for the current tree
}

// Position is one entry of a directory.
type Position struct {
	Directory id.Identity
	Name      string
}

// Caller is the origin of one request of the kernel.
type Caller struct {
	TaskKey
	ThreadID uint32
}

// Locator returns the entry of the request's inode, and then that of each directory above it. It may be called after the request.
type Locator func() []Position

// Predictor is safe for concurrent use. None of its methods waits for another peer.
type Predictor struct {
	lifetime context.Context
	source   Source
	metrics  *metrics
	// maxAheadBytes bounds what a task has been proposed recently and has not read.
	maxAheadBytes int64
	backoffs      *boundedcache.Cache[id.Identity, backoff] // by directory

	mu    sync.RWMutex
	tasks map[TaskKey]*task
}

// New returns a Predictor whose proposals fit into a cache of cacheBytes. Zero stands for a large one. registerer may be nil.
func New(lifetime context.Context, source Source, cacheBytes int64, registerer prometheus.Registerer) *Predictor {
	return &Predictor{
		metrics:  newMetrics(registerer),
		lifetime: lifetime, source: source, maxAheadBytes: min(max(cmp.Or(cacheBytes/8, maxAheadBytes), initialAllowance), maxAheadBytes), tasks: map[TaskKey]*task{},
		backoffs: boundedcache.New[id.Identity, backoff](maxBackoffCount),
	}
}

// RecordLookup records that a program has found entry in directory. The entry of an unused name has no identity. isCached
// reports that the lookup needs no request. locate is that of the directory.
func (p *Predictor) RecordLookup(caller Caller, directory tree.Node, entry version.Entry, isCached bool, locate Locator) {
	update := func(t *task) { t.recordLookup(caller.ThreadID, t.enterDirectory(directory, locate), entry, isCached) }
	if isCached {
		p.postUpdate(caller.TaskKey, update)
	} else {
		p.metrics.missedLookups.Inc()
		p.updateTask(caller.TaskKey, update)
	}
}

// RecordListing records that a program starts to list directory.
func (p *Predictor) RecordListing(caller Caller, directory tree.Node, locate Locator) {
	p.updateTask(caller.TaskKey, func(t *task) { t.recordListing(t.enterDirectory(directory, locate)) })
}

// RecordRead records that the kernel reads a range of file, before that range is fetched.
func (p *Predictor) RecordRead(caller Caller, file tree.Node, requested Range, locate Locator) {
	if requested.Length = min(requested.Length, file.Root.Content.Size-requested.Offset); requested.Length <= 0 {
		return
	}
	var proposals []proposal
	t := p.updateTask(caller.TaskKey, func(t *task) { proposals = t.recordRead(caller.ThreadID, t.openFile(file, locate), requested) })
	if len(proposals) > 0 && proposals[0].bytesAhead >= minDistantBytes {
		go t.sendProposals(proposals)
	} else {
		t.sendProposals(proposals)
	}
}

// RecordOpen records that a program has opened a current file only for reading. It may have written that earlier.
func (p *Predictor) RecordOpen(caller Caller, file tree.Node) {
	p.postUpdate(caller.TaskKey, func(t *task) { t.recordOpen(file) })
}

// RecordWrite records that a program has opened file, in directory, for writing. Its lookup then predicts nothing.
func (p *Predictor) RecordWrite(caller Caller, directory, file id.Identity) {
	p.extendBackoff(directory)
	p.updateTask(caller.TaskKey, func(t *task) { t.recordWrite(file) })
}

// updateTask calls update with the task's lock and returns the task, or returns nil if there are too many.
func (p *Predictor) updateTask(key TaskKey, update func(*task)) *task {
	t := p.findTask(key)
	if t != nil {
		t.mu.Lock()
		t.updateAndUnlock(update)
	}
	return t
}

func (p *Predictor) findTask(key TaskKey) *task {
	p.mu.RLock()
	t := p.tasks[key]
	p.mu.RUnlock()
	if t != nil {
		return t
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if t = p.tasks[key]; t == nil && len(p.tasks) < maxTaskCount {
		t = newTask(p, key)
		p.tasks[key] = t
		go func() {
			t.runUntilIdle()
			p.mu.Lock()
			defer p.mu.Unlock()
			delete(p.tasks, key)
		}()
	}
	return t
}
