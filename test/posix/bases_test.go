package posix

import (
	"testing"

	"github.com/pumalo/pumalo/internal/testcluster"
)

// outdatedReaderPrelude leaves a process that has read "base" from $A/name, where a colleague has since saved.
const outdatedReaderPrelude = `
def start_outdated_reader(name, colleague=b"colleague" * 5000):
    save_file(B + name, b"base")
    reader = Process().run(f"path = A + '{name}'; read_file(path)")
    save_file(B + name, colleague)
    return reader
COLLEAGUE = b"colleague" * 5000
`

func TestBaseAdvancesOnlyByItsOwner(t *testing.T) {
	scripts := map[string]string{
		"lock of another process": `
save_file(B + "/f", b"base")
writer = Process().run("d = os.open(A + '/f', os.O_RDWR); os.read(d, 99)")
bystander = Process().run("d = os.open(A + '/f', os.O_RDONLY)")
save_file(B + "/f", COLLEAGUE)
bystander.run("fcntl.flock(d, fcntl.LOCK_SH); assert os.pread(d, 1 << 20, 0) == COLLEAGUE; fcntl.flock(d, fcntl.LOCK_UN)")
writer.run("os.pwrite(d, b'stale', 0); os.close(d)", "ESTALE")
assert_content(B + "/f", COLLEAGUE)`,
		"changes through an append descriptor": `
for change in "os.ftruncate(d, 0)", "fcntl.fcntl(d, fcntl.F_SETFL, 0); os.pwrite(d, b'x', 0)":
    start_outdated_reader("/f").run(f"d = os.open(path, os.O_WRONLY | os.O_APPEND); {change}; os.close(d)", "ESTALE")
    assert_content(B + "/f", COLLEAGUE)`,
		"another user on the same workstation": `
write_file(A + "/f", b"base"); os.chmod(A + "/f", 0o666)
reader = Process(user_id=61001).run("read_file(A + '/f'); d = os.open(A + '/f', os.O_RDWR)")
Process(user_id=61002).run("d = os.open(A + '/f', os.O_RDWR); os.write(d, b'peer'); os.close(d)")
save_file(A + "/f", b"root")
reader.run("write_file(A + '/f', b'stale')", "ESTALE").run("os.write(d, b'x'); os.close(d)", "ESTALE")`,
		"read of a file that is replaced between its lookup and its open": `
save_file(B + "/f", b"base"); save_file(B + "/new", COLLEAGUE)
found = os.open(A + "/f", os.O_PATH); os.rename(B + "/new", B + "/f")
assert read_file(f"/proc/self/fd/{found}") == b"base"
assert_errno(errno.ESTALE, write_file, A + "/f", b"stale")`,
		"open without a read": `
for save in "write_file(path, b'stale')", "write_file(path + '@', b'stale'); os.rename(path + '@', path)", "os.unlink(path)":
    reader = start_outdated_reader("/f").run("for _ in range(9): os.close(os.open(path, os.O_RDONLY))").run(save, "ESTALE")
    assert_content(B + "/f", COLLEAGUE)
    reader.run("read_file(path)").run(save)`,
		"own save after a colleague's": `
reader = start_outdated_reader("/f")
save_file(A + "/f", b"own")
reader.run("write_file(path, b'stale')", "ESTALE")`,
		"disjoint locked ranges": `
save_file(A + "/f", b"........")
writers = [Process().run(f"d = os.open({mount} + '/f', os.O_RDWR); fcntl.lockf(d, fcntl.LOCK_EX, 2, {4 * index})") for index, mount in enumerate("AB")]
for round in b"01":
    for index, writer in enumerate(writers): writer.run(f"os.pwrite(d, bytes([{round}]), {4 * index + round % 2}); os.fsync(d)")
assert_content(B + "/f", b"01..01..")
writers[0].run("os.pwrite(d, b'x', 7); os.fsync(d)", "ESTALE")
Process().run("d = os.open(A + '/f', os.O_WRONLY); os.pwrite(d, b'!', 5); os.close(d)")
writers[1].run("os.pwrite(d, b'y', 4); os.close(d)", "ESTALE")
assert_content(B + "/f", b"01..0!..")`,
		"reader beside a locking writer": `
save_file(B + "/f", b"old" * 5000)
reader = Process().run("d = os.open(A + '/f', os.O_RDONLY); os.read(d, 9)")
locker = Process().run("d = os.open(A + '/f', os.O_RDWR)")
save_file(B + "/f", b"new" * 5000)
locker.run("fcntl.flock(d, fcntl.LOCK_EX)", "ESTALE")
reader.run("assert os.read(d, 1 << 20) == b'old' * 4997; os.close(d)")
locker.run("fcntl.flock(d, fcntl.LOCK_EX); assert os.read(d, 1 << 20) == b'new' * 5000")`,
		"reader that can write or has locked, beside a locking writer": `
for start in "d = os.open(path, os.O_RDWR)", "d = os.open(path, os.O_RDONLY); fcntl.flock(d, fcntl.LOCK_SH); fcntl.flock(d, fcntl.LOCK_UN)":
    path = A + f"/{len(start)}"
    save_file(path, b"old" * 5000)
    reader = Process().run(start + "; os.read(d, 9)")
    locker = Process().run("d = os.open(path, os.O_RDWR)")
    save_file(B + f"/{len(start)}", b"new" * 5000)
    locker.run("fcntl.flock(d, fcntl.LOCK_EX); assert os.read(d, 1 << 20) == b'new' * 5000; fcntl.flock(d, fcntl.LOCK_UN)")
    reader.run("os.read(d, 9)", "ESTALE").run("os.copy_file_range(d, os.open(path + '.copy', TRUNCATE), 9000)", "ESTALE")
    reader.run("fcntl.flock(d, fcntl.LOCK_SH); assert os.read(d, 3) == b'new'")`,
		"SQLite connection that has never locked, beside a locking writer": `
sqlite3.connect(B + "/db", isolation_level=None).execute("create table t(x)").connection.close()
idle = Process().run("c = sqlite3.connect(f'file:{A}/db?mode=ro', uri=True)")
writers = [Process().run(f"c = sqlite3.connect('{mount}/db', isolation_level=None)") for mount in (A, B)]
for writer in writers * 2: writer.run("c.execute('insert into t values (1)')")
idle.run("assert c.execute('select count(*) from t').fetchone() == (4,)")`,
	}
	for name := range scripts {
		scripts[name] = outdatedReaderPrelude + scripts[name]
	}
	runProcessScripts(t, scripts)
}

