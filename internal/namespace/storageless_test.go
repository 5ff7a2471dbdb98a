package namespace_test

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/namespace/namespacetest"
	"github.com/pumalo/pumalo/internal/replication/replicationtest"
)

func TestWritersWithoutStorageGetAnOwnerWithStorage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const holderCount = 4
		cluster := namespacetest.Start(t, namespacetest.Options{PeerCount: 10, Configure: func(index int, config *replicationtest.PeerConfig) {
			config.Overlay.IsLeaf = index >= holderCount
		}})
		writers := cluster.Namespaces[holderCount:]
		d := &busyDirectory{identity: createNode(t, writers[0], "frames", newDirectory).Identity}
		owners := map[string]bool{}
		for round := range 40 {
			d.createOnEach(t, writers, fmt.Sprint("round", round))
			owners[getOwner(t, writers[0], d.identity)] = true
		}
		delete(owners, "")
		require.NotEmpty(t, owners)
		for _, peer := range cluster.Peers[holderCount:] {
			require.NotContains(t, owners, peer.Name)
			require.Zero(t, peer.Store.GetUsage().LiveBytes)
		}
		require.GreaterOrEqual(t, countCopies(cluster, resolveNode(t, writers[1], "frames/round0.0").Pointer.Version), 3)
	})
}
