package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/internal/testcluster"
	"github.com/pumalo/pumalo/internal/testshell"
)

func TestPurgeRemovesNothingThatMovedInAfterItsPlan(t *testing.T) {
	cluster, sh := testshell.StartCluster(t, testcluster.Options{Mounts: 1})
	peer := cluster.Connect("peer1")
	sh.MustRun(`mkdir $A/{scratch,shot}; echo junk >$A/scratch/junk; echo junk >$A/notes; echo kept >$A/other; echo approved >$A/shot/scene`)
	for target, change := range map[string]string{"/scratch": `mv $A/shot $A/scratch/`, "/notes": `mv $A/other $A/notes`} {
		plan, err := peer.PlanPurge(t.Context(), target)
		require.NoError(t, err)
		sh.MustRun(change)
		_, err = peer.Purge(t.Context(), target, client.PurgeOptions{AcceptDataLoss: true, ConfirmedIndex: plan.CommitIndex})
		require.ErrorIs(t, err, client.ErrStale, target)
	}
	sh.AssertOutput(`cat $A/scratch/junk $A/scratch/shot/scene $A/notes`, "junk\napproved\nkept")
}

func TestRepeatedPurgeSparesTheConflictOfAFileThatMovedOut(t *testing.T) {
	_, sh := testshell.StartCluster(t, testcluster.Options{Mounts: 1})
	sh.MustRun(`mkdir -p $A/{scratch,final}; base=$(printf 1 | pumalo put - /scratch/f); printf 2 >$A/scratch/f
		! printf refused | pumalo put - /scratch/f --replaces $base; mv $A/scratch/f $A/final/renamed
		for _ in 1 2; do pumalo purge /scratch --yes --accept-data-loss; done`)
	require.Equal(t, []string{"refused"}, sh.ReadRefusedSaves("/"))
}
