// Package peers has what this node knows of the other peers, and calls them.
package peers

import (
	"bytes"
	"context"
	"crypto/subtle"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"weak"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/overlay"
	"github.com/pumalo/pumalo/internal/replication/bucket"
	"github.com/pumalo/pumalo/internal/replication/replicationpb"
	"github.com/pumalo/pumalo/internal/rpc"
)

// retainedPeerCount is how many of the newest peers stay in a Table while nothing refers to them.
const retainedPeerCount = 2048

// ErrClosed is the result of work that the end of this peer's replication interrupted.
var ErrClosed = errkind.Unavailable.Errorf("the replication service is closed")

// Peer is what this node has observed of one contact. There is one per contact, so pointers are comparable.
type Peer struct {
	overlay.Contact
	Encoded                   *replicationpb.Contact
	ReadBackoff, WriteBackoff Backoff
	// SourceBackoff follows indirect copies that have failed with this peer as their source.
	SourceBackoff Backoff
	// PendingReadCount is the number of this node's requests for blocks that the peer has not answered.
	PendingReadCount atomic.Int32
	// ReadLatency is the mean time in which it answers a small one, or zero if it has answered none.
	ReadLatency atomic.Int64
	// IsDialing is set while a dial runs for which no read waits.
	IsDialing atomic.Bool
	// IsAlwaysOn is what the peer last said of itself.
	IsAlwaysOn atomic.Bool
	// AlwaysOnRetryTime is the uptime until which no save waits for a copy on this peer, which is full or stalled.
	AlwaysOnRetryTime atomic.Int64
	// LostExpiryTime is the uptime until which reads omit this peer while it is down, because it is marked as lost or revoked.
	LostExpiryTime atomic.Int64

	isDown                    atomic.Bool
	nextProbeTime, answerTime atomic.Int64 // uptimes
	connectionEndTime         atomic.Int64 // the uptime until which its bulk connection is probably open
	bulkCalls                 bulkCalls
}

// Table has the Peer of each contact that is in use. It is safe for concurrent use.
type Table struct {
	Self *Peer

	lifetime         context.Context
	transport        rpc.Transport
	overlay          *overlay.Node
	allowSameMachine bool
	startTime        time.Time

	byContact *sync.Map // overlay.Contact to weak.Pointer[Peer]

	mu           sync.Mutex
	retained     []*Peer // a ring buffer
	createdCount int
}

// NewTable returns an empty table. With allowSameMachine, peers with equal Contact.Machine count as distinct copies.
func NewTable(lifetime context.Context, transport rpc.Transport, node *overlay.Node, allowSameMachine bool) *Table {
	t := &Table{lifetime: lifetime, transport: transport, overlay: node, allowSameMachine: allowSameMachine, startTime: time.Now(), byContact: new(sync.Map)}
	t.Self = t.GetPeer(node.Self())
	return t
}

// GetPeer returns the same Peer for a contact for as long as anything refers to it.
func (t *Table) GetPeer(contact overlay.Contact) *Peer {
	if known := t.findPeer(contact); known != nil {
		return known
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if known := t.findPeer(contact); known != nil {
		return known
	}
	// A contact from a bulk message aliases its frame.
	contact.Name, contact.Address = strings.Clone(contact.Name), strings.Clone(contact.Address)
	contact.Zone, contact.Machine = strings.Clone(contact.Zone), strings.Clone(contact.Machine)
	created := &Peer{Contact: contact, Encoded: encodeContact(contact)}
	byContact, reference := t.byContact, weak.Make(created)
	byContact.Store(contact, reference)
	runtime.AddCleanup(created, func(contact overlay.Contact) { byContact.CompareAndDelete(contact, reference) }, contact)
	if len(t.retained) < retainedPeerCount {
		t.retained = append(t.retained, nil)
	}
	t.retained[t.createdCount%retainedPeerCount] = created
	t.createdCount++
	return created
}

func (t *Table) findPeer(contact overlay.Contact) *Peer {
	if reference, isKnown := t.byContact.Load(contact); isKnown {
		return reference.(weak.Pointer[Peer]).Value()
	}
	return nil
}

// IsIndependent reports whether a copy on candidate counts in addition to the copies on others.
func (t *Table) IsIndependent(candidate *Peer, others []*Peer) bool {
	return !slices.ContainsFunc(others, func(other *Peer) bool {
		return other.ID == candidate.ID || !t.allowSameMachine && other.Machine != "" && other.Machine == candidate.Machine
	})
}

// CountCopies returns how many of holders are independent of each other.
func (t *Table) CountCopies(holders []*Peer) int {
	count := 0
	for index, holder := range holders {
		if t.IsIndependent(holder, holders[:index]) {
			count++
		}
	}
	return count
}

// GetUptime is the monotonic clock of this peer's replication.
func (t *Table) GetUptime() time.Duration { return time.Since(t.startTime) }

// CountAlwaysOnCopies is CountCopies of the always-on holders, up to bucket.AlwaysOnCopyCount.
func (t *Table) CountAlwaysOnCopies(holders []*Peer) int {
	counted := make([]*Peer, 0, bucket.AlwaysOnCopyCount)
	for _, holder := range holders {
		if len(counted) < cap(counted) && holder.IsAlwaysOn.Load() && t.IsIndependent(holder, counted) {
			counted = append(counted, holder)
		}
	}
	return len(counted)
}

// LacksAlwaysOnCopy reports whether fewer than bucket.AlwaysOnCopyCount independent holders are always on.
func (t *Table) LacksAlwaysOnCopy(holders []*Peer) bool {
	return t.CountAlwaysOnCopies(holders) < bucket.AlwaysOnCopyCount
}

// Compare orders peers by node ID.
func Compare(a, b *Peer) int { return bytes.Compare(a.ID[:], b.ID[:]) }

// SetKey identifies a set of peers: the XOR of their node IDs.
type SetKey overlay.ID

// AddPeer adds member, which the set must not contain.
func (k *SetKey) AddPeer(member *Peer) { subtle.XORBytes(k[:], k[:], member.ID[:]) }

// GetSetKey returns the key of members, which must be distinct.
func GetSetKey(members []*Peer) (key SetKey) {
	for _, member := range members {
		key.AddPeer(member)
	}
	return key
}

// CheckTarget refuses a request that is meant for an earlier node at this address.
func (t *Table) CheckTarget(target []byte) error {
	if !bytes.Equal(target, t.Self.ID[:]) {
		return errkind.Unavailable.Errorf("the request is for node %x, but %s is node %s", target, t.Self.Address, t.Self.ID)
	}
	return nil
}

func encodeContact(c overlay.Contact) *replicationpb.Contact {
	return &replicationpb.Contact{Id: c.ID[:], Name: c.Name, Address: c.Address, Zone: c.Zone, Machine: c.Machine}
}

// DecodePeer returns the Peer of a contact in a message.
func (t *Table) DecodePeer(contact *replicationpb.Contact) (*Peer, error) {
	if len(contact.GetId()) != len(overlay.ID{}) {
		return nil, errkind.Invalid.Errorf("node ID has %d bytes, expected %d", len(contact.GetId()), len(overlay.ID{}))
	}
	return t.GetPeer(overlay.Contact{
		ID: overlay.ID(contact.Id), Name: contact.Name, Address: contact.Address, Zone: contact.Zone, Machine: contact.Machine,
	}), nil
}

// DecodeOptionalPeer returns nil for an absent or malformed contact.
func (t *Table) DecodeOptionalPeer(contact *replicationpb.Contact) (decoded *Peer) {
	if contact != nil {
		decoded, _ = t.DecodePeer(contact)
	}
	return decoded
}
