package replication_test

import (
	"flag"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/replication"
)

var (
	isFullScale = flag.Bool("full-scale", false, "run the churn, growth and hot spot tests with hundreds of peers and 4,096 buckets")
	churnRate   = flag.Float64("churn-rate", 1, "fraction of the peers that TestChurnReplacesEveryPeer replaces each hour")
)

// selectScale returns the value for a default run or for one with -full-scale.
func selectScale(small, full int) int {
	if *isFullScale {
		return full
	}
	return small
}

func useScaledBucketBits(_ int, config *peerConfig) {
	config.Replication.BucketBits = selectScale(9, replication.DefaultBucketBits)
}

// requireBalanced checks the spread of buckets over peers, and the number of member sets.
func requireBalanced(t *testing.T, c *cluster) {
	t.Helper()
	status := getStatus(t, c)
	var counts []int
	for _, peer := range status.Peers {
		counts = append(counts, peer.BucketCount)
	}
	mean := float64(replication.CopyCount*status.BucketCount) / float64(len(counts))
	least, most := float64(slices.Min(counts))/mean, float64(slices.Max(counts))/mean
	t.Logf("%d peers hold %.2f to %.2f times the mean, in %d copysets", len(counts), least, most, status.CopysetCount)
	require.Less(t, most, 2.0)
	require.Less(t, status.CopysetCount, 3*len(counts))
}

func TestNewClusterIsBalanced(t *testing.T) {
	runCluster(t, options{PeerCount: selectScale(40, 600), Configure: useScaledBucketBits}, func(t *testing.T, c *cluster) {
		time.Sleep(time.Minute)
		requireBalanced(t, c)
	})
}

func TestGrowthFromThreePeersRebalances(t *testing.T) {
	runCluster(t, options{PeerCount: 3, Configure: useScaledBucketBits}, func(t *testing.T, c *cluster) {
		const blockSize = 1000
		hashes := uploadBlocks(t, c.Peers[0], selectScale(4000, 60_000), blockSize)
		for len(c.Peers) < selectScale(30, 100) {
			c.AddPeer()
		}
		for range 60 {
			time.Sleep(10 * time.Second)
			fewest, _ := getCopyCountRange(c, hashes)
			require.GreaterOrEqual(t, fewest, 3)
			requireReadable(t, selectRandom(c.Peers, 1)[0], selectRandom(hashes, 20))
		}
		waitUntilSettled(t, c, time.Minute, hashes)
		requireBalanced(t, c)
		copiedBytes := sumMetric(t, "pulled_bytes_total", c.Peers...) + sumMetric(t, "handed_over_bytes_total", c.Peers...)
		t.Logf("each stored byte was copied %.2f times", copiedBytes/float64(replication.CopyCount*len(hashes)*blockSize))
	})
}

func selectRandom[T any](items []T, count int) []T {
	selected := make([]T, count)
	for index := range selected {
		selected[index] = items[rand.IntN(len(items))]
	}
	return selected
}

// TestChurnReplacesEveryPeer checks T14. Peers fail for good, and empty ones join, while others read and write.
func TestChurnReplacesEveryPeer(t *testing.T) {
	peerCount := selectScale(24, 200)
	runCluster(t, options{PeerCount: peerCount, Configure: useScaledBucketBits}, func(t *testing.T, c *cluster) {
		const blockSize, stepInterval = 16 << 10, 6 * time.Second
		time.Sleep(3 * time.Minute)
		hashes := uploadBlocks(t, c.Peers[1], 50*peerCount, blockSize)
		waitUntilSettled(t, c, time.Minute, hashes)
		getCopiedBytes := func() float64 {
			return sumMetric(t, "pulled_bytes_total", c.Peers...) + sumMetric(t, "handed_over_bytes_total", c.Peers...)
		}
		initialCopiedBytes, victims := getCopiedBytes(), rand.Perm(peerCount)
		failureInterval := time.Duration(float64(time.Hour) / *churnRate / float64(peerCount))
		deficitStartTimes := map[id.Hash]time.Time{}
		var lostBytes int64
		var longestDeficit time.Duration
		// It runs just before and just after each failure, so that it sees where each deficit begins.
		trackDeficits := func() {
			copyCounts := countCopies(c)
			for _, hash := range hashes {
				if copyCounts[hash] == 0 {
					t.Fatalf("block %s is lost", hash)
				}
				if startTime, isKnown := deficitStartTimes[hash]; isKnown {
					longestDeficit = max(longestDeficit, time.Since(startTime))
					if copyCounts[hash] >= 3 {
						delete(deficitStartTimes, hash)
					}
				} else if copyCounts[hash] < 3 {
					deficitStartTimes[hash] = time.Now()
				}
			}
			require.Less(t, longestDeficit, 2*time.Minute)
		}
		for nextFailureTime := time.Now(); len(victims) > 0 || len(deficitStartTimes) > 0; time.Sleep(stepInterval) {
			trackDeficits()
			if len(victims) > 0 && !time.Now().Before(nextFailureTime) {
				lostBytes += c.Peers[victims[0]].Store.GetUsage().LiveBytes
				c.Peers[victims[0]].Kill()
				trackDeficits()
				c.AddPeer()
				victims, nextFailureTime = victims[1:], nextFailureTime.Add(failureInterval)
			}
			clients := selectRandom(c.ListRunning()[:8], 2)
			hashes = append(hashes, uploadBlocks(t, clients[0], 2, 1000)...)
			requireReadable(t, clients[1], append(selectRandom(hashes, 10), hashes[len(hashes)-1]))
		}
		requireReadable(t, c.AddPeer(), hashes)
		trafficRatio := (getCopiedBytes() - initialCopiedBytes) / float64(lostBytes)
		t.Logf("three copies again within %s; repair and rebalancing copied %.2f times the lost bytes; %.0f multicasts",
			longestDeficit.Round(time.Second), trafficRatio, sumMetric(t, "searches_total", c.Peers...))
		require.Less(t, trafficRatio, 1.5)
		requireBalanced(t, c)
	})
}
