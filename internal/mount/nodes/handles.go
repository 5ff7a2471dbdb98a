package nodes

import "sync"

// HandleTable numbers the open files or directories of a mount, from 1. The zero value is empty.
type HandleTable[Handle any] struct {
	mu      sync.Mutex
	lastID  uint64
	handles map[uint64]*Handle
}

// Add returns the ID of handle.
func (t *HandleTable[Handle]) Add(handle *Handle) uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.handles == nil {
		t.handles = make(map[uint64]*Handle)
	}
	t.lastID++
	t.handles[t.lastID] = handle
	return t.lastID
}

// Get returns the handle with handleID, or nil.
func (t *HandleTable[Handle]) Get(handleID uint64) *Handle {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.handles[handleID]
}

// Remove is Get, and forgets the handle.
func (t *HandleTable[Handle]) Remove(handleID uint64) *Handle {
	t.mu.Lock()
	defer t.mu.Unlock()
	defer delete(t.handles, handleID)
	return t.handles[handleID]
}

// IsEmpty reports whether no handle is open.
func (t *HandleTable[Handle]) IsEmpty() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(t.handles) == 0
}
