package mount

import "sync"

// handleTable numbers the open files or directories of a mount, from 1. The zero value is empty.
type handleTable[Handle any] struct {
	mu      sync.Mutex
	lastID  uint64
	handles map[uint64]*Handle
}

func (t *handleTable[Handle]) add(handle *Handle) uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.handles == nil {
		t.handles = make(map[uint64]*Handle)
	}
	t.lastID++
	t.handles[t.lastID] = handle
	return t.lastID
}

func (t *handleTable[Handle]) get(handleID uint64) *Handle {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.handles[handleID]
}

func (t *handleTable[Handle]) remove(handleID uint64) *Handle {
	t.mu.Lock()
	defer t.mu.Unlock()
	defer delete(t.handles, handleID)
	return t.handles[handleID]
}

func (t *handleTable[Handle]) isEmpty() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(t.handles) == 0
}
