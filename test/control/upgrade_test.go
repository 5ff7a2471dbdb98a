package control_test

import (
	"flag"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/pumalo/pumalo/internal/testcluster"
	"github.com/pumalo/pumalo/internal/testshell"
)

var previousProgram = flag.String("previous-program", "", "path of an earlier release of pumalo, for TestCommandsWaitForTheEndOfAnUpgrade")

// The files of the earlier release record no parent directory, so checkouts, quotas and purges must find them by other means.
func TestCommandsWaitForTheEndOfAnUpgrade(t *testing.T) {
	if *previousProgram == "" {
		t.Skip("the test needs an earlier release: go test ./test/control -run Upgrade -previous-program PATH")
	}
	cluster, sh := testshell.StartCluster(t, testcluster.Options{Mounts: 2, PreviousProgram: testcluster.Program(*previousProgram)})
	sh.MustRun(contentPrelude + quotaPrelude + `umask 0; mkdir -p $A/shot/deep $A/out; echo old >$A/shot/deep/file; write_mebibytes 2 >$A/out/cache
		write_lines LEAKED 100000 >$A/leak; mv $A/leak $A/shot/moved`)
	cluster.Upgrade("ring1", "ring2", "ring3", "peer1", "peer2", "peer3")
	for _, command := range []string{"checkout /shot", "quota set /out 3MiB", "du /", "purge /leak --yes --accept-data-loss"} {
		sh.AssertFailure("pumalo "+command, 1, "`pumalo ring nodes` shows the nodes to upgrade")
	}
	sh.MustRun(`echo during >$B/shot/deep/file`)

	cluster.Upgrade("peer4")
	waitForOutput(t, sh, `pumalo quota set /out 3MiB`, "/out uses 2.0 MiB of its quota of 3.0 MiB.")
	sh.AssertFailure(quotaPrelude+`write_mebibytes 2 >more; cp more $B/out/cache`, 1, "Disk quota exceeded")
	assert.Equal(t, []string{"/leak", "/shot/moved"}, testshell.DecodeOutput[purgeResult](sh, purgeCommand+`/leak`).Paths)
	assert.Empty(t, findMarker(t, cluster, "LEAKED", listNodeNames(cluster)...))
	sh.WithUser(holderUID).MustRun(`pumalo checkout /shot`)
	assertDenied(sh, `echo x >shot/deep/file`, `chmod 600 shot/deep/file`, `ln shot/deep/file link`)
	sh.MustRun(`pumalo fsck`)
}
