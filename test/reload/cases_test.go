package reload

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/keeper"
	"github.com/pumalo/pumalo/internal/keeper/presence"
	"github.com/pumalo/pumalo/internal/node"
	"github.com/pumalo/pumalo/internal/process"
	"github.com/pumalo/pumalo/internal/testcluster"
	"github.com/pumalo/pumalo/internal/testenv"
)

// pythonPrelude precedes each script. A and B are the mounts of peer1, which the script reloads or kills, and of peer2.
const pythonPrelude = `
import errno, fcntl, json, mmap, os, signal, sqlite3, subprocess, sys, time
PUMALO, CLUSTER, A, B = sys.argv[1:]
def run_pumalo(*arguments):
    return subprocess.run([PUMALO, "--socket", CLUSTER + "/peer1/peer.sock", *arguments], check=True, stdout=subprocess.PIPE, text=True).stdout
def reload_peer(): run_pumalo("peer", "reload")
def is_running(process_id):
    try: return "\nState:\tZ" not in open(f"/proc/{process_id}/status").read() or len(os.listdir(f"/proc/{process_id}/task")) > 1
    except OSError: return False
def kill_peer():
    process_id = next(node["pid"] for node in json.load(open(CLUSTER + "/cluster.json"))["nodes"] if node["name"] == "peer1")
    os.kill(process_id, signal.SIGKILL)
    while is_running(process_id): time.sleep(0.01)
def start_peer(): run_pumalo("cluster", "up", "--dir", CLUSTER)
def crash_peer(): kill_peer(); start_peer()
def read_file(path): return subprocess.run(["cat", path], check=True, stdout=subprocess.PIPE).stdout
def save_file(path, data): subprocess.run(["dd", "status=none", "of=" + path], check=True, input=data)
def assert_errno(expected, function, *arguments):
    try: function(*arguments)
    except OSError as error: assert error.errno == expected, error
    else: raise AssertionError("expected " + errno.errorcode[expected])
def wait_for_conflicts(*names):
    while not all(name in run_pumalo("conflicts", A) for name in names): time.sleep(0.1)
`

