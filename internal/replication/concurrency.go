package replication

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/pumalo/pumalo/internal/errkind"
)

// runInParallel calls run for each item and waits. The last item runs on the caller's goroutine.
func runInParallel[T any](items []T, run func(T)) {
	if len(items) == 0 {
		return
	}
	var group sync.WaitGroup
	for _, item := range items[:len(items)-1] {
		group.Go(func() { run(item) })
	}
	run(items[len(items)-1])
	group.Wait()
}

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

// signal wakes one loop. Notifications that arrive while the loop is busy merge into one.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// wait returns after a notification, and reports false if ctx ended.
func (s signal) wait(ctx context.Context) bool {
	select {
	case <-s:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// waitWithTimeout is wait that also returns after timeout.
func (s signal) waitWithTimeout(ctx context.Context, timeout time.Duration) bool {
	select {
	case <-s:
	case <-time.After(timeout):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// sleepFor reports false if ctx ended.
func sleepFor(ctx context.Context, duration time.Duration) bool {
	return signal(nil).waitWithTimeout(ctx, duration)
}

// waitForTokens takes count tokens, which may exceed the limiter's burst. It reports false if ctx ended.
func waitForTokens(ctx context.Context, limiter *rate.Limiter, count int) bool {
	for ; count > 0; count -= limiter.Burst() {
		reservation := limiter.ReserveN(time.Now(), min(count, limiter.Burst()))
		if delay := reservation.Delay(); delay > 0 && !sleepFor(ctx, delay) {
			reservation.Cancel()
			return false
		}
	}
	return ctx.Err() == nil
}

// addJitter returns between 75% and 125% of duration.
func addJitter(duration time.Duration) time.Duration { return duration*3/4 + rand.N(duration/2+1) }

// newContextError describes action, which the end of ctx interrupted.
func newContextError(ctx context.Context, action string) error {
	return errkind.Of(ctx.Err()).Errorf("%s: %w", action, ctx.Err())
}
