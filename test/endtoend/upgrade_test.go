package endtoend

import (
	"flag"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/testcluster"
	"github.com/pumalo/pumalo/internal/testenv"
	"github.com/pumalo/pumalo/internal/testshell"
)

var previousProgram = flag.String("previous-program", "", "path of an earlier release, from which TestWitnessesAreSelectedAfterARollingUpgrade upgrades")

// TestWitnessesAreSelectedAfterARollingUpgrade upgrades a member last, because as a leader it would ignore an in-sync set.
func TestWitnessesAreSelectedAfterARollingUpgrade(t *testing.T) {
	if *previousProgram == "" {
		testenv.SkipOptional(t, "the test needs an earlier release: go test ./test/endtoend -run RollingUpgrade -previous-program PATH")
	}
	cluster, sh := testshell.StartCluster(t, testcluster.Options{Ring: 5, Peers: 4, Mounts: 2, PreviousProgram: testcluster.Program(*previousProgram)})
	for _, name := range []string{"ring1", "peer1", "ring2", "peer2", "peer3", "ring3", "ring4", "peer4", "ring5"} {
		require.Empty(t, cluster.GetRingStatus().Witnesses, "before the upgrade of %s", name)
		cluster.Upgrade(name)
		sh.AssertOutput(`echo `+name+` >$A/last; cat $B/last`, name)
	}
	cluster.KillMajority(true)
	sh.AssertOutput(`cat $B/last`, "ring5")
}
