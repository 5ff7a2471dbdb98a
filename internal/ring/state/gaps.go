package state

import (
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
)

// Reassign makes a restored store the initial state of a new ring, and sets membership.RestoredIndex. It skips many commit
// indexes and epochs, because peers remember those that the old ring assigned after the backup.
//
// The store knows nothing of other rings that were restored since the backup. So commit indexes, epochs and the membership's
// version also skip to the clock, now, which no ring overtakes. now is zero if several members must reach the same state.
func (s *Store) Reassign(ctx context.Context, membership *ringpb.Membership, now time.Time) error {
	s.mutex.Lock()
	before := &ringpb.TimeSample{CommitIndex: s.metadata.CommitIndex, UnixNano: s.metadata.UnixNano}
	after := &ringpb.TimeSample{CommitIndex: before.CommitIndex + pointer.RestoreIndexGap}
	if now.After(time.Unix(0, 0)) {
		clockIndex := uint64(now.UnixMicro())
		// If the store's indexes already follow the clock, the gap would overtake it, and a later restore reuse them.
		if clockIndex > after.CommitIndex || s.metadata.Membership.RestoredIndex != 0 && clockIndex > before.CommitIndex {
			after.CommitIndex = clockIndex
		}
		after.UnixNano, membership.Version = now.UnixNano(), max(membership.Version, clockIndex)
	}
	s.metadata.Gaps = append(s.metadata.Gaps, &ringpb.Gap{Before: before, After: after})
	s.metadata.CommitIndex, membership.RestoredIndex = after.CommitIndex, after.CommitIndex
	s.metadata.Epoch = selectRestoredEpoch(s.metadata.Epoch, s.metadata.Membership.RestoredIndex != 0, now)
	s.metadata.InSyncSet = nil
	s.mutex.Unlock()
	s.ApplyMembership(s.GetSummary().Applied, membership)
	return s.Flush(ctx)
}

// selectRestoredEpoch returns the first epoch of a ring whose state has epoch. wasRestored means that it may follow the clock already.
func selectRestoredEpoch(epoch uint32, wasRestored bool, now time.Time) uint32 {
	const epochGap, clockEpochDuration, maxClockEpoch = 1 << 16, 250 * time.Millisecond, 15 << 28 // reached in 2057
	clockEpoch := int64(now.Sub(time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC)) / clockEpochDuration)
	if clockEpoch < maxClockEpoch && (clockEpoch > int64(epoch)+epochGap || wasRestored && clockEpoch > int64(epoch)) {
		return uint32(clockEpoch)
	}
	return epoch + epochGap
}

// checkIndexNotSkippedLocked fails with errkind.NotFound if only a replaced ring can have assigned index. It is for
// reads alone: a member of an earlier release ignores the gaps, and must apply each transaction alike.
func (s *Store) checkIndexNotSkippedLocked(index id.CommitIndex) error {
	for _, gap := range s.metadata.Gaps {
		if gap.Before.CommitIndex < uint64(index) && uint64(index) < gap.After.CommitIndex {
			return errkind.NotFound.Errorf("commit index %d was lost in a restore or recovery of the ring, which kept the commits up to @%d", index, gap.Before.CommitIndex)
		}
	}
	return nil
}

// checkTimeNotSkippedLocked fails with errkind.Expired if a replaced ring can have had another tree at unixNano, which
// resolves to index. The index limits the effect of a clock that was ahead during the restore.
func (s *Store) checkTimeNotSkippedLocked(unixNano int64, index uint64) error {
	for _, gap := range s.metadata.Gaps {
		if gap.Before.UnixNano <= unixNano && unixNano < gap.After.UnixNano && index <= gap.After.CommitIndex {
			return errkind.Expired.Errorf("the history from %s to %s was lost in a restore or recovery of the ring, which kept the commits up to @%d",
				formatTime(gap.Before.UnixNano), formatTime(gap.After.UnixNano), gap.Before.CommitIndex)
		}
	}
	return nil
}

// PinBackupTree makes the backup's snapshot, if the store has one, name the store's own tree instead of the previous
// backup's, which may have been collected. It precedes Reassign.
func (s *Store) PinBackupTree() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if record := proto.CloneOf(s.records.get([]byte(pointer.BackupSnapshotKey))); string(record.GetValue()) == pointer.BackupSnapshotValue {
		record.PinnedIndex = s.metadata.CommitIndex
		s.records.put(record)
		s.pending.recordKeys[pointer.BackupSnapshotKey] = struct{}{}
	}
}

// HasSwapAfter reports whether a commit after index has changed a pointer. It may read every pointer.
func (s *Store) HasSwapAfter(index id.CommitIndex) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for shard := range s.pointers {
		if slices.ContainsFunc(s.pointers[shard].slots, func(row historyRow) bool { return row.Index > index }) {
			return true
		}
	}
	return false
}
