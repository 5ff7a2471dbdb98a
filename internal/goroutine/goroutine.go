// Package goroutine has the primitives with which background loops start, sleep and wake each other.
package goroutine

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"
)

// Sleep waits for duration or the end of ctx, and reports false if ctx has ended.
func Sleep(ctx context.Context, duration time.Duration) bool {
	return Signal(nil).WaitWithTimeout(ctx, duration)
}

// AddJitter returns between 75% and 125% of duration, so that nodes that start together do not stay synchronized.
func AddJitter(duration time.Duration) time.Duration { return duration*3/4 + rand.N(duration/2+1) }

// RunInParallel calls run for each item and waits for all calls. The last runs on the caller's goroutine, so a single
// item costs no context switch.
func RunInParallel[Item any](items []Item, run func(Item)) {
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
