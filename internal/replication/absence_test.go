package replication_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/replication"
	"github.com/pumalo/pumalo/internal/replication/bucket"
)

func setFault(c *cluster, fault string, peers []*testPeer, isActive bool) {
	for _, peer := range peers {
		holderFaults[fault](c, peer, isActive)
	}
}

// requireGetError requires Get to fail with the expected kind on every running peer.
func requireGetError(t *testing.T, c *cluster, hash id.Hash, expected errkind.Kind) {
	t.Helper()
	for _, reader := range c.ListRunning() {
		_, err := reader.Service.Get(t.Context(), hash)
		require.Equal(t, expected, errkind.Of(err), "Get on %s returned %v", reader.Name, err)
	}
}

// saveOnAbsentSubstitutes saves a block during a fault of its bucket's members. It then stops the substitutes and the writer,
// which it returns in that order, and ends the fault.
func saveOnAbsentSubstitutes(t *testing.T, c *cluster, fault string) (hash id.Hash, stopped []*testPeer) {
	t.Helper()
	time.Sleep(5 * time.Minute)
	earlierHashes, layout := uploadBlocks(t, c.Peers[0], 1, 100), bucket.NewLayout(c.Peers[0].Service.GetBucketBits())
	waitUntilSettled(t, c, 5*time.Minute, earlierHashes)
	members, writer := listHolders(c, earlierHashes[0]), findNonHolder(c, earlierHashes[0])
	setFault(c, fault, members, true)
	for hash == (id.Hash{}) || layout.GetBucket(hash) != layout.GetBucket(earlierHashes[0]) {
		hash = uploadBlocks(t, writer, 1, 100)[0]
	}
	if stopped = listHolders(c, hash); !slices.Contains(stopped, writer) {
		stopped = append(stopped, writer) // its cache has the block
	}
	setFault(c, "killed", stopped, true)
	setFault(c, fault, members, false)
	time.Sleep(30 * time.Minute)
	return hash, stopped
}

func TestBlockOnAbsentSubstitutesIsUnavailable(t *testing.T) {
	for _, fault := range []string{"killed", "silent"} {
		t.Run(fault, func(t *testing.T) {
			runCluster(t, options{PeerCount: 8, Configure: useOneBucketBit}, func(t *testing.T, c *cluster) {
				hash, stopped := saveOnAbsentSubstitutes(t, c, fault)
				requireGetError(t, c, hash, errkind.Unavailable)
				_, err := c.ListRunning()[0].Service.FindLost(t.Context(), []id.Hash{hash})
				require.Equal(t, errkind.Unavailable, errkind.Of(err))

				restartRunningPeers(c)
				for _, peer := range stopped[1:] {
					peer.FS = vfs.NewCrashableMem()
					peer.Start()
				}
				time.Sleep(30 * time.Minute)
				requireGetError(t, c, hash, errkind.Unavailable) // the only absent peer has the last copy

				stopped[0].Start()
				requireReadable(t, findNonHolder(c, hash), []id.Hash{hash})
			})
		})
	}
}

func TestLostBlockIsNotFoundWheneverEveryPeerIsPresent(t *testing.T) {
	runCluster(t, declareAlwaysOn(8, 4), func(t *testing.T, c *cluster) {
		hash, stopped := saveOnAbsentSubstitutes(t, c, "killed")
		for _, peer := range stopped {
			peer.FS = vfs.NewCrashableMem()
			peer.Start()
		}
		time.Sleep(5 * time.Minute)
		requireGetError(t, c, hash, errkind.NotFound)

		restartRunningPeers(c)
		time.Sleep(5 * time.Minute)
		requireGetError(t, c, hash, errkind.NotFound)

		for range 2 {
			setFault(c, "killed", c.Peers[4:], true)
			time.Sleep(20 * time.Minute) // longer than their publications last
			requireGetError(t, c, hash, errkind.Unavailable)
			setFault(c, "killed", c.Peers[4:], false)
			time.Sleep(5 * time.Minute)
			requireGetError(t, c, hash, errkind.NotFound)
		}
	})
}

func TestAcceptedLossOfAPeerEndsWhenItReturns(t *testing.T) {
	runCluster(t, options{PeerCount: 8, Configure: useOneBucketBit}, func(t *testing.T, c *cluster) {
		hash, stopped := saveOnAbsentSubstitutes(t, c, "killed")
		require.NoError(t, c.ListRunning()[0].Service.AcceptLoss(t.Context()))
		requireGetError(t, c, hash, errkind.NotFound)
		restartRunningPeers(c)
		c.AddPeer()
		time.Sleep(5 * time.Minute)
		requireGetError(t, c, hash, errkind.NotFound)

		stopped[0].Start()
		time.Sleep(time.Second)
		stopped[0].Kill()
		time.Sleep(5 * time.Minute)
		requireGetError(t, c, id.HashBlock(nil), errkind.Unavailable)
	})
}

