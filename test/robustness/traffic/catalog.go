package traffic

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

// catalog passes items from the workloads that need a ring majority to those that must continue without one.
type catalog[Item any] struct {
	mu      sync.Mutex
	entries []catalogEntry[Item]
}

type catalogEntry[Item any] struct {
	item       Item
	expiryTime time.Duration
}

func (c *catalog[Item]) addItem(item Item, expiryTime time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.entries = append(c.entries, catalogEntry[Item]{item, expiryTime})
}

// drawItem removes the items that have expired at now, and returns them and a random one of the others, or nil.
func (c *catalog[Item]) drawItem(now time.Duration) (drawn *Item, expired []Item) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.entries = slices.DeleteFunc(c.entries, func(entry catalogEntry[Item]) bool {
		if entry.expiryTime <= now {
			expired = append(expired, entry.item)
		}
		return entry.expiryTime <= now
	})
	if len(c.entries) > 0 {
		drawn = new(c.entries[rand.N(len(c.entries))].item)
	}
	return drawn, expired
}
