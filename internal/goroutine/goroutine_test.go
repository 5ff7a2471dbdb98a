package goroutine_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/goroutine"
)

func TestSleepEndsWithItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		start := time.Now()
		require.True(t, goroutine.Sleep(ctx, time.Second))
		require.Equal(t, time.Second, time.Since(start))
		require.False(t, goroutine.Sleep(ctx, time.Hour))
		require.Equal(t, time.Minute, time.Since(start))
		require.False(t, goroutine.Sleep(ctx, 0))
	})
}

func TestNotificationsMerge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		signal, start := goroutine.NewSignal(), time.Now()
		signal.Notify()
		signal.Notify()
		require.True(t, signal.Wait(t.Context()))
		require.True(t, signal.WaitWithTimeout(t.Context(), time.Second))
		require.Equal(t, time.Second, time.Since(start))
	})
}

func TestRunInParallelWaitsForTheSlowestCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		goroutine.RunInParallel(nil, time.Sleep)
		goroutine.RunInParallel([]time.Duration{2 * time.Second, 3 * time.Second, time.Second}, time.Sleep)
		require.Equal(t, 3*time.Second, time.Since(start))
	})
}
