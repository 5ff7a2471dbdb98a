package blockstore

import (
	"bytes"
	"context"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/testenv"
)

// withSyncHook runs hook before each sync of a segment.
func withSyncHook(fileSystem vfs.FS, hook func() error) vfs.FS {
	return errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData {
			return hook()
		}
		return nil
	}))
}

func TestConcurrentWritersShareSyncs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var syncCount atomic.Int64
		disk := vfs.NewCrashableMem()
		store := openStore(t, Config{FS: withSyncHook(disk, func() error {
			syncCount.Add(1)
			time.Sleep(time.Millisecond)
			return nil
		})})
		var writers sync.WaitGroup
		blocks := make([]Block, 100)
		for i := range blocks {
			blocks[i] = newBlock(uint64(i), 500)
			writers.Go(func() { assert.NoError(t, store.Put(t.Context(), blocks[i:i+1])) })
		}
		writers.Wait()
		require.LessOrEqual(t, syncCount.Load(), int64(2))
		requireBlocks(t, openStore(t, Config{FS: disk.CrashClone(vfs.CrashCloneCfg{})}), blocks)
	})
}

func TestBlockIsInvisibleUntilSynced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := openStore(t, Config{FS: withSyncHook(vfs.NewMem(), func() error {
			time.Sleep(time.Second)
			return syscall.EIO
		})})
		block := newBlock(1, 100)
		go func() { assert.ErrorIs(t, store.Put(t.Context(), []Block{block}), syscall.EIO) }()
		synctest.Wait()
		_, isStored := store.Stat(block.Hash)
		require.False(t, isStored)

		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		require.ErrorIs(t, store.Put(ctx, []Block{block}), context.DeadlineExceeded)
		areStored, err := store.Confirm(t.Context(), []id.Hash{block.Hash}, 0)
		require.NoError(t, err)
		require.Equal(t, []bool{false}, areStored)
	})
}

// The kernel reports a lost write to one sync only, which need not be the sync of that write's commit.
func TestCommitAfterFailedSyncOfSameSegmentFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var syncCount atomic.Int64
		store := openStore(t, Config{FS: withSyncHook(vfs.NewMem(), func() error {
			if syncCount.Add(1) > 1 {
				return nil
			}
			time.Sleep(time.Second)
			return syscall.EIO
		})})
		go func() { assert.Error(t, store.Put(t.Context(), []Block{newBlock(1, 100)})) }()
		synctest.Wait()
		require.ErrorIs(t, store.Put(t.Context(), []Block{newBlock(2, 100)}), syscall.EIO)
		requireBlocks(t, store, putBlocks(t, store, 1, 2, 100))
	})
}

// This is the race between a sweep and a writer that stores equal content, with compaction and readers running too.
func TestConfirmedBlockSurvivesConcurrentDelete(t *testing.T) {
	store := openStore(t, Config{FS: vfs.NewMem(), Capacity: 8 << 20})
	permanent := putBlocks(t, store, 1<<32, 20, 2000)
	for deadline, seed := time.Now().Add(5*maintenanceDelay), uint64(0); seed < 2000 && time.Now().Before(deadline); seed++ {
		block := putBlocks(t, store, seed, 1, 2000)[0]
		hashes := []id.Hash{block.Hash}
		var deletedCount int
		var racers sync.WaitGroup
		racers.Go(func() {
			var err error
			deletedCount, err = store.Delete(t.Context(), hashes, func(entry Entry) bool { return entry.Epoch == 0 })
			assert.NoError(t, err)
		})
		areStored, err := store.Confirm(t.Context(), hashes, 1)
		require.NoError(t, err)
		racers.Wait()
		_, isStored := store.Stat(block.Hash)
		require.Equal(t, areStored[0], isStored)
		require.Equal(t, isStored, deletedCount == 0)
		_, err = store.Delete(t.Context(), hashes, nil)
		require.NoError(t, err)
		requireBlocks(t, store, permanent)
	}
}

