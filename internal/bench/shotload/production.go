package shotload

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/bench"
	"github.com/pumalo/pumalo/internal/errkind"
)

// Names of the measurements of RunProduction.
const (
	// TCPTransfers receive the bytes of one task over plain TCP, for all mounts at once.
	TCPTransfers = "tcp"
	// CrowdLoads start at the same instant, and Reloads repeat them. Prefetches precede them.
	CrowdLoads = "crowd"
	Reloads    = "reload"
	Prefetches = "prefetch"
	// WriterLoads are those of the mount that wrote the shot. They are in no other class.
	WriterLoads = "writer"
	// FarmLoads count from the end of the mount's earlier task, and QueuedFarmLoads from the intended start.
	// ColdLoads and WarmLoads divide FarmLoads.
	FarmLoads       = "farm"
	QueuedFarmLoads = "farm-with-wait"
	// IdleSaves precede the first shot. BystanderSaves run during the mount's own load in a crowd.
	IdleSaves      = "bystander-idle"
	BystanderSaves = "bystander"
)

const (
	// startDelay lets a barrier's release reach every machine before the first one saturates its link.
	startDelay            = 250 * time.Millisecond
	farmWriteTimeout      = 10 * time.Minute
	farmSingleReaderCount = 3
	bystanderFileSize     = 64 << 10
	bystanderInterval     = 100 * time.Millisecond
	idleSaveCount         = 15
)

// ProductionConfig describes a run of RunProduction. Start from NewProductionConfig.
type ProductionConfig struct {
	bench.NetworkOptions
	ShotSize                int64
	LayerCount, ThreadCount int
	// IsPacked makes the shot one file.
	IsPacked bool
	// IsCompressible gives the shot content that zstd compresses about 3:1.
	IsCompressible bool
	// UsesMapping reads through mmap. ReadsHalf gives each task its own random half of the files.
	UsesMapping, HasRandomOrder, ReadsHalf bool
	// SettleTime separates the writing of a shot from its loads.
	SettleTime time.Duration
	// PeerProcessIDs, if any, give this machine's CPU time in place of the peer's metrics.
	PeerProcessIDs []int

	// RoundCount crowds each load a new shot, and with Reloads load it again.
	RoundCount, BystanderCount int
	Reloads                    bool
	// Prefetch, if not nil, is called before a crowd with the shot's path, for this machine's nth mount.
	Prefetch func(ctx context.Context, localIndex int, path string) error
	// Republish, if not nil, has each crowd load an edited version of its shot too.
	Republish *RepublishConfig

	// IsFarm replaces the crowds by open-loop tasks on Config.ShotCount shots. They read LinkFraction of the bytes per
	// second that TCP delivered, or arrive at Config.LoadRate if LinkFraction is zero.
	IsFarm       bool
	LinkFraction float64
}

// NewProductionConfig returns the standard crowd.
func NewProductionConfig() ProductionConfig {
	return ProductionConfig{
		NetworkOptions: bench.NetworkOptions{Address: "127.0.0.1:0", ReportTimeout: 30 * time.Second},
		ShotSize:       1 << 30, LayerCount: 1000, ThreadCount: 4, SettleTime: 5 * time.Second, RoundCount: 1, BystanderCount: 3, LinkFraction: 0.5,
	}
}

func (c *ProductionConfig) validate(base *Config) error {
	machineCount := max(1, base.MachineCount)
	switch {
	case c.LayerCount < 1 || c.ThreadCount < 1 || c.RoundCount < 1 || c.ReportTimeout <= 0:
		return errkind.Invalid.Errorf("layer count %d, thread count %d, round count %d and report timeout %v must be positive", c.LayerCount, c.ThreadCount, c.RoundCount, c.ReportTimeout)
	case c.ShotSize < max(minShotSize, int64(c.LayerCount)*minFileSize):
		return errkind.Invalid.Errorf("shot size %d is below %d bytes, or below %d for each of %d layers", c.ShotSize, minShotSize, minFileSize, c.LayerCount)
	case !(c.LinkFraction >= 0):
		return errkind.Invalid.Errorf("link fraction %v is negative", c.LinkFraction)
	case c.IsFarm && (c.IsPacked || c.Reloads || c.Prefetch != nil || c.RoundCount > 1):
		return errkind.Invalid.Errorf("a pack file, reloads, prefetches and rounds apply to a crowd, not to a farm")
	case slices.ContainsFunc(c.ExcludedMachines, func(index int) bool { return index < 1 || index >= machineCount }):
		return errkind.Invalid.Errorf("excluded machines %v must be within 1..%d", c.ExcludedMachines, machineCount-1)
	case c.Republish != nil && (c.IsFarm || c.IsPacked || base.VariesTasks):
		return errkind.Invalid.Errorf("a farm, a pack file and varied tasks do not apply to a republished shot")
	case c.Republish != nil:
		return c.Republish.validate()
	}
	return nil
}

