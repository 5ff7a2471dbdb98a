package readahead

import (
	"slices"

	"github.com/pumalo/pumalo/internal/version"
)

const (
	// minContiguousBytes is how much a reader must read without a gap before whole blocks are fetched for it. It exceeds
	// what the kernel reads ahead for one small read.
	minContiguousBytes = 96 << 10
	// minSequentialBytes is how much a reader must read nearly in order before many blocks are fetched ahead of it.
	minSequentialBytes = 1 << 20
	// A run of longRunBytes is expected to reach the end of its file.
	longRunBytes = 8 << 20
	// nearWindow is the part of a window that is proposed again, which makes it urgent, and brings it from the local disk into memory.
	nearWindow      = 8 << 20
	maxStreamWindow = 64 << 20
	maxStreamStep   = 2 << 20
	reservedWindow  = 1 << 20
	// maxStreamCount is the number of threads that may read different parts of one file.
	maxStreamCount = 64
	// maxUnreadRangeCount bounds the gaps that reads leave in the predicted bytes of one file.
	maxUnreadRangeCount = 1024
)

// stream is a run of reads in nearly ascending order. Other readers fetch only the pages that they touch.
type stream struct {
	file                        *file
	startOffset, nextOffset     int64
	runLength, contiguousLength int64
	// firstLength is that of its first read, until its continuation has been sampled.
	firstLength int64
	// prefixLength is what it has read from offset 0 before the first gap.
	prefixLength    int64
	nearEnd, farEnd int64
	// isAbandoned is set while the thread that read it last has gone on to another.
	isAbandoned, isSampled bool
	threadID               uint32
}

// hasDenseRun reports whether minLength bytes have been read, and gaps are at most a fifth of what the stream has passed.
func (s *stream) hasDenseRun(minLength int64) bool {
	return s.runLength >= minLength && 5*s.runLength >= 4*(s.nextOffset-s.startOffset)
}

func roundUpToBlock(offset int64) int64 { return roundDownToBlock(offset + version.BlockSize - 1) }

func roundDownToBlock(offset int64) int64 { return offset / version.BlockSize * version.BlockSize }

// ExtendToBlock returns a range at the start of a file as a stream would fetch it, and any other as it is.
func ExtendToBlock(r Range) Range {
	if r.Offset == 0 && r.Length >= minContiguousBytes {
		r.Length = roundUpToBlock(r.Length)
	}
	return r
}

// findStream returns the stream that a read continues, or a new one in place of the least recently used.
func (f *file) findStream(requested Range) *stream {
	// The kernel's own readahead requests are concurrent, so they arrive slightly out of order.
	tolerance := min(2*requested.Length, minSequentialBytes) + requested.Length
	if requested.Length >= minContiguousBytes {
		tolerance = max(tolerance, 2*version.BlockSize)
	}
	index := slices.IndexFunc(f.streams, func(s *stream) bool {
		return max(requested.Offset-s.nextOffset, s.nextOffset-requested.Offset) <= tolerance
	})
	if index < 0 {
		f.streams = append(f.streams[:min(len(f.streams), maxStreamCount-1)], &stream{file: f, startOffset: requested.Offset, nextOffset: requested.Offset, firstLength: requested.Length})
		index = len(f.streams) - 1
	}
	found := f.streams[index]
	copy(f.streams[1:], f.streams[:index])
	f.streams[0] = found
	return found
}

func (s *stream) advanceTo(requested Range) {
	if requested.Offset != s.nextOffset {
		s.contiguousLength = 0
	}
	s.startOffset, s.nextOffset = min(s.startOffset, requested.Offset), max(s.nextOffset, requested.getEnd())
	s.runLength, s.contiguousLength = s.runLength+requested.Length, s.contiguousLength+requested.Length
	if s.startOffset == 0 && (requested.Offset == s.prefixLength || s.hasDenseRun(minContiguousBytes)) {
		s.prefixLength, s.file.head = s.nextOffset, s
	}
}

// recordRead returns the ranges to propose, which are usually none.
func (t *task) recordRead(threadID uint32, f *file, requested Range) (proposals []proposal) {
	isFirstRead, wasReadWhole := f.readBytes == 0, f.isReadWhole()
	t.tickReadBytes += requested.Length
	t.extendListedUse()
	if f.readBytes += requested.Length; isFirstRead {
		t.recordFirstRead(f)
	}
	if !wasReadWhole && f.isReadWhole() {
		if t.wholeBytes += f.getSize(); f.getSize() > version.BlockSize {
			t.wholeLargeFileCount++
		}
	}
	if !f.hasDataBlocks() {
		return nil
	}
	s := f.findStream(requested)
	wasLong := s.hasDenseRun(longRunBytes)
	s.advanceTo(requested)
	t.switchStream(threadID, s)
	if isFirstRead {
		f.class.files = appendSample(f.class.files, f)
	}
	if !s.isSampled && s.hasDenseRun(version.BlockSize) {
		s.isSampled, f.class.runs = true, appendSample(f.class.runs, s)
	}
	if isFirstRead || wasReadWhole != f.isReadWhole() || wasLong != s.hasDenseRun(longRunBytes) {
		t.updatePattern(f.class)
	}
	t.accountRead(f, requested, f.head == s && f.getSize() <= version.BlockSize || s.hasDenseRun(version.BlockSize))

	var expectedEnd int64
	if isFirstRead || f.head == s && len(f.streams) == 1 {
		if isFirstRead && (f.isProposedWhole || t.mayFetchForTiles(f) && t.hasRoomForTiles(f)) &&
			f.class.getPattern().prefixLength != wholeLength && f.getSize() <= nearWindow {
			f.isProposedWhole, s.nearEnd = true, f.getSize()
			return t.proposeRange(nil, f, Range{0, f.getSize()}, 0, requested)
		}
		length := t.predictLength(f)
		if !f.class.getPattern().isKnown && f.getSize() <= version.BlockSize {
			length = f.getSize()
		}
		if f.head == s {
			expectedEnd = length
		}
	}
	if s.runLength == requested.Length && requested.Offset > 0 && !f.isProposedWhole {
		if length := f.class.predictContinuation(); length > 0 {
			s.nearEnd, expectedEnd = s.nextOffset, s.nextOffset+length
		}
	}
	return t.extendStream(s, requested, expectedEnd)
}

