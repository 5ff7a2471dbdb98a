package holdings

import "github.com/pumalo/pumalo/internal/replication/bucket"

// A member is continuous if it was one of its bucket's first members, or has caught up from a continuous member. A
// bucket whose reachable holders include no continuous member is recreated: it works, but may lack older blocks.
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

// MarkContinuous has no effect unless this peer is a member of b.
func (t *Table) MarkContinuous(b bucket.Number) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if held := &t.buckets[b]; held.State.IsMember() && !held.IsContinuous {
		held.IsContinuous = true
		t.saveSignal.Notify()
	}
}

// GetCompleteness tells what it proves that this peer lacks a block of b.
func (t *Table) GetCompleteness(b bucket.Number) (isComplete, isRecreated bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	held := &t.buckets[b]
	return held.State.IsComplete(), held.State.IsComplete() && !held.IsContinuous
}
