package gc

import (
	"context"
	"time"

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

func (c *Collector) runScheduler() {
	for delay := minCycleInterval; retention.Sleep(c.lifetime, delay) == nil; {
		delay = rootCheckInterval
		if _, isRoot := c.config.Overlay.GetNextHop(schedulerKey); !isRoot {
			continue
		}
		remaining, err := c.getTimeUntilDue(c.lifetime)
		if err == nil && remaining <= 0 {
			err = retention.RunWithHold(c.lifetime, c.config.Ring, c.runCycleIfDue)
		}
		if err == nil {
			delay = min(max(remaining, minCycleInterval), maxScheduleDelay)
		} else if c.lifetime.Err() == nil {
			c.config.Logger.Warn("garbage collection failed and will be retried", "error", err)
		}
	}
}

// runCycleIfDue checks the schedule again, because another cycle may have run before hold was acquired.
func (c *Collector) runCycleIfDue(ctx context.Context, hold *retention.Hold) error {
	remaining, err := c.getTimeUntilDue(ctx)
	if err == nil && remaining <= 0 {
		_, err = c.runCycle(ctx, hold, Options{})
	}
	return err
}

// getCycleInterval returns the pause between automatic cycles, which is also the minimum duration of an epoch.
func (c *Collector) getCycleInterval(ctx context.Context) (time.Duration, error) {
	period, err := c.config.GetRetention(ctx)
	return max(period/cyclesPerRetention, minCycleInterval), err
}

// getTimeUntilDue compares commit times, so no peer's clock affects the schedule.
func (c *Collector) getTimeUntilDue(ctx context.Context) (time.Duration, error) {
	ctx, cancel := context.WithTimeout(ctx, retention.RequestTimeout)
	defer cancel()
	last, err := c.GetLastReport(ctx)
	if err != nil || last == nil {
		return 0, err
	}
	interval, err := c.getCycleInterval(ctx)
	if err != nil {
		return 0, err
	}
	if last.Error != "" {
		interval /= retriesPerInterval
	}
	// Cycles take at most half of the time.
	duration := time.Duration(last.DurationNanoseconds)
	dueTime := time.Unix(0, last.StartUnixNano).Add(duration + max(interval, duration))
	now, err := c.config.Ring.GetLastKnown(ctx)
	return dueTime.Sub(now.Time), err
}
