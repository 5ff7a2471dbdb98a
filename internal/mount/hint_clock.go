package mount

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// hintMargin is by how much a hint is shorter than its hold. The kernel rounds a timeout up by as much as 20 ms.
	hintMargin = 30 * time.Millisecond
	// hintLifetimeTicks is how long the daemon assumes that the kernel may use a hint. The excess over its hold covers
	// the delay of the reply, and of a request that the hint led to.
	hintLifetimeTicks = 6
	// renameLifetimeTicks is the same for the previous name of a directory that this mount has renamed. It is shorter,
	// because processes whose working directory is below it wait that long.
	renameLifetimeTicks = 2
	hintTickInterval    = 250 * time.Millisecond
)

// hintClock counts the time during which the daemon was running. A pause of any length advances it by one tick, so
// a request that was queued during the pause is still checked against the hints that it may have used.
type hintClock struct {
	tick atomic.Uint64

	mu sync.Mutex
	// lastExpiryTick is where the clock stops, so that an idle mount has no timer.
	lastExpiryTick uint64
}

// scheduleExpiry returns the tick from which a hint that is given now can no longer be in use.
func (c *hintClock) scheduleExpiry() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.tick.Load() == c.lastExpiryTick {
		time.AfterFunc(hintTickInterval, c.advance)
	}
	c.lastExpiryTick = c.tick.Load() + hintLifetimeTicks
	return c.lastExpiryTick
}

func (c *hintClock) advance() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.tick.Add(1) < c.lastExpiryTick {
		time.AfterFunc(hintTickInterval, c.advance)
	}
}
