package mount

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/pumalo/pumalo/internal/ring/lease"
)

const (
	tickInterval = 250 * time.Millisecond
	// entryLifetimeTicks is how long the daemon assumes that a cached entry can still lead to a request. The excess over
	// the entry's timeout covers the delays of sending the reply and of that request.
	entryLifetimeTicks = 6
	// maxTickDuration is exceeded only if the daemon was paused or the machine was suspended. A suspend that is shorter
	// outlasts no lease.
	maxTickDuration = tickInterval + lease.Duration/2
)

// runningClock counts the time during which the daemon was running. A pause or suspend of any length advances it by
// one tick.
type runningClock struct {
	// beforeTick is called without mu.
	beforeTick func()

	mu   sync.Mutex
	tick uint64
	// stopTick is where the clock stops, so that an idle mount has no timer.
	stopTick     uint64
	tickBootTime time.Duration
	// pauseExpiryTick is when the entries that were cached before the last pause have expired.
	pauseExpiryTick uint64
	// pauseBootTime is the boot time after which wasPaused is true, or zero for never. It changes under mu.
	pauseBootTime atomic.Int64
}

func (c *runningClock) updatePauseTimeLocked() {
	switch {
	case c.tick < c.pauseExpiryTick:
		c.pauseBootTime.Store(-1)
	case c.tick < c.stopTick:
		c.pauseBootTime.Store(int64(c.tickBootTime + maxTickDuration))
	default:
		c.pauseBootTime.Store(0)
	}
}

// scheduleExpiry returns the tick from which an entry that is cached now can no longer be in use.
func (c *runningClock) scheduleExpiry() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.tick == c.stopTick {
		c.tickBootTime = lease.ReadBootTime()
		time.AfterFunc(tickInterval, c.advance)
	}
	c.stopTick = c.tick + entryLifetimeTicks
	c.updatePauseTimeLocked()
	return c.stopTick
}

func (c *runningClock) advance() {
	c.beforeTick()
	c.mu.Lock()
	defer c.mu.Unlock()
	now := lease.ReadBootTime()
	if now-c.tickBootTime > maxTickDuration {
		c.pauseExpiryTick = c.stopTick
	}
	c.tickBootTime = now
	if c.tick++; c.tick < c.stopTick {
		time.AfterFunc(tickInterval, c.advance)
	}
	c.updatePauseTimeLocked()
}

func (c *runningClock) getTick() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.tick
}

// wasPaused reports whether an entry that was cached before a pause or suspend can still be in use.
func (c *runningClock) wasPaused() bool {
	pauseBootTime := time.Duration(c.pauseBootTime.Load())
	return pauseBootTime != 0 && lease.ReadBootTime() > pauseBootTime
}
