package quota

import (
	"context"
	"time"

	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/retention"
)

const (
	// linksRecordedKey exists once the hard links from before format level 3 record their directories.
	linksRecordedKey = "usage/links-recorded"
	// maxRecordingCounts allows for files whose names change during a count. One with too many names is never recorded.
	maxRecordingCounts = 3
)

// RecordOldLinks counts the tree once in a cluster's life, at format level 3, because a count records the directories of
// earlier hard links. Their permissions apply to a read by version ID only then. Calls must not overlap.
func (s *Service) RecordOldLinks(ctx context.Context) {
	if s.hasRecordedLinks || !s.Namespace.Tree.RecordsLinks() || time.Now().Before(s.nextRecordingTime) {
		return
	}
	startTime := time.Now()
	err := s.countUntilRecorded(ctx)
	if s.hasRecordedLinks = err == nil; err != nil && ctx.Err() == nil {
		s.Logger.Info("recording the directories of earlier hard links failed and will be retried", "error", err)
		s.nextRecordingTime = time.Now().Add(9 * time.Since(startTime))
	}
}

func (s *Service) countUntilRecorded(ctx context.Context) error {
	for count, hasFoundLinks := 0, true; hasFoundLinks && count < maxRecordingCounts; count++ {
		readContext, cancel := context.WithTimeout(ctx, retention.RequestTimeout)
		records, err := s.ring.ReadRecords(readContext, []string{linksRecordedKey})
		if cancel(); err != nil || records[0].Revision != 0 {
			return err
		}
		if hasFoundLinks, err = s.countTree(ctx, newLedger(s.ring.GetObservedIndex())); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, retention.RequestTimeout)
	defer cancel()
	_, err := s.Namespace.Tree.CommitRecords(ctx, pointer.RecordWrite{Key: linksRecordedKey, ExpectedRevision: pointer.AnyRevision})
	return err
}
