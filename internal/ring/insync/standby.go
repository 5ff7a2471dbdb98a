package insync

import (
	"maps"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/ring/lease"
	"github.com/pumalo/pumalo/internal/ring/recovery"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
)

// Standby decides when one run of a member may confirm entries, and when it may answer current reads without a leader.
// It is not safe for concurrent use.
type Standby struct {
	memberID, incarnation uint64
	tail                  *Tail
	clock                 lease.Clock

	leaseExpiries   map[recovery.Position]time.Duration // of the witnesses' leases, by in-sync set
	peerLeaseExpiry time.Duration

	leaderID uint64 // to which the member last confirmed an entry
	// earliestStart is when that leader has applied the entry, or its Gate is overdue.
	earliestStart time.Duration
}

// NewStandby returns the state of a member that has confirmed nothing and has no lease.
func NewStandby(memberID, incarnation uint64, tail *Tail, clock lease.Clock) *Standby {
	return &Standby{memberID: memberID, incarnation: incarnation, tail: tail, clock: clock, leaseExpiries: map[recovery.Position]time.Duration{}}
}

// HasPeerLeases reports whether a peer may still use a lease from this standby, which must then confirm nothing.
func (s *Standby) HasPeerLeases() bool {
	return s.peerLeaseExpiry != 0 && s.clock() < s.peerLeaseExpiry
}

// Confirm confirms the entry at position, which leaderID has appended and synced, and reports whether that is news.
func (s *Standby) Confirm(leaderID uint64, position recovery.Position) bool {
	if !s.tail.GetConfirmed().IsBefore(position) || s.HasPeerLeases() {
		return false
	}
	s.tail.confirm(position)
	s.leaderID, s.earliestStart = leaderID, s.clock()+lease.MaxWait
	return true
}

// GetLeaderID returns the leader to which the member last confirmed an entry.
func (s *Standby) GetLeaderID() uint64 { return s.leaderID }

// RecordLease records the witnesses' leases under set.
func (s *Standby) RecordLease(set *ringpb.InSyncSet, expiry time.Duration) {
	now := s.clock()
	maps.DeleteFunc(s.leaseExpiries, func(_ recovery.Position, earlier time.Duration) bool { return earlier <= now })
	s.leaseExpiries[set.GetPosition()] = expiry
}

// IsListed reports whether the member's in-sync sets list this run of it.
func (s *Standby) IsListed() bool { return s.tail.isListed(s.memberID, s.incarnation) }

// isLeasedUntil reports whether no entry that the member has not confirmed can commit before end.
func (s *Standby) isLeasedUntil(end time.Duration) bool {
	return s.IsListed() && !slices.ContainsFunc(s.tail.ListSets(), func(set *ringpb.InSyncSet) bool { return s.leaseExpiries[set.GetPosition()] <= end })
}

// MayAnswer reports whether the member, which must not be a leader, may answer a current read now.
func (s *Standby) MayAnswer() bool {
	now := s.clock()
	return now >= s.earliestStart && s.isLeasedUntil(now)
}

// GrantPeerLease follows MayAnswer, and reports whether the reader's lease is renewed. It needs no revocation, because the
// member confirms nothing while it lasts.
func (s *Standby) GrantPeerLease() bool {
	expiry := s.clock() + lease.MaxWait
	if !s.isLeasedUntil(expiry) {
		return false
	}
	s.peerLeaseExpiry = expiry
	return true
}
