package posix

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/node"
	"github.com/pumalo/pumalo/internal/testcluster"
	"github.com/pumalo/pumalo/internal/testenv"
	"github.com/pumalo/pumalo/internal/testshell"
)

// expectScriptFailure runs script, which asserts the right result, after processPrelude.
func expectScriptFailure(t *testing.T, c testshell.Case, knownIssue, script string) {
	testenv.RequirePrograms(t, "python3")
	command := c.WithVariable("SCRIPT", pythonPrelude+processPrelude+script).NewCommand(`exec python3 -c "$SCRIPT"`)
	testenv.ExpectFailure(t, knownIssue, 2*testcluster.Timeout, func(context.Context) error {
		if output, err := command.CombinedOutput(); err != nil {
			return fmt.Errorf("%w: %s", err, output)
		}
		return nil
	})
}

func TestKnownIssuesOfTheMount(t *testing.T) {
	cases := map[string]func(*testing.T, testshell.Case){}
	for knownIssue, script := range map[string]string{
		"lock-and-reader-share-pages": `
save_file(B + "/f", b"old")
reader = Process().run("d = os.open(A + '/f', os.O_RDONLY)")
descriptor = os.open(A + "/f", os.O_RDWR)
save_file(B + "/f", b"new")
fcntl.flock(descriptor, fcntl.LOCK_EX)
assert os.read(descriptor, 3) == b"new"
reader.run("assert os.read(d, 3) == b'old'")`,
		"link-through-descriptor-misses-a-name": `
import ctypes, threading
def link_elsewhere(name):
    with contextlib.suppress(FileNotFoundError): os.link(B + name, B + name + ".link")
for index in range(100):
    name = f"/f{index}"
    write_file(A + name, b"old"); write_file(A + "/new", b"new")
    d, linker = os.open(A + name, os.O_RDONLY), threading.Thread(target=link_elsewhere, args=[name])
    linker.start(); time.sleep(index % 10 * 0.0003); os.rename(A + "/new", A + name); linker.join()
    AT_FDCWD, AT_EMPTY_PATH = -100, 0x1000
    result = ctypes.CDLL(None).linkat(d, b"", AT_FDCWD, (A + name + ".kept").encode(), AT_EMPTY_PATH)
    assert result == 0 or os.fstat(d).st_nlink == 0, "linkat failed for a file that has a name"`,
		"getcwd-lags-behind-a-move": `
os.mkdir(A + "/old"); os.chdir(A + "/old"); os.rename(B + "/old", B + "/new")
assert os.getcwd() == A + "/new", os.getcwd()`,
	} {
		cases[knownIssue] = func(t *testing.T, c testshell.Case) { expectScriptFailure(t, c, knownIssue, script) }
	}
	testshell.RunCases(t, cases)
}

// A supervisor that kills the whole control group also kills the child that would abort the connection.
func TestPeerThatIsKilledWithItsChildrenExits(t *testing.T) {
	cluster, c, holders, calls := startBlockedLock(t)
	peer := cluster.GetNode("peer1")
	processID, err := peer.FindPID()
	require.NoError(t, err)
	c.MustRun(fmt.Sprintf(`for child in $(cat /proc/%d/task/*/children); do kill -KILL $child || true; done`, processID))
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	killErr := cluster.Cluster.Kill(ctx, peer)
	_ = unix.Unmount(c.A, unix.MNT_FORCE) // ends the calls, and then fails with EBUSY
	calls.Wait()
	cluster.Resume(holders...)
	cluster.Kill("peer1")
	cluster.Restart("peer1")
	testenv.ExpectFailure(t, "killed-peer-cannot-exit", testcluster.Timeout, func(context.Context) error { return killErr })
}

func TestFailedMkdirKeepsTheWorkingDirectory(t *testing.T) {
	cluster, c := startCluster(t, configurePeers(func(config *node.PeerConfig) { config.Timeout = node.Duration(3 * time.Second) }))
	c.MustRun(`until mkdir -p $A/work; do sleep 0.1; done`)
	c.Shell = c.WithVariable("CLUSTER", cluster.Directory)
	defer cluster.Resume("ring1", "ring2", "ring3")
	expectScriptFailure(t, c, "getcwd-lags-behind-a-move", `
os.chdir(A + "/work")
for node in json.load(open(os.environ["CLUSTER"] + "/cluster.json"))["nodes"]:
    if node["name"].startswith("ring"): os.kill(node["pid"], signal.SIGSTOP)
time.sleep(0.5) # The leases expire.
assert_errno(errno.EIO, os.mkdir, A + "/work")
assert os.getcwd() == A + "/work"`)
}
