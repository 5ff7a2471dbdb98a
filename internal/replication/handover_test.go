package replication_test

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/blockstore"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/overlay"
)

// storeOnPartialHolders adds holderCount peers to a cluster without buckets, and puts one block into their stores.
func storeOnPartialHolders(t *testing.T, c *cluster, holderCount int) id.Hash {
	for len(c.Peers) < holderCount {
		c.AddPeer()
	}
	data := newRandomBlock(100)
	for _, peer := range c.Peers {
		require.NoError(t, peer.Store.Put(t.Context(), []blockstore.Block{{Hash: id.HashBlock(data), Data: data, Epoch: 1}}))
	}
	return id.HashBlock(data)
}

// handOverToAll makes peer hand the bucket of hash over, in the belief that all others are its members.
func handOverToAll(ctx context.Context, c *cluster, peer *testPeer, hash id.Hash) error {
	var others []overlay.Contact
	for _, other := range c.Peers {
		if other != peer {
			others = append(others, other.Overlay.Self())
		}
	}
	return peer.Service.HandOverBucket(ctx, hash, others)
}

func TestConcurrentReleasesLeaveThreeCopies(t *testing.T) {
	runCluster(t, options{}, func(t *testing.T, c *cluster) {
		var copyCounts []int
		for range 300 {
			hash := storeOnPartialHolders(t, c, 5)
			var releases sync.WaitGroup
			for _, peer := range c.Peers {
				releases.Go(func() {
					time.Sleep(rand.N(20 * oneWayDelay))
					assert.NoError(t, handOverToAll(t.Context(), c, peer, hash))
				})
			}
			releases.Wait()
			copyCounts = append(copyCounts, len(listHolders(c, hash)))
			for _, peer := range c.Peers {
				_, err := peer.Store.Delete(t.Context(), []id.Hash{hash}, nil)
				require.NoError(t, err)
			}
		}
		require.Equal(t, 3, slices.Min(copyCounts))
	})
}

func TestReleaseReplacesACorruptCopyAndCarriesItsStamp(t *testing.T) {
	runCluster(t, options{}, func(t *testing.T, c *cluster) {
		hash := storeOnPartialHolders(t, c, 4)
		corruptBlock(t, c.Peers[1], hash)
		_, err := c.Peers[0].Store.Confirm(t.Context(), []id.Hash{hash}, 5)
		require.NoError(t, err)
		require.NoError(t, handOverToAll(t.Context(), c, c.Peers[0], hash))
		require.Len(t, listHolders(c, hash), 3)
		for _, peer := range c.Peers[1:] {
			_, err := peer.Store.Get(hash)
			require.NoError(t, err)
			entry, _ := peer.Store.Stat(hash)
			require.Equal(t, id.Epoch(5), entry.Epoch)
		}
	})
}

func TestReleaseKeepsACopyThatAWriterHasJustStamped(t *testing.T) {
	runCluster(t, options{}, func(t *testing.T, c *cluster) {
		hash := storeOnPartialHolders(t, c, 4)
		time.AfterFunc(oneWayDelay, func() {
			_, err := c.Peers[0].Store.Confirm(t.Context(), []id.Hash{hash}, 5)
			assert.NoError(t, err)
		})
		require.NoError(t, handOverToAll(t.Context(), c, c.Peers[0], hash))
		require.Len(t, listHolders(c, hash), 4)
	})
}
