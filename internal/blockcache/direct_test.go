package blockcache

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/blockbuffer"
	"github.com/pumalo/pumalo/internal/blockslice"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/testenv"
)

// getDirectDirectory skips the test unless temporary files are on a file system that is known to honor O_DIRECT.
func getDirectDirectory(t *testing.T) string {
	directory := t.TempDir()
	var status unix.Statfs_t
	require.NoError(t, unix.Statfs(directory, &status))
	if status.Type != unix.EXT4_SUPER_MAGIC && status.Type != unix.XFS_SUPER_MAGIC {
		testenv.SkipOptional(t, "the temporary directory is on neither ext4 nor XFS")
	}
	return directory
}

// getResidentFraction returns the fraction of a file that is in the page cache.
func getResidentFraction(t *testing.T, path string) float64 {
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	info, err := file.Stat()
	require.NoError(t, err)
	mapping, err := unix.Mmap(int(file.Fd()), 0, int(info.Size()), unix.PROT_READ, unix.MAP_SHARED)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(mapping)) }()
	pages := make([]byte, (len(mapping)-1)/os.Getpagesize()+1)
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&mapping[0])), uintptr(len(mapping)), uintptr(unsafe.Pointer(&pages[0])))
	require.Zero(t, errno)
	residentCount := 0
	for _, page := range pages {
		residentCount += int(page & 1)
	}
	return float64(residentCount) / float64(len(pages))
}

func TestLargeBatchesBypassThePageCache(t *testing.T) {
	config := Config{FS: emptyDisk{vfs.Default}, Directory: getDirectDirectory(t)}
	cache, err := Open(config)
	require.NoError(t, err)
	// Small and large batches alternate, and none starts or ends at a page boundary.
	var hashes []id.Hash
	for index, size := range []int{1004, 2<<20 + 12, 5000, 1<<20 + 4092, 3<<20 + 8, 40} {
		hashes = append(hashes, putBlocks(cache, index, 1, size)...)
		require.NoError(t, cache.Flush(t.Context()))
	}
	require.NoError(t, cache.Close())
	fraction := getResidentFraction(t, cache.disk.getPath(1, dataSuffix))
	assert.Less(t, fraction, 0.5)

	cache, err = Open(config)
	require.NoError(t, err)
	assert.Equal(t, len(hashes), countHits(cache.getWhole, hashes))
	require.NoError(t, cache.Close())
}

func TestDirectWritesPauseWhenTheQueueGrows(t *testing.T) {
	file, err := vfs.Default.Create(filepath.Join(getDirectDirectory(t), "data"), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	defer file.Close()
	writer := directWriter{maxQueuedBytes: 16 << 20}
	var queuedBytes atomic.Int64
	tryWrite := func() bool {
		return writer.tryWrite(file, nil, []queuedBlock{{data: make([]byte, batchSize)}}, 0, batchSize, &queuedBytes)
	}
	require.True(t, tryWrite())
	assert.Zero(t, writer.resumeTime.Load())

	queuedBytes.Store(writer.maxQueuedBytes + 1)
	require.True(t, tryWrite())
	assert.NotZero(t, writer.resumeTime.Load())
	writer.resumeTime.Store(new(time.Now().Add(time.Hour)))
	assert.False(t, tryWrite())
}

func TestLargeBlocksForPeersBypassThePageCache(t *testing.T) {
	const blockSize = 200_004 // Few blocks start or end at a page boundary.
	cache, err := Open(Config{FS: emptyDisk{vfs.Default}, Directory: getDirectDirectory(t), MemoryBytes: 1})
	require.NoError(t, err)
	defer func() { require.NoError(t, cache.Close()) }()
	hashes := putBlocks(cache, 0, 16, blockSize)
	require.NoError(t, cache.Flush(t.Context()))
	file, err := os.Open(cache.disk.getPath(1, dataSuffix))
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, file.Sync())
	require.NoError(t, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))

	var scope blockbuffer.Scope
	defer scope.Close()
	getForPeer := func(hash id.Hash) (blockslice.Slice, bool) {
		return cache.GetForPeer(blockslice.NewWholeRequest(hash), &scope)
	}
	assert.Equal(t, len(hashes), countHits(getForPeer, hashes))
	assert.Less(t, getResidentFraction(t, file.Name()), 0.5)
}
