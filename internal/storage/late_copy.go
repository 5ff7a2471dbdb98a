package storage

import (
	"context"
	"time"
)

const (
	// LateCopyTimeout is how long a durable block is still sent to slow always-on peers.
	LateCopyTimeout = 10 * time.Second
	// reservedCallTime is the part of a call's timeout that no wait for late copies may use.
	reservedCallTime = 20 * time.Second
)

// WithLateCopyDeadline limits a call's wait for late copies. The limit follows from the deadline of ctx, so the waits of
// one call do not add up, nor those of the earlier calls behind which it has queued.
func WithLateCopyDeadline(ctx context.Context) (context.Context, context.CancelFunc) {
	timeout := LateCopyTimeout
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = min(timeout, time.Until(deadline)-reservedCallTime)
	}
	return context.WithTimeout(ctx, timeout)
}
