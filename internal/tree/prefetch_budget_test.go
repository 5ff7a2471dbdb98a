package tree

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/id"
)

// countPrefetches simulates missCount misses, each of which offers a window of which usedCount items are then used.
func countPrefetches(budget *prefetchBudget, missCount, usedCount int) (prefetchCount int) {
	for range missCount {
		var prefetched []fixedKey
		for range prefetchWindow {
			if key := (fixedKey{identity: id.NewIdentity()}); budget.trySpend(key) {
				prefetched = append(prefetched, key)
			}
		}
		for _, key := range prefetched[:min(usedCount, len(prefetched))] {
			budget.recordUse(key)
		}
		prefetchCount += len(prefetched)
	}
	return prefetchCount
}

func TestPrefetchingStopsWhileUselessAndResumesLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := &prefetchBudget{capacity: rootBudgetCapacity}
		require.Equal(t, 1000*prefetchWindow, countPrefetches(budget, 1000, prefetchWindow/tokensPerUse))
		budget = &prefetchBudget{capacity: rootBudgetCapacity}
		require.Equal(t, rootBudgetCapacity, countPrefetches(budget, 8000, 0))
		time.Sleep(refillTime / 4)
		require.Equal(t, rootBudgetCapacity/4, countPrefetches(budget, 8000, 0))
	})
}
