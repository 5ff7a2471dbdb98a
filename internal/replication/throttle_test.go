package replication_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/replication"
	"github.com/pumalo/pumalo/internal/replication/throttle"
)

// startEndlessLoad makes peers count 40 MiB/s as foreground traffic until the test ends.
func startEndlessLoad(t *testing.T, peers ...*testPeer) {
	for _, peer := range peers {
		go func() {
			for goroutine.Sleep(t.Context(), 100*time.Millisecond) {
				peer.Service.GetThrottle().RecordForeground(4 << 20)
			}
		}()
	}
}

func TestRepairYieldsToEndlessLoadAndFinishes(t *testing.T) {
	const blockCount = 256
	const throttledDuration = blockCount * largeBlockSize * throttle.RateDivisor * time.Second / replication.DefaultRepairBytesPerSecond
	for name, testCase := range map[string]struct {
		firstBusyIndex, busyCount int
		lostCount                 int
		minDuration, maxDuration  time.Duration
	}{
		"idle":           {0, 0, 1, 0, throttledDuration / 8},
		"busy recipient": {3, 1, 1, throttledDuration * 3 / 4, throttledDuration * 5 / 4},
		"busy sources":   {0, 3, 1, throttledDuration * 3 / 8, throttledDuration * 5 / 4},
		"last copy":      {0, 4, 2, 0, throttledDuration / 8},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, options{PeerCount: 3}, func(t *testing.T, c *cluster) {
				uploadBlocks(t, c.Peers[0], blockCount, largeBlockSize)
				for _, lost := range c.Peers[1:][:testCase.lostCount] {
					lost.Kill()
				}
				recipient := c.AddPeer()
				startEndlessLoad(t, c.Peers[testCase.firstBusyIndex:][:testCase.busyCount]...)
				countBlocks := func() int64 { count, _ := recipient.Store.CountBlocks(); return count }
				waitUntil(t, 5*time.Minute, "the repair starts", func() bool { return countBlocks() > 0 })
				duration := waitUntil(t, time.Minute, "the repair ends", func() bool { return countBlocks() == blockCount })
				t.Logf("the repair took %s", duration)
				require.GreaterOrEqual(t, duration, testCase.minDuration)
				require.LessOrEqual(t, duration, testCase.maxDuration)
			})
		})
	}
}

func TestBulkReadThrottlesReaderAndHoldersUntilItEnds(t *testing.T) {
	runCluster(t, options{PeerCount: 3}, func(t *testing.T, c *cluster) {
		hashes, reader := uploadBlocks(t, c.Peers[0], 128, largeBlockSize), c.AddPeer()
		isThrottled := func(peer *testPeer) bool {
			startTime := time.Now()
			require.True(t, peer.Service.GetThrottle().WaitForBytes(t.Context(), largeBlockSize))
			return time.Since(startTime) > 0
		}
		requireReadable(t, reader, hashes[:4])
		require.False(t, isThrottled(reader))
		measureLoad(t, reader, hashes, 8)
		require.True(t, isThrottled(reader))
		require.True(t, slices.ContainsFunc(c.Peers[:3], isThrottled))
		time.Sleep(time.Second)
		require.False(t, isThrottled(reader))
	})
}