// switchStream records that a thread reads s.
func (t *task) switchStream(threadID uint32, s *stream) {
	thread := t.findThread(threadID)
	if previous := thread.stream; previous != s && previous != nil && previous.threadID == threadID {
		previous.isAbandoned, previous.file.class.isChanged = true, true
		previous.sampleContinuation()
	}
	if s.isAbandoned {
		s.file.class.isChanged = true
	}
	thread.stream, s.threadID, s.isAbandoned = s, threadID, false
}

func (t *task) accountRead(f *file, requested Range, isDense bool) {
	if isDense {
		t.earnedBytes += requested.Length / denseDivisor
	} else {
		t.earnedBytes += requested.Length / scatteredDivisor
	}
	var hitBytes int64
	if len(f.unread) < maxUnreadRangeCount {
		hitBytes = f.unread.removeRange(requested)
	}
	t.refundCharge(&f.dataCharge, hitBytes, hitBytes)
	if requested.Offset > 0 && f.hasListedTiles && !f.isProposedWhole {
		t.usedTileBytes += hitBytes
	}
	if t.metrics.usedBytes.Add(float64(hitBytes)); hitBytes == 0 && !f.hasLocalRanges {
		if t.metrics.missedReads.Inc(); f.isListed {
			t.recordUnlistedRead()
		}
	}
	t.resumeIfRefunded()
}

// getWindow returns how far beyond its last read a stream will probably go on.
func (s *stream) getWindow(expectedEnd int64) (window int64, isSequential bool) {
	switch {
	case s.hasDenseRun(minSequentialBytes) && s.startOffset == 0:
		window = 2 * s.runLength
	case s.hasDenseRun(minSequentialBytes): // A reader that has sought once will probably seek again.
		window = s.runLength
	case s.contiguousLength >= minContiguousBytes:
		window = s.contiguousLength
	default:
		return expectedEnd - s.nextOffset, false
	}
	if typicalLength := s.file.class.getPattern().runLength; s.runLength <= typicalLength {
		window = min(4*window, typicalLength-s.runLength)
	} else if typicalLength > 0 {
		window = min(window, 2*(s.runLength-typicalLength))
	}
	return max(window, expectedEnd-s.nextOffset), true
}

// getWindowInDebt returns the window that s gets while the charges exceed an allowance that has fallen, as at the end of a
// profile. That is what s has earned itself, so the debt does not grow.
func (t *task) getWindowInDebt(s *stream) int64 {
	if t.unusedBytes-s.file.dataCharge.byteCount < t.getAllowance() || !s.hasDenseRun(version.BlockSize) {
		return 0
	}
	return min(s.runLength/denseDivisor, nearWindow)
}

// extendStream proposes the stream's window, once that has moved by a worthwhile step.
func (t *task) extendStream(s *stream, requested Range, expectedEnd int64) (proposals []proposal) {
	f := s.file
	window, isSequential := s.getWindow(expectedEnd)
	if window <= 0 && !isSequential {
		return nil
	}
	window = min(window, maxStreamWindow)
	// The last of the room is kept for the first blocks ahead of each stream.
	coveredBytes := f.unread.countCovered(Range{s.nextOffset, window})
	window = min(window, max(coveredBytes+t.getRoom(confidenceHigh), min(coveredBytes+t.getRoom(confidenceStream), reservedWindow), t.getWindowInDebt(s)))
	for _, part := range [...]struct {
		end    *int64
		window int64
	}{{&s.nearEnd, min(window, nearWindow)}, {&s.farEnd, window}} {
		s.farEnd = max(s.farEnd, s.nearEnd)
		end := min(s.nextOffset+part.window, f.getSize())
		if isSequential && end < f.getSize() {
			// A block that arrives in slices is hashed and copied again, so a long run gets whole ones even without room.
			if end = roundDownToBlock(end); part.window >= s.contiguousLength || s.hasDenseRun(minSequentialBytes) {
				end = min(max(end, roundUpToBlock(s.nextOffset)), f.getSize())
			}
		}
		isStep := end == f.getSize() || end-*part.end >= min(part.window/4, maxStreamStep) || *part.end < s.nextOffset
		if added := newRange(max(*part.end, requested.Offset), end); isStep && end > s.nextOffset && added.Length > 0 {
			*part.end, proposals = end, t.proposeRange(proposals, f, added, max(added.Offset-s.nextOffset, 0), requested)
		}
	}
	return proposals
}
