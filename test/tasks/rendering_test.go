package tasks

import (
	"fmt"
	"os"
	"regexp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/testcluster"
	"github.com/pumalo/pumalo/internal/testenv"
	"github.com/pumalo/pumalo/internal/testshell"
)

// These check docs/rendering.md.

type taskJSON struct {
	User        string
	UID         uint32
	PID         int
	Command     []string
	CommitIndex uint64 `json:"commit_index"`
}

func waitForTasks(t *testing.T, sh testshell.Shell, expected ...taskJSON) {
	t.Helper()
	testcluster.WaitUntil(t, func() error {
		if actual := testshell.DecodeOutput[[]taskJSON](sh, `pumalo tasks --json`); fmt.Sprint(actual) != fmt.Sprint(expected) {
			return fmt.Errorf("the tasks are %v, expected %v", actual, expected)
		}
		return nil
	})
}

func TestTasksListsWhatEachUserMaySee(t *testing.T) {
	_, root := startCluster(t)
	user := root.WithUser(testshell.OrdinaryUID)
	root.AssertOutput(`echo old >$A/scene; pumalo snapshot create job >/dev/null; echo new >$A/scene; pumalo tasks --json`, "[]")
	rootTask, userTask := startTask(t, root, `--at job`), startTask(t, user, `env $'TEXT=\e[2J\n\t\xff $(x)'`+` sh -c 'exec bash'`)
	readIndex := func(task *runningTask) uint64 {
		index, err := strconv.ParseUint(task.runLine(`getfattr --absolute-names --only-values -n system.pumalo.commit_index $A`), 10, 64)
		require.NoError(t, err)
		return index
	}
	rootInfo := taskJSON{"root", 0, rootTask.command.Process.Pid, []string{"bash"}, readIndex(rootTask)}
	userInfo := taskJSON{fmt.Sprint(testshell.OrdinaryUID), testshell.OrdinaryUID, userTask.command.Process.Pid,
		[]string{"env", `$'TEXT=\x1b[2J\n\t\xff $(x)'`, "sh", "-c", "exec bash", "--", "bash"}, readIndex(userTask)}
	waitForTasks(t, root, rootInfo, userInfo)
	waitForTasks(t, user, userInfo)
	waitForTasks(t, root.WithUser(testshell.OrdinaryUID+1))
	assert.Regexp(t, fmt.Sprintf(`^USER +PID +COMMIT +AGE +COMMAND\n%d +%d +@%d +\w+s +%s$`, userInfo.UID, userInfo.PID, userInfo.CommitIndex,
		regexp.QuoteMeta(`env $'TEXT=\x1b[2J\n\t\xff $(x)' sh -c $'exec bash' -- bash`)), user.MustRun(`pumalo tasks`))
	userTask.finish()
	waitForTasks(t, root, rootInfo)

	t.Log("a process that outlasts the command keeps the task")
	rootTask.assertOutput(`mkfifo proceed; (read -r <>proceed &) >/dev/null 2>&1`, "")
	root.Cleanup(`echo 1<>proceed`)
	rootTask.finish()
	rootInfo.PID = 0
	waitForTasks(t, root, rootInfo)
	root.MustRun(`echo >proceed`)
	waitForTasks(t, root)
}

func TestPrefetchInATaskLoadsWhatEachPathShows(t *testing.T) {
	_, sh := startCluster(t)
	sh.MustRun(`mkdir $A/{shot,out}; printf 1 >$A/shot/scene`)
	task := startTask(t, sh, `--write $A/out`)
	sh.MustRun(`printf 1234 >$B/shot/scene; printf 1234567890 >$B/out/input`)
	for arguments, expectedBytes := range map[string]int{`$A/shot $A/out/input`: 11, `$A/out/input $A/shot`: 11, `$A/shot --at now`: 4, `/shot`: 4, `$A/.pumalo/at/now/shot`: 4} {
		assert.Contains(t, task.runLine(`pumalo prefetch --json `+arguments), fmt.Sprintf(`"byte_count": %d,`, expectedBytes), arguments)
	}
}

func TestWrapperOfTheManual(t *testing.T) {
	testenv.RequireRoot(t)
	cluster, root := testshell.StartCluster(t, testcluster.Options{Ring: 1, Peers: 6, Mounts: 2})
	page, err := os.ReadFile("../../docs/rendering.md")
	require.NoError(t, err)
	sh := root.WithUser(testshell.OrdinaryUID).WithVariable("WRAPPER", string(regexp.MustCompile("(?s)```bash\n(.*?)```").FindSubmatch(page)[1]))
	sh.MustRun(`printf %s "$WRAPPER" >render-task; chmod +x render-task; mkdir $B/{010,020,out}
		echo submitted >$B/010/scene; pumalo snapshot create job-17; echo later >$B/010/scene
		head -c 8000000 /dev/urandom | tee cache >$B/020/cache; pumalo snapshot create job-18; rm $B/020/cache`)
	const variables = `export JOB=job-17 OUTPUT=$A/out; `
	sh.AssertOutput(variables+`TASK=1 NEXT_JOB=job-18 NEXT_SHOT=$A/020 ./render-task sh -c 'cat $A/010/scene; echo pixels >$OUTPUT/frame; exit 7' || echo $?
		cat $B/out/{1.out,frame}; until grep -qs Cached $B/out/1.prefetch.log; do sleep 0.1; done`, "7\nsubmitted\npixels")
	sh.AssertOutput(variables+`TASK=2 NEXT_JOB=job-18 NEXT_SHOT=$A/missing ./render-task echo rendered; TASK=3 ./render-task echo last
		cat $B/out/{2,3}.out; until grep -qs missing $B/out/2.prefetch.log; do sleep 0.1; done`, "rendered\nlast")
	sh.AssertOutput(variables+`TASK=4 ./render-task sh -c 'echo $$; exec sleep 600' & until [[ -s $B/out/4.out ]]; do sleep 0.1; done
		[[ $(<$B/out/4.out) == $! ]]; kill $!; wait $! || echo $?`, "143")

	cluster.Kill("peer2", "peer3", "peer4", "peer5", "peer6")
	sh.MustRun(`pumalo run --at job-18 -- cmp cache $A/020/cache`)
}
