package control_test

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/pumalo/pumalo/internal/health"
	"github.com/pumalo/pumalo/internal/node"
	"github.com/pumalo/pumalo/internal/testcluster"
	"github.com/pumalo/pumalo/internal/testshell"
)

func TestReportsRevealNothingOfUnreadableDirectories(t *testing.T) {
	_, sh := startCluster(t, testcluster.Options{Mounts: 1})
	sh.MustRun(quotaPrelude + `cd $A; mkdir -p show/{public/nested,private/inner,removed,closed-later}; pumalo snapshot create start
		chmod 700 show/{public/nested,private,removed}
		for name in public/nested private/inner removed closed-later; do write_mebibytes 2 >show/$name/file; done; rm -r show/removed
		write_mebibytes 1 >show/public/file; touch show/private/{a,b}
		ln show/public/file show/private/c; ln show/private/inner/file show/public/nested/link
		pumalo quota set /show/private 50MiB; chmod 711 show/closed-later`)
	user := sh.WithUser(testshell.OrdinaryUID)

	expected := usage{"", mebibyte, mebibyte, 0, 0}
	report := testshell.DecodeOutput[diskUsage](user, `pumalo du /show --json`)
	assert.Equal(t, expected, report.usage)
	expected.Name = "public"
	assert.Equal(t, []usage{expected}, report.Subdirectories)
	expected.Name = "root"
	assert.Equal(t, []usage{expected}, report.Users)
	assert.Equal(t, int64(9*mebibyte+2*512), testshell.DecodeOutput[diskUsage](sh, `pumalo du /show --json`).TotalBytes)

	user.AssertOutput(`pumalo quota list --json`, "[]")
	user.AssertOutput(`test $(stat -fc %b $A/show/private) != 12800 && echo hidden`, "hidden")
	user.AssertFailure(`pumalo log /show/private`, 1, "permission denied")
	user.AssertFailure(`pumalo log /show/closed-later`, 1, "permission denied")
	user.AssertOutput(`pumalo log /show/public -n 1 | grep -o '[0-9]* names'`, "2 names")
	assert.Zero(t, testshell.DecodeOutput[struct{ Size int }](user, `pumalo stat /show/private --json`).Size)
	assert.Equal(t, 4, testshell.DecodeOutput[struct{ Size int }](sh, `pumalo stat /show/private --json`).Size)
	user.AssertOutput(`pumalo diff /show --from start | grep private`, "unreadable /show/private/")

	type directoryInfo struct {
		Size, Sequence int
		Author         string
	}
	sh.MustRun(`cd $A; mkdir -p later/closed; mkdir -m700 later/empty; touch later/closed/file; pumalo snapshot create open
		chmod 700 later/closed`)
	assert.Equal(t, 1, testshell.DecodeOutput[directoryInfo](sh, `pumalo stat /later/closed --at open --json`).Size)
	assert.Zero(t, testshell.DecodeOutput[directoryInfo](user, `pumalo stat /later/closed --json`))
	assert.Zero(t, testshell.DecodeOutput[directoryInfo](user, `pumalo stat /later/closed --at open --json`))
	assert.Equal(t, make([]directoryInfo, 2), testshell.DecodeOutput[[]directoryInfo](user, `pumalo ls /later --at open --json`))
	user.AssertOutput(`pumalo diff /later --from open | grep -c ^unreadable`, "2")
	user.AssertOutput(`pumalo diff /later --from open --json | grep -cE '"(size|sequence)": ?[1-9]' || true`, "0")
}

func TestStatfsReportsTheQuotaWithTheLeastFreeSpace(t *testing.T) {
	_, sh := startCluster(t, testcluster.Options{Mounts: 2})
	sh.MustRun(quotaPrelude + `mkdir -p $A/show/inner/deep $A/show/other; pumalo quota set /show 100MiB; pumalo quota set /show/inner 40MiB
		write_mebibytes 2 >$A/show/inner/deep/file`)
	waitForSpace := func(path string, totalMebibytes, freeMebibytes int) {
		t.Helper()
		waitForOutput(t, sh, `stat -fc '%b %a' `+path, fmt.Sprint(totalMebibytes*256, freeMebibytes*256))
	}
	waitForSpace("$B/show/inner/deep/file", 40, 38)
	waitForSpace("$B/show/inner", 40, 38)
	waitForSpace("$B/show/other", 100, 98)
	sh.AssertOutput(`test $(stat -fc %b $B) -gt 25600 && echo cluster`, "cluster")
	if os.Geteuid() == 0 { // Another user gets whole GiB.
		sh.AssertOutput(`cd $B; set -- $(setpriv --reuid 61001 --regid 61001 --clear-groups stat -fc '%b %a' .)
			echo $(($1 - $2)) $(($2 % 262144))`, "262144 0")
	}
	sh.MustRun(quotaPrelude + `write_mebibytes 8 >$A/show/other/file; pumalo quota set /show 30MiB`)
	waitForSpace("$B/show/inner/deep", 30, 20)
	sh.MustRun(`pumalo quota set /show 1MiB`)
	waitForSpace("$B/show", 1, 0)
}

func TestOrdinaryUserSeesFreeSpaceInASmallCluster(t *testing.T) {
	_, sh := startCluster(t, testcluster.Options{Mounts: 2, Configure: func(_ string, config *node.Config) {
		if config.Peer != nil {
			config.Peer.Capacity = 200 << 20
		}
	}})
	user := sh.WithUser(testshell.OrdinaryUID)
	sh.MustRun(quotaPrelude + `mkdir $A/show; pumalo quota set /show 100MiB; write_mebibytes 2 >$A/show/file`)
	user.AssertOutput(`stat -fc '%a %d' $B`, fmt.Sprint(128*256, 128*256))
	waitForOutput(t, user, `stat -fc '%b %a' $B/show`, fmt.Sprint(100*256, 98*256))
	report := testshell.DecodeOutput[health.Report](user, `pumalo status --json`)
	assert.EqualValues(t, 512<<20, report.FreeBytes)
	assert.EqualValues(t, 128<<20, report.Peers[0].FreeBytes)
}
