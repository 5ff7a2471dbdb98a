package blockslice

import (
	"math/bits"
)

// Outboard is the chaining value of each 16 KiB of a block. With it, cutting a slice reads and hashes only the
// groups that the slice touches.
type Outboard struct {
	blockSize int
	groups    [MaxBlockSize / groupSize]chainingValue
}

// NewOutboard hashes a block of at most MaxBlockSize. The block need not be verified.
func NewOutboard(block []byte) *Outboard {
	o := &Outboard{blockSize: len(block)}
	for offset := 0; offset < len(block); offset += groupSize {
		o.groups[offset/groupSize] = subtree{offset, min(groupSize, len(block)-offset)}.hashGroup(block[offset:])
	}
	return o
}

// Cut returns the answer to request, which is not whole, and whether it matches the hash. It calls readBytes once, for
// a range of the block that need not be verified. The result may alias those bytes.
func (o *Outboard) Cut(request Request, readBytes func(offset, length int) ([]byte, error)) (part Slice, isIntact bool) {
	if request.IsWhole() || request.BlockSize != o.blockSize {
		return Slice{}, false
	}
	leaves := request.getProvenLeaves()
	offset := bits.TrailingZeros64(uint64(leaves)) * LeafSize / groupSize * groupSize
	end := min((bits.Len64(uint64(leaves))*LeafSize+groupSize-1)/groupSize*groupSize, o.blockSize)
	data, err := readBytes(offset, end-offset)
	if err != nil {
		return Slice{}, false
	}
	groups := Slice{BlockSize: o.blockSize, Leaves: GetLeaves(offset, end-offset), Data: data}
	groups.Proof = o.appendProof(nil, subtree{size: o.blockSize}, groups.Leaves)
	part, hash := groups.cutAndHash(leaves)
	return part, hash == request.Hash
}

// appendProof appends the proof below t for leaves, which are whole groups.
func (o *Outboard) appendProof(proof []byte, t subtree, leaves LeafSet) []byte {
	switch t.getLeaves() & leaves {
	case 0:
		return appendChainingValue(proof, o.hashSubtree(t))
	case t.getLeaves():
		return proof
	}
	left, right := t.split()
	return o.appendProof(o.appendProof(proof, left, leaves), right, leaves)
}

func (o *Outboard) hashSubtree(t subtree) chainingValue {
	if t.size <= groupSize {
		return o.groups[t.offset/groupSize]
	}
	left, right := t.split()
	return hashParent(o.hashSubtree(left), o.hashSubtree(right), 0)
}
