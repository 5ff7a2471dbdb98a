package replication_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/blockslice"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/replication/replicationpb"
	"github.com/pumalo/pumalo/internal/sliceutil"
)

var swarmOptions = options{PeerCount: 24}

// makeSource has reader read a new block after source has requested it from every holder, which then names source.
func makeSource(t *testing.T, c *cluster, source, reader *testPeer) {
	hashes := uploadBlocksNotHeldBy(t, c, source, reader)[:1]
	for _, holder := range listHolders(c, hashes[0]) {
		source.RequestAsReader(t, holder, hashes[0], replicationpb.ModeServe)
	}
	requireReadable(t, reader, hashes)
}

func uploadBlocksNotHeldBy(t *testing.T, c *cluster, readers ...*testPeer) []id.Hash {
	return slices.DeleteFunc(uploadBlocks(t, c.Peers[0], 60, 4<<10), func(hash id.Hash) bool {
		return slices.ContainsFunc(listHolders(c, hash), func(holder *testPeer) bool { return slices.Contains(readers, holder) })
	})
}

func countFetchRequests(reader *testPeer) uint64 {
	return reader.Endpoint.GetTrafficByMethod()["replication.Fetch"].SentMessages
}

func TestSourceAnswersABatchAndIsAskedOnceForWhatItLacks(t *testing.T) {
	runCluster(t, swarmOptions, func(t *testing.T, c *cluster) {
		source, reader := c.Peers[1], c.Peers[2]
		makeSource(t, c, source, reader)
		hashes := uploadBlocksNotHeldBy(t, c, source, reader)
		requireReadable(t, source, hashes)
		previousCount := countFetchRequests(reader)
		requireReadable(t, reader, hashes)
		require.EqualValues(t, len(hashes), sumMetric(t, "neighbor_hits_total", reader))
		require.LessOrEqual(t, countFetchRequests(reader)-previousCount, uint64(3), "the holders would take one request each")

		measureLoad(t, reader, uploadBlocksNotHeldBy(t, c, source, reader), 1)
		require.Zero(t, sumMetric(t, "neighbor_misses_total", reader), "a block that a program waits for goes to its holders")
		unread := uploadBlocksNotHeldBy(t, c, source, reader)
		requireReadable(t, reader, unread)
		requireReadable(t, reader, uploadBlocksNotHeldBy(t, c, source, reader))
		require.EqualValues(t, len(unread), sumMetric(t, "neighbor_misses_total", reader))
	})
}

func TestReadsSurviveFaultySource(t *testing.T) {
	for name, setFault := range holderFaults {
		t.Run(name, func(t *testing.T) {
			runCluster(t, swarmOptions, func(t *testing.T, c *cluster) {
				source, reader := c.Peers[1], c.Peers[2]
				singles, batch := uploadBlocksNotHeldBy(t, c, source, reader), uploadBlocksNotHeldBy(t, c, source, reader)
				requireReadable(t, source, slices.Concat(singles, batch))
				makeSource(t, c, source, reader)
				setFault(c, source, true)
				require.Less(t, measureLoad(t, reader, batch, len(batch))+measureLoad(t, reader, singles, 1), slowPeerDelay)
			})
		})
	}
}

func TestMutualSourcesDoNotWaitForEachOther(t *testing.T) {
	runCluster(t, swarmOptions, func(t *testing.T, c *cluster) {
		first, second := c.Peers[1], c.Peers[2]
		hashes := uploadBlocksNotHeldBy(t, c, first, second)
		makeSource(t, c, first, second)
		makeSource(t, c, second, first)
		previousBytes := sumMetric(t, "served_bytes_total", c.Peers...)
		var readers sync.WaitGroup
		for _, reader := range []*testPeer{first, second} {
			readers.Go(func() { assert.Less(t, measureLoad(t, reader, hashes, len(hashes)), 25*time.Millisecond) })
		}
		readers.Wait()
		require.Zero(t, sumMetric(t, "hedged_fetches_total", first, second))
		require.EqualValues(t, 2*len(hashes)*4<<10, sumMetric(t, "served_bytes_total", c.Peers...)-previousBytes)
	})
}

// The first reader has every block, and the crowd starts with no other source.
func TestFirstReaderIsNoBottleneckOfACrowd(t *testing.T) {
	limitRate := func(_ int, config *peerConfig) { config.Replication.ServeBytesPerSecond = gigabitBytesPerSecond }
	runCluster(t, options{PeerCount: 16, Configure: limitRate}, func(t *testing.T, c *cluster) {
		const blockCount = 48
		hashes, source := uploadBlocks(t, c.Peers[0], blockCount, largeBlockSize), c.AddPeer()
		requireReadable(t, source, hashes)
		for _, reader := range c.Peers[1:13] {
			makeSource(t, c, source, reader)
		}
		var readers sync.WaitGroup
		for _, reader := range c.Peers[1:13] {
			readers.Go(func() {
				reader.Service.Prefetch(sliceutil.Map(hashes, func(hash id.Hash) blockslice.Request {
					return blockslice.Request{Hash: hash, BlockSize: largeBlockSize}
				}), 0)
				measureLoad(t, reader, hashes, 1)
			})
		}
		readers.Wait()
		share := sumMetric(t, "served_bytes_total", source) / (blockCount * largeBlockSize)
		t.Logf("the first reader sent %.2f times the blocks", share)
		require.Positive(t, share)
		require.LessOrEqual(t, share, 2.0)
	})
}

func TestMutualSourcesRecoverWhenHoldersReturn(t *testing.T) {
	runCluster(t, swarmOptions, func(t *testing.T, c *cluster) {
		first, second := c.Peers[1], c.Peers[2]
		hashes := uploadBlocksNotHeldBy(t, c, first, second)
		makeSource(t, c, first, second)
		makeSource(t, c, second, first)
		holders := listHolders(c, hashes[0])
		for _, holder := range holders {
			holder.Kill()
		}
		var readers sync.WaitGroup
		for _, reader := range []*testPeer{first, second} {
			readers.Go(func() { assert.Less(t, measureLoad(t, reader, hashes, len(hashes)), 10*time.Second) })
		}
		time.Sleep(time.Second)
		for _, holder := range holders {
			holder.Start()
		}
		readers.Wait()
	})
}

func TestSourceServesFromItsDiskCache(t *testing.T) {
	const peerCount, blockCount = 6, 64
	runCluster(t, options{PeerCount: peerCount, Configure: func(index int, config *peerConfig) {
		if index == peerCount {
			config.Cache.MemoryBytes = 1
		}
	}}, func(t *testing.T, c *cluster) {
		hashes := uploadBlocks(t, c.Peers[0], blockCount, 4<<10)
		source, reader := addSourceAndReader(t, c, hashes)
		require.NoError(t, source.Cache.Flush(t.Context()))
		_, isInMemory := source.Cache.DescribeInMemory(hashes[0])
		require.False(t, isInMemory)
		requireReadable(t, reader, hashes)
		require.EqualValues(t, blockCount, sumMetric(t, "neighbor_hits_total", reader))
	})
}
