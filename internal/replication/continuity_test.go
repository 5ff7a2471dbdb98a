package replication_test

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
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

// countUnprovenBuckets returns the number of buckets that status reports as possibly incomplete.
func countUnprovenBuckets(t *testing.T, c *cluster) int {
	t.Helper()
	status := getStatus(t, c)
	return status.UnreachableBucketCount + status.RecreatedBucketCount + status.UnverifiedBucketCount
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

func TestRecreatedBucketIsReportedUntilItsFormerHoldersReturn(t *testing.T) {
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
		}
		for _, holder := range formerHolders {
			require.NoError(t, holder.Service.Drain(t.Context()))
			holder.Kill()
		}
		require.Zero(t, countUnprovenBuckets(t, c))
		requireReadable(t, c.ListRunning()[0], []id.Hash{hash})
	})
}

// A holder that returns alone cannot prove that it missed no save, so only a check of every block ends the report.
func TestFormerHoldersThatReturnOneAtATimeRestoreTheirBlocks(t *testing.T) {
	runCluster(t, options{PeerCount: 8}, func(t *testing.T, c *cluster) {
		hash, formerHolders := loseBlock(t, c)
		recreateBuckets(t, c)
		for _, holder := range formerHolders {
			holder.Start()
			require.NoError(t, holder.Service.Drain(t.Context()))
			holder.Kill()
			require.Positive(t, countUnprovenBuckets(t, c))
			requireReadable(t, c.ListRunning()[0], []id.Hash{hash})
		}
		for _, peer := range c.ListRunning() {
			peer.Service.StartVerification(func(ctx context.Context) error {
				_, err := peer.Service.Get(ctx, hash)
				return err
			})
		}
		waitUntil(t, time.Hour, "every bucket is continuous", func() bool { time.Sleep(time.Minute); return countUnprovenBuckets(t, c) == 0 })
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

func TestReturningHolderDoesNotDenyTheSavesThatItMissed(t *testing.T) {
	for _, fault := range []string{"killed", "silent"} {
		t.Run(fault, func(t *testing.T) {
			var isCutOff atomic.Bool
			runCluster(t, options{PeerCount: 4, Configure: func(index int, config *peerConfig) {
				config.Replication.CheckRing = func(context.Context) error {
					if index == 0 && isCutOff.Load() {
						return errkind.Unavailable
					}
					return nil
				}
			}}, func(t *testing.T, c *cluster) {
				time.Sleep(time.Minute)
				absent, others := c.Peers[0], c.Peers[1:]
				isCutOff.Store(true)
				holderFaults[fault](c, absent, true)
				time.Sleep(3 * time.Minute)
				hashes := uploadBlocks(t, others[0], 50, 100)
				for _, peer := range others {
					peer.Kill()
				}
				isCutOff.Store(false)
				holderFaults[fault](c, absent, false)
				for range 3 {
					c.AddPeer()
				}
				time.Sleep(20 * time.Minute)
				status := getStatus(t, c)
				require.Positive(t, status.UnverifiedBucketCount)
				require.Equal(t, status.BucketCount, countUnprovenBuckets(t, c))
				for _, hash := range hashes[:10] {
					_, err := absent.Service.Get(t.Context(), hash)
					require.Equal(t, errkind.Unavailable, errkind.Of(err))
				}

				for _, peer := range others {
					peer.Start()
				}
				waitUntil(t, 10*time.Minute, "every bucket is continuous", func() bool { return countUnprovenBuckets(t, c) == 0 })
				requireReadable(t, absent, hashes)
				_, err := absent.Service.Get(t.Context(), id.HashBlock(nil))
				require.Equal(t, errkind.NotFound, errkind.Of(err))
			})
		})
	}
}

func TestRestartOfAllPeersInAnyOrderRestoresContinuity(t *testing.T) {
	runCluster(t, options{PeerCount: 8}, func(t *testing.T, c *cluster) {
		random := rand.New(rand.NewPCG(1, 2))
		time.Sleep(5 * time.Minute)
		hashes := uploadBlocks(t, c.Peers[0], 200, 100)
		for _, maxPause := range []time.Duration{time.Millisecond, time.Second, 4 * time.Second, 20 * time.Second, 2 * time.Minute} {
			for _, change := range []func(*testPeer){(*testPeer).Kill, (*testPeer).Start} {
				for _, index := range random.Perm(len(c.Peers)) {
					change(c.Peers[index])
					time.Sleep(time.Duration(random.Int64N(int64(maxPause))))
				}
			}
			waitUntil(t, 5*time.Minute, "every bucket is continuous", func() bool { return countUnprovenBuckets(t, c) == 0 })
			waitUntilSettled(t, c, 10*time.Minute, hashes)
		}
	})
}

func TestBlockWhoseCopiesAreAllCorruptIsReported(t *testing.T) {
	runCluster(t, options{PeerCount: 4}, func(t *testing.T, c *cluster) {
		time.Sleep(5 * time.Minute)
		hash := uploadBlocks(t, c.Peers[0], 1, 1000)[0]
		holders := listHolders(c, hash)
		for _, holder := range holders {
			require.Zero(t, getStatus(t, c).CorruptBlockCount)
			corruptBlock(t, holder, hash)
			_, err := holder.Store.Get(hash)
			require.ErrorIs(t, err, errkind.Corrupt)
		}
		require.Equal(t, 1, getStatus(t, c).CorruptBlockCount)
		require.NoError(t, c.Peers[0].Service.AcceptLoss(t.Context()))
		require.Zero(t, getStatus(t, c).CorruptBlockCount)
	})
}

func TestRecreatedBucketsAreReportedUntilACheckFindsEveryBlock(t *testing.T) {
	runCluster(t, options{PeerCount: 8}, func(t *testing.T, c *cluster) {
		loseBlock(t, c)
		var checkCount atomic.Int64
		var isRestored atomic.Bool
		for _, peer := range c.ListRunning() {
			peer.Service.StartVerification(func(context.Context) error {
				if checkCount.Add(1); !isRestored.Load() {
					return errkind.Unavailable
				}
				return nil
			})
		}
		recreateBuckets(t, c)
		time.Sleep(20 * time.Minute)
		require.Positive(t, countUnprovenBuckets(t, c))
		require.InDelta(t, 5, checkCount.Load(), 3, "one peer checks, at growing intervals")
		isRestored.Store(true)
		waitUntil(t, time.Hour, "every bucket is continuous", func() bool { time.Sleep(time.Minute); return countUnprovenBuckets(t, c) == 0 })
	})
}

func TestFirstMembersStayContinuousIfOneFailsBeforeTheirFirstSurvey(t *testing.T) {
	runCluster(t, options{PeerCount: 4}, func(t *testing.T, c *cluster) {
		c.Peers[3].Kill()
		time.Sleep(10 * time.Second)
		require.Positive(t, getStatus(t, c).UnderReplicatedBucketCount, "expected the stopped peer to be a member")
		require.Zero(t, countUnprovenBuckets(t, c))
	})
}
