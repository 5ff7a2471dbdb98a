package posix

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/node"
	"github.com/pumalo/pumalo/internal/testcluster"
	"github.com/pumalo/pumalo/internal/testenv"
	"github.com/pumalo/pumalo/internal/testshell"
)

func TestDirectoryThatAnotherWorkstationMoves(t *testing.T) {
	cases := map[string]func(*testing.T, testshell.Case){}
	for name, script := range map[string]string{
		"getcwd follows a rename": `
os.rename(B + "/shot", B + "/previous"); os.makedirs(B + "/shot/work")
os.listdir(A + "/shot/work"); os.listdir(A + "/previous/work")
assert os.getcwd() == A + "/previous/work"`,
		"getcwd and the parent follow a move": `
os.rename(B + "/shot/work", B + "/other/moved"); os.stat(A + "/other/moved")
assert os.getcwd() == A + "/other/moved" and os.listdir("..") == ["moved"]`,
		"getcwd follows an exchange": `
os.rename(B + "/shot/work", B + "/temporary"); os.rename(B + "/other", B + "/shot/work"); os.rename(B + "/temporary", B + "/other")
os.stat(A + "/other"); os.stat(A + "/shot/work")
assert os.getcwd() == A + "/other"`,
		"its former parent can move below it": `
os.rename(B + "/shot/work", B + "/work"); os.rename(B + "/shot", B + "/work/shot")
assert os.listdir("shot") == [] and os.listdir(A + "/work") == ["shot"]`,
		"calls inside it succeed at once": `
descriptor = os.open(".", os.O_RDONLY)
for index, call in enumerate([os.mkdir, os.mkfifo, lambda name: os.symlink("x", name), lambda name: os.fstat(descriptor), lambda name: os.fchmod(descriptor, 0o700)]):
    os.stat(A + "/shot/work"); os.rename(B + "/shot", B + "/moved")
    call(str(index))
    os.rename(B + "/moved", B + "/shot")`,
		"nothing can be created in it once it is removed": `
os.rmdir(B + "/shot/work")
assert os.stat(".").st_nlink == 0
assert_errno(errno.ENOENT, os.mkdir, "new")`,
	} {
		cases[name] = func(t *testing.T, c testshell.Case) {
			runPython(t, c, `os.makedirs(A + "/shot/work"); os.mkdir(A + "/other"); os.chdir(A + "/shot/work")`+script)
		}
	}
	testshell.RunCases(t, cases)
}

// It has a mount of its own, because the kernel cannot move another directory's entry while this rename looks up its names.
func TestMovedDirectoryCanBeRenamedBeforeItsNewNameWasLookedUp(t *testing.T) {
	_, c := startCluster(t, testcluster.Options{})
	runPython(t, c, `
os.makedirs(A + "/shot/work"); os.mkdir(A + "/other"); os.chdir(A + "/shot/work")
os.rename(B + "/shot/work", B + "/other/moved"); os.rename(A + "/other/moved", A + "/final")
assert sorted(os.listdir(B)) == ["final", "other", "shot"]`)
}

// The rename's second moved directory gets a new inode, so the working directory keeps its old ancestors in the kernel.
func TestOnlyAPathThatLeavesAMovedDirectoryFails(t *testing.T) {
	_, c := startCluster(t, testcluster.Options{})
	runPython(t, c, `
os.makedirs(A + "/queued/job/build/objects"); os.mkdir(A + "/queued/sibling"); os.mkdir(A + "/other"); os.mkdir(A + "/running"); os.mkdir(A + "/done")
os.chdir(A + "/queued/job/build/objects")
os.rename(B + "/queued/job", B + "/running/job"); os.rename(B + "/other", B + "/done/other")
assert_errno(errno.ENOTEMPTY, os.rename, A + "/done/other", A + "/running/job"); os.rename(A + "/running/job", A + "/done/job")
for path in "..", "../..", "../../build/../build/objects":
    os.stat(path)
for path in "../../../sibling", "../objects/../../../sibling":
    assert not os.path.exists(path), path`)
}

