package churn

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/internal/node"
)

var absenceDuration = flag.Duration("absence-duration", 15*time.Second, "how long TestOnlyAlwaysOnPeersRemain counts copied bytes")

// failRandomPeers returns the survivors in random order.
func (r *trial) failRandomPeers(percent int) []string {
	victims := r.listOtherPeers(nil)[:getTrialPeerCount()*percent/100]
	r.failPeers(victims)
	return r.listOtherPeers(victims)
}

func TestThirtyPercentOfPeersFail(t *testing.T) {
	runTrials(t, keepDefaults, func(t *testing.T, r *trial) {
		survivors := r.failRandomPeers(30)
		r.dataset.requireReadable(t, r.Connect(survivors[0]))
		r.requireSavesSucceed(survivors[1], survivors[2])
	})
}

// TestHalfOfPeersFail requires every directory and small file in nine of ten trials. Any other read may fail, promptly.
func TestHalfOfPeersFail(t *testing.T) {
	const maxReadDuration = 10 * time.Second
	failedTrialCount := 0
	runTrials(t, keepDefaults, func(t *testing.T, r *trial) {
		survivors := r.failRandomPeers(50)
		report := newDatasetReader(t, r.Connect(survivors[0])).readPaths(r.dataset).readVersions(r.dataset.replacedVersions).waitForReport()
		t.Log(report)
		if len(report.smallFailures) > 0 {
			failedTrialCount++
		}
		assert.Less(t, report.longestDuration, maxReadDuration, "duration of the slowest read")
		if report.getFailureCount() > 0 {
			assert.NotEmpty(t, r.getStatus(survivors[1]).Problems, "problems in the status while files are unreadable")
		}
	})
	assert.LessOrEqual(t, failedTrialCount, *trialCount/10, "trials with an unreadable directory or small file")
}

// TestOnlyAlwaysOnPeersRemain switches 60% of the peers off, the writer included, as soon as a save is acknowledged.
// Then an always-on peer fails.
func TestOnlyAlwaysOnPeersRemain(t *testing.T) {
	absentCount := getTrialPeerCount() * 60 / 100
	configure := func(index int, config *node.PeerConfig) {
		config.AlwaysOn = new(index >= absentCount)
		if *peerCount == 0 {
			config.RepairGracePeriod = node.Duration(*absenceDuration / 5)
		}
	}
	runTrials(t, configure, func(t *testing.T, r *trial) {
		r.waitUntil("every bucket has two always-on holders", func() error {
			status := r.getStatus("peer1")
			if lackingCount := status.BucketsWithoutAlwaysOn + status.BucketsWithOneAlwaysOn; lackingCount+status.MovingBuckets > 0 {
				return fmt.Errorf("%d buckets have fewer, and %d are moving", lackingCount, status.MovingBuckets)
			}
			return nil
		})
		absent := r.listPeerNames()[:absentCount]
		survivors := r.listOtherPeers(absent)
		absentBytes := r.sumStoredBytes(absent)
		newest := generateDataset(r.random, "/newest", len(r.dataset.files)/10, 1<<20)
		newest.save(t, r.Connect("peer1"))
		r.failPeers(absent)
		failureTime, initialSizes := time.Now(), r.listStoreSizes(survivors)

		reader := r.Connect(survivors[0])
		newest.requireReadable(t, reader)
		r.dataset.requireReadable(t, reader)
		time.Sleep(*absenceDuration - time.Since(failureTime))
		// The growth of the stores counts every kind of copy, whichever mechanism made it. One that shrinks offsets nothing.
		var copiedBytes int64
		for index, size := range r.listStoreSizes(survivors) {
			copiedBytes += max(size-initialSizes[index], 0)
		}
		t.Logf("in %s the stores grew by %d bytes, %.1f%% of the %d absent bytes", *absenceDuration, copiedBytes, 100*float64(copiedBytes)/float64(absentBytes), absentBytes)
		assert.Less(t, copiedBytes, absentBytes/10, "copied bytes")
		added := r.requireSavesSucceed(survivors[1], survivors[2])

		r.failPeers(survivors[:1])
		reader = r.Connect(survivors[3])
		for _, saved := range []*dataset{added, newest, r.dataset} {
			saved.requireReadable(t, reader)
		}
	})
}

// listStoreSizes returns the bytes of whole copies and those of fragments for each peer.
func (r *trial) listStoreSizes(peerNames []string) (sizes []int64) {
	for _, name := range peerNames {
		storedBytes, err := r.Connect(name).GetStoredBytes(r.t.Context())
		require.NoError(r.t, err)
		sizes = append(sizes, storedBytes, int64(r.sumMetrics([]string{name}, "pumalo_archive_stored_bytes")))
	}
	return sizes
}

func (r *trial) sumStoredBytes(peerNames []string) (sum int64) {
	for _, size := range r.listStoreSizes(peerNames) {
		sum += size
	}
	return sum
}

func (r *trial) locateLargestFile(peerName string) []client.BlockLocation {
	largest := slices.MaxFunc(r.dataset.files, func(a, b *datasetFile) int { return a.size - b.size })
	_, blocks, err := r.Connect(peerName).Locate(r.t.Context(), largest.path)
	require.NoError(r.t, err)
	return blocks
}

// findHoldersOfLargeBlock leaves blocks in the cache of peer1.
func (r *trial) findHoldersOfLargeBlock() []string {
	blocks := r.locateLargestFile("peer1")
	holders := blocks[len(blocks)/2].Holders
	require.GreaterOrEqual(r.t, len(holders), 3)
	return holders
}
