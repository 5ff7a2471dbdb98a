package blockcache

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pumalo/pumalo/internal/blockslice"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
)

func newBlock(serial, size int) (id.Hash, []byte) {
	data := bytes.Repeat(binary.LittleEndian.AppendUint32(nil, uint32(serial)), size/4)
	return id.HashBlock(data), data
}

type cleanupT interface {
	require.TestingT
	Cleanup(func())
}

func openCache(t cleanupT, fileSystem vfs.FS, memoryBytes, diskBytes int64) *Cache {
	cache, err := Open(Config{FS: fileSystem, Directory: "/", MemoryBytes: memoryBytes, DiskBytes: diskBytes})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cache.Close()) })
	return cache
}

func putBlocks(cache *Cache, firstSerial, count, size int) (hashes []id.Hash) {
	for serial := range count {
		hash, data := newBlock(firstSerial+serial, size)
		cache.Put(hash, blockslice.NewWhole(data))
		hashes = append(hashes, hash)
	}
	return hashes
}

func (c *Cache) getWhole(hash id.Hash) (blockslice.Slice, bool) {
	return c.Get(blockslice.NewWholeRequest(hash), nil)
}

func (c *Cache) getFromMemory(hash id.Hash) (blockslice.Slice, bool) {
	return c.GetFromMemory(hash, nil)
}

func countHits(get func(id.Hash) (blockslice.Slice, bool), hashes []id.Hash) (hitCount int) {
	for _, hash := range hashes {
		if data, isCached := get(hash); isCached && id.HashBlock(data.Data) == hash {
			hitCount++
		}
	}
	return hitCount
}

func getDirectorySize(t require.TestingT, fileSystem vfs.FS) (size int64) {
	names, err := fileSystem.List("/")
	require.NoError(t, err)
	for _, name := range names {
		info, err := fileSystem.Stat(name)
		require.NoError(t, err)
		size += info.Size()
	}
	return size
}

func TestCacheIsCorrectAndBoundedThroughCrashes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rapid.SyncTest(t, func(t *rapid.T) {
			const memoryBytes, diskBytes = 100_000, 300_000
			disk := vfs.NewCrashableMem()
			cache := openCache(t, disk, memoryBytes, diskBytes)
			drawBlock := func(t *rapid.T) (id.Hash, []byte) {
				serial := rapid.IntRange(0, 30).Draw(t, "serial")
				return newBlock(serial, serial*serial*100)
			}
			t.Repeat(map[string]func(*rapid.T){
				"put": func(t *rapid.T) {
					hash, data := drawBlock(t)
					cache.Put(hash, blockslice.NewWhole(data))
					require.Equal(t, 1, countHits(cache.getWhole, []id.Hash{hash}))
				},
				"get": func(t *rapid.T) {
					hash, expected := drawBlock(t)
					if data, isCached := cache.getWhole(hash); isCached {
						require.Equal(t, expected, data.Data)
					} else {
						require.False(t, cache.Contains(blockslice.NewWholeRequest(hash)))
					}
				},
				"wait": func(*rapid.T) { time.Sleep(2 * writeDelay) },
				"crash": func(t *rapid.T) {
					require.NoError(t, cache.Close())
					random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
					disk = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 90, RNG: random})
					cache = openCache(t, disk, memoryBytes, diskBytes)
				},
				"": func(t *rapid.T) {
					synctest.Wait()
					require.LessOrEqual(t, cache.memory.getSize(), int64(memoryBytes))
					require.LessOrEqual(t, getDirectorySize(t, disk), int64(diskBytes))
				},
			})
		})
	})
}

func TestDiskTierSurvivesRestartAndKeepsHotBlocks(t *testing.T) {
	disk := vfs.NewMem()
	cache := openCache(t, disk, 1, 1<<20)
	hot := putBlocks(cache, 0, 10, 4000)
	cold := putBlocks(cache, 10, 10, 4000)
	for round := range 100 {
		require.NoError(t, cache.Close())
		cache = openCache(t, disk, 1, 1<<20)
		require.Equal(t, len(hot), countHits(cache.getWhole, hot))
		putBlocks(cache, 100+10*round, 10, 4000)
	}
	require.Zero(t, countHits(cache.getWhole, cold))
}

func TestStreamingKeepsSmallBlocksHotBlocksAndReadAhead(t *testing.T) {
	cache := openCache(t, vfs.NewMem(), 4<<20, 1)
	small := putBlocks(cache, 0, 100, 4000)
	hot := putBlocks(cache, 500, 5, 64<<10)
	const window = 16
	stream := putBlocks(cache, 1000, window, 64<<10)
	for position := range 500 {
		require.Equal(t, 1, countHits(cache.getFromMemory, stream[position:position+1]), "position %d", position)
		require.Equal(t, len(hot), countHits(cache.getFromMemory, hot))
		stream = append(stream, putBlocks(cache, 2000+position, 1, 64<<10)...)
	}
	require.Equal(t, len(small), countHits(cache.getFromMemory, small))
	require.Zero(t, testing.AllocsPerRun(100, func() { cache.GetFromMemory(small[0], nil) }))
}

