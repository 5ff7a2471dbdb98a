package id

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"lukechampine.com/blake3/guts"
)

// NonceSize is the length of the nonce that FindNonce varies.
const NonceSize = 4

// FindNonce returns the lowest nonce from 1 to maxNonce with which isAccepted accepts the first 32 bits of the hash of block, or
// zero. The nonce replaces the end of block, in little-endian order. The length of block must be a positive multiple of NonceSize.
//
// An attempt compresses only the last 64 bytes and their ancestors in the hash tree.
func FindNonce(block []byte, maxNonce uint32, isAccepted func(hashPrefix uint32) bool) uint32 {
	var leftSiblings [][8]uint32
	offset := 0
	for len(block)-offset > guts.ChunkSize {
		leftSize := 1 << (bits.Len(uint(len(block)-offset-1)) - 1)
		leftSiblings = append(leftSiblings, guts.ChainingValue(hashSubtree(block[offset:offset+leftSize], offset)))
		offset += leftSize
	}
	lastChunk := guts.CompressSlice(block[offset:], &guts.IV, uint64(offset/guts.ChunkSize), 0)
	for nonce := uint32(1); nonce <= maxNonce; nonce++ {
		node := lastChunk
		node.Block[node.BlockLen/NonceSize-1] = nonce
		for _, sibling := range slices.Backward(leftSiblings) {
			node = guts.ParentNode(sibling, guts.ChainingValue(node), &guts.IV, 0)
		}
		node.Flags |= guts.FlagRoot
		if isAccepted(bits.ReverseBytes32(guts.CompressNode(node)[0])) {
			return nonce
		}
	}
	return 0
}

// AppendNonce pads block with zeros to a multiple of NonceSize, and appends nonce.
func AppendNonce(block []byte, nonce uint32) []byte {
	return binary.LittleEndian.AppendUint32(append(block, make([]byte, -len(block)&(NonceSize-1))...), nonce)
}
