package ringclient

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
)

const (
	// slowCallDelay is how long a call waits for the leader before the client looks for a newer one.
	slowCallDelay = 200 * time.Millisecond
	// maxSilence is how long a leader whose calls are all slow may answer none before that.
	maxSilence = time.Second

	maxRetryDelay = 100 * time.Millisecond
)

var errClientClosed = errkind.Unavailable.Errorf("the ring client is closed")

// leader is one member during one term as the leader, or while it is a standby.
type leader struct {
	address        string
	memberID, term uint64
	isStandby      bool

	lifetime    context.Context // ends, and with it every call, when another leader is found or an outage begins
	endLifetime context.CancelFunc
	isSuspected atomic.Bool // a call failed, and no probe has confirmed the leader since

	// Of the calls that succeeded: when the last one did, and their smoothed duration.
	lastAnswerTime atomic.Pointer[time.Time]
	latency        atomic.Int64
}

func (l *leader) recordAnswer(startTime time.Time) {
	now, latency := time.Now(), l.latency.Load()
	l.lastAnswerTime.Store(&now)
	l.latency.Store(latency + (int64(now.Sub(startTime))-latency)/8)
}

// isMakingProgress reports whether a call has succeeded recently, so that the slow ones need no search for another leader.
func (l *leader) isMakingProgress() bool {
	lastTime := l.lastAnswerTime.Load()
	return lastTime != nil && time.Since(*lastTime) < min(max(slowCallDelay, 2*time.Duration(l.latency.Load())), maxSilence)
}

func (c *Client) newLeader(address string, header *ringpb.Header) *leader {
	found := &leader{address: address, memberID: header.MemberId, term: header.Term, isStandby: !header.IsLeader}
	found.lifetime, found.endLifetime = context.WithCancel(c.lifetime)
	return found
}

func (c *Client) waitForLeader(ctx context.Context, acceptsStandby bool) (*leader, error) {
	if found := c.discovery.getTrustedLeader(); found != nil {
		return found, nil
	}
	for {
		result := c.searchLeader()
		switch {
		case result.leader != nil:
			return result.leader, nil
		case result.standby != nil && acceptsStandby:
			return result.standby, nil
		case result.outage != nil && (result.standby != nil || result.isTimeout):
			return nil, result.outage
		}
		select {
		case <-result.changed:
		case <-ctx.Done():
			return nil, newContextError(ctx.Err(), cmp.Or(result.outage, errors.New("no member answers as the leader")))
		case <-c.lifetime.Done():
			return nil, errClientClosed
		}
	}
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
// It waits through an outage without a standby for Config.OutageTimeout.
func (c *Client) callLeader(ctx context.Context, attempt func(context.Context, *leader) error) error {
	return c.callMember(ctx, false, attempt)
}

// callMember is callLeader, except that with acceptsStandby the target can be a standby.
func (c *Client) callMember(ctx context.Context, acceptsStandby bool, attempt func(context.Context, *leader) error) error {
	for delay := time.Duration(0); ; delay = min(2*delay+time.Millisecond, maxRetryDelay) {
		target, err := c.waitForLeader(ctx, acceptsStandby)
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
	startTime := time.Now()
	err := attempt(ctx, target)
	if err == nil {
		target.recordAnswer(startTime)
	}
	if !watchdog.Stop() {
		c.addSlowCalls(-1)
	}
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		// Callers whose timeouts are short would otherwise never notice a silent leader.
		target.isSuspected.Store(true)
		c.searchLeader()
	}
	return err
}
