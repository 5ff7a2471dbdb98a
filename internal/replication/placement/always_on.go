package placement

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/replication/holdings"
	"github.com/pumalo/pumalo/internal/replication/peers"
	"github.com/pumalo/pumalo/internal/replication/replicationpb"
	"github.com/pumalo/pumalo/internal/sliceutil"
)

// bucket.AlwaysOnCopyCount members of each bucket are always-on peers, as far as those have space. See journal/always-on-peers.md.

const (
	// noBucketLimit is this release's Load.AlwaysOnBucketLimit. A peer of release 1b1435e reports a real limit.
	noBucketLimit = math.MaxUint32

	alwaysOnSampleSize = 8

	// directoryMaxAge is how old the list of always-on peers may be when members are chosen.
	directoryMaxAge = time.Second

	// The pause between two attempts to move buckets to always-on peers doubles from minimumRebalanceInterval. It stops
	// at maximumAlwaysOnInterval unless those peers lack space.
	maximumAlwaysOnInterval = 30 * time.Second
)

// getLoad describes this peer.
func (p *Placer) getLoad() *replicationpb.Load {
	load := p.Holdings.GetLoad()
	if load.IsAlwaysOn {
		load.AlwaysOnBucketLimit = noBucketLimit
	}
	return load
}

// hasAlwaysOnSpace reports whether c is always on, and keeps free space after addedBytes.
func (c *candidate) hasAlwaysOnSpace(addedBytes int64) bool {
	return c.load != nil && c.load.IsAlwaysOn && !c.load.IsDraining && c.load.BucketCount < c.load.AlwaysOnBucketLimit &&
		c.keepsFreeSpace(addedBytes)
}

// keepsFreeSpace reports whether a fifth of the space of c is still free after addedBytes.
func (c *candidate) keepsFreeSpace(addedBytes int64) bool {
	return c.load.FreeBytes-addedBytes > (c.load.LiveBytes+addedBytes)/4
}

// selectAlwaysOnCandidates returns those of candidates that can add an always-on copy of the buckets of r. A peer with
// a bucket limit gets only a first such copy, because it would give a second one away again.
func (p *Placer) selectAlwaysOnCandidates(r Recruitment, candidates []*candidate) []*candidate {
	isFirstCopy := p.Peers.CountAlwaysOnCopies(r.Members) == 0
	return sliceutil.Filter(candidates, func(c *candidate) bool {
		return c.hasAlwaysOnSpace(r.RequiredBytes) && p.Peers.IsIndependent(c.Peer, r.Members) &&
			(isFirstCopy || c.load.AlwaysOnBucketLimit == noBucketLimit)
	})
}

func isNearlyFull(load *replicationpb.Load) bool { return load.FreeBytes < load.LiveBytes/8 }

func (p *Placer) sampleAlwaysOnPeers(ctx context.Context) []*peers.Peer {
	p.AlwaysOn.Refresh(ctx, directoryMaxAge)
	return p.AlwaysOn.SamplePeers(alwaysOnSampleSize)
}

// RunAlwaysOnLoop has always-on peers replace this peer in buckets that lack one, until Lifetime ends. It also keeps
// the list of those peers current for saves.
func (p *Placer) RunAlwaysOnLoop() {
	for interval := overlayQuietPeriod; goroutine.Sleep(p.Lifetime, goroutine.AddJitter(interval)); {
		switch p.moveToAlwaysOnPeers() {
		case movePending:
			interval = minimumRebalanceInterval
		case moveLacksSpace:
			interval = min(2*interval, maximumRebalanceInterval)
		case moveNotDue:
			interval = min(2*interval, maximumAlwaysOnInterval)
		}
	}
}

type moveOutcome int

const (
	moveNotDue     moveOutcome = iota // no bucket of this peer lacks an always-on member, or no further peer is always on
	movePending                       // a move has begun, or waits for a recipient or for another member's move
	moveLacksSpace                    // the sampled always-on peers are too full
)

func (p *Placer) moveToAlwaysOnPeers() moveOutcome {
	ctx, cancel := context.WithTimeout(p.Lifetime, 2*assignTimeout)
	defer cancel()
	sampled := p.sampleAlwaysOnPeers(ctx)
	// The buckets may be unsettled or another member's to leave, and be due a moment later.
	lacking := p.Holdings.SelectBuckets(func(held *holdings.Holding) bool {
		return held.State.IsMember() && p.canAddAlwaysOnCopy(held.Members, sampled)
	})
	if p.Peers.Self.IsAlwaysOn.Load() || len(lacking) == 0 {
		p.alwaysOnWithSpace.Store(nil)
		return moveNotDue
	}
	candidates := p.sampleCandidates(ctx, 0, sampled)
	var withSpace []*peers.Peer
	for _, b := range lacking {
		held := p.Holdings.GetHolding(b)
		for _, c := range p.selectAlwaysOnCandidates(Recruitment{Members: held.Members, RequiredBytes: held.ByteCount}, candidates) {
			if !slices.Contains(withSpace, c.Peer) {
				withSpace = append(withSpace, c.Peer)
			}
		}
	}
	if p.alwaysOnWithSpace.Store(&withSpace); len(candidates) == 0 {
		return moveNotDue
	} else if len(withSpace) == 0 {
		return moveLacksSpace
	}
	if p.placementLock.Acquire(ctx, 1) == nil {
		defer p.placementLock.Release(1)
		for _, group := range sliceutil.Filter(p.groupSettledBuckets(), p.mustLeaveForAlwaysOnPeer) {
			p.moveGroupToAlwaysOnPeer(ctx, group, candidates)
		}
	}
	return movePending
}

