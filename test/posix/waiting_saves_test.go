package posix

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/internal/node"
	"github.com/pumalo/pumalo/internal/testcluster"
	"github.com/pumalo/pumalo/internal/testenv"
	"github.com/pumalo/pumalo/internal/testshell"
)

// outages has, for each kind, a function that makes saves impossible while reads continue, and returns one that ends that.
var outages = map[string]func(*testcluster.Cluster) (end func()){
	"a majority is killed": func(cluster *testcluster.Cluster) func() {
		victims := cluster.KillMajority(true)
		return func() { cluster.Restart(victims...) }
	},
	"a majority is paused": func(cluster *testcluster.Cluster) func() {
		victims := cluster.PauseMajority(true)
		return func() { cluster.Resume(victims...) }
	},
	"a holder is killed": func(cluster *testcluster.Cluster) func() {
		cluster.Kill("peer3")
		return func() { cluster.Restart("peer3") }
	},
}

// startClusterWithoutSpareHolders starts three peers, of which peer1 has the given timeout.
func startClusterWithoutSpareHolders(t *testing.T, timeout time.Duration) (*testcluster.Cluster, testshell.Case) {
	return startCluster(t, testcluster.Options{Peers: 3, Configure: func(name string, config *node.Config) {
		if name == "peer1" {
			config.Peer.Timeout = node.Duration(timeout)
		}
	}})
}

func listConflicts(t *testing.T, cluster *testcluster.Cluster) []client.Conflict {
	conflicts, err := cluster.Connect("peer2").ListConflicts(t.Context())
	require.NoError(t, err)
	return conflicts
}

// changesScript makes one change of each kind, all at once and in one directory.
const changesScript = `
import concurrent.futures, ctypes
home = os.getcwd(); os.chdir(A + "/d")
def open_and_write(name, flags, data):
    descriptor = os.open(name, flags | os.O_WRONLY); os.write(descriptor, data)
    return descriptor
def create(name, flags): os.close(open_and_write(name, flags, b"new"))
def reopen(name): time.sleep(0.2); os.close(os.open(name, os.O_WRONLY))
def exchange(first, second): assert ctypes.CDLL(None).renameat2(-100, first, -100, second, 2) == 0
def save_scene(): os.close(scene); os.rename("scene.blend", "scene.blend1"); os.rename("scene.blend@", "scene.blend")
def run_change(function, *arguments): function(*arguments); write_file(home + "/finished", b"")
log = os.open("job.log", os.O_WRONLY | os.O_APPEND)
if os.fork() == 0:  # It closes an inherited descriptor while the appends wait.
    while not os.path.exists(home + "/started"): time.sleep(0.01)
    os.execvp("touch", ["touch", home + "/child-ran"])
closed, synced = open_and_write("closed", os.O_TRUNC, b"new"), open_and_write("synced", 0, b"S")
scene = open_and_write("scene.blend@", os.O_CREAT | os.O_TRUNC, b"new scene")
wait_for_test()
os.write(log, b"appended\n")
changes = [
    (os.fsync, synced), (os.close, closed), (os.close, log), (save_scene,), (create, "opened", os.O_TRUNC), (reopen, "closed"),
    (create, "exclusive", os.O_CREAT | os.O_EXCL), (create, "created", os.O_CREAT | os.O_TRUNC), (os.mkdir, "directory"),
    (os.symlink, "linked", "symlink"), (os.link, "linked", "link"), (os.unlink, "unlinked"), (os.rmdir, "empty"),
    (os.rename, "renamed", "replaced"), (os.rename, "moved", "other/moved"), (exchange, b"first", b"second"), (os.chmod, A + "/mode", 0o700)]
with concurrent.futures.ThreadPoolExecutor(len(changes)) as pool:
    results = [pool.submit(run_change, *change) for change in changes]
    write_file(home + "/started", b"")
for result in results: result.result()`

