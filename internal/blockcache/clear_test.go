package blockcache

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestClearLeavesNoBlockOrSliceInEitherTier(t *testing.T) {
	disk := vfs.NewMem()
	cache := openCache(t, disk, 1<<20, 16<<20)
	hashes := putBlocks(cache, 0, 40, 100<<10)
	require.NoError(t, cache.Flush(t.Context()))
	require.Positive(t, getDirectorySize(t, disk))
	request, queued := newSlicer(1)(0x3)
	cache.Put(request.Hash, queued)

	require.NoError(t, cache.Clear(t.Context()))
	require.Zero(t, getDirectorySize(t, disk))
	require.Zero(t, countHits(cache.getWhole, hashes))
	require.False(t, cache.Contains(request))

	hashes = putBlocks(cache, 0, 40, 100<<10)
	require.NoError(t, cache.Close())
	require.Equal(t, len(hashes), countHits(openCache(t, disk, 1<<20, 16<<20).getWhole, hashes))
}
