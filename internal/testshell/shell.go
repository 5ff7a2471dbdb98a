// Package testshell runs bash scripts against a test cluster, as its users would.
package testshell

import (
	"context"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/testcluster"
	"github.com/pumalo/pumalo/internal/testenv"
)

// OrdinaryUID is a user without privileges, which needs no entry in /etc/passwd.
const OrdinaryUID = 61001

// Shell runs bash scripts in a private working directory, with pumalo on PATH. $A and $B are the mounts of peer1
// and peer2.
type Shell struct {
	t           *testing.T
	Directory   string
	environment []string
	credential  *syscall.Credential
	Timeout     time.Duration
}

// New returns a shell with no cluster.
func New(t *testing.T, program testcluster.Program) Shell {
	directory := testcluster.MakeDirectory(t)
	return Shell{t: t, Directory: directory, Timeout: testcluster.Timeout, environment: []string{
		"PATH=" + filepath.Dir(string(program)) + ":" + os.Getenv("PATH"), "TMPDIR=" + directory, "HOME=" + directory, "LC_ALL=C",
	}}
}

// StartCluster marks the test as parallel, and returns a cluster and a shell whose commands talk to peer1.
func StartCluster(t *testing.T, options testcluster.Options) (*testcluster.Cluster, Shell) {
	t.Parallel()
	cluster := testcluster.Start(t, options)
	sh := New(t, cluster.Program)
	for index, directory := range cluster.Mounts {
		sh = sh.WithVariable(string(rune('A'+index)), directory)
	}
	return cluster, sh.WithSocket(cluster.GetNode("peer1").Socket)
}

// WithVariable returns a shell with one more environment variable.
func (s Shell) WithVariable(name, value string) Shell {
	s.environment = append(slices.Clip(s.environment), name+"="+value)
	return s
}

// WithSocket returns a shell whose commands talk to the peer at socketPath.
func (s Shell) WithSocket(socketPath string) Shell {
	return s.WithVariable("PUMALO_SOCKET", socketPath)
}

// WithUser returns a shell of another user, in a directory of theirs. It skips the test unless that runs as root.
func (s Shell) WithUser(uid uint32, groups ...uint32) Shell {
	testenv.RequireRoot(s.t)
	s = s.WithTest(s.t)
	s.credential = &syscall.Credential{Uid: uid, Gid: uid, Groups: groups}
	require.NoError(s.t, os.Chown(s.Directory, int(uid), int(uid)))
	return s
}

// NewCommand returns the command for script, whose process group is killed after Timeout or when the test ends.
func (s Shell) NewCommand(script string) *exec.Cmd {
	return s.newCommand(s.t.Context(), script)
}

// Cleanup runs script when the test ends, and requires success.
func (s Shell) Cleanup(script string) {
	s.t.Cleanup(func() {
		output, err := s.newCommand(context.Background(), script).CombinedOutput()
		assert.NoError(s.t, err, "%s\n%s", script, output)
	})
}

func (s Shell) newCommand(ctx context.Context, script string) *exec.Cmd {
	ctx, cancel := context.WithTimeout(ctx, s.Timeout)
	s.t.Cleanup(cancel)
	command := exec.CommandContext(ctx, "bash", "-euo", "pipefail", "-c", "umask 022; "+script)
	command.Dir, command.Env, command.WaitDelay = s.Directory, s.environment, s.Timeout
	command.SysProcAttr = &syscall.SysProcAttr{Credential: s.credential, Setpgid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	return command
}

// RunScript fails the test only if bash cannot be started.
func (s Shell) RunScript(script string) testcluster.Result {
	s.t.Helper()
	var stdout, stderr strings.Builder
	startTime, command := time.Now(), s.NewCommand(script)
	command.Stdout, command.Stderr = &stdout, &stderr
	if err := command.Run(); command.ProcessState == nil {
		require.NoError(s.t, err)
	} else if time.Since(startTime) >= s.Timeout {
		s.t.Logf("the script was killed at its timeout of %v", s.Timeout)
	}
	return testcluster.Result{ExitCode: command.ProcessState.ExitCode(), Stdout: stdout.String(), Stderr: stderr.String()}
}

// MustRun requires success, and returns the standard output without its last newline.
func (s Shell) MustRun(script string) string {
	s.t.Helper()
	result := s.RunScript(script)
	require.Zero(s.t, result.ExitCode, "exit code of: %s\n%.2000s%.2000s", script, result.Stdout, result.Stderr)
	return strings.TrimSuffix(result.Stdout, "\n")
}

// AssertOutput checks the result of MustRun.
func (s Shell) AssertOutput(script, expected string) {
	s.t.Helper()
	assert.Equal(s.t, expected, s.MustRun(script), script)
}

// AssertFailure checks the exit code, and that the standard error contains expectedMessage.
func (s Shell) AssertFailure(script string, expectedExitCode int, expectedMessage string) {
	s.t.Helper()
	result := s.RunScript(script)
	assert.Equal(s.t, expectedExitCode, result.ExitCode, "exit code of: %s\n%s", script, result.Stderr)
	assert.Contains(s.t, result.Stderr, expectedMessage, script)
}

// DecodeOutput requires success, and decodes the standard output as JSON.
func DecodeOutput[Value any](s Shell, script string) (value Value) {
	s.t.Helper()
	require.NoError(s.t, json.Unmarshal([]byte(s.MustRun(script)), &value), script)
	return value
}

// WithTest returns a shell that reports to the subtest t, in a new working directory.
func (s Shell) WithTest(t *testing.T) Shell {
	s.t, s.Directory = t, testcluster.MakeDirectory(t)
	return s.WithVariable("TMPDIR", s.Directory).WithVariable("HOME", s.Directory)
}