func TestSlowOrFailingDiskNeverBlocksPut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache := openCache(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind != errorfs.OpFileWrite {
				return nil
			}
			time.Sleep(time.Hour)
			return syscall.ENOSPC
		})), 4<<20, 0)
		putBlocks(cache, 0, 1, 100)
		time.Sleep(time.Second)
		start := time.Now()
		hashes := putBlocks(cache, 1, 80, 1<<20)
		require.Zero(t, time.Since(start))
		require.Less(t, countHits(cache.getWhole, hashes), 70, "the queue is bounded")
		require.NoError(t, cache.Flush(t.Context()))
		require.Equal(t, 3, countHits(cache.getWhole, hashes))
	})
}

func TestFastStreamLosesNoBlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache := openCache(t, vfs.NewMem(), 1, 0)
		var hashes []id.Hash
		for serial := range MinQueueCapacity>>20 + 16 {
			hashes = append(hashes, putBlocks(cache, serial, 1, 1<<20)...)
			time.Sleep(time.Millisecond)
		}
		require.Equal(t, len(hashes), countHits(cache.getWhole, hashes))
	})
}

func TestDiskTierYieldsToFullFileSystem(t *testing.T) {
	disk := vfs.NewMem()
	cache := openCache(t, disk, 1, 0)
	hashes := putBlocks(cache, 0, 10, 4000)
	require.NoError(t, cache.Flush(t.Context()))
	require.Equal(t, 10, countHits(cache.getWhole, hashes))
	disk.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: 9 << 30})
	putBlocks(cache, 10, 1, 4000)
	require.NoError(t, cache.Flush(t.Context()))
	require.Zero(t, getDirectorySize(t, disk))
}

func TestConcurrentUse(t *testing.T) {
	cache := openCache(t, vfs.NewMem(), 50_000, 200_000)
	var users sync.WaitGroup
	for user := range 4 {
		users.Go(func() {
			for i := range 2000 {
				hash, expected := newBlock((i*7+user)%150, 2000)
				if data, isCached := cache.getWhole(hash); isCached {
					assert.Equal(t, expected, data.Data)
				} else if cache.Put(hash, blockslice.NewWhole(expected)); i%10 == 0 {
					assert.NoError(t, cache.Flush(t.Context()))
				}
			}
		})
	}
	users.Wait()
}

func TestUnknownFormatVersionIsRefused(t *testing.T) {
	disk := vfs.NewMem()
	file, err := disk.Create("/0000000001.v2.data", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	_, err = Open(Config{FS: disk, Directory: "/"})
	require.ErrorIs(t, err, errkind.Unsupported)
}

func FuzzDecodeIndex(f *testing.F) {
	f.Add(appendIndexEntry(nil, indexEntry{1, location{1, 2, 3}}), int64(5))
	f.Fuzz(func(t *testing.T, data []byte, dataSize int64) {
		for _, entry := range decodeIndex(data, 1, dataSize) {
			require.LessOrEqual(t, int64(entry.offset)+int64(entry.size), dataSize)
		}
	})
}

func BenchmarkGetFromMemory(b *testing.B) {
	cache := openCache(b, vfs.NewMem(), 0, 1)
	hashes := putBlocks(cache, 0, 100_000, 100)
	b.ResetTimer()
	b.RunParallel(func(iterations *testing.PB) {
		popularity := rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 0)), 1.1, 1, uint64(len(hashes)-1))
		for iterations.Next() {
			if _, isCached := cache.GetFromMemory(hashes[popularity.Uint64()], nil); !isCached {
				b.Error("cache miss")
			}
		}
	})
}

func TestTinyBlocksAreLimitedInNumber(t *testing.T) {
	const memoryBytes, diskBytes, blockSize, batchLength = 1 << 20, 32 << 20, 64, minBlockLimit / 8
	cache := openCache(t, vfs.NewMem(), memoryBytes, diskBytes)
	var newest []id.Hash
	for serial := 0; serial < 2*minBlockLimit; serial += batchLength {
		newest = putBlocks(cache, serial, batchLength, blockSize)
		require.NoError(t, cache.Flush(t.Context()))
	}
	require.Equal(t, memoryBytes/minEntrySize, countHits(cache.getFromMemory, newest))
	require.Equal(t, batchLength, countHits(cache.getWhole, newest))
	require.LessOrEqual(t, cache.disk.countBlocks(), int64(minBlockLimit+batchLength))
}
