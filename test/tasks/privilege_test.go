package tasks

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/testcluster"
	"github.com/pumalo/pumalo/internal/testshell"
)

// launcherClient follows docs/formats/task-socket.md without the checks of `pumalo run`. It takes a write path, prints the
// launcher's size, and waits for the end of its input. After the launcher it prints the peer's second reply.
const launcherClient = `exec /usr/bin/python3 -c '
import os, socket, sys
s = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
s.connect(os.environ["PUMALO_SOCKET"] + ".tasks")
s.send(b"2\x001m\0\0" + sys.argv[1].encode())
reply, descriptors, _, _ = socket.recv_fds(s, 1000, 3)
assert (reply, len(descriptors)) == (b"0\0launcher", 1), reply
print(os.fstat(descriptors[0]).st_size < 100000, flush=True)
sys.stdin.read()
os.dup2(s.fileno(), 0)
os.execv(f"/proc/self/fd/{descriptors[0]}", ["launcher", "/bin/sh", "-c", sys.argv[2]])' `

func TestPeerMountsOnlyWhatTheCallerMayReachInTheTree(t *testing.T) {
	_, root := startCluster(t)
	root.MustRun(`mkdir -p $A/{out,foreign,private/out}; chmod 700 $A/private; ln -s /etc $A/link; mount -t tmpfs foreign $A/foreign`)
	root.Cleanup(`umount $A/foreign`)
	user := root.WithUser(testshell.OrdinaryUID)
	for path, expected := range map[string]string{
		"/out": "attached", "/private/out": "permission denied", "/private/missing": "permission denied",
		"/link": `"` + "[^ ]*/link\": (not a directory|too many levels)", "/foreign": "another file system",
	} {
		require.Regexp(t, expected, user.MustRun(launcherClient+path+` 'printf finish >&0; dd bs=1000 count=1 status=none'`), path)
	}
}

func TestKeptLauncherHasNoEffectAfterARestart(t *testing.T) {
	cluster, root := startCluster(t)
	user := root.WithUser(testshell.OrdinaryUID)
	command := user.NewCommand(launcherClient + `"" 'readlink /proc/self/ns/mnt; grep CapPrm /proc/self/status'`)
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	require.NoError(t, inputErr)
	require.NoError(t, outputErr)
	require.NoError(t, command.Start())
	reader := bufio.NewReader(output)
	isSmall, _ := reader.ReadString('\n')
	require.Equal(t, "True\n", isSmall)

	cluster.Kill("peer1")
	cluster.Restart("peer1")
	require.NoError(t, input.Close())
	actual, _ := io.ReadAll(reader)
	require.NoError(t, command.Wait())
	namespace, err := os.Readlink("/proc/self/ns/mnt")
	require.NoError(t, err)
	require.Equal(t, namespace+"\nCapPrm:\t0000000000000000\n", string(actual))
}

func TestOrdinaryUserKeepsAnyWorkingDirectoryAndNamespace(t *testing.T) {
	_, sh := startCluster(t)
	const run = `setpriv --reuid 61001 --regid 61001 --clear-groups pumalo run -- `
	sh.AssertOutput(`mkdir -m 700 private; cd private; `+run+`sh -c 'readlink /proc/self/cwd; stat -c %u /etc'`, sh.Directory+"/private\n0")
	// The launcher has no effect in these, so the peer's second reply has the mounts.
	for _, prefix := range []string{"unshare --mount ", "unshare --net ", "setpriv --bounding-set -sys_admin "} {
		sh.AssertOutput(`echo old >$A/scene; `+prefix+run+`sh -c 'cat $A/scene; test ! -w $A/scene; stat -c %u /etc'`, "old\n65534")
	}
}

func TestWriteDirectoryUncoversNoDirectory(t *testing.T) {
	_, sh := startCluster(t)
	sh.AssertOutput(`mkdir -p $A/out/covered; touch $A/out/covered/secret
		unshare --mount sh -ec 'mount -t tmpfs --make-unbindable cover $A/out/covered; touch $A/out/covered/cover
			pumalo run --write $A/out -- ls $A/out/covered'`, "cover")
}

func TestOrdinaryUserCannotChangeTheFlagsOfAView(t *testing.T) {
	_, root := startCluster(t)
	user := root.WithUser(testshell.OrdinaryUID)
	const remount = `unshare --map-root-user --mount pumalo run -- mount -o remount,bind,ro,`
	user.MustRun(remount + `nodev,nosuid $A`)
	for _, flags := range []string{"dev,nosuid", "nodev,suid"} {
		user.AssertFailure(remount+flags+` $A`, 32, "permission denied")
	}
}

func TestDescriptorKeepsTheViewOfATaskInAUserNamespace(t *testing.T) {
	cluster, root := startCluster(t)
	user := root.WithUser(testshell.OrdinaryUID)
	user.MustRun(`echo old >$A/scene; mkfifo started proceed`)
	command := user.NewCommand(`exec setpriv --no-new-privs pumalo run -- sh -c 'echo >started; read line <proceed'`)
	require.NoError(t, command.Start())
	user.MustRun(`read line <started`)
	directory, err := os.OpenFile(fmt.Sprintf("/proc/%d/root%s", command.Process.Pid, cluster.Mounts[0]), unix.O_PATH, 0)
	require.NoError(t, err)
	defer directory.Close()
	user.MustRun(`echo >proceed`)
	require.NoError(t, command.Wait())
	user.AssertOutput(`echo new >$B/scene; pumalo run -- cat $A/scene`, "new")
	content, err := os.ReadFile(fmt.Sprintf("/proc/self/fd/%d/scene", directory.Fd()))
	require.NoError(t, err)
	require.Equal(t, "old\n", string(content))
}

func TestCommandsRefuseTheSocketOfAnotherUser(t *testing.T) {
	_, root := startCluster(t)
	directory := testcluster.MakeDirectory(t)
	root = root.WithVariable("SOCKETS", directory)
	root.MustRun(`chmod 777 $SOCKETS`)
	listener := root.WithUser(testshell.OrdinaryUID + 1).NewCommand(`umask 0; exec python3 -c '
import os, signal, socket
listener = socket.socket(socket.AF_UNIX); listener.bind(os.environ["SOCKETS"] + "/peer.sock"); listener.listen(); open(os.environ["SOCKETS"] + "/ready", "w"); signal.pause()'`)
	require.NoError(t, listener.Start())
	root.WithUser(testshell.OrdinaryUID).AssertFailure(`until test -e $SOCKETS/ready; do sleep 0.05; done; pumalo stat / --socket $SOCKETS/peer.sock`, 4, "belongs to uid 61002")
}