type production struct {
	phase
	config  ProductionConfig
	network *bench.Network
	// taskBytes is the mean number of bytes that a task reads.
	taskBytes int64
	// reportsByteCounts replaces the ratios of a phase by the bytes that the writer sent and the readers received.
	reportsByteCounts bool
}

// RunProduction measures plain TCP, and then crowds or a farm of tasks that load production shots. The mounts must
// implement bench.RangeReader. Machine 0 writes a crowd's shots, and is the only one that must not fail.
func RunProduction(ctx context.Context, base Config, config ProductionConfig, mounts []bench.FileSystem) (report *bench.Report, err error) {
	if err := config.validate(&base); err != nil {
		return nil, err
	}
	base.omitsLibrary = true
	j, err := startJob(base, mounts)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, j.removeData()) }()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	p := &production{phase: phase{j, &j.run.Recorder, j.Timeout}, config: config}
	if p.network, err = j.run.ConnectMachines(ctx, config.NetworkOptions, j.Timeout); err != nil {
		return nil, err
	}
	workload, loadClasses, measure := "shot-load", []string{CrowdLoads}, p.runCrowds
	if config.IsFarm {
		loadClasses, measure = []string{FarmLoads}, p.runFarm
	} else if config.Republish != nil {
		workload, loadClasses, measure = "republish", []string{CrowdLoads, RepublishedLoads}, p.runRepublish
	}
	for _, name := range slices.Concat([]string{TCPTransfers}, loadClasses, []string{QueuedFarmLoads}) {
		p.latencies.AddLatencies(name) // Fixes the order in the report.
	}
	if err := p.measureTCP(ctx); err != nil {
		return nil, err
	}
	if err := errors.Join(measure(ctx), ctx.Err()); err != nil {
		return nil, err
	}
	report, err = p.network.BuildReport(workload, func(recorder *bench.Recorder) {
		for _, class := range loadClasses {
			recorder.AddLatencies(class, slices.Repeat([]time.Duration{p.timeout}, config.RoundCount*len(mounts))...)
		}
	})
	maps.Copy(report.Values, p.values)
	addRatios(report, loadClasses[0])
	return report, err
}

func addRatios(report *bench.Report, mainClass string) {
	addRatio := func(name string, dividend, divisor float64) {
		if dividend > 0 && divisor > 0 {
			report.Values[name] = dividend / divisor
		}
	}
	loads, tcp := report.GetMeasurement(mainClass), report.GetMeasurement(TCPTransfers)
	for prefix, measurement := range map[string]bench.Measurement{"load": loads, RepublishedLoads: report.GetMeasurement(RepublishedLoads)} {
		addRatio(prefix+"_over_tcp_p50", measurement.P50Milliseconds, tcp.P50Milliseconds)
		addRatio(prefix+"_over_tcp_p99", measurement.P99Milliseconds, tcp.P99Milliseconds)
		addRatio(prefix+"_over_tcp_max", measurement.MaxMilliseconds, tcp.MaxMilliseconds)
	}
	addRatio("load_p99_over_one_reader", loads.P99Milliseconds, report.GetMeasurement(SingleReaderLoads).P50Milliseconds)
	addRatio("bystander_over_idle_p50", report.GetMeasurement(BystanderSaves).P50Milliseconds, report.GetMeasurement(IdleSaves).P50Milliseconds)
}

