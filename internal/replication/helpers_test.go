package replication_test

import (
	"crypto/rand"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/id"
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

func newRandomBlock(size int) []byte {
	data := make([]byte, size)
	rand.Read(data)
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
