package replication_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/blockslice"
	"github.com/pumalo/pumalo/internal/blockstore"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/replication/purgefence"
	"github.com/pumalo/pumalo/internal/sliceutil"
)

// fakeArchive has the blocks of a map.
type fakeArchive struct {
	blocks             map[id.Hash][]byte
	expectsAbsentPeers atomic.Bool
}

func (a *fakeArchive) ReconstructWithTokens(_ context.Context, hashes []id.Hash) ([][]byte, []purgefence.Token) {
	return sliceutil.Map(hashes, func(hash id.Hash) []byte { return a.blocks[hash] }), make([]purgefence.Token, len(hashes))
}

func (a *fakeArchive) IsActive() bool           { return true }
func (a *fakeArchive) ExpectsAbsentPeers() bool { return a.expectsAbsentPeers.Load() }

func TestReadWithoutHoldersUsesTheArchiveOrFailsInTime(t *testing.T) {
	for _, fault := range []string{"killed", "silent"} {
		t.Run(fault, func(t *testing.T) {
			runCluster(t, options{PeerCount: 12, Configure: useOneBucketBit}, func(t *testing.T, c *cluster) {
				time.Sleep(5 * time.Minute)
				hash := uploadBlocks(t, c.Peers[0], 1, 1000)[0]
				holders, reader := listHolders(c, hash), findNonHolder(c, hash)
				data, err := holders[0].Store.Get(hash)
				require.NoError(t, err)
				for _, peer := range c.Peers {
					if peer == c.Peers[0] || slices.Contains(holders, peer) {
						holderFaults[fault](c, peer, true)
					}
				}
				startTime := time.Now()
				for range 2 { // as the kernel does
					_, err = reader.Service.Get(t.Context(), hash)
					require.Equal(t, errkind.Unavailable, errkind.Of(err))
				}
				require.Less(t, time.Since(startTime), 10*time.Second)

				time.Sleep(5 * time.Second)
				reader.Service.SetArchive(&fakeArchive{blocks: map[id.Hash][]byte{hash: data}})
				startTime = time.Now()
				blocks, err := reader.Service.FetchUncached(t.Context(), []id.Hash{hash})
				require.NoError(t, err)
				require.Equal(t, data, blocks[0])
				requireReadable(t, reader, []id.Hash{hash})
				require.Less(t, time.Since(startTime), 3*time.Second)
			})
		})
	}
}

// TestReadsOfManyUnreachableBucketsShareOneTimeout reads one block after another, as for a large file.
func TestReadsOfManyUnreachableBucketsShareOneTimeout(t *testing.T) {
	runCluster(t, options{PeerCount: 20}, func(t *testing.T, c *cluster) {
		time.Sleep(5 * time.Minute)
		hashes, reader := uploadBlocks(t, c.Peers[0], 500, 100), c.Peers[19]
		require.NoError(t, reader.Service.LoadLocations(t.Context()))
		var lost, remaining []id.Hash
		for _, hash := range hashes {
			if slices.ContainsFunc(c.Peers[14:], func(peer *testPeer) bool { return peer.Store.Contains(hash) }) {
				remaining = append(remaining, hash)
			} else {
				lost = append(lost, hash)
			}
		}
		require.Greater(t, len(lost), 10)
		cachedData, err := listHolders(c, lost[1])[0].Store.Get(lost[1])
		require.NoError(t, err)
		for _, peer := range c.Peers[:14] {
			setIsolated(c, peer, true)
		}
		_, err = reader.Service.GetMany(t.Context(), lost[5:])
		require.Equal(t, errkind.Unavailable, errkind.Of(err))
		for _, hash := range lost[:5] {
			startTime := time.Now()
			_, err := reader.Service.Get(t.Context(), hash)
			require.Equal(t, errkind.Unavailable, errkind.Of(err))
			require.Less(t, time.Since(startTime), 4*time.Second)
		}
		c.Peers[18].Cache.Put(lost[1], blockslice.NewWhole(cachedData))
		requireReadable(t, reader, append(remaining, lost[1]))

		// The next outage gets the whole timeout again.
		time.Sleep(time.Minute)
		startTime := time.Now()
		_, err = reader.Service.Get(t.Context(), lost[0])
		require.Equal(t, errkind.Unavailable, errkind.Of(err))
		require.GreaterOrEqual(t, time.Since(startTime), 8*time.Second)
	})
}

