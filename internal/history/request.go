package history

import (
	"context"
	"time"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
)

// Request is what the operations on a path share. They can take any time, and consist of steps of bounded work.
type Request struct {
	Credentials *namespace.Credentials
	Path        string
	// StepTimeout is how long each step waits through a failover.
	StepTimeout time.Duration
	// OldestIndex lets Log end with the version that the path had at that commit.
	OldestIndex id.CommitIndex
}

func (r Request) runStep(ctx context.Context, step func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, r.StepTimeout)
	defer cancel()
	return step(ctx)
}
