package upload

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/replication/bucket"
	"github.com/pumalo/pumalo/internal/replication/locator"
	"github.com/pumalo/pumalo/internal/replication/peers"
	"github.com/pumalo/pumalo/internal/sliceutil"
)

// This file steers the roots of frequent saves to one set of members at a time, so that they share requests, syncs and open
// connections, and avoid slow or paused peers without a substitute. A steered block is an ordinary block of the bucket that its
// hash selects, so reads, repair and the archive need not know (journal/cost-of-a-save.md).

const (
	// A set is used for maxSetCost or maxSetDuration, which spreads the blocks of a busy writer, and their readers. A block
	// costs its size and blockCost, which stands for its fragments' overhead.
	maxSetCost, blockCost = 2 << 20, 4 << 10
	maxSetDuration        = 10 * time.Second
	// Above maxOwnCostPerSecond a writer spreads its blocks over all sets, because the encoders of its own would fall behind.
	maxOwnCostPerSecond = 1.5 * (1 << 20)
	// minSetDuration limits the rate of searches for a set, each of which reads all cached locations.
	minSetDuration = 50 * time.Millisecond

	// maxSteeredBlockSize admits the root of a directory with a full log.
	maxSteeredBlockSize = 1 << 20

	// A set needs a maxMeanAttemptCount-th of the buckets. The search for a nonce gives up after attemptFactor times its mean.
	maxMeanAttemptCount, attemptFactor = 2048, 8

	// A set is slow if a member's latency is above twice the median of the peers used, plus slowLatencyMargin.
	slowLatencyMargin, initialMaxLatency = 5 * time.Millisecond, 20 * time.Millisecond
	// latencyLifetime after its last sample a peer counts as fast, so that it is tried again.
	latencyLifetime = time.Minute
)

// memberSet is the three members of some buckets.
type memberSet struct {
	locations []locator.Location
	buckets   []bucket.Number // ascending
}

// steering has the set that is in use.
type steering struct {
	mu         sync.Mutex
	set        *memberSet    // nil if the last search found none
	isAccepted []bool        // by bucket; immutable
	chooseTime time.Duration // an uptime
	cost       int           // of the blocks since chooseTime
	maxLatency time.Duration // above which the set is left
	latencies  map[*peers.Peer]storeLatency
	// hasLargeBlock reports one since chooseTime. That is the root of a busy directory, for which hundreds of writers wait.
	hasLargeBlock bool
}

// storeLatency is the smoothed duration of a peer's stores of up to maxSteeredBlockSize.
type storeLatency struct {
	mean, sampleTime time.Duration
	pendingTime      time.Duration // when a store in flight began, or zero
	isLate           bool          // it has answered no store since a block was to be redrafted for it
}

// measureStore records the latency of a store at target, from now until end is called, if target is in the set.
func (uploader *Uploader) measureStore(target *peers.Peer) (end func()) {
	s, startTime := &uploader.steering, uploader.Peers.GetUptime()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.set == nil || target == uploader.Peers.Self || !s.set.contains(target) {
		return func() {}
	}
	latency := s.latencies[target]
	latency.sampleTime, latency.pendingTime = startTime, cmp.Or(latency.pendingTime, startTime)
	s.latencies[target] = latency
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		now := uploader.Peers.GetUptime()
		mean := cmp.Or(s.latencies[target].mean, now-startTime)
		s.latencies[target] = storeLatency{mean: mean + (now-startTime-mean)/8, sampleTime: now}
	}
}

func (set *memberSet) contains(member *peers.Peer) bool {
	return slices.ContainsFunc(set.locations, func(location locator.Location) bool { return location.Peer == member })
}

// FindNonce implements storage.Blocks.
func (uploader *Uploader) FindNonce(block []byte) uint32 {
	if len(block) > maxSteeredBlockSize {
		return 0
	}
	isAccepted, bucketCount := uploader.getSteeredBuckets(len(block))
	if bucketCount == 0 {
		return 0
	}
	shift := 32 - uploader.Layout.Bits
	nonce := id.FindNonce(block, uint32(attemptFactor*uploader.Layout.Count/bucketCount), func(hashPrefix uint32) bool { return isAccepted[hashPrefix>>shift] })
	if nonce != 0 {
		uploader.steeredBlocks.Inc()
		uploader.redraftBudget.RecordRequests(1)
	}
	return nonce
}

// getSteeredBuckets returns the buckets for a further block of size bytes.
func (uploader *Uploader) getSteeredBuckets(size int) (isAccepted []bool, bucketCount int) {
	s, now := &uploader.steering, uploader.Peers.GetUptime()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.hasLargeBlock = s.hasLargeBlock || size > smallBlockLimit
	uploader.updateSetLocked(now)
	if s.set == nil {
		return nil, 0
	}
	s.cost += size + blockCost
	return s.isAccepted, len(s.set.buckets)
}

// updateSetLocked leaves a set that is slow, outdated or used up.
func (uploader *Uploader) updateSetLocked(now time.Duration) {
	s := &uploader.steering
	isUsable := s.set != nil && uploader.isPrompt(s.set, now) && uploader.isCurrent(s.set)
	isDue := !isUsable || s.cost >= maxSetCost || now-s.chooseTime >= maxSetDuration || s.isSlowLocked(s.set, now)
	if isDue && (now-s.chooseTime >= minSetDuration || s.set != nil && !isUsable) {
		uploader.chooseSetLocked(now)
	}
}

