package blockcache

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/blockslice"
)

const (
	cycleBlockSize     = 2000
	capacityBlockCount = 1024
)

func openCycleCache(t *testing.T) *Cache {
	return openCache(t, vfs.NewMem(), 1, capacityBlockCount*(cycleBlockSize+indexEntrySize))
}

func listSerials(first, count int) (serials []int) {
	for index := range count {
		serials = append(serials, first+index)
	}
	return serials
}

// readFrame reads blocks as a reader that fetches its misses does, and returns their percentage.
func readFrame(t *testing.T, cache *Cache, serials []int) (missPercentage int) {
	missCount := 0
	for _, serial := range serials {
		hash, data := newBlock(serial, cycleBlockSize)
		if _, isCached := cache.getWhole(hash); !isCached {
			missCount++
			cache.Put(hash, blockslice.NewWhole(data))
			require.NoError(t, cache.Flush(t.Context()))
			require.True(t, cache.Contains(blockslice.NewWholeRequest(hash)), "other peers cannot get block %d", serial)
		}
	}
	return 100 * missCount / len(serials)
}

func TestCycleLargerThanTheDiskTierIsPartlyKept(t *testing.T) {
	for name, shuffleWindow := range map[string]int{"in order": 1, "nearly in order": 64, "in any order": capacityBlockCount * 3 / 2} {
		t.Run(name, func(t *testing.T) {
			cache, shot, random := openCycleCache(t), listSerials(0, capacityBlockCount*3/2), rand.New(rand.NewPCG(1, 2))
			readFrame(t, cache, listSerials(10_000, capacityBlockCount))
			require.Equal(t, 100, readFrame(t, cache, shot))
			for frame := range 6 {
				for start := 0; start < len(shot); start += shuffleWindow {
					random.Shuffle(shuffleWindow, func(i, j int) { shot[start+i], shot[start+j] = shot[start+j], shot[start+i] })
				}
				missPercentage := readFrame(t, cache, shot)
				t.Logf("frame %d: %d%%", frame+2, missPercentage)
				require.LessOrEqual(t, missPercentage, 45)
			}
		})
	}
}

func TestNewShotDisplacesAKeptCycleAtOnce(t *testing.T) {
	cache := openCycleCache(t)
	for range 3 {
		readFrame(t, cache, listSerials(0, capacityBlockCount*3/2))
	}
	shot := listSerials(10_000, capacityBlockCount*3/4)
	require.Equal(t, 100, readFrame(t, cache, shot))
	require.Zero(t, readFrame(t, cache, shot))
}

func TestEvictedShotReturnsWithItsSecondFrame(t *testing.T) {
	cache, shot := openCycleCache(t), listSerials(0, capacityBlockCount/2)
	readFrame(t, cache, shot)
	readFrame(t, cache, listSerials(10_000, capacityBlockCount))
	readFrame(t, cache, shot)
	readFrame(t, cache, shot)
	require.Zero(t, readFrame(t, cache, shot))
}

func TestScatteredHotBlocksDoNotKeepTheirSegments(t *testing.T) {
	cache, old := openCycleCache(t), listSerials(0, capacityBlockCount*7/8)
	readFrame(t, cache, old)
	var hot []int
	for serial := 0; serial < len(old); serial += 16 {
		hot = append(hot, serial)
	}
	shot := listSerials(10_000, capacityBlockCount*3/4)
	for start := 0; start < len(shot); start += 64 {
		require.Zero(t, readFrame(t, cache, hot))
		readFrame(t, cache, shot[start:start+64])
	}
	require.Zero(t, readFrame(t, cache, shot))
}
