package posix

import (
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/node"
	"github.com/pumalo/pumalo/internal/testcluster"
	"github.com/pumalo/pumalo/internal/testenv"
	"github.com/pumalo/pumalo/internal/testshell"
)

func TestMountRecoversAfterItsPeerIsKilled(t *testing.T) {
	cluster, c := startCluster(t, testcluster.Options{})
	writeFile(t, c.A+"/f", "saved")
	inodeNumber := statPath(t, c.A+"/f").Ino
	file := openFile(t, c.A+"/f", os.O_WRONLY|os.O_TRUNC)
	writeString(t, file, "unsaved")
	cluster.Kill("peer1")
	cluster.Restart("peer1")
	c.AssertOutput(`ls $A; cat $A/f`, "f\nsaved")
	assert.Equal(t, inodeNumber, statPath(t, c.A+"/f").Ino)
	assert.ErrorIs(t, file.Close(), unix.ENOTCONN)
}

// startBlockedLock leaves a lock on peer1 waiting for a page whose holders are paused.
func startBlockedLock(t *testing.T) (cluster *testcluster.Cluster, c testshell.Case, holders []string, calls *sync.WaitGroup) {
	testenv.RequireRoot(t)
	cluster, c = startCluster(t, testcluster.Options{Peers: 6})
	writeFile(t, c.B+"/f", generateContent(32*blockSize))
	file := openFile(t, c.A+"/f", os.O_RDONLY)
	writeFile(t, c.B+"/f", "newer")
	statPath(t, c.A+"/f") // The lock then needs no other peer.
	holders, calls = []string{"peer2", "peer3", "peer4", "peer5", "peer6"}, new(sync.WaitGroup)
	cluster.Pause(holders...)
	calls.Go(func() { _, _ = io.Copy(io.Discard, file) })
	time.Sleep(time.Second)
	calls.Go(func() { _ = unix.Flock(int(file.Fd()), unix.LOCK_SH) })
	time.Sleep(2 * time.Second)
	return cluster, c, holders, calls
}

func TestPeerThatIsKilledWhileALockDropsPagesRestarts(t *testing.T) {
	cluster, c, holders, calls := startBlockedLock(t)
	if !assert.NoError(t, cluster.Cluster.Kill(t.Context(), cluster.GetNode("peer1"))) {
		_ = unix.Unmount(c.A, unix.MNT_FORCE) // ends the calls, and then fails with EBUSY
	}
	calls.Wait()
	cluster.Resume(holders...)
	c.AssertFailure(`ls $A`, 2, "not connected")
	cluster.Restart("peer1")
	assert.Equal(t, "newer", readFile(t, c.A+"/f"))
}

func TestOpenFilesAndPinnedTreesNeedNoMajority(t *testing.T) {
	cluster, c := startCluster(t, testcluster.Options{})
	c.MustRun(`mkdir -p local/d; head -c 3000000 /dev/urandom >local/d/f; ln -s d/f local/link; cp -a local $B/shot`)
	file := openFile(t, c.A+"/shot/d/f", os.O_RDONLY)
	c.MustRun(`pumalo mount --at now pinned`)
	defer c.MustRun(`pumalo unmount pinned`)
	status, err := cluster.Connect("peer1").GetStatus(t.Context())
	require.NoError(t, err)
	for _, member := range status.Ring.Members {
		if member.Name != status.Ring.Leader {
			cluster.Kill(member.Name)
		}
	}
	c.AssertFailure(`mkdir $A/new`, 1, "Input/output error")
	cluster.Restart(status.Ring.Leader) // It is then no standby.
	c.AssertFailure(`while stat $A/shot/d/f; do sleep 0.1; done; cat $A/shot/d/f`, 1, "Input/output error")
	assert.True(t, readFile(t, c.Directory+"/local/d/f") == readDescriptor(t, file), "content of the open file")
	c.MustRun(`diff -r local pinned/shot; cd $A/.pumalo/at/last-known; diff -r ~/local shot`)
}

func TestCtrlCEndsAWaitingCall(t *testing.T) {
	cluster, c := startCluster(t, configurePeers(func(config *node.PeerConfig) { config.Timeout = node.Duration(10 * testcluster.Timeout) }))
	c.MustRun(`echo text >$B/f; mkdir $A/d`)
	cluster.Pause("ring1", "ring2", "ring3")
	c.AssertOutput(`for command in "cat $A/f" "mkdir $A/d/e" "chmod 700 $A/d"; do
		(timeout -s INT 0.5 env --default-signal $command || echo $?) & done; wait`, "124\n124\n124")
	cluster.Resume("ring1", "ring2", "ring3")
	c.AssertOutput(`until mkdir -p $A/d/e; do sleep 0.1; done; cat $A/f`, "text")
}

func TestFailuresAreLoggedAtALimitedRate(t *testing.T) {
	cluster, c := startCluster(t, configurePeers(func(config *node.PeerConfig) { config.Timeout = node.Duration(2 * time.Second) }))
	cluster.Kill("ring1", "ring2", "ring3")
	testcluster.WaitUntil(t, func() error {
		for range 100 {
			_, _ = os.Stat(c.A + "/missing")
		}
		if failureCount := cluster.GetMetrics("peer1")["pumalo_mount_failures_total"]; failureCount < 500 {
			return fmt.Errorf("only %g calls have failed", failureCount)
		}
		return nil
	})
	assert.Less(t, strings.Count(readFile(t, cluster.GetNode("peer1").LogPath), "a call on the mount failed"), 50)
}

// The log's unsynced frames go with its failed save, while the index of the remaining connections still names them.
func TestSQLiteInWALModeStaysConsistentAfterAFailedSave(t *testing.T) {
	runWithSteps(t, testcluster.Options{}, `
connect = "c = sqlite3.connect(A + '/d/db', isolation_level=None, timeout=0); c.execute('PRAGMA synchronous=NORMAL')"
check = """rows = c.execute('PRAGMA integrity_check').fetchall() + c.execute('SELECT count(*), count(DISTINCT n) FROM t').fetchall()
assert rows == [('ok',), (20, 1)], rows"""
update, checkpoint = "c.execute('UPDATE t SET n = n + 1, b = randomblob(3000)')", "c.execute('PRAGMA wal_checkpoint')"
io_error, busy = "OperationalError('disk I/O error')", "OperationalError('database is locked')"
os.mkdir(A + "/d")
first = Process().run(connect).run("c.executescript('PRAGMA journal_mode=WAL; CREATE TABLE t(n, b)')")
first.run("c.executemany('INSERT INTO t VALUES (0, 0)', [()] * 20)").run(update).run(checkpoint)
second = Process().run(connect).run(check)
first.run(update)
subprocess.check_output(["pumalo", "quota", "set", A + "/d", "1K"])
first.run(checkpoint, io_error)
subprocess.check_output(["pumalo", "quota", "remove", A + "/d"])

third = Process().run(connect, busy)
second.run(check).run(update, io_error)
for process in first, second, third: process.run("c.close()")
third.run(connect).run(check).run(update).run("c.close()")
Process().run(connect.replace("A + ", "B + ")).run(check)`, nil)
}
