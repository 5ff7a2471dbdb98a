package posix

import (
	"testing"

	"github.com/pumalo/pumalo/internal/testcluster"
)

func TestNewFilesAreCommittedOnce(t *testing.T) {
	runProcessScripts(t, map[string]string{
		"frame is visible elsewhere only when it is whole": `
writer = Process().run("d = os.open(A + '/frame.exr', TRUNCATE, 0o600); os.write(d, b'half')")
assert os.listdir(A) == ["frame.exr"] and os.path.getsize(A + "/frame.exr") == 4
assert_content(A + "/frame.exr", b"half")
writer.run("os.setxattr(d, 'user.layer', b'beauty'); os.fchmod(d, 0o640); os.write(d, b' and half'); os.utime(d, (1, 2))")
assert os.listdir(B) == [] and not os.path.exists(B + "/frame.exr")
writer.run("os.close(d)")
status = os.stat(B + "/frame.exr")
assert (status.st_mode, status.st_mtime, status.st_size, status.st_ino) == (0o100640, 2, 13, os.stat(A + "/frame.exr").st_ino)
assert os.getxattr(B + "/frame.exr", "user.layer") == b"beauty"
assert len(json.loads(subprocess.check_output(["pumalo", "log", "--json", B + "/frame.exr"]))) == 1`,
		"acknowledgements of an empty file": `
for index, call in enumerate(["os.close(d)", "os.fsync(d)", "fcntl.flock(d, fcntl.LOCK_EX)", "os.link(name, name + '.link')", "os.chmod(name, 0o600)"]):
    name = f"{A}/{index}"
    creator = Process().run("d = os.open(name, TRUNCATE)")
    (Process() if "name" in call else creator).run(call)
    assert os.path.getsize(f"{B}/{index}") == 0, call`,
		"set-user-ID bit is revoked only by a later write": `
writer, WRITE, CHMOD = Process(user_id=2001), "os.write(d, b'program')", "os.fchmod(d, 0o4755)"
for flag in "O_EXCL", "O_TRUNC":
    for calls, expected in ([WRITE, CHMOD], 0o104755), ([WRITE, CHMOD, WRITE], 0o100755), ([CHMOD, WRITE, "os.setxattr(d, 'user.a', b'')"], 0o100755):
        writer.run("; ".join([f"d = os.open(A + '/f', os.O_WRONLY | os.O_CREAT | os.{flag})", *calls, "os.close(d)"]))
        assert os.stat(B + "/f").st_mode == expected, (flag, calls)
        os.unlink(A + "/f")`,
		"listing of several pages": `
os.mkdir("stored")
for index in range(0, 2200, 2): write_file(f"stored/{index:04}", b"")
subprocess.run(["pumalo", "import", "stored", A + "/d"], check=True, capture_output=True)
unsaved = ["0", "0001", "2045", "2047", "2049", "9"]
for name in unsaved: os.open(f"{A}/d/{name}", TRUNCATE)
assert os.listdir(A + "/d") == sorted(os.listdir("stored") + unsaved)`,
		"directory with an unsaved file": `
for name in "/d", "/other": os.mkdir(A + name)
writer = Process().run("d = os.open(A + '/d/f', TRUNCATE); os.write(d, b'work')")
assert_errno(errno.ENOTEMPTY, os.rmdir, A + "/d")
assert_errno(errno.ENOTEMPTY, os.rename, A + "/other", A + "/d")
os.rename(B + "/d", B + "/moved"); os.chmod(B + "/moved", 0o555)
writer.run("os.close(d)")
assert_content(B + "/moved/f", b"work")`,
		"two workstations render one frame": `
first, second = [Process().run(f"d = os.open({mount} + '/f', TRUNCATE); os.write(d, b'{mount}')") for mount in "AB"]
first.run("os.close(d)")
assert_content(B + "/f", b"A")
second.run("os.close(d)", "ESTALE")
assert_content(A + "/f", b"A")
assert list_conflicts() == [("stale", b"B")]`,
		"two workstations create one lock file": `
first, second = [Process().run(f"name = {mount} + '/lock'; d = os.open(name, os.O_RDWR | os.O_CREAT | os.O_TRUNC)") for mount in "AB"]
first.run("fcntl.flock(d, fcntl.LOCK_EX); os.write(d, b'first'); os.fsync(d)")
second.run("fcntl.flock(d, fcntl.LOCK_EX | fcntl.LOCK_NB)", "EAGAIN")
first.run("os.close(d)")
second.run("fcntl.flock(d, fcntl.LOCK_EX); assert os.fstat(d).st_ino == os.stat(name).st_ino and os.pread(d, 9, 0) == b'first'")
second.run("os.write(d, b'second'); os.close(d)")
assert_content(A + "/lock", b"second")`,
		"exclusive create in a burst has one winner": `
EXCLUSIVE = os.O_WRONLY | os.O_CREAT | os.O_EXCL
for index, check in enumerate([lambda path: assert_errno(errno.EEXIST, os.open, path, EXCLUSIVE), os.stat, lambda path: assert_errno(errno.EEXIST, os.mkdir, path)]):
    os.mkdir(f"{A}/{index}")
    for name in "abcd": os.close(os.open(f"{A}/{index}/{name}", EXCLUSIVE))
    d = os.open(f"{A}/{index}/lock", EXCLUSIVE); os.write(d, b"owner")
    check(f"{B}/{index}/lock")
    os.close(d)
    assert_content(f"{B}/{index}/lock", b"owner")`,
	})
}

