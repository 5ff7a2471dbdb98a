package posix

import (
	"os"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/testcluster"
	"github.com/pumalo/pumalo/internal/testenv"
	"github.com/pumalo/pumalo/internal/testshell"
)

func lockFile(file *os.File, operation int) error {
	for {
		// The Go runtime's preemption signals interrupt a waiting lock.
		if err := unix.Flock(int(file.Fd()), operation); err != unix.EINTR {
			return err
		}
	}
}

func TestLocks(t *testing.T) {
	testshell.RunCases(t, map[string]func(*testing.T, testshell.Case){
		"flock modes": func(t *testing.T, c testshell.Case) {
			writeFile(t, c.A+"/f", "")
			first, second := openFile(t, c.A+"/f", os.O_RDONLY), openFile(t, c.B+"/f", os.O_RDONLY)
			require.NoError(t, lockFile(first, unix.LOCK_SH))
			require.NoError(t, lockFile(second, unix.LOCK_SH|unix.LOCK_NB))
			require.ErrorIs(t, lockFile(second, unix.LOCK_EX|unix.LOCK_NB), unix.EWOULDBLOCK)
			require.NoError(t, first.Close())
			require.NoError(t, lockFile(second, unix.LOCK_EX))
			for _, directory := range []string{c.A, c.B} {
				assert.ErrorIs(t, lockFile(openFile(t, directory+"/f", os.O_RDONLY), unix.LOCK_SH|unix.LOCK_NB), unix.EWOULDBLOCK)
			}
		},
		"flock protects a counter": func(t *testing.T, c testshell.Case) {
			testenv.RequirePrograms(t, "flock")
			c.AssertOutput(`echo 0 >$A/f; for path in {$A,$B}/f{,}; do
				for round in {1..20}; do flock $path sh -c 'read count <$0; echo $((count + 1)) >$0' $path; done & done; wait; cat $B/f`, "80")
		},
		"lock file that is opened with truncation": func(t *testing.T, c testshell.Case) {
			testenv.RequirePrograms(t, "flock")
			for _, command := range []string{`:`, `echo $BASHPID >&9`} {
				c.AssertOutput(`echo 0 >$A/count; for directory in {$A,$B}{,}; do for round in {1..10}; do
					(flock 9; `+command+`; read count <$directory/count; echo $((count + 1)) >$directory/count) 9>$directory/lock
				done & done; wait; cat $B/count`, "40")
			}
		},
		"lock does not excuse an outdated base": func(t *testing.T, c testshell.Case) {
			writeFile(t, c.A+"/f", "original")
			readFile(t, c.B+"/f")
			file := openFile(t, c.B+"/f", os.O_WRONLY|os.O_TRUNC)
			writeFile(t, c.A+"/f", "winner")
			assert.ErrorIs(t, lockFile(file, unix.LOCK_EX), unix.ESTALE)
			assert.NoError(t, lockFile(openFile(t, c.A+"/f", os.O_RDONLY), unix.LOCK_EX|unix.LOCK_NB), "a failed call holds no lock")
		},
		"lock moves to a shorter version": func(t *testing.T, c testshell.Case) {
			long, short, buffer := generateContent(2*blockSize), generateContent(21000), make([]byte, 2*blockSize)
			for round := range 100 {
				writeFile(t, c.A+"/f", long)
				file := openFile(t, c.B+"/f", os.O_RDWR)
				writeFile(t, c.A+"/f", short)
				require.NoError(t, lockFile(file, unix.LOCK_EX))
				// Without fstat, and with small reads, the kernel would send overlapping readahead beyond the new size.
				size := 0
				for count := -1; count != 0; size += count {
					count, _ = file.Read(buffer[:max(size, 8<<10)])
				}
				require.Equal(t, len(short), size, "bytes read in round %d", round)
				require.NoError(t, file.Close())
			}
		},
		"lock moves to the current version and unlock saves": func(t *testing.T, c testshell.Case) {
			const flags = os.O_RDWR | os.O_CREATE | os.O_APPEND
			files, expected := []*os.File{openFile(t, c.A+"/f", flags), openFile(t, c.B+"/f", flags)}, ""
			for round, size := range []int{10, 3 * blockSize, 5000, 5000, 0, 70, 1} {
				file := files[round%2]
				require.NoError(t, lockFile(file, unix.LOCK_EX))
				writeString(t, file, "appended")
				require.True(t, expected+"appended" == readDescriptor(t, file), "content in round %d", round)
				require.NoError(t, file.Truncate(0))
				expected = generateContent(size)
				writeString(t, file, expected)
				require.NoError(t, lockFile(file, unix.LOCK_UN))
			}
		},
		"append races with the lock of another process": func(t *testing.T, c testshell.Case) {
			runPython(t, c, `
for directory, takes_lock in (A, True), (A, False), (A, False), (B, False):
    if os.fork() == 0:
        for _ in range(100):
            with open(directory + "/log", "ab", buffering=0) as file:
                if takes_lock: fcntl.flock(file, fcntl.LOCK_EX)
                file.write(b"line\n")
        os._exit(0)
assert [os.wait()[1] for _ in range(4)] == [0] * 4
assert read_file(B + "/log") == b"line\n" * 400`)
		},
		"reader without a lock keeps its version": func(t *testing.T, c testshell.Case) {
			testenv.RequirePrograms(t, "flock")
			writeFile(t, c.A+"/f", "old")
			reader := openFile(t, c.B+"/f", os.O_RDONLY)
			c.AssertFailure(`exec 3<$B/f; /bin/echo new >$A/f; flock --shared 3 || exit 1`, 1, "Stale file handle")
			c.AssertOutput(`flock --shared $B/f cat $B/f`, "new")
			assert.Equal(t, "old", readDescriptor(t, reader))
		},
		"fcntl ranges": func(t *testing.T, c testshell.Case) {
			first, second := openFile(t, c.A+"/f", os.O_RDWR|os.O_CREATE), openFile(t, c.B+"/f", os.O_RDWR)
			lockRange := func(file *os.File, lockType int16, start, length int64) error {
				return unix.FcntlFlock(file.Fd(), unix.F_SETLK, &unix.Flock_t{Type: lockType, Start: start, Len: length})
			}
			require.NoError(t, lockRange(first, unix.F_WRLCK, 0, 100))
			require.ErrorIs(t, lockRange(second, unix.F_RDLCK, 40, 20), unix.EAGAIN)
			require.NoError(t, lockRange(first, unix.F_UNLCK, 40, 20))
			require.NoError(t, lockRange(second, unix.F_WRLCK, 40, 20))
			require.NoError(t, lockFile(second, unix.LOCK_EX|unix.LOCK_NB), "flock ignores fcntl locks")
			conflict := unix.Flock_t{Type: unix.F_RDLCK, Start: 50}
			require.NoError(t, unix.FcntlFlock(second.Fd(), unix.F_GETLK, &conflict))
			assert.Equal(t, unix.Flock_t{Type: unix.F_WRLCK, Start: 60, Len: 40}, conflict)
			require.NoError(t, openFile(t, c.A+"/f", os.O_WRONLY).Close())
			assert.NoError(t, lockRange(second, unix.F_WRLCK, 0, 0), "closing another descriptor releases the locks")
		},
		"open file description locks": func(t *testing.T, c testshell.Case) {
			first, second := openFile(t, c.A+"/f", os.O_RDWR|os.O_CREATE), openFile(t, c.B+"/f", os.O_RDWR)
			tryLock := func(file *os.File) error {
				return unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK})
			}
			require.NoError(t, tryLock(first))
			require.NoError(t, openFile(t, c.A+"/f", os.O_WRONLY).Close())
			require.ErrorIs(t, tryLock(second), unix.EAGAIN)
			require.NoError(t, first.Close())
			testcluster.WaitUntil(t, func() error { return tryLock(second) })
		},
		"fcntl protects a counter": func(t *testing.T, c testshell.Case) {
			runPython(t, c, `
write_file(A + "/f", b"0")
for directory in A, B, A, B:
    if os.fork() == 0:
        descriptor = os.open(directory + "/f", os.O_RDWR)
        for _ in range(25):
            fcntl.lockf(descriptor, fcntl.LOCK_EX)
            os.pwrite(descriptor, b"%d" % (int(os.pread(descriptor, 10, 0)) + 1), 0)
            fcntl.lockf(descriptor, fcntl.LOCK_UN)
        os._exit(0)
assert [os.wait()[1] for _ in range(4)] == [0] * 4
assert read_file(B + "/f") == b"100"`)
		},
		"signal ends a waiting lock": func(t *testing.T, c testshell.Case) {
			testenv.RequirePrograms(t, "flock")
			c.AssertFailure(`flock $A/f timeout -s INT 0.5 flock $B/f true`, 124, "")
			c.AssertFailure(`flock $A/f flock --timeout 0.5 --conflict-exit-code 7 $B/f true`, 7, "")
			c.MustRun(`flock $A/f true`)
		},
	})
}

