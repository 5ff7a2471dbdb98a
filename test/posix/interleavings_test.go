package posix

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/pumalo/pumalo/internal/testshell"
)

// pendingSaves each begin to save "edit" to path, which has "base", and define the call that acknowledges the save.
var pendingSaves = map[string]string{
	"close":              `d = os.open(path, os.O_WRONLY | os.O_TRUNC); os.write(d, b"edit"); save = lambda: os.close(d)`,
	"fsync":              `d = os.open(path, os.O_RDWR); os.write(d, b"edit"); save = lambda: os.fsync(d)`,
	"O_SYNC":             `d = os.open(path, os.O_WRONLY | os.O_SYNC); save = lambda: os.write(d, b"edit")`,
	"unlock":             `d = os.open(path, os.O_RDWR); fcntl.lockf(d, fcntl.LOCK_EX); os.write(d, b"edit"); save = lambda: fcntl.lockf(d, fcntl.LOCK_UN)`,
	"msync":              `m = mmap.mmap(os.open(path, os.O_RDWR), 0); m[:] = b"edit"; save = m.flush`,
	"rename":             `read_file(path); write_file(A + "/temporary", b"edit"); save = lambda: os.rename(A + "/temporary", path)`,
	"close of a mapping": `d = os.open(path, os.O_RDWR); m = mmap.mmap(d, 0); m[:] = b"edit"; save = lambda: os.close(d)`,
}

// winningChanges each leave $D/shot/$NAME absent or with "winner". The command pumalo uses the socket of the mount of $D.
var winningChanges = map[string]string{
	"socket rename":          `pumalo mv $D/new/$NAME $D/shot/$NAME`,
	"socket removal":         `pumalo rm $D/shot/$NAME`,
	"socket put":             `pumalo put local/$NAME $D/shot/$NAME --replaces $(pumalo stat --json $D/shot/$NAME | grep -oP '"version_id": ?"\K\w+')`,
	"publish":                `pumalo publish local $D/shot --base now`,
	"import":                 `pumalo import --overwrite local $D/shot --base now`,
	"restore":                `pumalo restore $D/shot --at @$(cat commit_index)`,
	"removal and restore":    `pumalo rm -r $D/shot; pumalo restore $D/shot --at @$(cat commit_index)`,
	"socket replaces parent": `pumalo rm -r $D/shot; pumalo mv $D/new $D/shot`,
}

// winningRemoteChanges are not conflicts on the saving mount, where they act as on a local disk.
var winningRemoteChanges = map[string]string{
	"rename":          `mv $D/new/$NAME $D/shot/$NAME`,
	"unlink":          `rm $D/shot/$NAME`,
	"save in place":   `cp local/$NAME $D/shot/$NAME`,
	"replaced parent": `mv $D/shot $D/old; mv $D/new $D/shot; rm -r $D/old`,
}

func TestSaveThatLosesToAnyChangeIsRefusedAndKept(t *testing.T) {
	cases := map[string]func(*testing.T, testshell.Case){}
	// The user's own commands on the saving workstation make only the save of a scene stale.
	addCases := func(mountVariable, fileName string, changes map[string]string) {
		for saveName, pendingSave := range pendingSaves {
			for changeName, change := range changes {
				if saveName == "rename" && (changeName == "unlink" || changeName == "socket removal") {
					continue // It succeeds, because it overwrites nothing.
				}
				cases[fmt.Sprintf("%s after %s on %s", saveName, changeName, mountVariable)] = func(t *testing.T, c testshell.Case) {
					c.Shell = c.WithVariable("NAME", fileName)
					checkLosingSave(t, c, pendingSave, "unset PUMALO_SOCKET; D=$"+mountVariable+"; "+change)
				}
			}
		}
	}
	addCases("A", "f.blend", winningChanges)
	addCases("B", "f", winningChanges)
	addCases("B", "f", winningRemoteChanges)
	testshell.RunCases(t, cases)
}

