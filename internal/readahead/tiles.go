package readahead

import (
	"slices"
)

// Each tile costs a round trip, and the next depends on it. A file that is not much larger than the tiles which a task reads
// of it is fetched whole instead. The smallest files save the most round trips for the bytes that they waste, so they get the room.
const (
	// maxTileAmplification is how much larger than its tiles such a file may be, and maxBackedTileAmplification is that for
	// a task that is expected to read much more.
	maxTileAmplification, maxBackedTileAmplification = 4, 8
)

// getTileLevel returns the share of the allowance for whole files of tiles.
func (t *task) getTileLevel() confidence {
	if t.isBacked() {
		return confidenceMedium
	}
	return confidenceLow
}

// mayFetchForTiles reports whether the task will read tiles of f, which is small enough to be fetched whole.
func (t *task) mayFetchForTiles(f *file) bool {
	known, amplification := f.class.getPattern(), int64(maxTileAmplification)
	if t.isBacked() {
		amplification = maxBackedTileAmplification
	}
	return known.isKnown && known.readBytes > known.prefixLength && f.getSize() <= amplification*known.readBytes
}

func getWastedTileBytes(f *file) int64 { return max(f.getSize()-f.class.getPattern().readBytes, 0) }

// planTiledFiles proposes, in their order, the smallest of tiledFiles whose waste fits into the room.
func (p *plan) planTiledFiles() {
	level := p.getTileLevel()
	wastedByteCounts := make([]int64, len(p.tiledFiles))
	for index, f := range p.tiledFiles {
		wastedByteCounts[index] = getWastedTileBytes(f)
	}
	slices.Sort(wastedByteCounts)
	room := p.getRoom(level)
	p.maxWastedTileBytes = wholeLength
	for _, wastedBytes := range wastedByteCounts {
		if room -= wastedBytes; room < 0 {
			p.maxWastedTileBytes, p.isIncomplete = wastedBytes, true
			break
		}
	}
	for _, f := range p.tiledFiles {
		if getWastedTileBytes(f) <= p.maxWastedTileBytes && p.getRoom(level) >= f.getSize() {
			p.proposeStart(f, f.getSize(), level)
		} else {
			p.isIncomplete = true
		}
	}
}