func TestNewFileSurvivesTheRemovalOfItsDirectory(t *testing.T) {
	runProcessScripts(t, map[string]string{
		"pruned tree returns with its attributes": `
os.makedirs(A + "/shot/out"); os.chmod(A + "/shot", 0o751); os.chmod(A + "/shot/out", 0o2770); os.setxattr(A + "/shot/out", "user.layer", b"beauty")
writers = [Process().run(f"d = os.open({mount} + '/shot/out/{index}', TRUNCATE); os.write(d, b'frame')") for index, mount in enumerate("AA")]
subprocess.run(["find", B, "-mindepth", "1", "-type", "d", "-empty", "-delete"], check=True)
for index, writer in enumerate(writers):
    writer.run("os.close(d)")
    assert_content(f"{B}/shot/out/{index}", b"frame")
assert [os.stat(B + name).st_mode for name in ("/shot", "/shot/out")] == [0o40751, 0o42770]
assert os.getxattr(B + "/shot/out", "user.layer") == b"beauty" and list_conflicts() == []`,
		"writer cannot write the parent": `
os.makedirs(A + "/shot/out"); os.chown(A + "/shot/out", 2001, 2001)
writer = Process(user_id=2001).run("d = os.open(A + '/shot/out/f', TRUNCATE); os.write(d, b'frame')")
os.rmdir(B + "/shot/out")
writer.run("os.close(d)")
assert_content(B + "/shot/out/f", b"frame")
assert os.stat(B + "/shot/out").st_uid == 2001`,
		"parent is write-protected after the removal": `
os.makedirs(A + "/shot/out"); os.chmod(A + "/shot", 0o777); os.chmod(A + "/shot/out", 0o777)
writer = Process(user_id=2001).run("d = os.open(A + '/shot/out/f', TRUNCATE); os.write(d, b'frame')")
os.rmdir(B + "/shot/out"); os.chmod(B + "/shot", 0o755)
writer.run("os.close(d)", "EACCES")
assert os.listdir(B + "/shot") == [] and list_conflicts() == [("denied", b"frame")]`,
		"empty file that is refused before its close is listed once": `
for index, call in enumerate(["os.fsync(d)", "fcntl.flock(d, fcntl.LOCK_EX)"]):
    os.mkdir(f"{A}/{index}")
    writer = Process().run(f"d = os.open(A + '/{index}/f', TRUNCATE)")
    os.rmdir(f"{B}/{index}"); write_file(f"{B}/{index}", b"")
    writer.run(call, "ESTALE").run("os.close(os.dup(d))", "ESTALE").run("os.close(d)", "ESTALE")
assert len(json.loads(subprocess.check_output(["pumalo", "conflicts", "--json", B]))) == 2`,
		"pruned empty file keeps its bytes": `
os.mkdir(A + "/out")
writer = Process().run("d = os.open(A + '/out/f', TRUNCATE | os.O_EXCL); os.write(d, b'frame')")
subprocess.run(["find", B, "-mindepth", "1", "-empty", "-delete"], check=True)
writer.run("os.close(d)", "ESTALE")
assert list_conflicts() == [("stale", b"frame")]`,
		"renamed and then removed": `
os.mkdir(A + "/out")
writer = Process().run("d = os.open(A + '/out/f', TRUNCATE); os.write(d, b'frame')")
os.rename(B + "/out", B + "/moved"); os.rmdir(B + "/moved")
writer.run("os.close(d)")
assert os.listdir(B) == ["moved"]
assert_content(B + "/moved/f", b"frame")`,
		"replaced": `
for name in "/out", "/next": os.mkdir(A + name)
write_file(A + "/next/other", b"")
writer = Process().run("d = os.open(A + '/out/f', TRUNCATE); os.write(d, b'frame')")
os.rename(B + "/next", B + "/out")
writer.run("os.close(d)")
assert os.listdir(B + "/out") == ["f", "other"]
assert_content(B + "/out/f", b"frame")`,
		"replaced by a file or by a public directory": `
for index, replace in enumerate([lambda path: write_file(path, b""), lambda path: os.mkdir(path, 0o755)]):
    os.mkdir(f"{A}/{index}", 0o700)
    writer = Process().run(f"d = os.open(A + '/{index}/f', TRUNCATE); os.write(d, b'private')")
    os.rmdir(f"{B}/{index}"); replace(f"{B}/{index}")
    writer.run("os.close(d)", "ESTALE")
assert os.listdir(B + "/1") == [] and list_conflicts() == [("stale", b"private")] * 2`,
		"path is used before the close": `
for index, replace in enumerate([lambda path: None, os.mkdir]):
    os.mkdir(f"{A}/{index}")
    writer = Process().run(f"path = A + '/{index}/f'; d = os.open(path + '.tmp', TRUNCATE); os.write(d, b'frame')")
    os.rmdir(f"{B}/{index}"); replace(f"{B}/{index}")
    writer.run("assert os.path.getsize(path + '.tmp') == 5")
    assert os.listdir(f"{B}/{index}") == []
    writer.run("os.rename(path + '.tmp', path); os.close(d)")
    assert_content(f"{B}/{index}/f", b"frame")`,
		"killed writer leaves nothing": `
os.mkdir(A + "/out")
writer = Process().run("d = os.open(A + '/out/f', TRUNCATE); os.fchmod(d, 0o600); os.write(d, b'half')")
os.rmdir(B + "/out")
writer.kill()
wait_until(lambda: list_conflicts() == [("killed", b"half")])
assert not os.path.exists(A + "/out") and os.listdir(B) == []`,
	})
}