func checkLosingSave(t *testing.T, c testshell.Case, pendingSave, change string) {
	c.MustRun(`mkdir local $A/shot $A/new; printf winner | tee local/$NAME $A/new/$NAME >$A/shot/$NAME
		pumalo stat --json $A/shot/$NAME | grep -oP '"commit_index": ?\K\d+' >commit_index; printf base >$A/shot/$NAME`)
	c.Shell = c.WithVariable("CHANGE", change)
	// The shell starts first, because its exec would close inherited descriptors, which writes back mapped pages.
	runPython(t, c, `
name = "/shot/" + os.environ["NAME"]
path = A + name
shell = subprocess.Popen(["bash", "-e"], stdin=subprocess.PIPE)
`+pendingSave+`
shell.communicate(os.environb[b"CHANGE"])
assert shell.returncode == 0
assert_errno(errno.ESTALE, save)
for mount in A, B: assert not os.path.exists(mount + name) or read_file(mount + name) == b"winner"`)
	assert.Equal(t, []string{"edit"}, c.ReadRefusedSaves(c.A))
}

func TestAcknowledgementsSaveOrRefuse(t *testing.T) {
	cases := map[string]func(*testing.T, testshell.Case){}
	for name, script := range map[string]string{
		"close of one descriptor after a write through a mapping": `
d = os.open(A + "/f", os.O_RDWR); m = mmap.mmap(d, 0); m[:] = b"edit"; os.close(d)
assert read_file(B + "/f") == b"edit"`,
		"exchange of open files": `
import ctypes
for name in "/f", "/g": os.write(os.open(A + name, os.O_WRONLY | os.O_CREAT | os.O_TRUNC), name.encode())
AT_FDCWD, RENAME_EXCHANGE = -100, 2
assert ctypes.CDLL(None).renameat2(AT_FDCWD, (A + "/f").encode(), AT_FDCWD, (A + "/g").encode(), RENAME_EXCHANGE) == 0
assert (read_file(B + "/f"), read_file(B + "/g")) == (b"/g", b"/f")`,
		"rename of an open scene": `
os.write(os.open(A + "/new.blend", os.O_WRONLY | os.O_CREAT), b"edit")
os.rename(A + "/new.blend", A + "/shot.blend")
assert read_file(B + "/shot.blend") == b"edit"`,
		"rename of an open file that was moved away and back": `
os.write(os.open(A + "/f", os.O_WRONLY), b"edit")
os.rename(B + "/f", B + "/away"); write_file(B + "/f", b"other"); other = open(A + "/f"); os.rename(B + "/away", B + "/f")
os.rename(A + "/f", A + "/g")
assert read_file(B + "/g") == b"edit"`,
		"truncation by a process that has an older version open": `
older = os.open(A + "/f", os.O_WRONLY | os.O_APPEND)
write_file(B + "/f", b"newer")
d = os.open(A + "/f", os.O_WRONLY | os.O_TRUNC)
write_file(B + "/f", b"winner")
assert_errno(errno.ESTALE, os.close, d)`,
		"lock after a write through a mapping without msync": `
d = os.open(A + "/f", os.O_RDWR); m = mmap.mmap(d, 0)
fcntl.flock(d, fcntl.LOCK_EX); m[:] = b"held"; fcntl.flock(d, fcntl.LOCK_UN)
assert read_file(B + "/f") == b"held"
m[:] = b"edit"
write_file(B + "/f", b"winner" * 1000)
assert_errno(errno.ESTALE, fcntl.flock, d, fcntl.LOCK_EX)
assert_errno(errno.ESTALE, m.flush)
assert read_file(B + "/f") == b"winner" * 1000
assert b"/f" in subprocess.check_output(["pumalo", "conflicts", A])`,
		"lock during writes through a mapping": `
for attempt in range(20):
    name = f"/{attempt}"
    write_file(A + name, b"old")
    d = os.open(A + name, os.O_RDWR); m = mmap.mmap(d, 0)
    write_file(B + name, b"new" + os.urandom(500_000))
    if os.fork() == 0:
        while os.lseek(d, 0, os.SEEK_HOLE) == len(m): m[0]
        m[1] = 0
        os._exit(0)
    fcntl.flock(d, fcntl.LOCK_EX)
    os.wait()
    with contextlib.suppress(OSError): m.flush()
    assert read_file(B + name).startswith(b"n")`,
	} {
		cases[name] = func(t *testing.T, c testshell.Case) {
			writeFile(t, c.A+"/f", "base")
			runPython(t, c, script)
		}
	}
	testshell.RunCases(t, cases)
}
