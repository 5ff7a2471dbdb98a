package blockcache

import (
	"sync"

	"github.com/pumalo/pumalo/internal/blockslice"
	"github.com/pumalo/pumalo/internal/id"
)

const (
	// maxDeliveredKeyCount keys cover 8 GiB of blocks. A deliveredSet has one to two times as many.
	maxDeliveredKeyCount = 1 << 15
	// maxRereadCount reads of delivered blocks show that the kernel does not keep them. A few occur anyway.
	maxRereadCount = 16
)

// deliveredSet has the large blocks that the kernel's page cache probably has. The zero value is empty.
type deliveredSet struct {
	mu                sync.Mutex
	current, previous map[key]struct{}
	rereadCount       int
}

func (s *deliveredSet) add(hash id.Hash) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.current == nil || len(s.current) >= maxDeliveredKeyCount {
		s.current, s.previous = map[key]struct{}{}, s.current
	}
	s.current[getKey(hash)] = struct{}{}
}

func (s *deliveredSet) containsLocked(hash id.Hash) bool {
	_, isCurrent := s.current[getKey(hash)]
	_, isPrevious := s.previous[getKey(hash)]
	return isCurrent || isPrevious
}

// MarkDelivered records that the kernel's page cache now has the leaves of request. Once it has all of a large block that is
// also on the local disk, the block stays in memory only briefly. isStored tells whether the block store has it.
func (c *Cache) MarkDelivered(request blockslice.Request, isStored func(id.Hash) bool) {
	if request.BlockSize <= smallBlockLimit {
		return
	}
	if entry := c.memory.peek(request.Hash); entry != nil && entry.addDeliveredLeaves(request.Leaves) &&
		(c.disk.contains(request.Hash) || isStored(request.Hash)) {
		c.delivered.add(request.Hash)
		c.memory.moveToDelivered(entry)
	}
}

// IsInPageCache reports whether the kernel probably still has a block, so that reading it ahead from the disk would be waste.
func (c *Cache) IsInPageCache(hash id.Hash) bool {
	c.delivered.mu.Lock()
	defer c.delivered.mu.Unlock()
	return c.delivered.containsLocked(hash)
}

// RecordMemoryMiss records that a program waits for a block. Once IsInPageCache was wrong about maxRereadCount of those,
// it is false for all.
func (c *Cache) RecordMemoryMiss(hash id.Hash) {
	s := &c.delivered
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.containsLocked(hash) {
		return
	}
	if s.rereadCount++; s.rereadCount == maxRereadCount {
		s.current, s.previous, s.rereadCount = nil, nil, 0
	}
}
