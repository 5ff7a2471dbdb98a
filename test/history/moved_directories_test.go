package history

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/testcluster"
	"github.com/pumalo/pumalo/internal/testenv"
	"github.com/pumalo/pumalo/internal/testshell"
)

const (
	createTwoShots = `mkdir -p local $A/{010,next}/render; echo old >$A/010/render/frame; echo new >$A/next/render/frame; echo local >local/frame; `
	swapShots      = `mv $B/010 $B/old; mv $B/next $B/010; `
)

func TestCommandsRefuseAnOutdatedNameOfTheirStartDirectory(t *testing.T) {
	cases := map[string]func(*testing.T, testshell.Case){}
	for _, command := range []string{"rm -rf render", "mv render moved", "mkdir -p made/below", "put ~/local/frame added", "get render/frame", "ls",
		"log render/frame", "diff . --from now", "restore render --at now", "export render ~/copy", "publish ~/local render --base now",
		"import ~/local imported", "checkout render", "purge render --yes --accept-data-loss"} {
		cases[command] = func(_ *testing.T, c testshell.Case) {
			c.AssertFailure(createTwoShots+`cd $A/010; `+swapShots+`pumalo `+command, 3, "renamed, replaced or removed")
			c.AssertOutput(`cd $B/010; find . -mindepth 1; cat render/frame`, "./render\n./render/frame\nnew")
		}
	}
	cases["rename during a put"] = func(_ *testing.T, c testshell.Case) {
		c.AssertFailure(createTwoShots+`cd $A/010; (head -c 3M /dev/zero; `+swapShots+`) | pumalo put - added`, 3, "renamed, replaced or removed")
	}
	cases["bind mount"] = func(t *testing.T, c testshell.Case) {
		testenv.RequireRoot(t)
		c.AssertFailure(createTwoShots+`mkdir bound; unshare --mount sh -ec 'mount --bind $A/010 bound; `+swapShots+`pumalo rm -r ~/bound/render'`,
			3, "renamed, replaced or removed")
	}
	for _, flags := range []string{"", "--write render", "--at now --write $A/010"} {
		cases["run "+flags] = func(t *testing.T, c testshell.Case) {
			testenv.RequireRoot(t)
			c.AssertFailure(createTwoShots+`cd $A/010; `+swapShots+`pumalo run `+flags+` -- true`, 2, "renamed, replaced or removed")
		}
	}
	testshell.RunCases(t, cases)
}

func TestColleagueKeepsTheHistoryOfADirectoryThatLeftAPurgedOne(t *testing.T) {
	_, root := testshell.StartCluster(t, testcluster.Options{Mounts: 1})
	colleague := root.WithUser(testshell.OrdinaryUID)
	root.MustRun(`umask 0; cd $A; mkdir -p top/scratch/work/shot final; chmod 700 top/scratch; echo secret >top/scratch/work/shot/f; pumalo snapshot create private
		echo 1 >top/scratch/work/shot/f; chmod 755 top/scratch; pumalo snapshot create review; echo 2 >top/scratch/work/shot/f; mv top/scratch/work/shot final`)
	expectedLog := colleague.MustRun(`pumalo log --json /final/shot/f`)
	require.Equal(t, []string{"2", "1"}, colleague.ReadHistory("/final/shot/f"))
	for _, purged := range []string{"/top/scratch", "/top"} {
		root.MustRun(`pumalo purge --yes --accept-data-loss ` + purged)
		colleague.AssertOutput(`pumalo log --json /final/shot/f`, expectedLog)
		colleague.AssertOutput(`pumalo diff /final/shot --from review --json`, root.MustRun(`pumalo diff /final/shot --from review --json`))
		colleague.AssertFailure(`pumalo restore /final/shot/f --at private`, 5, "")
	}
	colleague.AssertOutput(`pumalo restore /final/shot/f --at review >/dev/null; cat $A/final/shot/f`, "1")
}
