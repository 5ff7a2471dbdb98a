// Package blockslice cuts parts out of blocks, and verifies them against the hashes of the whole blocks.
//
// BLAKE3 hashes a binary tree. A slice is some leaves of that tree, with a proof: the chaining value of each largest
// subtree that has none of them, from left to right. Slices can be merged, and cut further, without the rest of the
// block. journal/verified-slices.md has the alternatives.
package blockslice

import (
	"encoding/binary"
	"math/bits"

	"github.com/pumalo/pumalo/internal/blockbuffer"
	"github.com/pumalo/pumalo/internal/id"
)

// Slice is a whole block, or some leaves of one. Its bytes are shared and immutable. The zero value is an empty block.
type Slice struct {
	BlockSize int
	Leaves    LeafSet
	Data      []byte // the leaves, concatenated
	Proof     []byte // empty for a whole block
	// Buffer has the memory of Data and Proof, if that is pooled. They are then valid only while the user has a reference.
	Buffer *blockbuffer.Buffer
}

// NewWhole returns the slice that is all of block.
func NewWhole(block []byte) Slice {
	return Slice{BlockSize: len(block), Leaves: GetLeaves(0, len(block)), Data: block}
}

// InBuffer returns s, whose memory is that of buffer.
func (s Slice) InBuffer(buffer *blockbuffer.Buffer) Slice {
	s.Buffer = buffer
	return s
}

// IsWhole reports whether Data is the whole block.
func (s Slice) IsWhole() bool { return len(s.Proof) == 0 }

// Answers reports whether s, a slice of the requested block, has all that request asks for.
func (s Slice) Answers(request Request) bool {
	return s.IsWhole() || request.IsSliceable() && s.BlockSize == request.BlockSize && s.Leaves.Contains(request.Leaves)
}

// GetBytes returns length bytes from offset in the block. s must have their leaves.
func (s Slice) GetBytes(offset, length int) []byte {
	if !s.IsWhole() {
		offset = bits.OnesCount64(uint64(s.Leaves&getLeavesBelow(offset/LeafSize)))*LeafSize + offset%LeafSize
	}
	return s.Data[offset : offset+length]
}

// GetEncodedSize returns the bytes that s takes in a message.
func (s Slice) GetEncodedSize() int { return len(s.Data) + len(s.Proof) }

// Clone returns a copy of s that shares no memory with it.
func (s Slice) Clone() Slice {
	joined := append(append(make([]byte, 0, s.GetEncodedSize()), s.Data...), s.Proof...)
	s.Data, s.Proof, s.Buffer = joined[:len(s.Data)], joined[len(s.Data):], nil
	return s
}

// NewAnswer returns the unverified slice that a peer has sent for request. Without a proof it is a whole block.
func NewAnswer(request Request, data, proof []byte) Slice {
	if len(proof) == 0 {
		return NewWhole(data)
	}
	return Slice{BlockSize: request.BlockSize, Leaves: request.getProvenLeaves(), Data: data, Proof: proof}
}

// Verify reports whether s is part of the block named hash. Only a verified slice may be read, cut or merged.
func (s Slice) Verify(hash id.Hash) bool {
	if s.IsWhole() {
		return s.BlockSize == len(s.Data) && id.HashBlock(s.Data) == hash
	}
	request, root := Request{BlockSize: s.BlockSize, Leaves: s.Leaves}, subtree{size: s.BlockSize}
	if request.IsWhole() || request.getProvenLeaves() != s.Leaves ||
		len(s.Data) != request.CountBytes() || len(s.Proof) != root.countProofValues(s.Leaves)*chainingValueSize {
		return false
	}
	return (&treeWalker{Slice: s}).hashRoot() == hash
}

// Cut returns the answer to request from s, which must have it. It hashes all of s, so a whole block is cut faster by
// its Outboard.
func (s Slice) Cut(request Request) Slice {
	if request.IsWhole() || request.BlockSize != s.BlockSize || request.getProvenLeaves() == s.Leaves {
		return s
	}
	part, _ := s.cutAndHash(request.getProvenLeaves())
	return part
}

// cutAndHash returns a proper subset of the block's leaves, and the hash that s implies.
func (s Slice) cutAndHash(leaves LeafSet) (part Slice, hash id.Hash) {
	walker := treeWalker{Slice: s, cutLeaves: leaves}
	hash = walker.hashRoot()
	return Slice{BlockSize: s.BlockSize, Leaves: leaves, Data: joinLeaves(leaves, s, s), Proof: walker.cutProof}, hash
}

// Merge returns the union of two slices of one block.
func Merge(a, b Slice) Slice {
	switch {
	case b.IsWhole():
		return b
	case a.IsWhole() || a.BlockSize == b.BlockSize && a.Leaves.Contains(b.Leaves):
		return a
	case a.BlockSize != b.BlockSize || b.Leaves.Contains(a.Leaves):
		return b
	}
	merger := proofMerger{slices: [2]Slice{a, b}}
	merger.visit(subtree{size: a.BlockSize}, [2]bool{true, true})
	return Slice{BlockSize: a.BlockSize, Leaves: a.Leaves | b.Leaves, Data: joinLeaves(a.Leaves|b.Leaves, a, b), Proof: merger.proof}
}

// joinLeaves concatenates leaves, each of which is in a or b. It copies nothing if they are one run in a.
func joinLeaves(leaves LeafSet, a, b Slice) []byte {
	byteCount, firstIndex := leaves.countBytes(a.BlockSize), bits.TrailingZeros64(uint64(leaves))
	if a.Leaves.Contains(leaves) && leaves == GetLeaves(firstIndex*LeafSize, byteCount) {
		return a.GetBytes(firstIndex*LeafSize, byteCount)
	}
	data := make([]byte, 0, byteCount)
	for ; leaves != 0; leaves &= leaves - 1 {
		source, offset := a, bits.TrailingZeros64(uint64(leaves))*LeafSize
		if !a.Leaves.Contains(leaves & -leaves) {
			source = b
		}
		data = append(data, source.GetBytes(offset, min(LeafSize, a.BlockSize-offset))...)
	}
	return data
}

const encodedHeaderSize = 12

// Encode returns the stored form of a slice that is not whole: block size (4) | leaves (8) | data | proof.
func (s Slice) Encode() []byte {
	encoded := make([]byte, 0, encodedHeaderSize+s.GetEncodedSize())
	encoded = binary.LittleEndian.AppendUint32(encoded, uint32(s.BlockSize))
	encoded = binary.LittleEndian.AppendUint64(encoded, uint64(s.Leaves))
	return append(append(encoded, s.Data...), s.Proof...)
}

// Decode reverses Encode, and verifies the slice against hash. The result aliases encoded.
func Decode(hash id.Hash, encoded []byte) (s Slice, isValid bool) {
	if len(encoded) < encodedHeaderSize {
		return Slice{}, false
	}
	request := Request{BlockSize: int(binary.LittleEndian.Uint32(encoded)), Leaves: LeafSet(binary.LittleEndian.Uint64(encoded[4:]))}
	body, dataSize := encoded[encodedHeaderSize:], request.CountBytes()
	if request.IsWhole() || dataSize >= len(body) {
		return Slice{}, false
	}
	s = Slice{BlockSize: request.BlockSize, Leaves: request.Leaves, Data: body[:dataSize], Proof: body[dataSize:]}
	return s, s.Verify(hash)
}
