package upload

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/pumalo/pumalo/internal/replication/bucket"
	"github.com/pumalo/pumalo/internal/replication/locator"
	"github.com/pumalo/pumalo/internal/replication/peers"
	"github.com/pumalo/pumalo/internal/sliceutil"
)

// This file chooses the peers to which a block is sent.

// maxAlwaysOnAttemptCount limits the peers that a block tries for its always-on copies.
const maxAlwaysOnAttemptCount = bucket.AlwaysOnCopyCount + 3

// sendToFurtherTargetsLocked brings the synced and timely copies to CopyCount, of which requiredAlwaysOnCount are
// always on. counted has those copies.
func (b *outgoingBlock) sendToFurtherTargetsLocked(counted []*peers.Peer) {
	uploader := b.upload.uploader
	defer b.dispatchLocked(len(b.attempts))
	trySend := func(target *peers.Peer) bool {
		if target != nil {
			attempt := copyAttempt{target: target, startTime: uploader.Peers.GetUptime(), isAwaitingWindow: b.lane == largeLane, isForMember: uploader.isCachedMember(b.bucket, target)}
			attempt.requiresMember = attempt.isForMember && !b.isRelocated
			counted, b.attempts = append(counted, target), append(b.attempts, attempt)
		}
		return target != nil
	}
	for uploader.Peers.CountAlwaysOnCopies(counted) < b.requiredAlwaysOnCount {
		if !trySend(b.chooseAlwaysOnTargetLocked(counted)) {
			break
		}
	}
	for uploader.Peers.CountCopies(counted) < bucket.CopyCount && len(b.attempts) < maxTargetCount {
		if !trySend(b.chooseTargetLocked(counted)) {
			return
		}
	}
}

// isUsableLocked reports whether a copy on target would be new, and independent of counted.
func (b *outgoingBlock) isUsableLocked(target *peers.Peer, counted []*peers.Peer) bool {
	return b.findAttemptLocked(target) < 0 && b.upload.uploader.Peers.IsIndependent(target, counted)
}

// chooseTargetLocked returns an untried peer that is independent of counted, or nil. Peers that are down or in backoff
// come last.
func (b *outgoingBlock) chooseTargetLocked(counted []*peers.Peer) *peers.Peer {
	uploader := b.upload.uploader
	now := uploader.Peers.GetUptime()
	isUsable := func(target *peers.Peer) bool { return b.isUsableLocked(target, counted) }
	isUp := func(target *peers.Peer) bool { return isUsable(target) && !uploader.Peers.IsDown(target) }
	isPrompt := func(target *peers.Peer) bool { return isUp(target) && !target.WriteBackoff.IsActive(now) }
	for _, isEligible := range []func(*peers.Peer) bool{isPrompt, isUp, isUsable} {
		if target := uploader.chooseWriteTarget(b.bucket, isEligible); target != nil {
			return target
		}
	}
	return nil
}

// chooseAlwaysOnTargetLocked returns an untried always-on peer that is not down, full or stalled, or nil.
func (b *outgoingBlock) chooseAlwaysOnTargetLocked(counted []*peers.Peer) *peers.Peer {
	uploader := b.upload.uploader
	if len(sliceutil.Filter(b.attempts, copyAttempt.isAlwaysOn)) >= maxAlwaysOnAttemptCount {
		return nil
	}
	if uploader.Peers.CountAlwaysOnCopies(uploader.listCachedMembers(b.bucket)) < b.requiredAlwaysOnCount {
		uploader.Locator.MarkStale(b.bucket) // it may have moved to always-on peers
	}
	now := uploader.Peers.GetUptime()
	isUp := func(target *peers.Peer) bool {
		return target.IsAlwaysOn.Load() && int64(now) >= target.AlwaysOnRetryTime.Load() && b.isUsableLocked(target, counted) && !uploader.Peers.IsDown(target)
	}
	isPrompt := func(target *peers.Peer) bool { return isUp(target) && !target.WriteBackoff.IsActive(now) }
	for _, isEligible := range []func(*peers.Peer) bool{isPrompt, isUp} {
		if target := uploader.chooseWriteTarget(b.bucket, isEligible); target != nil {
			return target
		}
	}
	return findNearest(b.bucket, uploader.AlwaysOn.ListPeers(), isUp)
}

// countRequiredAlwaysOnCopies returns how many always-on copies a block of b waits for: as many as b has such members,
// because any further one would be handed over at once. A bucket that lacks a member may be about to recruit one.
func (uploader *Uploader) countRequiredAlwaysOnCopies(b bucket.Number) int {
	members := uploader.listCachedMembers(b)
	count := uploader.Peers.CountAlwaysOnCopies(members)
	if len(members) < bucket.CopyCount {
		return max(count, uploader.countPossibleAlwaysOnCopies())
	}
	return count
}

func (uploader *Uploader) listCachedMembers(b bucket.Number) []*peers.Peer {
	members := make([]*peers.Peer, 0, 2*bucket.CopyCount)
	for _, holder := range uploader.Locator.GetLocations(b) {
		if holder.State.IsMember() {
			members = append(members, holder.Peer)
		}
	}
	return members
}

func (uploader *Uploader) countPossibleAlwaysOnCopies() int {
	return uploader.Peers.CountAlwaysOnCopies(uploader.AlwaysOn.ListPeers())
}

// isCachedMember reports whether the cached locations of b list target as a member.
func (uploader *Uploader) isCachedMember(b bucket.Number, target *peers.Peer) bool {
	return slices.ContainsFunc(uploader.Locator.GetLocations(b), func(holder locator.Location) bool {
		return holder.Peer == target && holder.State.IsMember()
	})
}

// chooseWriteTarget returns an eligible member of b, else a substitute, else nil. A substitute is a peer that already
// publishes b, or else a neighbor.
func (uploader *Uploader) chooseWriteTarget(b bucket.Number, isEligible func(*peers.Peer) bool) *peers.Peer {
	var substitute *peers.Peer
	for _, holder := range uploader.Locator.GetLocations(b) {
		if !isEligible(holder.Peer) {
			continue
		}
		if holder.State.IsMember() {
			return holder.Peer
		}
		substitute = holder.Peer
	}
	// A member that is only late is still a member.
	if members := uploader.listCachedMembers(b); uploader.Peers.CountCopies(members) < bucket.CopyCount || slices.ContainsFunc(members, uploader.Peers.IsDown) {
		uploader.Locator.MarkStale(b)
	}
	if substitute != nil {
		return substitute
	}
	candidates := sliceutil.Map(uploader.Overlay.GetNeighbors(), uploader.Peers.GetPeer)
	if !uploader.Overlay.IsLeaf() {
		candidates = append(candidates, uploader.Peers.Self)
	}
	return findNearest(b, candidates, isEligible)
}

// findNearest returns the eligible candidate nearest to the key of b, so that different writers tend to choose the
// same one, or nil.
func findNearest(b bucket.Number, candidates []*peers.Peer, isEligible func(*peers.Peer) bool) (nearest *peers.Peer) {
	key, leastDistance := b.GetKey(), uint64(math.MaxUint64)
	for _, candidate := range candidates {
		distance := binary.BigEndian.Uint64(candidate.ID[:]) ^ binary.BigEndian.Uint64(key[:])
		if distance <= leastDistance && isEligible(candidate) {
			nearest, leastDistance = candidate, distance
		}
	}
	return nearest
}
