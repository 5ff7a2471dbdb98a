package overlay

import (
	"slices"
	"sync"
	"time"
)

// maxPointerCount bounds a node's location pointers, at about 128 MiB. Further ones are not acknowledged.
const maxPointerCount = 1 << 20

// pointer states that a node publishes a key, or has withdrawn it. A withdrawal is kept until it expires, so that a
// delayed or transferred copy of the publication cannot bring it back.
type pointer struct {
	key         ID
	publisher   *member
	sequence    uint64 // orders the statements of one session
	expiry      time.Time
	value       byte
	isWithdrawn bool
	salt        uint8 // of the route that a pointer in transit follows
}

func (p *pointer) getRoutingKey() ID { return p.key.addSalt(int(p.salt)) }

// isNewerThan orders two pointers with the same key and node. Between sessions, the later expiry is taken as the
// later statement. A delay in transit extends an expiry, so a withdrawal never hides another session's publication.
func (p *pointer) isNewerThan(other *pointer) bool {
	if p.publisher.session == other.publisher.session {
		return p.sequence > other.sequence
	}
	if p.isWithdrawn != other.isWithdrawn {
		return other.isWithdrawn
	}
	return p.expiry.After(other.expiry)
}

// mergePointers adds pointers to merged, all for one key, and keeps the newest of each node.
func mergePointers(merged []pointer, pointers ...pointer) []pointer {
	for _, added := range pointers {
		index := slices.IndexFunc(merged, func(existing pointer) bool { return existing.publisher.ID == added.publisher.ID })
		if index < 0 {
			merged = append(merged, added)
		} else if added.isNewerThan(&merged[index]) {
			merged[index] = added
		}
	}
	return merged
}

func countLocations(pointers []pointer) int {
	count := 0
	for index := range pointers {
		if !pointers[index].isWithdrawn {
			count++
		}
	}
	return count
}

func listLocations(pointers []pointer) []Location {
	var locations []Location
	for _, source := range pointers {
		if !source.isWithdrawn {
			locations = append(locations, Location{source.publisher.Contact, source.value})
		}
	}
	return locations
}

// storedPointer is a pointer with its position on each of the key's routes.
type storedPointer struct {
	pointer
	isOnRoute [saltCount]bool
	// nextSessions has the next hop that acknowledged this sequence: this node at the root, and zero if none did.
	nextSessions [saltCount]uint64
}

// pointerStore holds the location pointers that passed through this node.
type pointerStore struct {
	mu    sync.RWMutex
	byKey map[ID][]storedPointer
	count int
}

func newPointerStore() *pointerStore { return &pointerStore{byKey: map[ID][]storedPointer{}} }

func (s *pointerStore) getCount() int {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.count
}

func (s *pointerStore) findLocked(target *pointer) *storedPointer {
	stored := s.byKey[target.key]
	for index := range stored {
		if stored[index].publisher.ID == target.publisher.ID {
			return &stored[index]
		}
	}
	return nil
}

// addPointers stores each pointer unless a newer one is present, and reports false if the store is full. With
// isOnRoute, this node becomes responsible for keeping them at the next hop of their routes.
func (s *pointerStore) addPointers(pointers []pointer, isOnRoute bool) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, added := range pointers {
		stored := s.findLocked(&added)
		switch {
		case stored == nil && s.count >= maxPointerCount:
			return false
		case stored == nil:
			s.byKey[added.key] = append(s.byKey[added.key], storedPointer{pointer: added})
			s.count++
			stored = s.findLocked(&added)
		case added.isNewerThan(&stored.pointer):
			*stored = storedPointer{pointer: added}
		}
		if isOnRoute {
			stored.isOnRoute[added.salt] = true
		}
	}
	return true
}

// recordNextHop records that the node with session acknowledged sent.
func (s *pointerStore) recordNextHop(sent *pointer, session uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if stored := s.findLocked(sent); stored != nil && !stored.isNewerThan(sent) {
		stored.nextSessions[sent.salt] = session
	}
}

// getPointers returns the unexpired pointers of key, withdrawals included.
func (s *pointerStore) getPointers(key ID, now time.Time) []pointer {
	s.mu.RLock()
	defer s.mu.RUnlock()
	stored := s.byKey[key]
	pointers := make([]pointer, 0, len(stored))
	for index := range stored {
		if stored[index].expiry.After(now) {
			pointers = append(pointers, stored[index].pointer)
		}
	}
	return pointers
}

// listMisrouted deletes the expired pointers, and returns one pointer for each route whose next hop has not
// acknowledged it.
func (s *pointerStore) listMisrouted(routes *table) []pointer {
	s.mu.Lock()
	defer s.mu.Unlock()
	var misrouted []pointer
	now := time.Now()
	for key, stored := range s.byKey {
		unexpired := slices.DeleteFunc(stored, func(candidate storedPointer) bool { return !candidate.expiry.After(now) })
		s.count -= len(stored) - len(unexpired)
		if s.byKey[key] = unexpired; len(unexpired) == 0 {
			delete(s.byKey, key)
		}
		for salt := range saltCount {
			hop := routes.findNextHop(key.addSalt(salt), nil)
			for _, candidate := range unexpired {
				if candidate.isOnRoute[salt] && candidate.nextSessions[salt] != hop.session {
					candidate.salt = uint8(salt)
					misrouted = append(misrouted, candidate.pointer)
				}
			}
		}
	}
	return misrouted
}
