package node

import (
	"encoding/json"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/pumalo/pumalo/internal/atomicfile"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
)

const (
	addressBookFormatVersion = 1
	maxSavedPeerCount        = 32
)

// addressBook remembers other nodes across restarts, so that a node finds the ring after its members were replaced,
// and a peer finds the overlay while the whole ring is down. The file is only a hint: a damaged one is ignored.
type addressBook struct {
	path                    string
	configuredRingAddresses []string
	logger                  *slog.Logger

	mutex sync.Mutex
	saved savedAddresses
}

type savedAddresses struct {
	FormatVersion int      `json:"format_version"`
	Ring          []string `json:"ring"`
	Peers         []string `json:"peers"`
	// Of the newest restored ring that this peer has met.
	RingID            uint64 `json:"ring_id,omitempty,string"`
	MembershipVersion uint64 `json:"membership_version,omitempty"`
}

func loadAddressBook(config *Config, logger *slog.Logger) *addressBook {
	// The file is beside the credentials, so that a node with a new, empty data directory still finds its cluster.
	book := &addressBook{path: filepath.Join(config.CredentialsDirectory, "addresses.json"), logger: logger}
	for _, member := range config.RingMembers {
		book.configuredRingAddresses = append(book.configuredRingAddresses, member.Address)
	}
	data, err := os.ReadFile(book.path)
	if err != nil || json.Unmarshal(data, &book.saved) != nil || book.saved.FormatVersion != addressBookFormatVersion {
		book.saved = savedAddresses{FormatVersion: addressBookFormatVersion}
	}
	return book
}

// getRingAddresses includes the configured addresses, so that an administrator can always point a node at the ring.
func (b *addressBook) getRingAddresses() []string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return mergeAddresses(b.saved.Ring, b.configuredRingAddresses)
}

func (b *addressBook) getPeerAddresses() []string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.saved.Peers
}

func (b *addressBook) setRingAddresses(addresses []string) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if addresses = mergeAddresses(addresses); !slices.Equal(addresses, b.saved.Ring) {
		b.saved.Ring = addresses
		b.saveLocked()
	}
}

func (b *addressBook) getKnownRing() *ringpb.Membership {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.getKnownRingLocked()
}

func (b *addressBook) getKnownRingLocked() *ringpb.Membership {
	return &ringpb.Membership{ClusterId: b.saved.RingID, Version: b.saved.MembershipVersion}
}

func (b *addressBook) setKnownRing(membership *ringpb.Membership) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if membership.Supersedes(b.getKnownRingLocked()) {
		b.saved.RingID, b.saved.MembershipVersion = membership.ClusterId, membership.Version
		b.saveLocked()
	}
}

// updatePeerAddresses saves a sample of the current neighbors, unless enough of the saved ones are among them.
func (b *addressBook) updatePeerAddresses(current []string) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	absent := slices.DeleteFunc(slices.Clone(b.saved.Peers), func(address string) bool { return slices.Contains(current, address) })
	if len(b.saved.Peers)-len(absent) < min(len(current), maxSavedPeerCount/2) {
		merged := slices.Concat(current, absent)
		b.saved.Peers = merged[:min(len(merged), maxSavedPeerCount)]
		b.saveLocked()
	}
}

func (b *addressBook) saveLocked() {
	data, err := json.Marshal(b.saved)
	if err == nil {
		err = atomicfile.Write(b.path, data, 0o600)
	}
	if err != nil {
		b.logger.Warn("cannot save the addresses of other nodes", "error", err)
	}
}

// mergeAddresses returns the sorted union of lists.
func mergeAddresses(lists ...[]string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...))))
}