// startScript returns once the Python script has called wait_for_test, which returns when resume is called.
func startScript(t *testing.T, c testshell.Case, script string) (process *os.Process, resume func(), wait func() error) {
	const prelude = pythonPrelude + "import sys, time\ndef wait_for_test(): print(flush=True); sys.stdin.readline()\n"
	command := c.WithVariable("SCRIPT", prelude+script).NewCommand(`exec python3 -c "$SCRIPT"`)
	command.Stderr = t.Output()
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	require.NoError(t, errors.Join(inputErr, outputErr, command.Start()))
	_, err := output.Read(make([]byte, 1))
	require.NoError(t, err)
	return command.Process, func() { require.NoError(t, input.Close()) }, command.Wait
}

func TestChangesWaitThroughAnOutageAndBlockNoRead(t *testing.T) {
	// The outage lasts until the ring client has given up on the majority, and readers have stopped waiting for commits.
	const outageDuration = 6 * time.Second
	for name, beginOutage := range outages {
		t.Run(name, func(t *testing.T) {
			cluster, c := startClusterWithoutSpareHolders(t, 10*testcluster.Timeout)
			c.MustRun(`cd $A; mkdir -p d/{empty,moved/below,other} mode; cd d; echo line >job.log
				for name in closed synced unlinked renamed replaced linked first second opened scene.blend; do printf $name >$name; done`)
			_, beginChanges, waitForChanges := startScript(t, c, changesScript)
			endOutage := beginOutage(cluster)
			beginChanges()
			c.MustRun(`until test -e started; do sleep 0.01; done`)
			for start := time.Now(); time.Since(start) < outageDuration && !t.Failed(); {
				c.AssertOutput(`cd $A; ls mode d >/dev/null; cd d; stat * >/dev/null
					test ! -e absent -a ! -e directory -a ! -e ../mode/absent
					grep -c . closed; cat closed; `+detachCloseOnOlderKernels(t, "cat synced", len("Synced"))+`; cat scene.blend@ unlinked replaced job.log`,
					"1\nnewSyncednew sceneunlinkedreplacedline\nappended")
			}
			c.MustRun(`until test -e child-ran; do sleep 0.01; done; test ! -e finished`)
			endOutage()
			require.NoError(t, waitForChanges())

			for _, mount := range []string{"$A", "$B"} {
				c.AssertOutput(`cd `+mount+`/d; echo * other/*/*; stat -c %a ../mode
					grep -h . closed synced exclusive created opened symlink link replaced first second scene* job.log | xargs`,
					"closed created directory exclusive first job.log link linked opened other replaced "+
						"scene.blend scene.blend1 second symlink synced other/moved/below\n700\n"+
						"new Synced new new new linked linked renamed second first new scene scene.blend line appended")
			}
			assert.Empty(t, listConflicts(t, cluster))
		})
	}
}

func TestWaitingExclusiveCreatesHaveOneWinner(t *testing.T) {
	cluster, c := startClusterWithoutSpareHolders(t, 10*testcluster.Timeout)
	victims := cluster.KillMajority(true)
	var calls sync.WaitGroup
	var winnerCount atomic.Int32
	for range 4 {
		calls.Go(func() {
			descriptor, err := unix.Open(c.A+"/lock", unix.O_CREAT|unix.O_EXCL|unix.O_WRONLY|unix.O_CLOEXEC, 0o644)
			if err == nil {
				winnerCount.Add(1)
				assert.NoError(t, unix.Close(descriptor))
			} else {
				assert.ErrorIs(t, err, unix.EEXIST)
			}
		})
	}
	waitUntilOutageIsKnown(t, cluster)
	cluster.Restart(victims...)
	calls.Wait()
	assert.EqualValues(t, 1, winnerCount.Load())
}

