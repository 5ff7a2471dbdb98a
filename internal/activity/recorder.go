// Package activity finds the cluster's busiest paths and workstations.
//
// Nothing is recorded until someone measures. A measurement opens a window on every peer with one multicast, waits,
// and collects the counts with a second, so outside a window the file system pays one atomic load per operation.
package activity

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pumalo/pumalo/internal/activity/activitypb"
	"github.com/pumalo/pumalo/internal/overlay"
)

// Operation is a class of file system call.
type Operation uint8

// The operations. Their numbers are part of the wire protocol.
const (
	Lookup Operation = iota // a stat, listing or name lookup
	Open
	Read
	Write
	Change // a save or a change to a directory
	operationCount
)

const (
	// MaxDuration limits one window.
	MaxDuration = 20 * time.Second
	// MaxPathLimit limits the paths that one peer reports.
	MaxPathLimit = 100

	// maxWindowCount and maxPathCount bound the memory of a Recorder.
	maxWindowCount = 4
	maxPathCount   = 4096
	// collectionTimeout is how long after its end a window waits to be collected.
	collectionTimeout = 30 * time.Second

	startTopic   = "activity.start"
	collectTopic = "activity.collect"
)

// Overlay is the part of *overlay.Node that a Recorder uses.
type Overlay interface {
	HandleMulticast(topic string, handler overlay.MulticastHandler)
	MulticastToAll(ctx context.Context, topic string, payload []byte) (overlay.MulticastResult, error)
}

// Recorder counts one peer's operations while a window is open. It is safe for concurrent use.
type Recorder struct {
	overlay     Overlay
	isRecording atomic.Bool

	mu      sync.Mutex
	windows map[uint64]*window
}

type counts struct {
	operations              [operationCount]int64
	readBytes, writtenBytes int64
}

func (c *counts) add(operation Operation, byteCount int64) {
	c.operations[operation]++
	if operation == Read {
		c.readBytes += byteCount
	} else {
		c.writtenBytes += byteCount
	}
}

func (c *counts) getOperationCount() (sum int64) {
	for _, count := range c.operations {
		sum += count
	}
	return sum
}

func (c *counts) encode() *activitypb.Counts {
	return &activitypb.Counts{OperationCounts: c.operations[:], ReadBytes: c.readBytes, WrittenBytes: c.writtenBytes}
}

type window struct {
	start, end time.Time
	total      counts
	paths      map[string]*counts // nil once collected
	reply      []byte             // kept because a multicast may be delivered twice
}

// NewRecorder returns a Recorder that answers the measurements of every peer in the overlay.
func NewRecorder(node Overlay) *Recorder {
	r := &Recorder{overlay: node, windows: make(map[uint64]*window)}
	node.HandleMulticast(startTopic, r.handleStart)
	node.HandleMulticast(collectTopic, r.handleCollect)
	return r
}

// IsRecording reports whether Record has any effect, so that callers can skip building a path. r may be nil.
func (r *Recorder) IsRecording() bool { return r != nil && r.isRecording.Load() }

// Record counts one operation on a path from the tree's root. An empty path counts only toward the peer's total.
func (r *Recorder) Record(operation Operation, path string, byteCount int64) {
	if !r.IsRecording() {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	now, isAnyOpen := time.Now(), false
	for _, w := range r.windows {
		if now.Before(w.end) {
			isAnyOpen = true
			w.record(operation, path, byteCount)
		}
	}
	r.isRecording.Store(isAnyOpen)
}

func (w *window) record(operation Operation, path string, byteCount int64) {
	w.total.add(operation, byteCount)
	if path == "" {
		return
	}
	if w.paths[path] == nil {
		if len(w.paths) == maxPathCount {
			// Evicting the quieter half keeps the busy paths, and lets a path that becomes busy later enter.
			for _, evicted := range w.sortPaths()[maxPathCount/2:] {
				delete(w.paths, evicted)
			}
		}
		w.paths[path] = new(counts)
	}
	w.paths[path].add(operation, byteCount)
}

// sortPaths returns the busiest path first.
func (w *window) sortPaths() []string {
	return slices.SortedFunc(maps.Keys(w.paths), func(a, b string) int {
		return cmp.Or(cmp.Compare(w.paths[b].getOperationCount(), w.paths[a].getOperationCount()), cmp.Compare(a, b))
	})
}

func (r *Recorder) handleStart(_ context.Context, payload []byte) []byte {
	var request activitypb.Request
	if request.UnmarshalVT(payload) != nil {
		return nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	maps.DeleteFunc(r.windows, func(_ uint64, w *window) bool { return now.Sub(w.end) > collectionTimeout })
	if len(r.windows) >= maxWindowCount {
		// A collected window gives way to a new one.
		maps.DeleteFunc(r.windows, func(_ uint64, w *window) bool { return w.paths == nil })
	}
	if r.windows[request.WindowId] == nil && len(r.windows) < maxWindowCount {
		end := now.Add(min(time.Duration(request.DurationNanoseconds), MaxDuration))
		r.windows[request.WindowId] = &window{start: now, end: end, paths: make(map[string]*counts)}
		r.isRecording.Store(true)
	}
	return nil
}

func (r *Recorder) handleCollect(_ context.Context, payload []byte) []byte {
	var request activitypb.Request
	if request.UnmarshalVT(payload) != nil {
		return nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	w := r.windows[request.WindowId]
	if w == nil {
		return nil
	}
	if w.paths != nil {
		if now := time.Now(); now.Before(w.end) {
			w.end = now
		}
		reply := &activitypb.Reply{ElapsedNanoseconds: int64(w.end.Sub(w.start)), Total: w.total.encode()}
		paths := w.sortPaths()
		for _, path := range paths[:min(len(paths), int(min(request.PathLimit, MaxPathLimit)))] {
			reply.Paths = append(reply.Paths, &activitypb.PathCounts{Path: []byte(path), Counts: w.paths[path].encode()})
		}
		w.paths = nil
		w.reply, _ = reply.MarshalVT() // cannot fail
	}
	return w.reply
}
