package storage_test

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/internal/testcluster"
)

var overwriteDuration = flag.Duration("overwrite-duration", 20*time.Second, "minimum length of the steady disk size test")

func TestCollectionWhileNodesStopKeepsRetainedVersions(t *testing.T) {
	t.Parallel()
	const fileCount, size = 40, 300 << 10
	cluster := testcluster.Start(t, testcluster.Options{Peers: 6, Mounts: 1, Retention: 2 * time.Second, Configure: minimizeCache})
	getPath := func(serial int) string { return fmt.Sprintf("/%d", serial) }
	for generation := range 3 {
		for serial := range fileCount {
			require.NoError(t, os.WriteFile(cluster.Mounts[0]+getPath(serial), newContent(generation*fileCount+serial, size), 0o644))
		}
		if generation == 0 {
			require.Zero(t, cluster.Run("peer1", "snapshot", "create", "first").ExitCode)
		}
	}

	// Cycles run back to back, so each fault interrupts one.
	peer := cluster.Connect("peer1")
	var disturbedCycleCount atomic.Int64
	stopCollecting := startLoop(t, func(ctx context.Context) {
		collection, err := peer.CollectGarbage(ctx, client.CollectOptions{})
		if ctx.Err() == nil && (err != nil || collection.RetriedPartitionCount+collection.SkippedPeerCount > 0) {
			disturbedCycleCount.Add(1)
		}
	})
	faults := [][]string{{"peer2", "peer3", "peer4", "peer5"}, {"ring1", "peer6"}, {"ring2", "ring3", "peer2"}}
	for round := 0; round < len(faults) || disturbedCycleCount.Load() == 0; round++ {
		require.Less(t, round, 10*len(faults), "no fault interrupted a mark")
		time.Sleep(2 * time.Second)
		cluster.Kill(faults[round%len(faults)]...)
		time.Sleep(2 * time.Second)
		cluster.Restart(faults[round%len(faults)]...)
	}
	stopCollecting()

	testcluster.WaitUntil(t, func() error {
		if liveBytes := sumPeerMetric(cluster, "pumalo_blockstore_live_bytes"); liveBytes > 2.5*3*fileCount*size {
			return fmt.Errorf("the stores have %.0f bytes, expected two of the three generations", liveBytes)
		}
		return nil
	})
	waitUntilCheckPasses(t, peer)
	reader := cluster.Connect("peer2")
	for serial := range fileCount {
		data, _, err := reader.ReadFile(t.Context(), getPath(serial), client.At("first"))
		require.NoError(t, err)
		require.True(t, bytes.Equal(newContent(serial, size), data))
		data, _, err = reader.ReadFile(t.Context(), getPath(serial))
		require.NoError(t, err)
		require.True(t, bytes.Equal(newContent(2*fileCount+serial, size), data))
	}
}

func TestCollectionRacingWithRewritesAndSlowReader(t *testing.T) {
	t.Parallel()
	const retention, chunkSize, chunkCount, contentCount, size = 3 * time.Second, 1 << 20, 60, 20, 600 << 10
	cluster := testcluster.Start(t, testcluster.Options{Mounts: 2, Retention: retention, Configure: minimizeCache})
	writer, reader := cluster.Mounts[0], cluster.Mounts[1]
	texture := newContent(-1, chunkCount*chunkSize)
	require.NoError(t, os.WriteFile(writer+"/texture", texture, 0o644))
	slowReader, err := os.Open(reader + "/texture")
	require.NoError(t, err)
	defer slowReader.Close()
	require.NoError(t, unix.Fadvise(int(slowReader.Fd()), 0, 0, unix.FADV_RANDOM))
	require.NoError(t, os.Remove(writer+"/texture"))
	render := newContent(-2, chunkCount*chunkSize)
	slowWriter, err := os.Create(writer + "/render")
	require.NoError(t, err)
	defer slowWriter.Close()

	peer := cluster.Connect("peer3")
	stopCollecting := startLoop(t, func(ctx context.Context) {
		if _, err := peer.CollectGarbage(ctx, client.CollectOptions{}); ctx.Err() == nil && !assert.NoError(t, err) {
			<-ctx.Done()
		}
	})
	// Content number n returns every 10+n steps, so some is rewritten just as its previous copy is swept.
	buffer := make([]byte, chunkSize)
	for step := range chunkCount {
		for seed := range contentCount {
			if step%(10+seed) == 0 {
				require.NoError(t, os.WriteFile(writer+"/scene", newContent(seed, size), 0o644))
				require.NoError(t, checkFile(reader+"/scene", newContent(seed, size)))
				require.NoError(t, os.Remove(writer+"/scene"))
			}
		}
		offset := (chunkCount - 1 - step) * chunkSize // backwards, which defeats read-ahead
		_, err = slowReader.ReadAt(buffer, int64(offset))
		require.NoError(t, err)
		require.True(t, bytes.Equal(texture[offset:][:chunkSize], buffer))
		_, err = slowWriter.Write(render[step*chunkSize:][:chunkSize])
		require.NoError(t, err)
		time.Sleep(retention / 15)
	}
	require.NoError(t, slowWriter.Close())
	require.NoError(t, checkFile(reader+"/render", render))
	stopCollecting()
	require.Greater(t, sumPeerMetric(cluster, "pumalo_gc_deleted_bytes_total"), float64(3*size))
	waitUntilCheckPasses(t, peer)
}

