package gc

import (
	"context"
	"time"

	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/overlay"
	"github.com/pumalo/pumalo/internal/retention"
)

const (
	// cyclesPerRetention bounds the expired history that awaits a sweep at a quarter of the retained history.
	cyclesPerRetention = 4
	minCycleInterval   = time.Second
	// retriesPerInterval shortens the pause after a failed cycle.
	retriesPerInterval = 8

	// rootCheckInterval is the period of an idle peer's only work, one lookup in its own routing table.
	rootCheckInterval = 5 * time.Second
	// maxScheduleDelay bounds how late the scheduler notices a changed retention period.
	maxScheduleDelay = time.Minute
)

// The overlay root of schedulerKey starts the cycles. Two roots are harmless, because a cycle needs the retention hold.
var schedulerKey = overlay.HashID([]byte("gc.Scheduler"))

// scheduler starts the automatic cycles. It compares commit times, so no peer's wall clock affects the schedule.
type scheduler struct {
	*Collector
	// The ring's time was at least commitTime at observationTime. The last commit of an idle ring is seconds old.
	commitTime, observationTime time.Time
}

func (s *scheduler) runCycles() {
	for delay := minCycleInterval; goroutine.Sleep(s.lifetime, delay); {
		delay = rootCheckInterval
		if s.lastMark.Load() != nil {
			s.fetchRingID(s.lifetime) // a mark that was loaded at start applies only once the ID is known
		}
		if _, isRoot := s.config.Overlay.GetNextHop(schedulerKey); !isRoot {
			continue
		}
		remaining, err := s.getTimeUntilDue(s.lifetime)
		if err == nil && remaining <= 0 {
			err = retention.RunWithHold(s.lifetime, s.config.Ring, s.runCycleIfDue)
		}
		if err == nil {
			delay = min(max(remaining, minCycleInterval), maxScheduleDelay)
		} else if s.lifetime.Err() == nil {
			s.config.Logger.Warn("garbage collection failed and will be retried", "error", err)
		}
		if s.config.CompleteUpgrade != nil {
			s.config.CompleteUpgrade(s.lifetime)
		}
	}
}

// runCycleIfDue checks the schedule again, because another cycle may have run before hold was acquired.
func (s *scheduler) runCycleIfDue(ctx context.Context, hold *retention.Hold) error {
	s.commitTime, s.observationTime = hold.Start.Time, time.Now()
	remaining, err := s.getTimeUntilDue(ctx)
	if err == nil && remaining <= 0 {
		_, err = s.runCycle(ctx, hold, Options{})
	}
	return err
}

// getCycleInterval returns the pause between automatic cycles.
func (c *Collector) getCycleInterval(ctx context.Context) (time.Duration, error) {
	period, err := c.config.GetRetention(ctx)
	return max(period/cyclesPerRetention, minCycleInterval), err
}

func (s *scheduler) getTimeUntilDue(ctx context.Context) (time.Duration, error) {
	ctx, cancel := context.WithTimeout(ctx, retention.RequestTimeout)
	defer cancel()
	last, err := s.GetLastReport(ctx)
	if err != nil || last == nil {
		return 0, err
	}
	interval, err := s.getCycleInterval(ctx)
	if err != nil {
		return 0, err
	}
	if last.Error != "" {
		interval /= retriesPerInterval
	}
	// Cycles take at most half of the time.
	duration := time.Duration(last.DurationNanoseconds)
	dueTime := time.Unix(0, last.StartUnixNano).Add(duration + max(interval, duration))
	newest, err := s.config.Ring.GetLastKnown(ctx)
	if s.observationTime.IsZero() || newest.Time.Sub(s.commitTime) > time.Since(s.observationTime) {
		s.commitTime, s.observationTime = newest.Time, time.Now()
	}
	return dueTime.Sub(s.commitTime) - time.Since(s.observationTime), err
}
