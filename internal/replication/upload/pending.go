package upload

import (
	"sync"

	"github.com/pumalo/pumalo/internal/id"
)

// PendingBlocks has the data of the blocks in flight, for local readers.
type PendingBlocks struct {
	mu     sync.Mutex
	blocks map[id.Hash]pendingBlock
}

type pendingBlock struct {
	data        []byte
	uploadCount int
}

func (b *PendingBlocks) addBlock(hash id.Hash, data []byte) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.blocks == nil {
		b.blocks = map[id.Hash]pendingBlock{}
	}
	b.blocks[hash] = pendingBlock{data, b.blocks[hash].uploadCount + 1}
}

func (b *PendingBlocks) removeBlock(hash id.Hash) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if block := b.blocks[hash]; block.uploadCount > 1 {
		b.blocks[hash] = pendingBlock{block.data, block.uploadCount - 1}
	} else {
		delete(b.blocks, hash)
	}
}

// GetBlock returns the data of a block that is in flight.
func (b *PendingBlocks) GetBlock(hash id.Hash) ([]byte, bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	block, isPresent := b.blocks[hash]
	return block.data, isPresent
}
