package replication_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/id"
)

// gigabitBytesPerSecond makes the serving limit stand for a workstation's link.
const gigabitBytesPerSecond = 112 << 20

var crowdWorkloads = []struct {
	name                             string
	blockCount, blockSize, batchSize int
	maxBusiestShare                  float64
}{
	{"one-block", 1, 256 << 10, 1, 15},
	{"small-files", 300, 8 << 10, 300, 3},
	{"texture", 64, 256 << 10, 16, 3},
}

// measureLoad returns how long reader takes to read hashes, batchSize at a time.
func measureLoad(t testing.TB, reader *testPeer, hashes []id.Hash, batchSize int) time.Duration {
	startTime := time.Now()
	for batch := range slices.Chunk(hashes, batchSize) {
		batchStartTime := time.Now()
		blocks, err := reader.Service.GetMany(t.Context(), batch)
		if assert.NoError(t, err) {
			receiveDuration := time.Duration(len(blocks)*len(blocks[0])) * time.Second / gigabitBytesPerSecond
			time.Sleep(receiveDuration - time.Since(batchStartTime))
		}
	}
	return time.Since(startTime)
}

// TestCrowdOfReaders has all peers read the same new blocks at once. It bounds the bytes of the busiest peer, which
// would be 50 times the mean for one block without the swarm, and only logs the times.
func TestCrowdOfReaders(t *testing.T) {
	for _, workload := range crowdWorkloads[:selectScale(1, len(crowdWorkloads))] {
		configure := func(index int, config *peerConfig) {
			useScaledBucketBits(index, config)
			config.Replication.ServeBytesPerSecond = gigabitBytesPerSecond
			config.Cache.MemoryBytes, config.Cache.DiskBytes = 32<<20, 1<<20
		}
		t.Run(workload.name, func(t *testing.T) {
			runCluster(t, options{PeerCount: selectScale(150, 500), Configure: configure}, func(t *testing.T, c *cluster) {
				time.Sleep(20 * time.Second)
				alone := measureLoad(t, c.Peers[1], uploadBlocks(t, c.Peers[0], workload.blockCount, workload.blockSize), workload.batchSize)
				hashes := uploadBlocks(t, c.Peers[0], workload.blockCount, workload.blockSize)
				durations, sentBytes := make([]time.Duration, len(c.Peers)), make([]float64, len(c.Peers))
				var readers sync.WaitGroup
				for index, peer := range c.Peers {
					readers.Go(func() { durations[index] = measureLoad(t, peer, hashes, workload.batchSize) })
				}
				readers.Wait()
				var messageCount uint64
				for index, peer := range c.Peers {
					sentBytes[index] = sumMetric(t, "served_bytes_total", peer)
					messageCount += peer.Endpoint.GetTrafficByMethod()["replication.Fetch"].SentMessages
				}
				slices.Sort(durations)
				meanBytes := sumMetric(t, "served_bytes_total", c.Peers...) / float64(len(c.Peers))
				busiestShare := slices.Max(sentBytes) / meanBytes
				t.Logf("%s: busiest peer %.1fx the mean; %.2fx the needed bytes; %d requests a reader; p99 %s, alone %s", t.Name(), busiestShare,
					meanBytes/float64(workload.blockCount*workload.blockSize), messageCount/2/uint64(len(c.Peers)), durations[len(durations)*99/100], alone)
				require.Less(t, busiestShare, workload.maxBusiestShare)
				if workload.blockCount == 1 {
					require.Less(t, sumMetric(t, "served_bytes_total", listHolders(c, hashes[0])...)/meanBytes/float64(len(c.Peers)), 0.9, "the holders' share")
				}
			})
		})
	}
}