func TestScanOfDamagedSegmentKeepsOtherRecords(t *testing.T) {
	disk := vfs.NewCrashableMem()
	store := openStore(t, Config{FS: disk})
	blocks := putBlocks(t, store, 0, 10, 70_000)
	// A block may contain what looks like records, as when someone saves a segment file.
	deletion := record{kind: deletionRecord, hash: blocks[0].Hash, argument: 1}
	container := bytes.Repeat(deletion.appendHeader(nil, 0), 10)
	require.NoError(t, store.Put(t.Context(), []Block{{Hash: id.HashBlock(container), Data: container}}))
	blocks = append(blocks, putBlocks(t, store, 10, 1, 100)...)

	overwriteFile(t, disk, listPaths(t, disk, segmentSuffix)[0], 8, []byte("damage"))
	damageRecord(t, store, id.HashBlock(container), 5)
	damageRecord(t, store, blocks[3].Hash, 5)
	damageRecord(t, store, blocks[4].Hash, 1000)
	recovered := openStore(t, Config{FS: disk.CrashClone(vfs.CrashCloneCfg{})})
	require.EqualValues(t, 9, recovered.GetUsage().BlockCount)
	requireBlocks(t, recovered, blocks[:3])
	requireBlocks(t, recovered, blocks[5:])
}

func TestTruncatedSegmentDropsOnlyItsTail(t *testing.T) {
	directory := t.TempDir()
	store := openStore(t, Config{Directory: directory})
	blocks := putBlocks(t, store, 0, 3, 100_000)
	path := store.getPath(store.mu.active.getName() + segmentSuffix)
	require.NoError(t, store.Close())
	require.NoError(t, os.Truncate(path, 250_000))
	store = openStore(t, Config{Directory: directory})
	require.EqualValues(t, 2, store.GetUsage().BlockCount)
	requireBlocks(t, store, blocks[:2])
}

func TestCorruptBlockIsQuarantinedByGetAndScrub(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewCrashableMem()
		reports := make(chan id.Hash, 10)
		store := openStore(t, Config{FS: disk})
		store.SetObserver(func(entry Entry, isAdded bool) {
			if !isAdded {
				reports <- entry.Hash
			}
		})
		blocks := putBlocks(t, store, 0, 200, 1000)
		damageRecord(t, store, blocks[0].Hash, 500)
		damageRecord(t, store, blocks[1].Hash, 500)

		_, err := store.Get(blocks[0].Hash)
		require.ErrorIs(t, err, errkind.Corrupt)
		require.Equal(t, blocks[0].Hash, <-reports)
		_, err = store.Get(blocks[0].Hash)
		require.ErrorIs(t, err, errkind.NotFound)
		require.Equal(t, blocks[1].Hash, <-reports, "found by the scrub")
		require.Empty(t, reports)

		require.NoError(t, store.Put(t.Context(), blocks[:2]))
		requireBlocks(t, openStore(t, Config{FS: disk.CrashClone(vfs.CrashCloneCfg{})}), blocks)
	})
}

func TestScrubRewritesBlockWithDamagedHeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewCrashableMem()
		store := openStore(t, Config{FS: disk})
		blocks := putBlocks(t, store, 0, 10, 1000)
		damageRecord(t, store, blocks[3].Hash, 20)
		time.Sleep(2 * maxFirstScrubDelay)
		requireBlocks(t, openStore(t, Config{FS: disk.CrashClone(vfs.CrashCloneCfg{})}), blocks)
	})
}

func TestCompactionKeepsBlocksThatDamageHidesFromScan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewMem()
		store := openStore(t, Config{FS: disk})
		blocks := putBlocks(t, store, 0, 10, 1000)
		require.NoError(t, store.Close())
		store = openStore(t, Config{FS: disk})
		original := listPaths(t, disk, segmentSuffix)[0]
		overwriteFile(t, disk, listPaths(t, disk, indexSuffix)[0], 30, []byte("damage"))
		damageRecord(t, store, blocks[0].Hash, 5)
		_, err := store.Delete(t.Context(), getHashes(blocks[2:]), nil)
		require.NoError(t, err)
		time.Sleep(time.Second)
		require.NotContains(t, listPaths(t, disk, segmentSuffix), original)
		requireBlocks(t, store, blocks[:2])
	})
}