// The rename waits for the lease of the paused peer, which has just walked through the renamed directory.
func TestWorkingDirectoryFollowsAMoveDuringAnotherRename(t *testing.T) {
	cluster, c := startCluster(t, testcluster.Options{Peers: 5})
	pid, err := cluster.GetNode("peer2").FindPID()
	require.NoError(t, err)
	c.Shell = c.WithVariable("PEER", strconv.Itoa(pid))
	runPython(t, c, `
import signal, threading, time
os.makedirs(A + "/shot/work"); os.mkdir(A + "/other"); os.makedirs(A + "/source/slow"); os.mkdir(A + "/target"); os.chdir(A + "/shot/work")
os.rename(B + "/shot/work", B + "/other/moved")
for _ in range(20): os.listdir(A + "/source/slow"); os.listdir(A + "/target"); os.listdir(A + "/other"); os.listdir(B + "/source/slow")
os.kill(int(os.environ["PEER"]), signal.SIGSTOP)
rename = threading.Thread(target=os.rename, args=(A + "/source/slow", A + "/target/slow")); rename.start()
time.sleep(0.1)
os.stat(A + "/other/moved"); rename.join()
os.kill(int(os.environ["PEER"]), signal.SIGCONT)
assert os.getcwd() == A + "/other/moved"`)
}

func TestFailedLookupKeepsWorkingDirectoriesAndMounts(t *testing.T) {
	testenv.RequireRoot(t)
	cluster, c := startCluster(t, configurePeers(func(config *node.PeerConfig) { config.Timeout = node.Duration(3 * time.Second) }))
	c.MustRun(`until mkdir -p $A/private/work/scratch; do sleep 0.1; done; chmod 700 $A/private`)
	c.Shell = c.WithVariable("CLUSTER", cluster.Directory)
	runPython(t, c, `
import json, signal, time
os.chdir(A + "/private/work")
subprocess.check_call(["mount", "-t", "tmpfs", "tmpfs", "scratch"])
write_file("scratch/file", b"text")
def assert_attached():
    assert os.getcwd() == A + "/private/work"
    assert A + "/private/work/scratch " in open("/proc/self/mountinfo").read()
def signal_ring(number):
    for node in json.load(open(os.environ["CLUSTER"] + "/cluster.json"))["nodes"]:
        if node["name"].startswith("ring"): os.kill(node["pid"], number)

time.sleep(0.5) # The cached entries expire.
assert subprocess.call(["stat", A + "/private/work"], user=61001, cwd="/") == 1
assert_attached()
signal_ring(signal.SIGSTOP)
time.sleep(0.5)
for path in A + "/private", A + "/private/work/scratch/file", "scratch": assert_errno(errno.EIO, os.stat, path)
assert_attached()
signal_ring(signal.SIGCONT)
while not os.path.exists("scratch"): time.sleep(0.1)
assert read_file(A + "/private/work/scratch/file") == b"text"
subprocess.check_call(["umount", "scratch"])`)
}

func TestKnownDirectoryIsNoAnswerDuringAnOutage(t *testing.T) {
	cluster, c := startCluster(t, configurePeers(func(config *node.PeerConfig) { config.Timeout = node.Duration(2 * time.Second) }))
	c.MustRun(`for name in mkdir symlink exclusive path readlink; do until mkdir -p $A/$name; do sleep 0.1; done; rmdir $B/$name; done`)
	cluster.Pause("ring1", "ring2", "ring3")
	defer cluster.Resume("ring1", "ring2", "ring3")
	runPython(t, c, `
import time
time.sleep(0.5) # The leases expire.
assert_errno(errno.EIO, os.mkdir, A + "/mkdir")
assert_errno(errno.EIO, os.symlink, "target", A + "/symlink")
assert_errno(errno.EIO, os.open, A + "/exclusive", os.O_CREAT | os.O_EXCL)
assert_errno(errno.EIO, os.open, A + "/path", os.O_PATH)
assert_errno(errno.EIO, os.readlink, A + "/readlink")`)
}
