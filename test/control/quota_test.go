package control_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/internal/testcluster"
	"github.com/pumalo/pumalo/internal/testshell"
)

const mebibyte = 1 << 20

type usage struct {
	Name          string
	TotalBytes    int64 `json:"total_bytes"`
	CurrentBytes  int64 `json:"current_bytes"`
	HistoryBytes  int64 `json:"history_bytes"`
	SnapshotBytes int64 `json:"snapshot_bytes"`
}

type diskUsage struct {
	usage
	Subdirectories, Users []usage
}

func sumPeerMetric(cluster *testcluster.Cluster, name string) (sum float64) {
	for _, peer := range cluster.GetPeers() {
		sum += cluster.GetMetrics(peer.Name)[name]
	}
	return sum
}

// quotaPrelude defines write_mebibytes COUNT, whose output has no zero byte, which a block would not store at its end.
const quotaPrelude = `write_mebibytes() { head -c $(($1 << 20)) /dev/urandom | tr '\0' x; }; `

func TestRunawayLoopStopsAtItsQuotaUntilPurge(t *testing.T) {
	cluster, sh := startCluster(t, testcluster.Options{Mounts: 2})
	sh.MustRun(`umask 0; mkdir -p $A/show/out $A/other; echo kept >$A/show/kept; pumalo quota set $A/show 20MiB`)
	user := sh.WithUser(testshell.OrdinaryUID)
	const runLoop = quotaPrelude + `for ((count = 0; count < 1000; count++)); do
			write_mebibytes 1 >next; cp next $B/show/out/cache 2>error || break; mv next saved; echo $count >$B/other/progress
		done; cmp saved $A/show/out/cache; echo $count; grep -om1 'Disk quota exceeded' error`
	saveCount := testshell.DecodeOutput[int64](user, runLoop+` >/dev/null`)
	assert.GreaterOrEqual(t, saveCount, int64(18))
	assert.Less(t, saveCount, int64(1000))
	t.Logf("the loop saved %d MiB under a quota of 20 MiB", saveCount)

	waitForOutput(t, sh, `pumalo quota list --json | grep used_bytes`, fmt.Sprint(`"used_bytes": `, saveCount*mebibyte+512))
	report := testshell.DecodeOutput[diskUsage](user, `pumalo du $B/show --json`)
	expected := usage{"out", saveCount * mebibyte, mebibyte, (saveCount - 1) * mebibyte, 0}
	assert.Equal(t, []usage{expected}, report.Subdirectories)
	expected.Name = "61001"
	assert.Equal(t, []usage{expected, {"root", 512, 512, 0, 0}}, report.Users)
	assert.Equal(t, report, testshell.DecodeOutput[diskUsage](sh, `pumalo du /show --json --recount`))

	sh.MustRun(`pumalo quota set /show 10MiB; echo moved >$A/other/moved`)
	for _, script := range []string{`/bin/echo x >kept`, `/bin/echo x >>kept`, `touch new`, `mkdir new`, `ln -s x new`, `mv ../other/moved .`} {
		sh.AssertFailure(`cd $A/show; `+script, 1, "Disk quota exceeded")
	}
	sh.AssertFailure(`echo x | pumalo put - /show/new`, 1, `"/show" uses`)
	_, err := cluster.Connect("peer3").Put(t.Context(), "/show/large", bytes.NewReader(bytes.Repeat([]byte("x"), 8*mebibyte)), client.PutOptions{})
	assert.ErrorIs(t, err, client.ErrQuotaExceeded)
	sh.AssertOutput(`cd $A/show; cat kept; chmod 600 kept; mv kept out/renamed; rm out/renamed; echo free >../other/free`, "kept")
	conflicts, err := cluster.Connect("peer3").ListConflicts(t.Context())
	require.NoError(t, err)
	require.Len(t, conflicts, 2)
	for index, path := range []string{"/show/kept", "/show/out/cache"} {
		conflict := conflicts[index]
		assert.Equal(t, []any{"quota", path}, []any{conflict.Reason, conflict.Path})
		assert.NotZero(t, conflict.VersionID)
	}
	sh.AssertOutput(`curl -s http://`+cluster.GetNode("peer3").MetricsAddress+`/metrics/cluster | grep '^pumalo_cluster_quota_limit'`,
		`pumalo_cluster_quota_limit_bytes{directory="/show"} 1.048576e+07`)
	assert.Positive(t, cluster.GetMetrics("peer2")["pumalo_policy_refusals_total"])

	sh.MustRun(purgeCommand + `/show/out/cache`)
	assert.Less(t, sumPeerMetric(cluster, "pumalo_blockstore_disk_bytes"), float64(3*mebibyte))
	user.MustRun(quotaPrelude + `write_mebibytes 8 >$B/show/out/cache`)

	// A directory with a quota is only emptied.
	sh.AssertFailure(`rm -r $A/show`, 1, "Operation not permitted")
	sh.AssertOutput(purgeCommand+`/show >/dev/null; ls -A $A/show; pumalo quota list | tail -1 | tr -s ' '; pumalo quota remove /show; rmdir $A/show; pumalo quota list --json`,
		"/show 0 B 10 MiB 0%\n[]")
}

