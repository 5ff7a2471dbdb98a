package ringclient

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
)

const (
	// slowCallDelay is how long a call waits for the leader before the client looks for a newer one.
	slowCallDelay = 200 * time.Millisecond

	maxRetryDelay = 100 * time.Millisecond
)

var errClientClosed = errkind.Unavailable.Errorf("the ring client is closed")

// leader is one member during one term as the leader.
type leader struct {
	address        string
	memberID, term uint64

	lifetime    context.Context // ends, and with it every call, when another leader is found or an outage begins
	endLifetime context.CancelFunc
	isSuspected atomic.Bool // a call failed, and no probe has confirmed the leader since
}

func (c *Client) waitForLeader(ctx context.Context) (*leader, error) {
	found := c.discovery.getTrustedLeader()
	for found == nil {
		var changed <-chan struct{}
		var outage error
		if found, changed, outage = c.searchLeader(); found != nil {
			break
		}
		if outage != nil {
			return nil, outage
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil, newContextError(ctx.Err(), errors.New("no member answers as the leader"))
		case <-c.lifetime.Done():
			return nil, errClientClosed
		}
	}
	return found, nil
}

// newContextError reports that a call ended without effect because its context did. contextErr is nil if the client
// was closed.
func newContextError(contextErr, lastErr error) error {
	if contextErr == nil {
		return errClientClosed
	}
	return errkind.Of(contextErr).Errorf("the ring did not answer: %w (%w)", contextErr, lastErr)
}

func isRetryable(err error) bool {
	kind := errkind.Of(err)
	return kind == errkind.Unavailable || kind == errkind.OutcomeUnknown || kind == errkind.Overloaded || kind == errkind.Canceled
}

// callLeader repeats attempt, which must be idempotent, until it has a definite result, ctx ends or an outage is known.
func (c *Client) callLeader(ctx context.Context, attempt func(context.Context, *leader) error) error {
	for delay := time.Duration(0); ; delay = min(2*delay+time.Millisecond, maxRetryDelay) {
		target, err := c.waitForLeader(ctx)
		if err != nil {
			return err
		}
		if err = c.runAttempt(ctx, target, attempt); !isRetryable(err) {
			return err
		}
		if ctx.Err() == nil && !errors.Is(err, errkind.Overloaded) {
			target.isSuspected.Store(true)
		}
		if !c.sleep(ctx, delay) {
			return newContextError(ctx.Err(), err)
		}
		c.retries.Inc()
	}
}

func (c *Client) runAttempt(ctx context.Context, target *leader, attempt func(context.Context, *leader) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(target.lifetime, cancel)()
	watchdog := time.AfterFunc(slowCallDelay, func() { c.addSlowCalls(1) })
	err := attempt(ctx, target)
	if !watchdog.Stop() {
		c.addSlowCalls(-1)
	}
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		// Callers whose timeouts are short would otherwise never notice a silent leader.
		target.isSuspected.Store(true)
		c.searchLeader() //nolint:errcheck // only starts the search
	}
	return err
}
