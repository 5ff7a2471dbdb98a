package goroutine

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

type countingContext struct {
	context.Context
	doneCallCount int
}

func (c *countingContext) Done() <-chan struct{} {
	c.doneCallCount++
	return c.Context.Done()
}

func TestLazyTimeoutEndsLikeATimeoutWithoutUsingItsParentEarly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, isDerivedEarly := range []bool{false, true} {
			for cause, expected := range map[string]error{"timeout": context.DeadlineExceeded, "cancel": context.Canceled, "parent": context.Canceled} {
				cancelable, cancelParent := context.WithCancel(t.Context())
				parent := &countingContext{Context: cancelable}
				ctx, cancel := WithLazyTimeout(parent, time.Second)
				require.NoError(t, ctx.Err())
				require.Zero(t, parent.doneCallCount)
				if isDerivedEarly {
					ctx.Done()
				}
				map[string]func(){"timeout": func() { time.Sleep(time.Second) }, "cancel": cancel, "parent": cancelParent}[cause]()
				synctest.Wait()
				require.Equal(t, expected, ctx.Err(), cause)
				<-ctx.Done()
				cancel()
				cancelParent()
			}
		}
	})
}
