package readahead

import (
	"slices"

	"github.com/pumalo/pumalo/internal/version"
)

const (
	// MinContiguousBytes is how much a reader must read without a gap before whole blocks are fetched for it. It exceeds
	// what the kernel reads ahead for one small read.
	MinContiguousBytes = 96 << 10
	// minSequentialBytes is how much a reader must read nearly in order before many blocks are fetched ahead of it.
	minSequentialBytes = 1 << 20
	// nearWindow is the part of a window that is proposed again, which brings it from the local disk into memory.
	nearWindow      = 8 << 20
	maxStreamWindow = 64 << 20
	maxStreamStep   = 2 << 20
	// maxStreamCount is the number of threads that may read different parts of one file.
	maxStreamCount = 16

	// A task's streams waste at most initialStreamAllowance and one byte for each streamAllowanceDivisor that it reads.
	// Beyond that each has minStreamWindow.
	initialStreamAllowance = 16 << 20
	streamAllowanceDivisor = 6
	minStreamWindow        = 2 * version.BlockSize
)

// stream is a run of reads in nearly ascending order. Other readers fetch only the pages that they touch.
type stream struct {
	startOffset, nextOffset     int64
	runLength, contiguousLength int64
	nearEnd, farEnd             int64
	// unreadBytes is its part of task.streamBytes.
	unreadBytes int64
}

// hasDenseRun reports whether minLength bytes have been read, and gaps are at most a fifth of what the stream has passed.
func (s *stream) hasDenseRun(minLength int64) bool {
	return s.runLength >= minLength && 5*s.runLength >= 4*(s.nextOffset-s.startOffset)
}

type byteRange struct{ start, end int64 }

// findStream returns the stream that a read continues, or a new one in place of the least recently used.
func (f *file) findStream(offset, length int64) *stream {
	// The kernel's own readahead requests are concurrent, so they arrive slightly out of order.
	tolerance := max(2*length, version.BlockSize)
	found := stream{startOffset: offset}
	if index := slices.IndexFunc(f.streams, func(s stream) bool { return max(offset-s.nextOffset, s.nextOffset-offset) <= tolerance }); index >= 0 {
		found = f.streams[index]
		f.streams = slices.Delete(f.streams, index, index+1)
	}
	f.streams = slices.Insert(f.streams[:min(len(f.streams), maxStreamCount-1)], 0, found)
	return &f.streams[0]
}

// advanceStream records a read. It returns the ranges to propose, which are usually empty, and else end with a block.
func (f *file) advanceStream(offset, length, maxWindow int64) (ranges [2]byteRange) {
	if f.size <= version.BlockSize {
		if offset == 0 && length < f.size {
			ranges[0].end = f.size
		}
		return ranges
	}
	s, t := f.findStream(offset, length), f.task
	isContiguous := offset == s.nextOffset || offset == 0
	if offset != s.nextOffset {
		s.contiguousLength = 0
	}
	window, hitBytes := s.contiguousLength, min(length, s.unreadBytes)
	s.nextOffset, s.runLength, s.contiguousLength = max(s.nextOffset, offset+length), s.runLength+length, s.contiguousLength+length
	s.unreadBytes, t.streamBytes = s.unreadBytes-hitBytes, t.streamBytes-hitBytes
	switch {
	case s.hasDenseRun(minSequentialBytes):
		window = 2 * s.runLength
	case !isContiguous || s.contiguousLength < MinContiguousBytes:
		return ranges
	}
	allowance := initialStreamAllowance + t.readBytes/streamAllowanceDivisor - t.streamBytes + s.unreadBytes
	window = min(window, max(min(allowance, maxWindow, maxStreamWindow), minStreamWindow))

	ranges[0] = s.extendWindow(&s.nearEnd, offset, min(window, nearWindow), f.size)
	s.farEnd = max(s.farEnd, s.nearEnd)
	if ranges[1] = s.extendWindow(&s.farEnd, offset, window, f.size); ranges[1].start < f.proposedEnd {
		ranges[1].start = f.proposedEnd
	}
	unreadBytes := max(s.farEnd-max(s.nextOffset, f.proposedEnd), 0)
	s.unreadBytes, t.streamBytes = unreadBytes, t.streamBytes+unreadBytes-s.unreadBytes
	return ranges
}

// extendWindow moves end to window bytes beyond the reader, once that is a worthwhile step. It returns what that adds.
func (s *stream) extendWindow(end *int64, offset, window, fileSize int64) byteRange {
	if *end-s.nextOffset > window-min(window/4, maxStreamStep) {
		return byteRange{}
	}
	start, blockEnd := max(*end, offset), (s.nextOffset+version.BlockSize-1)/version.BlockSize*version.BlockSize
	*end = min(max(blockEnd, (s.nextOffset+window)/version.BlockSize*version.BlockSize), fileSize)
	return byteRange{start, *end}
}