var scripts = map[string]string{
	"unsaved writes outlive two reloads and stay unpublished": `
data = os.urandom(5 << 20)
save_file(B + "/edited", b"0123456789"); save_file(B + "/replaced", b"old"); save_file(B + "/mapped", bytes(8192))
created, replaced = (os.open(A + name, os.O_RDWR | os.O_CREAT | os.O_TRUNC) for name in ("/created", "/replaced"))
first, second, mapped = (os.open(A + name, os.O_RDWR) for name in ("/edited", "/edited", "/mapped"))
mapping = mmap.mmap(mapped, 8192)
os.write(created, data[:3 << 20]); os.write(replaced, b"new"); os.pwrite(first, b"a", 1); os.pwrite(second, b"b", 8); mapping[0:2] = b"xy"
for _ in range(2): reload_peer()
assert not os.path.exists(B + "/created") and "created" in os.listdir(A)
assert read_file(B + "/replaced") == b"old" and read_file(B + "/edited") == b"0123456789" and read_file(B + "/mapped") == bytes(8192)
assert os.pread(created, 1 << 20, 1 << 20) == data[1 << 20:2 << 20] and os.pread(first, 20, 0) == b"0a234567b9"
os.write(created, data[3 << 20:]); mapping[4096:4098] = b"zz"; mapping.flush(); mapping.close()
for descriptor in (created, replaced, first, second, mapped): os.close(descriptor)
assert read_file(B + "/created") == data and read_file(B + "/replaced") == b"new" and read_file(B + "/edited") == b"0a234567b9"
assert read_file(B + "/mapped") == b"xy" + bytes(4094) + b"zz" + bytes(4094)
assert json.loads(run_pumalo("conflicts", "--json", A)) in ([], None)`,

	"lost writes fail their writers and are listed": `
save_file(B + "/edited", b"old"); save_file(B + "/idle", b"old")
created, log = (os.open(A + name, os.O_WRONLY | os.O_CREAT | os.O_TRUNC) for name in ("/created", "/job.log"))
edited, idle = (os.open(A + name, os.O_RDWR) for name in ("/edited", "/idle"))
os.write(log, b"saved\n"); os.fsync(log)
os.write(created, b"part"); os.write(edited, b"NEW and longer"); os.write(log, b"gap\n")
crash_peer()
assert read_file(A + "/edited") == b"old" and not os.path.exists(A + "/created")
assert_errno(errno.ESTALE, os.pread, edited, 10, 0)
for descriptor in (created, edited):
    assert_errno(errno.EIO, os.write, descriptor, b"rest"); assert_errno(errno.EIO, os.close, descriptor)
os.write(idle, b"new"); os.close(idle); os.write(log, b"later\n")
try: os.close(log); assert read_file(B + "/job.log") == b"saved\ngap\nlater\n"
except OSError as error: assert error.errno == errno.EIO, error
assert read_file(B + "/edited") == b"old" and not os.path.exists(B + "/created") and read_file(B + "/idle") == b"new"
assert read_file(B + "/job.log") in (b"saved\nlater\n", b"saved\ngap\nlater\n")
wait_for_conflicts("/created", "/edited")`,

	"a sync or close of a log fails once if its appends are lost": `
logs = [os.open(f"{A}/{index}.log", os.O_WRONLY | os.O_CREAT | flags) for index, flags in enumerate((os.O_APPEND, os.O_TRUNC, os.O_APPEND))]
for log in logs: os.write(log, b"saved\n"); os.fsync(log)
for log in logs: os.write(log, b"gap\n")
crash_peer(); reload_peer()
for index, (log, acknowledge) in enumerate(zip(logs, (os.fsync, os.fsync, os.close))):
    try: acknowledge(log); assert read_file(f"{B}/{index}.log") == b"saved\ngap\n"
    except OSError as error: assert error.errno == errno.EIO, error
for index, log in enumerate(logs[:2]):
    os.write(log, b"later\n"); os.close(log)
    assert read_file(f"{B}/{index}.log") in (b"saved\nlater\n", b"saved\ngap\nlater\n")`,

	"each descriptor of a log reports its own lost appends": `
logs = {line: os.open(A + "/shared.log", os.O_WRONLY | os.O_CREAT | os.O_APPEND) for line in (b"first\n", b"second\n")}
for line, log in logs.items(): os.write(log, line)
crash_peer()
for line, log in logs.items():
    try: os.fsync(log); assert line in read_file(B + "/shared.log")
    except OSError as error: assert error.errno == errno.EIO, error
for log in logs.values(): os.close(log)`,

	"a writer cannot link or rename a file whose writes are lost": `
save_file(B + "/good", b"good"); save_file(B + "/reused", b"leftover")
created, reused = os.open(A + "/created", os.O_WRONLY | os.O_CREAT | os.O_EXCL), os.open(A + "/reused", os.O_WRONLY | os.O_TRUNC)
for descriptor in (created, reused): os.write(descriptor, b"new")
crash_peer()
assert_errno(errno.EIO, os.link, A + "/created", A + "/linked"); assert_errno(errno.EIO, os.rename, A + "/reused", A + "/good")
assert read_file(B + "/good") == b"good" and not os.path.exists(B + "/linked")
assert_errno(errno.EIO, os.close, reused)
save_file(A + "/reused", b"again"); os.rename(A + "/reused", A + "/good")
assert read_file(B + "/good") == b"again"`,

	"stale saves are refused": `
for restart_peer in (reload_peer, crash_peer):
    scene, table = (f"/{restart_peer.__name__}.{suffix}" for suffix in ("blend", "db"))
    for name in (scene, table): save_file(B + name, b"first")
    with open(A + scene) as file: file.read()
    descriptor = os.open(A + table, os.O_RDWR)
    restart_peer()
    for name in (scene, table): save_file(B + name, b"other")
    assert_errno(errno.ESTALE, os.open, A + scene, os.O_WRONLY | os.O_TRUNC)
    assert os.pread(descriptor, 10, 0) == b"first"
    os.write(descriptor, b"stale"); assert_errno(errno.ESTALE, os.close, descriptor)
    assert read_file(B + scene) == read_file(B + table) == b"other"`,

	"a locker reads the version that its lock has brought after the restart": `
for restart_peer in (reload_peer, crash_peer):
    name = "/" + restart_peer.__name__
    save_file(B + name, b"1")
    descriptor = os.open(A + name, os.O_RDWR)
    save_file(B + name, b"2")
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    restart_peer()
    assert subprocess.run(["flock", "-n", B + name, "true"]).returncode == 1
    assert os.pread(descriptor, 10, 0) == b"2"
    os.pwrite(descriptor, b"3", 0); fcntl.flock(descriptor, fcntl.LOCK_UN); os.close(descriptor)
    assert subprocess.run(["flock", B + name, "cat", B + name], stdout=subprocess.PIPE).stdout == b"3"`,

	"the end of a lock reports the writes that it has lost": `
lock, data = os.open(A + "/lock", os.O_RDWR | os.O_CREAT), os.open(A + "/data", os.O_RDWR | os.O_CREAT)
fcntl.flock(lock, fcntl.LOCK_EX); os.write(data, b"guarded")
crash_peer()
assert_errno(errno.EIO, fcntl.flock, lock, fcntl.LOCK_UN)
assert read_file(B + "/data") == b""`,

	"a transaction outlives a reload": `
for mode in ("delete", "wal"):
    database = sqlite3.connect(f"{A}/{mode}.sqlite", isolation_level=None)
    database.executescript(f"pragma journal_mode={mode}; pragma cache_size=1; create table t(v); begin")
    for _ in range(2):
        database.executemany("insert into t values (randomblob(3000))", [()] * 50); reload_peer()
    database.execute("commit"); reload_peer(); database.close()
    other = sqlite3.connect(f"{B}/{mode}.sqlite")
    assert other.execute("select count(*) from t").fetchone() == (100,) and other.execute("pragma integrity_check").fetchone() == ("ok",)`,

	"overlapping tasks keep their own trees": `
os.makedirs(B + "/shot/unread"); save_file(B + "/shot/texture", b"texture\n")
def run_line(task, line):
    print(line, file=task.stdin, flush=True)
    return task.stdout.readline().strip()
tasks = []
for generation in range(3):
    for name in ("scene", "unread/scene"): save_file(B + "/shot/" + name, b"%d\n" % generation)
    tasks.append(subprocess.Popen([PUMALO, "--socket", CLUSTER + "/peer1/peer.sock", "run", "--", "sh"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True))
    assert run_line(tasks[-1], f"cd {A}/shot; ls -d texture unread >/dev/null; cat scene") == str(generation)
tasks.pop(0).communicate()
reload_peer(); crash_peer()
for generation, task in enumerate(tasks, 1):
    assert run_line(task, "echo $(cat scene unread/scene texture)") == f"{generation} {generation} texture"
    task.communicate()`,

	"changes during the gap are seen, and a task can start in it": `
os.makedirs(B + "/shot/old"); save_file(B + "/shot/scene", b"first")
assert read_file(A + "/shot/scene") == b"first" and os.path.isdir(A + "/shot/old")
past = os.open(A + "/.pumalo/at/" + os.readlink(A + "/.pumalo/at/now") + "/shot/scene", os.O_RDONLY)
kill_peer()
save_file(B + "/shot/scene", b"other"); os.rename(B + "/shot/old", B + "/shot/new")
task = subprocess.Popen([PUMALO, "--socket", CLUSTER + "/peer1/peer.sock", "run", "--", "cat", A + "/shot/scene"], stdout=subprocess.PIPE)
start_peer()
assert read_file(A + "/shot/scene") == b"other" and not os.path.exists(A + "/shot/old") and os.pread(past, 10, 0) == b"first"
assert task.communicate()[0] == b"other"`,
}

