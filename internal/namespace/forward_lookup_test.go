package namespace_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/namespace/namespacetest"
	"github.com/pumalo/pumalo/internal/overlay"
	"github.com/pumalo/pumalo/internal/version"
)

func TestBatcherConfirmsAbsenceOnlyOfACurrentlyUnusedName(t *testing.T) {
	runOnCluster(t, 5, func(t *testing.T, cluster *namespacetest.Cluster) {
		ctx, origin := t.Context(), cluster.Namespaces[0]
		directory := createNode(t, origin, "frames", namespace.NewNode{Kind: version.KindDirectory, Mode: 0o700})
		batcher, err := origin.Overlay.FindRoot(ctx, overlay.HashID(directory.Identity[:]))
		require.NoError(t, err)
		if batcher.Name == cluster.Peers[0].Name {
			origin = cluster.Namespaces[1]
		}
		entry := namespace.Entry{Directory: directory.Identity, Name: "frame"}
		require.True(t, origin.ConfirmAbsence(ctx, superuser, entry))
		require.False(t, origin.ConfirmAbsence(ctx, &namespace.Credentials{UID: 1000}, entry))

		_, err = origin.Create(ctx, superuser, entry, newFile)
		require.NoError(t, err)
		require.False(t, origin.ConfirmAbsence(ctx, superuser, entry), "the batcher did not take part in the create")

		cluster.Network.SetReachable(batcher.Address, origin.Overlay.Self().Name, false)
		entry.Name = "other"
		require.False(t, origin.ConfirmAbsence(ctx, superuser, entry))
	})
}
