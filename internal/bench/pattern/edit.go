package pattern

import (
	"bytes"
	"iter"
	"math/rand/v2"
)

// Segment is a range of one generation of a file. It needs no alignment.
type Segment struct {
	Generation     uint64
	Offset, Length int64
}

// Segments describe an edited file as a concatenation. Unchanged bytes are of generation 0, and new ones of generation 1.
type Segments []Segment

// DrawEdits changes changedSize bytes of a file of size bytes by editCount insertions, deletions and overwrites in turn,
// one at a random offset in each equal part of the file. changedSize must be at most a quarter of size.
func DrawEdits(random *rand.Rand, size, changedSize int64, editCount int) (segments Segments) {
	const insertion, deletion, kindCount = 0, 1, 3
	weights, remainingWeight := make([]int64, editCount), int64(0)
	for index := range weights {
		weights[index] = 1000 + random.Int64N(2000)
		remainingWeight += weights[index]
	}
	partSize, firstKind, position := size/int64(editCount), random.IntN(kindCount), int64(0)
	for index, weight := range weights {
		kind, length := (firstKind+index)%kindCount, changedSize*weight/remainingWeight
		changedSize, remainingWeight = changedSize-length, remainingWeight-weight
		offset := int64(index)*partSize + random.Int64N(partSize-length)
		segments, position = append(segments, Segment{0, position, offset - position}), offset
		if kind != deletion {
			segments = append(segments, Segment{1, offset, length})
		}
		if kind != insertion {
			position += length
		}
	}
	return append(segments, Segment{0, position, size - position})
}

// CountBytes returns the size of the edited file, and how many of its bytes are new.
func (s Segments) CountBytes() (size, newSize int64) {
	for _, segment := range s {
		size += segment.Length
		if segment.Generation != 0 {
			newSize += segment.Length
		}
	}
	return size, newSize
}

// generateContent yields the content from offset to the end, in slices that are valid until the next one.
func (s Segments) generateContent(key Key, offset int64) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		var page [PageSize]byte
		for _, segment := range s {
			for position, end := segment.Offset+max(0, offset), segment.Offset+segment.Length; position < end; {
				pageOffset := position &^ (PageSize - 1)
				key.Fill(page[:], segment.Generation, pageOffset)
				if !yield(page[position-pageOffset : min(PageSize, end-pageOffset)]) {
					return
				}
				position = pageOffset + PageSize
			}
			offset -= segment.Length
		}
	}
}

// BuildContent returns the whole edited file.
func (s Segments) BuildContent(key Key) []byte {
	size, _ := s.CountBytes()
	data := make([]byte, 0, size)
	for part := range s.generateContent(key, 0) {
		data = append(data, part...)
	}
	return data
}

// HasContent reports whether the edited file has data at offset.
func (s Segments) HasContent(key Key, data []byte, offset int64) bool {
	for expected := range s.generateContent(key, offset) {
		length := min(len(data), len(expected))
		if length == 0 || !bytes.Equal(data[:length], expected[:length]) {
			break
		}
		data = data[length:]
	}
	return len(data) == 0
}
