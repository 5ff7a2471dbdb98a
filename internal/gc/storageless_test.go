package gc_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/blockslice"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace/namespacetest"
	"github.com/pumalo/pumalo/internal/overlay"
	"github.com/pumalo/pumalo/internal/replication/replicationtest"
)

const leafIndex = 4

// runWithLeaf adds a peer without storage to four others. The cycles find it while isListed is set.
func runWithLeaf(t *testing.T, test func(t *testing.T, f *fixture, isListed *atomic.Bool)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, isListed := &fixture{t: t}, new(atomic.Bool)
		f.Cluster = namespacetest.Start(t, namespacetest.Options{PeerCount: leafIndex + 1, Retention: testRetention, Configure: func(index int, config *replicationtest.PeerConfig) {
			config.Replication.TemporaryDirectory, config.Overlay.IsLeaf = "/dev/null/full", index == leafIndex
			config.Overlay.ListLeaves = func(context.Context) ([]overlay.Contact, error) {
				if isListed.Load() {
					return []overlay.Contact{f.Peers[leafIndex].Overlay.Self()}, nil
				}
				return nil, nil
			}
		}})
		f.tree = f.Namespaces[0].Tree
		for index, peer := range f.Peers {
			f.addCollector(peer, index)
		}
		f.collectors[leafIndex].ApplyPurgesToMounts(t.Context())
		test(t, f, isListed)
	})
}

func (f *fixture) isCachedOnLeaf(hash id.Hash) bool {
	_, isCached := f.Peers[leafIndex].Cache.Get(blockslice.NewWholeRequest(hash), nil)
	return isCached
}

func (f *fixture) cachePurgedBlockOnLeaf() id.Hash {
	hash := f.storePurgedBlocks()[0]
	_, err := f.Peers[leafIndex].Service.Get(f.t.Context(), hash)
	require.NoError(f.t, err)
	require.True(f.t, f.isCachedOnLeaf(hash))
	return hash
}

func TestErasureEmptiesTheCacheOfARunningPeerWithoutStorage(t *testing.T) {
	runWithLeaf(t, func(t *testing.T, f *fixture, isListed *atomic.Bool) {
		isListed.Store(true)
		hash, kept := f.cachePurgedBlockOnLeaf(), f.saveFile(id.Identity{1}, 1).hashes[0]
		f.eraseGarbage()
		require.False(t, f.isCachedOnLeaf(hash))
		_, err := f.Peers[leafIndex].Service.Get(t.Context(), kept)
		require.NoError(t, err)
		require.True(t, f.isCachedOnLeaf(kept), "the holders' blocks pass the raised fence")
	})
}

// Its collector is not started, so it has no heartbeat, as in a paused process.
func TestPausedPeerWithoutStorageErasesBeforeItReads(t *testing.T) {
	runWithLeaf(t, func(t *testing.T, f *fixture, _ *atomic.Bool) {
		hash := f.cachePurgedBlockOnLeaf()
		time.Sleep(overlay.LeafTimeout)
		f.eraseGarbage()
		require.True(t, f.isCachedOnLeaf(hash))
		_, err := f.Peers[leafIndex].Service.Get(t.Context(), hash)
		require.Error(t, err)
		require.False(t, f.isCachedOnLeaf(hash))
	})
}

func TestVanishedPeerWithoutStorageDelaysNoErasureByItsUpload(t *testing.T) {
	runWithLeaf(t, func(t *testing.T, f *fixture, isListed *atomic.Bool) {
		isListed.Store(true)
		f.collectors[leafIndex].Start()
		upload := f.Namespaces[leafIndex].Tree.NewUpload()
		defer upload.Close()
		hashes := putMarkedBlocks(t, upload, "UNSAVED", 1200) // more than its local copies can take
		_, hasHold, _ := f.Peers[leafIndex].Service.GetEpochHolds().GetLowestEpoch()
		require.True(t, hasHold)
		f.eraseGarbage()
		holders, err := f.Peers[0].Service.FindHolders(t.Context(), hashes[len(hashes)-1:])
		require.NoError(t, err)
		require.GreaterOrEqual(t, len(holders[0]), 3, "a cycle asks a running peer for its uploads")

		f.Isolate(leafIndex)
		f.eraseGarbage()
	})
}
