package tasks

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/testenv"
	"github.com/pumalo/pumalo/internal/testshell"
)

func TestTasksStartDuringReloads(t *testing.T) {
	testenv.RequirePrograms(t, "setpriv")
	cluster, root := startCluster(t)
	root.MustRun(`echo text >$A/file`)
	root.WithVariable("CONFIG", cluster.GetNode("peer1").ConfigPath).WithVariable("USER_ID", strconv.Itoa(testshell.OrdinaryUID)).AssertOutput(`
		start_tasks() {
			until test -e $HOME/done; do
				(cd /; setpriv --reuid $1 --regid $1 --clear-groups pumalo run -- cat $A/file 2>&1) || echo "exit code $?"
				touch $HOME/started
			done
		}
		for uid in 0 $USER_ID $USER_ID $USER_ID; do start_tasks $uid >>$HOME/results & done
		trap 'touch $HOME/done' EXIT
		for round in 1 2 3 4; do
			rm -f $HOME/started; until test -e $HOME/started; do sleep 0.01; done
			pumalo peer reload --config $CONFIG >&2
		done
		touch $HOME/done; wait; sort -u $HOME/results`, "text")
}

func TestOverlappingTasksKeepTheirInodeNumbersThroughAReload(t *testing.T) {
	cluster, sh := startCluster(t)
	sh.MustRun(`mkdir $A/shot; echo 0 | tee $A/shot/scene >$A/shot/texture; ln $A/shot/scene $A/shot/link`)
	first := startTask(t, sh, ``)
	sh.MustRun(`echo 1 >$B/shot/scene`)
	second := startTask(t, sh, ``)
	const statScene = `stat -c %i $A/shot/scene`
	before := []string{first.runLine(statScene), second.runLine(statScene)}
	require.NotEqual(t, before[0], before[1])
	sh.MustRun(`pumalo peer reload --config ` + cluster.GetNode("peer1").ConfigPath)
	for index, task := range []*runningTask{first, second} {
		task.assertOutput(`stat -c %i $A/shot/{link,texture}`, before[index]+"\n"+sh.MustRun(`stat -c %i $A/shot/texture`))
	}
	second.assertOutput(`diff -rq `+first.getViewPath(`$A/shot`)+` $A/shot | wc -l`, "2")
}
