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
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/simnet"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// observedRing counts the commits of a peer, and delays each.
type observedRing struct {
	pointer.Ring
	commitCount, failureCount, delay atomic.Int64
	afterCommit                      atomic.Pointer[func(*pointer.Transaction)]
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
	} else if afterCommit := r.afterCommit.Load(); afterCommit != nil {
		(*afterCommit)(transaction)
	}
	return commit, err
}

// busyDirectory is a directory that its owner and all origins but the last have marked as contended.
type busyDirectory struct {
	identity    id.Identity
	owner       *namespace.Namespace
	ownerRing   *observedRing
	origins     []*namespace.Namespace
	originRings []*observedRing
}

func runInBusyDirectory(t *testing.T, test func(*testing.T, *namespacetest.Cluster, *busyDirectory)) {
	runOnCluster(t, 8, func(t *testing.T, cluster *namespacetest.Cluster) {
		d := &busyDirectory{identity: createNode(t, cluster.Namespaces[0], "frames", newDirectory).Identity}
		loadLocations(t, cluster)
		var rings []*observedRing
		for _, peer := range cluster.Namespaces {
			rings = append(rings, &observedRing{Ring: peer.Tree.Ring})
			peer.Tree.Ring = rings[len(rings)-1]
		}
		writers := cluster.Namespaces[:len(cluster.Namespaces)-1]
		for round := 0; slices.ContainsFunc(writers, func(peer *namespace.Namespace) bool { return !peer.IsContended(d.identity) }) || round < 10; round++ {
			d.createOnEach(t, writers, fmt.Sprint("round", round))
		}
		ownerAddress := getOwner(t, writers[0], d.identity)
		for index, peer := range cluster.Namespaces {
			if peer.Transport.Address() == ownerAddress {
				d.owner, d.ownerRing = peer, rings[index]
			} else {
				d.origins, d.originRings = append(d.origins, peer), append(d.originRings, rings[index])
			}
		}
		for _, ring := range append(slices.Clone(d.originRings), d.ownerRing) {
			ring.commitCount.Store(0)
			ring.failureCount.Store(0)
		}
		test(t, cluster, d)
	})
}