func TestUncertainOverwriteIsListed(t *testing.T) {
	const isListed = `; assert list_conflicts() == [("overwritten", COLLEAGUE)]`
	scripts := map[string]string{
		"header read": `start_outdated_reader("/s.blend").run("os.read(os.open(path, os.O_RDONLY), 64); write_file(path, b'stale')")` + isListed,
		"header read within the readahead": `start_outdated_reader("/s.blend", b"c" * 12000).run("os.read(os.open(path, os.O_RDONLY), 64); write_file(path, b'stale')")
assert list_conflicts() == [("overwritten", b"c" * 12000)]`,
		"long header read": `start_outdated_reader("/s.blend", b"c" * 102400).run("os.read(os.open(path, os.O_RDONLY), 65536); write_file(path, b'stale')")
assert list_conflicts() == [("overwritten", b"c" * 102400)]`,
		"header read and rename": `start_outdated_reader("/f").run("os.read(os.open(path, os.O_RDONLY), 64); write_file(path + '@', b'stale'); os.rename(path + '@', path)")` + isListed,
		"read-write open":        `start_outdated_reader("/f").run("d = os.open(path, os.O_RDWR); os.write(d, b'stale'); os.close(d)")` + isListed,
		"backup by rename":       `start_outdated_reader("/f").run("os.read(os.open(path, os.O_RDONLY), 64); os.rename(path, path + '~'); write_file(path, b'stale')")` + isListed,
		"backup by copy":         `start_outdated_reader("/f").run("write_file(path + '~', read_file(path)); write_file(path, b'stale')")` + isListed,
		"unlink and rename":      `start_outdated_reader("/f").run("os.read(os.open(path, os.O_RDONLY), 64); write_file(path + '@', b'stale'); os.unlink(path); os.rename(path + '@', path)")` + isListed,
		"whole reload":           `start_outdated_reader("/s.blend").run("os.read(os.open(path, os.O_RDONLY), 64); read_file(path); write_file(path, b'merged')"); assert list_conflicts() == []`,
		"backup on another disk after a refused rename": `
start_outdated_reader("/f").run("os.rename(path, path + '~')", "ESTALE").run("write_file('backup', read_file(path)); write_file(path, b'stale')")` + isListed,
		"backup that is read": `
start_outdated_reader("/job.log").run("os.rename(path, path + '~'); write_file(path, read_file(path + '~').upper())")
assert list_conflicts() == []`,
		"header read after an own removal": `
editor = start_outdated_reader("/f").run("read_file(path); os.unlink(path)")
save_file(B + "/f", COLLEAGUE)
editor.run("os.read(os.open(path, os.O_RDONLY), 64); write_file(path, b'stale')")` + isListed,
		"lock that moves the descriptor": `
save_file(B + "/f", b"base")
editor = Process().run("d = os.open(A + '/f', os.O_RDWR); os.read(d, 99)")
save_file(B + "/f", COLLEAGUE)
editor.run("fcntl.lockf(d, fcntl.LOCK_EX); os.ftruncate(d, 0); os.pwrite(d, b'stale', 0); os.close(d)")` + isListed,
		"reads under locks": `
save_file(B + "/f", b"0")
editors = [Process().run(f"path = {mount} + '/f'; d = os.open(path, os.O_RDWR); os.read(d, 9)") for mount in "AAB"]
for read in ["os.pread(d, 9, 0)", "subprocess.check_output(['cat', path])"] * 2:
    for editor in editors:
        editor.run(f"fcntl.flock(d, fcntl.LOCK_EX); n = int({read}); os.ftruncate(d, 0); os.pwrite(d, b'%d' % (n + 1), 0); fcntl.flock(d, fcntl.LOCK_UN)")
assert_content(B + "/f", b"12")
assert list_conflicts() == []`,
		"directory that is moved aside": `
os.makedirs(A + "/d/e")
start_outdated_reader("/d/e/s.blend").run("os.rename(A + '/d', A + '/old'); os.makedirs(A + '/d/e'); write_file(path, b'stale')")` + isListed,
		"directory that is exchanged": `
os.mkdir(A + "/d"); os.mkdir(A + "/new")
start_outdated_reader("/d/f").run("""
import ctypes
write_file(A + "/new/f", b"stale")
assert ctypes.CDLL(None).renameat2(-100, (A + "/new").encode(), -100, (A + "/d").encode(), 2) == 0""")` + isListed,
		"reload through a mapping": `
large = os.urandom(3 << 20)
start_outdated_reader("/s.usdc", large).run("mmap.mmap(os.open(path, os.O_RDONLY), 0, prot=mmap.PROT_READ)[:]; write_file(path, b'merged')")
assert list_conflicts() == []`,
		"both authors": `
write_file(A + "/f", b"base"); os.chmod(A + "/f", 0o666)
editor = Process(user_id=61001).run("read_file(A + '/f')")
Process(user_id=61002).run("write_file(B + '/f', COLLEAGUE)")
editor.run("os.read(os.open(A + '/f', os.O_RDONLY), 64); write_file(A + '/f', b'stale')")
for user in 61001, 61002, 61003:
    assert list_conflicts(user=user) == [("overwritten", COLLEAGUE)][:user != 61003]`,
	}
	for name := range scripts {
		scripts[name] = outdatedReaderPrelude + scripts[name]
	}
	runProcessScripts(t, scripts)
}

