package lease

import (
	"time"

	"github.com/pumalo/pumalo/internal/id"
)

// watchers has, by watcher ID, the functions that drop the copies of one pointer outside the Cache.
type watchers struct {
	invalidators map[uint64]func()
	// expiry is when the last copy ends by itself.
	expiry time.Duration
}

// WatchPointer lets the caller keep a copy of a leased pointer, such as attributes in the kernel, for the returned
// duration. That is zero unless identity is leased at version. If the pointer is about to change within the duration,
// invalidate runs first. It replaces the earlier function of watcherID, must return quickly, and must not use the Cache.
func (c *Cache) WatchPointer(identity id.Identity, version id.Version, watcherID uint64, invalidate func()) time.Duration {
	if c == nil {
		return 0
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	leased, now := c.entries[identity], c.clock()
	if leased == nil || leased.pointer.Version != version || now >= c.expiry || c.commitCounts[identity] > 0 {
		return 0
	}
	if leased.watchers == nil || leased.watchers.hasExpired(now) {
		leased.watchers = &watchers{invalidators: map[uint64]func(){}}
	}
	duration := min(MaxHold, c.expiry-now)
	leased.watchers.invalidators[watcherID], leased.watchers.expiry = invalidate, now+duration
	return duration
}

// hasExpired allows for a watcher that is late in dropping its copy.
func (w *watchers) hasExpired(now time.Duration) bool { return now > w.expiry+10*Duration }

// invalidateWatchers drops the copies of the pointer. e may be nil.
func (e *entry) invalidateWatchers(clock Clock) {
	if e == nil || e.watchers == nil {
		return
	}
	if !e.watchers.hasExpired(clock()) {
		for _, invalidate := range e.watchers.invalidators {
			invalidate()
		}
	}
	e.watchers = nil
}