func TestReadFromSlowHoldersOutlastsTheReadTimeout(t *testing.T) {
	runCluster(t, options{PeerCount: 6, Configure: func(_ int, config *peerConfig) {
		config.Replication.ServeBytesPerSecond = 64 << 10
	}}, func(t *testing.T, c *cluster) {
		hashes := uploadBlocks(t, c.Peers[0], 1, 2<<20)
		startTime := time.Now()
		requireReadable(t, findNonHolder(c, hashes[0]), hashes)
		require.Greater(t, time.Since(startTime), 15*time.Second)
	})
}

// A substitute becomes a member only if it keeps a block for a grace period, so it must not prevent the recreation.
func TestBucketWithOnlySubstitutesIsRecreated(t *testing.T) {
	runCluster(t, options{PeerCount: 8}, func(t *testing.T, c *cluster) {
		time.Sleep(5 * time.Minute)
		hashes := uploadBlocks(t, c.Peers[0], 1, 100)
		time.Sleep(time.Minute)
		holders := listHolders(c, hashes[0])
		data, err := holders[0].Store.Get(hashes[0])
		require.NoError(t, err)
		for _, holder := range holders {
			holder.Kill()
		}
		lostCount, substitute := getStatus(t, c).UnreachableBucketCount, c.ListRunning()[0]
		require.NoError(t, substitute.Store.Put(t.Context(), []blockstore.Block{{Hash: hashes[0], Data: data, Epoch: 1}}))
		require.Equal(t, lostCount-1, getStatus(t, c).UnreachableBucketCount)
		for _, expectedCount := range []int{lostCount, 0} {
			count, err := substitute.Service.RecreateUnreachableBuckets(t.Context())
			require.NoError(t, err)
			require.Equal(t, expectedCount, count)
		}
		waitUntilSettled(t, c, 5*time.Minute, hashes)
		require.Equal(t, lostCount, getStatus(t, c).RecreatedBucketCount)
	})
}

func TestRecreatedBucketNeitherDeniesNorLosesTheBlocksOfAbsentHolders(t *testing.T) {
	for _, fault := range []string{"killed", "silent"} {
		t.Run(fault, func(t *testing.T) {
			runCluster(t, options{PeerCount: 12, Configure: useOneBucketBit}, func(t *testing.T, c *cluster) {
				time.Sleep(5 * time.Minute)
				hashes := uploadBlocks(t, c.Peers[0], 1, 100)
				time.Sleep(time.Minute)
				holders, writer := listHolders(c, hashes[0]), findNonHolder(c, hashes[0])
				if !slices.Contains(holders, c.Peers[0]) {
					holders = append(holders, c.Peers[0]) // its cache has the block
				}
				for _, holder := range holders {
					holderFaults[fault](c, holder, true)
				}
				substitutedHashes := uploadBlocks(t, writer, 40, 100)
				time.Sleep(20 * time.Second)
				count, err := writer.Service.RecreateUnreachableBuckets(t.Context())
				require.NoError(t, err)
				require.Positive(t, count)
				for range 2 { // before and after the substitutes' handover
					_, err = writer.Service.Get(t.Context(), hashes[0])
					require.Equal(t, errkind.Unavailable, errkind.Of(err))
					blocks, err := writer.Service.FetchUncached(t.Context(), substitutedHashes)
					require.NoError(t, err)
					require.NotContains(t, blocks, []byte(nil))
					time.Sleep(5 * time.Minute)
				}
				for _, holder := range holders {
					holderFaults[fault](c, holder, false)
				}
				waitUntilSettled(t, c, 10*time.Minute, slices.Concat(hashes, substitutedHashes))
				require.Zero(t, getStatus(t, c).RecreatedBucketCount)
			})
		})
	}
}

