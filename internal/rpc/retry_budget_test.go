package rpc

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func countAllowedRetries(budget *RetryBudget) (count int) {
	for budget.TryRetry() {
		count++
	}
	return count
}

func TestRetryBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var budget RetryBudget
		require.Equal(t, maxSavedRetries, countAllowedRetries(&budget))
		budget.RecordRequests(100)
		require.Equal(t, 5, countAllowedRetries(&budget))
		time.Sleep(time.Hour)
		require.False(t, budget.TryOptionalRetry())
		require.Equal(t, 1, countAllowedRetries(&budget), "time alone saves no burst")
		budget.RecordRequests(1 << 20)
		require.Equal(t, maxSavedRetries, countAllowedRetries(&budget))

		expensive := RetryBudget{Cost: 10}
		require.Equal(t, maxSavedRetries, countAllowedRetries(&expensive))
		expensive.RecordRequests(400)
		time.Sleep(9 * RetryRefillInterval)
		require.Equal(t, 2, countAllowedRetries(&expensive))
	})
}
