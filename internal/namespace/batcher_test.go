package namespace_test

import (
	"context"
	"fmt"
	"slices"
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
	"github.com/pumalo/pumalo/internal/overlay"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/replication/replicationtest"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// observedRing counts the commits of a peer, and delays each.
type observedRing struct {
	pointer.Ring
	commitCount, failureCount, delay atomic.Int64
}

func (r *observedRing) Commit(ctx context.Context, transaction *pointer.Transaction) (pointer.Commit, error) {
	r.commitCount.Add(1)
	select {
	case <-time.After(time.Duration(r.delay.Load())):
	case <-ctx.Done():
	}
	commit, err := r.Ring.Commit(ctx, transaction)
	if err != nil {
		r.failureCount.Add(1)
	}
	return commit, err
}

// busyDirectory is a directory that its batcher and all origins but the last have marked as contended.
type busyDirectory struct {
	identity    id.Identity
	batcher     *namespace.Namespace
	batcherRing *observedRing
	origins     []*namespace.Namespace
	originRings []*observedRing
}

func runInBusyDirectory(t *testing.T, test func(*testing.T, *namespacetest.Cluster, *busyDirectory)) {
	runOnCluster(t, 8, func(t *testing.T, cluster *namespacetest.Cluster) {
		d := &busyDirectory{identity: createNode(t, cluster.Namespaces[0], "frames", newDirectory).Identity}
		loadLocations(t, cluster)
		root, err := cluster.Peers[0].Overlay.FindRoot(t.Context(), overlay.HashID(d.identity[:]))
		require.NoError(t, err)
		batcherIndex := slices.IndexFunc(cluster.Peers, func(peer *replicationtest.Peer) bool { return peer.Name == root.Name })
		for index, peer := range cluster.Namespaces {
			ring := &observedRing{Ring: peer.Tree.Ring}
			if peer.Tree.Ring = ring; index == batcherIndex {
				d.batcher, d.batcherRing = peer, ring
			} else {
				d.origins, d.originRings = append(d.origins, peer), append(d.originRings, ring)
			}
		}
		writers := d.origins[:len(d.origins)-1]
		for round := 0; slices.ContainsFunc(writers, func(peer *namespace.Namespace) bool { return !peer.IsContended(d.identity) }) || round < 10; round++ {
			d.createOnEach(t, writers, fmt.Sprint("round", round))
		}
		for _, ring := range append(slices.Clone(d.originRings), d.batcherRing) {
			ring.commitCount.Store(0)
			ring.failureCount.Store(0)
		}
		test(t, cluster, d)
	})
}

func (d *busyDirectory) getEntry(name string) namespace.Entry {
	return namespace.Entry{Directory: d.identity, Name: name}
}

func (d *busyDirectory) createOnEach(t *testing.T, peers []*namespace.Namespace, prefix string) {
	var writers sync.WaitGroup
	for index, peer := range peers {
		writers.Go(func() {
			_, err := peer.Create(t.Context(), superuser, d.getEntry(fmt.Sprint(prefix, ".", index)), newFile)
			assert.NoError(t, err)
		})
	}
	writers.Wait()
}

func (d *busyDirectory) createAndSave(t *testing.T, peer *namespace.Namespace, name string) tree.Node {
	file, err := peer.Create(t.Context(), superuser, d.getEntry(name), newFile)
	require.NoError(t, err)
	file, err = peer.Save(t.Context(), superuser, namespace.SaveRequest{Replaces: file, Content: version.NewInlineContent([]byte("first"))})
	require.NoError(t, err)
	return file
}

func TestManyOperationsWaitForASlowBatcher(t *testing.T) {
	runInBusyDirectory(t, func(t *testing.T, _ *namespacetest.Cluster, d *busyDirectory) {
		d.batcherRing.delay.Store(int64(2 * time.Second))
		d.createOnEach(t, slices.Repeat(d.origins[:5], 6), "late")
		for _, ring := range d.originRings {
			require.Zero(t, ring.commitCount.Load())
		}
	})
}

func TestSingleOperationLeavesASlowBatcher(t *testing.T) {
	runInBusyDirectory(t, func(t *testing.T, _ *namespacetest.Cluster, d *busyDirectory) {
		d.batcherRing.delay.Store(int64(2 * time.Second))
		startTime := time.Now()
		d.createOnEach(t, d.origins[:1], "late")
		require.Less(t, time.Since(startTime), 2*time.Second, "on the fake clock")
	})
}

func TestOriginsLeaveAStalledBatcher(t *testing.T) {
	runInBusyDirectory(t, func(t *testing.T, _ *namespacetest.Cluster, d *busyDirectory) {
		d.batcherRing.delay.Store(int64(time.Hour))
		startTime := time.Now()
		d.createOnEach(t, slices.Repeat(d.origins[:1], 30), "late")
		require.Less(t, time.Since(startTime), 5*time.Second, "on the fake clock")
		require.NotZero(t, d.originRings[0].commitCount.Load())
	})
}

func TestArrivingPeerGoesToTheBatcherWithoutCompeting(t *testing.T) {
	runInBusyDirectory(t, func(t *testing.T, _ *namespacetest.Cluster, d *busyDirectory) {
		last := len(d.origins) - 1
		resolveNode(t, d.origins[last], "frames")
		d.createOnEach(t, d.origins[last:], "arrival")
		require.Zero(t, d.originRings[last].commitCount.Load())
	})
}

func TestBatcherCommitsTheRootThatItsOriginStored(t *testing.T) {
	runInBusyDirectory(t, func(t *testing.T, cluster *namespacetest.Cluster, d *busyDirectory) {
		origin, source := d.origins[0], d.getEntry("frame.tmp")
		source.Base = namespace.GetBase(d.createAndSave(t, origin, source.Name))
		_, err := origin.Rename(t.Context(), superuser, source, d.getEntry("frame"), namespace.RenameReplace)
		require.NoError(t, err)
		require.Zero(t, d.batcherRing.failureCount.Load(), "the batcher knew of the save")

		source = d.getEntry("empty.tmp") // An origin stores no root that repeats inline content.
		empty, err := origin.Create(t.Context(), superuser, source, newFile)
		require.NoError(t, err)
		source.Base = namespace.GetBase(empty)
		outcome, err := origin.Rename(t.Context(), superuser, source, d.getEntry("empty"), namespace.RenameReplace)
		require.NoError(t, err)
		require.GreaterOrEqual(t, countCopies(cluster, outcome.Node.Pointer.Version), 3)
		file, directory := resolveNode(t, d.origins[1], "frames/empty"), resolveNode(t, d.origins[1], "frames")
		require.Equal(t, outcome.Node.Pointer.Version, file.Pointer.Version)
		require.True(t, file.Root.ChangeTime.Before(directory.Root.ModifyTime), "the origin drafted the file before the batcher drafted the directory")
	})
}

func TestBatcherRefreshesAHintThatTheBaseContradicts(t *testing.T) {
	runInBusyDirectory(t, func(t *testing.T, _ *namespacetest.Cluster, d *busyDirectory) {
		source := d.getEntry("frame.tmp")
		source.Base = namespace.GetBase(d.createAndSave(t, d.origins[0], source.Name))
		_, err := d.origins[1].Rename(t.Context(), superuser, source, d.getEntry("frame"), namespace.RenameReplace) // It has not seen the file.
		require.NoError(t, err)
		require.Zero(t, d.batcherRing.failureCount.Load())
	})
}

func TestWrongPredictionChangesNoResult(t *testing.T) {
	runInBusyDirectory(t, func(t *testing.T, cluster *namespacetest.Cluster, d *busyDirectory) {
		origin, other, source := d.origins[0], d.origins[1], d.getEntry("frame.tmp")
		first := d.createAndSave(t, origin, source.Name)
		resolveNode(t, origin, "frames/frame.tmp")
		second, err := other.Save(t.Context(), superuser, namespace.SaveRequest{Replaces: first, Content: version.NewInlineContent([]byte("second"))})
		require.NoError(t, err)
		replaced := d.createAndSave(t, other, "frame")

		_, err = origin.Rename(t.Context(), superuser, namespace.Entry{Directory: d.identity, Name: source.Name, Base: namespace.GetBase(first)}, d.getEntry("frame"), namespace.RenameReplace)
		require.ErrorIs(t, err, errkind.Stale)
		outcome, err := origin.Rename(t.Context(), superuser, source, d.getEntry("frame"), namespace.RenameReplace)
		require.NoError(t, err)
		root := resolveNode(t, d.origins[2], "frames/frame").Root
		require.Equal(t, []any{second.Root.Content, second.Pointer.Version, replaced.Pointer.Version}, []any{root.Content, root.Parent, root.Replaced})
		require.GreaterOrEqual(t, countCopies(cluster, outcome.Node.Pointer.Version), 3)
	})
}
