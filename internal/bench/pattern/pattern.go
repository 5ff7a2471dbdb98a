// Package pattern generates incompressible file content that can be verified at any page without
// storing it, and that identifies the save which wrote it.
//
// A file is a sequence of 4 KiB pages of little-endian 64-bit words. The first word of a page is
// the generation (the number of the save) masked by a hash of the key and offset. Every other word
// is a hash of the key, generation and offset.
package pattern

import (
	"encoding/binary"
	"hash/fnv"
	"math/bits"
)

const (
	// PageSize is the required alignment of offsets.
	PageSize = 4096
	// WordSize is the required alignment of lengths.
	WordSize = 8

	increment = 0xa0761d6478bd642f
)

// Key selects the content of one file.
type Key uint64

// NewKey derives a Key from a path. Paths contain the run's random name, so content is new on each run.
func NewKey(path string) Key {
	hash := fnv.New64a()
	hash.Write([]byte(path))
	return Key(mixBits(hash.Sum64()))
}

// mixBits is the output function of the wyrand generator.
func mixBits(state uint64) uint64 {
	high, low := bits.Mul64(state, state^0xe7037ed1a0b428db)
	return high ^ low
}

func (k Key) getMask(offset int64) uint64 { return mixBits(uint64(k) + uint64(offset)*increment) }

// Fill writes the content that the given generation has at offset into data.
func (k Key) Fill(data []byte, generation uint64, offset int64) {
	for ; len(data) >= WordSize; offset += PageSize {
		page := data[:min(len(data), PageSize)]
		data = data[len(page):]
		header := k.getMask(offset) ^ generation
		binary.LittleEndian.PutUint64(page, header)
		state := mixBits(header)
		for page = page[WordSize:]; len(page) >= WordSize; page = page[WordSize:] {
			state += increment
			binary.LittleEndian.PutUint64(page, mixBits(state))
		}
	}
}

// Result accumulates what Verify found in the reads of one open file.
type Result struct {
	// Generation is that of the first intact page. It is valid if PageCount is positive.
	Generation uint64
	// PageCount counts intact pages.
	PageCount int
	// IsMixed is set if intact pages belong to different generations.
	IsMixed bool
	// IsCorrupt is set if a page belongs to no generation of this file at its offset.
	IsCorrupt bool
}

// Verify compares every byte of data, which was read at offset, and updates result.
func (k Key) Verify(data []byte, offset int64, result *Result) {
	if len(data)%WordSize != 0 {
		result.IsCorrupt = true
	}
	for ; len(data) >= WordSize; offset += PageSize {
		page := data[:min(len(data), PageSize)]
		data = data[len(page):]
		header := binary.LittleEndian.Uint64(page)
		generation := header ^ k.getMask(offset)
		if !isBodyIntact(page[WordSize:], mixBits(header)) || generation>>32 != 0 {
			result.IsCorrupt = true
			continue
		}
		if result.PageCount == 0 {
			result.Generation = generation
		}
		result.IsMixed = result.IsMixed || generation != result.Generation
		result.PageCount++
	}
}

func isBodyIntact(body []byte, state uint64) bool {
	var difference uint64
	for ; len(body) >= 2*WordSize; body = body[2*WordSize:] {
		first := state + increment
		state = first + increment
		difference |= binary.LittleEndian.Uint64(body) ^ mixBits(first)
		difference |= binary.LittleEndian.Uint64(body[WordSize:]) ^ mixBits(state)
	}
	if len(body) >= WordSize {
		difference |= binary.LittleEndian.Uint64(body) ^ mixBits(state+increment)
	}
	return difference == 0
}
