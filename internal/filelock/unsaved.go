package filelock

import (
	"context"
	"math"
	"slices"

	"github.com/pumalo/pumalo/internal/filelock/filelockpb"
	"github.com/pumalo/pumalo/internal/id"
)

// A marker tells the next holders of a file's locks that another file has unsaved writes which were made under them. It is a
// shared flock lock of retainedOwner on one byte beyond every offset, so it excludes nothing, and earlier releases keep it.

// maxMarkersPerFile bounds what one peer adds to a lock table.
const maxMarkersPerFile = 64

// Marker identifies a file with unsaved writes.
type Marker uint64

// foundMarkers are those of other peers in one table. They are guarded by Client.mu.
type foundMarkers struct {
	ownSession string
	markers    []Marker
}

// GetMarker returns the Marker of identity.
func GetMarker(identity id.Identity) Marker {
	return Marker(identity.InodeNumber() | (math.MaxInt64 + 1))
}

func isMarker(lock *filelockpb.Lock) bool {
	return lock.Owner == retainedOwner && !lock.IsExclusive && lock.Start > math.MaxInt64
}

func (l lockList) listMarkers() (markers []Marker) {
	for _, held := range l {
		if isMarker(held) {
			markers = append(markers, Marker(held.Start))
		}
	}
	return markers
}

// AddMarker keeps marker among the locks of identity, on which this peer has one, until remove is called. The next unlock
// commits it. Neither call waits for the ring.
func (c *Client) AddMarker(identity id.Identity, marker Marker) (remove func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	file := c.files[identity]
	if file == nil || file.session == nil || len(file.held.listMarkers()) >= maxMarkersPerFile {
		return func() {}
	}
	added := Lock{Owner: retainedOwner, IsFlock: true, Type: Shared, Start: uint64(marker), End: uint64(marker)}.encode(file.session.name)
	added.Uid = nil
	return file.addUnownedLocked(lockList{added})
}

// recordOtherMarkersLocked follows a grant that has left locks in the file's table.
func (f *lockedFile) recordOtherMarkersLocked(locks lockList) {
	delete(f.client.otherMarkers, f.identity)
	_, others := locks.splitBySession(f.session.name)
	if markers := others.listMarkers(); len(markers) > 0 {
		f.client.otherMarkers[f.identity] = &foundMarkers{f.session.name, markers}
	}
}

// ListMarkedFiles returns the locked files in whose tables the last grant has found marker. It makes no network call.
func (c *Client) ListMarkedFiles(marker Marker) (identities []id.Identity) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for identity, found := range c.otherMarkers {
		if slices.Contains(found.markers, marker) {
			identities = append(identities, identity)
		}
	}
	return identities
}

// HasMarker reports whether another peer still has marker in the table of identity, which ListMarkedFiles has returned.
func (c *Client) HasMarker(ctx context.Context, identity id.Identity, marker Marker) (bool, error) {
	c.mu.Lock()
	found := c.otherMarkers[identity]
	c.mu.Unlock()
	if found == nil {
		return false, nil
	}
	records, err := readFileRecords(ctx, c.ring, identity)
	if err == nil {
		_, err = records.removeExpiredSessions(ctx, c.ring, found.ownSession)
	}
	if err != nil {
		return false, err
	}
	if _, others := records.locks.splitBySession(found.ownSession); slices.Contains(others.listMarkers(), marker) {
		return true, nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	found.markers = slices.DeleteFunc(found.markers, func(other Marker) bool { return other == marker })
	return false, nil
}
