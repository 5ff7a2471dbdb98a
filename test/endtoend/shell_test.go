// Package endtoend tests the pumalo program as its users run it: from a shell, on real processes and mounts.
package endtoend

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
)

// ordinaryUID is a user without privileges, which needs no entry in /etc/passwd.
const ordinaryUID = 61001

// shell runs bash scripts in a private working directory, with pumalo on PATH. $A and $B are the mounts of peer1
// and peer2.
type shell struct {
	t           *testing.T
	directory   string
	environment []string
	credential  *syscall.Credential
	timeout     time.Duration
}

func newShell(t *testing.T, program testcluster.Program) shell {
	directory := testcluster.MakeDirectory(t)
	return shell{t: t, directory: directory, timeout: testcluster.Timeout, environment: []string{
		"PATH=" + filepath.Dir(string(program)) + ":" + os.Getenv("PATH"), "TMPDIR=" + directory, "HOME=" + directory, "LC_ALL=C",
	}}
}

// startCluster returns a cluster, and a shell whose commands talk to peer1.
func startCluster(t *testing.T, options testcluster.Options) (*testcluster.Cluster, shell) {
	t.Parallel()
	cluster := testcluster.Start(t, options)
	sh := newShell(t, cluster.Program)
	for index, directory := range cluster.Mounts {
		sh = sh.withVariable(string(rune('A'+index)), directory)
	}
	return cluster, sh.withSocket(cluster.GetNode("peer1").Socket)
}

func (s shell) withVariable(name, value string) shell {
	s.environment = append(slices.Clip(s.environment), name+"="+value)
	return s
}

func (s shell) withSocket(socketPath string) shell {
	return s.withVariable("PUMALO_SOCKET", socketPath)
}

// withUser returns a shell of another user, in a directory of theirs. It skips the test unless that runs as root.
func (s shell) withUser(uid uint32) shell {
	if os.Geteuid() != 0 {
		s.t.Skip("running commands as another user needs root")
	}
	s.directory, s.credential = testcluster.MakeDirectory(s.t), &syscall.Credential{Uid: uid, Gid: uid}
	require.NoError(s.t, os.Chown(s.directory, int(uid), int(uid)))
	return s.withVariable("TMPDIR", s.directory).withVariable("HOME", s.directory)
}

func (s shell) newCommand(script string) *exec.Cmd {
	ctx, cancel := context.WithTimeout(s.t.Context(), s.timeout)
	s.t.Cleanup(cancel)
	command := exec.CommandContext(ctx, "bash", "-euo", "pipefail", "-c", "umask 022; "+script)
	command.Dir, command.Env, command.WaitDelay = s.directory, s.environment, s.timeout
	command.SysProcAttr = &syscall.SysProcAttr{Credential: s.credential, Setpgid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	return command
}

func (s shell) runScript(script string) testcluster.Result {
	s.t.Helper()
	var stdout, stderr strings.Builder
	command := s.newCommand(script)
	command.Stdout, command.Stderr = &stdout, &stderr
	if err := command.Run(); command.ProcessState == nil {
		require.NoError(s.t, err)
	}
	return testcluster.Result{ExitCode: command.ProcessState.ExitCode(), Stdout: stdout.String(), Stderr: stderr.String()}
}

// mustRun requires success, and returns the standard output without its last newline.
func (s shell) mustRun(script string) string {
	s.t.Helper()
	result := s.runScript(script)
	require.Zero(s.t, result.ExitCode, "exit code of: %s\n%.2000s%.2000s", script, result.Stdout, result.Stderr)
	return strings.TrimSuffix(result.Stdout, "\n")
}

func (s shell) assertOutput(script, expected string) {
	s.t.Helper()
	assert.Equal(s.t, expected, s.mustRun(script), script)
}

func (s shell) assertFailure(script string, expectedExitCode int, expectedMessage string) {
	s.t.Helper()
	result := s.runScript(script)
	assert.Equal(s.t, expectedExitCode, result.ExitCode, "exit code of: %s\n%s", script, result.Stderr)
	assert.Contains(s.t, result.Stderr, expectedMessage, script)
}

func decodeOutput[Value any](s shell, script string) (value Value) {
	s.t.Helper()
	require.NoError(s.t, json.Unmarshal([]byte(s.mustRun(script)), &value), script)
	return value
}

// versionJSON has the fields of stat, ls, put, get and log that the tests use.
type versionJSON struct {
	Name        string
	Identity    string
	VersionID   string `json:"version_id"`
	CommitIndex uint64 `json:"commit_index"`
	Size        int64
}

type locateJSON struct {
	Blocks []struct {
		Hash    string
		Holders []string
	}
}
