package tasks

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStatistics(t *testing.T) {
	_, sh := startCluster(t)
	sh.MustRun(`mkdir -m 755 $B/shot; head -c 8M /dev/urandom >$B/shot/texture; echo text >$B/shot/unrelated; chmod 644 $B/shot/*`)

	t.Log("the report has the task's own calls")
	task := startTask(t, sh, "--stats")
	sh.MustRun(`pumalo run -- cat $A/shot/unrelated`)
	task.assertOutput(`cat $A/shot/texture | wc -c`, "8388608")
	require.NoError(t, task.input.Close())
	report, _ := task.output.ReadString(0) // It ends at EOF.
	require.NoError(t, task.command.Wait())
	t.Log(report)
	require.Regexp(t, `(?m)^read +[0-9.]+s +\d+ +[0-9.]+ MiB$`, report)
	require.Regexp(t, `(?m)^/\S+/shot/texture +[0-9.]+s +\d+ +[0-9.]+ MiB$`, report)
	require.Regexp(t, `(?m)^(local store|peer \S+) +[0-9.]+s +\d+ +[0-9.]+ [KM]iB `, report)
	require.NotContains(t, report, "unrelated")

	t.Log("the process state and the exit status pass through")
	sh.AssertOutput(`pumalo run --stats cat $A/shot/unrelated 2>/dev/null`, "text")
	sh.AssertFailure(`pumalo run --stats --at 0s -- sh -c 'exit 42'`, 42, "elapsed")
	sh.AssertFailure(`pumalo run --stats -- no-such-program`, 127, "no-such-program")
	sh.MustRun(`trap '' HUP USR1; ulimit -Sn 512; describe='ulimit -a; ls /proc/$$/fd; grep "^SigIgn\|^SigBlk" /proc/self/status'
		pumalo run -- bash -c "$describe" 7</dev/null >expected; pumalo run --stats -- bash -c "$describe" 7</dev/null | diff expected -`)
	for _, number := range []syscall.Signal{syscall.SIGTERM, syscall.SIGUSR1, syscall.SIGKILL} {
		task = startTask(t, sh, "--stats")
		require.NoError(t, task.command.Process.Signal(number))
		report, _ = task.output.ReadString(0) // It ends once the command has ended too.
		require.Error(t, task.command.Wait())
		require.Equal(t, number, task.command.ProcessState.Sys().(syscall.WaitStatus).Signal())
		if number != syscall.SIGKILL {
			require.Contains(t, report, "elapsed")
		}
	}
	task = startTask(t, sh, "--stats")
	task.assertOutput(`trap 'exit 7' TERM`, "")
	task.runLine(`printf '\0'; kill -TERM $PPID; while :; do sleep 0.01; done`)
	require.EqualError(t, task.command.Wait(), "exit status 7")

	t.Log("a reload loses only the statistics")
	sh.AssertFailure(`cd $A; pumalo run --stats -- sh -c 'pumalo peer reload && exit 9'`, 9, "no statistics")
}

func TestStatisticsNameThePeersOfARemoteRead(t *testing.T) {
	cluster, sh := startCluster(t)
	sh.MustRun(`head -c 8M /dev/urandom >$B/texture`)
	sh = sh.WithVariable("C", cluster.AddStoragelessPeers(1, 1)[0].Mount).WithSocket("")
	report := sh.MustRun(`cd $C; pumalo run --stats -- cat texture 2>&1 >/dev/null`)
	require.Regexp(t, `(?m)^peer peer\d +[0-9.]+s +\d+ +[0-9.]+ MiB `, report)
	require.NotContains(t, report, "local store")
}
