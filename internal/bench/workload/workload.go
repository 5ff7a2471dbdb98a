// Package workload holds the benchmarks that each stress one aspect of a file system. They use only
// POSIX calls and check every answer, on another mount than the one that wrote it where there is one.
package workload

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/bench"
	"github.com/pumalo/pumalo/internal/errkind"
)

const (
	smallFileSize        = 4096
	maxThreadsPerMachine = 4096
)

// Config describes a run. Each workload names the fields that it uses.
type Config struct {
	bench.Options
	// ThreadCount callers, on all machines together, are spread evenly over the mounts.
	ThreadCount int
	// Duration is that of each measured phase.
	Duration  time.Duration
	FileCount int
	FileSize  int64
	// SaveByRename saves through a temporary file instead of in place.
	SaveByRename bool
	// Rate is the operations that all threads together start each second.
	Rate float64
	// ReadRate is the bytes per second of uncached files that all mounts together read during the saves.
	ReadRate int64
	// ReadCount is the number of reads of each mount, which go through mmap if UseMapping is set.
	ReadCount  int
	UseMapping bool
	// ImportDirectory, if not nil, copies localDirectory to path on mount faster than POSIX calls do.
	// It only creates data sets, and is called concurrently.
	ImportDirectory func(ctx context.Context, localDirectory string, mount bench.Mount, path string) error
}

type job struct {
	*bench.Run
	config Config
	// removablePaths are subtrees that can be removed in parallel. They lie in the run's directory
	// or in one of removableRoots.
	removablePaths, removableRoots []string
}

func runJob(ctx context.Context, name string, config Config, mounts []bench.Mount, measure func(*job) error) (report *bench.Report, err error) {
	if maxThreadCount := maxThreadsPerMachine * max(config.MachineCount, 1); config.ThreadCount < 1 || config.ThreadCount > maxThreadCount {
		return nil, errkind.Invalid.Errorf("thread count %d is outside 1..%d", config.ThreadCount, maxThreadCount)
	}
	run, err := bench.StartRun(config.Options, bench.ConvertMounts(mounts))
	if err != nil {
		return nil, err
	}
	j := &job{Run: run, config: config}
	defer func() { err = errors.Join(err, run.RemoveData(j.removablePaths, j.removableRoots...)) }()
	if err := errors.Join(measure(j), ctx.Err()); err != nil {
		return nil, err
	}
	return run.BuildReport(ctx, name)
}

// thread is one caller on this machine.
type thread struct {
	*job
	index      int
	mountIndex int
	mount      bench.Mount
	random     *rand.Rand
	buffer     [smallFileSize + bench.MaxSizeGrowth]byte
}

// runLocalThreads calls task on each of this machine's share of threadCount threads.
func (j *job) runLocalThreads(threadCount int, task func(*thread)) {
	var threads sync.WaitGroup
	for index := range threadCount {
		mountIndex := index % j.GetMountCount()
		if mount, isLocal := j.GetMount(mountIndex).(bench.Mount); isLocal {
			t := &thread{job: j, index: index, mountIndex: mountIndex, mount: mount, random: rand.New(rand.NewPCG(j.Seed, uint64(index)))}
			threads.Go(func() { task(t) })
		}
	}
	threads.Wait()
}

// runThreads is runLocalThreads for a task that can fail, followed by a wait for the other machines.
func (j *job) runThreads(ctx context.Context, threadCount int, task func(*thread) error) error {
	errs := make([]error, threadCount)
	j.runLocalThreads(threadCount, func(t *thread) { errs[t.index] = task(t) })
	if err := cmp.Or(errs...); err != nil {
		return err
	}
	return j.WaitForMachines(ctx)
}

// runClosedLoop repeats operation on every thread for the configured duration, as the series name.
func (j *job) runClosedLoop(ctx context.Context, name string, operation func(*thread) error) error {
	if j.config.Duration <= 0 {
		return errkind.Invalid.Errorf("duration %v is not positive", j.config.Duration)
	}
	j.PrintProgress("%s: %d threads for %v", name, j.config.ThreadCount, j.config.Duration)
	start := time.Now()
	return j.runThreads(ctx, j.config.ThreadCount, func(t *thread) error {
		var latencies []time.Duration
		for begin := time.Now(); begin.Sub(start) < j.config.Duration && ctx.Err() == nil; begin = time.Now() {
			if err := operation(t); err != nil {
				t.addError(name, err)
			} else {
				latencies = append(latencies, time.Since(begin))
			}
		}
		j.Recorder.AddLatencies(name, latencies...)
		j.Recorder.SetElapsed(name, time.Since(start), 0)
		return nil
	})
}

// addError records a failed call. Every path that a workload uses was acknowledged before, so a
// missing one is a stale answer.
func (t *thread) addError(subject string, err error) {
	failure := bench.CallFailed
	if errors.Is(err, fs.ErrNotExist) {
		failure = bench.Stale
	}
	t.Recorder.AddFailure(failure, "%s on mount %d: %v", subject, t.mountIndex, err)
}

// readFile reads a small file whole and returns what it found.
func (t *thread) readFile(f *bench.File) (bench.Observation, error) {
	start := bench.GetTimestamp()
	extents := []bench.Extent{{Data: t.buffer[:]}}
	err := t.mount.ReadExtents(f.Path, extents, false)
	observation := f.InterpretExtents(extents)
	observation.Start, observation.End, observation.MountIndex = start, bench.GetTimestamp(), t.mountIndex
	return observation, err
}

// checkUnchanged passes an answer about a file that is never saved to the history, if it is wrong.
func (t *thread) checkUnchanged(observation bench.Observation, err error) error {
	if err == nil && (observation.Generation != 0 || observation.Damage != "") {
		observation.MountIndex = t.mountIndex
		t.History.AddObservations(observation)
	}
	return err
}

// observeFile reads a file that is saved, and passes the answer to the history.
func (t *thread) observeFile(f *bench.File) {
	if observation, err := t.readFile(f); err != nil {
		t.addError(f.Path, err)
	} else {
		t.History.AddObservations(observation)
	}
}

// runVerifiers calls verify once for each writing thread, on the mount after that thread's.
func (j *job) runVerifiers(ctx context.Context, verify func(t *thread, writerIndex int)) error {
	return j.runThreads(ctx, j.config.ThreadCount+1, func(t *thread) error {
		if t.index > 0 {
			verify(t, t.index-1)
		}
		return nil
	})
}

// runLocalVerifiers is runVerifiers for facts that only the writer's machine knows. It uses the
// next mount of that machine.
func (j *job) runLocalVerifiers(verify func(t *thread, writerIndex int)) {
	j.runLocalThreads(j.config.ThreadCount+j.MachineCount, func(t *thread) {
		if t.index >= j.MachineCount {
			verify(t, t.index-j.MachineCount)
		}
	})
}
