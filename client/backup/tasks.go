package backup

import (
	"context"
	"sync"
)

// taskGroup runs a bounded number of tasks. The first error cancels a context that several groups can share.
type taskGroup struct {
	ctx     context.Context
	cancel  context.CancelCauseFunc
	slots   chan struct{}
	running *sync.WaitGroup
}

func newTaskGroup(ctx context.Context, cancel context.CancelCauseFunc, limit int) taskGroup {
	return taskGroup{ctx: ctx, cancel: cancel, slots: make(chan struct{}, limit), running: new(sync.WaitGroup)}
}

// newSubgroup returns a group that shares the limit, and can be waited for separately.
func (g taskGroup) newSubgroup() taskGroup {
	g.running = new(sync.WaitGroup)
	return g
}

// startTask waits for a free slot, and fails once any task has.
func (g taskGroup) startTask(run func() error) error {
	select {
	case g.slots <- struct{}{}:
	case <-g.ctx.Done():
		return context.Cause(g.ctx)
	}
	g.running.Go(func() {
		defer func() { <-g.slots }()
		if err := run(); err != nil {
			g.cancel(err)
		}
	})
	return context.Cause(g.ctx)
}

// waitForTasks first fails the group with err, unless that is nil. It returns the first error.
func (g taskGroup) waitForTasks(err error) error {
	if err != nil {
		g.cancel(err)
	}
	g.running.Wait()
	return context.Cause(g.ctx)
}

// startCall runs call in the background, and returns the function that waits for its result.
func startCall[Result any](call func() (Result, error)) (wait func() (Result, error)) {
	wait = sync.OnceValues(call)
	go func() { _, _ = wait() }()
	return wait
}
