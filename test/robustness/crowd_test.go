package robustness

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/internal/node"
	"github.com/pumalo/pumalo/internal/testcluster"
)

const (
	fileCount, fileSize = 8, 4 << 20
	// The peers of a crowd after the four that hold the first blocks.
	killedPeer, pausedPeer, corruptPeer, evictingPeer = "peer5", "peer6", "peer7", "peer8"
)

// crowd is peers that read one shot together.
type crowd struct {
	*testcluster.Cluster
	t       *testing.T
	readers []string
	marker  []byte // is in every 40 bytes of the files
	files   [fileCount][]byte
}

// startCrowd saves /shot, and then adds peers, which therefore hold none of it.
func startCrowd(t *testing.T, readerCount int) *crowd {
	c := &crowd{t: t, marker: []byte(rand.Text())}
	c.Cluster = testcluster.Start(t, testcluster.Options{UsesTmpfs: true, Configure: func(name string, config *node.Config) {
		if name == evictingPeer {
			config.Peer.MemoryCache, config.Peer.DiskCache = 1<<20, 2*fileSize
		}
	}})
	c.WaitForFormatLevel()
	require.NoError(t, c.Connect("peer1").Mkdir(t.Context(), "/shot", 0o755))
	for index := range c.files {
		for len(c.files[index]) < fileSize {
			c.files[index] = fmt.Appendf(c.files[index], "%s %d %d\n", c.marker, index, len(c.files[index]))
		}
	}
	c.saveFiles()
	for range readerCount {
		c.readers = append(c.readers, c.AddPeer().Name)
	}
	return c
}

// saveFiles saves by rename, so each version has a new identity.
func (c *crowd) saveFiles() {
	writer := c.Connect("peer1")
	for index, data := range c.files {
		_, err := writer.Put(c.t.Context(), "/shot/new", bytes.NewReader(data), client.PutOptions{})
		require.NoError(c.t, err)
		require.NoError(c.t, writer.Rename(c.t.Context(), "/shot/new", fmt.Sprint("/shot/", index)))
	}
}

// checkFiles warms and reads the files from index start to end, and returns the first error. Wrong bytes fail the test.
func (c *crowd) checkFiles(peer *client.Client, start, end int) error {
	for index := start; index < end; index++ {
		path := fmt.Sprint("/shot/", index)
		if _, err := peer.Warm(c.t.Context(), path, nil); err != nil {
			return err
		}
		data, _, err := peer.ReadFile(c.t.Context(), path)
		if err != nil {
			return err
		}
		assert.True(c.t, bytes.Equal(c.files[index], data), path)
	}
	return nil
}

// startReaders calls read for each of names concurrently.
func (c *crowd) startReaders(names []string, read func(*client.Client)) (wait func()) {
	var running sync.WaitGroup
	for _, name := range names {
		peer := c.Connect(name)
		running.Go(func() { read(peer) })
	}
	c.t.Cleanup(running.Wait)
	return running.Wait
}

func (c *crowd) startLoads(names []string, start, end int) (wait func()) {
	return c.startReaders(names, func(peer *client.Client) { assert.NoError(c.t, c.checkFiles(peer, start, end)) })
}

func (c *crowd) sumMetric(name string, peerNames []string) (sum float64) {
	for _, peerName := range peerNames {
		sum += c.GetMetrics(peerName)["pumalo_replication_"+name]
	}
	return sum
}

// waitForNeighborHits polls without a delay, so that it returns while the readers are still busy.
func (c *crowd) waitForNeighborHits(names []string, previousCount float64) {
	for deadline := time.Now().Add(testcluster.Timeout); c.sumMetric("neighbor_hits_total", names) == previousCount; {
		require.True(c.t, time.Now().Before(deadline), "no block came from a neighbor")
	}
}

// findMarkedFiles returns the files under directory that contain the marker.
func (c *crowd) findMarkedFiles(directory string) (paths []string) {
	require.NoError(c.t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		var data []byte
		if err == nil && entry.Type().IsRegular() {
			data, err = os.ReadFile(path)
		}
		if bytes.Contains(data, c.marker) {
			paths = append(paths, path)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	}))
	return paths
}

// corruptCache restarts a peer with every block in its disk cache damaged.
func (c *crowd) corruptCache(name string) {
	c.Stop(name)
	defer c.Restart(name)
	paths := c.findMarkedFiles(filepath.Join(c.GetNode(name).DataDirectory, "cache"))
	require.NotEmpty(c.t, paths, "files in the disk cache of %s", name)
	for _, path := range paths {
		data, err := os.ReadFile(path)
		require.NoError(c.t, err)
		require.NoError(c.t, os.WriteFile(path, bytes.ToLower(data), 0o600))
	}
}

func TestCrowdWithFaultyNeighbors(t *testing.T) {
	c := startCrowd(t, 7)
	neighbors, readers := c.readers[:3], c.readers[3:] // One of the readers evicts its blocks within two files.
	// Each neighbor has one file that the others lack, because readers may leave a source unused that has only what others have.
	for index := range neighbors {
		c.startLoads(neighbors[index:index+1], index, index+1)()
	}
	c.startLoads(neighbors, len(neighbors), fileCount)()
	c.corruptCache(corruptPeer)
	c.startLoads(readers, 0, fileCount/2)()
	for _, name := range []string{killedPeer, pausedPeer} {
		require.Positive(t, c.sumMetric("served_bytes_total", []string{name}), "bytes from %s", name)
	}
	require.Positive(t, c.sumMetric("neighbor_misses_total", readers))

	previousCount := c.sumMetric("neighbor_hits_total", readers)
	waitForReaders := c.startLoads(readers, fileCount/2, fileCount-2)
	c.waitForNeighborHits(readers, previousCount)
	c.Pause(pausedPeer)
	defer c.Resume(pausedPeer)
	c.Kill(killedPeer)
	waitForReaders()
	c.startLoads(readers, fileCount-2, fileCount)() // Both are still sources, even if the faults came after the last request.
	t.Logf("%v blocks from neighbors, and %v misses", c.sumMetric("neighbor_hits_total", readers), c.sumMetric("neighbor_misses_total", readers))
	assert.Zero(t, c.sumMetric("corrupt_fetches_total", readers), "a neighbor verifies what it reads from its disk")
}

// The evicting peer has to fetch every block again, so its neighbors serve it until they have swept.
func TestPurgeDuringACrowd(t *testing.T) {
	c := startCrowd(t, 5)
	var isPurging, isPurged atomic.Bool
	defer isPurged.Store(true)
	waitForReaders := c.startReaders(c.readers, func(peer *client.Client) {
		for !isPurged.Load() {
			if err := c.checkFiles(peer, 0, fileCount); err != nil {
				assert.True(t, isPurging.Load(), "read before the purge: %v", err)
				time.Sleep(10 * time.Millisecond)
			}
		}
	})
	c.waitForNeighborHits(c.readers, 0)
	isPurging.Store(true)
	result := c.Run("peer1", "purge", "--yes", "--accept-data-loss", "/shot")
	require.Zero(t, result.ExitCode, result.Stderr)
	isPurged.Store(true)
	assert.Empty(t, c.findMarkedFiles(c.Directory))
	waitForReaders()
	for _, peer := range c.GetPeers() {
		c.Stop(peer.Name) // Each cache writes its queue.
	}
	assert.Empty(t, c.findMarkedFiles(c.Directory))
}
