package tree

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/id"
)

// countPrefetches simulates missCount misses, each of which offers a window of which usedCount items are then used.
func countPrefetches(budget *prefetchBudget, missCount, usedCount int) (prefetchCount int) {
	for range missCount {
		budget.recordMiss()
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

func TestPrefetchingStopsWhileUselessAndResumesWhenUseful(t *testing.T) {
	budget := &prefetchBudget{maxDebt: maxRootDebt}
	require.Equal(t, 1000*prefetchWindow, countPrefetches(budget, 1000, prefetchWindow/useRepayment))
	require.LessOrEqual(t, countPrefetches(budget, 8000, 0), maxRootDebt+1000)
	countPrefetches(budget, 12, prefetchWindow)
	require.Equal(t, prefetchWindow, countPrefetches(budget, 1, prefetchWindow))
}