func (uploader *Uploader) isPrompt(set *memberSet, now time.Duration) bool {
	return !slices.ContainsFunc(set.locations, func(member locator.Location) bool {
		_, isLate := uploader.lateTargets.Load(member.Peer)
		return isLate || member.WriteBackoff.IsActive(now) || uploader.Peers.IsDown(member.Peer)
	})
}

// isCurrent reports whether the cached members of the set's first bucket are unchanged. Its buckets move together.
func (uploader *Uploader) isCurrent(set *memberSet) bool {
	return slices.Equal(listMemberLocations(uploader.Locator.GetLocations(set.buckets[0])), set.locations)
}

func listMemberLocations(locations []locator.Location) []locator.Location {
	isNoMember := func(location locator.Location) bool { return !location.State.IsMember() }
	if slices.ContainsFunc(locations, isNoMember) {
		return slices.DeleteFunc(slices.Clone(locations), isNoMember)
	}
	return locations
}

// isSlowLocked reports whether a member of set is late, or has a mean above maxLatency or a store in flight of twice that age.
func (s *steering) isSlowLocked(set *memberSet, now time.Duration) bool {
	return slices.ContainsFunc(set.locations, func(member locator.Location) bool {
		latency := s.latencies[member.Peer]
		return latency.isLate || latency.mean > s.maxLatency || latency.pendingTime != 0 && now-latency.pendingTime > 2*s.maxLatency
	})
}

// chooseSetLocked takes a random set that is not slow. One with this peer saves a third of the requests, and its members probe
// each other anyway.
func (uploader *Uploader) chooseSetLocked(now time.Duration) {
	s := &uploader.steering
	latencies, means := map[*peers.Peer]storeLatency{}, []time.Duration{}
	for member, latency := range s.latencies {
		if now-latency.sampleTime >= latencyLifetime {
			continue
		}
		if latencies[member] = latency; latency.mean > 0 {
			means = append(means, latency.mean)
		}
	}
	if s.maxLatency = initialMaxLatency; len(means) > 0 {
		slices.Sort(means)
		s.maxLatency = 2*means[(len(means)-1)/2] + slowLatencyMargin
	}
	isTooFast := s.cost >= maxSetCost && float64(s.cost) > maxOwnCostPerSecond*(now-s.chooseTime).Seconds()
	s.latencies, s.set, s.isAccepted, s.chooseTime, s.cost = latencies, nil, nil, now, 0
	usage := uploader.GetStoreUsage()
	var sets []*memberSet
	if !isTooFast && usage.FreeBytes > (usage.LiveBytes+usage.FreeBytes)/4 {
		sets = uploader.listFastSetsLocked(now, true)
	}
	if len(sets) == 0 {
		sets = uploader.listFastSetsLocked(now, false)
	}
	if len(sets) == 0 { // Every set has been slow once. Unsteered saves would meet all of those members, and share nothing.
		maps.DeleteFunc(latencies, func(_ *peers.Peer, latency storeLatency) bool { return latency.pendingTime == 0 })
		sets = uploader.listFastSetsLocked(now, false)
	}
	if len(sets) == 0 {
		return
	}
	if s.hasLargeBlock {
		sets, s.hasLargeBlock = s.preferMeasuredLocked(sets), false
	}
	s.set, s.isAccepted = sets[rand.N(len(sets))], make([]bool, uploader.Layout.Count)
	for _, b := range s.set.buckets {
		s.isAccepted[b] = true
	}
}

// preferMeasuredLocked returns those of sets whose members have all been measured. With n of them it returns all once in n+1
// calls, so their number grows. An unknown set costs handshakes, and may have a slow member (journal/frame-steps.md).
func (s *steering) preferMeasuredLocked(sets []*memberSet) []*memberSet {
	measured := sliceutil.Filter(sets, func(set *memberSet) bool {
		return !slices.ContainsFunc(set.locations, func(member locator.Location) bool { return s.latencies[member.Peer].mean == 0 })
	})
	if rand.N(len(measured)+1) == 0 {
		return sets
	}
	return measured
}

// listFastSetsLocked returns the large enough sets of exactly three members, none of them slow. With requiresSelf they include this peer.
func (uploader *Uploader) listFastSetsLocked(now time.Duration, requiresSelf bool) (sets []*memberSet) {
	byKey := map[peers.SetKey]*memberSet{}
	for number := range bucket.Number(uploader.Layout.Count) {
		candidate := memberSet{locations: listMemberLocations(uploader.Locator.GetLocations(number))}
		if len(candidate.locations) != bucket.CopyCount || requiresSelf && !candidate.contains(uploader.Peers.Self) {
			continue
		}
		var key peers.SetKey
		for _, member := range candidate.locations {
			key.AddPeer(member.Peer)
		}
		if byKey[key] == nil {
			byKey[key] = new(candidate)
			sets = append(sets, byKey[key])
		}
		byKey[key].buckets = append(byKey[key].buckets, number)
	}
	return slices.DeleteFunc(sets, func(set *memberSet) bool {
		return len(set.buckets)*maxMeanAttemptCount < uploader.Layout.Count || !uploader.isPrompt(set, now) || uploader.steering.isSlowLocked(set, now)
	})
}
