package namespace_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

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
