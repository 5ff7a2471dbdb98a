package placement

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/overlay"
	"github.com/pumalo/pumalo/internal/replication/bucket"
	"github.com/pumalo/pumalo/internal/replication/locator"
	"github.com/pumalo/pumalo/internal/replication/peers"
	"github.com/pumalo/pumalo/internal/replication/replicationpb"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/sliceutil"
)

const (
	// The pause between two comparisons doubles from the minimum to the maximum while they move nothing.
	minimumRebalanceInterval = time.Second
	maximumRebalanceInterval = 10 * time.Minute

	rebalanceSampleSize = 6

	// An unverified bucket stays on this peer for unverifiedPeriod after its start, while its last members may return.
	unverifiedPeriod = 24 * time.Hour

	// TrivialBytes is a size whose copying costs too little to be worth avoiding.
	TrivialBytes = 1 << 20

	// imbalanceThreshold is the ratio of two peers' utilizations above which buckets move.
	imbalanceThreshold = 1.4
	// maxOvershoot limits a move, relative to the number of buckets that would make the two peers equal. Below 2, each
	// move reduces the imbalance.
	maxOvershoot = 1.3
)

// underloadedKey is published by peers with less than half of their share, so that repair fills them first and
// rebalancing need not copy the same amount again.
var underloadedKey = overlay.HashID([]byte("underloaded"))

// getUtilization returns the fraction of its space that a peer's buckets take, up to a constant. All buckets have
// about the same size.
func getUtilization(load *replicationpb.Load) float64 {
	return float64(load.BucketCount) / getUsableBytes(load)
}

// getMoveLimit returns how many buckets source may give to recipient.
func getMoveLimit(source, recipient *replicationpb.Load) int {
	if getUtilization(source) <= imbalanceThreshold*getUtilization(recipient) {
		return 0
	}
	equalizingCount := (getUtilization(source) - getUtilization(recipient)) / (1/getUsableBytes(source) + 1/getUsableBytes(recipient))
	return int(maxOvershoot * equalizingCount)
}

// RunRebalanceLoop compares this peer's load with its neighbors' until Lifetime ends.
func (p *Placer) RunRebalanceLoop() {
	isAdvertised := false
	for interval := overlayQuietPeriod; p.waitForRebalance(goroutine.AddJitter(interval)); {
		interval = min(2*interval, maximumRebalanceInterval)
		candidates := p.sampleCandidates(p.Lifetime, rebalanceSampleSize, nil)
		hasMoved := p.rebalanceWithAny(candidates) || p.spreadOverZones(candidates)
		isUnderloaded := !hasMoved && p.isUnderloaded(candidates)
		if hasMoved {
			interval = minimumRebalanceInterval
		} else if isUnderloaded {
			interval = min(interval, p.RepairGracePeriod/2)
		}
		if isUnderloaded != isAdvertised {
			isAdvertised = isUnderloaded
			locator.SetPublished(p.Lifetime, p.Overlay, underloadedKey, isUnderloaded)
		}
	}
}

// waitForRebalance reports false once Lifetime has ended. It returns early on an always-on peer that is nearly full,
// which must give up second copies while it has space: once full, it leaves each bucket of which it misses a block.
func (p *Placer) waitForRebalance(delay time.Duration) bool {
	for ; delay > maximumAlwaysOnInterval && p.Peers.Self.IsAlwaysOn.Load(); delay -= maximumAlwaysOnInterval {
		if isRunning := goroutine.Sleep(p.Lifetime, maximumAlwaysOnInterval); !isRunning || isNearlyFull(p.getLoad()) {
			return isRunning
		}
	}
	return goroutine.Sleep(p.Lifetime, delay)
}

func (p *Placer) isUnderloaded(candidates []*candidate) bool {
	own := p.getLoad()
	var bucketCount, usableBytes float64
	for _, c := range candidates {
		if own.IsAlwaysOn || !c.load.IsAlwaysOn { // always-on peers have more than their share on purpose
			bucketCount, usableBytes = bucketCount+float64(c.load.BucketCount), usableBytes+getUsableBytes(c.load)
		}
	}
	return !own.IsDraining && float64(own.BucketCount) < math.Floor(bucketCount*getUsableBytes(own)/max(usableBytes, 1)/2)
}

func (p *Placer) sampleUnderloadedPeers() []*peers.Peer {
	ctx, cancel := context.WithTimeout(p.Lifetime, locator.OverlayTimeout)
	defer cancel()
	locations, _ := p.Overlay.LocateAtRoots(ctx, underloadedKey) // without them, the neighbors suffice
	return sliceutil.Map(sliceutil.Sample(locations, candidateSampleSize), func(published overlay.Location) *peers.Peer {
		return p.Peers.GetPeer(published.Contact)
	})
}