func TestOverwritingAndRestampingReachSteadySize(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := openStore(t, Config{FS: vfs.NewMem(), Capacity: 4 << 20})
		permanent := putBlocks(t, store, 1<<32, 500, 100)
		var previous []Block
		for round := range 100 {
			_, err := store.Delete(t.Context(), getHashes(previous), nil)
			require.NoError(t, err)
			previous = putBlocks(t, store, uint64(round*100), 50, 4000)
			_, err = store.Confirm(t.Context(), getHashes(permanent), id.Epoch(round))
			require.NoError(t, err)
			time.Sleep(time.Second)
			usage := store.GetUsage()
			require.Less(t, usage.DiskBytes, 3*usage.LiveBytes)
		}
		requireBlocks(t, store, append(permanent, previous...))
	})
}

// fillStore stores blocks until the store refuses one for lack of space.
func fillStore(t *testing.T, store *Store, size int, useReserve bool) (blocks []Block) {
	for {
		block := newBlock(uint64(store.GetUsage().BlockCount), size)
		block.UseReserve = useReserve
		if err := store.Put(t.Context(), []Block{block}); err != nil {
			require.ErrorIs(t, err, errkind.NoSpace)
			return blocks
		}
		blocks = append(blocks, block)
	}
}

func TestFullStoreKeepsReserveAndRecovers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const capacity = 8 << 20
		store := openStore(t, Config{FS: vfs.NewMem(), Capacity: capacity})
		dataBlocks := fillStore(t, store, 100_000, false)
		require.Less(t, store.GetUsage().FreeBytes, int64(101_000))
		require.Greater(t, len(fillStore(t, store, 4000, false)), 100)
		require.Greater(t, len(fillStore(t, store, 4000, true)), 100)
		require.LessOrEqual(t, store.GetUsage().DiskBytes, int64(capacity+capacity/256))

		dataBlocks[0].Epoch = 7
		require.NoError(t, store.Put(t.Context(), dataBlocks[:1]), "an existing block needs no space")
		var everyThird []id.Hash
		for i := 1; i < len(dataBlocks); i += 3 {
			everyThird = append(everyThird, dataBlocks[i].Hash)
		}
		_, err := store.Delete(t.Context(), everyThird, nil)
		require.NoError(t, err)
		putBlocks(t, store, 1<<32, 10, 100_000) // It waits for the compaction.
	})
}

func TestStoreLeavesFreeSpaceOnFileSystem(t *testing.T) {
	disk := vfs.NewMem()
	disk.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: 4 << 30})
	store := openStore(t, Config{FS: disk})
	require.Equal(t, Usage{Capacity: 50 << 30}, store.GetUsage())
	err := store.Put(t.Context(), []Block{newBlock(0, 100_000)})
	require.ErrorIs(t, err, errkind.NoSpace)
	require.ErrorContains(t, err, "4.0 GiB are free, and the store leaves 5.0 GiB")
	putBlocks(t, store, 0, 1, 1000)
}

// openStoreOnFullFileSystem returns a store with a ballast file and the returned blocks, whose file system another file has filled.
func openStoreOnFullFileSystem(t *testing.T) (*Store, []Block) {
	directory := t.TempDir()
	if err := syscall.Mount("tmpfs", directory, "tmpfs", 0, "size=48m"); err != nil {
		testenv.SkipMissing(t, "cannot mount a tmpfs: %v", err)
	}
	t.Cleanup(func() { require.NoError(t, syscall.Unmount(directory, 0)) })
	store := openStore(t, Config{Directory: directory + "/blocks", Capacity: 40 << 20})
	blocks := putBlocks(t, store, 0, 200, 100_000)
	require.Eventually(t, func() bool {
		info, err := os.Stat(store.getPath(ballastName))
		return err == nil && info.Size() == 2<<20
	}, time.Minute, 10*time.Millisecond)
	require.ErrorIs(t, os.WriteFile(directory+"/other", make([]byte, 48<<20), 0o600), syscall.ENOSPC)
	return store, blocks
}

