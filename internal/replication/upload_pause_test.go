package replication_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/replication/bucket"
	"github.com/pumalo/pumalo/internal/replication/replicationpb"
)

func TestSaveLeavesAPausedHolderSoonAfterOthersHaveResumed(t *testing.T) {
	const peerCount, pauseDuration, maxSaveDuration = 14, 2 * time.Second, 500 * time.Millisecond
	var isPaused [peerCount]atomic.Bool
	runCluster(t, options{PeerCount: peerCount, Configure: func(index int, config *peerConfig) {
		config.Replication.Transport = delayingTransport{config.Replication.Transport, replicationpb.StoreMethod, func([]byte) time.Duration {
			if isPaused[index].Load() {
				return pauseDuration
			}
			return 0
		}}
	}}, func(t *testing.T, c *cluster) {
		writer := prepareWriter(t, c)
		measureSlowestSave := func(pausedIndexes ...int) (slowest time.Duration) {
			pausedMemberCounts, layout := map[uint32]int{}, bucket.NewLayout(writer.Service.GetBucketBits())
			for _, index := range pausedIndexes {
				for _, held := range c.Peers[index].Service.ListHeldBuckets() {
					pausedMemberCounts[held.Bucket]++
				}
				isPaused[index].Store(true)
				defer isPaused[index].Store(false)
			}
			for range 50 {
				startTime := time.Now()
				// A copy is late only relative to a synced one, so a block whose members are all paused waits for a second.
				if hash := uploadBlocks(t, writer, 1, 1000)[0]; pausedMemberCounts[uint32(layout.GetBucket(hash))] < bucket.CopyCount {
					slowest = max(slowest, time.Since(startTime))
				}
			}
			return slowest
		}
		for _, pausedIndexes := range [][]int{{1, 2, 3, 4}, {5}, {6, 7, 8, 9}, {10}} {
			require.Less(t, measureSlowestSave(pausedIndexes...), maxSaveDuration, "on the fake clock, with the peers %v paused", pausedIndexes)
			time.Sleep(2 * pauseDuration)
		}
	})
}
