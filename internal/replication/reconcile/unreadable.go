package reconcile

import (
	"context"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/replication/replicas"
)

const (
	// The pause between two passes over the unreadable copies doubles up to the maximum while none is repaired.
	minUnreadableInterval, maxUnreadableInterval = 5 * time.Second, time.Minute
	maxUnreadablePerPass                         = 1024
)

// RunUnreadableRepair replaces this peer's unreadable copies until Lifetime ends. They are in the digests, so no
// reconciliation finds them.
func (c *Copier) RunUnreadableRepair() {
	for interval := minUnreadableInterval; goroutine.Sleep(c.Lifetime, interval); {
		entries := c.Store.ListUnreadable(maxUnreadablePerPass)
		hasProgress := len(entries) == 0
		for batch := range c.throttleBatches(c.Lifetime, entries) {
			for _, entry := range batch {
				hasProgress = c.repairUnreadable(entry.Hash) == nil || hasProgress
			}
		}
		if interval = min(2*interval, maxUnreadableInterval); hasProgress {
			interval = minUnreadableInterval
		}
	}
}

func (c *Copier) repairUnreadable(hash id.Hash) error {
	if err := c.Store.GetDiskFailure(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(c.Lifetime, replicas.StoreTimeout)
	defer cancel()
	blocks, err := c.Fetcher.FetchUncached(ctx, []id.Hash{hash}) // it tries the local copy first
	if err != nil {
		return err
	}
	if blocks[0] == nil {
		return errkind.Unavailable.Errorf("block %s is on no other reachable peer", hash)
	}
	return c.Store.RepairCopy(hash, blocks[0])
}
