package storage_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/internal/testcluster"
)

// saveRange writes data in a save of its own. With os.O_APPEND it ignores offset.
func saveRange(t *testing.T, path string, flags int, data []byte, offset int) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|flags, 0o644)
	require.NoError(t, err)
	if flags&os.O_APPEND != 0 {
		_, err = file.Write(data)
	} else {
		_, err = file.WriteAt(data, int64(offset))
	}
	require.NoError(t, err)
	require.NoError(t, file.Close())
}

func TestAppendsTakeSpaceInProportion(t *testing.T) {
	t.Parallel()
	const lineCount, lineSize = 1000, 250
	cluster := testcluster.Start(t, testcluster.Options{Mounts: 2})
	expected, initialBytes := newContent(1, lineCount*lineSize), sumPeerMetric(cluster, "pumalo_blockstore_live_bytes")
	for offset := 0; offset < len(expected); offset += lineSize {
		saveRange(t, cluster.Mounts[0]+"/job.log", os.O_APPEND, expected[offset:offset+lineSize], 0)
	}
	bytesPerCopy := (sumPeerMetric(cluster, "pumalo_blockstore_live_bytes") - initialBytes) / 3
	t.Logf("%d appends of %d bytes took %.0f KiB for each copy", lineCount, lineSize, bytesPerCopy/1024)
	require.Less(t, bytesPerCopy, 5000.0*1024)
	require.NoError(t, checkFile(cluster.Mounts[1]+"/job.log", expected))
}

func TestPatchedFileSurvivesCollectionAndEqualsWholeFile(t *testing.T) {
	t.Parallel()
	const size, pageSize, retention = 8 << 20, 4 << 10, 2 * time.Second
	cluster := testcluster.Start(t, testcluster.Options{Mounts: 2, Retention: retention, Configure: minimizeCache})
	path, expected, random := cluster.Mounts[0]+"/database", newContent(1, size), rand.New(rand.NewPCG(1, 1))
	require.NoError(t, os.WriteFile(path, expected, 0o644))
	for serial := range 200 {
		offset, page := random.IntN(size/pageSize)*pageSize, newContent(2+serial, pageSize)
		copy(expected[offset:], page)
		saveRange(t, path, 0, page, offset)
	}
	require.Less(t, sumPeerMetric(cluster, "pumalo_blockstore_live_bytes"), 3*2.0*size)

	// The background collection runs during the saves, so what it has deleted counts too.
	peer := cluster.Connect("peer1")
	testcluster.WaitUntil(t, func() error {
		_, err := peer.CollectGarbage(t.Context(), client.CollectOptions{})
		liveBytes, deletedBytes := sumPeerMetric(cluster, "pumalo_blockstore_live_bytes"), sumPeerMetric(cluster, "pumalo_gc_deleted_bytes_total")
		if err == nil && (deletedBytes < 1<<20 || liveBytes > 3*1.1*size) {
			err = fmt.Errorf("the stores have %.0f bytes, and %.0f were deleted", liveBytes, deletedBytes)
		}
		return err
	})
	waitUntilCheckPasses(t, peer)
	require.NoError(t, checkFile(cluster.Mounts[1]+"/database", expected))

	require.Zero(t, cluster.Run("peer1", "snapshot", "create", "patched").ExitCode)
	require.NoError(t, os.WriteFile(path, expected, 0o644))
	require.NotContains(t, cluster.Run("peer2", "diff", "--from", "patched", "/").Stdout, "database")
	saveRange(t, path, 0, []byte{^expected[5]}, 5)
	require.Contains(t, cluster.Run("peer2", "diff", "--from", "patched", "/").Stdout, "database")
}

func TestUnsavedWritesHaveTotalMemoryLimit(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Mounts: 1, Configure: minimizeCache})
	getResidentBytes := func() float64 { return cluster.GetMetrics("peer1")["process_resident_memory_bytes"] }
	initialBytes, data := getResidentBytes(), newContent(1, 200<<10)
	require.Positive(t, initialBytes)
	// 40 files have 100 partly written blocks each, 781 MiB in all. They are equal, so the stores need little space.
	for serial := range 40 {
		file, err := os.Create(fmt.Sprintf("%s/%d", cluster.Mounts[0], serial))
		require.NoError(t, err)
		defer file.Close()
		for index := range int64(100) {
			_, err := file.WriteAt(data, index<<18)
			require.NoError(t, err)
		}
	}
	growth := getResidentBytes() - initialBytes
	t.Logf("the peer grew by %.0f MiB", growth/(1<<20))
	require.Less(t, growth, 640.0*(1<<20))
}