func TestScripts(t *testing.T) {
	t.Parallel()
	testenv.RequirePrograms(t, "python3", "flock")
	for name, script := range scripts {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, testcluster.Options{})
			result := testcluster.Program("python3").Run(t, "-c", pythonPrelude+script, string(c.Program), c.Directory, c.Mounts[0], c.Mounts[1])
			assert.Zero(t, result.ExitCode, result.Stderr)
		})
	}
}

// openUncachedFile returns a function that reads, through one descriptor, what only the peer can supply.
func openUncachedFile(t *testing.T, c *testcluster.Cluster) (read func() error) {
	content := newContent(1, 1<<20)
	require.NoError(t, os.WriteFile(c.Mounts[1]+"/texture", content, 0o644))
	file, err := os.Open(c.Mounts[0] + "/texture")
	require.NoError(t, err)
	t.Cleanup(func() { file.Close() })
	return func() error { return readRange(file, content) }
}

// findKeepers returns the process IDs of the keepers of peer1.
func findKeepers(c *testcluster.Cluster) (processIDs []int) {
	for _, processID := range process.ListIDs() {
		if name, _ := os.ReadFile(fmt.Sprintf("/proc/%d/comm", processID)); string(name) != keeper.ProcessName+"\n" {
			continue
		}
		if arguments, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", processID)); strings.Contains(string(arguments), c.GetNode("peer1").Socket+"\x00") {
			processIDs = append(processIDs, int(processID))
		}
	}
	return processIDs
}

func waitForKeepers(t *testing.T, c *testcluster.Cluster, isExpected func(processIDs []int) bool) {
	t.Helper()
	testcluster.WaitUntil(t, func() error {
		if processIDs := findKeepers(c); !isExpected(processIDs) {
			return fmt.Errorf("the keepers are %v", processIDs)
		}
		return nil
	})
}

func waitForLog(t *testing.T, c *testcluster.Cluster, message string, expectedCount int) {
	t.Helper()
	testcluster.WaitUntil(t, func() error {
		if log, err := os.ReadFile(c.GetNode("peer1").LogPath); strings.Count(string(log), `"msg":"`+message+`"`) < expectedCount {
			return errors.Join(fmt.Errorf("the log has %q fewer than %d times", message, expectedCount), err)
		}
		return nil
	})
}