func TestWaitingCreatesOfOneLogKeepEveryAppend(t *testing.T) {
	cluster, c := startClusterWithoutSpareHolders(t, 10*testcluster.Timeout)
	victims := cluster.KillMajority(true)
	var calls sync.WaitGroup
	calls.Go(func() {
		c.AssertOutput(`for writer in 1 2 3 4; do for line in {1..20}; do echo line >>$A/log; done & done
			wait; uniq -c $B/log | xargs`, "80 line")
	})
	waitUntilOutageIsKnown(t, cluster)
	cluster.Restart(victims...)
	calls.Wait()
}

func waitUntilOutageIsKnown(t *testing.T, cluster *testcluster.Cluster) {
	testcluster.WaitUntil(t, func() error {
		if cluster.GetMetrics("peer1")["pumalo_ring_client_outage"] == 0 {
			return errors.New("peer1 does not know of the outage yet")
		}
		return nil
	})
}

func waitUntilListed(t *testing.T, cluster *testcluster.Cluster, expectedCount int) {
	testcluster.WaitUntil(t, func() error {
		conflicts, err := cluster.Connect("peer2").ListConflicts(t.Context())
		spooled, _ := os.ReadDir(filepath.Join(filepath.Dir(cluster.GetNode("peer1").ConfigPath), "data", "unsaved"))
		if err == nil && (len(conflicts) != expectedCount || len(spooled) > 0) {
			return fmt.Errorf("%d conflicts are listed and %d spooled, expected %d and 0", len(conflicts), len(spooled), expectedCount)
		}
		return err
	})
}

func TestSaveThatOutlastsTheTimeoutIsListedWithItsContent(t *testing.T) {
	for name, beginOutage := range outages {
		t.Run(name, func(t *testing.T) {
			const timeout = 5 * time.Second
			cluster, c := startClusterWithoutSpareHolders(t, timeout)
			writeFile(t, c.B+"/old", "old")
			contents := map[string]string{"old": generateContent(5*blockSize + 1), "new": "small", "empty": ""}
			files := map[string]*os.File{}
			for name := range contents {
				files[name] = openFile(t, c.A+"/"+name, os.O_WRONLY|os.O_CREATE|os.O_TRUNC)
			}
			endOutage := beginOutage(cluster)
			var calls sync.WaitGroup
			for name, file := range files {
				writeString(t, file, contents[name])
				calls.Go(func() {
					start := time.Now()
					assert.ErrorIs(t, file.Close(), unix.EIO)
					assert.GreaterOrEqual(t, time.Since(start), timeout)
				})
			}
			calls.Wait()
			assert.Contains(t, readFile(t, cluster.GetNode("peer1").LogPath), "a file was not saved")
			cluster.Kill("peer1")
			endOutage()
			cluster.Restart("peer1")

			waitUntilListed(t, cluster, len(contents))
			for _, name := range []string{"old", "new"} {
				assert.True(t, slices.Equal([]string{contents[name]}, c.ReadRefusedSaves("/"+name)), "content of %s", name)
			}
			if name != "a majority is paused" { // A commit that was sent to a paused leader has an unknown outcome.
				c.AssertOutput(`ls $B; cat $B/old`, "old\nold")
			}
		})
	}
}

func TestAppendsAreSpooledOnceTheirCloseHasTimedOut(t *testing.T) {
	cluster, c := startClusterWithoutSpareHolders(t, 5*time.Second)
	log := openFile(t, c.A+"/job.log", os.O_WRONLY|os.O_CREATE|os.O_APPEND)
	victims := cluster.KillMajority(true)
	writeString(t, log, "line")
	require.ErrorIs(t, log.Close(), unix.EIO)
	cluster.Restart(victims...) // A release that waited again would now commit them.
	waitUntilListed(t, cluster, 1)
	assert.Equal(t, []string{"line"}, c.ReadRefusedSaves("/job.log"))
}

