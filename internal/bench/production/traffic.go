package production

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/bench"
	"github.com/pumalo/pumalo/internal/bench/usage"
)

// measureTraffic runs the workload on all mounts at once, and then reads back what they saved.
func (w *workstation) measureTraffic(ctx context.Context) error {
	runTraffic := w.prepareTraffic(ctx)
	if err := w.group.WaitForMembers(ctx); err != nil {
		return err
	}
	w.printProgress("%s starts at %s", w.Workload, w.group.StartTime.Format(time.TimeOnly))
	before := w.readUsage(ctx)
	w.setOrigin(w.group.StartTime)
	if err := bench.SleepUntil(ctx, w.group.StartTime); err != nil {
		return err
	}
	w.result.OwnUsage = w.measureUsage(ctx, before, func() { runTraffic(w.group.StartTime) })
	counters := &w.loader.counters
	w.result.ThreadTime, w.result.ReadTime, w.result.PathTime = counters.threadTime.Load(), counters.readTime.Load(), counters.pathTime.Load()
	w.result.ReadBytes = counters.readBytes.Load()
	expectations, err := w.exchangeExpectations(ctx)
	if err != nil {
		return err
	}
	w.result.TotalUsage = w.readUsage(ctx).Subtract(before)
	w.printProgress("reading back")
	w.runFinalReadBack(ctx, expectations)
	return w.group.WaitForMembers(ctx)
}

// prepareTraffic does this mount's unmeasured set-up, and returns the function that runs its traffic from start.
func (w *workstation) prepareTraffic(ctx context.Context) func(start time.Time) {
	w.connectToReader(ctx)
	var savedFiles []bench.File
	if w.isSaver(w.index) {
		var err error
		if savedFiles, err = w.createSavedFiles(ctx); err != nil {
			w.addError("set-up", err)
		}
	}
	var crowdTask task
	if w.Workload == Crowd {
		crowdTask = w.shots[0].drawTask(w.Traffic, w.newRandom(taskStream))
	}
	if w.Workload == FeatureShot && w.isFeatureReader() {
		w.evictBeforeFrame(ctx, w.plan.Shots[0].WriterIndex == w.index || w.ReusesShots)
	}
	return func(start time.Time) {
		var background sync.WaitGroup
		defer background.Wait()
		saves := w.newSaveSchedule(start)
		background.Go(func() { w.runSaves(ctx, savedFiles, saves) })
		if w.LockFileRate > 0 && w.index == 0 {
			changes := newSchedule(start, w.LockFileRate, math.MaxInt64)
			background.Go(func() { w.changeLockFile(ctx, changes) })
			defer changes.stop()
		}
		switch w.Workload {
		case Crowd:
			w.runCrowdTask(ctx, crowdTask, start)
			saves.stop()
		case Farm:
			w.runFarmTasks(ctx, start)
			if w.LockFileRate > 0 && w.index == 0 {
				_ = bench.SleepUntil(ctx, start.Add(w.getSaveDuration())) // The next barrier tests ctx.
			}
		case FeatureShot:
			w.runFeatureFrames(ctx, start)
		case Frames:
			w.runFrames(ctx, start)
		}
	}
}

// measureTCP records the time in which plain TCP delivers the bytes of a task.
func (w *workstation) measureTCP(ctx context.Context) error {
	if !w.MeasuresTCP {
		return nil
	}
	byteCount := w.estimateTask().getByteCount()
	w.printProgress("receiving %d bytes over plain TCP", byteCount)
	elapsed, err := w.group.MeasureTCP(ctx, byteCount, w.Timeout)
	if err != nil {
		w.notes = append(w.notes, fmt.Sprintf("plain TCP on %s counts as a timeout: %v", w.name, err))
		w.addSample(tcpSeries, w.group.StartTime, time.Time{})
	} else {
		w.addSample(tcpSeries, w.group.StartTime, w.group.StartTime.Add(elapsed))
	}
	return ctx.Err()
}

// readUsage returns the counters that can be read, and notes the first failure.
func (w *workstation) readUsage(ctx context.Context) usage.Usage {
	counters, err := usage.Read(ctx, w.group.GetLocalIP(), w.metricsAddress)
	if err != nil && len(w.notes) == 0 {
		w.notes = append(w.notes, fmt.Sprintf("some counters of %s are left out: %v", w.name, err))
	}
	if errors.Is(err, context.DeadlineExceeded) {
		w.metricsAddress = "" // All machines would wait for each further request.
	}
	return counters
}

// measureUsage returns the increase of the counters during work. It updates the machine's counters in before, but not
// the peer's, whose request would delay work.
func (w *workstation) measureUsage(ctx context.Context, before usage.Usage, work func()) usage.Usage {
	machine, _ := usage.Read(ctx, w.group.GetLocalIP(), "") // readUsage notes a failure.
	maps.Copy(before, machine)
	work()
	return w.readUsage(ctx).Subtract(before)
}
