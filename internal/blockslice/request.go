package blockslice

import (
	"math/bits"

	"github.com/pumalo/pumalo/internal/id"
)

const (
	// LeafSize is the unit of a slice. It equals a page, so that a read through the kernel fetches no surplus.
	LeafSize = 4 << 10
	// MaxBlockSize is the size of the largest block that has slices. Larger ones are always transferred whole.
	MaxBlockSize = 64 * LeafSize
)

// LeafSet has bit i set for the leaf at offset i*LeafSize.
type LeafSet uint64

// GetLeaves returns the leaves that contain length bytes from offset, as far as they lie below MaxBlockSize.
func GetLeaves(offset, length int) LeafSet {
	return getLeavesBelow((offset+length+LeafSize-1)/LeafSize) &^ getLeavesBelow(offset/LeafSize)
}

func getLeavesBelow(leafIndex int) LeafSet { return 1<<leafIndex - 1 }

// Contains reports whether s has all leaves of other.
func (s LeafSet) Contains(other LeafSet) bool { return other&^s == 0 }

// countBytes returns the length of the leaves s of a block.
func (s LeafSet) countBytes(blockSize int) int {
	byteCount := bits.OnesCount64(uint64(s)) * LeafSize
	if s&GetLeaves(blockSize, 0) != 0 {
		byteCount -= LeafSize - blockSize%LeafSize
	}
	return byteCount
}

// Request names a block, or some of its leaves. A request with only Hash is for the whole block.
type Request struct {
	Hash id.Hash
	// BlockSize is the expected size. A block of another size is returned whole.
	BlockSize int
	Leaves    LeafSet
}

// NewWholeRequest returns the request for all of a block of unknown size.
func NewWholeRequest(hash id.Hash) Request { return Request{Hash: hash} }

// IsSliceable reports whether r names existing leaves of a block that has slices. Any other request is for the whole block.
func (r Request) IsSliceable() bool {
	return r.BlockSize > 0 && r.BlockSize <= MaxBlockSize && r.Leaves != 0 && GetLeaves(0, r.BlockSize).Contains(r.Leaves)
}

// IsWhole reports whether only the whole block answers r.
func (r Request) IsWhole() bool {
	return !r.IsSliceable() || r.getProvenLeaves() == GetLeaves(0, r.BlockSize)
}

// getProvenLeaves returns the leaves of the slice that answers r. A proof confirms the shape of the hash tree, which
// tells a size that is a power of two from any larger one. Other sizes are confirmed only by the last leaf.
func (r Request) getProvenLeaves() LeafSet {
	if r.BlockSize&(r.BlockSize-1) == 0 {
		return r.Leaves
	}
	return r.Leaves | GetLeaves(r.BlockSize-1, 1)
}

// CountBytes returns the length of the data that answers r, or 0 if the block's size is unknown.
func (r Request) CountBytes() int {
	if r.IsWhole() {
		return r.BlockSize
	}
	return r.getProvenLeaves().countBytes(r.BlockSize)
}
