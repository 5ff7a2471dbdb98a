package overlay

import (
	"maps"
	"slices"
	"sync"
	"time"
)

// publicationState is the newest statement of this node about one key.
type publicationState struct {
	sequence       uint64
	value          byte
	isWithdrawn    bool
	isAcknowledged bool
	hasExtraRoots  bool // two salts shared a root, so a substitute root has a copy that no route maintains
}

// publicationSet is what this node publishes, and the withdrawals that are not yet acknowledged.
type publicationSet struct {
	mu           sync.Mutex
	byKey        map[ID]publicationState
	lastSequence uint64
}

func newPublicationSet() *publicationSet { return &publicationSet{byKey: map[ID]publicationState{}} }

func (s *publicationSet) setPublications(publications []Publication, isWithdrawn bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.lastSequence++
	for _, publication := range publications {
		s.byKey[publication.Key] = publicationState{sequence: s.lastSequence, value: publication.Value, isWithdrawn: isWithdrawn}
	}
}

func (s *publicationSet) listKeys() []ID {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Keys(s.byKey))
}

// renewKeys gives a new sequence to each acknowledged publication that isDue selects. It returns every key that
// awaits an acknowledgement.
func (s *publicationSet) renewKeys(isDue func(publicationState) bool) []ID {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.lastSequence++
	var keys []ID
	for key, state := range s.byKey {
		if isDue(state) {
			state.sequence, state.isAcknowledged = s.lastSequence, false
			s.byKey[key] = state
		}
		if !state.isAcknowledged {
			keys = append(keys, key)
		}
	}
	return keys
}

// buildPointers returns a pointer for each of keys that awaits an acknowledgement.
func (s *publicationSet) buildPointers(keys []ID, self *member, expiry time.Time) []pointer {
	s.mu.Lock()
	defer s.mu.Unlock()
	var pointers []pointer
	for _, key := range keys {
		if state, isPresent := s.byKey[key]; isPresent && !state.isAcknowledged {
			pointers = append(pointers, pointer{key: key, publisher: self, sequence: state.sequence, expiry: expiry, value: state.value, isWithdrawn: state.isWithdrawn})
		}
	}
	return pointers
}

// recordAcknowledgement has no effect if the key was changed or renewed after sent was built.
func (s *publicationSet) recordAcknowledgement(sent *pointer, hasExtraRoots bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch state := s.byKey[sent.key]; {
	case state.sequence != sent.sequence:
	case state.isWithdrawn:
		delete(s.byKey, sent.key)
	default:
		state.isAcknowledged, state.hasExtraRoots = true, hasExtraRoots
		s.byKey[sent.key] = state
	}
}
