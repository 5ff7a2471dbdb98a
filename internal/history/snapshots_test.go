package history

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/namespace/namespacetest"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/simnet"
)

func TestSnapshotLimitAppliesToEachUser(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := New(Config{Namespace: namespacetest.Start(t, namespacetest.Options{PeerCount: 3}).Namespaces[0]})
		writes := make([]pointer.RecordWrite, maxSnapshotsPerUser)
		for index := range writes {
			writes[index].Key = fmt.Sprint(snapshotKeyPrefix, "loop-", index)
			writes[index].Value = []byte(`{"format_version":1,"uid":7,"author":"ana"}`)
		}
		commit, err := h.tree.CommitRecords(t.Context(), writes...)
		require.NoError(t, err)
		createSnapshot := func(uid uint32, name string) error {
			_, err := h.CreateSnapshot(t.Context(), &namespace.Credentials{UID: uid}, name, commit.Index)
			return err
		}
		require.ErrorIs(t, createSnapshot(7, "another"), errkind.TooLarge)
		require.NoError(t, createSnapshot(0, "nightly"))
		require.NoError(t, createSnapshot(8, "review"))
		require.ErrorContains(t, createSnapshot(0, "loop-1"), `its creator, "ana"`)
	})
}

func TestLoserOfTwoConcurrentDeletionsFindsNoSnapshot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, root := namespacetest.Start(t, namespacetest.Options{PeerCount: 3}), &namespace.Credentials{}
		cluster.Network.SetConditions(simnet.Conditions{MinimumDelay: time.Millisecond, MaximumDelay: time.Millisecond})
		h := New(Config{Namespace: cluster.Namespaces[0]})
		commit, err := h.tree.CommitRecords(t.Context(), pointer.RecordWrite{Key: "first"})
		require.NoError(t, err)
		_, err = h.CreateSnapshot(t.Context(), root, "review", commit.Index)
		require.NoError(t, err)
		kinds := make(chan errkind.Kind)
		for range 2 {
			go func() { kinds <- errkind.Of(h.DeleteSnapshot(t.Context(), root, "review")) }()
		}
		require.ElementsMatch(t, []errkind.Kind{errkind.None, errkind.NotFound}, []errkind.Kind{<-kinds, <-kinds})
	})
}
