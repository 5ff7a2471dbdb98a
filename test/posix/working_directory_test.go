package posix

import (
	"os"
	"testing"
	"time"

	"github.com/pumalo/pumalo/internal/node"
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
		"it can be renamed before its new name was looked up": `
os.rename(B + "/shot/work", B + "/other/moved"); os.rename(A + "/other/moved", A + "/final")
assert sorted(os.listdir(B)) == ["final", "other", "shot"]`,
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

func TestFailedLookupKeepsWorkingDirectoriesAndMounts(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("the test needs root, to mount and to act as another user")
	}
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
