package boundedcache

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNilValueIsPresentUntilItIsInvalidated(t *testing.T) {
	cache := New[[2]int, []string](8)
	cache.Set([2]int{1, 2}, nil)
	_, isPresent := cache.GetIfPresent([2]int{1, 2})
	require.True(t, isPresent)
	cache.Set([2]int{1, 2}, []string{"a"})
	value, wasPresent := cache.Invalidate([2]int{1, 2})
	require.True(t, wasPresent)
	require.Equal(t, []string{"a"}, value)
	value, isPresent = cache.GetIfPresent([2]int{1, 2})
	require.False(t, isPresent)
	require.Nil(t, value)
}

func TestEntryCountIsBounded(t *testing.T) {
	const maxEntryCount, keyCount = 100, 10_000
	cache, presentCount := New[int, int](maxEntryCount), 0
	for key := range keyCount {
		cache.Set(key, -key)
	}
	for key := range keyCount {
		if value, isPresent := cache.GetIfPresent(key); isPresent {
			require.Equal(t, -key, value)
			presentCount++
		}
	}
	require.Equal(t, maxEntryCount, presentCount)
}
