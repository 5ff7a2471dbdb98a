package blockcache

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/blockslice"
	"github.com/pumalo/pumalo/internal/id"
)

// runWithBlockedWriter lets the queue grow during run.
func runWithBlockedWriter(t *testing.T, cache *Cache, run func()) {
	require.NoError(t, cache.disk.runOnWriter(t.Context(), run))
	require.NoError(t, cache.Flush(t.Context()))
}

func TestBacklogGoesToSeveralSegmentsAndSurvivesARestart(t *testing.T) {
	for diskBytes, expectedSegmentCount := range map[int64]int{512 << 20: 1, 1 << 30: 2, 64 << 30: 3} {
		disk := vfs.NewMem()
		cache := openCache(t, disk, 1, diskBytes)
		var hashes []id.Hash
		runWithBlockedWriter(t, cache, func() { hashes = putBlocks(cache, 0, 3*batchSize>>20, 1<<20) })
		require.Equal(t, expectedSegmentCount, cache.disk.countSegments())
		require.NoError(t, cache.Close())

		cache = openCache(t, disk, 1, diskBytes)
		require.Equal(t, len(hashes), countHits(cache.getWhole, hashes))
		require.NoError(t, cache.Clear(t.Context()))
		require.Zero(t, getDirectorySize(t, disk))
	}
}

func TestCycleIsPartlyKeptAlthoughTheQueueRefusedBlocks(t *testing.T) {
	cache, shot := openCycleCache(t), listSerials(0, capacityBlockCount*3/2)
	// The first frame writes only every other block of its first half.
	for _, serial := range shot[:len(shot)/2] {
		if serial%2 == 0 {
			readFrame(t, cache, []int{serial})
			continue
		}
		runWithBlockedWriter(t, cache, func() {
			cache.disk.queuedBytes.Add(MinQueueCapacity)
			defer cache.disk.queuedBytes.Add(-MinQueueCapacity)
			hash, data := newBlock(serial, cycleBlockSize)
			cache.Put(hash, blockslice.NewWhole(data))
		})
	}
	readFrame(t, cache, shot[len(shot)/2:])
	require.LessOrEqual(t, readFrame(t, cache, shot), 45)
}
