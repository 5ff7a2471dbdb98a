package namespace_test

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/namespace/namespacetest"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

func TestUnreachableDirectoryIsNotRemovedAsLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := namespacetest.Start(t, namespacetest.Options{PeerCount: 8})
		ctx, root, entry := t.Context(), &namespace.Credentials{}, namespace.Entry{Directory: id.RootIdentity, Name: "shot"}
		writer := cluster.Namespaces[0]
		directory, err := writer.Create(ctx, root, entry, namespace.NewNode{Kind: version.KindDirectory})
		require.NoError(t, err)
		_, err = writer.Create(ctx, root, namespace.Entry{Directory: directory.Identity, Name: "f"}, namespace.NewNode{Kind: version.KindFile})
		require.NoError(t, err)
		location, err := writer.Resolve(ctx, root, "/shot", false)
		require.NoError(t, err)

		var remover *namespace.Namespace
		var holderIndexes []int
		for index, peer := range cluster.Peers {
			if peer.Store.Contains(id.Hash(location.Node.Pointer.Version)) || index == 0 {
				holderIndexes = append(holderIndexes, index)
			} else {
				remover = cluster.Namespaces[index]
			}
		}
		_, err = remover.Resolve(ctx, root, "/", false)
		require.NoError(t, err)
		for _, index := range holderIndexes {
			cluster.Isolate(index)
		}
		_, err = remover.RemoveDirectory(ctx, root, entry)
		require.ErrorIs(t, err, errkind.Unavailable)
		require.NotErrorIs(t, err, version.ErrLost)

		cluster.Network.Heal()
		_, err = writer.RemoveDirectory(ctx, root, entry)
		require.ErrorIs(t, err, errkind.NotEmpty)
	})
}

// A change that builds on an uncommitted create sees the entry before its file exists, and so gets a placeholder.
func TestRemovalOfAPlaceholderConflictsWithTheCommitOfItsFile(t *testing.T) {
	runOnCluster(t, 3, func(t *testing.T, cluster *namespacetest.Cluster) {
		ctx, peer, identity := t.Context(), cluster.Namespaces[0], id.NewIdentity()
		directory := createNode(t, peer, "shot", namespace.NewNode{Kind: version.KindDirectory})
		updateTree := func(build func(*tree.Change)) {
			_, _, err := peer.Tree.Update(ctx, func(change *tree.Change) error { build(change); return nil })
			require.NoError(t, err)
		}
		updateTree(func(change *tree.Change) {
			change.SetEntry(directory, version.Entry{Name: "f", Identity: identity, Kind: version.KindFile})
		})
		_, _, err := peer.Update(ctx, superuser, func(change *namespace.Change) error {
			target, err := change.LookupEntry(ctx, namespace.Entry{Directory: directory.Identity, Name: "f"})
			require.NoError(t, err)
			if target.Node.IsLost() {
				updateTree(func(other *tree.Change) {
					other.Create(&version.Root{Identity: identity, Kind: version.KindFile, LinkCount: 1, ParentDirectory: directory.Identity})
				})
			}
			return change.Remove(ctx, target, false, namespace.Base{})
		})
		require.NoError(t, err)
		pointers, _, err := peer.Tree.Ring.Read(ctx, []id.Identity{identity})
		require.NoError(t, err)
		require.Zero(t, pointers[0].Version, "the file exists without a name")
	})
}
