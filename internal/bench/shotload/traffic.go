package shotload

import (
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/bench"
)

// publishPollInterval is how often a machine looks for a shot that another machine is publishing.
const publishPollInterval = 5 * time.Millisecond

// phase is one period of traffic.
type phase struct {
	*job
	// latencies receives the series, and timeouts. All other failures go to the run's recorder.
	latencies *bench.Recorder
	timeout   time.Duration
}

// runOpenLoop calls draw at Poisson arrival times for duration, and runs each non-nil result in its
// own goroutine, whether or not earlier ones have ended. Every machine draws the same sequence.
func (j *job) runOpenLoop(ctx context.Context, stream uint64, rate float64, duration time.Duration, draw func(*rand.Rand) func(intended time.Time)) {
	random := rand.New(rand.NewPCG(j.Seed+j.phaseCount<<32, stream))
	var operations sync.WaitGroup
	defer operations.Wait()
	start := time.Now()
	for seconds := random.ExpFloat64() / rate; seconds < duration.Seconds(); seconds += random.ExpFloat64() / rate {
		intended := start.Add(time.Duration(seconds * float64(time.Second)))
		if operation := draw(random); operation != nil {
			if bench.SleepUntil(ctx, intended) != nil {
				return
			}
			operations.Go(func() { operation(intended) })
		}
	}
}

// runTraffic offers loads, saves and publishes for the configured duration, and waits for their end.
func (p phase) runTraffic(ctx context.Context, loadRate float64) {
	p.phaseCount++
	start := time.Now()
	var sources sync.WaitGroup
	sources.Go(func() { p.runSaves(ctx, p.Duration) })
	sources.Go(func() { p.runPublishes(ctx) })
	p.runOpenLoop(ctx, loadStream, loadRate, p.Duration, func(random *rand.Rand) func(time.Time) {
		s, v := p.drawLoad(random, p.views)
		isFirstEver := p.GetTask != nil && !s.wasDrawn
		s.wasDrawn = true
		if v.FileSystem == nil {
			return nil
		}
		return func(intended time.Time) {
			classes := []string{AllLoads}
			switch {
			case s.isWarm[v.mountIndex].Load():
				classes = append(classes, WarmLoads)
			case v.mountIndex != s.mountIndex && isFirstEver:
				classes = append(classes, FirstEverLoads)
			case v.mountIndex != s.mountIndex:
				classes = append(classes, ColdLoads)
			}
			p.loadShot(ctx, s, v, intended, 1, classes...)
		}
	})
	sources.Wait()
	// A machine whose last operation was early must not write to the next barrier during a fault that the run includes.
	_ = bench.SleepUntil(ctx, start.Add(p.Duration))
	p.latencies.SetElapsed(AllLoads, max(time.Since(start), p.Duration), 0)
}

func (j *job) drawLoad(random *rand.Rand, views []view) (*shot, view) {
	return j.dataset.shots[bench.DrawZipf(random, len(j.dataset.shots))], views[random.IntN(len(views))]
}

// loadShot loads s on threadCount threads and adds the time since intended to each class.
func (p phase) loadShot(ctx context.Context, s *shot, v view, intended time.Time, threadCount int, classes ...string) {
	deadline := intended.Add(p.timeout)
	p.loadSlots[v.mountIndex] <- struct{}{}
	references := s.references
	if p.VariesTasks {
		references = drawReferences(rand.New(rand.NewPCG(p.Seed+p.loadCount.Add(1)<<32, uint64(p.run.MachineIndex))), references)
	}
	var err error
	if v.task != nil {
		err = runTaskProcess(ctx, p.run, v, newTaskInput(v.task, s, references, threadCount, deadline))
	} else {
		err = loadOnThreads(ctx, p.run, v, references, threadCount, deadline)
	}
	latency := time.Since(intended)
	<-p.loadSlots[v.mountIndex]
	switch {
	case errors.Is(err, fs.ErrNotExist):
		p.run.Recorder.AddFailure(bench.Stale, "%v", err)
	case errors.Is(err, context.DeadlineExceeded) || err == nil && latency > p.timeout:
		p.latencies.AddFailure(bench.TimedOut, "load of %s on mount %d exceeded %v", s.path, v.mountIndex, p.timeout)
	case err != nil:
		p.run.Recorder.AddFailure(bench.CallFailed, "%v", err)
	default:
		s.isWarm[v.mountIndex].Store(true)
	}
	if err != nil {
		latency = max(latency, p.timeout)
	}
	for _, class := range classes {
		p.latencies.AddLatencies(class, latency)
	}
}

