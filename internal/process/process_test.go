package process

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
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

	parentID, startTime, err := ReadOrigin(processID)
	require.NoError(t, err)
	require.EqualValues(t, os.Getpid(), parentID)
	_, ownStartTime, err := ReadOrigin(uint32(os.Getpid()))
	require.NoError(t, err)
	require.GreaterOrEqual(t, startTime, ownStartTime)
	require.False(t, WasKilled(processID))

	require.NoError(t, child.Process.Signal(syscall.SIGSTOP))
	_, err = syscall.Wait4(child.Process.Pid, nil, syscall.WUNTRACED, nil)
	require.NoError(t, err)
	require.NoError(t, child.Process.Signal(syscall.SIGTERM))
	status, err := ReadStatus(processID)
	require.NoError(t, err)
	require.True(t, status.IsTerminating)

	require.NoError(t, child.Process.Kill())
	require.NoError(t, unix.Waitid(unix.P_PID, child.Process.Pid, nil, unix.WEXITED|unix.WNOWAIT, nil))
	require.True(t, WasKilled(processID))
	require.Error(t, child.Wait())
	_, _, err = ReadOrigin(processID)
	require.ErrorIs(t, err, os.ErrNotExist)
}

// A stopped process, like one with another pending signal, keeps SIGTERM pending and gets no SIGKILL in its place.
func TestOnlyAnUnhandledPendingSignalIsFatal(t *testing.T) {
	for action, isFatal := range map[string]bool{"-": true, "true": false} {
		child := exec.Command("sh", "-c", "trap "+action+" TERM; kill -STOP $$; true")
		require.NoError(t, child.Start())
		t.Cleanup(func() {
			require.NoError(t, child.Process.Kill())
			require.Error(t, child.Wait())
		})
		_, err := syscall.Wait4(child.Process.Pid, nil, syscall.WUNTRACED, nil)
		require.NoError(t, err)
		require.NoError(t, child.Process.Signal(syscall.SIGTERM))
		status, err := ReadStatus(uint32(child.Process.Pid))
		require.NoError(t, err)
		require.True(t, status.IsTerminating)
		require.Equal(t, isFatal, status.IsKilled, "trap %s", action)
	}
}

func TestFailingExitIsNoKill(t *testing.T) {
	child := exec.Command("sh", "-c", "exit 137")
	require.NoError(t, child.Start())
	require.NoError(t, unix.Waitid(unix.P_PID, child.Process.Pid, nil, unix.WEXITED|unix.WNOWAIT, nil))
	require.False(t, WasKilled(uint32(child.Process.Pid)))
	require.Error(t, child.Wait())
}

func TestHoldsDescriptor(t *testing.T) {
	writer, err := os.Create(filepath.Join(t.TempDir(), "file"))
	require.NoError(t, err)
	reader, err := os.Open(writer.Name())
	require.NoError(t, err)
	defer reader.Close()
	info, err := writer.Stat()
	require.NoError(t, err)
	inodeNumber := info.Sys().(*syscall.Stat_t).Ino

	_, err = writer.WriteString("data")
	require.NoError(t, err)
	isWriter := func(descriptor Descriptor) bool {
		return descriptor.Flags&unix.O_ACCMODE == unix.O_RDWR && descriptor.Offset == 4 && descriptor.IsOnFileSystemOf(writer.Name()) && !descriptor.IsOnFileSystemOf("/proc")
	}
	require.True(t, HoldsDescriptor(uint32(os.Getpid()), inodeNumber, isWriter))
	require.NoError(t, writer.Close())
	require.False(t, HoldsDescriptor(uint32(os.Getpid()), inodeNumber, isWriter))
}
