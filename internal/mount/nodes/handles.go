package nodes

import "sync/atomic"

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

// Get returns the handle with handleID, or nil.
func (t *HandleTable[Handle]) Get(handleID uint64) *Handle { return t.handles.get(handleID) }

// Remove is Get, and forgets the handle.
func (t *HandleTable[Handle]) Remove(handleID uint64) *Handle { return t.handles.remove(handleID) }

// IsEmpty reports whether no handle was open throughout the call.
func (t *HandleTable[Handle]) IsEmpty() bool {
	for range t.handles.iterateValues() {
		return false
	}
	return true
}
