package replication

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
)

// waitForTokens takes count tokens, which may exceed the limiter's burst. It reports false if ctx ended.
func waitForTokens(ctx context.Context, limiter *rate.Limiter, count int) bool {
	for ; count > 0; count -= limiter.Burst() {
		reservation := limiter.ReserveN(time.Now(), min(count, limiter.Burst()))
		if delay := reservation.Delay(); delay > 0 && !goroutine.Sleep(ctx, delay) {
			reservation.Cancel()
			return false
		}
	}
	return ctx.Err() == nil
}

// newContextError describes action, which the end of ctx interrupted.
func newContextError(ctx context.Context, action string) error {
	return errkind.Of(ctx.Err()).Errorf("%s: %w", action, ctx.Err())
}
