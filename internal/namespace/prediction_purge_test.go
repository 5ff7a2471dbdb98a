package namespace_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/namespace/namespacetest"
)

// An origin that has missed a purge still has the file's root, which contains the content of a small file.
func TestBatcherKeepsNoPurgedRootThatAnOriginSends(t *testing.T) {
	runInBusyDirectory(t, func(t *testing.T, _ *namespacetest.Cluster, d *busyDirectory) {
		origin, source := d.origins[0], d.getEntry("secret")
		file := d.createAndSave(t, origin, source.Name)
		resolveNode(t, origin, "frames/secret")
		_, _, err := d.origins[1].Update(t.Context(), superuser, func(change *namespace.Change) error {
			location, err := change.LookupEntry(t.Context(), source)
			if err != nil {
				return err
			}
			return change.Remove(t.Context(), location, false, namespace.Base{})
		})
		require.NoError(t, err)
		resolveNode(t, d.batcher, "frames")
		require.NoError(t, d.batcher.Tree.ForgetPurged(t.Context()))
		d.originRings[0].commitCount.Store(0)

		_, err = origin.Rename(t.Context(), superuser, source, d.getEntry("moved"), namespace.RenameReplace)
		require.ErrorIs(t, err, errkind.NotFound)
		require.Zero(t, d.originRings[0].commitCount.Load(), "the batcher refused the rename")
		_, isCached := d.batcher.Tree.Versions.GetCachedRoot(file.Pointer.Version)
		require.False(t, isCached)
	})
}
