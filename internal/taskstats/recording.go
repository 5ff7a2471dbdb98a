package taskstats

import (
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/process"
)

const (
	// These bound the memory of a Recording.
	maxOriginCount, maxFileCount, maxProcessCount = 1 << 16, 1 << 14, 1 << 12
	// ancestryLifetime is how long the ancestry of a process ID is reused.
	ancestryLifetime = time.Second
	maxAncestorCount = 256
)

// Source is where a peer has found a block.
type Source struct {
	// Kind is one of the constants below, and PeerName is set for KindPeer.
	Kind, PeerName string
}

// The kinds of Source, as the report names them.
const (
	KindMemory    = "memory"
	KindDiskCache = "disk cache"
	KindStore     = "local store"
	KindPeer      = "peer"
	KindArchive   = "archive"
	// kindMetadata has the time of the calls other than reads that waited for no block.
	kindMetadata = "ring and cached metadata"
)

func (s Source) isRemote() bool { return s.Kind == KindPeer || s.Kind == KindArchive }

func (s Source) getName() string {
	if s.Kind == KindPeer {
		return s.Kind + " " + s.PeerName
	}
	return s.Kind
}

// origin describes the loads of one block during a recording.
type origin struct {
	// farthest differs from latest if a block from the network was read again from the local disk.
	farthest, latest Source
	sequenceNumber   uint64 // of the latest load
}

type ancestry struct {
	isDescendant bool
	readTime     time.Time
}

// Recording has the measurements of one task.
type Recording struct {
	uid, processID uint32

	mu                         sync.Mutex
	ancestries                 map[uint32]ancestry
	views                      map[any]bool
	origins                    map[id.Hash]origin
	loadCount                  uint64
	operations, files, sources rowTable
}

func newRecording(uid, processID uint32) *Recording {
	return &Recording{uid: uid, processID: processID, ancestries: map[uint32]ancestry{}, views: map[any]bool{},
		origins: map[id.Hash]origin{}, operations: rowTable{}, files: rowTable{}, sources: rowTable{}}
}

// admitCall reports whether processID belongs to the task, and if so notes its use of view.
func (r *Recording) admitCall(view any, processID uint32) bool {
	r.mu.Lock()
	known := r.ancestries[processID]
	r.mu.Unlock()
	if time.Since(known.readTime) > ancestryLifetime {
		known = ancestry{isDescendant(processID, r.processID), time.Now()}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.ancestries) >= maxProcessCount {
		clear(r.ancestries)
	}
	if r.ancestries[processID] = known; known.isDescendant {
		r.views[view] = true
	}
	return known.isDescendant
}

func isDescendant(processID, ancestorID uint32) bool {
	for depth := 0; depth < maxAncestorCount && processID != 0; depth++ {
		if processID == ancestorID {
			return true
		}
		status, _ := process.ReadStatus(processID) // A process that has ended has no parent.
		processID = status.ParentID
	}
	return false
}

func (r *Recording) hasUsedView(view any) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.views[view]
}

func (r *Recording) recordLoad(hash id.Hash, source Source) {
	r.mu.Lock()
	defer r.mu.Unlock()
	known := r.origins[hash]
	if source.isRemote() || !known.farthest.isRemote() {
		known.farthest = source
	}
	r.loadCount++
	known.latest, known.sequenceNumber = source, r.loadCount
	if len(r.origins) >= maxOriginCount {
		for other, o := range r.origins {
			if o.sequenceNumber+maxOriginCount/2 < r.loadCount {
				delete(r.origins, other)
			}
		}
	}
	r.origins[hash] = known
}

// addCall requires c.mu.
func (r *Recording) addCall(c *Call, operation, path string, duration time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.addBytesLocked(c)
	if c.isFill { // Its path may be another task's, and no task waits for it by itself.
		return
	}
	if len(r.files) >= maxFileCount {
		for _, evicted := range r.files.sortRows()[maxFileCount/2:] {
			delete(r.files, evicted.Name)
		}
	}
	row := Row{CallCount: 1, Duration: duration}
	r.sources.addRow(r.findLastSourceLocked(c, operation).getName(), row)
	row.ReadBytes = c.readBytes
	r.operations.addRow(operation, row)
	r.files.addRow(path, row)
}

// findLastSourceLocked returns the source of the last block to arrive of those for which c waited.
func (r *Recording) findLastSourceLocked(c *Call, operation string) Source {
	last := origin{latest: Source{Kind: kindMetadata}}
	if operation == "read" {
		last.latest.Kind = KindMemory
	}
	for _, block := range c.blocks {
		if o := r.origins[block.Hash]; block.IsAwaited && o.sequenceNumber > last.sequenceNumber {
			last = o
		}
	}
	return last.latest
}

// addBytesLocked divides the bytes of c among the sources of its content blocks, in proportion to their sizes.
func (r *Recording) addBytesLocked(c *Call) {
	remainingBytes, contentBytes := c.readBytes, int64(0)
	for _, block := range c.blocks {
		contentBytes += int64(block.ContentBytes)
	}
	for _, block := range c.blocks {
		if block.ContentBytes == 0 {
			continue
		}
		row := Row{ReadBytes: remainingBytes * int64(block.ContentBytes) / contentBytes}
		remainingBytes, contentBytes = remainingBytes-row.ReadBytes, contentBytes-int64(block.ContentBytes)
		o, wasLoaded := r.origins[block.Hash]
		if !wasLoaded {
			o.farthest.Kind = KindMemory
		}
		if c.isFill || wasLoaded && (!block.IsAwaited || o.latest != o.farthest) {
			row.AheadBytes = row.ReadBytes
		}
		r.sources.addRow(o.farthest.getName(), row)
	}
	if row := (Row{ReadBytes: remainingBytes}); remainingBytes > 0 { // a hole, or content inside the file's metadata
		if c.isFill {
			row.AheadBytes = remainingBytes
		}
		r.sources.addRow(r.findLastSourceLocked(c, "read").getName(), row)
	}
}