func TestWriteThatWaitsForHoldersBlocksNoRead(t *testing.T) {
	cluster, c := startClusterWithoutSpareHolders(t, 10*testcluster.Timeout)
	writeFile(t, c.B+"/f", "old")
	_, beginWrites, waitForWrites := startScript(t, c, `
descriptor = os.open(A + "/f", os.O_WRONLY); wait_for_test()
for count in range(1, 161): os.write(descriptor, os.urandom(1 << 20)); write_file("progress", b"%d" % count)
os.close(descriptor)`)
	cluster.Kill("peer3")
	beginWrites()
	const readDirectly = `python3 -c "import mmap, os; os.readv(os.open('$A/f', os.O_DIRECT), [mmap.mmap(-1, 1 << 20)]); os.write(1, b'read')"`
	c.AssertOutput(`until test -s progress; do sleep 0.01; done
		previous=0; until [ "$previous" = "$(cat progress)" ]; do previous=$(cat progress); sleep 2; done; test $previous -lt 160
		`+detachCloseOnOlderKernels(t, readDirectly, len("read")), "read")
	cluster.Restart("peer3")
	require.NoError(t, waitForWrites())
}

// detachCloseOnOlderKernels returns a command that prints the byteCount bytes of command. Before Linux 6.18 it does not wait
// for the end of command, because of the issue of TestReadersCloseDoesNotWaitForASync.
func detachCloseOnOlderKernels(t *testing.T, command string, byteCount int) string {
	var majorVersion, minorVersion int
	_, err := fmt.Sscanf(readFile(t, "/proc/sys/kernel/osrelease"), "%d.%d", &majorVersion, &minorVersion)
	if require.NoError(t, err); cmp.Or(majorVersion-6, minorVersion-18) >= 0 {
		return command
	}
	return fmt.Sprintf("head -c %d <(%s 2>/dev/null)", byteCount, command)
}

func TestReadersCloseDoesNotWaitForASync(t *testing.T) {
	cluster, c := startClusterWithoutSpareHolders(t, 10*testcluster.Timeout)
	writeFile(t, c.B+"/f", "old")
	writer, beginSync, waitForSync := startScript(t, c, `descriptor = os.open(A + "/f", os.O_WRONLY); os.write(descriptor, b"new"); wait_for_test(); os.fsync(descriptor)`)
	cluster.Kill("peer3")
	defer func() {
		cluster.Restart("peer3")
		require.NoError(t, waitForSync())
	}()
	beginSync()
	c.MustRun(fmt.Sprintf(`until grep -q '^%d ' /proc/%d/syscall; do sleep 0.01; done`, unix.SYS_FSYNC, writer.Pid))
	reader := c.NewCommand(`cat $A/f >/dev/null; true`)
	testenv.ExpectFailure(t, "close-waits-for-a-sync-on-older-kernels", 20*time.Second, func(context.Context) error { return reader.Run() })
}

func TestKillOrStopEndsAWaitingCloseAndKeepsItsContent(t *testing.T) {
	cluster, c := startClusterWithoutSpareHolders(t, 10*testcluster.Timeout)
	const script = `file = open(A + "/%[1]s", "wb", buffering=0); file.write(b"%[1]s"); wait_for_test(); file.close()`
	killed, closeKilled, waitForKilled := startScript(t, c, fmt.Sprintf(script, "killed"))
	_, closeStopped, waitForStopped := startScript(t, c, fmt.Sprintf(script, "stopped"))
	victims := cluster.KillMajority(true)
	closeKilled()
	closeStopped()
	waitUntilOutageIsKnown(t, cluster)
	c.AssertOutput(`timeout -s KILL 1 mkdir $A/directory || echo $?`, "137")
	require.NoError(t, killed.Signal(unix.SIGTERM))
	require.ErrorContains(t, waitForKilled(), "terminated")
	cluster.Stop("peer1")
	require.Error(t, waitForStopped())

	cluster.Restart(append(victims, "peer1")...)
	waitUntilListed(t, cluster, 2)
	assert.ElementsMatch(t, []string{"killed", "stopped"}, c.ReadRefusedSaves("/"))
	c.AssertOutput(`ls $B`, "")
}
