package fragmentstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/archive/fragment"
	"github.com/pumalo/pumalo/internal/goroutine"
)

const (
	// syncDelay collects the writes of many senders into one sync.
	syncDelay = 2 * time.Second
	// batchBytes bounds how long compaction and the scrub hold the lock.
	batchBytes = 1 << 20
	// maxSmallSegmentCount limits the small segments, of which each restart leaves one.
	maxSmallSegmentCount = 16

	// The scrub has the schedule and the rate of the block store's.
	firstScrubDelay     = 10 * time.Minute
	scrubInterval       = 6 * time.Hour
	scrubBytesPerSecond = 2 << 20
	// minScrubInterval separates the passes that damage and read errors start.
	minScrubInterval = 10 * time.Second

	// readErrorTimeout is how long unreadable fragments are kept.
	readErrorTimeout = 10 * time.Minute
)

func (s *Store) runMaintenance() {
	for s.changeSignal.Wait(s.lifetime) && goroutine.Sleep(s.lifetime, syncDelay) {
		err := errors.Join(s.syncActiveSegment(), s.dropUnreadableSegments())
		for _, victim := range s.selectVictims() {
			err = errors.Join(err, s.compactSegment(victim))
		}
		if err != nil && s.lifetime.Err() == nil {
			s.config.Logger.Warn("fragment store maintenance failed", "error", err)
		}
	}
}

// syncActiveSegment lets readers continue during the sync. Only the maintenance loop may call it.
func (s *Store) syncActiveSegment() error {
	err := s.runLocked(shared, func() error {
		synced := s.active
		if synced == nil || synced.syncError != nil {
			return nil
		}
		if synced.syncError = synced.file.SyncData(); synced.syncError == nil {
			synced.syncedCount = synced.entryCount
		}
		return synced.syncError
	})
	if err == nil {
		return nil
	}
	return errors.Join(err, s.runLocked(exclusive, func() error {
		if s.active != nil && s.active.syncError != nil {
			s.sealSegment(s.active)
		}
		return nil
	}))
}

func (s *Store) dropUnreadableSegments() error {
	return s.runLocked(exclusive, func() error {
		if slices.ContainsFunc(s.segments, func(checked *segment) bool { return checked.isSuspect.Swap(false) }) {
			s.rebuildSummaries()
		}
		return nil
	})
}

// selectVictims returns the segments that are a quarter garbage or still plaintext, and the small ones if there are many.
func (s *Store) selectVictims() (victims []*segment) {
	_ = s.runLocked(shared, func() error { // a closed store has no victims
		var small []*segment
		for _, candidate := range s.segments {
			switch diskBytes := candidate.getDiskBytes(); {
			case candidate.liveBytes*4 <= diskBytes*3, candidate.mustRewrite, s.needsEncryption(candidate):
				victims = append(victims, candidate)
			case candidate != s.active && diskBytes < s.getSegmentSizeLimit()/16 && candidate.entryCount < maxSegmentEntries/4:
				small = append(small, candidate)
			}
		}
		if len(small) > maxSmallSegmentCount {
			victims = append(victims, small...)
		}
		return nil
	})
	return victims
}

// visitBatches calls visit for the live fragments of a segment, in the order of the file and in batches of batchBytes.
func (s *Store) visitBatches(visited *segment, visit func([]location) error) error {
	var entries []entry
	err := s.runLocked(shared, func() (err error) {
		if visited.file == nil {
			return nil
		}
		if entries, err = visited.listEntries(); err != nil {
			s.reportIndexError(visited, err)
		}
		return err
	})
	slices.SortFunc(entries, func(a, b entry) int { return cmp.Compare(a.offset, b.offset) })
	for len(entries) > 0 && err == nil {
		var batch []location
		for size := 0; len(entries) > 0 && size < batchBytes; entries = entries[1:] {
			batch, size = append(batch, location{visited, entries[0]}), size+entries[0].GetSize()
		}
		err = visit(batch)
	}
	return err
}

// compactSegment appends the live fragments of victim to the log, and then removes it. It pauses after each batch for
// three times as long as the batch took.
func (s *Store) compactSegment(victim *segment) error {
	err := s.runLocked(exclusive, func() error {
		if victim == s.active {
			s.sealSegment(victim)
		}
		return nil
	})
	if err != nil {
		return err
	}
	err = s.visitBatches(victim, func(batch []location) error {
		startTime := time.Now()
		defer func() { goroutine.Sleep(s.lifetime, 3*time.Since(startTime)) }()
		return s.runLocked(exclusive, func() error {
			fragments, corrupt, unreadableCount := s.readLocations(batch, false)
			if unreadableCount > 0 {
				return fmt.Errorf("compact segment %s: %d fragments are unreadable", victim.getName(), unreadableCount)
			}
			err := s.appendFragments(fragments)
			if err == nil && len(fragments) > 0 {
				err = s.syncSegment(s.active)
			}
			if err != nil {
				return err
			}
			s.markDeleted(batch) // not on disk: List deletes the duplicates after a restart
			s.lossCount.Add(int64(len(corrupt)))
			return nil
		})
	})
	if err != nil {
		return err
	}
	return s.runLocked(exclusive, func() error {
		if victim.file != nil {
			s.removeSegment(victim)
		}
		return nil
	})
}

func (s *Store) runScrub() {
	for delay := firstScrubDelay; s.scrubSignal.WaitWithTimeout(s.lifetime, delay); delay = scrubInterval {
		_, _, _ = s.verifySegments(s.lifetime, time.Second/scrubBytesPerSecond) // it logs and drops what is damaged
		goroutine.Sleep(s.lifetime, minScrubInterval)
	}
}

// Verify reads every fragment from the disk at full speed, and drops the corrupt ones. corruptCount includes the unreadable ones.
func (s *Store) Verify(ctx context.Context) (verifiedBytes, corruptCount int64, err error) {
	return s.verifySegments(ctx, 0)
}

// verifySegments takes the segments in random order, so that interrupted passes together cover the whole store.
func (s *Store) verifySegments(ctx context.Context, pausePerByte time.Duration) (verifiedBytes, corruptCount int64, err error) {
	var segments []*segment
	err = s.runLocked(shared, func() error {
		segments = slices.Clone(s.segments)
		return nil
	})
	for _, position := range rand.Perm(len(segments)) {
		previousCount := corruptCount
		visitErr := s.visitBatches(segments[position], func(batch []location) error {
			var fragments []fragment.Fragment
			var corrupt []location
			var unreadableCount int
			err := s.runLocked(shared, func() error {
				fragments, corrupt, unreadableCount = s.readLocations(batch, true)
				return nil
			})
			s.dropCorrupt(corrupt)
			size := 0
			for _, f := range fragments {
				size += len(f.Encoded)
			}
			verifiedBytes, corruptCount = verifiedBytes+int64(size), corruptCount+int64(len(corrupt)+unreadableCount)
			goroutine.Sleep(ctx, time.Duration(size)*pausePerByte)
			return cmp.Or(err, ctx.Err())
		})
		switch {
		case visitErr != nil && (ctx.Err() != nil || s.lifetime.Err() != nil):
			return verifiedBytes, corruptCount, visitErr
		case visitErr != nil:
			corruptCount++ // the index is damaged
		case corruptCount == previousCount:
			segments[position].readErrorTime.Store(nil)
		}
	}
	return verifiedBytes, corruptCount, err
}
