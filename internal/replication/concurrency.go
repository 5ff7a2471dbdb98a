package replication

import (
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
)

// runForEachKey calls run for each entry of items in parallel, and waits.
func runForEachKey[K comparable, V any](items map[K]V, run func(K, V)) {
	var group sync.WaitGroup
	for key, value := range items {
		group.Go(func() { run(key, value) })
	}
	group.Wait()
}

func mapSlice[T, U any](items []T, convert func(T) U) []U {
	converted := make([]U, len(items))
	for index, item := range items {
		converted[index] = convert(item)
	}
	return converted
}

func filterSlice[T any](items []T, shouldKeep func(T) bool) []T {
	var kept []T
	for _, item := range items {
		if shouldKeep(item) {
			kept = append(kept, item)
		}
	}
	return kept
}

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
