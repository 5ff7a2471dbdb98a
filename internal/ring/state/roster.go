package state

import (
	"maps"
	"strings"

	"github.com/pumalo/pumalo/internal/ring/ringpb"
)

// GetLeaseRoster returns the address of each token whose read leases may be unexpired.
func (s *Store) GetLeaseRoster() map[uint64]string {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return maps.Clone(s.metadata.LeaseRoster)
}

func (s *Store) changeRosterLocked(changes []*ringpb.RosterChange) {
	for _, change := range changes {
		if s.metadata.LeaseRoster == nil {
			s.metadata.LeaseRoster = map[uint64]string{}
		}
		if change.Address == "" {
			delete(s.metadata.LeaseRoster, change.Token)
		} else {
			s.metadata.LeaseRoster[change.Token] = strings.Clone(change.Address) // It aliases the log entry.
		}
	}
}
