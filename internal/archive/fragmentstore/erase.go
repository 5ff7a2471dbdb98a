package fragmentstore

import (
	"context"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/archive/fragment"
	"github.com/pumalo/pumalo/internal/goroutine"
)

const erasePollInterval = 50 * time.Millisecond

// visitSegments calls visit with the live fragments of one segment at a time, with s.lock held at the given weight. It
// goes in the order of the log, so it also finds a fragment that compaction moves meanwhile.
func (s *Store) visitSegments(weight int64, visit func([]location) error) (err error) {
	for number, isDone := uint32(0), false; !isDone && err == nil; {
		err = s.runLocked(weight, func() error {
			index := slices.IndexFunc(s.segments, func(next *segment) bool { return next.number > number })
			if isDone = index < 0 || index == len(s.segments)-1; index < 0 {
				return nil
			}
			visited := s.segments[index]
			number = visited.number
			entries, err := visited.listEntries()
			if err != nil {
				s.reportIndexError(visited, err)
				return err
			}
			locations := make([]location, len(entries))
			for position, listed := range entries {
				locations[position] = location{visited, listed}
			}
			return visit(locations)
		})
	}
	return err
}

// VisitHeaders calls visit for each fragment, at least once.
func (s *Store) VisitHeaders(visit func(fragment.Header)) error {
	return s.visitSegments(shared, func(locations []location) error {
		for _, l := range locations {
			visit(l.Header)
		}
		return nil
	})
}

// DeleteMatching deletes the fragments that isGarbage accepts. A power loss may restore them until EraseDeleted has returned.
func (s *Store) DeleteMatching(isGarbage func(fragment.Header) bool) error {
	return s.visitSegments(exclusive, func(locations []location) error {
		return s.deleteLocations(slices.DeleteFunc(locations, func(l location) bool { return !isGarbage(l.Header) }))
	})
}

// EraseDeleted returns once no file has the bytes of a fragment that was deleted before the call. It has every segment
// rewritten, or with isRepeated only those that were written since the last call returned.
func (s *Store) EraseDeleted(ctx context.Context, isRepeated bool) error {
	for isFirst, isDone := true, false; ; isFirst = false {
		err := s.runLocked(exclusive, func() error {
			isDone = true
			for _, stored := range s.segments {
				stored.mustRewrite = stored.mustRewrite || isFirst && (!isRepeated || stored.number > s.lastErasedSegment)
				isDone = isDone && !stored.mustRewrite
			}
			if !isDone {
				s.changeSignal.Notify()
			} else if s.lastErasedSegment = s.lastSegmentNumber; s.active != nil {
				s.sealSegment(s.active)
			}
			return nil
		})
		if err != nil || isDone {
			return err
		}
		if !goroutine.Sleep(ctx, erasePollInterval) {
			return ctx.Err()
		}
	}
}

// CountRemovedSegments returns a number that rises while EraseDeleted makes progress. It never blocks.
func (s *Store) CountRemovedSegments() uint64 { return s.removedSegmentCount.Load() }
