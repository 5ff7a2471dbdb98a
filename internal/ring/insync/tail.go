package insync

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/ring/lease"
	"github.com/pumalo/pumalo/internal/ring/recovery"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
)

// Tail is the part of a member's log, synced or not, that follows its applied entry. It is not safe for concurrent use.
type Tail struct {
	applied recovery.Position
	entries []*raftpb.Entry
	sets    []*ringpb.InSyncSet // never changed in place

	confirmed recovery.Position // zero once that entry is replaced
	// confirmedIndex is the end of what remains of the confirmed entries, of any term.
	confirmedIndex uint64

	undecided *Undecided // a cache
}

// NewTail returns an empty tail. appliedSet may be nil.
func NewTail(applied recovery.Position, appliedSet *ringpb.InSyncSet) *Tail {
	t := &Tail{applied: applied}
	if appliedSet != nil {
		t.sets = []*ringpb.InSyncSet{appliedSet}
	}
	return t
}

// decodeEntry returns an empty payload for a membership change, and for a malformed entry, which the applier reports.
func decodeEntry(entry *raftpb.Entry) *ringpb.Entry {
	payload := &ringpb.Entry{}
	if entry.GetType() != raftpb.EntryNormal || payload.UnmarshalVTUnsafe(entry.Data) != nil {
		return &ringpb.Entry{}
	}
	return payload
}

// Append adds entries, which replace any from their first index on.
func (t *Tail) Append(entries []*raftpb.Entry) {
	if len(entries) == 0 {
		return
	}
	keptIndex := entries[0].GetIndex() - 1
	t.entries = append(t.entries[:keptIndex-t.applied.Index], entries...)
	for len(t.sets) > 0 && t.GetNewestSet().LogIndex > keptIndex {
		t.sets = t.sets[:len(t.sets)-1]
	}
	if t.confirmedIndex > keptIndex {
		t.confirmed, t.confirmedIndex = recovery.Position{}, keptIndex
	}
	for _, entry := range entries {
		if set := decodeEntry(entry).InSyncSet; set != nil {
			t.sets = append(slices.Clip(t.sets), set)
		}
	}
}

// RemoveApplied removes the first entry, which is at applied.
func (t *Tail) RemoveApplied(applied recovery.Position) {
	t.entries[0] = nil
	t.applied, t.entries, t.undecided = applied, t.entries[1:], nil
	if len(t.sets) > 1 && t.sets[1].LogIndex == applied.Index {
		t.sets = t.sets[1:]
	}
}

// ListSets returns the applied in-sync set and the later ones. The result is immutable.
func (t *Tail) ListSets() []*ringpb.InSyncSet { return t.sets }

// GetNewestSet returns the last of ListSets, or nil.
func (t *Tail) GetNewestSet() *ringpb.InSyncSet {
	if len(t.sets) == 0 {
		return nil
	}
	return t.sets[len(t.sets)-1]
}

// HasWitnesses reports whether any of ListSets has witnesses. A set without them lists no member.
func (t *Tail) HasWitnesses() bool {
	return slices.ContainsFunc(t.sets, func(set *ringpb.InSyncSet) bool { return len(set.Witnesses) > 0 })
}

// isListed reports whether a set is applied, and it and every later one list the given run of a member.
func (t *Tail) isListed(memberID, incarnation uint64) bool {
	return len(t.sets) > 0 && t.sets[0].LogIndex <= t.applied.Index &&
		!slices.ContainsFunc(t.sets, func(set *ringpb.InSyncSet) bool { return set.FindMember(memberID).GetIncarnation() != incarnation })
}

// confirm records that the member is about to confirm the entry at position to the leader of that entry's term.
func (t *Tail) confirm(position recovery.Position) {
	t.confirmed, t.confirmedIndex = position, max(t.confirmedIndex, position.Index)
}

// GetConfirmed returns the last confirmed entry, or zero if that was replaced.
func (t *Tail) GetConfirmed() recovery.Position { return t.confirmed }

// Undecided describes the entries that may be committed and that a member has not applied. It is immutable.
type Undecided struct {
	// End is the last entry that may be committed. A key that is not in Keys has the same pointer there as in the
	// applied state.
	End             recovery.Position
	Keys            map[id.Identity]bool
	HasTransactions bool
}

// GetUndecided covers the confirmed entries, and those up to endIndex, which is at least the member's commit index.
func (t *Tail) GetUndecided(endIndex uint64) *Undecided {
	entries, end := t.entries[:max(endIndex, t.confirmedIndex, t.applied.Index)-t.applied.Index], t.applied
	if count := len(entries); count > 0 {
		end = recovery.Position{Term: entries[count-1].GetTerm(), Index: entries[count-1].GetIndex()}
	}
	if t.undecided != nil && t.undecided.End == end {
		return t.undecided
	}
	t.undecided = &Undecided{End: end, Keys: map[id.Identity]bool{}}
	for _, entry := range entries {
		for _, encoded := range decodeEntry(entry).Batches {
			batch, err := ringpb.DecodeBatch(encoded)
			if err != nil {
				continue // no member can apply it
			}
			t.undecided.HasTransactions = t.undecided.HasTransactions || len(batch.Transactions) > 0
			for changed := range lease.ListChangedKeys(batch) {
				t.undecided.Keys[changed.Key] = true
			}
		}
	}
	return t.undecided
}
