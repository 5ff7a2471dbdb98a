package fetch

import (
	"sync/atomic"

	"github.com/pumalo/pumalo/internal/blockbuffer"
	"github.com/pumalo/pumalo/internal/blockslice"
	"github.com/pumalo/pumalo/internal/blockstore"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/replication/bucket"
)

// outboardSlotCount outboards take 10 MB, and cover 4 GiB of blocks.
const outboardSlotCount = 1 << 14

// sliceCutter cuts slices out of this peer's blocks. It keeps the outboards of recent blocks, so that only the first
// slice of a block reads and hashes all of it. A block takes over the slot of another.
type sliceCutter struct {
	store     *blockstore.Store
	outboards [outboardSlotCount]atomic.Pointer[namedOutboard]
}

type namedOutboard struct {
	hash id.Hash
	*blockslice.Outboard
}

// cutFromMemory returns the answer to request from cached, which has it.
func (c *sliceCutter) cutFromMemory(cached blockslice.Slice, request blockslice.Request) blockslice.Slice {
	if cached.IsWhole() && cached.BlockSize == request.BlockSize {
		if part, isIntact := c.cutBlock(request, newBlockReader(cached.Data)); isIntact {
			return part
		}
	}
	return cached.Cut(request)
}

// readFromStore returns the verified answer to request, if the store has an intact copy. It is valid for the duration of scope.
func (c *sliceCutter) readFromStore(request blockslice.Request, scope *blockbuffer.Scope) (blockslice.Slice, bool) {
	entry, isStored := c.store.Stat(request.Hash)
	if !isStored {
		return blockslice.Slice{}, false
	}
	if !request.IsWhole() && int(entry.Size) == request.BlockSize {
		var readScope blockbuffer.Scope
		defer readScope.Close()
		part, isIntact := c.cutBlock(request, func(offset, length int) ([]byte, error) {
			data, _ := readScope.Allocate(length)
			return data, c.store.ReadUnverified(request.Hash, data, offset)
		})
		if isIntact {
			return part.Clone(), true
		}
	}
	data, buffer, err := c.store.Borrow(request.Hash, scope) // It quarantines a corrupt block.
	return blockslice.NewWhole(data).InBuffer(buffer), err == nil
}

// cutBlock is blockslice.Outboard.Cut, for a block of the requested size.
func (c *sliceCutter) cutBlock(request blockslice.Request, readBytes func(offset, length int) ([]byte, error)) (part blockslice.Slice, isIntact bool) {
	if request.IsWhole() {
		return part, false
	}
	slot := &c.outboards[bucket.GetFingerprint(request.Hash)%outboardSlotCount]
	if cached := slot.Load(); cached != nil && cached.hash == request.Hash {
		return cached.Cut(request, readBytes)
	}
	block, err := readBytes(0, request.BlockSize)
	if err != nil {
		return part, false
	}
	outboard := blockslice.NewOutboard(block)
	if part, isIntact = outboard.Cut(request, newBlockReader(block)); isIntact {
		slot.Store(&namedOutboard{request.Hash, outboard})
	}
	return part, isIntact
}

func newBlockReader(block []byte) func(offset, length int) ([]byte, error) {
	return func(offset, length int) ([]byte, error) { return block[offset : offset+length], nil }
}
