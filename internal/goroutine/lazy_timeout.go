package goroutine

import (
	"context"
	"sync"
	"time"
)

// WithLazyTimeout is context.WithTimeout for a call that rarely waits. It starts its timer, and calls parent.Done, only
// when its own Done or Value is called. On a mount, parent.Done starts another FUSE reader.
func WithLazyTimeout(parent context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	c := &lazyContext{parent: parent, deadline: time.Now().Add(timeout)}
	if deadline, hasDeadline := parent.Deadline(); hasDeadline && deadline.Before(c.deadline) {
		c.deadline = deadline
	}
	return c, c.cancel
}

type lazyContext struct {
	parent   context.Context
	deadline time.Time

	mu            sync.Mutex
	derived       context.Context
	cancelDerived context.CancelFunc
	isCanceled    bool
}

func (c *lazyContext) Deadline() (time.Time, bool) { return c.deadline, true }

func (c *lazyContext) Done() <-chan struct{} { return c.derive().Done() }

func (c *lazyContext) Value(key any) any { return c.derive().Value(key) }

func (c *lazyContext) Err() error {
	c.mu.Lock()
	isUnused := c.derived == nil && !c.isCanceled
	c.mu.Unlock()
	if isUnused && time.Until(c.deadline) > 0 && c.parent.Err() == nil {
		return nil
	}
	return c.derive().Err()
}

func (c *lazyContext) derive() context.Context {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.derived == nil {
		if c.derived, c.cancelDerived = context.WithDeadline(c.parent, c.deadline); c.isCanceled {
			c.cancelDerived()
		}
	}
	return c.derived
}

func (c *lazyContext) cancel() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.isCanceled = true; c.derived != nil {
		c.cancelDerived()
	}
}