func TestExpiredLocksFenceTheirHolders(t *testing.T) {
	runWithSteps(t, testcluster.Options{}, `
CONNECT = "db = sqlite3.connect(%s + '/db', isolation_level=None, timeout=90)"
TAKE_LOCK = "lock = os.open(%s + '/lock', os.O_RDWR | os.O_CREAT); fcntl.flock(lock, fcntl.LOCK_EX)"
save_file(B + "/data", b"base")
sleeper = Process().run(CONNECT % "A" + "; db.executescript('create table t(v); insert into t values (1)')")
sleeper.run("db.execute('begin immediate'); db.execute('select * from t').fetchall()")
holder = Process().run(TAKE_LOCK % "A")
with pause_peer():
    other = Process().run(CONNECT % "B" + "; db.execute('insert into t values (2)')").run(TAKE_LOCK % "B")
sleeper.run("""
try: db.execute('update t set v = 3 where v = 1'); db.execute('commit')
except sqlite3.OperationalError: db.close()
else: raise AssertionError('the transaction committed')""")
other.run("assert db.execute('select v from t').fetchall() == [(1,), (2,)]")
for change in "write_file(A + '/data', b'stale')", "os.unlink(A + '/data')", "os.mkdir(A + '/d')", "os.chmod(A + '/data', 0)":
    holder.run(change, "EIO")
holder.run("assert os.system('exec 2>/dev/null; /bin/echo child >$A/data') != 0")
assert_content(B + "/data", b"base")
assert {reason for reason, _ in list_conflicts()} == {"lock_lost"}
holder.run("os.close(lock); write_file(A + '/data', b'unlocked')")`, nil)
}

func TestManyLockWaitersAreServed(t *testing.T) {
	runProcessScripts(t, map[string]string{"threads": `
import resource, threading
resource.setrlimit(resource.RLIMIT_NOFILE, (2048, resource.getrlimit(resource.RLIMIT_NOFILE)[1]))
holder, served = os.open(A + "/lock", os.O_RDWR | os.O_CREAT), []
fcntl.flock(holder, fcntl.LOCK_EX)
def wait(descriptor): fcntl.flock(descriptor, fcntl.LOCK_EX); served.append(descriptor); fcntl.flock(descriptor, fcntl.LOCK_UN)
threads = [threading.Thread(target=wait, args=(os.open(A + "/lock", os.O_RDONLY),)) for _ in range(1000)]
for thread in threads: thread.start()
assert not served
fcntl.flock(holder, fcntl.LOCK_UN)
for thread in threads: thread.join()
assert len(served) == 1000`})
}
