package replication_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
)

// loseBlock stores a block and stops all of its holders, for longer than their publications last.
func loseBlock(t *testing.T, c *cluster) (hash id.Hash, formerHolders []*testPeer) {
	t.Helper()
	time.Sleep(5 * time.Minute)
	hashes := uploadBlocks(t, c.Peers[0], 200, 100)
	hash = hashes[slices.IndexFunc(hashes, func(hash id.Hash) bool {
		return slices.Contains(listHolders(c, hash), c.Peers[0]) // the writer's cache also has it
	})]
	formerHolders = listHolders(c, hash)
	for _, holder := range formerHolders {
		holder.Kill()
	}
	time.Sleep(20 * time.Minute)
	return hash, formerHolders
}

// recreateBuckets writes to every bucket, and requires the unreachable ones to become recreated.
func recreateBuckets(t *testing.T, c *cluster) {
	t.Helper()
	lostCount := getStatus(t, c).UnreachableBucketCount
	require.Positive(t, lostCount)
	waitUntilSettled(t, c, 10*time.Minute, uploadBlocks(t, c.ListRunning()[0], 2000, 100))
	require.Equal(t, lostCount, getStatus(t, c).RecreatedBucketCount)
}

func restartRunningPeers(c *cluster) {
	time.Sleep(time.Second) // the bucket states are saved in the background
	running := c.ListRunning()
	for _, peer := range running {
		peer.Kill()
	}
	for _, peer := range running {
		peer.Start()
	}
}

func TestRecreatedBucketIsReportedUntilAFormerHolderReturns(t *testing.T) {
	runCluster(t, options{PeerCount: 8}, func(t *testing.T, c *cluster) {
		hash, formerHolders := loseBlock(t, c)
		recreateBuckets(t, c)
		recreatedCount := getStatus(t, c).RecreatedBucketCount

		restartRunningPeers(c)
		for _, replaced := range c.ListRunning() {
			c.AddPeer()
			time.Sleep(5 * time.Minute)
			replaced.Kill()
		}
		time.Sleep(20 * time.Minute)
		require.Equal(t, recreatedCount, getStatus(t, c).RecreatedBucketCount)
		_, err := c.ListRunning()[0].Service.Get(t.Context(), hash)
		require.Equal(t, errkind.Unavailable, errkind.Of(err))
		blocks, err := c.ListRunning()[0].Service.FetchUncached(t.Context(), []id.Hash{hash})
		require.NoError(t, err, "a scan continues past the block")
		require.Nil(t, blocks[0])

		for _, holder := range formerHolders {
			holder.Start()
			require.NoError(t, holder.Service.Drain(t.Context()))
			holder.Kill()
		}
		require.Zero(t, getStatus(t, c).RecreatedBucketCount)
		requireReadable(t, c.ListRunning()[0], []id.Hash{hash})
	})
}

func TestBucketWhoseLastSourceFailsDuringRepairIsRecreated(t *testing.T) {
	runCluster(t, options{PeerCount: 8, Configure: func(index int, config *peerConfig) {
		useOneBucketBit(index, config)
		config.Replication.RepairBytesPerSecond = 1 << 10
	}}, func(t *testing.T, c *cluster) {
		time.Sleep(5 * time.Minute)
		holders := listHolders(c, uploadBlocks(t, c.Peers[0], 600, 64<<10)[0])
		holders[0].Kill()
		holders[1].Kill()
		time.Sleep(30 * time.Second)
		require.Zero(t, getStatus(t, c).RecreatedBucketCount)
		holders[2].Kill()
		time.Sleep(20 * time.Minute)
		require.Positive(t, getStatus(t, c).RecreatedBucketCount)
	})
}

func TestAcceptLoss(t *testing.T) {
	for name, prepare := range map[string]func(*testing.T, *cluster){"unreachable": func(*testing.T, *cluster) {}, "recreated": recreateBuckets} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, options{PeerCount: 8}, func(t *testing.T, c *cluster) {
				hash, formerHolders := loseBlock(t, c)
				prepare(t, c)
				require.NoError(t, c.ListRunning()[0].Service.AcceptLoss(t.Context()))
				restartRunningPeers(c)
				waitUntilSettled(t, c, 5*time.Minute, uploadBlocks(t, c.ListRunning()[0], 1, 100))
				require.Zero(t, getStatus(t, c).RecreatedBucketCount)
				_, err := c.ListRunning()[0].Service.Get(t.Context(), hash)
				require.Equal(t, errkind.NotFound, errkind.Of(err))

				formerHolders[0].Start()
				waitUntilSettled(t, c, 10*time.Minute, []id.Hash{hash})
			})
		})
	}
}

func TestWriteBeforeTheThirdPeerJoinsRecreatesNoBucket(t *testing.T) {
	runCluster(t, options{PeerCount: 2}, func(t *testing.T, c *cluster) {
		upload := c.Peers[0].Service.NewUpload(1)
		defer upload.Close()
		_, err := upload.Put(t.Context(), newRandomBlock(100))
		require.NoError(t, err)
		require.ErrorIs(t, upload.Wait(t.Context()), errkind.Unavailable)
		time.Sleep(5 * time.Minute)
		restartRunningPeers(c)
		waitUntilSettled(t, c, 5*time.Minute, uploadBlocks(t, c.AddPeer(), 1, 100))
		require.Zero(t, getStatus(t, c).RecreatedBucketCount)
	})
}
