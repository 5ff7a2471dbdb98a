package namespace_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/namespace/namespacetest"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

func TestRefusedSaveDoesNotDiscloseAWriteOnlyFile(t *testing.T) {
	runOnCluster(t, 3, func(t *testing.T, cluster *namespacetest.Cluster) {
		ctx, peer := t.Context(), cluster.Namespaces[0]
		for mode, expectedKind := range map[uint32]errkind.Kind{0o666: errkind.None, 0o622: errkind.AccessDenied} {
			author := &namespace.Credentials{UID: 1000 + mode, GID: 1000}
			node := createNode(t, peer, fmt.Sprint(mode), namespace.NewNode{Kind: version.KindFile, Mode: mode, Content: version.NewInlineContent([]byte("private"))})
			_, err := peer.Save(ctx, superuser, namespace.SaveRequest{Replaces: node, Content: version.NewInlineContent([]byte("newer"))})
			require.NoError(t, err)
			_, err = peer.Save(ctx, author, namespace.SaveRequest{Replaces: node, Content: version.NewInlineContent([]byte("Private"))})
			require.ErrorIs(t, err, errkind.Stale)

			refused, err := peer.ListConflicts(ctx, author)
			require.NoError(t, err)
			require.Len(t, refused, 1)
			root, err := peer.Tree.Versions.LoadRoot(ctx, refused[0].Version)
			require.NoError(t, err)
			require.Equal(t, expectedKind, errkind.Of(author.CheckAccess(root, namespace.AccessRead)), "mode %o", mode)
			require.NoError(t, superuser.CheckAccess(root, namespace.AccessRead))
		}
	})
}

func TestConflictLimitAppliesToEachUser(t *testing.T) {
	runOnCluster(t, 3, func(t *testing.T, cluster *namespacetest.Cluster) {
		ctx, peer := t.Context(), cluster.Namespaces[0]
		writes := make([]pointer.RecordWrite, 100_000)
		for index := range writes {
			writes[index].Key = fmt.Sprintf("conflict/%010d/%d", 1000, index)
		}
		_, err := peer.Tree.CommitRecords(ctx, writes...)
		require.NoError(t, err)
		keepConflict := func(uid uint32) error {
			request := namespace.SaveRequest{Path: "/file", Content: version.NewInlineContent([]byte("refused"))}
			_, err := peer.KeepUnsavedContent(ctx, &namespace.Credentials{UID: uid}, request, namespace.ConflictStale, tree.Node{})
			return err
		}
		for count := 0; err == nil && count < 300; count++ {
			err = keepConflict(1000)
		}
		require.ErrorIs(t, err, errkind.TooLarge)
		require.ErrorIs(t, keepConflict(1000), errkind.TooLarge)
		require.NoError(t, keepConflict(1001))
	})
}