func TestEndOfALock(t *testing.T) {
	runProcessScripts(t, map[string]string{
		"saves the files that it has guarded": `
for index, (take, end) in enumerate([
    ("fcntl.flock(lock, fcntl.LOCK_EX)", "fcntl.flock(lock, fcntl.LOCK_UN)"),
    ("fcntl.flock(lock, fcntl.LOCK_EX)", "fcntl.flock(lock, fcntl.LOCK_SH)"),
    ("fcntl.flock(lock, fcntl.LOCK_EX)", "os.close(lock)"),
    ("fcntl.lockf(lock, fcntl.LOCK_EX, 1)", "fcntl.lockf(lock, fcntl.LOCK_SH, 1)"),
    ("fcntl.lockf(lock, fcntl.LOCK_EX, 1)", "os.close(os.open(A + '/lock', os.O_RDONLY))"),
]):
    holder = Process().run(f"lock = os.open(A + '/lock', os.O_RDWR | os.O_CREAT); {take}")
    files = {f"/new{index}": "TRUNCATE", f"/appended{index}": "os.O_WRONLY | os.O_CREAT | os.O_APPEND", f"/{index}.log": "TRUNCATE"}
    for name, flags in files.items(): holder.run(f"os.write(os.open(A + '{name}', {flags}), b'guarded')")
    holder.run(end)
    subprocess.run(["flock", "--shared", B + "/lock", "true"], check=True)
    for name in files: assert_content(B + name, b"guarded")
    holder.kill()`,
		"saves the files that the main thread of several has guarded": `
WRITE, UNLOCK = "os.pwrite(d, b'new', 0)", "fcntl.flock(lock, fcntl.LOCK_UN)"
for index, (flags, steps) in enumerate([
    ("os.O_RDWR", f"{WRITE}; {UNLOCK}"),
    ("TRUNCATE", f"{WRITE}; os.close(lock)"),
]):
    save_file(A + f"/f{index}", b"old")
    holder = Process().run("import concurrent.futures, mmap; pool = concurrent.futures.ThreadPoolExecutor(1); pool.submit(int).result()")
    holder.run(f"lock = os.open(A + '/lock', os.O_RDWR | os.O_CREAT); fcntl.flock(lock, fcntl.LOCK_EX); d = os.open(A + '/f{index}', {flags}); {steps}")
    subprocess.run(["flock", B + "/lock", "true"], check=True)
    assert_content(B + f"/f{index}", b"new")
    holder.kill()`,
		"saves no writes of a child, no rewrite by another thread, and none of a holder that is killed or shared": `
for mode, steps in [
    ("LOCK_EX", "child = Process().run(WRITE); fcntl.lockf(lock, fcntl.LOCK_UN)"),
    ("LOCK_EX", "exec(WRITE)"),
    ("LOCK_EX", "fcntl.flock(lock, fcntl.LOCK_EX); fcntl.lockf(lock, fcntl.LOCK_UN); exec(WRITE); os.close(os.dup(lock))"),
    ("LOCK_EX", "import concurrent.futures as c; pool = c.ThreadPoolExecutor(); pool.submit(exec, WRITE, globals()).result(); fcntl.lockf(lock, fcntl.LOCK_UN)"),
    ("LOCK_EX", "import concurrent.futures as c; pool = c.ThreadPoolExecutor(); pool.submit(exec, WRITE, globals()).result(); os.close(lock)"),
    ("LOCK_SH", "exec(WRITE); fcntl.lockf(lock, fcntl.LOCK_UN)"),
]:
    save_file(A + "/f", b"old")
    WRITE = "os.write(os.open(A + '/f', TRUNCATE), b'partial')"
    holder = Process().run(f"lock = os.open(A + '/lock', os.O_RDWR | os.O_CREAT); fcntl.lockf(lock, fcntl.{mode}); {steps}")
    if "child" in steps: holder.run("child.kill()")
    holder.kill()
    assert_content(B + "/f", b"old")`,
		"comes with the close of any read-only descriptor": `
save_file(A + "/f", b"")
rival = Process().run("d = os.open(B + '/f', os.O_RDWR)")
locked, other = os.open(A + "/f", os.O_RDONLY), os.open(A + "/f", os.O_RDONLY)
fcntl.lockf(locked, fcntl.LOCK_SH)
rival.run("fcntl.lockf(d, fcntl.LOCK_EX | fcntl.LOCK_NB)", "EAGAIN")
os.close(other)
rival.run("fcntl.lockf(d, fcntl.LOCK_EX | fcntl.LOCK_NB)")`,
	})
}

