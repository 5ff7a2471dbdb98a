package nodes

import (
	"sync/atomic"

	"github.com/pumalo/pumalo/internal/ring/lease"
)

// HandleTable numbers the open files or directories of a mount, from 1. The zero value is empty.
type HandleTable[Handle any] struct {
	lastID  atomic.Uint64
	handles shardedMap[Handle]
}

// Add returns the ID of handle.
func (t *HandleTable[Handle]) Add(handle *Handle) uint64 {
	handleID := t.lastID.Add(1)
	t.handles.set(handleID, handle)
	return handleID
}

// SkipEarlierIDs makes Add return no ID of an earlier process, which cannot have used one for each nanosecond since the boot.
// The kernel may still name a handle that the journal no longer has.
func (t *HandleTable[Handle]) SkipEarlierIDs() { t.lastID.Store(uint64(lease.ReadBootTime())) }

// Restore adds a handle of an earlier process.
func (t *HandleTable[Handle]) Restore(handleID uint64, handle *Handle) {
	t.handles.set(handleID, handle)
}

// Get returns the handle with handleID, or nil.
func (t *HandleTable[Handle]) Get(handleID uint64) *Handle { return t.handles.get(handleID) }

// Remove is Get, and forgets the handle.
func (t *HandleTable[Handle]) Remove(handleID uint64) *Handle { return t.handles.remove(handleID) }