func (p phase) runSaves(ctx context.Context, duration time.Duration) {
	p.runOpenLoop(ctx, saveStream, p.SaveRate, duration, func(random *rand.Rand) func(time.Time) {
		s := p.dataset.shots[bench.DrawZipf(random, len(p.dataset.shots))]
		f := s.editedFiles[random.IntN(len(s.editedFiles))]
		mount := p.run.GetMount(s.mountIndex)
		if mount == nil {
			return nil
		}
		return func(intended time.Time) {
			f.editor.mutex.Lock()
			defer f.editor.mutex.Unlock()
			f.editor.generation++
			start := time.Now()
			err := f.SaveGeneration(mount, bench.Save{MountIndex: s.mountIndex, IsInPlace: f.editor.isInPlace}, f.editor.generation, &p.run.History)
			if err != nil {
				p.run.Recorder.AddFailure(bench.CallFailed, "save %s on mount %d: %v", f.Path, s.mountIndex, err)
			}
			p.latencies.AddLatencies(Saves, time.Since(intended))
			p.latencies.AddLatencies(SaveCalls, time.Since(start))
		}
	})
}

func (p phase) runPublishes(ctx context.Context) {
	if p.PublishInterval <= 0 {
		return
	}
	var publishes sync.WaitGroup
	defer publishes.Wait()
	start := time.Now()
	for offset := p.PublishInterval / 2; offset < p.Duration && bench.SleepUntil(ctx, start.Add(offset)) == nil; offset += p.PublishInterval {
		s := p.addPublishedShot()
		publishes.Go(func() { p.publishAndLoad(ctx, s, 1) })
	}
}

func (j *job) addPublishedShot() *shot {
	s := j.dataset.newShot(j.ShotCount+1+len(j.publishedShots), j.FilesPerShot, j.MaxFileSize)
	j.publishedShots = append(j.publishedShots, s)
	return s
}

// publishAndLoad makes a new shot appear at once, and then starts readerCount loads on every mount.
func (p phase) publishAndLoad(ctx context.Context, s *shot, readerCount int) {
	if err := p.publishShot(ctx, s); err != nil {
		p.run.Recorder.AddFailure(bench.CallFailed, "publish %s: %v", s.path, err)
		return
	}
	published := time.Now()
	var loads sync.WaitGroup
	for _, v := range p.views {
		for index := 0; index < readerCount && v.FileSystem != nil; index++ {
			loads.Go(func() { p.loadShot(ctx, s, v, published, 1, AllLoads, PublishedLoads) })
		}
	}
	loads.Wait()
}

func (p phase) publishShot(ctx context.Context, s *shot) error {
	mount := p.run.GetMount(s.mountIndex)
	if mount == nil {
		ctx, cancel := context.WithTimeout(ctx, p.Timeout)
		defer cancel()
		_, err := p.run.WaitForPath(ctx, s.path, publishPollInterval)
		return err
	}
	start := time.Now()
	stagingPath := s.path + ".staging"
	err := createDirectories(ctx, p.run, s.directories, func(path string) string { return stagingPath + strings.TrimPrefix(path, s.path) })
	if err != nil {
		return err
	}
	// Render tasks poll for the shot, so a cached "no such file" must not outlive the publish.
	for _, v := range p.views {
		if v.FileSystem != nil {
			if _, err := v.GetSize(s.path); err == nil {
				p.run.Recorder.AddFailure(bench.Corrupt, "%s exists on mount %d before its publish", s.path, v.mountIndex)
			}
		}
	}
	if err := mount.Rename(stagingPath, s.path); err != nil {
		return err
	}
	p.latencies.AddLatencies(Publishes, time.Since(start))
	return nil
}
