package delta

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"sync"

	"github.com/pumalo/pumalo/internal/blockslice"
	"github.com/pumalo/pumalo/internal/id"
)

const (
	// sampleCount chunks of each block are indexed. A match leads to the others.
	sampleCount = 8
	// A table entry has, from the low bits up, a chunk's offset, the slot of its block, and the top bits of its ID.
	offsetBits, slotBits = 18, 18
	locationBits         = offsetBits + slotBits
	entrySize            = 8
	entriesPerSlot       = 16

	hashSize   = len(id.Hash{})
	headerSize = 4
)

// Index finds the most recently added blocks by their chunks. It may forget a chunk, or name a block that lacks it. It is
// safe for concurrent use.
type Index struct {
	slotCount int

	mu sync.RWMutex
	// data is nil until a block is added: the next slot (4) | a ring of block hashes | a table in which a new entry replaces the old.
	data []byte
}

// NewIndex returns an index for a cache of cacheBytes, of which it covers at most 64 GiB. It takes over encoded, if that
// is a result of Encode for the same size.
func NewIndex(cacheBytes int64, encoded []byte) *Index {
	x := &Index{slotCount: 1 << min(bits.Len64(uint64(cacheBytes/blockslice.MaxBlockSize)), slotBits)}
	if len(encoded) == x.getEncodedSize() {
		x.data = encoded
	}
	return x
}

func (x *Index) getEncodedSize() int {
	return headerSize + x.slotCount*(hashSize+entriesPerSlot*entrySize)
}

// Encode returns the stored form, or nil if the index is empty.
func (x *Index) Encode() []byte {
	x.mu.RLock()
	defer x.mu.RUnlock()
	return slices.Clone(x.data)
}

// IsEmpty reports whether no block has been added.
func (x *Index) IsEmpty() bool {
	x.mu.RLock()
	defer x.mu.RUnlock()
	return x.data == nil
}

// Clear forgets all blocks.
func (x *Index) Clear() {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.data = nil
}

// AddBlock indexes block, unless it is indexed or not eligible.
func (x *Index) AddBlock(hash id.Hash, block []byte) {
	if !IsEligible(len(block)) {
		return
	}
	marker := chunk{id: chunkID(binary.LittleEndian.Uint64(hash[:]))}
	if indexed, _, _ := x.findChunk(marker.id); indexed == hash {
		return
	}
	samples := append(sampleChunks(block), marker)
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.data == nil {
		x.data = make([]byte, x.getEncodedSize())
	}
	slot := uint64(binary.LittleEndian.Uint32(x.data)) % uint64(x.slotCount)
	binary.LittleEndian.PutUint32(x.data, uint32(slot+1))
	copy(x.getHashBytes(slot), hash[:])
	for _, sample := range samples {
		entry := uint64(sample.id)>>locationBits<<locationBits | slot<<offsetBits | uint64(sample.Start)
		binary.LittleEndian.PutUint64(x.getEntryBytes(sample.id), entry)
	}
}

// sampleChunks returns evenly spaced chunks, none of which touches an end of block. It reads about a sixth of a full block.
func sampleChunks(block []byte) []chunk {
	samples, lastOffset := make([]chunk, 0, sampleCount+1), len(block)-4*chunkSizes.NormalSize
	for index := range sampleCount {
		start := lastOffset * index / (sampleCount - 1)
		start += len(cutChunk(block[start:]))
		if data := cutChunk(block[start:]); start+len(data) < len(block) {
			samples = append(samples, chunk{Range{start, start + len(data)}, newChunkID(data)})
		}
	}
	return samples
}

func (x *Index) findChunk(chunk chunkID) (hash id.Hash, offset int, isFound bool) {
	x.mu.RLock()
	defer x.mu.RUnlock()
	if x.data == nil {
		return hash, 0, false
	}
	entry := binary.LittleEndian.Uint64(x.getEntryBytes(chunk))
	if entry>>locationBits != uint64(chunk)>>locationBits {
		return hash, 0, false
	}
	return id.Hash(x.getHashBytes(entry >> offsetBits % uint64(x.slotCount))), int(entry % (1 << offsetBits)), true
}

func (x *Index) getHashBytes(slot uint64) []byte {
	return x.data[headerSize+int(slot)*hashSize:][:hashSize]
}

func (x *Index) getEntryBytes(chunk chunkID) []byte {
	return x.data[headerSize+x.slotCount*hashSize+int(chunk>>16)%(x.slotCount*entriesPerSlot)*entrySize:]
}