// getOwner makes a read, whose answer names the owner of directory.
func getOwner(t *testing.T, peer *namespace.Namespace, directory id.Identity) string {
	_, _, err := peer.Tree.Ring.Read(t.Context(), []id.Identity{directory})
	assert.NoError(t, err)
	return peer.Tree.Ring.GetOwner(directory)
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

// requestStoredRoots gives the owner a large batch, upon which origin stores the roots of its operations.
func (d *busyDirectory) requestStoredRoots(t *testing.T, origin *namespace.Namespace) {
	d.createOnEach(t, slices.Repeat([]*namespace.Namespace{origin}, 40), "batch")
}

func (d *busyDirectory) createAndSave(t *testing.T, peer *namespace.Namespace, name string) tree.Node {
	file, err := peer.Create(t.Context(), superuser, d.getEntry(name), newFile)
	require.NoError(t, err)
	file, err = peer.Save(t.Context(), superuser, namespace.SaveRequest{Replaces: file, Content: version.NewInlineContent([]byte("first"))})
	require.NoError(t, err)
	return file
}

// Each owner is slow, so replacing it gains nothing, and competing with it would be slower still.
func TestOriginsDoNotCompeteWhileEveryCommitIsSlow(t *testing.T) {
	runInBusyDirectory(t, func(t *testing.T, _ *namespacetest.Cluster, d *busyDirectory) {
		rings := append(slices.Clone(d.originRings), d.ownerRing)
		for _, ring := range rings {
			ring.delay.Store(int64(700 * time.Millisecond))
		}
		const roundCount = 40
		var writers sync.WaitGroup
		for index, origin := range slices.Repeat(d.origins[:5], 6) {
			writers.Go(func() {
				for round := range roundCount {
					d.createOnEach(t, []*namespace.Namespace{origin}, fmt.Sprint("late", index, ".", round))
				}
			})
		}
		writers.Wait()
		failureCount := int64(0)
		for _, ring := range rings {
			failureCount += ring.failureCount.Load()
		}
		require.Less(t, failureCount, int64(5*roundCount), "each of about 12 changes of the owner costs about 5, and competing origins would add more in each round")
	})
}

func TestManyWritersReplaceASlowOwner(t *testing.T) {
	runInBusyDirectory(t, func(t *testing.T, _ *namespacetest.Cluster, d *busyDirectory) {
		d.ownerRing.delay.Store(int64(2500 * time.Millisecond))
		startTime := time.Now()
		d.createOnEach(t, slices.Repeat(d.origins[:5], 8), "late")
		require.Less(t, time.Since(startTime), time.Second, "on the fake clock")
	})
}

func TestLeastLoadedOriginReplacesASilentOwner(t *testing.T) {
	runInBusyDirectory(t, func(t *testing.T, cluster *namespacetest.Cluster, d *busyDirectory) {
		for index, origin := range d.origins {
			origin.GetLoad = func() float32 { return float32((index + 2) % 5) }
		}
		time.Sleep(2 * pointer.OwnerTimeout) // The leader forgets the earlier claims.
		cluster.Peers[slices.Index(cluster.Namespaces, d.owner)].Endpoint.SetDelay(time.Hour)
		startTime := time.Now()
		d.createOnEach(t, slices.Repeat(d.origins[:5], 8), "late")
		require.Less(t, time.Since(startTime), 3*time.Second, "on the fake clock, with waits for the former owner's leases and blocks")
		require.Equal(t, d.origins[3].Transport.Address(), getOwner(t, d.origins[0], d.identity))
	})
}

// The origins have versions from before most leaves existed, and the ring has settled their operations without a reply.
func TestSuccessorOfASilentOwnerAnswersWithinASecond(t *testing.T) {
	runInBusyDirectory(t, func(t *testing.T, cluster *namespacetest.Cluster, d *busyDirectory) {
		for _, origin := range d.origins {
			resolveNode(t, origin, "frames")
		}
		addEarlierNames(t, d.owner, d.identity, 300, 120)
		cluster.Network.SetConditions(simnet.Conditions{MinimumDelay: 1500 * time.Microsecond, MaximumDelay: 2500 * time.Microsecond})
		d.createOnEach(t, d.origins[:5], "first")
		d.ownerRing.afterCommit.Store(new(func(transaction *pointer.Transaction) {
			if len(transaction.Operations) > 20 {
				cluster.Peers[slices.Index(cluster.Namespaces, d.owner)].Endpoint.SetIsolated(true)
			}
		}))
		startTime := time.Now()
		d.createOnEach(t, slices.Repeat(d.origins[:5], 40), "late")
		require.Less(t, time.Since(startTime), time.Second, "on the fake clock")
		require.NotEqual(t, d.owner.Transport.Address(), getOwner(t, d.origins[0], d.identity))
	})
}

func TestOriginOnAQuietHostReplacesAnOwnerOnAContendedOne(t *testing.T) {
	runInBusyDirectory(t, func(t *testing.T, cluster *namespacetest.Cluster, d *busyDirectory) {
		var quiet atomic.Pointer[namespace.Namespace]
		for _, peer := range cluster.Namespaces {
			peer.GetStolenShare = func() float32 {
				if peer == quiet.Load() {
					return 0.05
				}
				return 0.6
			}
		}
		createForTwoSeconds := func() {
			for startTime := time.Now(); time.Since(startTime) < 2*time.Second; time.Sleep(50 * time.Millisecond) {
				d.createOnEach(t, d.origins[:5], time.Now().Format(time.StampMicro))
			}
		}
		createForTwoSeconds()
		require.Equal(t, d.owner.Transport.Address(), getOwner(t, d.origins[0], d.identity), "all hosts are alike")
		quiet.Store(d.origins[2])
		createForTwoSeconds()
		require.Equal(t, d.origins[2].Transport.Address(), getOwner(t, d.origins[0], d.identity))
	})
}

func TestOriginReplacesAnOwnerOnlyIfItsOwnCallsOfTheLeaderAreFaster(t *testing.T) {
	runInBusyDirectory(t, func(t *testing.T, cluster *namespacetest.Cluster, d *busyDirectory) {
		for _, peer := range cluster.Peers {
			peer.Endpoint.SetDelay(20 * time.Millisecond)
		}
		createForTwoSeconds := func() {
			for startTime := time.Now(); time.Since(startTime) < 2*time.Second; {
				d.createOnEach(t, d.origins[:5], time.Now().Format(time.StampMicro))
			}
		}
		createForTwoSeconds()
		require.Equal(t, d.owner.Transport.Address(), getOwner(t, d.origins[0], d.identity), "all peers are alike")
		cluster.Peers[slices.Index(cluster.Namespaces, d.origins[2])].Endpoint.SetDelay(0)
		createForTwoSeconds()
		require.Equal(t, d.origins[2].Transport.Address(), getOwner(t, d.origins[0], d.identity))
	})
}

func TestLastWriterCommitsByItself(t *testing.T) {
	runInBusyDirectory(t, func(t *testing.T, _ *namespacetest.Cluster, d *busyDirectory) {
		for index := range 60 {
			d.createOnEach(t, d.origins[:1], fmt.Sprint("alone", index))
			time.Sleep(100 * time.Millisecond)
		}
		require.Empty(t, getOwner(t, d.origins[0], d.identity))
		require.NotZero(t, d.originRings[0].commitCount.Load())
	})
}

func TestSingleOperationLeavesASlowOwner(t *testing.T) {
	runInBusyDirectory(t, func(t *testing.T, _ *namespacetest.Cluster, d *busyDirectory) {
		d.ownerRing.delay.Store(int64(2 * time.Second))
		startTime := time.Now()
		d.createOnEach(t, d.origins[:1], "late")
		require.Less(t, time.Since(startTime), 2*time.Second, "on the fake clock")
	})
}

func TestOriginsLeaveAStalledOwner(t *testing.T) {
	runInBusyDirectory(t, func(t *testing.T, _ *namespacetest.Cluster, d *busyDirectory) {
		d.ownerRing.delay.Store(int64(time.Hour))
		startTime := time.Now()
		d.createOnEach(t, slices.Repeat(d.origins[:1], 30), "late")
		require.Less(t, time.Since(startTime), 5*time.Second, "on the fake clock")
		require.NotZero(t, d.originRings[0].commitCount.Load())
	})
}

func TestArrivingPeerGoesToTheOwnerWithoutCompeting(t *testing.T) {
	runInBusyDirectory(t, func(t *testing.T, _ *namespacetest.Cluster, d *busyDirectory) {
		last := len(d.origins) - 1
		resolveNode(t, d.origins[last], "frames")
		d.createOnEach(t, d.origins[last:], "arrival")
		require.Zero(t, d.originRings[last].commitCount.Load())
	})
}

func TestOwnerCommitsTheRootThatItsOriginStored(t *testing.T) {
	runInBusyDirectory(t, func(t *testing.T, cluster *namespacetest.Cluster, d *busyDirectory) {
		origin, source := d.origins[0], d.getEntry("frame.tmp")
		d.requestStoredRoots(t, origin)
		source.Base = namespace.GetBase(d.createAndSave(t, origin, source.Name))
		_, err := origin.Rename(t.Context(), superuser, source, d.getEntry("frame"), namespace.RenameReplace)
		require.NoError(t, err)
		require.Zero(t, d.ownerRing.failureCount.Load(), "the owner knew of the save")

		source = d.getEntry("empty.tmp") // An origin stores no root that repeats inline content.
		empty, err := origin.Create(t.Context(), superuser, source, newFile)
		require.NoError(t, err)
		source.Base = namespace.GetBase(empty)
		outcome, err := origin.Rename(t.Context(), superuser, source, d.getEntry("empty"), namespace.RenameReplace)
		require.NoError(t, err)
		require.GreaterOrEqual(t, countCopies(cluster, outcome.Node.Pointer.Version), 3)
		file, directory := resolveNode(t, d.origins[1], "frames/empty"), resolveNode(t, d.origins[1], "frames")
		require.Equal(t, outcome.Node.Pointer.Version, file.Pointer.Version)
		require.True(t, file.Root.ChangeTime.Before(directory.Root.ModifyTime), "the origin drafted the file before the owner drafted the directory")
	})
}

func TestOwnerOfSmallBatchesStoresTheRootsItself(t *testing.T) {
	runInBusyDirectory(t, func(t *testing.T, cluster *namespacetest.Cluster, d *busyDirectory) {
		file, err := d.origins[0].Create(t.Context(), superuser, d.getEntry("frame.tmp"), newFile)
		require.NoError(t, err)
		require.GreaterOrEqual(t, countCopies(cluster, file.Pointer.Version), 3)
		require.True(t, file.Root.ChangeTime.Equal(resolveNode(t, d.origins[1], "frames").Root.ModifyTime), "one peer drafted both")
	})
}

func TestRenameLooksUpBothNamesInOneRead(t *testing.T) {
	runInBusyDirectory(t, func(t *testing.T, _ *namespacetest.Cluster, d *busyDirectory) {
		origin, readCount := d.origins[0], 0
		readParts := origin.Tree.ReadParts
		origin.Tree.ReadParts = func(ctx context.Context, identities []id.Identity, parts []pointer.PartialRead) ([]pointer.Pointer, id.CommitIndex, error) {
			readCount++
			return readParts(ctx, identities, parts)
		}
		resolveNode(t, origin, "frames")
		file := d.createAndSave(t, origin, "frame.tmp")
		readCount = 0
		source, target, err := origin.LookUpRename(t.Context(), d.identity, "frame.tmp", "frame")
		require.NoError(t, err)
		require.Equal(t, []any{file.Pointer.Version, false, 1}, []any{source.Node.Pointer.Version, target.Node.Exists(), readCount})

		file = d.createAndSave(t, d.origins[1], "frame")
		_, err = d.origins[1].Unlink(t.Context(), superuser, d.getEntry("frame.tmp"))
		require.NoError(t, err)
		source, target, err = origin.LookUpRename(t.Context(), d.identity, "frame.tmp", "frame")
		require.NoError(t, err)
		require.Equal(t, []any{false, file.Pointer.Version}, []any{source.Node.Exists(), target.Node.Pointer.Version})
	})
}

func TestOwnerRefreshesAHintThatTheBaseContradicts(t *testing.T) {
	runInBusyDirectory(t, func(t *testing.T, _ *namespacetest.Cluster, d *busyDirectory) {
		source := d.getEntry("frame.tmp")
		source.Base = namespace.GetBase(d.createAndSave(t, d.origins[0], source.Name))
		_, err := d.origins[1].Rename(t.Context(), superuser, source, d.getEntry("frame"), namespace.RenameReplace) // It has not seen the file.
		require.NoError(t, err)
		require.Zero(t, d.ownerRing.failureCount.Load())
	})
}

func TestWrongPredictionChangesNoResult(t *testing.T) {
	runInBusyDirectory(t, func(t *testing.T, cluster *namespacetest.Cluster, d *busyDirectory) {
		origin, other, source := d.origins[0], d.origins[1], d.getEntry("frame.tmp")
		d.requestStoredRoots(t, origin)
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