func (p *Placer) moveGroupToAlwaysOnPeer(ctx context.Context, group *Recruitment, candidates []*candidate) {
	for len(group.Buckets) > 2*p.getShare() || len(group.Buckets) > 1 && len(p.selectAlwaysOnCandidates(*group, candidates)) == 0 {
		group.halve()
	}
	eligible := p.selectAlwaysOnCandidates(*group, candidates)
	best := p.chooseCandidate(*group, eligible)
	// A recipient copies one group at a time, so that its load is known when it is offered the next.
	idle := sliceutil.Filter(eligible, func(c *candidate) bool {
		return !c.load.IsCatchingUp && countInZone(group.Members, c.Zone) <= countInZone(group.Members, best.Zone)
	})
	if chosen := p.chooseCandidate(*group, idle); chosen != nil && p.assignBuckets(ctx, *group, chosen) {
		p.rebalancedBytes.Add(float64(group.RequiredBytes))
	}
}

func (p *Placer) canAddAlwaysOnCopy(members, alwaysOn []*peers.Peer) bool {
	isIndependent := func(other *peers.Peer) bool { return p.Peers.IsIndependent(other, members) }
	return p.Peers.LacksAlwaysOnCopy(members) && slices.ContainsFunc(alwaysOn, isIndependent)
}

// IsAlwaysOnMovePending reports whether a bucket with the given members moves to an always-on peer once it is settled.
func (p *Placer) IsAlwaysOnMovePending(members []*peers.Peer) bool {
	withSpace := p.alwaysOnWithSpace.Load()
	return withSpace != nil && p.canAddAlwaysOnCopy(members, *withSpace)
}

// mustLeaveForAlwaysOnPeer reports whether group lacks an always-on member, and this peer is the one to be replaced.
func (p *Placer) mustLeaveForAlwaysOnPeer(group *Recruitment) bool {
	members := append(slices.Clip(group.Members), p.Peers.Self)
	return p.Peers.LacksAlwaysOnCopy(members) && chooseLeavingMember(members, false) == p.Peers.Self
}

// chooseLeavingMember returns one of the members whose IsAlwaysOn is isAlwaysOn, or nil. It prefers those that share
// their zone with another member. Their IDs select among those, so that all members agree, with no bias toward any peer.
func chooseLeavingMember(members []*peers.Peer, isAlwaysOn bool) *peers.Peer {
	eligible := sliceutil.Filter(members, func(member *peers.Peer) bool { return member.IsAlwaysOn.Load() == isAlwaysOn })
	sharing := sliceutil.Filter(eligible, func(member *peers.Peer) bool { return countInZone(members, member.Zone) > 1 })
	if len(sharing) > 0 {
		eligible = sharing
	}
	if len(eligible) == 0 {
		return nil
	}
	slices.SortFunc(eligible, peers.Compare)
	key := peers.GetSetKey(members)
	return eligible[int(key[len(key)-1])%len(eligible)]
}

// selectReleasableGroups returns those of groups that this always-on peer may give to a peer that is not always on: the
// ones that keep enough always-on copies. A nearly full peer also gives up second always-on copies, and then last ones.
func (p *Placer) selectReleasableGroups(groups []*Recruitment, isNearlyFull bool) []*Recruitment {
	shared := sliceutil.Filter(groups, func(group *Recruitment) bool { return p.Peers.CountAlwaysOnCopies(group.Members) > 0 })
	// Two always-on members must not leave a group at the same time, each relying on the other.
	assigned := sliceutil.Filter(shared, func(group *Recruitment) bool {
		return chooseLeavingMember(append(slices.Clip(group.Members), p.Peers.Self), true) == p.Peers.Self
	})
	switch {
	case !isNearlyFull:
		return sliceutil.Filter(assigned, func(group *Recruitment) bool { return !p.Peers.LacksAlwaysOnCopy(group.Members) })
	case len(assigned) > 0:
		return assigned
	case len(shared) > 0:
		return shared
	}
	return groups
}
