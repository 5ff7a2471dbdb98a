package replication

import (
	"cmp"
	"context"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/overlay"
	"github.com/pumalo/pumalo/internal/replication/replicationpb"
	"github.com/pumalo/pumalo/internal/rpc"
)

const (
	// The pause between two comparisons doubles from the minimum to the maximum while they move nothing.
	minimumRebalanceInterval = time.Second
	maximumRebalanceInterval = 10 * time.Minute

	rebalanceSampleSize = 6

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

// getDonationLimit returns how many buckets donor may give to recipient.
func getDonationLimit(donor, recipient *replicationpb.Load) int {
	if getUtilization(donor) <= imbalanceThreshold*getUtilization(recipient) {
		return 0
	}
	equalizingCount := (getUtilization(donor) - getUtilization(recipient)) / (1/getUsableBytes(donor) + 1/getUsableBytes(recipient))
	return int(maxOvershoot * equalizingCount)
}

func (s *Service) runRebalanceLoop() {
	isAdvertised := false
	for interval := overlayQuietPeriod; goroutine.Sleep(s.lifetime, goroutine.AddJitter(interval)); {
		interval = min(2*interval, maximumRebalanceInterval)
		candidates := s.sampleCandidates(s.lifetime, rebalanceSampleSize, nil)
		hasMoved := s.rebalanceWithAny(candidates)
		isUnderloaded := !hasMoved && s.isUnderloaded(candidates)
		if hasMoved {
			interval = minimumRebalanceInterval
		} else if isUnderloaded {
			interval = min(interval, s.config.RepairGracePeriod/2)
		}
		if isUnderloaded != isAdvertised {
			isAdvertised = isUnderloaded
			s.advertiseUnderload(isUnderloaded)
		}
	}
}

func (s *Service) isUnderloaded(candidates []*candidate) bool {
	own := s.getLoad()
	var bucketCount, usableBytes float64
	for _, c := range candidates {
		bucketCount, usableBytes = bucketCount+float64(c.load.BucketCount), usableBytes+getUsableBytes(c.load)
	}
	return !own.IsDraining && float64(own.BucketCount) < math.Floor(bucketCount*getUsableBytes(own)/max(usableBytes, 1)/2)
}

func (s *Service) advertiseUnderload(isUnderloaded bool) {
	ctx, cancel := context.WithTimeout(s.lifetime, overlayTimeout)
	defer cancel()
	// After an error, the overlay retries by itself.
	if isUnderloaded {
		_ = s.config.Overlay.Publish(ctx, []overlay.Publication{{Key: underloadedKey}})
	} else {
		_ = s.config.Overlay.Unpublish(ctx, []overlay.ID{underloadedKey})
	}
}

func (s *Service) sampleUnderloadedPeers() []*peer {
	ctx, cancel := context.WithTimeout(s.lifetime, overlayTimeout)
	defer cancel()
	locations, _ := s.config.Overlay.LocateAtRoots(ctx, underloadedKey) // without them, the neighbors suffice
	indexes := rand.Perm(len(locations))[:min(len(locations), candidateSampleSize)]
	return mapSlice(indexes, func(index int) *peer { return s.getPeer(locations[index].Contact) })
}

// rebalanceWithAny moves one group of buckets to or from the candidate whose load differs most from this peer's.
func (s *Service) rebalanceWithAny(candidates []*candidate) (hasMoved bool) {
	ctx, cancel := context.WithTimeout(s.lifetime, 2*assignTimeout)
	defer cancel()
	own := s.getLoad()
	getLimit := func(c *candidate) int { return max(getDonationLimit(own, c.load), getDonationLimit(c.load, own)) }
	slices.SortFunc(candidates, func(a, b *candidate) int { return getLimit(b) - getLimit(a) })
	return slices.ContainsFunc(candidates, func(c *candidate) bool {
		if !s.mayDonate(c.load, own) {
			return s.donateBuckets(ctx, *c)
		}
		var response replicationpb.DonateResponse
		return s.callPeer(ctx, c.peer, donateMethod, own, &response) == nil && response.HasDonated
	})
}

// mayDonate reports whether a move is due. A new peer first stays empty for a while, because it often replaces one
// that has just left, and then repair fills it.
func (s *Service) mayDonate(donor, recipient *replicationpb.Load) bool {
	isSettled := donor.LiveBytes < trivialBytes || float64(recipient.UptimeSeconds) >= 2*s.config.RepairGracePeriod.Seconds()
	return isSettled && !recipient.IsCatchingUp && !recipient.IsDraining && getDonationLimit(donor, recipient) > 0
}

func (s *Service) handleDonate(ctx context.Context, _ *rpc.Caller, load *replicationpb.Load) (*replicationpb.DonateResponse, error) {
	recipient, err := s.decodePeer(load.Contact)
	if err != nil {
		return nil, err
	}
	return &replicationpb.DonateResponse{HasDonated: s.donateBuckets(ctx, candidate{recipient, load})}, nil
}

// donateBuckets has recipient replace this peer in one group of buckets, if that improves their balance. A group is
// halved only while it exceeds one peer's share of the buckets, which bounds the number of member sets.
func (s *Service) donateBuckets(ctx context.Context, recipient candidate) (hasDonated bool) {
	if s.placementLock.Acquire(ctx, 1) != nil {
		return false
	}
	defer s.placementLock.Release(1)
	own := s.getLoad()
	if !s.mayDonate(own, recipient.load) {
		return false
	}
	limit, share := getDonationLimit(own, recipient.load), max(1, s.layout.count/s.estimatePeerCount())
	isNearlyFull := own.FreeBytes < own.LiveBytes/8
	for _, group := range s.groupSettledBuckets() {
		for len(group.buckets) > limit && (len(group.buckets) > share || isNearlyFull) {
			group.halve()
		}
		if len(group.buckets) > limit || s.chooseCandidate(*group, []*candidate{&recipient}) == nil ||
			countInZone(group.members, recipient.Zone) > countInZone(group.members, s.self.Zone) {
			continue
		}
		if !s.assignBuckets(ctx, *group, &recipient) {
			return false
		}
		s.metrics.rebalancedBytes.Add(float64(group.requiredBytes))
		return true
	}
	return false
}

// groupSettledBuckets returns, largest first, the groups of complete buckets that have the same two partners.
func (s *Service) groupSettledBuckets() []*recruitment {
	groups := map[memberSetKey]*recruitment{}
	s.holdings.mu.Lock()
	defer s.holdings.mu.Unlock()
	for index := range s.holdings.buckets {
		held := &s.holdings.buckets[index]
		if held.state != stateComplete || !held.isSettled || len(held.partners) != CopyCount-1 {
			continue
		}
		key := getMemberSetKey(held.partners)
		if groups[key] == nil {
			groups[key] = &recruitment{members: held.partners, replacesSelf: true}
		}
		groups[key].addBucket(bucket(index), held.byteCount)
	}
	return slices.SortedFunc(maps.Values(groups), func(a, b *recruitment) int { return cmp.Compare(len(b.buckets), len(a.buckets)) })
}