func TestRefusedReloadLeavesThePeerServing(t *testing.T) {
	t.Parallel()
	c := startCluster(t, testcluster.Options{})
	installed := filepath.Join(c.Directory, "installed") // Other tests link to c.Program, which therefore must not change.
	require.NoError(t, os.Symlink(string(c.Program), installed))
	c.Executable = installed
	c.Restart("peer1")
	peer, read := c.GetNode("peer1"), openUncachedFile(t, c)
	original, err := os.ReadFile(peer.ConfigPath)
	require.NoError(t, err)
	written, err := os.Create(c.Mounts[0] + "/frame")
	require.NoError(t, err)
	defer written.Close()
	assertRefusal := func(config, expectedReason string) {
		t.Helper()
		require.NoError(t, os.WriteFile(peer.ConfigPath, []byte(config), 0o600))
		result := c.Run("peer1", "peer", "reload")
		assert.NotZero(t, result.ExitCode)
		assert.Contains(t, result.Stderr, expectedReason)
		require.NoError(t, read())
		_, err := written.WriteString("x")
		require.NoError(t, err)
	}
	assertRefusal("unknown_key = 1\n"+string(original), "unknown_key")
	assertRefusal(strings.Replace(string(original), "peer.sock", "other.sock", 1), "only a restart can change")

	occupied, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer occupied.Close()
	assertRefusal(strings.Replace(string(original), peer.MetricsAddress, occupied.Addr().String(), 1), "address already in use")

	replaceProgram := func(script string) {
		syscall.ForkLock.RLock() // A child that inherits the descriptor would make the script's execution fail with ETXTBSY.
		defer syscall.ForkLock.RUnlock()
		require.NoError(t, errors.Join(os.Remove(installed), os.WriteFile(installed, []byte("#!/bin/sh\n"+script), 0o755)))
	}
	replaceProgram("echo no such command >&2; exit 2")
	assertRefusal(string(original), "no such command")

	marker := filepath.Join(t.TempDir(), "started")
	replaceProgram(fmt.Sprintf(`[ "$2" != run ] || : >%q; exec %q "$@"`, marker, c.Program))
	reloadPeer(t, c)
	assert.FileExists(t, marker)
	require.NoError(t, errors.Join(read(), written.Close()))
	saved, err := os.ReadFile(c.Mounts[1] + "/frame")
	require.NoError(t, err)
	assert.Equal(t, "xxxx", string(saved))
}

func TestKeeperIsReplacedAndEndsWithItsPeer(t *testing.T) {
	t.Parallel()
	c := startCluster(t, testcluster.Options{})
	peer, read, killPeer := c.GetNode("peer1"), openUncachedFile(t, c), startSupervisor(t, c)
	require.NoError(t, peer.SendSignal(syscall.SIGHUP))
	waitForLog(t, c, "ready", 2)
	require.NoError(t, read())

	waitForKeepers(t, c, func(processIDs []int) bool { return len(processIDs) == 1 })
	require.NoError(t, syscall.Kill(findKeepers(c)[0], syscall.SIGKILL))
	waitForLog(t, c, "the keeper has died, and was replaced", 1)
	killPeer()
	require.NoError(t, read())

	require.NoError(t, peer.SendSignal(syscall.SIGTERM))
	waitForKeepers(t, c, func(processIDs []int) bool { return len(processIDs) == 0 })
	assert.ErrorIs(t, read(), syscall.ENOTCONN)
}

func TestKeeperEndsTheMountAfterTheTimeout(t *testing.T) {
	t.Parallel()
	c := startCluster(t, testcluster.Options{})
	peer, read := c.GetNode("peer1"), openUncachedFile(t, c)
	config, err := node.LoadConfig(peer.ConfigPath)
	require.NoError(t, err)
	text, err := os.ReadFile(peer.ConfigPath)
	require.NoError(t, err)
	const timeout = 5 * time.Second
	require.NoError(t, os.WriteFile(peer.ConfigPath, []byte(strings.Replace(string(text), "[peer]", fmt.Sprintf("[peer]\ntimeout = %q", timeout), 1)), 0o600))
	reloadPeer(t, c)

	killTime := time.Now()
	require.NoError(t, c.KillProcess(t.Context(), peer))
	assert.Error(t, read())
	assert.GreaterOrEqual(t, time.Since(killTime), timeout)
	waitForKeepers(t, c, func(processIDs []int) bool { return len(processIDs) == 0 })
	assert.False(t, presence.IsExpectingPeer(config.Peer.Socket))
	assert.ErrorIs(t, read(), syscall.ENOTCONN)
}
