package filelock

import (
	"context"
	"errors"
	"time"

	"github.com/pumalo/pumalo/internal/goroutine"
)

const (
	// idleSessionLifetime is how long a session is still renewed after its last lock, so that the next needs no new one.
	idleSessionLifetime = time.Minute
	// retryInterval separates the attempts of background work during an outage.
	retryInterval = 500 * time.Millisecond
)

// acquireSession returns the current session, or a new one if that is lost.
func (c *Client) acquireSession(ctx context.Context) (*Session, error) {
	select {
	case c.sessionSemaphore <- struct{}{}:
		defer func() { <-c.sessionSemaphore }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	c.mu.Lock()
	session := c.session
	c.mu.Unlock()
	if session != nil && !session.IsLost() {
		return session, nil
	}
	session, err := createSession(ctx, c.ring)
	if err != nil {
		return nil, err
	}
	c.mu.Lock()
	c.session = session
	c.mu.Unlock()
	c.background.Go(func() { c.keepSession(session) })
	return session, nil
}

// keepSession renews session until it is lost or idle.
func (c *Client) keepSession(session *Session) {
	for delay := renewalInterval; goroutine.Sleep(c.lifetime, delay) && !c.dropIdleSession(session); {
		ctx, cancel := context.WithTimeout(c.lifetime, renewalInterval)
		err := session.renewLease(ctx)
		cancel()
		switch {
		case err == nil:
			delay = renewalInterval
		case errors.Is(err, ErrSessionLost):
			c.reportLoss()
			return
		case delay != retryInterval && c.lifetime.Err() == nil:
			c.logger.Warn("renewing the lock session failed", "error", err)
			delay = retryInterval
		}
	}
}

// dropIdleSession reports whether session is no longer needed. No later lock uses it then.
func (c *Client) dropIdleSession(session *Session) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	isIdle := len(c.files) == 0 && time.Since(c.lastUseTime) > idleSessionLifetime
	if isIdle && c.session == session {
		c.session = nil
	}
	return isIdle
}

// reportLoss makes every file drop the locks of a lost session and queue its waiters again.
func (c *Client) reportLoss() {
	c.logger.Warn("the lock session has expired, and its locks are lost")
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, file := range c.files {
		file.wakeup.Notify()
	}
}
