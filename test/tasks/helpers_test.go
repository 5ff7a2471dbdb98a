// Package tasks tests `pumalo run` on real mounts.
package tasks

import (
	"bufio"
	"fmt"
	"io"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/testcluster"
	"github.com/pumalo/pumalo/internal/testenv"
	"github.com/pumalo/pumalo/internal/testshell"
)

// startCluster returns a cluster of root's, whose views outlast their tasks.
func startCluster(t *testing.T) (*testcluster.Cluster, testshell.Shell) {
	testenv.RequireRoot(t)
	return testshell.StartCluster(t, testcluster.Options{Ring: 1, Peers: 3, Mounts: 2})
}

// runningTask is a shell inside `pumalo run` that executes one line at a time.
type runningTask struct {
	t       *testing.T
	command *exec.Cmd
	input   io.WriteCloser
	output  *bufio.Reader
}

func startTask(t *testing.T, sh testshell.Shell, flags string) *runningTask {
	t.Helper()
	task := &runningTask{t: t, command: sh.NewCommand(`exec pumalo run ` + flags + ` -- bash 2>&1`)}
	input, inputErr := task.command.StdinPipe()
	output, outputErr := task.command.StdoutPipe()
	require.NoError(t, inputErr)
	require.NoError(t, outputErr)
	require.NoError(t, task.command.Start())
	task.input, task.output = input, bufio.NewReader(output)
	task.assertOutput("echo started", "started")
	return task
}

// runLine returns the output of script, with its errors.
func (task *runningTask) runLine(script string) string {
	task.t.Helper()
	_, _ = fmt.Fprintf(task.input, "%s; printf '\\0'\n", script) // The read reports a failure.
	output, err := task.output.ReadString(0)
	require.NoError(task.t, err, output)
	return strings.TrimRight(output, "\n\x00")
}

func (task *runningTask) assertOutput(script, expected string) {
	task.t.Helper()
	require.Equal(task.t, expected, task.runLine(script), script)
}

func (task *runningTask) finish() {
	task.t.Helper()
	require.NoError(task.t, task.input.Close())
	require.NoError(task.t, task.command.Wait())
}

// getViewPath returns the path under which this process reaches path in the task's mount namespace.
func (task *runningTask) getViewPath(path string) string {
	return fmt.Sprintf("/proc/%d/root%s", task.command.Process.Pid, path)
}

func waitForMetric(t *testing.T, cluster *testcluster.Cluster, name string, expected float64) {
	t.Helper()
	testcluster.WaitUntil(t, func() error {
		if actual := cluster.GetMetrics("peer1")[name]; actual != expected {
			return fmt.Errorf("%s is %v, expected %v", name, actual, expected)
		}
		return nil
	})
}