// Only the automatic cycles run.
func TestContinuousOverwritingReachesSteadyDiskSize(t *testing.T) {
	t.Parallel()
	const retention, smallWriterCount = 2 * time.Second, 16
	cluster := testcluster.Start(t, testcluster.Options{Retention: retention, Configure: minimizeCache})
	peer := cluster.Connect("peer1")
	var saveCount atomic.Int64
	for writer := range 1 + smallWriterCount {
		size, pause := 100, time.Millisecond
		if writer == 0 {
			size, pause = 512<<10, 50*time.Millisecond
		}
		var options client.PutOptions
		startLoop(t, func(ctx context.Context) {
			info, err := peer.Put(ctx, fmt.Sprintf("/%d", writer), bytes.NewReader(newContent(int(saveCount.Add(1)), size)), options)
			if ctx.Err() != nil || !assert.NoError(t, err) {
				<-ctx.Done()
				return
			}
			options.Replaces = info.VersionID
			time.Sleep(pause)
		})
	}

	var peerSizes, ringSizes sizeHistory
	takeSample := func() {
		time.Sleep(time.Second)
		sizes := map[bool]int64{}
		for _, described := range cluster.Nodes {
			sizes[strings.HasPrefix(described.Name, "ring")] += getDiskUsage(t, described.DataDirectory) >> 10
		}
		peerSizes, ringSizes = append(peerSizes, sizes[false]), append(ringSizes, sizes[true])
	}
	for range *overwriteDuration / time.Second {
		takeSample()
	}
	testcluster.WaitUntil(t, func() error {
		takeSample()
		return errors.Join(peerSizes.checkReclaimed("peers"), ringSizes.checkReclaimed("ring members"))
	})
	t.Logf("%d saves\npeer KiB: %v\nring KiB: %v", saveCount.Load(), peerSizes, ringSizes)
	waitUntilCheckPasses(t, peer)
}

// sizeHistory has one disk size per second.
type sizeHistory []int64

// checkReclaimed fails unless at least half of all growth has been reclaimed.
func (h sizeHistory) checkReclaimed(description string) error {
	growth := h[0]
	for index := range len(h) - 1 {
		growth += max(h[index+1]-h[index], 0)
	}
	if h[len(h)-1] > growth/2 {
		return fmt.Errorf("the %s keep more than half of %d KiB of growth: %v", description, growth, h)
	}
	return nil
}

func TestCollectionKeepsTheBlocksOfANewFileThatIsTheOnlyOpenOne(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Mounts: 1, Retention: 4 * time.Second, Configure: minimizeCache})
	path, content, peer := cluster.Mounts[0]+"/render", newContent(1, 40<<20), cluster.Connect("peer3")
	writer, err := os.Create(path)
	require.NoError(t, err)
	defer writer.Close()
	_, err = writer.Write(content)
	require.NoError(t, err)
	// Garbage that is younger than the file's blocks shows when those would have gone.
	_, err = peer.Put(t.Context(), "/garbage", bytes.NewReader(newContent(2, 1<<20)), client.PutOptions{})
	require.NoError(t, err)
	require.NoError(t, peer.Remove(t.Context(), "/garbage"))
	testcluster.WaitUntil(t, func() error {
		if _, err := peer.CollectGarbage(t.Context(), client.CollectOptions{}); err != nil || sumPeerMetric(cluster, "pumalo_gc_deleted_bytes_total") < 3<<20 {
			return errors.Join(errors.New("the garbage is still stored"), err)
		}
		return nil
	})
	require.NoError(t, writer.Close())
	require.NoError(t, checkFile(path, content))
}
