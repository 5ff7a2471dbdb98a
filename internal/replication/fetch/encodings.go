package fetch

import (
	"sync"

	"github.com/pumalo/pumalo/internal/id"
)

// These many encodings are kept. The compressed blocks take about 40 MiB and at most 112, and the chunk lists 4 MiB.
const compressedBlockCount, chunkListCount = 512, 4096

// encodingCache has one encoding of the blocks that this peer has last encoded or received so. Thus a block that passes
// through a crowd is encoded only by its holders.
type encodingCache struct {
	capacity int

	mu     sync.Mutex
	byHash map[id.Hash]func() []byte
	order  []id.Hash // oldest first
}

// getOrAdd calls produce unless it has the encoding of hash. Concurrent callers share one result.
func (c *encodingCache) getOrAdd(hash id.Hash, produce func() []byte) []byte {
	c.mu.Lock()
	getEncoding := c.byHash[hash]
	if getEncoding == nil {
		if getEncoding = sync.OnceValue(produce); c.byHash == nil {
			c.byHash = map[id.Hash]func() []byte{}
		}
		if c.byHash[hash], c.order = getEncoding, append(c.order, hash); len(c.order) > c.capacity {
			delete(c.byHash, c.order[0])
			c.order = c.order[1:]
		}
	}
	c.mu.Unlock()
	return getEncoding()
}

func (c *encodingCache) clear() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.byHash, c.order = nil, nil
}
