package replication_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pumalo/pumalo/internal/replication/replicationpb"
	"github.com/pumalo/pumalo/internal/testenv"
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
			for _, index := range pausedIndexes {
				isPaused[index].Store(true)
				defer isPaused[index].Store(false)
			}
			for range 50 {
				startTime := time.Now()
				uploadBlocks(t, writer, 1, 1000)
				slowest = max(slowest, time.Since(startTime))
			}
			return slowest
		}
		measureSlowestSave(1, 2, 3, 4)
		time.Sleep(2 * pauseDuration)
		slowest := measureSlowestSave(5)
		testenv.ExpectFailure(t, "saves-wait-for-paused-holders", time.Second, func(context.Context) error {
			if slowest > maxSaveDuration {
				return fmt.Errorf("the slowest save took %s on the fake clock, the limit is %s", slowest, maxSaveDuration)
			}
			return nil
		})
	})
}
