package process

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReadStatusMapsThreadToProcess(t *testing.T) {
	status, err := ReadStatus(uint32(syscall.Gettid()))
	require.NoError(t, err)
	require.EqualValues(t, os.Getpid(), status.ProcessID)
	groups, err := os.Getgroups()
	require.NoError(t, err)
	require.Len(t, status.Groups, len(groups))
	require.False(t, status.IsTerminating)
}

func TestProcessLifetime(t *testing.T) {
	program, err := exec.LookPath("sleep")
	require.NoError(t, err)
	// The command name appears unescaped in the stat file.
	alias := filepath.Join(t.TempDir(), "a) S 1 (b")
	require.NoError(t, os.Symlink(program, alias))
	child := &exec.Cmd{Path: alias, Args: []string{"sleep", "600"}}
	require.NoError(t, child.Start())
	defer child.Process.Kill() //nolint:errcheck // The test normally ends it first.
	processID := uint32(child.Process.Pid)

	startTime, err := ReadStartTime(processID)
	require.NoError(t, err)
	ownStartTime, err := ReadStartTime(uint32(os.Getpid()))
	require.NoError(t, err)
	require.GreaterOrEqual(t, startTime, ownStartTime)
	require.False(t, HasExited(processID, startTime))
	require.True(t, HasExited(processID, startTime-1))

	require.NoError(t, child.Process.Signal(syscall.SIGSTOP))
	_, err = syscall.Wait4(child.Process.Pid, nil, syscall.WUNTRACED, nil)
	require.NoError(t, err)
	require.NoError(t, child.Process.Signal(syscall.SIGTERM))
	status, err := ReadStatus(processID)
	require.NoError(t, err)
	require.True(t, status.IsTerminating)

	require.NoError(t, child.Process.Kill())
	require.Error(t, child.Wait())
	require.True(t, HasExited(processID, startTime))
}

func TestHoldsWritableDescriptor(t *testing.T) {
	writer, err := os.Create(filepath.Join(t.TempDir(), "file"))
	require.NoError(t, err)
	reader, err := os.Open(writer.Name())
	require.NoError(t, err)
	defer reader.Close()
	info, err := writer.Stat()
	require.NoError(t, err)
	inodeNumber := info.Sys().(*syscall.Stat_t).Ino

	require.True(t, HoldsWritableDescriptor(uint32(os.Getpid()), inodeNumber))
	require.NoError(t, writer.Close())
	require.False(t, HoldsWritableDescriptor(uint32(os.Getpid()), inodeNumber))
}
