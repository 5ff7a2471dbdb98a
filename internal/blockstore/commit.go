package blockstore

import (
	"context"
	"fmt"
	"time"

	"github.com/pumalo/pumalo/internal/id"
)

// A change goes through three steps, all on its caller's goroutine:
//
//  1. Under appendLock it waits until none of its blocks has a pending record, plans its records from the index, and
//     writes them. So the plan is atomic with respect to every other change to those blocks.
//  2. The first of a commit's writers to obtain syncLock syncs for all of them, while others write the next commit.
//  3. That writer applies the commit's records to the index.

// commit is the group of records that one sync covers.
type commit struct {
	segment *segment
	records []record
	done    chan struct{}
	err     error // valid once done is closed
}

// plannedRecord is a record to append, with its data if it is a block record.
type plannedRecord struct {
	record
	data []byte
}

// change appends the records that plan returns, and waits until they are durable and applied. hashes lists every block
// that plan examines.
func (s *Store) change(ctx context.Context, hashes []id.Hash, plan func() ([]plannedRecord, error)) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	if err := s.appendLock.acquire(ctx); err != nil {
		return err
	}
	commit, err := s.planAndAppend(ctx, hashes, plan)
	s.appendLock.release()
	if err != nil || commit == nil {
		return err
	}
	if err := s.waitForCommit(ctx, commit); err != nil {
		return err
	}
	return commit.err
}

func (s *Store) planAndAppend(ctx context.Context, hashes []id.Hash, plan func() ([]plannedRecord, error)) (*commit, error) {
	if s.writer.isClosed {
		return nil, errClosed
	}
	// Waiting with appendLock held delays other writers by at most two syncs, and cannot starve.
	for blocker := s.findPendingCommit(hashes); blocker != nil; blocker = s.findPendingCommit(hashes) {
		if err := s.waitForCommit(ctx, blocker); err != nil {
			return nil, err
		}
	}
	planned, err := plan()
	if err != nil || len(planned) == 0 {
		return nil, err
	}
	segment, err := s.writeRecords(planned)
	s.mu.Lock()
	defer s.mu.Unlock()
	if err != nil {
		for i := range planned {
			s.applyFailedRecordLocked(&planned[i].record)
		}
		return nil, err
	}
	if s.mu.openCommit == nil {
		s.mu.openCommit = &commit{segment: segment, done: make(chan struct{})}
	}
	commit := s.mu.openCommit
	for i := range planned {
		commit.records = append(commit.records, planned[i].record)
		s.mu.pending[planned[i].hash] = commit
	}
	return commit, nil
}

func (s *Store) findPendingCommit(hashes []id.Hash) *commit {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, hash := range hashes {
		if commit := s.mu.pending[hash]; commit != nil {
			return commit
		}
	}
	return nil
}

// waitForCommit returns nil once c has finished, successfully or not. It syncs c unless another caller does.
func (s *Store) waitForCommit(ctx context.Context, c *commit) error {
	select {
	case <-c.done:
	case <-ctx.Done():
		return ctx.Err()
	case s.syncLock <- struct{}{}:
		// With syncLock held, c is either finished or still the open commit.
		select {
		case <-c.done:
		default:
			s.syncOpenCommit()
		}
		s.syncLock.release()
	}
	return nil
}

// finishCommits returns once no record is pending. The caller holds appendLock.
func (s *Store) finishCommits() {
	s.syncLock <- struct{}{}
	defer s.syncLock.release()
	s.syncOpenCommit()
}

// syncOpenCommit syncs and applies the open commit, if there is one. The caller holds syncLock.
func (s *Store) syncOpenCommit() {
	s.mu.Lock()
	commit := s.mu.openCommit
	if commit == nil {
		s.mu.Unlock()
		return
	}
	s.mu.openCommit = nil
	segment := commit.segment
	commit.err = segment.syncError
	s.mu.Unlock()
	defer close(commit.done)

	if commit.err == nil {
		start := time.Now()
		if err := segment.file.SyncData(); err != nil {
			commit.err = s.reportWriteError(fmt.Errorf("sync segment %s: %w", segment.getName(), err))
		}
		s.metrics.syncSeconds.Observe(time.Since(start).Seconds())
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	for i := range commit.records {
		r := &commit.records[i]
		delete(s.mu.pending, r.hash)
		if commit.err != nil {
			s.applyFailedRecordLocked(r)
			continue
		}
		segment.records = append(segment.records, *r)
		s.accountDeletionLocked(segment, r)
		s.applyRecordLocked(r, segment.number)
	}
	for _, subscriber := range s.mu.subscribers {
		subscriber.Notify()
	}
	if commit.err != nil {
		segment.syncError, segment.hasFailedRecords, segment.hasStrayCopies = commit.err, true, true
		s.maintenanceSignal.Notify()
	}
}

// applyFailedRecordLocked handles a record that may or may not be on disk. A deletion is applied regardless: a block
// that a restart could delete must not be confirmed to anybody. If the record was lost, a restart restores the block.
func (s *Store) applyFailedRecordLocked(r *record) {
	if r.kind == deletionRecord {
		s.applyRecordLocked(r, 0)
	}
}

func (s *Store) applyRecordLocked(r *record, segmentNumber uint32) {
	before, after := s.index.apply(r, segmentNumber)
	wasStored, isStored := before.segment != 0, after.segment != 0
	if before.segment != after.segment || before.offset != after.offset {
		delete(s.mu.unreadable, r.hash)
	}
	if _, wasQuarantined := s.mu.quarantined[r.hash]; wasQuarantined && isStored {
		s.forgetQuarantinedLocked(r.hash)
	}
	if isStored {
		s.accountEntryLocked(after, 1)
	}
	if wasStored {
		s.accountEntryLocked(before, -1)
		for _, number := range []uint32{before.segment, before.stampSegment} {
			if number != 0 && s.needsCompactionLocked(s.mu.segments[number]) {
				s.maintenanceSignal.Notify()
			}
		}
	}
	switch {
	case s.mu.observer == nil || wasStored == isStored:
	case isStored:
		s.mu.observer(after.Entry, true)
	default:
		s.mu.observer(before.Entry, false)
	}
}

// accountEntryLocked adds entry to the usage counters, or subtracts it if sign is -1.
func (s *Store) accountEntryLocked(entry indexEntry, sign int64) {
	s.mu.blockCount += sign
	s.mu.liveBytes += sign * int64(entry.Size)
	s.mu.segments[entry.segment].liveBytes += sign * (recordHeaderSize + int64(entry.Size))
	if entry.stampSegment != 0 {
		s.mu.segments[entry.stampSegment].liveBytes += sign * recordHeaderSize
	}
}

// accountDeletionLocked counts r as live if it is a deletion record that must outlive the segment that contains it.
func (s *Store) accountDeletionLocked(segment *segment, r *record) {
	if s.isNeededDeletionLocked(segment, r) {
		segment.deletionBytes += recordHeaderSize
		segment.deletionsByTarget[r.argument] += recordHeaderSize
	}
}

func (s *Store) isNeededDeletionLocked(segment *segment, r *record) bool {
	return r.kind == deletionRecord && r.argument != segment.number && s.mu.segments[r.argument] != nil
}