// callWithDeadline returns at deadline even if call is blocked in a mount whose server is paused.
func callWithDeadline(ctx context.Context, deadline time.Time, call func(context.Context) error) error {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	result := make(chan error, 1)
	go func() { result <- call(ctx) }()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// runPhase starts work on all machines at one instant, and returns when all have finished, which is due after
// maxDuration. If byteCount is positive, it records the usage of this machine's peers in relation to it.
func (p *production) runPhase(ctx context.Context, name string, maxDuration time.Duration, byteCount int64, work func(start time.Time)) error {
	if err := p.network.WaitForMachines(time.Now()); err != nil {
		return err
	}
	var before bench.Usage
	if byteCount > 0 {
		before = p.network.ReadUsage(ctx, p.config.PeerProcessIDs)
		if err := p.network.WaitForMachines(time.Now()); err != nil {
			return err
		}
	}
	start := time.Now().Add(startDelay)
	if err := bench.SleepUntil(ctx, start); err != nil {
		return err
	}
	p.PrintProgress("%s starts at %.3f", name, float64(start.UnixMilli())/1000)
	work(start)
	// This machine's peers serve until the last reader has finished.
	if err := p.network.WaitForMachines(start.Add(maxDuration)); err != nil || byteCount == 0 {
		return err
	}
	for index, counters := range p.network.ReadUsage(ctx, p.config.PeerProcessIDs).Subtract(before) {
		prefix, direction := name, "received"
		if !p.config.IsFarm && p.run.MachineIndex == 0 && index == 0 {
			prefix, direction = name+"_"+WriterLoads, "sent"
		}
		if p.reportsByteCounts {
			p.latencies.AddByteCounts(prefix, counters, direction)
		} else {
			p.latencies.AddUsageRatios(prefix, counters, byteCount)
		}
	}
	return nil
}

// runOnMounts calls work for each of this machine's mounts in parallel.
func (p *production) runOnMounts(work func(view)) {
	var calls sync.WaitGroup
	for _, v := range p.views {
		if v.FileSystem != nil {
			calls.Go(func() { work(v) })
		}
	}
	calls.Wait()
}

// timeCall records the time from start to the end of call, or the timeout if it fails.
func (p *production) timeCall(ctx context.Context, class string, v view, start time.Time, call func(context.Context) error) {
	err := callWithDeadline(ctx, start.Add(p.timeout), call)
	latency := time.Since(start)
	if err != nil {
		p.latencies.AddFailure(bench.CallFailed, "%s on mount %d: %v", class, v.mountIndex, err)
		latency = max(latency, p.timeout)
	}
	p.latencies.AddLatencies(class, latency)
}

// loadTask reads references, records the outcome and returns the latency since intended.
func (p *production) loadTask(ctx context.Context, s *shot, v view, references []reference, intended time.Time, classes ...string) time.Duration {
	if v.mountIndex == s.mountIndex {
		classes = []string{WriterLoads}
	}
	deadline := intended.Add(p.timeout)
	err := callWithDeadline(ctx, deadline, func(ctx context.Context) error {
		return p.readShot(ctx, s, v, references, p.config.ThreadCount, deadline)
	})
	return p.recordLoad(s, v, err, time.Since(intended), classes...)
}

// measureTCP runs before anything is written, so that no replication competes with it.
func (p *production) measureTCP(ctx context.Context) error {
	s := p.newProductionShot(0, 0)
	p.taskBytes = p.getMeanTaskBytes(s)
	p.values["shot_bytes"], p.values["task_bytes"], p.values["task_file_count"] = float64(p.config.ShotSize), float64(p.taskBytes), float64(len(p.drawTask(s, 0)))
	return p.runPhase(ctx, TCPTransfers, p.timeout, 0, func(start time.Time) {
		p.runOnMounts(func(v view) {
			byteCount := countReadBytes(p.drawTask(s, v.mountIndex))
			p.timeCall(ctx, TCPTransfers, v, start, func(ctx context.Context) error { return p.network.ReceiveBytes(ctx, byteCount) })
		})
	})
}

// writeShots replaces the data set by shots. Another machine's part is due after timeout.
func (p *production) writeShots(ctx context.Context, timeout time.Duration, shots ...*shot) error {
	if mount := p.run.GetMount(0); mount != nil {
		previous := p.dataset.listDirectories()
		// An error here does not matter if the removal of the shots succeeds.
		_ = bench.RunParallel(ctx, bench.SetupThreadCount, len(previous), func(index int) error { return mount.RemoveAll(previous[index].path) })
		for _, s := range p.dataset.shots {
			if err := mount.RemoveAll(s.path); err != nil {
				return err
			}
		}
	}
	p.dataset.shots = shots
	fileCount, byteCount := p.dataset.countFiles()
	p.PrintProgress("writing %d files of %d MiB in %s", fileCount, byteCount>>20, p.dataset.root)
	start := time.Now()
	if err := createDirectories(ctx, p.run, p.dataset.listDirectories(), func(path string) string { return path }); err != nil {
		return err
	}
	if err := p.network.WaitForMachines(start.Add(timeout)); err != nil {
		return err
	}
	p.values["setup_seconds"] += time.Since(start).Seconds()
	return bench.SleepUntil(ctx, time.Now().Add(p.config.SettleTime))
}

func (p *production) runCrowds(ctx context.Context) error {
	err := p.runPhase(ctx, IdleSaves, p.timeout, 0, func(start time.Time) {
		p.runOnMounts(func(v view) {
			p.runBystander(ctx, v, IdleSaves, start, func(saveCount int) bool { return saveCount == idleSaveCount })
		})
	})
	for roundIndex := 0; roundIndex < p.config.RoundCount && err == nil; roundIndex++ {
		err = p.runCrowd(ctx, roundIndex)
	}
	return err
}

func (p *production) runCrowd(ctx context.Context, roundIndex int) error {
	s := p.newProductionShot(roundIndex, 0)
	err := p.writeShots(ctx, 0, s)
	if err == nil && p.config.Prefetch != nil {
		err = p.runPhase(ctx, Prefetches, p.timeout, p.taskBytes, func(start time.Time) {
			p.runOnMounts(func(v view) {
				if v.mountIndex != s.mountIndex {
					p.timeCall(ctx, Prefetches, v, start, func(ctx context.Context) error {
						return p.config.Prefetch(ctx, v.mountIndex/p.run.MachineCount, s.path)
					})
				}
			})
		})
	}
	if err == nil {
		err = p.loadInCrowd(ctx, CrowdLoads, s, p.taskBytes, roundIndex)
	}
	if err == nil && p.config.Reloads {
		err = p.loadOnReaders(ctx, Reloads, s, p.taskBytes, p.drawTasks(s))
	}
	if err == nil && p.config.Republish != nil {
		err = p.republishShot(ctx, s, roundIndex)
	}
	return err
}

// drawTasks returns the tasks of this machine's mounts, by mount index. Each call makes the same choices.
func (p *production) drawTasks(s *shot) [][]reference {
	tasks := make([][]reference, len(p.views))
	p.runOnMounts(func(v view) { tasks[v.mountIndex] = p.drawTask(s, v.mountIndex) })
	return tasks
}

// loadInCrowd is the phase in which every mount loads s, while the bystanders save.
func (p *production) loadInCrowd(ctx context.Context, class string, s *shot, byteCount int64, roundIndex int) error {
	classes, tasks := []string{class}, p.drawTasks(s)
	if p.config.RoundCount > 1 {
		classes = append(classes, fmt.Sprintf("%s-%d", class, roundIndex+1))
	}
	return p.runPhase(ctx, class, p.timeout, byteCount, func(start time.Time) {
		p.runOnMounts(func(v view) {
			loading, finishLoad := context.WithCancel(ctx)
			var saves sync.WaitGroup
			saves.Go(func() { p.runBystander(ctx, v, BystanderSaves, start, func(int) bool { return loading.Err() != nil }) })
			p.loadTask(ctx, s, v, tasks[v.mountIndex], start, classes...)
			finishLoad()
			saves.Wait()
		})
	})
}

// loadOnReaders is a phase in which every mount but the writer's runs its element of tasks.
func (p *production) loadOnReaders(ctx context.Context, class string, s *shot, byteCount int64, tasks [][]reference) error {
	return p.runPhase(ctx, class, p.timeout, byteCount, func(start time.Time) {
		p.runOnMounts(func(v view) {
			if v.mountIndex != s.mountIndex {
				p.loadTask(ctx, s, v, tasks[v.mountIndex], start, class)
			}
		})
	})
}

// runBystander overwrites one file with new content, with pauses, until isDone. The bystanders are mounts 1 to
// BystanderCount. Each save must end within the timeout after start.
func (p *production) runBystander(ctx context.Context, v view, class string, start time.Time, isDone func(saveCount int) bool) {
	if v.mountIndex == 0 || v.mountIndex > p.config.BystanderCount {
		return
	}
	f := bench.NewFile(fmt.Sprintf("%s/bystander%d.dat", p.dataset.root, v.mountIndex), bystanderFileSize)
	for saveCount := 0; !isDone(saveCount); saveCount++ {
		data := make([]byte, bystanderFileSize)
		f.Key.Fill(data, rand.Uint64(), 0)
		saveStart := time.Now()
		if err := callWithDeadline(ctx, start.Add(p.timeout), func(context.Context) error { return v.WriteFile(f.Path, data) }); err != nil {
			p.latencies.AddFailure(bench.CallFailed, "save %s on mount %d: %v", f.Path, v.mountIndex, err)
			return
		}
		p.latencies.AddLatencies(class, time.Since(saveStart))
		time.Sleep(bystanderInterval)
	}
}

// runFarm has each shot written, and then edited, by another mount.
func (p *production) runFarm(ctx context.Context) error {
	shots := make([]*shot, p.ShotCount)
	for shotIndex := range shots {
		shots[shotIndex] = p.newProductionShot(shotIndex, shotIndex%len(p.views))
	}
	rate, err := p.chooseFarmRate()
	if err == nil {
		err = p.writeShots(ctx, farmWriteTimeout, shots...)
	}
	// The single readers load the least popular shots, which changes the farm's caches least.
	for index := 1; index <= min(farmSingleReaderCount, len(shots)) && err == nil; index++ {
		s := shots[len(shots)-index]
		err = p.runPhase(ctx, SingleReaderLoads, p.timeout, 0, func(start time.Time) {
			if v := p.views[(s.mountIndex+max(1, len(p.views)/2))%len(p.views)]; v.FileSystem != nil {
				p.loadTask(ctx, s, v, p.drawTask(s, v.mountIndex), start, SingleReaderLoads)
			}
		})
	}
	if err != nil {
		return err
	}
	p.values["offered_loads_per_second"] = rate
	bytesPerMount := rate * p.Duration.Seconds() * float64(p.taskBytes) / float64(len(p.views))
	return p.runPhase(ctx, FarmLoads, p.Duration+p.timeout, int64(bytesPerMount), func(start time.Time) {
		var saves sync.WaitGroup
		defer saves.Wait()
		saves.Go(func() {
			err := callWithDeadline(ctx, start.Add(p.Duration+p.timeout), func(ctx context.Context) error {
				p.runSaves(ctx, p.Duration)
				return nil
			})
			if err != nil {
				p.latencies.AddFailure(bench.TimedOut, "a save on machine %d exceeded %v", p.run.MachineIndex, p.timeout)
			}
		})
		p.offerFarmTasks(ctx, rate)
	})
}

// chooseFarmRate returns the tasks per second on all mounts together, which is the same on every machine.
func (p *production) chooseFarmRate() (float64, error) {
	if p.config.LinkFraction == 0 {
		return p.LoadRate, nil
	}
	return bench.Exchange(p.network, time.Now(), p.latencies.Summarize(TCPTransfers).P50Milliseconds, func(milliseconds map[int]float64) float64 {
		medianSeconds := slices.Sorted(maps.Values(milliseconds))[len(milliseconds)/2] / 1000
		return p.config.LinkFraction * float64(len(p.views)) / medianSeconds
	})
}

func (p *production) offerFarmTasks(ctx context.Context, rate float64) {
	for mountIndex := range p.loadSlots {
		p.loadSlots[mountIndex] = make(chan struct{}, 1)
	}
	taskCount := len(p.views) // Lower task indexes belong to the single readers.
	p.runOpenLoop(ctx, loadStream, rate, p.Duration, func(random *rand.Rand) func(time.Time) {
		s, v := p.drawLoad(random, p.views)
		taskCount++
		if v.FileSystem == nil {
			return nil
		}
		taskIndex := taskCount
		return func(intended time.Time) {
			p.loadSlots[v.mountIndex] <- struct{}{}
			defer func() { <-p.loadSlots[v.mountIndex] }()
			references, class := p.drawTask(s, taskIndex), ColdLoads
			if s.isWarm[v.mountIndex].Load() {
				class = WarmLoads
			}
			wait := time.Since(intended)
			latency := p.loadTask(ctx, s, v, references, intended, QueuedFarmLoads)
			if latency < p.timeout {
				latency -= wait
			}
			if v.mountIndex != s.mountIndex {
				p.latencies.AddLatencies(FarmLoads, latency)
				p.latencies.AddLatencies(class, latency)
			}
		}
	})
}
