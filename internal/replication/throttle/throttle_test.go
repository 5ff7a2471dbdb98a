package throttle

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/pumalo/pumalo/internal/goroutine"
)

const (
	repairBytesPerSecond = 48 << 20
	busyBytesPerSecond   = repairBytesPerSecond / RateDivisor
)

// measureDeferrable returns the bytes that eight senders, limited like the archive's, transfer during and between the loads
// of a peer that always serves others.
func measureDeferrable(t *testing.T, duration time.Duration, isLoading func(elapsed time.Duration) bool) (bytesDuringLoads, bytesBetweenLoads int) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), duration)
		defer cancel()
		throttle, limiter, startTime := New(repairBytesPerSecond), rate.NewLimiter(2*busyBytesPerSecond, chunkBytes), time.Now()
		recordTraffic := func() {
			if throttle.RecordForeground(busyBytes); isLoading(time.Since(startTime)) {
				throttle.RecordReceived(loadingBytes)
			}
		}
		recordTraffic()
		var senders sync.WaitGroup
		var mutex sync.Mutex
		for range 8 {
			senders.Go(func() {
				for throttle.WaitForDeferrableBytes(ctx, chunkBytes) && goroutine.WaitForTokens(ctx, limiter, chunkBytes) {
					mutex.Lock()
					if isLoading(time.Since(startTime)) {
						bytesDuringLoads += chunkBytes
					} else {
						bytesBetweenLoads += chunkBytes
					}
					mutex.Unlock()
				}
			})
		}
		for goroutine.Sleep(ctx, 100*time.Millisecond) {
			recordTraffic()
		}
		senders.Wait()
	})
	return bytesDuringLoads, bytesBetweenLoads
}

func TestDeferrableTransfersMoveBetweenLoadsAndKeepTheirRate(t *testing.T) {
	const seconds = 150
	during, between := measureDeferrable(t, seconds*time.Second, func(elapsed time.Duration) bool { return elapsed%(15*time.Second) < 5*time.Second })
	require.Less(t, during, between/50)
	require.InEpsilon(t, seconds*busyBytesPerSecond, during+between, 0.03)
}

func TestDeferrableTransfersResumeDuringEndlessLoad(t *testing.T) {
	isLoading := func(time.Duration) bool { return true }
	during, _ := measureDeferrable(t, MaxDeferral-time.Second, isLoading)
	require.Zero(t, during)
	during, _ = measureDeferrable(t, MaxDeferral+20*time.Second, isLoading)
	require.InEpsilon(t, 20*busyBytesPerSecond, during, 0.03)
}
