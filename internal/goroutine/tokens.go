package goroutine

import (
	"context"
	"time"

	"golang.org/x/time/rate"
)

// WaitForTokens takes count tokens, which may exceed the limiter's burst. It reports false if ctx ended.
func WaitForTokens(ctx context.Context, limiter *rate.Limiter, count int) bool {
	for ; count > 0; count -= limiter.Burst() {
		reservation := limiter.ReserveN(time.Now(), min(count, limiter.Burst()))
		if delay := reservation.Delay(); delay > 0 && !Sleep(ctx, delay) {
			reservation.Cancel()
			return false
		}
	}
	return ctx.Err() == nil
}
