package tasks

import (
	"errors"
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/testshell"
)

// These are the things that a render manager's wrapper script does around and inside a task.

func runAsEachUser(t *testing.T, check func(*testing.T, testshell.Shell)) {
	for name, uid := range map[string]uint32{"root": 0, "ordinary user": testshell.OrdinaryUID} {
		t.Run(name, func(t *testing.T) {
			_, sh := startCluster(t)
			check(t, sh.WithUser(uid))
		})
	}
}

func TestNestedTasks(t *testing.T) {
	runAsEachUser(t, func(t *testing.T, sh testshell.Shell) {
		sh.MustRun(`mkdir -p $A/{out/sub,other}; echo oldest >$A/scene; pumalo snapshot create oldest; echo old >$A/scene`)
		task := startTask(t, sh, `--write $A/out`)
		sh.MustRun(`echo new >$B/scene; echo live >$B/out/input`)

		task.assertOutput(`pumalo run -- pumalo run cat $A/scene $A/out/input`, "old\nlive")
		task.assertOutput(`pumalo run --write $A/out/sub -- cp $A/scene $A/out/sub/frame; cat $B/out/sub/frame`, "old")
		const describe = `sh -c 'stat -c %u:%g /etc/passwd; grep SigIgn /proc/self/status; exit 7'; echo $?`
		task.assertOutput(`trap '' USR1 TERM`, "")
		require.Equal(t, task.runLine(describe), task.runLine(`pumalo run -- `+describe))

		task.assertOutput(`for when in oldest now; do pumalo run --at $when -- pumalo run -- cat $A/scene; done; cat $A/scene`,
			"oldest\nnew\nold")
		task.assertOutput(`pumalo run --at oldest --write $A/out/sub -- cp $A/scene $A/out/sub/frame; cat $B/out/sub/frame`, "oldest")
		task.assertOutput(`pumalo run --at now -- cat $A/.pumalo/at/oldest/scene`, "oldest")
		for _, flags := range []string{``, `--at now`} {
			require.Contains(t, task.runLine(`pumalo run `+flags+` --write $A/other -- echo started`), "read-only in the outer task")
		}
	})
}

func TestHistoryInATask(t *testing.T) {
	runAsEachUser(t, func(t *testing.T, sh testshell.Shell) {
		sh.MustRun(`mkdir $A/shot; echo approved >$A/shot/scene; ln -s $A/shot/scene $A/absolute; pumalo snapshot create job
			ln -s $A/.pumalo/at/job/shot $A/approved; echo draft >$A/shot/scene`)
		task := startTask(t, sh, ``)
		sh.MustRun(`echo later >$B/shot/scene; pumalo snapshot create later`)
		task.assertOutput(`cd $A/.pumalo/at; ls; cat job/absolute $A/approved/scene later/shot/scene now/shot/scene ../../absolute`,
			"job\nlater\napproved\napproved\nlater\nlater\ndraft")
		task.assertOutput(`ls -A $A`, "absolute\napproved\nshot")
		sh.AssertOutput(`cd $A/.pumalo/at/job/shot; pumalo run -- cat scene; pumalo run --write $A -- cat scene`, "approved\napproved")
	})
}

func TestCommandsReadWhatThePathShows(t *testing.T) {
	runAsEachUser(t, func(t *testing.T, sh testshell.Shell) {
		sh.MustRun(`mkdir $A/{shot,out}; echo old | tee $A/shot/{scene,removed}; ln -s out $A/out-link`)
		task := startTask(t, sh, `--write $A/out`)
		sh.MustRun(`echo new | tee $B/shot/{scene,added} $B/out/input; rm $B/shot/removed`)
		task.assertOutput(`cd $A/shot; pumalo get scene; pumalo get $A/shot/removed; pumalo ls`, "old\nold\nremoved\nscene")
		task.assertOutput(`pumalo export . ~/copy >/dev/null 2>&1; cat ~/copy/*; pumalo stat added 2>/dev/null; echo $?`, "old\nold\n5")
		task.assertOutput(`pumalo get ../out/input; pumalo get ../out-link/input`, "new\nnew")
		task.assertOutput(`pumalo get scene --at now; pumalo get /shot/scene; pumalo get $A/.pumalo/at/now/shot/scene`, "new\nnew\nnew")
		task.assertOutput(`pumalo put ~/copy/scene result >/dev/null; cat $B/shot/result`, "old")
	})
}

func TestKilledTaskKeepsItsOutput(t *testing.T) {
	cluster, sh := startCluster(t)
	const task = `pumalo run -- sh -c 'echo progress; echo warning >&2; kill -KILL $$'`
	sh.MustRun(`mkdir $A/job; echo earlier | tee $A/job/{again.out,job.o17}`)
	for redirection, names := range map[string]string{
		`>task.out 2>&1`: `task.out`, `>again.out 2>&1`: `again.out`,
		`>job.o17 2>job.e17`: `job.o17 job.e17`, `>stdout 2>stderr`: `stdout stderr`,
	} {
		sh.AssertOutput(`cd $A/job; { `+task+` `+redirection+`; } 2>/dev/null || cd $B/job; cat `+names, "progress\nwarning")
	}
	t.Log("a wrapper that opens the output for reading too, and reads it afterwards")
	for _, name := range []string{"/job/again.out", "/job/created.out"} {
		output, err := os.Create(cluster.Mounts[0] + name)
		require.NoError(t, err)
		command := sh.NewCommand(`exec ` + task)
		command.Stdout, command.Stderr = output, output
		require.EqualError(t, command.Run(), "signal: killed")
		content, err := io.ReadAll(io.NewSectionReader(output, 0, 100))
		require.NoError(t, errors.Join(err, output.Close()))
		require.Equal(t, "progress\nwarning\n", string(content))
		sh.AssertOutput(`cat $B`+name, "progress\nwarning")
	}
	t.Log("a wrapper that writes around the task")
	sh.AssertOutput(`(exec >$A/job/wrapper.out; echo start; `+task+` 2>&1 || echo "exit $?") 2>/dev/null; cat $B/job/wrapper.out`,
		"start\nprogress\nwarning\nexit 137")
}
