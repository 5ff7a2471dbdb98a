package lease

import (
	"context"
	"time"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
)

// The kernel cannot safely be made to drop a directory's cached entry, so its peer would have to delay every call in the
// parent until an outdated one expires. To delay the mover instead, a peer holds the lease on the directory's name for
// as long as its kernel keeps the entry, and acknowledges a revocation only afterwards.
// Only a transaction that moves or removes the directory, or changes its owner, revokes that lease.

// MaxHold is the longest hold, and so the longest that one delays a transaction.
const MaxHold = renewalMargin

// KernelRequestKey is a context key. Any value marks a commit as the kernel's own request, whose effect the kernel
// applies to its cached entries, so that the commit need not wait for this peer's holds.
type KernelRequestKey struct{}

// getNameKey returns the key of the lease on a directory's name. No file has that identity.
func getNameKey(directory id.Identity) id.Identity {
	directory[len(directory)-1] ^= 0xff
	return directory
}

// HoldName returns a duration within which no move or removal of directory is acknowledged. If the name is not leased
// it returns zero, and requests the lease in the background, which is then held for the rest of MaxHold.
func (c *Cache) HoldName(directory id.Identity) time.Duration {
	key := getNameKey(directory)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	leased, now := c.entries[key], c.clock()
	if leased == nil && !c.requestedNames[key] {
		c.requestedNames[key] = true
		go c.requestName(key, now+MaxHold)
	}
	if leased == nil || now >= c.expiry || c.commitCounts[key] > 0 {
		return 0
	}
	leased.lastUse, leased.holdExpiry = now, min(now+MaxHold, c.expiry)
	c.sessionHoldExpiry = max(c.sessionHoldExpiry, leased.holdExpiry)
	return leased.holdExpiry - now
}

// PrefetchNames requests the leases on the names of directories in one read in the background, which saves HoldName a read
// for each. It holds none of them, so it delays no move.
func (c *Cache) PrefetchNames(directories []id.Identity) {
	var keys []id.Identity
	for _, directory := range directories {
		if key := getNameKey(directory); c.NeedsLease(key) {
			keys = append(keys, key)
		}
	}
	if len(keys) > 1 {
		go c.read(keys[:min(len(keys), ringpb.MaxQueryIdentities)])
	}
}

func (c *Cache) requestName(key id.Identity, holdExpiry time.Duration) {
	c.read([]id.Identity{key})
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.requestedNames, key)
	if leased := c.entries[key]; leased != nil {
		leased.holdExpiry = max(leased.holdExpiry, min(holdExpiry, c.expiry))
		c.sessionHoldExpiry = max(c.sessionHoldExpiry, leased.holdExpiry)
	}
}

// getAcknowledgedCountLocked returns the number of revocations that are applied and whose holds have ended.
func (c *Cache) getAcknowledgedCountLocked() uint64 {
	if c.clock() < c.revokedHoldExpiry {
		return 0
	}
	return c.appliedCount
}

// waitForOwnHolds delays a commit that the leader does not revoke from this peer.
func (c *Cache) waitForOwnHolds(ctx context.Context, holdExpiry time.Duration) {
	if holdExpiry > 0 && ctx.Value(KernelRequestKey{}) == nil {
		time.Sleep(holdExpiry - c.clock())
	}
}