func TestRemovalIsAdmittedOnCompletelyFullFileSystem(t *testing.T) {
	store, _ := openStoreOnFullFileSystem(t)
	time.Sleep(diskReadingLifetime)
	block := newBlock(1000, 10_000)
	require.ErrorIs(t, store.Put(t.Context(), []Block{block}), errkind.NoSpace)
	block.UseReserve = true
	require.NoError(t, store.Put(t.Context(), []Block{block}))
	requireBlocks(t, store, []Block{block})
}

func TestCompletelyFullFileSystem(t *testing.T) {
	store, blocks := openStoreOnFullFileSystem(t)
	require.ErrorIs(t, store.Put(t.Context(), []Block{newBlock(1000, 100_000)}), errkind.NoSpace)
	requireBlocks(t, store, blocks)
	var kept, deleted []Block
	for i := 0; i < len(blocks); i += 2 {
		kept, deleted = append(kept, blocks[i]), append(deleted, blocks[i+1])
	}
	if _, err := store.Delete(t.Context(), getHashes(deleted), nil); err != nil {
		require.ErrorIs(t, err, errkind.NoSpace)
	}
	require.Eventually(t, func() bool { return store.GetUsage().FreeBytes > 4<<20 }, time.Minute, 10*time.Millisecond)
	kept = append(kept, putBlocks(t, store, 1000, 10, 100_000)...) // The compaction of the next segment takes space until it ends.
	require.NoError(t, store.Close())
	requireBlocks(t, openStore(t, Config{Directory: store.config.Directory}), kept)
}

func TestInvalidUseIsRefused(t *testing.T) {
	disk := vfs.NewMem()
	store := openStore(t, Config{FS: disk})
	require.Empty(t, listPaths(t, disk, segmentSuffix), "an idle store allocates nothing")
	require.ErrorIs(t, store.Put(t.Context(), []Block{newBlock(0, MaxBlockSize+1)}), errkind.TooLarge)
	blocks := putBlocks(t, store, 0, 1, MaxBlockSize)
	_, err := Open(Config{FS: disk, Directory: testDirectory})
	require.ErrorContains(t, err, "another process")

	require.NoError(t, store.Close())
	require.ErrorIs(t, store.Put(t.Context(), blocks), errkind.Unavailable)
	_, err = store.Get(blocks[0].Hash)
	require.ErrorIs(t, err, errkind.Unavailable)

	for _, suffix := range []string{indexSuffix, segmentSuffix} {
		path := listPaths(t, disk, suffix)[0]
		overwriteFile(t, disk, path, 0, encodeFileHeader(formatVersion+1))
		_, err = Open(Config{FS: disk, Directory: testDirectory})
		require.ErrorIs(t, err, errkind.Unsupported)
		require.ErrorContains(t, err, "format version is 2")
		require.NoError(t, disk.Remove(path))
	}
}

func FuzzScanSegment(f *testing.F) {
	block := newBlock(0, 10)
	r := record{kind: blockRecord, hash: block.Hash, argument: 10, offset: fileHeaderSize}
	f.Add(append(r.appendHeader(encodeFileHeader(formatVersion), 0), block.Data...))
	f.Fuzz(func(t *testing.T, data []byte) {
		records, _, _ := scanSegment(bytes.NewReader(data), 0, nil)
		for _, r := range records {
			if content := data[int64(r.offset)+recordHeaderSize : int64(r.offset)+r.getSize()]; r.kind == blockRecord {
				require.Equal(t, r.hash, id.HashBlock(content))
			}
		}
	})
}

func FuzzDecodeIndexFile(f *testing.F) {
	f.Add((&record{kind: stampRecord, epoch: 3}).appendHeader(nil, 0))
	f.Fuzz(func(t *testing.T, body []byte) {
		data := appendChecksum(append(encodeFileHeader(formatVersion), body...))
		if records, err := decodeIndexFile(data); err == nil {
			require.Equal(t, data, encodeIndexFile(records))
		}
	})
}
