package tree

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/id"
)

// countPrefetches simulates missCount misses, each of which offers a window of which usedCount items are then needed.
func countPrefetches(budget *prefetchBudget, taskID uint32, missCount, usedCount int) (hitCount, wastedCount int) {
	for range missCount {
		var keys [prefetchWindow]fixedKey
		for index := range keys {
			if keys[index].identity = id.NewIdentity(); budget.trySpend(taskID, keys[index]) {
				wastedCount++
			}
		}
		for index := range usedCount {
			if budget.recordUse(taskID, keys[index*prefetchWindow/usedCount], true) {
				hitCount, wastedCount = hitCount+1, wastedCount-1
			}
		}
	}
	return hitCount, wastedCount
}

func TestPrefetchingStopsWhileUselessAndResumesLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := newDirectoryBudget(lookupDirectoryCapacity)
		hitCount, wastedCount := countPrefetches(budget, 1, 1000, prefetchWindow/4)
		require.Equal(t, 1000*prefetchWindow, hitCount+wastedCount)
		_, wastedCount = countPrefetches(budget, 2, 8000, 0)
		require.Equal(t, lookupDirectoryCapacity, wastedCount)
		time.Sleep(bucketIdleTimeout / 2)
		_, wastedCount = countPrefetches(budget, 2, 8000, 0)
		require.Zero(t, wastedCount)
		time.Sleep(bucketIdleTimeout)
		_, wastedCount = countPrefetches(budget, 2, 8000, 0)
		require.Equal(t, lookupDirectoryCapacity, wastedCount)
	})
}

func TestTaskThatSkipsFilesWastesLittleAndDelaysNoOtherTask(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fileCount = 20000
		budget := newFileBudget()
		_, wastedCount := countPrefetches(budget, 1, fileCount/prefetchWindow, prefetchWindow/2)
		require.Less(t, wastedCount, fileCount/2/4)
		hitCount, _ := countPrefetches(budget, 2, fileCount/prefetchWindow, prefetchWindow)
		require.Equal(t, fileCount, hitCount)
		hitCount, _ = countPrefetches(budget, 1, fileCount/prefetchWindow, prefetchWindow)
		require.Greater(t, hitCount, fileCount*98/100, "the first task now needs every file")
	})
}