// The check finds the block on a substitute, so it proves nothing about the empty members that are recruited meanwhile.
func TestVerificationWaitsForTheHandoverOfSubstitutes(t *testing.T) {
	runCluster(t, options{PeerCount: 12, Configure: useOneBucketBit}, func(t *testing.T, c *cluster) {
		time.Sleep(5 * time.Minute)
		hash := uploadBlocks(t, c.Peers[0], 1, 100)[0]
		time.Sleep(time.Minute)
		holders := listHolders(c, hash)
		data, err := holders[0].Store.Get(hash)
		require.NoError(t, err)
		for _, holder := range holders {
			holder.Kill()
		}
		time.Sleep(5 * time.Minute)
		var checkedCopyCount atomic.Int64
		for _, peer := range c.ListRunning() {
			peer.Service.StartVerification(func(context.Context) error {
				checkedCopyCount.CompareAndSwap(0, int64(len(listHolders(c, hash))))
				return nil
			})
		}
		// Each substitute withdraws before the grace period after which it would become a member.
		substitutes := c.ListRunning()
		for index, substitute := range substitutes {
			require.NoError(t, substitute.Store.Put(t.Context(), []blockstore.Block{{Hash: hash, Data: data, Epoch: 1}}))
			if index > 0 {
				_, err := substitutes[index-1].Store.Delete(t.Context(), []id.Hash{hash}, func(blockstore.Entry) bool { return true })
				require.NoError(t, err)
			}
			time.Sleep(20 * time.Second)
		}
		_, err = substitutes[0].Service.RecreateUnreachableBuckets(t.Context())
		require.NoError(t, err)
		time.Sleep(5 * time.Minute)
		require.GreaterOrEqual(t, checkedCopyCount.Load(), int64(3))
		require.Zero(t, getStatus(t, c).RecreatedBucketCount)
	})
}

func TestUnreachableBucketsAreRecreatedWhileTheirHoldersAreStillPublished(t *testing.T) {
	runCluster(t, options{PeerCount: 8}, func(t *testing.T, c *cluster) {
		time.Sleep(5 * time.Minute)
		hashes := uploadBlocks(t, c.Peers[0], 1, 100)
		waitUntilSettled(t, c, 5*time.Minute, hashes) // A peer to which the bucket is moving would keep it reachable.
		for _, holder := range listHolders(c, hashes[0]) {
			holder.Kill()
		}
		lostCount := getStatus(t, c).UnreachableBucketCount
		require.Positive(t, lostCount)
		for _, expectedCount := range []int{lostCount, 0} {
			count, err := c.ListRunning()[0].Service.RecreateUnreachableBuckets(t.Context())
			require.NoError(t, err)
			require.Equal(t, expectedCount, count)
		}
		waitUntilSettled(t, c, 5*time.Minute, uploadBlocks(t, c.ListRunning()[0], 1, 100))
		require.Equal(t, lostCount, getStatus(t, c).RecreatedBucketCount)

		time.Sleep(time.Second) // ListHeldBuckets reports the last survey, and the next follows 100 ms after a member completes.
		membershipCount := 0
		for _, peer := range c.ListRunning() {
			for _, listed := range peer.Service.ListHeldBuckets() {
				require.Contains(t, listed.Members, peer.Overlay.Self())
				membershipCount++
			}
		}
		require.Equal(t, 3*getStatus(t, c).BucketCount, membershipCount)
	})
}

// TestReadAfterStartWaitsForTheFragments has every peer deny a block while the overlay still hides its fragments.
func TestReadAfterStartWaitsForTheFragments(t *testing.T) {
	runCluster(t, options{PeerCount: 4}, func(t *testing.T, c *cluster) {
		reader, data := c.Peers[3], newRandomBlock(1000)
		reader.Kill()
		reader.Start()
		hash := id.HashBlock(data)
		time.AfterFunc(3*time.Second, func() { reader.Service.SetArchive(&fakeArchive{blocks: map[id.Hash][]byte{hash: data}}) })
		requireReadable(t, reader, []id.Hash{hash})

		reader.Kill()
		reader.Start()
		_, err := reader.Service.Get(t.Context(), id.HashBlock(newRandomBlock(1000)))
		require.Equal(t, errkind.NotFound, errkind.Of(err))
	})
}
