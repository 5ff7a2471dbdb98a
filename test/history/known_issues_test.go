package history

import (
	"context"
	"fmt"
	"os/exec"
	"testing"
	"time"

	"github.com/pumalo/pumalo/internal/testcluster"
	"github.com/pumalo/pumalo/internal/testenv"
	"github.com/pumalo/pumalo/internal/testshell"
)

func expectScriptFailure(t *testing.T, knownIssue string, command *exec.Cmd) {
	testenv.ExpectFailure(t, knownIssue, testcluster.Timeout, func(context.Context) error {
		if output, err := command.CombinedOutput(); err != nil {
			return fmt.Errorf("%w: %s", err, output)
		}
		return nil
	})
}

func TestColleagueKeepsTheHistoryOfADirectoryThatLeftAPurgedOne(t *testing.T) {
	_, root := testshell.StartCluster(t, testcluster.Options{Mounts: 1})
	colleague := root.WithUser(testshell.OrdinaryUID)
	root.MustRun(`umask 0; cd $A; mkdir -p scratch/shot final; echo 1 >scratch/shot/f; pumalo snapshot create review; echo 2 >scratch/shot/f
		mv scratch/shot final; pumalo purge /scratch --yes --accept-data-loss`)
	expectScriptFailure(t, "purge-cuts-off-moved-history", colleague.NewCommand(`pumalo restore /final/shot/f --at review`))
}

func TestGetFollowsASymlinkIntoAPastTree(t *testing.T) {
	_, sh := testshell.StartCluster(t, testcluster.Options{Mounts: 1})
	sh.AssertOutput(`cd $A; echo old >scene; pumalo snapshot create review >/dev/null; ln -s .pumalo/at/review/scene approved; cat approved`, "old")
	expectScriptFailure(t, "commands-miss-symlink-into-the-past", sh.NewCommand(`pumalo get /approved`))
}

func TestDiffOfADeepTreeEndsWithinTenSeconds(t *testing.T) {
	_, root := testshell.StartCluster(t, testcluster.Options{})
	user := root.WithUser(testshell.OrdinaryUID)
	root.MustRun(`umask 022; mkdir -p local$(printf /d%.0s {1..2000}); pumalo import local /deep; rm -r local`)
	expectScriptFailure(t, "history-of-deep-trees-is-slow", user.NewCommand(fmt.Sprint("timeout ", 10*time.Second, " pumalo diff /deep --from now")))
}
