package posix

import "testing"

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
assert_content(B + "/moved/f", b"work")
writer.run("d = os.open(A + '/other/f', TRUNCATE); os.write(d, b'orphan')")
os.rmdir(B + "/other")
writer.run("os.close(d)", "ESTALE")
wait_until(lambda: list_conflicts() == [("stale", b"orphan")])`,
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
