package control_test

import (
	"flag"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/pumalo/pumalo/internal/testcluster"
	"github.com/pumalo/pumalo/internal/testenv"
	"github.com/pumalo/pumalo/internal/testshell"
)

var previousProgram = flag.String("previous-program", "", "path of an earlier release of pumalo, for TestCommandsWaitForTheEndOfAnUpgrade")

var level2Program = flag.String("level-2-program", "", "path of pumalo 0.2.0, for the tests named FormatLevel2")

// The hard links of 0.2.0 record no directory, and its checkouts do not list those of a directory that has moved in.
func TestHardLinksFromFormatLevel2(t *testing.T) {
	if *level2Program == "" {
		testenv.SkipOptional(t, "the test needs release 0.2.0: go test ./test/control -run FormatLevel2 -level-2-program PATH")
	}
	cluster, sh := testshell.StartCluster(t, testcluster.Options{Mounts: 2, PreviousProgram: testcluster.Program(*level2Program)})
	holder, other := sh.WithUser(holderUID), sh.WithUser(otherUID)
	waitForOutput(t, sh, `pumalo du / >/dev/null && echo upgraded`, "upgraded")
	sh.MustRun(quotaPrelude + `umask 0; cd $A; mkdir -p limited/v1 large; pumalo quota set limited 4MiB; write_mebibytes 2 >limited/v1/cache
		write_mebibytes 1 >limited/single; ln limited/single lock; rm lock; ln limited/v1/cache outside; write_mebibytes 2 >large/cache`)
	holder.MustRun(`umask 0; cd $A; mkdir held early late; touch early/scene late/scene; ln early/scene early-link; ln late/scene late-link
		pumalo checkout held; mv early held`)

	cluster.Upgrade("ring1", "ring2", "ring3", "peer1", "peer3", "peer4")
	holder.MustRun(`umask 0; cd $A; touch held/mixed; ln held/mixed mixed-link; mv late held`)
	assertDenied(other, `echo x >mixed-link`, `echo x >late-link`)

	cluster.Upgrade("peer2")
	cluster.WaitForFormatLevel()
	assertDenied(other, `echo x >early-link`, `touch late-link`, `echo x >mixed-link`)
	other.AssertFailure(`pumalo checkout $B/early-link`, 3, "is checked out by")
	assert.EqualValues(t, 3*mebibyte, getTotalBytes(sh, `/limited --recount`))
	sh.MustRun(`cd $A; cp -al limited/v1 limited/v2; ln limited/single limited/second; ln limited/single single-link`)
	const writeAtTheEnd = `write_mebibytes 2 | dd bs=1M seek=2 iflag=fullblock conv=notrunc of=`
	assertQuotaExceeded(sh, writeAtTheEnd+`outside`, writeAtTheEnd+`single-link`, `ln large/cache limited`)
	assert.EqualValues(t, 3*mebibyte, getTotalBytes(sh, `/limited`))
	sh.MustRun(`pumalo fsck`)
}

// 0.2.0 sends no purge tokens, and its hard links record no directory.
func TestPurgesDuringAnUpgradeFromFormatLevel2(t *testing.T) {
	if *level2Program == "" {
		testenv.SkipOptional(t, "the test needs release 0.2.0: go test ./test/control -run FormatLevel2 -level-2-program PATH")
	}
	cluster, sh := testshell.StartCluster(t, testcluster.Options{Mounts: 2, PreviousProgram: testcluster.Program(*level2Program)})
	waitForOutput(t, sh, `pumalo du / >/dev/null && echo upgraded`, "upgraded")
	sh.MustRun(contentPrelude + `cd $A; mkdir final; write_lines LINKED 50000 >final/f; pumalo snapshot create delivery; cp -al final scratch; rm final/f
		for name in FIRST SECOND THIRD KEPT; do write_lines $name 50000 >$name; done`)
	purgeFile := func(name, peer string) {
		sh.WithSocket(cluster.GetNode(peer).Socket).MustRun(purgeCommand + "/" + name)
		assert.Empty(t, findMarker(t, cluster, name+" 1", listNodeNames(cluster)...))
	}
	purgeFile("FIRST", "peer1")
	cluster.Upgrade("ring1", "ring2", "ring3", "peer1", "peer3")
	purgeFile("SECOND", "peer1")
	purgeFile("THIRD", "peer2")
	cluster.Upgrade("peer2", "peer4")
	assert.Equal(t, []string{"/final/f"}, testshell.DecodeOutput[purgeResult](sh, purgeCommand+`/scratch`).OutsidePaths)
	sh.AssertOutput(`tail -qn1 $B/.pumalo/at/delivery/final/f $B/KEPT; pumalo warm /KEPT >/dev/null`, "LINKED 50000\nKEPT 50000")
	sh.MustRun(purgeCommand + `/final; pumalo fsck`)
	assert.Empty(t, findMarker(t, cluster, "LINKED", listNodeNames(cluster)...))
}

// The files of the earlier release record no parent directory, so checkouts, quotas and purges must find them by other means.
func TestCommandsWaitForTheEndOfAnUpgrade(t *testing.T) {
	if *previousProgram == "" {
		testenv.SkipOptional(t, "the test needs an earlier release: go test ./test/control -run Upgrade -previous-program PATH")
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