func TestSaveThatAQuotaRefusesKeepsItsBytes(t *testing.T) {
	cluster, sh := startCluster(t, testcluster.Options{Mounts: 2})
	sh.MustRun(quotaPrelude + `write_mebibytes 1 >content; mkdir -p $A/show/full; cd $A/show; for name in write close append; do printf old >$name; done
		ln close append full; pumalo quota set /show 4MiB; pumalo quota set /show/full 1KiB`)
	// A write is checked against the quotas of the directory of its open, and the commit against those of every name.
	sh.WithVariable("SCRIPT", `
import errno, os
content = open("content", "rb").read()
def save(name, flags, *chunks):
    descriptor = os.open(os.environ["A"] + "/show/" + name, os.O_WRONLY | flags)
    try:
        for chunk in chunks: os.write(descriptor, chunk)
        os.fsync(descriptor)
    except OSError as error: print(errno.errorcode[error.errno])
    try: os.close(descriptor)
    except OSError: pass
save("close", os.O_TRUNC, content)
save("append", os.O_APPEND, content[:1000])
save("write", os.O_TRUNC, *[content] * 5)
save("new", os.O_CREAT | os.O_TRUNC, *[content] * 5)
`).AssertOutput(`python3 -c "$SCRIPT"; cd $B/show; cat write close append; test ! -e new`, "EDQUOT\nEDQUOT\nEDQUOT\nEDQUOT\noldoldold")

	expectedScripts := map[string]string{
		"/show/close": `cat content`, "/show/append": `printf old; head -c 1000 content`,
		"/show/write": `cat content content content`, "/show/new": `cat content content content`,
	}
	var conflicts []client.Conflict
	require.Eventually(t, func() bool { // A slow upload continues in the background.
		conflicts, _ = cluster.Connect("peer2").ListConflicts(t.Context())
		return len(conflicts) == len(expectedScripts)
	}, time.Minute, 100*time.Millisecond)
	for _, conflict := range conflicts {
		assert.Equal(t, "quota", conflict.Reason)
		require.NotZero(t, conflict.VersionID, conflict.Path)
		sh.MustRun(fmt.Sprintf(`cmp -n $((3 << 20)) $B/.pumalo/versions/%s <(%s)`, conflict.VersionID, expectedScripts[conflict.Path]))
	}
	assert.EqualValues(t, 3*512, testshell.DecodeOutput[diskUsage](sh, `pumalo du $B/show --json --recount`).TotalBytes)
}

func TestEndlessWritesStopBeforeTheyFillTheCluster(t *testing.T) {
	cluster, sh := startCluster(t, testcluster.Options{Mounts: 1})
	sh.MustRun(`mkdir -p $A/show/inner; pumalo quota set /show 100MiB; pumalo quota set /show/inner 4MiB; echo good >$A/show/inner/file`)
	sh.AssertFailure(`cat /dev/urandom >$A/show/inner/file`, 1, "Disk quota exceeded")
	sh.AssertFailure(`pumalo put - /show/inner/endless </dev/urandom`, 1, `"/show/inner" uses`)
	sh.AssertOutput(`echo small >$A/show/inner/small; cat $A/show/inner/file`, "good")
	sh.MustRun(`for attempt in $(seq 100); do cat /dev/urandom >$A/show/inner/file 2>/dev/null || true; done`)
	assert.Less(t, sumPeerMetric(cluster, "pumalo_blockstore_live_bytes"), float64(3*4*mebibyte*20), "a loop that ignores the error stops uploading")
	sh.MustRun(quotaPrelude + `write_mebibytes 5 >$A/show/outer`)
}

func TestQuotasSurviveTheLossOfEveryPeer(t *testing.T) {
	cluster, sh := startCluster(t, testcluster.Options{Mounts: 2})
	sh.MustRun(quotaPrelude + `mkdir -p $A/projects/show; write_mebibytes 3 >$A/projects/show/file; pumalo quota set /projects/show 4MiB; mv $A/projects $A/renamed`)
	cluster.Kill("peer1", "peer2", "peer3", "peer4")
	cluster.Restart("peer1", "peer2", "peer3", "peer4")
	sh.AssertFailure(quotaPrelude+`write_mebibytes 2 >more; cp more $B/renamed/show/file`, 1, "Disk quota exceeded")
	assert.EqualValues(t, 3*mebibyte, testshell.DecodeOutput[diskUsage](sh, `pumalo du $B/renamed --json`).TotalBytes)
	sh.AssertOutput(`pumalo quota list | tail -1 | tr -s ' '`, "/renamed/show 3.0 MiB 4.0 MiB 75%")

	sh.AssertFailure(`pumalo quota set /renamed ten`, 2, "is not a size")
	sh.AssertFailure(`pumalo quota set /renamed/show/file 1GB`, 1, "not a directory")
	sh.AssertFailure(`pumalo quota remove /renamed`, 5, "has no quota")
	sh.WithUser(testshell.OrdinaryUID).AssertFailure(`pumalo quota remove /renamed/show`, 1, "only root")
}
