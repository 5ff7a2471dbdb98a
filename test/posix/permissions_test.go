package posix

import (
	"fmt"
	"net"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/testcluster"
	"github.com/pumalo/pumalo/internal/testenv"
	"github.com/pumalo/pumalo/internal/testshell"
)

func TestPermissions(t *testing.T) {
	const uid, projectGID = testshell.OrdinaryUID, 62000
	testshell.RunCases(t, map[string]func(*testing.T, testshell.Case){
		"supplementary groups": func(_ *testing.T, c testshell.Case) {
			member, nonMember := c.WithUser(uid, projectGID-1, projectGID), c.WithUser(uid+1, projectGID-1)
			c.MustRun(`install -d -m 2770 -g 62000 $A/project`)
			member.AssertOutput(`mkdir -p $B/project/d/e; echo text >$B/project/d/e/f; stat -c %u:%g $A/project/d/e/f`, "61001:62000")
			for _, command := range []string{`cat $B/project/d/e/f`, `ls $B/project/d`, `stat $B/project/d/e`, `cd $B/project/d`, `touch $B/project/g`} {
				member.MustRun(`cat $B/project/d/e/f`) // fills the kernel's cache
				nonMember.AssertFailure(command+` || exit 1`, 1, "Permission denied")
			}
		},
		"revocation applies to cached directories": func(_ *testing.T, c testshell.Case) {
			user := c.WithUser(uid)
			c.MustRun(`chmod 777 $A`)
			user.AssertFailure(`mkdir -p $A/d/e; echo text >$A/d/e/f; cat $B/d/e/f || exit 2; chmod 0 $A/d; cat $B/d/e/f`, 1, "Permission denied")
		},
		"the mode of a FIFO": func(_ *testing.T, c testshell.Case) {
			user := c.WithUser(uid)
			c.MustRun(`mkfifo -m 644 $A/fifo`)
			user.AssertOutput(`stat -c %a $B/fifo; dd if=$B/fifo iflag=nonblock status=none`, "644")
			user.AssertFailure(`true <>$B/fifo || exit 1`, 1, "Permission denied")
		},
		"a private FIFO or socket opens by no route": func(t *testing.T, c testshell.Case) {
			c.MustRun(`mkfifo -m 600 $A/fifo`)
			listener, err := net.Listen("unix", fmt.Sprintf("/proc/self/fd/%d/socket", openFile(t, c.A, os.O_RDONLY).Fd()))
			require.NoError(t, err)
			defer listener.Close()
			require.NoError(t, os.Chmod(c.A+"/socket", 0o600))
			c.Shell = c.WithUser(uid)
			runPython(t, c, `
import socket
os.chdir(A)
for mode in os.O_RDONLY, os.O_WRONLY, os.O_RDWR:
    for path in "fifo", f"/proc/self/fd/{os.open('fifo', os.O_PATH)}":
        assert_errno(errno.EACCES, os.open, path, mode | os.O_NONBLOCK)
for path in "socket", f"/proc/self/fd/{os.open('socket', os.O_PATH)}":
    assert_errno(errno.EACCES, socket.socket(socket.AF_UNIX).connect, path)`)
		},
		"what cannot be read cannot be watched": func(t *testing.T, c testshell.Case) {
			c.MustRun(`mkdir -m 700 $A/private; mkdir -m 711 $A/searchable; mkdir $A/private/open $A/open; install -m 600 /dev/null $A/file; ls -R $A`)
			c.Shell = c.WithUser(uid)
			runPython(t, c, `
import ctypes
libc = ctypes.CDLL(None, use_errno=True)
IN_OPEN = FAN_OPEN = 0x20
FAN_REPORT_FID, FAN_MARK_ADD, AT_FDCWD = 0x200, 1, -100
inotify, fanotify = libc.inotify_init(), libc.fanotify_init(FAN_REPORT_FID, 0)
assert libc.inotify_add_watch(inotify, (A + "/open").encode(), IN_OPEN) > 0
for name in "private", "searchable", "private/open", "file":
    path = f"{A}/{name}".encode()
    assert (libc.inotify_add_watch(inotify, path, IN_OPEN), ctypes.get_errno()) == (-1, errno.EACCES), name
    if fanotify >= 0:
        assert (libc.fanotify_mark(fanotify, FAN_MARK_ADD, ctypes.c_uint64(FAN_OPEN), AT_FDCWD, path), ctypes.get_errno()) == (-1, errno.EACCES), name
for name in "private/open", "private/..": assert_errno(errno.EACCES, os.open, f"{A}/{name}", os.O_PATH)`)
		},
		// The result depends on the kernel's fs.protected_* settings.
		"protected links and sticky directories act as on a local disk": func(t *testing.T, c testshell.Case) {
			var results []string
			for _, directory := range []string{c.Directory, c.A} {
				root := c.WithVariable("D", directory+"/sticky")
				root.MustRun(`mkdir -m 1777 $D; install -m 600 /dev/null $D/secret`)
				root.WithUser(uid + 1).MustRun(`cd $D; echo text >file; mkfifo fifo; chmod 666 file fifo; ln -s file link`)
				results = append(results, root.WithUser(uid).MustRun(`cd $D
					for command in "ln secret copy" "ln file copy2" "cat link" "readlink link" ": >>file" ": <>fifo"; do (eval "$command") 2>&1 || true; done`))
			}
			assert.Equal(t, results[0], results[1])
		},
		"a directory's new owner can change it at once on another mount": func(t *testing.T, c testshell.Case) {
			c.WithUser(uid) // skips the test without root
			runPython(t, c, `
import time
for lookup_count in 1, 2, 1, 2:
    os.mkdir(A + "/d")
    for _ in range(lookup_count): os.stat(B + "/d"); time.sleep(0.05)
    os.chown(A + "/d", 61001, 61001)
    os.seteuid(61001); os.chmod(B + "/d", 0o700); os.seteuid(0)
    os.rmdir(A + "/d")`)
		},
		"files of another user": func(_ *testing.T, c testshell.Case) {
			user := c.WithUser(uid)
			c.MustRun(`chmod 1777 $A; echo text >$A/f; install -m 744 /bin/true $A/private; install -m 711 /bin/true $A/true`)
			for _, command := range []string{`echo >$B/f`, `echo >>$B/f`, `touch $B/f`, `$B/private`, `cat $B/true`} {
				user.AssertFailure(command+` || exit 1`, 1, "Permission denied")
			}
			for _, command := range []string{`rm -f $B/f`, `mv $B/f $B/g`, `chmod 666 $B/f`, `chown 61001 $B/f`} {
				user.AssertFailure(command, 1, "Operation not permitted")
			}
			user.AssertOutput(`$B/true; cat $B/f`, "text")
		},
		"history": func(_ *testing.T, c testshell.Case) {
			user := c.WithUser(uid)
			c.MustRun(`mkdir -m 700 $A/d; mkdir $A/d/e; echo text >$A/d/e/f`)
			script := `cat ` + getPastDirectory(c) + `/d/e/f`
			c.AssertOutput(script, "text")
			user.AssertFailure(script, 1, "Permission denied")
		},
	})
}

func TestOrdinaryUserMounts(t *testing.T) {
	t.Parallel()
	testenv.RequirePrograms(t, "fusermount3")
	root := testshell.New(t, testcluster.InstallProgram(t))
	const nobodyUID = 65534 // fusermount3 needs an entry in /etc/passwd.
	user := root.WithUser(nobodyUID)
	if user.RunScript(`: <>/dev/fuse`).ExitCode != 0 {
		testenv.SkipOptional(t, "the test needs /dev/fuse to be open to all users")
	}
	user.AssertOutput(`trap 'pumalo cluster down --dir c >/dev/null' EXIT; pumalo cluster up --dir c --ring 1 --peers 3 >/dev/null
		echo text >c/mnt/peer1/f; cat c/mnt/peer2/f`, "text")
	testcluster.CheckClusterLogs(t, user.Directory+"/c")
}
