package lease

import (
	"context"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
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

// BeginCommit suspends the leases on what transaction changes, before it is sent. The caller then calls EndCommit.
func (c *Cache) BeginCommit(ctx context.Context, transaction *pointer.Transaction) {
	if c == nil {
		return
	}
	c.mutex.Lock()
	for _, swap := range transaction.Swaps {
		c.commitCounts[swap.Identity]++
		c.entries[swap.Identity].invalidateWatchers(c.clock)
	}
	for index := range transaction.EntryChanges {
		change := &transaction.EntryChanges[index]
		c.ownEntryChanges[change.Directory] = append(c.ownEntryChanges[change.Directory], change)
	}
	var holdExpiry time.Duration
	for _, directory := range transaction.UnlinkedDirectories {
		c.commitCounts[getNameKey(directory)]++
		holdExpiry = max(holdExpiry, c.endedHoldExpiry)
		if leased := c.entries[getNameKey(directory)]; leased != nil {
			holdExpiry = max(holdExpiry, leased.holdExpiry)
		}
	}
	c.mutex.Unlock()
	c.waitForOwnHolds(ctx, holdExpiry)
}

// EndCommit takes the result of committing transaction.
func (c *Cache) EndCommit(transaction *pointer.Transaction, commit pointer.Commit, err error) {
	if c == nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(transaction.Swaps) > 0 && errkind.Of(err) == errkind.OutcomeUnknown {
		c.abandonLeasesLocked() // The swaps may still be applied, without a revocation.
	}
	for _, directory := range transaction.UnlinkedDirectories {
		c.resumeLeaseLocked(getNameKey(directory))
	}
	for index := range transaction.EntryChanges {
		change := &transaction.EntryChanges[index]
		others := slices.DeleteFunc(c.ownEntryChanges[change.Directory], func(other *pointer.EntryChange) bool { return other == change })
		if c.ownEntryChanges[change.Directory] = others; len(others) == 0 {
			delete(c.ownEntryChanges, change.Directory)
		}
	}
	for _, swap := range transaction.Swaps {
		if leased := c.findPartsLocked(swap.Identity); err == nil && leased != nil {
			leased.firstIndex = max(leased.firstIndex, commit.Index)
		}
		c.resumeLeaseLocked(swap.Identity)
		c.cancelGrantsLocked(swap.Identity)
		if leased := c.entries[swap.Identity]; err == nil && leased != nil && commit.Index > leased.pointer.Index {
			leased.pointer = pointer.Pointer{Version: swap.New, Index: commit.Index, UnixNano: commit.Time.UnixNano()}
		}
	}
}

func (c *Cache) resumeLeaseLocked(key id.Identity) {
	if c.commitCounts[key]--; c.commitCounts[key] == 0 {
		delete(c.commitCounts, key)
	}
}
