// Package shotload is the main benchmark: render tasks resolve and read the files of shots on many
// mounts, while artists save and publish. Every byte and every version is checked.
package shotload

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pumalo/pumalo/internal/bench"
	"github.com/pumalo/pumalo/internal/errkind"
)

// Names of the report's measurements.
const (
	// AllLoads is every load of the current tree: cold, warm and just-published ones, and the first
	// on the mount that wrote the shot, which is in no other class.
	AllLoads = "all"
	// ColdLoads start before their mount has completed a load of that shot.
	ColdLoads = "cold"
	// FirstEverLoads are the first of a shot on any mount. With Config.GetTask they are not among the ColdLoads.
	FirstEverLoads = "first-ever"
	// NextFrames repeat a task on its mount after frameInterval. LocalFrames are the same process on a local directory.
	NextFrames  = "next-frame"
	LocalFrames = "local-frame"
	// WarmLoads repeat a load on the same mount. Files saved in between are new to it.
	WarmLoads = "warm"
	// PublishedLoads start on every mount when the publish of a new shot is acknowledged.
	PublishedLoads = "just-published"
	// FirstPinnedLoads are the first of each shot in a mount's pinned tree, and PinnedLoads the later ones.
	FirstPinnedLoads = "pinned-first"
	PinnedLoads      = "pinned"
	// LargeColdLoad and LargeWarmLoad are the first and second load of the large shot.
	LargeColdLoad = "large-cold"
	LargeWarmLoad = "large-warm"
	Saves         = "save"
	Publishes     = "publish"
	// SaveCalls is Saves without the wait for earlier saves of the same file.
	SaveCalls = "save-calls"
)

// Streams of the seeded generator.
const (
	libraryStream = iota
	loadStream
	saveStream
	firstShotStream
)

const (
	// maxLoadsPerMount bounds the loads in progress. Others wait, and their waiting is measured.
	maxLoadsPerMount     = 64
	largeShotThreadCount = 16
)

// Config describes a run. Start from NewConfig.
type Config struct {
	bench.Options
	ShotCount    int
	FilesPerShot int
	// LargeShotFileCount is zero to omit the large shot.
	LargeShotFileCount int
	MaxFileSize        int64

	// Duration is that of the measured traffic, or of each step of a search.
	Duration time.Duration
	// LoadRate and SaveRate are per second, for all mounts together.
	LoadRate, SaveRate float64
	// PublishInterval is zero to omit publishes.
	PublishInterval time.Duration
	// Timeout is also the latency that a failed load is given.
	Timeout time.Duration
	// WarmUp loads every shot on every mount before the traffic starts.
	WarmUp bool
	// VariesTasks makes two loads of a shot differ in a fifth of their files, and in the ranges of sparsely read ones.
	VariesTasks bool
	// TargetP99, if positive, searches for the highest rate, from LoadRate, that meets it.
	TargetP99 time.Duration

	// PinMount, if not nil, returns the tree of this machine's nth mount as of the call. It adds a
	// phase of pinned loads.
	PinMount func(ctx context.Context, localIndex int) (bench.FileSystem, error)

	// GetTask, if not nil, makes each load a new process. It returns the Task for this machine's nth mount, or for a
	// local directory if localIndex is negative. A phase of frames then replaces that of pinned loads.
	GetTask func(localIndex int) Task

	// omitsLibrary starts the run with an empty data set.
	omitsLibrary bool
}

// NewConfig returns the standard workload.
func NewConfig() Config {
	return Config{
		Options:   bench.Options{Seed: 1},
		ShotCount: 24, FilesPerShot: 300, LargeShotFileCount: 20_000, MaxFileSize: 64 << 20,
		Duration: 15 * time.Second, LoadRate: 20, SaveRate: 20, PublishInterval: 3 * time.Second, Timeout: 30 * time.Second,
	}
}