// rebalanceWithAny moves one group of buckets to or from the candidate whose load differs most from this peer's.
func (p *Placer) rebalanceWithAny(candidates []*candidate) (hasMoved bool) {
	ctx, cancel := context.WithTimeout(p.Lifetime, 2*assignTimeout)
	defer cancel()
	own := p.getLoad()
	getLimit := func(c *candidate) int { return max(getMoveLimit(own, c.load), getMoveLimit(c.load, own)) }
	slices.SortFunc(candidates, func(a, b *candidate) int { return getLimit(b) - getLimit(a) })
	return slices.ContainsFunc(candidates, func(c *candidate) bool {
		if !p.isMoveDue(c.load, own) {
			return p.moveBuckets(ctx, *c)
		}
		var response replicationpb.RebalanceResponse
		return p.Peers.CallPeer(ctx, c.Peer, replicationpb.RebalanceMethod, own, &response) == nil && response.HasMoved
	})
}

// isMoveDue reports whether a move is due. A new peer first stays empty for a while, because it often replaces one
// that has just left, and then repair fills it.
func (p *Placer) isMoveDue(source, recipient *replicationpb.Load) bool {
	isSettled := source.LiveBytes < TrivialBytes || float64(recipient.UptimeSeconds) >= 2*p.RepairGracePeriod.Seconds()
	return isSettled && !recipient.IsCatchingUp && !recipient.IsDraining && getMoveLimit(source, recipient) > 0
}

func (p *Placer) handleRebalance(ctx context.Context, _ *rpc.Caller, load *replicationpb.Load) (*replicationpb.RebalanceResponse, error) {
	recipient, err := p.Peers.DecodePeer(load.Contact)
	if err != nil {
		return nil, err
	}
	return &replicationpb.RebalanceResponse{HasMoved: p.moveBuckets(ctx, candidate{recipient, load})}, nil
}

// moveBuckets has recipient replace this peer in one group of buckets, if that improves their balance. A group is
// halved only while it exceeds one peer's share of the buckets, which bounds the number of member sets.
func (p *Placer) moveBuckets(ctx context.Context, recipient candidate) (hasMoved bool) {
	if p.placementLock.Acquire(ctx, 1) != nil {
		return false
	}
	defer p.placementLock.Release(1)
	own := p.getLoad()
	if !p.isMoveDue(own, recipient.load) {
		return false
	}
	limit, share := getMoveLimit(own, recipient.load), p.getShare()
	groups := p.groupSettledBuckets()
	if own.IsAlwaysOn && !recipient.load.IsAlwaysOn {
		groups = p.selectReleasableGroups(groups, isNearlyFull(own))
	} else if !recipient.load.IsAlwaysOn && !isNearlyFull(own) { // the recipient might have to pass the copy on
		groups = slices.DeleteFunc(groups, func(group *Recruitment) bool { return p.IsAlwaysOnMovePending(group.Members) })
	}
	for _, group := range groups {
		for len(group.Buckets) > limit && (len(group.Buckets) > share || isNearlyFull(own)) {
			group.halve()
		}
		if len(group.Buckets) > limit || p.chooseCandidate(*group, []*candidate{&recipient}) == nil ||
			countInZone(group.Members, recipient.Zone) > countInZone(group.Members, p.Peers.Self.Zone) {
			continue
		}
		if !p.assignBuckets(ctx, *group, &recipient) {
			return false
		}
		p.rebalancedBytes.Add(float64(group.RequiredBytes))
		return true
	}
	return false
}

// groupSettledBuckets returns, largest first, the groups of complete buckets that have the same two partners.
func (p *Placer) groupSettledBuckets() []*Recruitment {
	groups := map[peers.SetKey]*Recruitment{}
	for _, b := range p.Layout.ListBuckets() {
		held := p.Holdings.GetHolding(b)
		if held.State != bucket.Complete || !held.IsSettled || len(held.Partners) != bucket.CopyCount-1 ||
			held.IsUnverified() && p.Peers.GetUptime() < unverifiedPeriod {
			continue
		}
		key := peers.GetSetKey(held.Partners)
		if groups[key] == nil {
			groups[key] = &Recruitment{Members: held.Partners, ReplacesSelf: true}
		}
		groups[key].AddBucket(b, held.ByteCount)
	}
	return slices.SortedFunc(maps.Values(groups), func(a, b *Recruitment) int { return cmp.Compare(len(b.Buckets), len(a.Buckets)) })
}
