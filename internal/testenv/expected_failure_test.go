package testenv

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestExpectFailureSkipsUnlessTheCheckPasses(t *testing.T) {
	unblocked := make(chan struct{})
	defer close(unblocked)
	for name, c := range map[string]struct {
		timeout   time.Duration
		check     func(context.Context) error
		isSkipped bool
	}{
		"pass":    {time.Hour, func(context.Context) error { return nil }, false},
		"failure": {time.Hour, func(context.Context) error { return errors.New("wrong result") }, true},
		"hang":    {time.Millisecond, func(context.Context) error { <-unblocked; return nil }, true},
	} {
		var subtest *testing.T
		t.Run(name, func(t *testing.T) {
			subtest = t
			ExpectFailure(t, "example", c.timeout, c.check)
		})
		require.Equal(t, c.isSkipped, subtest.Skipped(), name)
	}
}