func (c *Config) validate() error {
	switch {
	case c.ShotCount < 1 || c.FilesPerShot < 1 || c.LargeShotFileCount < 0:
		return errkind.Invalid.Errorf("shot count %d and files per shot %d must be positive, and large shot file count %d not negative", c.ShotCount, c.FilesPerShot, c.LargeShotFileCount)
	case c.MaxFileSize < smallFileSize:
		return errkind.Invalid.Errorf("maximum file size %d is below %d bytes", c.MaxFileSize, smallFileSize)
	case !(c.LoadRate > 0 && c.LoadRate <= maxRate && c.SaveRate >= 0 && c.SaveRate <= maxRate):
		return errkind.Invalid.Errorf("load rate %v must be positive, save rate %v not negative, and both at most %d", c.LoadRate, c.SaveRate, maxRate)
	case c.Duration <= 0 || c.Timeout <= 0:
		return errkind.Invalid.Errorf("duration %v and timeout %v must be positive", c.Duration, c.Timeout)
	case c.TargetP99 > 0 && c.MachineCount > 1:
		return errkind.Invalid.Errorf("a search for the highest rate runs on one machine, not %d", c.MachineCount)
	}
	return nil
}

type job struct {
	Config
	run     *bench.Run
	dataset *dataset
	// views and loadSlots are indexed by mount. Another machine's view has a nil FileSystem.
	views          []view
	loadSlots      []chan struct{}
	publishedShots []*shot
	phaseCount     uint64
	loadCount      atomic.Uint64
	values         map[string]float64
}

// Run creates a data set, measures shot loads and removes the data set. Wrong answers and failed
// operations are in the report (see Report.Err). The report is not nil if only the removal failed.
func Run(ctx context.Context, config Config, mounts []bench.FileSystem) (*bench.Report, error) {
	return runJob(ctx, "shot-load", config, mounts, func(p phase) error {
		if p.WarmUp || p.TargetP99 > 0 {
			p.PrintProgress("loading every shot on every mount")
			p.loadAllShots(ctx, p.views, ColdLoads)
		}
		if p.TargetP99 > 0 {
			return p.searchHighestRate(ctx)
		}
		p.PrintProgress("offering %g loads/s and %g saves/s for %v", p.LoadRate, p.SaveRate, p.Duration)
		p.values["offered_loads_per_second"] = p.LoadRate
		if err := p.run.MeasureCounters(ctx, func() { p.runTraffic(ctx, p.LoadRate) }); err != nil {
			return err
		}
		runSecondPhase := p.runPinnedLoads
		if p.GetTask != nil {
			runSecondPhase = p.runFrames
		}
		if err := runSecondPhase(ctx); err != nil {
			return err
		}
		return p.runLargeShot(ctx)
	})
}

func runJob(ctx context.Context, workload string, config Config, mounts []bench.FileSystem, measure func(phase) error) (report *bench.Report, err error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	run, err := bench.StartRun(config.Options, mounts)
	if err != nil {
		return nil, err
	}
	if config.TargetP99 > 0 {
		config.LargeShotFileCount = 0
	}
	j := &job{Config: config, run: run, values: map[string]float64{}}
	j.dataset = newDataset(&j.Config, run.GetDirectory(), run.GetMountCount())
	for mountIndex := range run.GetMountCount() {
		j.views = append(j.views, view{FileSystem: run.GetMount(mountIndex), mountIndex: mountIndex})
		if config.GetTask != nil && run.GetMount(mountIndex) != nil {
			j.views[mountIndex].task = new(config.GetTask(mountIndex / run.MachineCount))
		}
		j.loadSlots = append(j.loadSlots, make(chan struct{}, maxLoadsPerMount))
	}
	for _, name := range []string{AllLoads, ColdLoads, WarmLoads, PublishedLoads} {
		run.Recorder.AddLatencies(name) // Fixes the order in the report.
	}
	defer func() { err = errors.Join(err, j.removeData()) }()

	if err := j.createData(ctx); err != nil {
		return nil, err
	}
	if err := errors.Join(measure(phase{j, &run.Recorder, j.Timeout}), ctx.Err()); err != nil {
		return nil, err
	}
	if report, err = run.BuildReport(ctx, workload); err == nil {
		maps.Copy(report.Values, j.values)
	}
	return report, err
}

