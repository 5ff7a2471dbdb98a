package openfile

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// rangeMask has a bit for each byte. The highest bit stands for all bytes up to endOfFile.
type rangeMask uint64

func newRangeMask(r byteRange) (mask rangeMask) {
	for offset := r.start; offset < min(r.end, 64); offset++ {
		mask |= 1 << offset
	}
	return mask
}

func chooseRange(random *rand.Rand) byteRange {
	start := random.Int64N(56)
	if random.IntN(10) == 0 {
		return byteRange{start, endOfFile}
	}
	return byteRange{start, start + random.Int64N(8)}
}

// getCanonicalMask requires that the ranges of set are sorted, and are neither empty nor adjacent.
func getCanonicalMask(t *testing.T, set rangeSet) (mask rangeMask) {
	for index, r := range set {
		require.True(t, r.start < r.end && (index == 0 || set[index-1].end < r.start), "%v", set)
		mask |= newRangeMask(r)
	}
	return mask
}

func TestRangeSetMatchesBitmask(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var sets [2]rangeSet
	var masks [2]rangeMask
	for range 20_000 {
		index, changed := random.IntN(2), chooseRange(random)
		if random.IntN(2) == 0 {
			sets[index].add(changed.start, changed.end)
			masks[index] |= newRangeMask(changed)
		} else {
			sets[index].remove(changed.start, changed.end)
			masks[index] &^= newRangeMask(changed)
		}
		require.Equal(t, masks[index], getCanonicalMask(t, sets[index]))
		require.Equal(t, masks[0]&masks[1], getCanonicalMask(t, sets[0].intersect(sets[1])))
		require.Equal(t, masks[0]&^masks[1], getCanonicalMask(t, sets[0].subtract(sets[1])))
		tested := chooseRange(random)
		require.Equal(t, newRangeMask(tested)&^masks[0] == 0, sets[0].contains(tested.start, tested.end))
		require.Equal(t, masks[1]&newRangeMask(byteRange{0, tested.end})&^masks[0] == 0, sets[0].containsAll(sets[1], tested.end))
	}
}

func TestSequenceMapMatchesArray(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var sequenceMaps [2]sequenceMap
	var arrays [2][64]uint64
	for range 20_000 {
		index, changed, sequence := random.IntN(2), chooseRange(random), 1+random.Uint64N(4)
		if random.IntN(20) == 0 {
			sequenceMaps[index], arrays[index] = nil, [64]uint64{}
		}
		sequenceMaps[index].set(changed, sequence)
		for offset := changed.start; offset < min(changed.end, 64); offset++ {
			arrays[index][offset] = sequence
		}
		var actual [64]uint64
		var expectedLater rangeMask
		for offset := range actual {
			if actual[offset] = sequenceMaps[index].get(int64(offset)); arrays[0][offset] > arrays[1][offset] {
				expectedLater |= 1 << offset
			}
		}
		require.Equal(t, arrays[index], actual)
		require.Equal(t, expectedLater, getCanonicalMask(t, sequenceMaps[0].findLater(sequenceMaps[1])))
	}
}
