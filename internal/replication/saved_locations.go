package replication

import (
	"encoding/json"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/atomicfile"
	"github.com/pumalo/pumalo/internal/overlay"
	"github.com/pumalo/pumalo/internal/replication/bucket"
	"github.com/pumalo/pumalo/internal/replication/locator"
	"github.com/pumalo/pumalo/internal/replication/peers"
)

// A reload passes the cached locations to the next process, so that its reads and writes need no lookups, which are slow while
// other peers reload too. They are hints, as in the process that saved them. See docs/formats/buckets.md.
const (
	savedLocationsFileName = "locations"
	maxSavedLocationsAge   = time.Minute
)

type savedLocations struct {
	SaveTime time.Time   `json:"save_time"`
	Peers    []savedPeer `json:"peers"`
	// Buckets has the holders of each bucket: an index of Peers shifted by stateBits, and a bucket.State.
	Buckets [][]uint32 `json:"buckets"`
}

const stateBits = 8

type savedPeer struct {
	Contact    overlay.Contact `json:"contact"`
	IsAlwaysOn bool            `json:"is_always_on"`
	// IsListed is set for the peers of the alwayson.Directory.
	IsListed bool `json:"is_listed"`
}

func (s *Service) getSavedLocationsPath() string {
	return s.config.FS.PathJoin(s.config.Directory, savedLocationsFileName)
}

// SaveLocations writes the cached locations for a Service that starts on the same directory within maxSavedLocationsAge.
func (s *Service) SaveLocations() error {
	saved, indexes := savedLocations{SaveTime: time.Now(), Buckets: make([][]uint32, s.layout.Count)}, map[*peers.Peer]int{}
	addPeer := func(added *peers.Peer) int {
		if _, isKnown := indexes[added]; !isKnown {
			indexes[added], saved.Peers = len(saved.Peers), append(saved.Peers, savedPeer{Contact: added.Contact, IsAlwaysOn: added.IsAlwaysOn.Load()})
		}
		return indexes[added]
	}
	for _, b := range s.layout.ListBuckets() {
		for _, holder := range s.locator.GetLocations(b) {
			saved.Buckets[b] = append(saved.Buckets[b], uint32(addPeer(holder.Peer))<<stateBits|uint32(holder.State))
		}
	}
	for _, listed := range s.directory.ListPeers() {
		index := addPeer(listed)
		saved.Peers[index].IsListed = true
	}
	data, err := json.Marshal(saved)
	if err != nil {
		return err
	}
	return atomicfile.WriteUnsynced(s.config.FS, s.getSavedLocationsPath(), data)
}

// restoreLocations consumes the file of SaveLocations, and ignores one that is missing, old or malformed. It reports whether
// every bucket now has a cached member.
func (s *Service) restoreLocations() (isComplete bool) {
	data, err := atomicfile.ReadFile(s.config.FS, s.getSavedLocationsPath())
	var saved savedLocations
	if err != nil || s.config.FS.Remove(s.getSavedLocationsPath()) != nil || json.Unmarshal(data, &saved) != nil ||
		time.Since(saved.SaveTime).Abs() > maxSavedLocationsAge || len(saved.Buckets) != s.layout.Count ||
		slices.ContainsFunc(slices.Concat(saved.Buckets...), func(holder uint32) bool { return int(holder>>stateBits) >= len(saved.Peers) }) {
		return false
	}
	var known, listed []*peers.Peer
	for _, described := range saved.Peers {
		restored := s.peers.GetPeer(described.Contact)
		if known = append(known, restored); described.IsListed {
			listed = append(listed, restored)
		}
		if restored != s.peers.Self {
			restored.IsAlwaysOn.Store(described.IsAlwaysOn)
		}
	}
	s.directory.Restore(listed)
	for number, holders := range saved.Buckets {
		var locations []locator.Location
		for _, holder := range holders {
			locations = append(locations, locator.Location{Peer: known[holder>>stateBits], State: bucket.State(holder)})
		}
		if len(locations) > 0 {
			s.locator.Restore(bucket.Number(number), locations)
		}
	}
	return !slices.ContainsFunc(s.layout.ListBuckets(), s.locator.IsVacant)
}
