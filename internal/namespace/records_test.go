package namespace_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/namespace/namespacetest"
	"github.com/pumalo/pumalo/internal/pointer"
)

func putRecord(t *testing.T, peer *namespace.Namespace, key string, value []byte) {
	write := pointer.RecordWrite{Key: key, ExpectedRevision: pointer.AnyRevision, Value: value}
	_, err := peer.Tree.Ring.Commit(t.Context(), &pointer.Transaction{RecordWrites: []pointer.RecordWrite{write}})
	require.NoError(t, err)
}

func TestSaveRulesOfAnotherFormatVersionAreRefused(t *testing.T) {
	runOnCluster(t, 3, func(t *testing.T, cluster *namespacetest.Cluster) {
		ctx, peer := t.Context(), cluster.Namespaces[0]
		expected := namespace.SaveRules{ScenePatterns: []string{"*.scene"}, LogPatterns: []string{}}
		require.NoError(t, peer.SetSaveRules(ctx, expected))
		rules, err := peer.ReadSaveRules(ctx)
		require.NoError(t, err)
		require.Equal(t, &expected, rules)

		putRecord(t, peer, "setting/save-rules", []byte(`{"format_version":2}`))
		_, err = peer.ReadSaveRules(ctx)
		require.ErrorIs(t, err, errkind.Unsupported)
	})
}
