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

func TestPurgeOfAFileRemovesNoPathThatItReceivedAfterThePlan(t *testing.T) {
	cluster, sh := testshell.StartCluster(t, testcluster.Options{Mounts: 1})
	peer := cluster.Connect("peer1")
	purgeAfterChange := func(directory, change string) error {
		sh.MustRun(`mkdir -p $A/` + directory + `/junk; cd $A/` + directory + `; echo draft >junk/f; ln junk/f shown`)
		target := "/" + directory + "/junk/f"
		plan, err := peer.PlanPurge(t.Context(), target)
		require.NoError(t, err)
		sh.MustRun(`cd $A/` + directory + `; ` + change)
		_, err = peer.Purge(t.Context(), target, client.PurgeOptions{AcceptDataLoss: true, ConfirmedIndex: plan.CommitIndex})
		return err
	}
	for directory, change := range map[string]string{
		"linked":   `ln junk/f final`,
		"parent":   `mv junk kept`,
		"replaced": `rm shown; mv junk/f final; echo work >final; sed -i s/work/more/ final`,
		"created":  `rm junk/f; echo work >junk/f; mv junk/f final`,
	} {
		require.ErrorIs(t, purgeAfterChange(directory, change), client.ErrStale, change)
		sh.MustRun(`pumalo log /` + directory + `/junk/f`)
	}
	require.NoError(t, purgeAfterChange("saved", `echo 2 >shown; sed -i s/2/3/ junk/f; mv junk/f junk/f~; echo 4 >junk/f`))
	sh.AssertOutput(`cd $A/saved; find . -mindepth 1`, "./junk")
}
