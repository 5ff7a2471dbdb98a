package taskstats

import (
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/id"
)

// BlockRead is the use of one block by a Call.
type BlockRead struct {
	Hash id.Hash
	// ContentBytes is the size of the requested part of a block of file content, and zero for metadata.
	ContentBytes int
	// IsAwaited is set unless the block was in memory.
	IsAwaited bool
}

// Call is one request of the kernel that is being recorded. It is safe for concurrent use.
type Call struct {
	recordings []*Recording
	isFill     bool

	mu        sync.Mutex
	blocks    []BlockRead
	readBytes int64
}

// AddBlock notes a block that the call has used.
func (c *Call) AddBlock(block BlockRead) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.blocks = append(c.blocks, block)
}

// AddReadBytes counts the bytes of the reply to a read. c may be nil.
func (c *Call) AddReadBytes(byteCount int) {
	if c == nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.readBytes += int64(byteCount)
}

// Finish adds the call to its recordings. path is from the tree's root.
func (c *Call) Finish(operation, path string, duration time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, recording := range c.recordings {
		recording.addCall(c, operation, path, duration)
	}
}
