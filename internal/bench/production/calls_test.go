package production

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSaveThatTimedOutDelaysTheNextAndTheExit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorkstation(new(newTestConfig(Overwrites)), "host", "", 0)
		writer, start, callCount := caller{writes: &w.writes}, time.Now(), 0
		save := func(context.Context) error {
			callCount++
			time.Sleep(time.Minute)
			return nil
		}
		require.ErrorIs(t, writer.call(t.Context(), start.Add(time.Second), save), errTimedOut)
		require.ErrorIs(t, writer.call(t.Context(), start.Add(2*time.Second), save), errTimedOut)
		require.Equal(t, 2*time.Second, time.Since(start))

		interrupted, cancel := context.WithCancel(t.Context())
		cancel()
		w.Timeout = time.Second
		require.ErrorIs(t, w.waitForWrites(interrupted), errTimedOut)
		w.Timeout = time.Hour
		require.NoError(t, w.waitForWrites(interrupted))
		require.Equal(t, time.Minute, time.Since(start))
		require.Equal(t, 1, callCount)
	})
}

func TestScheduleIsAnOpenLoopWithABurst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSchedule(time.Now(), 1, 4*time.Second)
		s.burstRate, s.burstSeconds = 2, 2
		var dueSeconds []float64
		for index := 0.0; ; index++ {
			dueTime, isDue := s.waitForOperation(t.Context(), index)
			if !isDue {
				break
			}
			require.False(t, time.Now().Before(dueTime))
			dueSeconds = append(dueSeconds, dueTime.Sub(s.start).Seconds())
			time.Sleep(time.Duration(index) * time.Second) // Slow operations move no later start.
		}
		require.Equal(t, []float64{0, 0.5, 1, 1.5, 2, 3}, dueSeconds)
	})
}

func TestStoppedScheduleKeepsItsBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSchedule(time.Now(), 1, time.Hour)
		time.AfterFunc(2500*time.Millisecond, s.stop)
		_, isDue := s.waitForOperation(t.Context(), 100)
		require.False(t, isDue)
		require.Equal(t, 2500*time.Millisecond, time.Since(s.start))
		_, isDue = s.waitForOperation(t.Context(), 2)
		require.True(t, isDue)
	})
}