func TestLockOfAPausedPeerExpiresAndItsSaveIsRefused(t *testing.T) {
	cluster, c := startCluster(t, testcluster.Options{})
	processID, err := cluster.GetNode("peer1").FindPID()
	require.NoError(t, err)
	c.Shell = c.WithVariable("PEER_PID", strconv.Itoa(processID))
	runPython(t, c, `
import signal
holder = open(A + "/f", "wb", buffering=0)
fcntl.flock(holder, fcntl.LOCK_EX)
holder.write(b"refused")
os.kill(int(os.environ["PEER_PID"]), signal.SIGSTOP)
try:
    with open(B + "/f", "r+b") as successor:
        fcntl.flock(successor, fcntl.LOCK_EX)
        successor.write(b"winner")
finally:
    os.kill(int(os.environ["PEER_PID"]), signal.SIGCONT)
assert_errno(errno.EIO, fcntl.flock, holder, fcntl.LOCK_UN)
with open(A + "/f", "rb") as reader: assert_errno(errno.EIO, fcntl.flock, reader, fcntl.LOCK_SH)
assert_errno(errno.EIO, holder.close)
with open(A + "/f", "rb") as reader: fcntl.flock(reader, fcntl.LOCK_SH)
assert read_file(A + "/f") == b"winner"`)
}
