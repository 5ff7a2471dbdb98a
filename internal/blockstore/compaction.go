package blockstore

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/atomicfile"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/id"
)

const (
	// compactionBatchBytes bounds how long a foreground write waits behind compaction.
	compactionBatchBytes = 1 << 20
	// minActiveGarbage is the garbage from which sealing the active segment early is worthwhile.
	minActiveGarbage = 1 << 20
	// maintenanceRetryDelay follows a failed round, and maintenanceDelay collects the deletions of one sweep.
	maintenanceRetryDelay = 2 * time.Second
	maintenanceDelay      = 100 * time.Millisecond
)

// runMaintenance is the only goroutine that writes index files and removes segments while the store is open.
func (s *Store) runMaintenance() {
	for s.maintenanceSignal.Wait(s.lifetime) && goroutine.Sleep(s.lifetime, maintenanceDelay) {
		if err := s.resizeBallast(); err != nil {
			s.config.Logger.Warn("cannot allocate the ballast file", "error", err)
		}
		if err := errors.Join(s.compactSegments(), s.writeIndexFiles(), s.saveQuarantineList(s.lifetime)); err != nil && s.lifetime.Err() == nil {
			s.config.Logger.Warn("block store maintenance failed and will be retried", "error", err)
			goroutine.Sleep(s.lifetime, maintenanceRetryDelay)
			s.maintenanceSignal.Notify()
		}
		s.selectSegmentToEncrypt()
	}
}

// needsCompactionLocked selects segments that are half garbage, which bounds write amplification at 2. Close to the
// capacity or to a full file system, a sixteenth suffices.
func (s *Store) needsCompactionLocked(segment *segment) bool {
	garbageBytes := segment.end - segment.liveBytes - segment.deletionBytes
	if segment.hasStrayCopies || segment.mustRewrite || segment.mustEncrypt {
		return true
	}
	if segment == s.mu.active && garbageBytes < min(minActiveGarbage, s.getSegmentSizeLimitLocked()/4) {
		return false
	}
	if s.mu.diskBytes > s.config.Capacity/4*3 || s.mu.diskReading.getSpareBytes(dataClass) < s.getSegmentSizeLimitLocked() {
		return garbageBytes*16 >= segment.end
	}
	return garbageBytes*2 >= segment.end
}

func (s *Store) isCompactionDue() bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, segment := range s.mu.segments {
		if s.needsCompactionLocked(segment) {
			return true
		}
	}
	return false
}

// compactSegments compacts each segment that needs it. Those with stray copies go first, because the deletion record
// of a block is dropped with the segment of its indexed copy. The others go in order of the space that they take to
// rewrite, which lets a full disk make progress.
func (s *Store) compactSegments() error {
	type candidate struct {
		*segment
		cost int64
	}
	if err := s.GetDiskFailure(); err != nil {
		return err
	}
	var candidates []candidate
	s.mu.RLock()
	for _, segment := range s.mu.segments {
		if segment.hasStrayCopies {
			candidates = append(candidates, candidate{segment, -1})
		} else if s.needsCompactionLocked(segment) {
			candidates = append(candidates, candidate{segment, segment.liveBytes + segment.deletionBytes})
		}
	}
	s.mu.RUnlock()
	slices.SortFunc(candidates, func(a, b candidate) int {
		return cmp.Or(cmp.Compare(a.cost, b.cost), cmp.Compare(a.number, b.number))
	})
	var firstError error
	for _, candidate := range candidates {
		if s.lifetime.Err() != nil {
			break
		}
		if err := s.compactSegment(candidate.segment); err != nil && firstError == nil {
			firstError = fmt.Errorf("compact segment %s: %w", candidate.getName(), err)
		}
	}
	return firstError
}

// compactSegment appends the records of victim that are still needed to the log, and then removes victim.
func (s *Store) compactSegment(victim *segment) error {
	if err := s.appendLock.acquire(s.lifetime); err != nil {
		return err
	}
	if s.mu.active == victim {
		// The segment may have looked like garbage only because its newest records were not yet applied.
		s.finishCommits()
	}
	s.mu.RLock()
	isNeeded, isActive := s.needsCompactionLocked(victim), s.mu.active == victim
	s.mu.RUnlock()
	if isNeeded && isActive {
		s.sealActiveSegment()
	}
	s.appendLock.release()
	if !isNeeded {
		return nil
	}

	records, err := victim.records, error(nil)
	if !victim.needsIndexFile {
		records, _, err = s.readRecords(victim, victim.fileSize)
	}
	if err != nil {
		s.config.Logger.Warn("compacting an unreadable segment from the in-memory index", "segment", victim.getName(), "error", err)
	}
	if err := s.moveRecords(victim, records); err != nil {
		return err
	}
	if s.getLiveBytes(victim) > 0 {
		// Damage hid some records from the scan.
		if err := s.moveRecords(victim, s.listIndexedRecords(victim)); err != nil {
			return err
		}
	}
	if liveBytes := s.getLiveBytes(victim); liveBytes != 0 {
		return fmt.Errorf("%d bytes are still live", liveBytes)
	}
	return s.removeSegment(victim)
}

