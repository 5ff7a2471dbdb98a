package production

import (
	"context"
	"fmt"
	"math"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pumalo/pumalo/internal/bench"
)

const (
	savedFileCount, savedFileSize = 16, 4 << 10
	// mountsPerGroup mounts have their directories of saved files in one parent.
	mountsPerGroup = 25
	// One in crowdSaverInterval mounts of a Crowd saves crowdSaveRate times a second.
	crowdSaverInterval, crowdSaveRate = 10, 2
)

// schedule gives the intended starts of an open loop, which end at a time that may be set while it runs.
type schedule struct {
	start time.Time
	// rate and burstRate are in operations per second. The latter applies during burstSeconds.
	rate, burstRate, burstSeconds float64
	// end is the duration from start.
	end atomic.Int64
	// stopped is closed when stop has set end.
	stopped chan struct{}
}

func newSchedule(start time.Time, rate float64, duration time.Duration) *schedule {
	s := &schedule{start: start, rate: rate, stopped: make(chan struct{})}
	s.end.Store(int64(duration))
	return s
}

// stop cancels the operations that are not yet due.
func (s *schedule) stop() {
	s.end.Store(min(s.end.Load(), int64(time.Since(s.start))))
	close(s.stopped)
}

// waitForOperation waits until operationIndex operations are due, and returns that time, or false if it is past the end.
func (s *schedule) waitForOperation(ctx context.Context, operationIndex float64) (time.Time, bool) {
	seconds := s.burstSeconds + (operationIndex-s.burstRate*s.burstSeconds)/s.rate
	if operationIndex < s.burstRate*s.burstSeconds {
		seconds = operationIndex / s.burstRate
	}
	isDue := func() bool { return seconds < time.Duration(s.end.Load()).Seconds() && ctx.Err() == nil }
	dueTime := s.start.Add(time.Duration(seconds * float64(time.Second)))
	if isDue() {
		select {
		case <-time.After(time.Until(dueTime)):
		case <-s.stopped:
		case <-ctx.Done():
		}
	}
	return dueTime, isDue()
}

// newSaveSchedule returns this mount's share of the saves. Those of a Farm continue for one more task interval, so that
// the last tasks meet them too. Those of a Crowd continue until they are stopped.
func (w *workstation) newSaveSchedule(start time.Time) *schedule {
	if w.Workload == Crowd {
		return newSchedule(start, crowdSaveRate, math.MaxInt64)
	}
	mountCount := float64(len(w.group.MemberIndexes))
	s := newSchedule(start, w.SaveRate/mountCount, w.getSaveDuration())
	s.burstRate, s.burstSeconds = w.BurstRate/mountCount, w.BurstDuration.Seconds()
	return s
}

func (t *Traffic) getSaveDuration() time.Duration {
	if t.Workload == Farm {
		return t.Duration + t.TaskInterval
	}
	return t.Duration
}

func (t *Traffic) isSaver(mountIndex int) bool {
	return t.SaveRate > 0 || t.Workload == Crowd && mountIndex%crowdSaverInterval == 0
}

func (p *plan) getGroupDirectory(mountIndex int) string {
	return fmt.Sprintf("%s/saves/group%03d", p.OutputDirectory, mountIndex/mountsPerGroup)
}

// createSavedFiles writes generation 0 of this mount's files.
func (w *workstation) createSavedFiles(ctx context.Context) ([]bench.File, error) {
	directory := fmt.Sprintf("%s/mount%04d", w.plan.getGroupDirectory(w.index), w.index)
	files := make([]bench.File, savedFileCount)
	for index := range files {
		files[index] = bench.NewFile(fmt.Sprintf("%s/file%02d", directory, index), savedFileSize)
	}
	return files, w.callWithTimeout(ctx, func(ctx context.Context) error {
		if err := os.Mkdir(w.mount.Join(directory), os.ModePerm); err != nil {
			return err
		}
		return bench.RunParallel(ctx, len(files), len(files), func(index int) error {
			return w.mount.WriteFile(files[index].Path, files[index].BuildContent(0))
		})
	})
}

// runSaves overwrites files in turn, on one thread for each. A save that is due waits for the previous one of its file.
func (w *workstation) runSaves(ctx context.Context, files []bench.File, s *schedule) {
	var threads sync.WaitGroup
	// The announced file has Zipf popularity, so that the reader has often cached its previous generation.
	var announcement struct {
		sync.Mutex
		fileIndex int
		dueTime   time.Time
	}
	random := w.newRandom(saveStream)
	phase := random.Float64()
	for fileIndex, f := range files {
		threads.Go(func() {
			writer := caller{writes: &w.writes}
			e := expectation{Path: f.Path, BaseSize: f.BaseSize, WriterIndex: w.index}
			hasSaved := false
			for saveIndex := fileIndex; ; saveIndex += len(files) {
				dueTime, isDue := s.waitForOperation(ctx, float64(saveIndex)+phase)
				if !isDue {
					break
				}
				e.MaxGeneration++
				generation := e.MaxGeneration
				err := writer.call(ctx, dueTime.Add(w.Timeout), func(context.Context) error { return w.mount.WriteFile(f.Path, f.BuildContent(generation)) })
				if w.addOperation(saveSeries, dueTime, err); err != nil {
					continue
				}
				e.MinGeneration, hasSaved = generation, true
				announcement.Lock()
				if now := time.Now(); fileIndex == announcement.fileIndex && now.After(announcement.dueTime) {
					announcement.fileIndex, announcement.dueTime = bench.DrawZipf(random, len(files)), now.Add(w.CheckInterval)
					announced := e
					announced.MaxGeneration = unboundedGeneration
					w.announce(announced)
				}
				announcement.Unlock()
			}
			if hasSaved {
				w.addFinalExpectations(e)
			}
		})
	}
	threads.Wait()
}

// changeLockFile creates and removes a file in the shots' parent, in turn.
func (w *workstation) changeLockFile(ctx context.Context, s *schedule) {
	path := w.getShotsDirectory() + "/.lock"
	writer := caller{writes: &w.writes}
	for changeIndex := 0; ; changeIndex++ {
		_, isDue := s.waitForOperation(ctx, float64(changeIndex))
		// A backlog of changes is dropped at the end, because they only disturb the loads.
		if !isDue || time.Since(s.start) > time.Duration(s.end.Load()) {
			return
		}
		start := time.Now()
		w.addOperation(lockFileSeries, start, writer.call(ctx, start.Add(w.Timeout), func(context.Context) error {
			if changeIndex%2 == 0 {
				return w.mount.WriteFile(path, []byte(w.name))
			}
			return w.mount.RemoveAll(path)
		}))
	}
}
