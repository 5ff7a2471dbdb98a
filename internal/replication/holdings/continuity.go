package holdings

import (
	"slices"

	"github.com/pumalo/pumalo/internal/overlay"
	"github.com/pumalo/pumalo/internal/replication/bucket"
	"github.com/pumalo/pumalo/internal/replication/peers"
	"github.com/pumalo/pumalo/internal/sliceutil"
)

// A member is continuous if it was one of its bucket's first members, or has caught up from a continuous member. A
// bucket whose reachable holders include no continuous member is recreated: it works, but may lack older blocks.
//
// A continuous member records the members that it last saw. After a restart, or if it loses one of them at a time when
// it may itself have been cut off, they may have taken saves without it. It is then unverified: it is continuous again
// only once it has caught up from a continuous member, or from all of its last members and theirs.
//
// A cluster is initialized once every bucket has had a member, so a vacant bucket has then lost its members. Peers
// pass that fact on in surveys and loads.

// IsClusterInitialized reports whether this peer knows that every bucket has had a member.
func (t *Table) IsClusterInitialized() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.isInitialized
}

// ObserveInitialization records that the cluster is initialized, if isInitialized is true.
func (t *Table) ObserveInitialization(isInitialized bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if isInitialized && !t.isInitialized {
		t.isInitialized = true
		t.saveSignal.Notify()
		t.ChangeSignal.Notify()
	}
}

// IsUnverified reports whether this member waits for LastMembers to become continuous.
func (held *Holding) IsUnverified() bool { return !held.IsContinuous && len(held.LastMembers) > 0 }

// MarkContinuous has no effect unless this peer is a member of b and is not continuous.
func (t *Table) MarkContinuous(b bucket.Number) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if held := &t.buckets[b]; !held.IsContinuous {
		t.setContinuityLocked(b, true, t.listNodeIDs(held.Members))
	}
}

// RecordLastMembers makes the members of the last survey the LastMembers of b, if this peer is continuous.
func (t *Table) RecordLastMembers(b bucket.Number) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if held := &t.buckets[b]; held.IsContinuous {
		t.setContinuityLocked(b, true, t.listNodeIDs(held.Members))
	}
}

// MarkUnverified makes this peer wait for the LastMembers of b.
func (t *Table) MarkUnverified(b bucket.Number) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.setContinuityLocked(b, false, t.buckets[b].LastMembers)
}

// InheritLastMembers makes this peer wait for lastMembers, if it is a member of b that has none of its own.
func (t *Table) InheritLastMembers(b bucket.Number, lastMembers []overlay.ID) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.buckets[b].LastMembers) == 0 {
		t.setContinuityLocked(b, false, lastMembers)
	}
}

func (t *Table) setContinuityLocked(b bucket.Number, isContinuous bool, lastMembers []overlay.ID) {
	if held := &t.buckets[b]; held.State.IsMember() && (held.IsContinuous != isContinuous || !slices.Equal(held.LastMembers, lastMembers)) {
		held.IsContinuous, held.LastMembers = isContinuous, lastMembers
		t.saveSignal.Notify()
	}
}

// listNodeIDs returns the sorted IDs of members and of this peer.
func (t *Table) listNodeIDs(members []*peers.Peer) []overlay.ID {
	sorted := slices.SortedFunc(slices.Values(append(slices.Clip(members), t.Peers.Self)), peers.Compare)
	return slices.Compact(sliceutil.Map(sorted, func(member *peers.Peer) overlay.ID { return member.ID }))
}

// GetCompleteness tells what it proves that this peer lacks a block of b.
func (t *Table) GetCompleteness(b bucket.Number) (isComplete, isRecreated bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	held := &t.buckets[b]
	return held.State.IsComplete(), held.State.IsComplete() && !held.IsContinuous
}
