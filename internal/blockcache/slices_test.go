package blockcache

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/blockslice"
	"github.com/pumalo/pumalo/internal/id"
)

// newSlicer returns the requests and slices of a new block.
func newSlicer(seed byte) func(blockslice.LeafSet) (blockslice.Request, blockslice.Slice) {
	block := make([]byte, blockslice.MaxBlockSize)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(block)
	hash := id.HashBlock(block)
	return func(leaves blockslice.LeafSet) (blockslice.Request, blockslice.Slice) {
		request := blockslice.Request{Hash: hash, BlockSize: len(block), Leaves: leaves}
		return request, blockslice.NewWhole(block).Cut(request)
	}
}

func TestSlicesSurviveRestartAndGrowToABlock(t *testing.T) {
	disk, cutSlice := vfs.NewMem(), newSlicer(1)
	cache := openCache(t, disk, 1<<20, 16<<20)
	for _, leaves := range []blockslice.LeafSet{0x3, 0xf0, 0x100} {
		request, part := cutSlice(leaves)
		cache.Put(request.Hash, part)
	}
	require.NoError(t, cache.Close())
	require.Less(t, getDirectorySize(t, disk), int64(8*blockslice.LeafSize))

	cache = openCache(t, disk, 1<<20, 16<<20)
	request, expected := cutSlice(0x1f3)
	require.True(t, cache.Contains(request))
	actual, isCached := cache.Get(request, nil)
	require.True(t, isCached)
	require.Equal(t, expected, actual)
	for _, absent := range []blockslice.Request{{Hash: request.Hash}, {Hash: request.Hash, BlockSize: request.BlockSize, Leaves: 0x7}} {
		_, isCached = cache.Get(absent, nil)
		require.False(t, isCached || cache.Contains(absent))
	}

	_, remainder := cutSlice(^request.Leaves)
	require.True(t, cache.Put(request.Hash, remainder).IsWhole())
	require.NoError(t, cache.Close())
	require.Equal(t, 1, countHits(openCache(t, disk, 1<<20, 16<<20).getWhole, []id.Hash{request.Hash}))
}

func TestDamagedSliceOnDiskIsAMiss(t *testing.T) {
	disk := vfs.NewMem()
	cache := openCache(t, disk, 1<<20, 16<<20)
	request, part := newSlicer(1)(0xf0)
	cache.Put(request.Hash, part)
	require.NoError(t, cache.Close())
	file, err := disk.OpenReadWrite(cache.disk.getPath(1, dataSuffix), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte("damage"), 5000)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	_, isCached := openCache(t, disk, 1<<20, 16<<20).Get(request, nil)
	require.False(t, isCached)
}

func TestGrowingSlicesStayWithinTheMemoryLimit(t *testing.T) {
	const memoryBytes = 300 << 10
	cache := openCache(t, vfs.NewMem(), memoryBytes, 1)
	for leafIndex := range 64 {
		for seed := range byte(3) {
			request, part := newSlicer(seed)(1 << leafIndex)
			require.True(t, cache.Put(request.Hash, part).Answers(request))
			require.LessOrEqual(t, cache.memory.getSize(), int64(memoryBytes))
		}
	}
	var actualBytes int64
	for _, entry := range cache.memory.entries.Range {
		actualBytes += entry.(*memoryEntry).getSize()
	}
	require.Equal(t, actualBytes, cache.memory.getSize())
}