func TestCallsOnANewFileSurviveAnotherCreateOfItsName(t *testing.T) {
	runProcessScripts(t, map[string]string{
		"attributes and size at each acknowledgement": `
for index, call in enumerate(["pass", "os.fsync(d)", "fcntl.flock(d, fcntl.LOCK_EX)", "os.stat(path)", "os.link(path, path + '.link')"]):
    writer = Process().run(f"path = A + '/{index}'; d = os.open(path, TRUNCATE); os.fchmod(d, 0o600); os.setxattr(d, 'user.layer', b'beauty')")
    writer.run("os.write(d, b'private'); os.ftruncate(d, 4); os.utime(d, (1, 2))")
    write_file(f"{B}/{index}", b"")
    writer.run(call).run("os.close(d)")
    status = os.stat(f"{B}/{index}")
    assert (status.st_mode, status.st_mtime, os.getxattr(f"{B}/{index}", "user.layer")) == (0o100600, 2, b"beauty"), call
    assert_content(f"{B}/{index}", b"priv")`,
		"call that repeats the mode of the open": `
writer = Process().run("d = os.open(A + '/f', TRUNCATE, 0o644); os.write(d, b'frame'); os.fchmod(d, 0o644)")
write_file(B + "/f", b""); os.chmod(B + "/f", 0o666)
writer.run("os.close(d)")
assert os.stat(B + "/f").st_mode == 0o100644`,
		"times of an empty file": `
writer = Process().run("d = os.open(A + '/f', TRUNCATE); os.utime(d, (1, 2))")
write_file(B + "/f", b"")
writer.run("os.close(d)")
assert os.stat(B + "/f").st_mtime == 2`,
		"mode that the open gave is not widened": `
writer = Process().run("d = os.open(A + '/f', TRUNCATE, 0o600); os.write(d, b'private')")
write_file(B + "/f", b""); os.chmod(B + "/f", 0o644)
for call in "fcntl.flock(d, fcntl.LOCK_EX)", "os.fchmod(d, 0o400)", "os.close(d)": writer.run(call, "ESTALE")
assert_content(B + "/f", b"")
wait_until(lambda: list_conflicts() == [("stale", b"private")])`,
		"mode of the other file is not widened": `
for index, content in enumerate([b"", b"private"]):
    writer = Process().run(f"d = os.open(A + '/{index}', TRUNCATE); os.fchmod(d, 0o644)")
    Process().run(f"d = os.open(B + '/{index}', TRUNCATE, 0o600); os.write(d, {content}); os.fsync(d)")
    writer.run("os.close(d)", "ESTALE")
    assert os.stat(f"{B}/{index}").st_mode == 0o100600`,
		"another user's file": `
writer = Process(user_id=2001).run("d = os.open(A + '/f', TRUNCATE); os.fchmod(d, 0o600); os.write(d, b'private')")
Process(user_id=2002).run("os.umask(0); write_file(B + '/f', b'')")
writer.run("os.close(d)", "ESTALE")
assert_content(B + "/f", b"")
assert os.stat(B + "/f").st_mode == 0o100666`,
		"two users give one lock file the same mode": `
first, second = [Process(user_id=uid).run(f"d = os.open({mount} + '/lock', TRUNCATE); os.fchmod(d, 0o666)") for uid, mount in ((2001, "A"), (2002, "B"))]
first.run("fcntl.flock(d, fcntl.LOCK_EX); os.write(d, b'first'); os.fsync(d)")
second.run("fcntl.flock(d, fcntl.LOCK_EX | fcntl.LOCK_NB)", "EAGAIN")`,
	})
}

