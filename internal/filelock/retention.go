package filelock

import (
	"math"
	"slices"

	"github.com/pumalo/pumalo/internal/filelock/filelockpb"
	"github.com/pumalo/pumalo/internal/id"
)

// retainedOwner is the owner of retained locks. It never waits, so they are part of no deadlock.
const retainedOwner = math.MaxUint64

// RetainLocks keeps the bytes that the owner of lock holds exclusively in its range from other peers until release is called,
// whatever that owner unlocks meanwhile. Requests of this peer ignore them. Neither call waits for the ring.
func (c *Client) RetainLocks(identity id.Identity, lock Lock) (release func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	file := c.files[identity]
	if file == nil || file.session == nil {
		return func() {}
	}
	var retained lockList
	request := lock.encode(file.session.name)
	for _, held := range file.held {
		if held.IsExclusive && getOwnerID(held) == getOwnerID(request) && isOverlapping(held, request) {
			added := copyWithRange(held, max(held.Start, request.Start), min(held.End, request.End))
			added.Owner, added.Uid = retainedOwner, nil
			retained = append(retained, added)
		}
	}
	return file.addUnownedLocked(retained)
}

// addUnownedLocked adds locks of retainedOwner until remove is called.
func (f *lockedFile) addUnownedLocked(locks lockList) (remove func()) {
	f.held = slices.Concat(f.held, locks)
	return func() {
		f.client.mu.Lock()
		defer f.client.mu.Unlock()
		f.held = slices.DeleteFunc(slices.Clone(f.held), func(held *filelockpb.Lock) bool { return slices.Contains(locks, held) })
		f.wakeup.Notify()
	}
}
