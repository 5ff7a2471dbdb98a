// Package delta rebuilds a block from other blocks that share content with it, wherever that content lies in them.
//
// The peer that has a block describes it by a list of content-defined chunks. The reader finds some of those in its Index,
// copies what matches around them, and asks for the remaining ranges. A fingerprint is only a hint: the caller must verify
// the result against the block's hash. journal/republish.md has the measurements and the alternatives.
package delta

import (
	"encoding/binary"

	chunkers "github.com/PlakarKorp/go-cdc-chunkers"
	"github.com/PlakarKorp/go-cdc-chunkers/chunkers/fastcdc"
	"github.com/cespare/xxhash/v2"

	"github.com/pumalo/pumalo/internal/blockslice"
	"github.com/pumalo/pumalo/internal/errkind"
)

const (
	// minBlockSize is the size below which a block arrives sooner than the answer to a second request.
	minBlockSize = 64 << 10
	chunkIDSize  = 8
)

// A peer with other chunk boundaries finds fewer matches, and no wrong ones.
var (
	chunkSizes = chunkers.ChunkerOpts{MinSize: 512, NormalSize: 2 << 10, MaxSize: 16 << 10}
	// chunker does not normalize sizes, so a search from any offset soon finds the same boundaries.
	chunker = func() (c fastcdc.FastCDC) {
		_ = c.Setup(&chunkSizes) // It fails only for a key.
		return c
	}()
)

// IsEligible reports whether a block of blockSize bytes is indexed and rebuilt.
func IsEligible(blockSize int) bool {
	return blockSize >= minBlockSize && blockSize <= blockslice.MaxBlockSize
}

// chunkID has 48 bits of a chunk's XXH64 above 16 bits of its size.
type chunkID uint64

func newChunkID(chunk []byte) chunkID { return chunkID(xxhash.Sum64(chunk)<<16 | uint64(len(chunk))) }

func (c chunkID) getSize() int { return int(uint16(c)) }

// cutChunk returns the first chunk of data.
func cutChunk(data []byte) []byte { return data[:chunker.Algorithm(&chunkSizes, data, len(data))] }

// Range is the bytes of a block from Start up to End.
type Range struct{ Start, End int }

type chunk struct {
	Range
	id chunkID
}

// EncodeChunkList returns the description of block that NewBuilder takes.
func EncodeChunkList(block []byte) (encoded []byte) {
	for len(block) > 0 {
		data := cutChunk(block)
		encoded, block = binary.LittleEndian.AppendUint64(encoded, uint64(newChunkID(data))), block[len(data):]
	}
	return encoded
}

func decodeChunkList(encoded []byte) (chunks []chunk, blockSize int, err error) {
	for ; len(encoded) >= chunkIDSize && blockSize <= blockslice.MaxBlockSize; encoded = encoded[chunkIDSize:] {
		id := chunkID(binary.LittleEndian.Uint64(encoded))
		if id.getSize() == 0 || id.getSize() < chunkSizes.MinSize && len(encoded) > chunkIDSize {
			return nil, 0, errkind.Invalid.Errorf("chunk at offset %d has only %d bytes", blockSize, id.getSize())
		}
		chunks = append(chunks, chunk{Range{blockSize, blockSize + id.getSize()}, id})
		blockSize += id.getSize()
	}
	if len(encoded) > 0 || !IsEligible(blockSize) {
		return nil, 0, errkind.Invalid.Errorf("chunk list describes %d bytes, and has %d trailing bytes", blockSize, len(encoded))
	}
	return chunks, blockSize, nil
}

// EncodeRanges returns the request for ranges that CutRanges takes.
func EncodeRanges(ranges []Range) (encoded []byte) {
	for _, r := range ranges {
		encoded = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(encoded, uint32(r.Start)), uint32(r.End))
	}
	return encoded
}

// CutRanges concatenates the ranges of block, which must be ascending and disjoint.
func CutRanges(block, encodedRanges []byte) (data []byte, err error) {
	const rangeSize = 8
	if len(encodedRanges)%rangeSize != 0 {
		return nil, errkind.Invalid.Errorf("range list has %d bytes, expected a multiple of %d", len(encodedRanges), rangeSize)
	}
	for previousEnd := uint32(0); len(encodedRanges) > 0; encodedRanges = encodedRanges[rangeSize:] {
		start, end := binary.LittleEndian.Uint32(encodedRanges), binary.LittleEndian.Uint32(encodedRanges[4:])
		if start < previousEnd || end <= start || end > uint32(len(block)) {
			return nil, errkind.Invalid.Errorf("range %d-%d is not between offsets %d and %d", start, end, previousEnd, len(block))
		}
		data, previousEnd = append(data, block[start:end]...), end
	}
	return data, nil
}
