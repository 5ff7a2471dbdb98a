package placement

import (
	"context"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/replication/bucket"
	"github.com/pumalo/pumalo/internal/replication/peers"
	"github.com/pumalo/pumalo/internal/replication/replicationpb"
	"github.com/pumalo/pumalo/internal/sliceutil"
)

// One member of each bucket is an always-on peer, as far as those have space. See journal/always-on-peers.md.

const (
	// An always-on peer is preferred until it has alwaysOnLoadFactor times the mean number of buckets. Without a limit,
	// a few of them would carry a copy of every save of the cluster.
	alwaysOnLoadFactor = 5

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
		load.AlwaysOnBucketLimit = uint32(alwaysOnLoadFactor * bucket.CopyCount * p.getShare())
	}
	return load
}

// hasAlwaysOnSpace reports whether c is always on, and within its limits once it has the buckets of r.
func (c *candidate) hasAlwaysOnSpace(r Recruitment) bool {
	return c.load.IsAlwaysOn && c.load.BucketCount < c.load.AlwaysOnBucketLimit &&
		c.load.FreeBytes-r.RequiredBytes > (c.load.LiveBytes+r.RequiredBytes)/4
}

// isOverloaded reports whether a peer is so far beyond the limits of hasAlwaysOnSpace that its buckets may move to a
// peer that is not always on.
func isOverloaded(load *replicationpb.Load) bool {
	return isNearlyFull(load) || load.BucketCount > 3*load.AlwaysOnBucketLimit
}

func isNearlyFull(load *replicationpb.Load) bool { return load.FreeBytes < load.LiveBytes/8 }

func (p *Placer) sampleAlwaysOnPeers(ctx context.Context) []*peers.Peer {
	p.AlwaysOn.Refresh(ctx, directoryMaxAge)
	return p.AlwaysOn.SamplePeers(alwaysOnSampleSize)
}

// RunAlwaysOnLoop has always-on peers replace this peer in buckets that lack one, until Lifetime ends.
func (p *Placer) RunAlwaysOnLoop() {
	for interval := overlayQuietPeriod; goroutine.Sleep(p.Lifetime, goroutine.AddJitter(interval)); {
		switch p.moveToAlwaysOnPeers() {
		case movePending:
			interval = 2 * minimumRebalanceInterval
		case moveLacksSpace:
			interval = min(2*interval, maximumRebalanceInterval)
		case moveNotDue:
			interval = min(2*interval, maximumAlwaysOnInterval)
		}
	}
}

type moveOutcome int

const (
	moveNotDue     moveOutcome = iota // every bucket has an always-on member, or no peer is always on
	movePending                       // a move has begun, or the recipients are busy with others
	moveLacksSpace                    // the sampled always-on peers are at their limits
)

func (p *Placer) moveToAlwaysOnPeers() moveOutcome {
	ctx, cancel := context.WithTimeout(p.Lifetime, 2*assignTimeout)
	defer cancel()
	if p.Peers.Self.IsAlwaysOn.Load() || len(p.listGroupsWithoutAlwaysOn()) == 0 {
		return moveNotDue
	}
	candidates := p.sampleCandidates(ctx, 0, p.sampleAlwaysOnPeers(ctx))
	if len(candidates) == 0 || p.placementLock.Acquire(ctx, 1) != nil {
		return moveNotDue
	}
	defer p.placementLock.Release(1)
	outcome := moveLacksSpace
	for _, group := range p.listGroupsWithoutAlwaysOn() {
		selectWithSpace := func() []*candidate {
			return sliceutil.Filter(candidates, func(c *candidate) bool {
				return c.load != nil && c.hasAlwaysOnSpace(*group) && p.Peers.IsIndependent(c.Peer, group.Members)
			})
		}
		for len(group.Buckets) > 2*p.getShare() || len(group.Buckets) > 1 && len(selectWithSpace()) == 0 {
			group.halve()
		}
		if len(selectWithSpace()) > 0 {
			outcome = movePending
		}
		// A recipient copies one group at a time, so that its load is known when it is offered the next.
		idle := sliceutil.Filter(selectWithSpace(), func(c *candidate) bool { return !c.load.IsCatchingUp })
		if chosen := p.chooseCandidate(*group, idle); chosen != nil && p.assignBuckets(ctx, *group, chosen) {
			p.rebalancedBytes.Add(float64(group.RequiredBytes))
		}
	}
	return outcome
}

// listGroupsWithoutAlwaysOn returns those of the settled groups without an always-on member that this peer must leave.
// The members' IDs select one member of each group, with no bias toward any peer.
func (p *Placer) listGroupsWithoutAlwaysOn() []*Recruitment {
	return sliceutil.Filter(p.groupSettledBuckets(), func(group *Recruitment) bool {
		members := slices.SortedFunc(slices.Values(append(slices.Clip(group.Members), p.Peers.Self)), peers.Compare)
		key := peers.GetSetKey(members)
		return !peers.HasAlwaysOn(members) && members[int(key[len(key)-1])%len(members)] == p.Peers.Self
	})
}
