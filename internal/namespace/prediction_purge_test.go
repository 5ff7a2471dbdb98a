package namespace_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/namespace/namespacetest"
	"github.com/pumalo/pumalo/internal/tree"
)

// missPurge leaves the first origin with the root of a small file, which contains its content, after another peer has removed
// the file and the owner has dropped its caches.
func (d *busyDirectory) missPurge(t *testing.T) tree.Node {
	file := d.createAndSave(t, d.origins[0], "secret")
	resolveNode(t, d.origins[0], "frames/secret")
	_, _, err := d.origins[1].Update(t.Context(), superuser, func(change *namespace.Change) error {
		location, err := change.LookupEntry(t.Context(), d.getEntry("secret"))
		if err != nil {
			return err
		}
		return change.Remove(t.Context(), location, false, namespace.Base{})
	})
	require.NoError(t, err)
	resolveNode(t, d.owner, "frames")
	require.NoError(t, d.owner.Tree.ForgetPurged(t.Context()))
	return file
}

func (d *busyDirectory) renamePurgedFile(t *testing.T) {
	d.originRings[0].commitCount.Store(0)
	_, err := d.origins[0].Rename(t.Context(), superuser, d.getEntry("secret"), d.getEntry("moved"), namespace.RenameReplace)
	require.ErrorIs(t, err, errkind.NotFound)
	require.Zero(t, d.originRings[0].commitCount.Load(), "the owner refused the rename")
}

func TestOwnerKeepsNoPurgedRootThatAnOriginSends(t *testing.T) {
	runInBusyDirectory(t, func(t *testing.T, _ *namespacetest.Cluster, d *busyDirectory) {
		file := d.missPurge(t)
		d.renamePurgedFile(t)
		_, isCached := d.owner.Tree.Versions.GetCachedRoot(file.Pointer.Version)
		require.False(t, isCached)
	})
}

func TestRefusedRenameStoresNoPurgedContentWithALaterEpoch(t *testing.T) {
	runInBusyDirectory(t, func(t *testing.T, cluster *namespacetest.Cluster, d *busyDirectory) {
		d.missPurge(t)
		ring := d.origins[0].Tree.Ring
		purgeEpoch := ring.GetEpoch()
		_, err := ring.AdvanceEpoch(t.Context(), purgeEpoch)
		require.NoError(t, err)
		d.renamePurgedFile(t)
		for _, peer := range cluster.Peers {
			for entry := range peer.Store.All() {
				require.LessOrEqual(t, entry.Epoch, purgeEpoch, "%s stores a block that the erasure spares", peer.Name)
			}
		}
	})
}
