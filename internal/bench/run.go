package bench

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
)

const (
	// SetupThreadCount is the concurrency, per machine, of creating and removing a data set.
	SetupThreadCount = 64
	barrierInterval  = 20 * time.Millisecond
	barrierTimeout   = 10 * time.Minute
	// collectorCount is the concurrency with which machine 0 reads the messages of the others.
	collectorCount = 16
)

// Run is the state of one benchmark run on one machine. Mounts are numbered across all machines.
// Machines coordinate only through files in the run's directory.
type Run struct {
	Options
	Recorder Recorder
	History  History

	mounts                           []FileSystem
	barrierCount, counterPeriodCount int
}

// StartRun creates the run's directory.
func StartRun(options Options, mounts []FileSystem) (*Run, error) {
	if err := options.Normalize(); err != nil {
		return nil, err
	}
	if len(mounts) == 0 {
		return nil, errkind.Invalid.Errorf("the list of mounts is empty")
	}
	run := &Run{Options: options, mounts: mounts}
	if _, err := mounts[0].GetSize(run.getMessagePath("started", run.MachineIndex)); err == nil {
		return nil, errkind.Invalid.Errorf("directory %s holds an earlier run: choose another run name", run.GetDirectory())
	}
	if err := mounts[0].MakeDirectories(filepath.Dir(run.getMessagePath("started", run.MachineIndex))); err != nil {
		return nil, err
	}
	return run, run.sendMessage("started", nil)
}

// GetMountCount returns the number of mounts on all machines.
func (r *Run) GetMountCount() int { return r.MachineCount * len(r.mounts) }

// GetMount returns a mount, or nil if another machine has it. Consecutive indexes are on different machines.
func (r *Run) GetMount(mountIndex int) FileSystem {
	if mountIndex%r.MachineCount != r.MachineIndex {
		return nil
	}
	return r.mounts[mountIndex/r.MachineCount]
}

// getMessagePath gives each machine its own directory, so that machines that wait at a barrier cause no traffic.
func (r *Run) getMessagePath(topic string, machineIndex int) string {
	return fmt.Sprintf("%s/machines/%d/%s", r.GetDirectory(), machineIndex, topic)
}

func (r *Run) sendMessage(topic string, data []byte) error {
	path := r.getMessagePath(topic, r.MachineIndex)
	if err := r.mounts[0].WriteFile(path+"@", data); err != nil {
		return err
	}
	return r.mounts[0].Rename(path+"@", path)
}

// WaitForPath polls this machine's first mount until path exists, and returns its size.
func (r *Run) WaitForPath(ctx context.Context, path string, interval time.Duration) (int64, error) {
	ctx, cancel := context.WithTimeout(ctx, barrierTimeout)
	defer cancel()
	for {
		if size, err := r.mounts[0].GetSize(path); !errors.Is(err, fs.ErrNotExist) {
			return size, err
		}
		if err := SleepUntil(ctx, time.Now().Add(interval)); err != nil {
			return 0, fmt.Errorf("wait for another machine to create %s: %w", path, err)
		}
	}
}

// WaitForMachines returns when every machine has called it equally often. Machine 0 releases the
// others, so that they all leave within one polling interval.
func (r *Run) WaitForMachines(ctx context.Context) error {
	if r.MachineCount == 1 {
		return ctx.Err()
	}
	r.barrierCount++
	topic := fmt.Sprint("barrier", r.barrierCount)
	if r.MachineIndex != 0 {
		if err := r.sendMessage(topic, nil); err != nil {
			return err
		}
		_, err := r.WaitForPath(ctx, r.getMessagePath(topic, 0), barrierInterval)
		return err
	}
	err := RunParallel(ctx, collectorCount, r.MachineCount-1, func(index int) error {
		_, err := r.WaitForPath(ctx, r.getMessagePath(topic, index+1), barrierInterval)
		return err
	})
	if err != nil {
		return err
	}
	return r.sendMessage(topic, nil)
}

type machineResult struct {
	Recorder *Recorder
	History  *History
}

// BuildReport checks the history and summarizes the run. On machine 0 it covers all machines.
// Elsewhere it holds that machine's latencies and errors, but no comparison with saves.
func (r *Run) BuildReport(ctx context.Context, workload string) (*Report, error) {
	if r.MachineIndex != 0 {
		var message bytes.Buffer
		if err := gob.NewEncoder(&message).Encode(machineResult{&r.Recorder, &r.History}); err != nil {
			return nil, err
		}
		return r.Recorder.BuildReport(workload, r.Options, len(r.mounts)), r.sendMessage("result", message.Bytes())
	}
	err := RunParallel(ctx, collectorCount, r.MachineCount-1, func(index int) error {
		if err := r.mergeResult(ctx, r.getMessagePath("result", index+1)); err != nil {
			return fmt.Errorf("read the result of machine %d: %w", index+1, err)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	r.History.Check(&r.Recorder, r.MaxClockSkew)
	return r.Recorder.BuildReport(workload, r.Options, r.GetMountCount()), nil
}

func (r *Run) mergeResult(ctx context.Context, path string) error {
	size, err := r.WaitForPath(ctx, path, barrierInterval)
	if err != nil {
		return err
	}
	extents := []Extent{{Data: make([]byte, size)}}
	if err := r.mounts[0].ReadExtents(path, extents, false); err != nil {
		return err
	}
	result := machineResult{&Recorder{}, &History{}}
	if err := gob.NewDecoder(bytes.NewReader(extents[0].Data)).Decode(&result); err != nil {
		return err
	}
	r.Recorder.Merge(result.Recorder)
	r.History.Merge(result.History)
	return nil
}

// RemoveData deletes the run's directory and otherRoots, on machine 0, unless KeepData is set. It
// first deletes paths, which lie inside them, in parallel on this machine's mounts.
func (r *Run) RemoveData(paths []string, otherRoots ...string) error {
	if r.KeepData || r.MachineIndex != 0 {
		return nil
	}
	r.PrintProgress("removing %s", r.GetDirectory())
	// An error here does not matter if the removal of the roots succeeds.
	_ = RunParallel(context.Background(), SetupThreadCount, len(paths), func(index int) error { return r.mounts[index%len(r.mounts)].RemoveAll(paths[index]) })
	err := r.mounts[0].RemoveAll(r.GetDirectory())
	for _, root := range otherRoots {
		err = errors.Join(err, r.mounts[0].RemoveAll(root))
	}
	return err
}

// RunParallel calls task for each index below taskCount on threadCount goroutines, until one fails.
func RunParallel(ctx context.Context, threadCount, taskCount int, task func(index int) error) error {
	var nextIndex atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	for range min(threadCount, taskCount) {
		group.Go(func() error {
			for ctx.Err() == nil {
				index := int(nextIndex.Add(1)) - 1
				if index >= taskCount {
					return nil
				}
				if err := task(index); err != nil {
					return err
				}
			}
			return ctx.Err()
		})
	}
	return group.Wait()
}

// SleepUntil waits for deadline, or returns the error of ctx.
func SleepUntil(ctx context.Context, deadline time.Time) error {
	goroutine.Sleep(ctx, time.Until(deadline))
	return ctx.Err()
}
