package replication_test

import (
	"crypto/rand"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/blockslice"
	"github.com/pumalo/pumalo/internal/blockstore"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/replication"
	"github.com/pumalo/pumalo/internal/replication/replicationtest"
	"github.com/pumalo/pumalo/internal/simnet"
)

type (
	cluster    = replicationtest.Cluster
	testPeer   = replicationtest.Peer
	options    = replicationtest.Options
	peerConfig = replicationtest.PeerConfig
)

const oneWayDelay = 250 * time.Microsecond

// runCluster runs test on a fake clock.
func runCluster(t *testing.T, clusterOptions options, test func(*testing.T, *cluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		clusterOptions.Network = simnet.New(1)
		clusterOptions.Network.SetConditions(simnet.Conditions{MinimumDelay: oneWayDelay, MaximumDelay: oneWayDelay})
		t.Cleanup(func() { time.Sleep(time.Minute) }) // messages in flight arrive after the peers have stopped
		test(t, replicationtest.Start(t, clusterOptions))
	})
}

// newRandomBlock returns data that a file stores unchanged: it has no trailing zero to trim and no magic prefix to escape.
func newRandomBlock(size int) []byte {
	data := make([]byte, size)
	rand.Read(data)
	if size > 0 {
		data[0] |= 0x80
		data[size-1] |= 1
	}
	return data
}

// uploadBlocks stores count new blocks with epoch 1.
func uploadBlocks(t *testing.T, writer *testPeer, count, size int) []id.Hash {
	t.Helper()
	upload := writer.Service.NewUpload(1)
	defer upload.Close()
	hashes := make([]id.Hash, count)
	for index := range hashes {
		var err error
		hashes[index], err = upload.Put(t.Context(), newRandomBlock(size))
		require.NoError(t, err)
	}
	require.NoError(t, upload.Wait(t.Context()))
	return hashes
}

func requireReadable(t *testing.T, reader *testPeer, hashes []id.Hash) {
	t.Helper()
	blocks, err := reader.Service.GetMany(t.Context(), hashes)
	require.NoError(t, err)
	for index, data := range blocks {
		require.Equal(t, hashes[index], id.HashBlock(data))
	}
}

// listHolders returns the running peers whose stores have the block.
func listHolders(c *cluster, hash id.Hash) []*testPeer {
	return slices.DeleteFunc(c.ListRunning(), func(peer *testPeer) bool {
		_, isStored := peer.Store.Stat(hash)
		return !isStored
	})
}

func findNonHolder(c *cluster, hash id.Hash) *testPeer {
	holders := listHolders(c, hash)
	running := c.ListRunning()
	return running[slices.IndexFunc(running, func(peer *testPeer) bool {
		return !slices.Contains(holders, peer) && !peer.Cache.Contains(blockslice.NewWholeRequest(hash))
	})]
}

// sumMetric returns the total of a counter over peers and label values.
func sumMetric(t testing.TB, name string, peers ...*testPeer) (sum float64) {
	t.Helper()
	for _, peer := range peers {
		families, err := peer.Metrics.Gather()
		require.NoError(t, err)
		isFound := false
		for _, family := range families {
			if family.GetName() == "pumalo_replication_"+name {
				for _, metric := range family.GetMetric() {
					sum, isFound = sum+metric.GetCounter().GetValue(), true
				}
			}
		}
		require.True(t, isFound, "metric %s does not exist", name)
	}
	return sum
}

// waitUntil polls isMet once a second, and returns the elapsed time.
func waitUntil(t *testing.T, timeout time.Duration, description string, isMet func() bool) time.Duration {
	t.Helper()
	startTime := time.Now()
	for !isMet() {
		require.Less(t, time.Since(startTime), timeout, "timeout waiting until %s", description)
		time.Sleep(time.Second)
	}
	return time.Since(startTime)
}

// countCopies returns the number of running peers that store each block, at one instant.
func countCopies(c *cluster) map[id.Hash]int {
	synctest.Wait()
	counts := map[id.Hash]int{}
	for _, peer := range c.ListRunning() {
		_ = peer.Store.Scan(id.Hash{}, id.Hash(slices.Repeat([]byte{0xff}, len(id.Hash{}))), func(entry blockstore.Entry) bool {
			counts[entry.Hash]++
			return true
		})
	}
	return counts
}

func getCopyCountRange(c *cluster, hashes []id.Hash) (fewest, most int) {
	counts := countCopies(c)
	fewest = len(c.Peers)
	for _, hash := range hashes {
		fewest, most = min(fewest, counts[hash]), max(most, counts[hash])
	}
	return fewest, most
}

func getStatus(t *testing.T, c *cluster) replication.ClusterStatus {
	t.Helper()
	status, err := c.ListRunning()[0].Service.GetClusterStatus(t.Context())
	require.NoError(t, err)
	return status
}

// waitUntilSettled waits until each of hashes has exactly three copies and no bucket is moving.
func waitUntilSettled(t *testing.T, c *cluster, timeout time.Duration, hashes []id.Hash) time.Duration {
	t.Helper()
	return waitUntil(t, timeout, "the cluster has settled", func() bool {
		if fewest, most := getCopyCountRange(c, hashes); fewest != 3 || most != 3 {
			return false
		}
		status := getStatus(t, c)
		return status.UnderReplicatedBucketCount+status.UnreachableBucketCount+status.MovingBucketCount == 0
	})
}

// setIsolated cuts or restores every link of peer.
func setIsolated(c *cluster, peer *testPeer, isIsolated bool) {
	peer.IsRegistryUnreachable.Store(isIsolated)
	for _, other := range c.Peers {
		if other != peer {
			c.Network.SetReachable(peer.Name, other.Name, !isIsolated)
			c.Network.SetReachable(other.Name, peer.Name, !isIsolated)
		}
	}
}

const slowPeerDelay = 200 * time.Millisecond

// holderFaults begin or end a fault of a peer.
var holderFaults = map[string]func(c *cluster, peer *testPeer, isActive bool){
	"killed": func(_ *cluster, peer *testPeer, isActive bool) {
		if isActive {
			peer.Kill()
		} else {
			peer.Start()
		}
	},
	"silent": setIsolated,
	"slow": func(_ *cluster, peer *testPeer, isActive bool) {
		if peer.Endpoint.SetDelay(0); isActive {
			peer.Endpoint.SetDelay(slowPeerDelay)
		}
	},
}
