package ring

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/ring/state"
)

func TestCommitTimeCoversAPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// The other members' samples have expired, or were sent before the pause and read after it.
		for _, medianUnixNano := range []int64{0, time.Now().UnixNano()} {
			clock := newCommitClock(state.Summary{UnixNano: time.Now().UnixNano()})
			time.Sleep(7 * time.Second)
			unixNano, elapsedNanoseconds := clock.advance(medianUnixNano, time.Now().UnixNano())
			require.Equal(t, time.Now().UnixNano(), unixNano)
			require.EqualValues(t, maxElapsedStep, elapsedNanoseconds)
		}
	})
}
