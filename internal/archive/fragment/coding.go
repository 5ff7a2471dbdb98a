package fragment

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/klauspost/reedsolomon"

	"github.com/pumalo/pumalo/internal/id"
)

// maxDecodeAttempts bounds the subsets that are tried when a fragment is wrong despite its checksum. A subset of 33 among
// 60 avoids one such fragment with a probability of 0.45, and four with 0.04.
const maxDecodeAttempts = 256

// shape is what the fragments of one encoding have in common, besides their block.
type shape struct {
	width, dataCount uint8
	blockSize        uint32
}

func (h Header) getShape() shape { return shape{h.Width, h.DataCount, h.BlockSize} }

var encoders sync.Map // [2]uint8{width, dataCount} to reedsolomon.Encoder

// getEncoder requires a header that DecodeHeader accepts.
func getEncoder(h Header) reedsolomon.Encoder {
	key := [2]uint8{h.Width, h.DataCount}
	if encoder, isKnown := encoders.Load(key); isKnown {
		return encoder.(reedsolomon.Encoder)
	}
	// The inversion cache has no limit, and the subsets of a wide code rarely repeat.
	encoder, err := reedsolomon.New(int(h.DataCount), int(h.Width-h.DataCount),
		reedsolomon.WithCauchyMatrix(), reedsolomon.WithInversionCache(false), reedsolomon.WithMaxGoroutines(1))
	if err != nil {
		panic(err)
	}
	encoders.Store(key, encoder)
	return encoder
}

var shardBuffers = sync.Pool{New: func() any { return new([]byte) }}

// visitShards encodes block. The shards are valid until visit returns.
func visitShards(h Header, block []byte, visit func(shards [][]byte)) {
	shardSize, buffer := h.getShardSize(), shardBuffers.Get().(*[]byte)
	defer shardBuffers.Put(buffer)
	*buffer = slices.Grow((*buffer)[:0], int(h.Width)*shardSize)[:int(h.Width)*shardSize]
	clear((*buffer)[copy(*buffer, block) : int(h.DataCount)*shardSize])
	shards := slices.Collect(slices.Chunk(*buffer, shardSize))
	if err := getEncoder(h).Encode(shards); err != nil {
		panic(err) // the shards have the encoder's count and one size
	}
	visit(shards)
}

// Encode returns the fragments of block whose indexes are the bits of indexMask. It ignores h.Index and h.BlockSize.
func Encode(h Header, block []byte, indexMask uint64) (fragments []Fragment) {
	h.BlockSize = uint32(len(block))
	visitShards(h, block, func(shards [][]byte) {
		for index, shard := range shards {
			if h.Index = uint8(index); indexMask>>index&1 == 1 {
				fragments = append(fragments, New(h, shard))
			}
		}
	})
	return fragments
}

// Decoder collects the fragments of one block, which may be of several encodings.
type Decoder struct {
	Hash      id.Hash
	encodings []*encoding
}

type encoding struct {
	fragments []Fragment
	indexMask uint64
	// count is the number of distinct indexes, and triedCount the length of fragments at the last attempt.
	count, triedCount int
}

// Add ignores a fragment of another block.
func (d *Decoder) Add(f Fragment) {
	if f.Hash != d.Hash {
		return
	}
	position := slices.IndexFunc(d.encodings, func(e *encoding) bool { return e.fragments[0].getShape() == f.getShape() })
	if position < 0 {
		position, d.encodings = len(d.encodings), append(d.encodings, &encoding{})
	}
	e := d.encodings[position]
	if e.fragments = append(e.fragments, f); e.indexMask>>f.Index&1 == 0 {
		e.indexMask, e.count = e.indexMask|1<<f.Index, e.count+1
	}
}

// Decode returns the block, verified against its hash, or nil if the fragments so far do not suffice. If it had to
// bypass fragments that have a valid checksum but a wrong shard, it returns those too.
func (d *Decoder) Decode() (block []byte, wrong []Fragment) {
	for _, e := range d.encodings {
		dataCount := int(e.fragments[0].DataCount)
		if e.count < dataCount || e.triedCount == len(e.fragments) {
			continue
		}
		isFirstCall := e.triedCount == 0
		e.triedCount = len(e.fragments)
		// Data shards need no arithmetic.
		slices.SortStableFunc(e.fragments, func(a, b Fragment) int { return cmp.Compare(a.Index, b.Index) })
		if block = decodeSubset(e.fragments); block != nil && isFirstCall {
			return block, nil
		}
		for attempt := 0; block == nil && attempt < maxDecodeAttempts && len(e.fragments) > dataCount; attempt++ {
			rand.Shuffle(len(e.fragments), func(i, j int) { e.fragments[i], e.fragments[j] = e.fragments[j], e.fragments[i] })
			block = decodeSubset(e.fragments)
		}
		if block != nil {
			visitShards(e.fragments[0].Header, block, func(shards [][]byte) {
				wrong = slices.DeleteFunc(slices.Clone(e.fragments), func(f Fragment) bool { return bytes.Equal(f.getShard(), shards[f.Index]) })
			})
			return block, wrong
		}
	}
	return nil, nil
}

// decodeSubset decodes the first fragments that suffice, and returns nil unless the result has the block's hash.
func decodeSubset(fragments []Fragment) []byte {
	h := fragments[0].Header
	shards, remainingCount := make([][]byte, h.Width), h.DataCount
	for _, f := range fragments {
		if shards[f.Index] == nil && remainingCount > 0 {
			shards[f.Index] = f.getShard()
			remainingCount--
		}
	}
	if getEncoder(h).ReconstructData(shards) != nil {
		return nil
	}
	if block := slices.Concat(shards[:h.DataCount]...)[:h.BlockSize]; id.HashBlock(block) == h.Hash {
		return block
	}
	return nil
}
