package namespace_test

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/namespace/namespacepb"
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
		expected := namespace.SaveRules{ScenePatterns: []string{"*.scene"}}
		require.NoError(t, peer.SetSaveRules(ctx, expected))
		rules, err := peer.ReadSaveRules(ctx)
		require.NoError(t, err)
		require.Equal(t, &expected, rules)

		putRecord(t, peer, "setting/save-rules", []byte(`{"format_version":2}`))
		_, err = peer.ReadSaveRules(ctx)
		require.ErrorIs(t, err, errkind.Unsupported)
	})
}

func TestLockTableOfAnotherFormatVersionIsRefused(t *testing.T) {
	runOnCluster(t, 3, func(t *testing.T, cluster *namespacetest.Cluster) {
		ctx, peers, identity := t.Context(), cluster.Namespaces, id.NewIdentity()
		lock := namespace.Lock{Owner: 1, Type: namespace.LockExclusive}
		require.NoError(t, peers[0].SetLock(ctx, identity, lock))
		require.ErrorIs(t, peers[1].SetLock(ctx, identity, lock), errkind.WouldBlock)

		value, err := (&namespacepb.LockTable{FormatVersion: 2}).MarshalVT()
		require.NoError(t, err)
		putRecord(t, peers[0], "lock/"+identity.String(), value)
		require.ErrorIs(t, peers[1].SetLock(ctx, identity, lock), errkind.Unsupported)
	})
}

func TestSharedLocksOfDeadPeersDoNotCountTowardTheLimit(t *testing.T) {
	runOnCluster(t, 3, func(t *testing.T, cluster *namespacetest.Cluster) {
		const maxLockCount = 512
		ctx, peer, identity := t.Context(), cluster.Namespaces[0], id.NewIdentity()
		table := &namespacepb.LockTable{FormatVersion: 1}
		for index := range maxLockCount {
			table.Locks = append(table.Locks, &namespacepb.Lock{Session: strconv.Itoa(index)})
		}
		value, err := table.MarshalVT()
		require.NoError(t, err)
		putRecord(t, peer, "lock/"+identity.String(), value)

		for owner := range uint64(maxLockCount) {
			require.NoError(t, peer.SetLock(ctx, identity, namespace.Lock{Owner: owner, Type: namespace.LockShared}))
		}
		require.ErrorIs(t, cluster.Namespaces[1].SetLock(ctx, identity, namespace.Lock{Type: namespace.LockShared}), errkind.NoSpace)
	})
}