func (j *job) createData(ctx context.Context) error {
	directories := j.dataset.listDirectories()
	var fileCount, byteCount int64
	for _, d := range directories {
		for _, f := range d.files {
			fileCount, byteCount = fileCount+1, byteCount+f.BaseSize
		}
	}
	j.PrintProgress("creating %d files of %d MiB in %s", fileCount, byteCount>>20, j.dataset.root)
	start := time.Now()
	if err := createDirectories(ctx, j.run, directories, func(path string) string { return path }); err != nil {
		return err
	}
	err := j.run.WaitForMachines(ctx)
	j.values["file_count"], j.values["byte_count"], j.values["setup_seconds"] = float64(fileCount), float64(byteCount), time.Since(start).Seconds()
	return err
}

func (j *job) removeData() error {
	var paths []string
	for _, d := range j.dataset.listDirectories() {
		paths = append(paths, d.path)
	}
	for _, s := range j.publishedShots {
		paths = append(paths, s.path)
	}
	return j.run.RemoveData(paths)
}

// loadAllShots loads each shot once in each view, one load at a time per view.
func (p phase) loadAllShots(ctx context.Context, views []view, class string) {
	var loads sync.WaitGroup
	for _, v := range views {
		if v.FileSystem == nil {
			continue
		}
		loads.Go(func() {
			for index := range p.dataset.shots {
				s := p.dataset.shots[(index+v.mountIndex)%len(p.dataset.shots)]
				if class == ColdLoads && s.mountIndex == v.mountIndex {
					p.loadShot(ctx, s, v, time.Now(), 1)
				} else {
					p.loadShot(ctx, s, v, time.Now(), 1, class)
				}
			}
		})
	}
	loads.Wait()
}

// runPinnedLoads offers loads of pinned trees for a third of the duration, while saves continue.
func (p phase) runPinnedLoads(ctx context.Context) error {
	if p.PinMount == nil {
		return nil
	}
	p.PrintProgress("loading pinned trees")
	views := make([]view, len(p.views))
	for mountIndex, current := range p.views {
		if current.FileSystem == nil {
			continue
		}
		start := bench.GetTimestamp()
		pinned, err := p.PinMount(ctx, mountIndex/p.run.MachineCount)
		if err != nil {
			return fmt.Errorf("pin mount %d: %w", mountIndex, err)
		}
		views[mountIndex] = view{FileSystem: pinned, mountIndex: mountIndex, pinStart: start, pinEnd: bench.GetTimestamp()}
	}
	p.loadAllShots(ctx, views, FirstPinnedLoads)
	if err := p.run.WaitForMachines(ctx); err != nil {
		return err
	}
	p.phaseCount++
	var saves sync.WaitGroup
	defer saves.Wait()
	saves.Go(func() { p.runSaves(ctx, p.Duration/3) })
	p.runOpenLoop(ctx, loadStream, p.LoadRate, p.Duration/3, func(random *rand.Rand) func(time.Time) {
		s, v := p.drawLoad(random, views)
		if v.FileSystem == nil {
			return nil
		}
		return func(intended time.Time) { p.loadShot(ctx, s, v, intended, 1, PinnedLoads) }
	})
	return nil
}

// runLargeShot loads the large shot twice, on the mount after the one that wrote it.
func (p phase) runLargeShot(ctx context.Context) error {
	s := p.dataset.largeShot
	if s == nil {
		return nil
	}
	if v := p.views[(s.mountIndex+1)%len(p.views)]; v.FileSystem != nil {
		p.PrintProgress("loading a shot of %d files on %d threads", len(s.references), largeShotThreadCount)
		p.timeout *= time.Duration(max(1, len(s.references)/p.FilesPerShot/largeShotThreadCount))
		p.loadShot(ctx, s, v, time.Now(), largeShotThreadCount, LargeColdLoad)
		p.loadShot(ctx, s, v, time.Now(), largeShotThreadCount, LargeWarmLoad)
	}
	return ctx.Err()
}
