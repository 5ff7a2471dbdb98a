package namespace_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/namespace/namespacetest"
	"github.com/pumalo/pumalo/internal/simnet"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// Each of scatteredWriterCount prefixes has earlierNameCount names, which fill a leaf.
const scatteredWriterCount, earlierNameCount = 80, 130

// requireThreeCopies checks every block of the current version of directory.
func requireThreeCopies(t *testing.T, peer *namespace.Namespace, directory id.Identity) {
	pointers, _, err := peer.Tree.Ring.Read(t.Context(), []id.Identity{directory})
	require.NoError(t, err)
	var hashes []id.Hash
	require.NoError(t, peer.Tree.Versions.WalkBlocks(t.Context(), pointers[0].Version, func(hash id.Hash, _ bool) bool {
		hashes = append(hashes, hash)
		return true
	}))
	holders, err := peer.Tree.Blocks.FindHolders(t.Context(), hashes)
	require.NoError(t, err)
	for index := range hashes {
		require.GreaterOrEqual(t, len(holders[index]), 3, "block %s", hashes[index])
	}
}

func TestNeighborsStoreTheMergesOfAnOwner(t *testing.T) {
	runInBusyDirectory(t, func(t *testing.T, cluster *namespacetest.Cluster, d *busyDirectory) {
		addEarlierNames(t, d.owner, d.identity, scatteredWriterCount, earlierNameCount)
		var writers sync.WaitGroup
		for writerIndex := range scatteredWriterCount {
			writers.Go(func() {
				for index := range 25 {
					entry := d.getEntry(fmt.Sprintf(modelNameFormat, writerIndex, earlierNameCount+index))
					_, err := d.origins[writerIndex%5].Create(t.Context(), superuser, entry, newFile)
					assert.NoError(t, err)
				}
			})
		}
		writers.Wait()
		require.Positive(t, countCalls(cluster)["namespace.StoreBlocks"])
		requireThreeCopies(t, d.origins[6], d.identity)
	})
}

// mergeFixture is a directory whose log is being merged, with storeRemotely for all but the first of the merge's chunks.
type mergeFixture struct {
	t         *testing.T
	peer      *namespace.Namespace
	directory id.Identity
	merger    *tree.LogMerger
	nameCount int
}

func startMerge(t *testing.T, cluster *namespacetest.Cluster, storeRemotely tree.RemoteStore) *mergeFixture {
	f := &mergeFixture{t: t, peer: cluster.Namespaces[0], directory: createNode(t, cluster.Namespaces[0], "frames", newDirectory).Identity}
	addEarlierNames(t, f.peer, f.directory, scatteredWriterCount, earlierNameCount)
	var callCount atomic.Int64
	f.merger = f.peer.Tree.NewLogMerger(f.directory, func(ctx context.Context, epoch id.Epoch, blocks [][]byte) error {
		if callCount.Add(1) == 1 {
			return errkind.Unavailable
		}
		return storeRemotely(ctx, epoch, blocks)
	})
	t.Cleanup(f.merger.Close)
	f.addNames(scatteredWriterCount)
	f.addNames(1) // The log is too long for a batch of one.
	time.Sleep(time.Second)
	require.Greater(t, callCount.Load(), int64(1))
	return f
}

func (f *mergeFixture) addNames(count int) {
	f.nameCount++
	_, _, err := f.peer.Tree.Update(f.t.Context(), func(change *tree.Change) error {
		change.Merger = f.merger
		node, err := change.Load(f.t.Context(), f.directory)
		for index := 0; index < count && err == nil; index++ {
			change.SetEntry(node, version.Entry{Name: fmt.Sprintf(modelNameFormat, index, earlierNameCount+f.nameCount), Identity: id.NewIdentity(), Kind: version.KindFile})
		}
		return err
	})
	require.NoError(f.t, err)
}

func (f *mergeFixture) hasLongLog() bool {
	return resolveNode(f.t, f.peer, "frames").Root.Content.NeedsMerge(1)
}

func TestOwnerStoresAMergeThatNoNeighborTakes(t *testing.T) {
	runOnCluster(t, 5, func(t *testing.T, cluster *namespacetest.Cluster) {
		f := startMerge(t, cluster, func(context.Context, id.Epoch, [][]byte) error { return errkind.Unavailable })
		f.addNames(1)
		require.False(t, f.hasLongLog())
		requireThreeCopies(t, cluster.Namespaces[1], f.directory)
	})
}

// A collection raises the stamps of the owner's own uploads, but not of the blocks that neighbors have stored.
func TestMergeWithExpiredRemoteBlocksIsNotCommitted(t *testing.T) {
	runOnCluster(t, 5, func(t *testing.T, cluster *namespacetest.Cluster) {
		f := startMerge(t, cluster, func(context.Context, id.Epoch, [][]byte) error { return nil }) // as if they were collected
		ring := f.peer.Tree.Ring
		for range 2 {
			_, err := ring.AdvanceEpoch(t.Context(), ring.GetEpoch())
			require.NoError(t, err)
			cluster.Peers[0].Service.ReconfirmUploads(t.Context(), ring.GetEpoch())
		}
		f.addNames(1)
		require.True(t, f.hasLongLog())
		requireThreeCopies(t, cluster.Namespaces[1], f.directory)
	})
}

func TestBatchOnAPeerWithoutTheLeavesFetchesThemTogether(t *testing.T) {
	runOnCluster(t, 8, func(t *testing.T, cluster *namespacetest.Cluster) {
		d := &busyDirectory{identity: createNode(t, cluster.Namespaces[0], "frames", newDirectory).Identity}
		addEarlierNames(t, cluster.Namespaces[0], d.identity, scatteredWriterCount, earlierNameCount)
		loadLocations(t, cluster)
		const roundTrip = 2 * time.Millisecond
		cluster.Network.SetConditions(simnet.Conditions{MinimumDelay: roundTrip / 2, MaximumDelay: roundTrip / 2})
		startTime := time.Now()
		var writers sync.WaitGroup
		for writerIndex := range scatteredWriterCount {
			writers.Go(func() {
				_, err := cluster.Namespaces[1].Create(t.Context(), superuser, d.getEntry(fmt.Sprintf(modelNameFormat, writerIndex, earlierNameCount)), newFile)
				assert.NoError(t, err)
			})
		}
		writers.Wait()
		require.Less(t, time.Since(startTime), 20*roundTrip, "on the fake clock")
	})
}
