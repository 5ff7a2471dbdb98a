package replication_test

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/replication/purgefence"
	"github.com/pumalo/pumalo/internal/replication/replicationpb"
	"github.com/pumalo/pumalo/internal/simnet"
)

// countingArchive is a fakeArchive that counts the reconstructions.
type countingArchive struct {
	fakeArchive
	callCount atomic.Int64
}

func (a *countingArchive) ReconstructWithTokens(ctx context.Context, hashes []id.Hash) ([][]byte, []purgefence.Token) {
	a.callCount.Add(1)
	return a.fakeArchive.ReconstructWithTokens(ctx, hashes)
}

// addReader returns a new peer that knows all locations and holds no block, and its empty archive.
func addReader(t *testing.T, c *cluster) (*testPeer, *countingArchive) {
	time.Sleep(time.Minute)
	reader, archive := c.AddPeer(), &countingArchive{}
	reader.Service.SetArchive(archive)
	require.NoError(t, reader.Service.LoadLocations(t.Context()))
	return reader, archive
}

// readConcurrently reads each block on its own goroutine, and returns the number of failures.
func readConcurrently(t *testing.T, reader *testPeer, hashes []id.Hash) int64 {
	var reads sync.WaitGroup
	var failureCount atomic.Int64
	for _, hash := range hashes {
		reads.Go(func() {
			if data, err := reader.Service.Get(t.Context(), hash); err != nil || id.HashBlock(data) != hash {
				failureCount.Add(1)
			}
		})
	}
	reads.Wait()
	return failureCount.Load()
}

func TestSlowReadsNeitherSearchNorFail(t *testing.T) {
	const blockCount, blockSize, bytesPerSecond = 200, 128 << 10, 128 << 10
	for _, limit := range []string{"serve rate", "uplink"} {
		t.Run(limit, func(t *testing.T) {
			runCluster(t, options{PeerCount: 4, Configure: func(_ int, config *peerConfig) {
				if limit == "serve rate" {
					config.Replication.ServeBytesPerSecond = bytesPerSecond
				}
			}}, func(t *testing.T, c *cluster) {
				holders, hashes := slices.Clone(c.Peers), uploadBlocks(t, c.Peers[0], blockCount, blockSize)
				reader, archive := addReader(t, c)
				if limit == "uplink" {
					c.Network.EnableLinkRates(simnet.RateOptions{SegmentBytes: 16 << 10, WindowBytes: 32 << 10})
					for _, holder := range holders {
						holder.Endpoint.SetLinks(simnet.Links{UplinkBytesPerSecond: bytesPerSecond})
					}
				}
				startTime := time.Now()
				failureCount, searchCount := readConcurrently(t, reader, hashes), sumMetric(t, "searches_total", reader)
				hedgeCount := sumMetric(t, "hedged_fetches_total", reader)
				t.Logf("%s: %d failures, %.0f searches, %d reconstructions and %.0f hedges in %s",
					limit, failureCount, searchCount, archive.callCount.Load(), hedgeCount, time.Since(startTime))
				require.Greater(t, time.Since(startTime), 30*time.Second)
				require.Zero(t, failureCount)
				require.Zero(t, searchCount)
				require.Zero(t, archive.callCount.Load())
				require.Less(t, hedgeCount, blockCount/2.0)
			})
		})
	}
}

// No request of the second reader is ahead of its own, so only the holders can tell it that their queues advance.
func TestReadBehindAnotherReaderDoesNotSearch(t *testing.T) {
	runCluster(t, options{PeerCount: 3, Configure: func(_ int, config *peerConfig) {
		config.Replication.ServeBytesPerSecond = 256 << 10
	}}, func(t *testing.T, c *cluster) {
		hashes := uploadBlocks(t, c.Peers[0], 151, 128<<10)
		firstReader, _ := addReader(t, c)
		reader, archive := addReader(t, c)
		var otherReads sync.WaitGroup
		otherReads.Go(func() { assert.Zero(t, readConcurrently(t, firstReader, hashes[1:])) })
		time.Sleep(time.Second)
		startTime := time.Now()
		requireReadable(t, reader, hashes[:1])
		t.Logf("%.0f searches and %d reconstructions in %s", sumMetric(t, "searches_total", reader), archive.callCount.Load(), time.Since(startTime))
		assert.Zero(t, sumMetric(t, "searches_total", reader))
		assert.Zero(t, archive.callCount.Load())
		otherReads.Wait()
	})
}

// The holders answer every other request at once, which must not count as progress of the reads.
func TestReadsFromHungDisksUseTheArchive(t *testing.T) {
	const readCount = 100
	var hungCount atomic.Int64
	var isHung atomic.Bool
	runCluster(t, options{PeerCount: 3, Configure: func(_ int, config *peerConfig) {
		config.Replication.Transport = delayingTransport{config.Replication.Transport, replicationpb.FetchMethod, func(request []byte) time.Duration {
			var message replicationpb.FetchRequest
			if message.UnmarshalVT(request) != nil || !isHung.Load() || message.Hashes[0] >= 128 {
				return 0
			}
			hungCount.Add(1)
			return time.Minute
		}}
	}}, func(t *testing.T, c *cluster) {
		hashes := uploadBlocks(t, c.Peers[0], 2000, 100)
		hung := slices.DeleteFunc(slices.Clone(hashes), func(hash id.Hash) bool { return hash[0] >= 128 })[:readCount]
		inMemory := slices.DeleteFunc(hashes, func(hash id.Hash) bool { return hash[0] < 128 })
		reader, archive := addReader(t, c)
		archive.blocks = map[id.Hash][]byte{}
		for _, hash := range hung {
			archive.blocks[hash], _ = c.Peers[0].Store.Get(hash)
		}
		isHung.Store(true)
		var otherReads sync.WaitGroup
		otherReads.Go(func() {
			for hash := range slices.Chunk(inMemory, 1) {
				requireReadable(t, reader, hash)
				time.Sleep(20 * time.Millisecond)
			}
		})
		startTime := time.Now()
		requireReadable(t, reader, hung[:1])
		assert.Less(t, time.Since(startTime), 2*time.Second, "on the fake clock")
		assert.Zero(t, readConcurrently(t, reader, hung), "a budget delays a read, and does not fail it")
		assert.Less(t, time.Since(startTime), 20*time.Second, "on the fake clock")
		t.Logf("%d requests hung, and the reads took %s", hungCount.Load(), time.Since(startTime))
		otherReads.Wait()
	})
}

func TestSearchBudgetShrinksInALargeCluster(t *testing.T) {
	const peerCount, duration = 150, 20 * time.Second
	runCluster(t, options{PeerCount: peerCount}, func(t *testing.T, c *cluster) {
		time.Sleep(10 * time.Second)
		for startTime := time.Now(); time.Since(startTime) < duration; {
			_, err := c.Peers[1].Service.Get(t.Context(), id.HashBlock(newRandomBlock(100)))
			require.ErrorIs(t, err, errkind.NotFound)
		}
		searchCount := sumMetric(t, "searches_total", c.Peers[1])
		t.Logf("%.0f searches in %s", searchCount, duration)
		require.Less(t, searchCount, 6*duration.Seconds(), "a small cluster allows ten a second")
	})
}
