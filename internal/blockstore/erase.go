package blockstore

import (
	"context"
	"fmt"
	"time"

	"github.com/pumalo/pumalo/internal/atomicfile"
	"github.com/pumalo/pumalo/internal/goroutine"
)

const erasePollInterval = 50 * time.Millisecond

// EraseDeleted returns once no file of the store has the bytes of a block that was deleted before the call. It has
// every segment rewritten, or with isRepeated only those that were started since the last call returned.
func (s *Store) EraseDeleted(ctx context.Context, isRepeated bool) error {
	s.mu.Lock()
	for _, segment := range s.mu.segments {
		segment.mustRewrite = segment.mustRewrite || !isRepeated || segment.number > s.mu.lastErasedSegment
	}
	s.mu.Unlock()
	s.maintenanceSignal.Notify()
	for s.hasSegmentToRewrite() {
		if !goroutine.Sleep(ctx, erasePollInterval) {
			return ctx.Err()
		}
	}
	if err := s.removeQuarantineFiles(ctx); err != nil {
		return err
	}
	if err := s.appendLock.acquire(ctx); err != nil {
		return err
	}
	defer s.appendLock.release()
	if s.writer.isClosed {
		return errClosed
	}
	s.sealActiveSegment()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.mu.lastErasedSegment = s.writer.lastSegmentNumber
	return nil
}

// CountRemovedSegments returns a number that rises while EraseDeleted makes progress. It never blocks.
func (s *Store) CountRemovedSegments() uint64 { return uint64(s.removedSegmentCount.Load()) }

func (s *Store) removeQuarantineFiles(ctx context.Context) error {
	if err := s.quarantineLock.acquire(ctx); err != nil {
		return err
	}
	defer s.quarantineLock.release()
	for slot := range quarantineSlots {
		if err := s.removeFile(fmt.Sprintf(quarantineNameFormat, slot)); err != nil {
			return err
		}
	}
	return atomicfile.SyncDirectory(s.config.FS, s.config.Directory)
}

func (s *Store) hasSegmentToRewrite() bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, segment := range s.mu.segments {
		if segment.mustRewrite {
			return true
		}
	}
	return false
}
