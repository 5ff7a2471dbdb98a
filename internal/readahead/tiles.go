package readahead

import (
	"slices"
)

// Each tile costs a round trip, and the next depends on it. A file that is not much larger than the tiles which a task reads
// of it is fetched whole instead. The smallest files save the most round trips for the bytes that they waste, so they get the
// room, before any distant file that a profile lists as whole. journal/tiles.md has the measurements.
const (
	// maxTileAmplification is how much larger than its tiles such a file may be, and maxBackedTileAmplification is that for
	// a task that is expected to read much more.
	maxTileAmplification, maxBackedTileAmplification = 4, 10
	// A profile has listed all of its tiled files once the task has used settledUseCount other files since the last.
	settledUseCount = 64
	// A listed whole file is distant while more than maxPrecedingTiledCount unopened tiled files precede it.
	maxPrecedingTiledCount = 32
	// A tile's continuation is predicted if minContinuedCount, and two thirds, of the latest tiles have had one.
	minContinuedCount, maxContinuationLength = 8, 64 << 10
)

// tileState counts the files whose tiles vary between the tasks of a profile.
type tileState struct {
	listedTiledCount, openedTiledCount int
	// settledFileCount is the usedFileCount from which no further ones are awaited. It is zero once the task has reached one.
	settledFileCount int
}

// recordVaryingTiles records that earlier tasks have read about byteCount bytes of f, in tiles that differ.
func (t *task) recordVaryingTiles(f *file, byteCount int64) {
	if f.listedTileBytes == 0 {
		t.listedTiledCount, t.settledFileCount = t.listedTiledCount+1, t.usedFileCount+settledUseCount
	}
	f.listedTileBytes = byteCount
}

// predictTileBytes returns the bytes that the task will read of f if it reads tiles of it, and else zero. Its own reads
// of other files override a profile.
func predictTileBytes(f *file) int64 {
	switch known := f.class.getPattern(); {
	case !known.isKnown:
		return f.listedTileBytes
	case known.readBytes > known.prefixLength && !known.isStreamed:
		return known.readBytes
	}
	return 0
}

// mayFetchForTiles reports whether the task will read tiles of f, which is small enough to be fetched whole.
func (t *task) mayFetchForTiles(f *file) bool {
	amplification := int64(maxTileAmplification)
	if t.isBacked() {
		amplification = maxBackedTileAmplification
	}
	return f.getSize() <= amplification*predictTileBytes(f)
}

// getWastedTileBytes returns what fetching all of f is expected to waste.
func getWastedTileBytes(f *file) int64 { return max(f.getSize()-predictTileBytes(f), 0) }

// hasRoomForTiles reports whether f can be proposed whole now. If the last pass had room for its waste, the part that will
// be read may exceed that share.
func (t *task) hasRoomForTiles(f *file) bool {
	level, wastedBytes := confidenceMedium, getWastedTileBytes(f)
	if wastedBytes < t.maxWastedTileBytes {
		level = confidenceHigh
	}
	return wastedBytes <= t.maxWastedTileBytes && t.getRoom(level) >= f.getSize()-f.dataCharge.byteCount
}

// addTiledFile adds an unopened file to tiledFiles, if it may be fetched whole.
func (p *plan) addTiledFile(f *file) {
	if f.lastPlan == p.planCount || !p.mayFetchForTiles(f) {
		return
	}
	if f.lastPlan = p.planCount; f.isProposedWhole {
		p.tileRefundBytes += min(f.dataCharge.byteCount, predictTileBytes(f))
	} else {
		p.tileRefundBytes += min(f.dataCharge.byteCount, f.proposedLength)
		p.tiledFiles = append(p.tiledFiles, f)
	}
}

// planTiledFiles proposes, in their order, the smallest of tiledFiles whose waste fits into the room. It reports whether
// any is left.
func (p *plan) planTiledFiles() (isIncomplete bool) {
	if p.usedFileCount < p.settledFileCount {
		return len(p.tiledFiles) > 0
	}
	wastedByteCounts := make([]int64, len(p.tiledFiles))
	for index, f := range p.tiledFiles {
		wastedByteCounts[index] = getWastedTileBytes(f)
	}
	slices.Sort(wastedByteCounts)
	room := p.getRoomAfterRefund(confidenceMedium, p.tileRefundBytes)
	p.maxWastedTileBytes = wholeLength
	for _, wastedBytes := range wastedByteCounts {
		if room -= wastedBytes; room < 0 {
			p.maxWastedTileBytes, isIncomplete = wastedBytes, true
			break
		}
	}
	for _, f := range p.tiledFiles {
		if p.hasRoomForTiles(f) {
			p.proposeStart(f, f.getSize(), confidenceHigh)
		} else if getWastedTileBytes(f) < p.maxWastedTileBytes {
			return true
		}
	}
	return isIncomplete
}

// sampleContinuation records, once, how much of the abandoned s followed its first read.
func (s *stream) sampleContinuation() {
	if c := s.file.class; s.startOffset > 0 && s.firstLength > 0 && !s.file.isProposedWhole {
		c.continuationLengths, s.firstLength = appendSample(c.continuationLengths, s.runLength-s.firstLength), 0
	}
}

// predictContinuation returns the bytes that will probably follow the first read of a tile. A program whose buffer is smaller
// than its tiles would otherwise wait for each of them twice.
func (c *class) predictContinuation() int64 {
	length, continuedCount := int64(maxContinuationLength), 0
	for _, sample := range c.continuationLengths {
		if sample > 0 {
			length, continuedCount = min(length, sample), continuedCount+1
		}
	}
	if continuedCount < minContinuedCount || 3*continuedCount < 2*len(c.continuationLengths) {
		return 0
	}
	return length
}
