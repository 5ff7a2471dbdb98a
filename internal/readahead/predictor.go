// Package readahead predicts what the programs on one mount read next: the rest of a file that they read in order, the
// starts of the files beside it, and the rest of a subtree whose files they read whole. It only proposes ranges, with their
// distance from the reader. The scheduler in package swarm decides when they are fetched.
// journal/readahead.md has the measurements.
package readahead

import (
	"context"
	"path"
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

const (
	// A task ends when it has read nothing for one to two taskIdleTimeouts.
	taskIdleTimeout = 5 * time.Second
	// maxFileCount bounds the files of all tasks. Every task then begins anew.
	maxFileCount = 1 << 17
)

// Source is the tree that a Predictor loads.
type Source interface {
	// Preload is tree.Tree.Preload.
	Preload(ctx context.Context, index id.CommitIndex, identities []id.Identity) ([]tree.Node, error)
	// ListEntries and PrefetchLaterRange are those of version.Store.
	ListEntries(ctx context.Context, directory version.Content, after string, limit int) ([]version.Entry, error)
	PrefetchLaterRange(ctx context.Context, file version.Content, offset, length, bytesAhead int64) error
}

// NewSource returns the Source that reads t.
func NewSource(t *tree.Tree) Source {
	return struct {
		*tree.Tree
		*version.Store
	}{t, t.Versions}
}

// Location is where a program has found a file.
type Location struct {
	Index id.CommitIndex // zero in the current tree
	// Positions has the file's entry, and then that of each directory above it.
	Positions []tree.ListingPosition
}

// Read is one request of the kernel.
type Read struct {
	File           tree.Node
	Offset, Length int64
}

// Predictor is safe for concurrent use.
type Predictor struct {
	lifetime context.Context
	source   Source
	// maxAheadBytes bounds what a task's walk has proposed and the task has not reached.
	maxAheadBytes int64

	mu    sync.Mutex
	tasks map[uint32]*task
	files map[id.Identity]*file
}

// New returns a Predictor whose proposals fit into a cache of cacheBytes.
func New(lifetime context.Context, source Source, cacheBytes int64) *Predictor {
	return &Predictor{
		lifetime: lifetime, source: source, maxAheadBytes: min(cacheBytes/8, maxWalkWindow),
		tasks: map[uint32]*task{}, files: map[id.Identity]*file{},
	}
}

// task is the reads of one process group. Predictor.mu guards it.
type task struct {
	id                uint32
	isActive, isEnded bool
	readBytes         int64
	// inlineBytes is the part of readBytes in files whose roots have their content.
	inlineBytes int64
	// streamBytes is what its streams have proposed and it has not read.
	streamBytes int64
	files       []id.Identity
	walk
	firstBlocks
}

// file is one that a task has read, or that its walk has proposed. Predictor.mu guards it.
type file struct {
	task      *task
	size      int64
	class     class
	isOpened  bool
	readBytes int64
	streams   []stream
	proposal
}

// class groups files that a program probably reads in the same way.
type class struct {
	suffix  string
	isLarge bool
}

func getClass(name string, size int64) class { return class{path.Ext(name), size > minSequentialBytes} }

// RecordRead never waits for another peer. It calls locate, which returns the reader's process group, for a file's first read.
func (p *Predictor) RecordRead(read Read, locate func() (taskID uint32, _ Location)) {
	size := read.File.Root.Content.Size
	if read.Length = min(read.Length, size-read.Offset); read.Length <= 0 {
		return
	}
	p.mu.Lock()
	f := p.files[read.File.Identity]
	if f == nil || !f.isOpened {
		p.mu.Unlock()
		taskID, location := locate()
		p.mu.Lock()
		f = p.openFileLocked(read.File.Identity, size, taskID, location)
	}
	t := f.task
	f.size, f.readBytes, t.readBytes, t.isActive = size, f.readBytes+read.Length, t.readBytes+read.Length, true
	ranges := f.advanceStream(read.Offset, read.Length, p.maxAheadBytes/2)
	if size <= version.MaxInlineSize {
		t.inlineBytes += read.Length
	}
	score := t.scores[f.class]
	t.recordRead(f, read)
	proposals := p.advanceFirstBlocksLocked(f, read, t.scores[f.class] != score)
	p.resumeWalkLocked(t)
	p.mu.Unlock()
	for _, r := range ranges {
		if r.start < r.end {
			proposals = append(proposals, proposedRange{read.File.Root.Content, r, max(r.start-read.Offset-read.Length, 0)})
		}
	}
	p.sendProposals(proposals)
}

// sendProposals ignores failures, which the read that needs a block reports.
func (p *Predictor) sendProposals(proposals []proposedRange) {
	for _, next := range proposals {
		_ = p.source.PrefetchLaterRange(p.lifetime, next.content, next.start, next.end-next.start, next.bytesAhead)
	}
}

// ListedFile is a file that an earlier task has read.
type ListedFile struct {
	Name    string
	Node    tree.Node
	IsWhole bool
	// HasRanges is set if the caller fetches the parts that were read. Of a file with neither flag, the start is proposed.
	HasRanges bool
}

// ListFiles adds files to those that a task is expected to read, in this order.
func (p *Predictor) ListFiles(taskID uint32, files []ListedFile) {
	p.mu.Lock()
	t := p.findTaskLocked(taskID)
	if t.isListed == nil {
		t.isListed = map[id.Identity]bool{}
	}
	for _, listed := range files {
		if len(t.isListed) >= maxFileCount {
			break
		}
		t.isListed[listed.Node.Identity] = true
		switch size := listed.Node.Root.Content.Size; {
		case listed.HasRanges:
			t.scores[getClass(listed.Name, size)] -= size
		case !listed.IsWhole:
			t.candidates = appendCandidate(t.candidates, listed.Name, listed.Node)
		case len(t.listed.pending) < maxFileCount:
			entry := version.Entry{Name: listed.Name, Identity: listed.Node.Identity}
			t.listed.pending = append(t.listed.pending, pendingEntry{Entry: entry, node: listed.Node})
		}
	}
	t.resumeBytes = 0
	p.resumeWalkLocked(t)
	proposals := p.takeCandidatesLocked(t, nil)
	p.mu.Unlock()
	p.sendProposals(proposals)
}

func (p *Predictor) openFileLocked(identity id.Identity, size int64, taskID uint32, location Location) *file {
	if len(p.files) >= maxFileCount {
		for _, t := range p.tasks {
			p.endTaskLocked(t)
		}
	}
	f := p.files[identity]
	if f == nil {
		f = p.addFileLocked(p.findTaskLocked(taskID), identity, size)
	}
	if !f.isOpened && len(location.Positions) > 0 {
		f.class = getClass(location.Positions[0].Name, size)
		f.task.recordOpen(f, identity, location)
	}
	f.isOpened = true
	return f
}

func (p *Predictor) findTaskLocked(taskID uint32) *task {
	if p.tasks[taskID] == nil {
		p.tasks[taskID] = &task{id: taskID, walk: newWalk(), firstBlocks: newFirstBlocks()}
		go p.endTaskWhenIdle(p.tasks[taskID])
	}
	return p.tasks[taskID]
}

func (p *Predictor) addFileLocked(t *task, identity id.Identity, size int64) *file {
	f := &file{task: t, size: size}
	p.files[identity], t.files = f, append(t.files, identity)
	return f
}

func (p *Predictor) endTaskWhenIdle(t *task) {
	for isActive := true; isActive; {
		isActive = goroutine.Sleep(p.lifetime, taskIdleTimeout)
		p.mu.Lock()
		if isActive, t.isActive = isActive && t.isActive, false; !isActive && !t.isEnded {
			p.endTaskLocked(t)
		}
		p.mu.Unlock()
	}
}

func (p *Predictor) endTaskLocked(t *task) {
	t.isEnded = true
	delete(p.tasks, t.id)
	for _, identity := range t.files {
		delete(p.files, identity)
	}
}
