package launcher

import (
	"bytes"
	"io"
	"os"
	"os/exec"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/taskview/launch"
	"github.com/pumalo/pumalo/internal/testenv"
)

const (
	userID, otherUserID = 61001, 61002
	// describeScript prints the mount namespace, and then noPrivileges.
	describeScript = `/bin/sh -c 'readlink /proc/self/ns/mnt; grep -E "^(Cap[IPEA]|NoNewPrivs)" /proc/self/status | cut -f2 | uniq'`
	noPrivileges   = "\n0000000000000000\n1\n"
	launchScript   = "exec /proc/self/fd/3 " + describeScript
)

func startLauncher(t *testing.T) *Launcher {
	testenv.RequireRoot(t)
	testenv.RequirePrograms(t, "unshare", "/usr/bin/python3")
	l, err := New(t.TempDir())
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = l.Close(), l.File.Close() })
	go func() {
		for {
			connection, err := l.Listener.AcceptUnix()
			if err != nil {
				return
			}
			raw, _ := connection.SyscallConn()
			var caller *unix.Ucred
			_ = raw.Control(func(descriptor uintptr) {
				caller, _ = unix.GetsockoptUcred(int(descriptor), unix.SOL_SOCKET, unix.SO_PEERCRED)
			})
			l.ServeConnection(connection, caller)
			_ = connection.Close()
		}
	}()
	return l
}

// caller is a shell of userID that has a program as descriptor 3, and waits before it runs its script.
type caller struct {
	command *exec.Cmd
	input   io.Closer
	output  bytes.Buffer
}

func startCaller(t *testing.T, program *os.File, script string) *caller {
	c := &caller{command: exec.CommandContext(t.Context(), "/bin/sh", "-c", "read line; "+script)}
	c.command.Dir, c.command.ExtraFiles, c.command.Stdout, c.command.Stderr = "/", []*os.File{program}, &c.output, &c.output
	c.command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: userID, Gid: userID, Groups: []uint32{otherUserID}}}
	var err error
	c.input, err = c.command.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, c.command.Start())
	return c
}

func (c *caller) getCredentials() *unix.Ucred {
	return &unix.Ucred{Pid: int32(c.command.Process.Pid), Uid: userID}
}

func (c *caller) runScript(t *testing.T) string {
	require.NoError(t, c.input.Close())
	require.NoError(t, c.command.Wait(), &c.output)
	return c.output.String()
}

func readLink(t *testing.T, path string) string {
	target, err := os.Readlink(path)
	require.NoError(t, err)
	return target
}

func TestGrantGivesOneNamespaceAndNoPrivilege(t *testing.T) {
	l := startLauncher(t)
	c := startCaller(t, l.File, "exec /proc/self/fd/3 /proc/self/fd/3 "+describeScript)
	var attached []string
	var groups []uint32
	grant := l.AddGrant(c.getCredentials(), func(namespace Namespace) error {
		name, err := os.Readlink(launch.GetDescriptorPath(int(namespace.File.Fd())))
		attached, groups = append(attached, name), namespace.Groups
		return err
	})
	output := c.runScript(t)
	isUsed, err := l.EndGrant(grant)
	require.NoError(t, err)
	require.True(t, isUsed)
	require.Len(t, attached, 1)
	require.NotEqual(t, readLink(t, "/proc/self/ns/mnt"), attached[0])
	require.Equal(t, attached[0]+noPrivileges, output)
	require.Equal(t, []uint32{otherUserID}, groups)
}

func TestProgramHasNoEffectWithoutItsGrant(t *testing.T) {
	for _, name := range []string{"other process", "other user", "ended grant", "closed launcher", "other listener", "user namespace"} {
		t.Run(name, func(t *testing.T) {
			l := startLauncher(t)
			program, script := l.File, launchScript
			switch name {
			case "other listener": // The peer that wrote the program has ended, and another process has its address.
				image, err := buildImage(l.Listener.Addr().String(), os.Getppid())
				require.NoError(t, err)
				program, err = createFile(t.TempDir(), image)
				require.NoError(t, err)
				defer program.Close()
			case "user namespace":
				script = "exec unshare --map-current-user /proc/self/fd/3 " + describeScript
			}
			c := startCaller(t, program, script)
			credentials := c.getCredentials()
			switch name {
			case "other process":
				credentials.Pid = int32(os.Getppid())
			case "other user":
				credentials.Uid = otherUserID
			}
			var isAttached atomic.Bool
			grant := l.AddGrant(credentials, func(Namespace) error { isAttached.Store(true); return nil })
			switch name {
			case "ended grant":
				_, _ = l.EndGrant(grant)
			case "closed launcher":
				require.NoError(t, l.Close())
			}
			require.Equal(t, readLink(t, "/proc/self/ns/mnt")+noPrivileges, c.runScript(t))
			isUsed, _ := l.EndGrant(grant)
			require.False(t, isUsed || isAttached.Load())
		})
	}
}

func TestPeerRefusesAHandshakeOfAnotherProgram(t *testing.T) {
	l := startLauncher(t)
	c := startCaller(t, l.File, `exec /usr/bin/python3 -c 'import socket
s = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
s.connect("\0`+l.Listener.Addr().String()[1:]+`")
s.send(s.recv(1))
print(s.recv(1))'`)
	grant := l.AddGrant(c.getCredentials(), func(Namespace) error { return nil })
	require.Equal(t, "b''\n", c.runScript(t))
	isUsed, _ := l.EndGrant(grant)
	require.False(t, isUsed)
}

func TestOnlyOldLaunchersOfTheDirectoryAreRevoked(t *testing.T) {
	current, directory := startLauncher(t), t.TempDir()
	createHeldFile := func(directory string, size int) *os.File {
		file, err := createFile(directory, make([]byte, size))
		require.NoError(t, err)
		c := startCaller(t, file, "true")
		t.Cleanup(func() { _, _, _ = c.input.Close(), c.command.Wait(), file.Close() })
		return file
	}
	hasCapability := func(file *os.File) bool {
		_, err := unix.Getxattr(launch.GetDescriptorPath(int(file.Fd())), capabilityAttribute, nil)
		return err == nil
	}
	status, err := current.File.Stat()
	require.NoError(t, err)
	old, small := createHeldFile(directory, minOldLauncherBytes), createHeldFile(directory, int(status.Size()))
	foreign := createHeldFile(t.TempDir(), minOldLauncherBytes)
	require.Equal(t, 1, RevokeOldLaunchers(directory))
	require.Equal(t, []bool{false, true, true}, []bool{hasCapability(old), hasCapability(small), hasCapability(foreign)})
}

func TestOnlyExecutionsOfAnOldLauncherAreKilled(t *testing.T) {
	testenv.RequireRoot(t)
	program, err := os.ReadFile("/bin/cat")
	require.NoError(t, err)
	directory := t.TempDir()
	old, err := createFile(directory, append(program, make([]byte, minOldLauncherBytes)...))
	require.NoError(t, err)
	defer old.Close()
	holder, execution := startCaller(t, old, "echo running"), exec.CommandContext(t.Context(), "/proc/self/fd/3")
	execution.Args, execution.ExtraFiles = []string{"cat"}, []*os.File{old}
	input, err := execution.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, execution.Start())
	require.NoError(t, removeCapability(old)) // as the package's upgrade does
	RevokeOldLaunchers(directory)
	require.NoError(t, input.Close())
	require.EqualError(t, execution.Wait(), "signal: killed")
	require.Equal(t, "running\n", holder.runScript(t))
}