func TestLaterPermissionChangeOutlastsTheCreatorsFirstSave(t *testing.T) {
	runProcessScripts(t, map[string]string{
		"change back to the values of the create": `
def get_permissions(path): return (lambda status: (status.st_mode & 0o7777, status.st_uid))(os.stat(path))
for name, call, undo_call in [("mode", "os.fchmod(d, 0o644)", lambda path: os.chmod(path, 0o600)),
        ("owner", "os.fchown(d, 2001, -1)", lambda path: os.chown(path, 0, -1))]:
    writer = Process().run(f"d = os.open(A + '/{name}', os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600); os.write(d, b'content')").run(call)
    undo_call(f"{B}/{name}")
    writer.run("os.close(d)")
    assert get_permissions(f"{A}/{name}") == get_permissions(f"{B}/{name}") == (0o600, 0), name
    assert_content(f"{B}/{name}", b"content")
Process(user_id=2001).run("os.open(B + '/mode', os.O_RDONLY)", "EACCES").run("os.open(B + '/owner', os.O_RDONLY)", "EACCES")`,
	})
}

func TestExclusiveCreatesArePermanent(t *testing.T) {
	runWithSteps(t, testcluster.Options{}, `
EXCLUSIVE = os.O_WRONLY | os.O_CREAT | os.O_EXCL
write_file(A + "/source", b""); write_file(A + "/moved", b"")
for name in "abc": os.close(os.open(f"{A}/{name}", EXCLUSIVE))
holder = Process().run("d = os.open(A + '/open', EXCLUSIVE); os.fchmod(d, 0o600); os.write(d, b'owner')")
killed = Process().run("d = os.open(A + '/killed', EXCLUSIVE | os.O_TRUNC); os.write(d, b'half')")
killed.kill()
os.mkdir(A + "/mkdir"); os.link(A + "/source", A + "/link"); os.symlink("owner", A + "/symlink"); os.mknod(A + "/mknod")
import ctypes
AT_FDCWD, RENAME_NOREPLACE = -100, 1
assert ctypes.CDLL(None).renameat2(AT_FDCWD, (A + "/moved").encode(), AT_FDCWD, (A + "/rename").encode(), RENAME_NOREPLACE) == 0
with pause_peer():
    for name in "open", "killed", "mkdir", "link", "symlink", "mknod", "rename": assert_errno(errno.EEXIST, os.open, f"{B}/{name}", EXCLUSIVE)
    assert os.stat(B + "/open").st_mode == 0o100600
holder.run("os.close(d)")
assert_content(B + "/open", b"owner")
assert_content(B + "/killed", b"")`, nil)
}
