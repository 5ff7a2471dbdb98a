package lease

import (
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/pointer"
)

// The leader does not revoke the leases of the peer that makes a change. That saves the writer a round trip before
// the commit, and another for its next lookup.

// GetToken returns the token for a batch whose transactions pass through BeginCommit and EndCommit.
func (c *Cache) GetToken() uint64 {
	if c == nil {
		return 0
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.token
}

// BeginCommit suspends the leases on swaps, before they are sent. The caller then calls EndCommit.
func (c *Cache) BeginCommit(swaps []pointer.Swap) {
	if c == nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, swap := range swaps {
		c.commitCounts[swap.Identity]++
	}
}

// EndCommit takes the result of committing swaps.
func (c *Cache) EndCommit(swaps []pointer.Swap, commit pointer.Commit, err error) {
	if c == nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(swaps) > 0 && errkind.Of(err) == errkind.OutcomeUnknown {
		c.abandonLeasesLocked() // The swaps may still be applied, without a revocation.
	}
	for _, swap := range swaps {
		if c.commitCounts[swap.Identity]--; c.commitCounts[swap.Identity] == 0 {
			delete(c.commitCounts, swap.Identity)
		}
		c.cancelGrantsLocked(swap.Identity)
		if leased := c.entries[swap.Identity]; err == nil && leased != nil && commit.Index > leased.pointer.Index {
			leased.pointer = pointer.Pointer{Version: swap.New, Index: commit.Index, UnixNano: commit.Time.UnixNano()}
		}
	}
}