func TestAcceptedLossOfAPeerEndsWithItsPartition(t *testing.T) {
	runCluster(t, options{PeerCount: 5}, func(t *testing.T, c *cluster) {
		time.Sleep(5 * time.Minute)
		reader, isolated := c.Peers[0], c.Peers[4]
		setIsolated(c, isolated, true)
		time.Sleep(5 * time.Minute)
		require.NoError(t, reader.Service.AcceptLoss(t.Context()))
		time.Sleep(20 * time.Minute)
		_, err := reader.Service.Get(t.Context(), id.HashBlock(nil))
		require.Equal(t, errkind.NotFound, errkind.Of(err))

		setIsolated(c, isolated, false)
		time.Sleep(2 * time.Minute)
		isolated.Kill()
		time.Sleep(5 * time.Minute)
		_, err = reader.Service.Get(t.Context(), id.HashBlock(nil))
		require.Equal(t, errkind.Unavailable, errkind.Of(err))
		require.ErrorContains(t, err, isolated.Name)
	})
}

func TestMissingBlockIsUnavailableWithoutThePeerRegistry(t *testing.T) {
	runCluster(t, options{PeerCount: 4}, func(t *testing.T, c *cluster) {
		time.Sleep(time.Minute)
		hashes := uploadBlocks(t, c.Peers[0], 20, 100)
		for _, peer := range c.Peers {
			peer.IsRegistryUnreachable.Store(true)
		}
		requireGetError(t, c, id.HashBlock(nil), errkind.Unavailable)
		requireReadable(t, c.Peers[1], hashes)
	})
}

func TestBlockOnAbsentSubstitutesIsReported(t *testing.T) {
	for name, endReport := range map[string]func(*testing.T, *cluster, []*testPeer){
		"one returns": func(t *testing.T, c *cluster, stopped []*testPeer) {
			stopped[0].Start()
			time.Sleep(10 * time.Minute)
			require.False(t, getStatus(t, c).HasMissingBlocks)
			setFault(c, "killed", stopped[1:], false) // They may be all members of the other bucket, which is reported too.
		},
		"the loss is accepted": func(t *testing.T, c *cluster, _ []*testPeer) {
			require.NoError(t, c.ListRunning()[0].Service.AcceptLoss(t.Context()))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, options{PeerCount: 8, Configure: useOneBucketBit}, func(t *testing.T, c *cluster) {
				hash, stopped := saveOnAbsentSubstitutes(t, c, "killed")
				for _, peer := range c.ListRunning() {
					peer.Service.StartVerification(func(ctx context.Context) error {
						holders, err := peer.Service.FindHolders(ctx, []id.Hash{hash})
						if err == nil && len(holders[0]) == 0 {
							return replication.ErrBlockMissing
						}
						return err
					})
				}
				isReported := func() bool {
					status := getStatus(t, c)
					return status.HasMissingBlocks || countUnprovenBuckets(t, c) > 0
				}
				waitUntil(t, 3*time.Minute, "status reports the block", isReported)
				time.Sleep(10 * time.Minute)
				require.True(t, isReported())
				endReport(t, c, stopped)
				time.Sleep(10 * time.Minute)
				require.False(t, isReported())
			})
		})
	}
}

func TestAcceptedLossAppliesWhileTheDeadHoldersArePublished(t *testing.T) {
	for _, fault := range []string{"killed", "silent"} {
		t.Run(fault, func(t *testing.T) {
			runCluster(t, options{PeerCount: 8, Configure: useOneBucketBit}, func(t *testing.T, c *cluster) {
				time.Sleep(5 * time.Minute)
				hashes := uploadBlocks(t, c.Peers[0], 1, 1000)
				holders, reader := listHolders(c, hashes[0]), findNonHolder(c, hashes[0])
				require.NoError(t, c.Peers[0].Service.ClearCache(t.Context()))
				setFault(c, fault, holders, true)
				time.Sleep(time.Minute)
				_, err := reader.Service.FindLost(t.Context(), hashes)
				require.Equal(t, errkind.Unavailable, errkind.Of(err))
				waitUntil(t, 2*time.Minute, "the loss is accepted", func() bool { return reader.Service.AcceptLoss(t.Context()) == nil })

				blocks, err := reader.Service.FetchUncached(t.Context(), hashes)
				require.NoError(t, err)
				require.Nil(t, blocks[0])
				isLost, err := reader.Service.FindLost(t.Context(), hashes)
				require.NoError(t, err)
				require.True(t, isLost[0])

				setFault(c, fault, holders[:1], false)
				time.Sleep(30 * time.Second)
				requireReadable(t, reader, hashes)
			})
		})
	}
}
