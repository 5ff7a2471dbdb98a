package blockcache

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/blockslice"
	"github.com/pumalo/pumalo/internal/encryption"
	"github.com/pumalo/pumalo/internal/id"
)

func TestDiskTierKeepsNoPlaintextOnceItHasAKey(t *testing.T) {
	config := Config{FS: emptyDisk{vfs.Default}, Directory: t.TempDir(), MemoryBytes: 1, DiskBytes: 1 << 30, DiskKey: new(encryption.DiskKey)}
	hasPlaintext := func(serial int) bool {
		_, pattern := newBlock(serial, 64)
		paths, err := filepath.Glob(filepath.Join(config.Directory, "*"))
		require.NoError(t, err)
		for _, path := range paths {
			data, err := os.ReadFile(path)
			if require.NoError(t, err); bytes.Contains(data, pattern) {
				return true
			}
		}
		return false
	}
	cache, err := Open(config)
	require.NoError(t, err)
	earlier := putBlocks(cache, 1, 3, 1000)
	require.NoError(t, cache.Flush(t.Context()))
	require.True(t, hasPlaintext(1))

	config.DiskKey.SetSecret(encryption.Secret{1})
	require.NoError(t, cache.RemovePlaintext(t.Context()))
	require.Zero(t, countHits(cache.getWhole, earlier))
	hashes := putBlocks(cache, 10, 3, 1004) // through the page cache
	require.NoError(t, cache.Flush(t.Context()))
	hashes = append(hashes, putBlocks(cache, 20, 8, 200_004)...) // with O_DIRECT
	request, slice := newSlicer(1)(0b110)
	cache.Put(request.Hash, slice)
	require.NoError(t, cache.RemovePlaintext(t.Context()))
	require.NoError(t, cache.Close())
	for _, serial := range []int{1, 10, 12, 20, 27} {
		require.False(t, hasPlaintext(serial), "block %d", serial)
	}

	_, err = Open(Config{Directory: config.Directory})
	require.ErrorIs(t, err, encryption.ErrWrongKey)
	cache, err = Open(config)
	require.NoError(t, err)
	defer cache.Close()
	require.Equal(t, len(hashes), countHits(cache.getWhole, hashes))
	getForPeer := func(hash id.Hash) (blockslice.Slice, bool) {
		return cache.GetForPeer(blockslice.NewWholeRequest(hash), nil)
	}
	require.Equal(t, len(hashes), countHits(getForPeer, hashes))
	cached, isCached := cache.Get(request, nil)
	require.True(t, isCached)
	require.Equal(t, slice.Data, cached.Data)
}