func (s *Store) getLiveBytes(segment *segment) int64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return segment.liveBytes
}

// listIndexedRecords reconstructs the live block and stamp records of a segment from the in-memory index.
func (s *Store) listIndexedRecords(segment *segment) (records []record) {
	for entry := range s.index.iterateRange(id.Hash{}, lastHash) {
		if entry.segment == segment.number {
			records = append(records, entry.getRecord())
		} else if entry.stampSegment == segment.number {
			records = append(records, record{kind: stampRecord, hash: entry.Hash, epoch: entry.Epoch})
		}
	}
	return records
}

func (e indexEntry) getRecord() record {
	return record{kind: blockRecord, hash: e.Hash, argument: e.Size, offset: e.offset}
}

// getReplacement returns the record that replaces r, a record of victim, or false if r is garbage.
func (s *Store) getReplacement(victim *segment, r record) (record, bool) {
	if r.kind == deletionRecord {
		s.mu.RLock()
		defer s.mu.RUnlock()
		return r, s.isNeededDeletionLocked(victim, &r)
	}
	entry, _ := s.index.get(r.hash)
	if r.kind == stampRecord {
		return r, entry.stampSegment == victim.number && entry.segment != victim.number && entry.Epoch == r.epoch
	}
	r.epoch = entry.Epoch
	return r, entry.segment == victim.number && entry.offset == r.offset
}

// moveRecords appends the live ones among records in batches. It pauses after each batch for as long as the batch
// took, which leaves at least half of the disk's time to the foreground.
func (s *Store) moveRecords(victim *segment, records []record) error {
	for len(records) > 0 {
		start := time.Now()
		var batch []plannedRecord
		for batchBytes := int64(0); len(records) > 0 && batchBytes < compactionBatchBytes; records = records[1:] {
			r := plannedRecord{record: records[0]}
			if _, isLive := s.getReplacement(victim, r.record); !isLive {
				continue
			}
			if r.kind == blockRecord {
				var err error
				if r.data, err = s.Get(r.hash); errors.Is(err, errClosed) {
					return err
				} else if err != nil {
					continue // an unreadable block stays live, and keeps its segment
				}
			}
			batch = append(batch, r)
			batchBytes += r.getSize()
		}
		if err := s.replaceRecords(victim, batch); err != nil {
			return err
		}
		if len(records) > 0 {
			goroutine.Sleep(s.lifetime, time.Since(start))
		}
	}
	return nil
}

// replaceRecords appends those records of victim in batch that are still live.
func (s *Store) replaceRecords(victim *segment, batch []plannedRecord) error {
	hashes := make([]id.Hash, len(batch))
	for index, r := range batch {
		hashes[index] = r.hash
	}
	return s.change(s.lifetime, hashes, func() (planned []plannedRecord, _ error) {
		for _, r := range batch {
			if replacement, isLive := s.getReplacement(victim, r.record); isLive {
				planned = append(planned, plannedRecord{record: replacement, data: r.data})
			}
		}
		return planned, nil
	})
}

// removeSegment removes a segment that the index no longer refers to. The deletion records that target it become
// garbage only once the removal is durable.
func (s *Store) removeSegment(victim *segment) error {
	for _, name := range []string{victim.getName() + indexSuffix, victim.getFileName()} {
		if err := s.removeFile(name); err != nil {
			return err
		}
	}
	if err := atomicfile.SyncDirectory(s.config.FS, s.config.Directory); err != nil {
		return err
	}
	s.mu.Lock()
	delete(s.mu.segments, victim.number)
	s.removedSegmentCount.Add(1)
	s.mu.diskBytes -= victim.fileSize
	s.mu.diskReading.expiry = time.Time{}
	for _, segment := range s.mu.segments {
		segment.deletionBytes -= segment.deletionsByTarget[victim.number]
		delete(segment.deletionsByTarget, victim.number)
	}
	s.mu.Unlock()
	victim.release()
	s.metrics.compactedBytes.Add(float64(victim.fileSize))
	s.maintenanceSignal.Notify()
	return nil
}
