package blockcache

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/blockslice"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
)

// sharedDisk is a file system of 1 TiB, of which other programs leave freeBytes.
type sharedDisk struct {
	vfs.FS
	t         *testing.T
	freeBytes atomic.Int64
}

func newSharedDisk(t *testing.T, freeBytes int64) *sharedDisk {
	disk := &sharedDisk{FS: vfs.NewMem(), t: t}
	disk.freeBytes.Store(freeBytes)
	return disk
}

func (d *sharedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: uint64(d.freeBytes.Load() - getDirectorySize(d.t, d.FS))}, nil
}

// emptyDisk reports 1 TiB of free space, whatever the machine has.
type emptyDisk struct{ vfs.FS }

func (emptyDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 1 << 40}, nil
}

func warmBlocks(t *testing.T, cache *Cache, serials []int) error {
	return cache.Warm(t.Context(), func(put func(id.Hash, blockslice.Slice) blockslice.Slice) {
		for _, serial := range serials {
			hash, data := newBlock(serial, cycleBlockSize)
			put(hash, blockslice.NewWhole(data))
		}
	})
}

func TestDefaultSizeFollowsTheFreeSpace(t *testing.T) {
	for freeGibibytes, expectedGibibytes := range map[int64]int64{820: 400, 100: 40, 35: 10, 24: 4} {
		require.Equal(t, expectedGibibytes<<30, openCache(t, newSharedDisk(t, freeGibibytes<<30), 1, 0).disk.readSpaceLimit().byteCount)
	}
	require.EqualValues(t, 1<<30, openCache(t, newSharedDisk(t, 820<<30), 1, 1<<30).disk.readSpaceLimit().byteCount)
}

func TestIdleDiskTierGivesSpaceBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := newSharedDisk(t, 100<<30)
		cache := openCache(t, disk, 1, 32<<20)
		putBlocks(cache, 0, 256, 64<<10)
		time.Sleep(time.Minute)
		require.Greater(t, getDirectorySize(t, disk), int64(16<<20))
		disk.freeBytes.Store(maxReservedBytes + 8<<20)
		time.Sleep(spaceCheckInterval)
		synctest.Wait()
		require.InDelta(t, 7<<20, getDirectorySize(t, disk), 3<<19)
	})
}

func TestDiskTierRecoversFromTheRemovalOfItsDirectory(t *testing.T) {
	for name, refill := range map[string]func(*testing.T, *Cache, []int){
		"warm": func(t *testing.T, cache *Cache, serials []int) { require.NoError(t, warmBlocks(t, cache, serials)) },
		"put":  func(t *testing.T, cache *Cache, serials []int) { readFrame(t, cache, serials) },
	} {
		t.Run(name, func(t *testing.T) {
			config, serials := Config{FS: emptyDisk{vfs.Default}, Directory: filepath.Join(t.TempDir(), "cache"), MemoryBytes: 1}, listSerials(0, 10)
			cache, err := Open(config)
			require.NoError(t, err)
			readFrame(t, cache, serials)
			require.NoError(t, os.RemoveAll(config.Directory))
			refill(t, cache, serials)
			require.NoError(t, cache.Close())

			cache, err = Open(config)
			require.NoError(t, err)
			defer cache.Close()
			require.Zero(t, readFrame(t, cache, serials))
			require.NoError(t, os.RemoveAll(config.Directory))
			require.NoError(t, cache.Clear(t.Context()))
		})
	}
}

func TestWarmReportsThatItCannotWrite(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "cache")
	cache, err := Open(Config{FS: emptyDisk{vfs.Default}, Directory: directory})
	require.NoError(t, err)
	defer cache.Close()
	require.NoError(t, warmBlocks(t, cache, []int{1}))
	require.NoError(t, os.RemoveAll(directory))
	require.NoError(t, os.WriteFile(directory, nil, 0o600))
	require.ErrorContains(t, warmBlocks(t, cache, []int{1}), directory)

	require.ErrorIs(t, warmBlocks(t, openCache(t, newSharedDisk(t, 1<<30), 1, 0), []int{1}), errkind.NoSpace)
}

func TestWarmKeepsAShotThatWasEvictedBefore(t *testing.T) {
	cache, shot := openCycleCache(t), listSerials(0, capacityBlockCount/2)
	readFrame(t, cache, shot)
	readFrame(t, cache, listSerials(10_000, capacityBlockCount))
	readFrame(t, cache, shot)
	require.NoError(t, warmBlocks(t, cache, shot))
	require.Zero(t, readFrame(t, cache, shot))
}
