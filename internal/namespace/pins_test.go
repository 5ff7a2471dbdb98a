package namespace_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/namespace/namespacetest"
	"github.com/pumalo/pumalo/internal/version"
)

func TestBriefContactWithTheRingRenewsPins(t *testing.T) {
	for _, outageDuration := range []time.Duration{21 * time.Second, 23 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			cluster := namespacetest.Start(t, namespacetest.Options{PeerCount: 4, Retention: 40 * time.Second})
			peer := cluster.Namespaces[0]
			node, err := peer.Create(t.Context(), &namespace.Credentials{}, namespace.Entry{Directory: id.RootIdentity, Name: "f"}, namespace.NewNode{Kind: version.KindFile})
			require.NoError(t, err)
			defer peer.PinOpenVersion(&namespace.OpenVersion{GetVersion: func() id.Version { return node.Pointer.Version }})()
			defer peer.PinIndex(node.Pointer.Index)()
			time.Sleep(10 * time.Second)
			setReachable := func(isReachable bool, duration time.Duration) {
				for _, member := range cluster.Ring.Members {
					cluster.Network.SetReachable(cluster.Peers[0].Name, member.Name, isReachable)
				}
				time.Sleep(duration)
			}
			setReachable(false, outageDuration)
			setReachable(true, 1500*time.Millisecond)
			setReachable(false, 25*time.Second)

			pins, err := cluster.Namespaces[1].Tree.Ring.ListRecords(t.Context(), "pin/", false)
			require.NoError(t, err)
			require.Len(t, pins, 2)
		})
	}
}

func TestPinOfAnExpiredIndexIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		peer := namespacetest.Start(t, namespacetest.Options{PeerCount: 4, Retention: 40 * time.Second}).Namespaces[0]
		createFile := func(name string) id.CommitIndex {
			node, err := peer.Create(t.Context(), &namespace.Credentials{}, namespace.Entry{Directory: id.RootIdentity, Name: name}, namespace.NewNode{Kind: version.KindFile})
			require.NoError(t, err)
			return node.Pointer.Index
		}
		expired := createFile("a")
		createFile("b")
		time.Sleep(2 * time.Minute)
		retained := createFile("c")
		_, err := peer.PinPastIndex(expired)
		require.ErrorIs(t, err, errkind.Expired)

		unpin, err := peer.PinPastIndex(retained)
		require.NoError(t, err)
		defer unpin()
		indexes, err := peer.ListPinnedIndexes(t.Context())
		require.NoError(t, err)
		require.Equal(t, []id.CommitIndex{retained}, indexes)
	})
}
