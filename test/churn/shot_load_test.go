package churn

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/bench"
	"github.com/pumalo/pumalo/internal/bench/shotload"
	"github.com/pumalo/pumalo/internal/testcluster"
	"github.com/pumalo/pumalo/internal/testenv"
)

var loadDuration = flag.Duration("load-duration", 90*time.Second, "duration of the shot load")

const mountCount = 4

// TestShotLoadUnderChurn runs the main job, which checks every answer, while peers without a mount lose their disks.
func TestShotLoadUnderChurn(t *testing.T) {
	if *peerCount <= mountCount {
		testenv.SkipOptional(t, "the test takes minutes: go test ./test/churn -v -run ShotLoad -peers 1000 -failure-interval 3.6s")
	}
	c := testcluster.Start(t, testcluster.Options{Ring: 5, Peers: *peerCount, Mounts: mountCount})
	var mounts []bench.FileSystem
	for _, directory := range c.Mounts {
		mounts = append(mounts, bench.Mount(directory))
	}
	config := shotload.NewConfig()
	config.RequireAtomicSaves, config.KeepData = true, true
	config.Duration, config.LoadRate, config.ShotCount, config.LargeShotFileCount, config.MaxFileSize = *loadDuration, 5, 12, 0, 1<<20

	var report *bench.Report
	var runErr error
	done := make(chan struct{})
	go func() {
		defer close(done)
		report, runErr = shotload.Run(t.Context(), config, mounts)
	}()
	t.Cleanup(func() { <-done })
	t.Logf("replaced %d peers", replacePeersUntil(c, done))
	<-done
	require.NoError(t, runErr)
	require.NoError(t, report.WriteText(t.Output()))
	require.NoError(t, report.Err())

	testcluster.WaitUntil(t, func() error {
		if result := c.Run("peer1", "fsck"); result.ExitCode != 0 {
			return fmt.Errorf("fsck exited with code %d: %s%s", result.ExitCode, result.Stdout, result.Stderr)
		}
		return nil
	})
}

func replacePeersUntil(c *testcluster.Cluster, done <-chan struct{}) (replacedCount int) {
	ticks := time.Tick(*failureInterval)
	for _, index := range rand.Perm(*peerCount - mountCount) {
		select {
		case <-done:
			return replacedCount
		case <-ticks:
		}
		c.Wipe(fmt.Sprint("peer", mountCount+index+1))
		c.AddPeer()
		replacedCount++
	}
	return replacedCount
}
