package history

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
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

func createInRoot(t *testing.T, peer *namespace.Namespace, name string) tree.Node {
	node, err := peer.Create(t.Context(), &namespace.Credentials{}, namespace.Entry{Directory: id.RootIdentity, Name: name}, namespace.NewNode{Kind: version.KindFile})
	assert.NoError(t, err)
	return node
}

// loseMajorityAfter leaves one member running, which lacks the commits of change.
func loseMajorityAfter(cluster *namespacetest.Cluster, change func()) {
	time.Sleep(time.Second)
	survivor, others := cluster.Ring.Members[2], cluster.Ring.Members[:2]
	for _, member := range others {
		cluster.Network.SetReachable(member.Name, survivor.Name, false)
		cluster.Network.SetReachable(survivor.Name, member.Name, false)
	}
	change()
	for _, member := range others {
		member.Kill()
	}
}

func TestLaggingMinorityServesWhatThePeerHasNotSeenChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, root := t.Context(), &namespace.Credentials{}
		cluster := namespacetest.Start(t, namespacetest.Options{PeerCount: 4})
		peer := cluster.Namespaces[0]
		h := New(Config{Namespace: peer})
		unchanged, changed := createInRoot(t, peer, "unchanged"), createInRoot(t, peer, "changed")
		createSnapshot := func(name string, node tree.Node) {
			_, err := h.CreateSnapshot(ctx, root, name, node.Pointer.Index)
			require.NoError(t, err)
		}
		createSnapshot("kept", unchanged)
		createSnapshot("replaced", unchanged)
		loseMajorityAfter(cluster, func() {
			_, err := peer.Save(ctx, root, namespace.SaveRequest{Replaces: changed, Content: version.NewInlineContent([]byte("new"))})
			require.NoError(t, err)
			require.NoError(t, h.DeleteSnapshot(ctx, root, "replaced"))
			createSnapshot("replaced", changed)
		})

		lastKnown, err := peer.Tree.OpenResolved(h.ResolveWhen(ctx, whenLastKnown))
		require.NoError(t, err)
		loaded, err := lastKnown.Load(ctx, unchanged.Identity)
		require.NoError(t, err)
		require.Equal(t, unchanged.Pointer, loaded.Pointer)
		_, err = lastKnown.Load(ctx, changed.Identity)
		require.ErrorIs(t, err, errkind.Unavailable)

		index, err := h.ResolveWhen(ctx, "kept")
		require.NoError(t, err)
		require.Equal(t, unchanged.Pointer.Index, index)
		_, err = peer.Tree.OpenResolved(h.ResolveWhen(ctx, "replaced"))
		require.ErrorIs(t, err, errkind.Unavailable)
	})
}

func TestLastKnownIsNotOlderThanAForwardedOperation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := namespacetest.Start(t, namespacetest.Options{PeerCount: 6})
		cluster.Network.SetConditions(simnet.Conditions{MinimumDelay: time.Millisecond, MaximumDelay: 2 * time.Millisecond})
		var writers sync.WaitGroup
		for peerIndex, peer := range cluster.Namespaces {
			writers.Go(func() {
				for fileIndex := range 20 {
					createInRoot(t, peer, fmt.Sprint(peerIndex, "-", fileIndex))
				}
			})
		}
		writers.Wait()
		loseMajorityAfter(cluster, func() {
			require.True(t, slices.ContainsFunc(cluster.Namespaces, func(peer *namespace.Namespace) bool { return peer.IsContended(id.RootIdentity) }))
			for peerIndex, peer := range cluster.Namespaces {
				writers.Go(func() { createInRoot(t, peer, fmt.Sprint(peerIndex)) })
			}
			writers.Wait()
		})
		for _, peer := range cluster.Namespaces {
			lastKnown, err := peer.Tree.OpenResolved(New(Config{Namespace: peer}).ResolveWhen(t.Context(), whenLastKnown))
			require.NoError(t, err)
			_, err = lastKnown.Load(t.Context(), id.RootIdentity)
			require.ErrorIs(t, err, errkind.Unavailable)
		}
	})
}

func TestLaggingMinorityShowsNoSnapshotThatThePeerHasSeenDeleted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, root := t.Context(), &namespace.Credentials{}
		cluster := namespacetest.Start(t, namespacetest.Options{PeerCount: 4})
		deleter, lister, resolver := New(Config{Namespace: cluster.Namespaces[0]}), New(Config{Namespace: cluster.Namespaces[1]}), New(Config{Namespace: cluster.Namespaces[2]})
		index := createInRoot(t, cluster.Namespaces[0], "file").Pointer.Index
		for _, name := range []string{"review", "review-2"} {
			_, err := deleter.CreateSnapshot(ctx, root, name, index)
			require.NoError(t, err)
		}
		loseMajorityAfter(cluster, func() {
			require.NoError(t, deleter.DeleteSnapshot(ctx, root, "review"))
			time.Sleep(time.Second)
			_, err := lister.ListSnapshots(ctx, "")
			require.NoError(t, err)
			_, err = resolver.ResolveWhen(ctx, "review")
			require.ErrorIs(t, err, errkind.NotFound)
		})
		for _, h := range []*History{deleter, lister, resolver} {
			names, err := h.ListSnapshotNames(ctx)
			require.NoError(t, err)
			require.Equal(t, []string{"review-2"}, names)
			_, err = h.ResolveWhen(ctx, "review")
			require.ErrorIs(t, err, errkind.Unavailable)
		}
	})
}
