package workload

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/bench"
	"github.com/pumalo/pumalo/internal/bench/pattern"
	"github.com/pumalo/pumalo/internal/errkind"
)

const (
	minFrameSize, maxFrameSize = 512 << 10, 4 << 20
	frameWriteSize             = 256 << 10
	sidecarSize                = 2048
	sidecarSuffix              = ".json"
	// listingInterval is the pause between the listings of each mount.
	listingInterval = 250 * time.Millisecond
)

// renderOutput is the state of RunRenderOutput on one machine.
type renderOutput struct {
	*job
	directory string
	// frameCounts has the number of acknowledged frames of each of this machine's writers.
	frameCounts []atomic.Int64
}

// RunRenderOutput measures frames of 0.5 to 4 MiB, each followed by a sidecar, that ThreadCount writers save into one
// directory of FileCount other files. Frames start at Rate a second, and are timed from their intended start. Meanwhile
// every mount lists the directory and reads another writer's newest frame. It also uses Duration and SaveByRename.
func RunRenderOutput(ctx context.Context, config Config, mounts []bench.Mount) (*bench.Report, error) {
	if config.Rate <= 0 || config.Duration <= 0 {
		return nil, errkind.Invalid.Errorf("rate %v or duration %v is not positive", config.Rate, config.Duration)
	}
	return runJob(ctx, "render-output", config, mounts, func(j *job) error {
		r := renderOutput{job: j, directory: j.GetDirectory() + "/frames", frameCounts: make([]atomic.Int64, config.ThreadCount)}
		if err := r.createEarlierFrames(ctx); err != nil {
			return err
		}
		var readers sync.WaitGroup
		readContext, stopReads := context.WithCancel(ctx)
		readers.Go(func() {
			j.runLocalThreads(j.GetMountCount(), func(t *thread) {
				for bench.SleepUntil(readContext, time.Now().Add(listingInterval/2+time.Duration(t.random.Int64N(int64(listingInterval))))) == nil {
					r.reviewNewestFrame(t, t.random.IntN(config.ThreadCount))
				}
			})
		})
		j.PrintProgress("rendering %v frames a second for %v", config.Rate, config.Duration)
		start := time.Now()
		err := j.runThreads(ctx, config.ThreadCount, func(t *thread) error { return r.writeFrames(ctx, t, start) })
		stopReads()
		if readers.Wait(); err != nil {
			return err
		}
		j.runLocalVerifiers(r.reviewNewestFrame)
		return j.WaitForMachines(ctx)
	})
}

func (r *renderOutput) createEarlierFrames(ctx context.Context) error {
	getPath := func(index int) string { return fmt.Sprintf("%s/earlier.%06d.exr", r.directory, index) }
	for index := range r.config.FileCount {
		r.removablePaths = append(r.removablePaths, getPath(index))
	}
	threadCount := bench.SetupThreadCount * r.MachineCount
	return r.runThreads(ctx, threadCount, func(t *thread) error {
		err := t.mount.MakeDirectories(r.directory)
		for index := t.index; index < r.config.FileCount && err == nil; index += threadCount {
			err = errors.Join(ctx.Err(), t.mount.WriteFile(getPath(index), nil))
		}
		return err
	})
}

func getFramePrefix(writerIndex int) string { return fmt.Sprintf("layer%04d.", writerIndex) }

func (r *renderOutput) getFrame(writerIndex int, frameIndex int64) bench.File {
	path := fmt.Sprintf("%s/%s%06d.exr", r.directory, getFramePrefix(writerIndex), frameIndex)
	return bench.NewFile(path, minFrameSize+int64(uint64(pattern.NewKey(path))%(maxFrameSize-minFrameSize)))
}

// writeFrames ends at its first error, so that its acknowledged frames are consecutive.
func (r *renderOutput) writeFrames(ctx context.Context, t *thread, start time.Time) error {
	interval := time.Duration(float64(r.config.ThreadCount) / r.config.Rate * float64(time.Second))
	for frameIndex := int64(0); time.Duration(frameIndex)*interval < r.config.Duration; frameIndex++ {
		frame := r.getFrame(t.index, frameIndex)
		sidecar := bench.NewFile(frame.Path+sidecarSuffix, sidecarSize)
		frameData, sidecarData := frame.BuildContent(0), sidecar.BuildContent(0)
		intendedStart := start.Add(time.Duration((float64(frameIndex) + t.random.Float64()/2 + float64(t.index)/float64(r.config.ThreadCount)) * float64(interval)))
		if err := bench.SleepUntil(ctx, intendedStart); err != nil {
			return err
		}
		if err := errors.Join(t.writeOutputFile(frame.Path, frameData), t.writeOutputFile(sidecar.Path, sidecarData)); err != nil {
			t.addError(frame.Path, err)
			break
		}
		r.Recorder.AddLatencies("frame", time.Since(intendedStart))
		r.frameCounts[t.index].Add(1)
	}
	r.Recorder.SetElapsed("frame", time.Since(start), 0)
	return nil
}

func (t *thread) writeOutputFile(path string, data []byte) error {
	writtenPath := path
	if t.config.SaveByRename {
		writtenPath += ".tmp"
	}
	descriptor, err := t.mount.Open(writtenPath, unix.O_WRONLY|unix.O_CREAT|unix.O_TRUNC)
	if err != nil {
		return err
	}
	for offset := 0; offset < len(data) && err == nil; offset += frameWriteSize {
		err = bench.WriteAll(descriptor, data[offset:min(offset+frameWriteSize, len(data))])
	}
	if err = errors.Join(err, os.NewSyscallError("close", unix.Close(descriptor))); err != nil || writtenPath == path {
		return err
	}
	return t.mount.Rename(writtenPath, path)
}

// reviewNewestFrame lists the directory, and reads the newest frame of a writer that has a sidecar there.
func (r *renderOutput) reviewNewestFrame(t *thread, writerIndex int) {
	acknowledgedCount, start := r.frameCounts[writerIndex].Load(), time.Now()
	names, err := readNames(t.mount.Join(r.directory))
	if err != nil {
		t.addError(r.directory, err)
		return
	}
	r.Recorder.AddLatencies("list", time.Since(start))
	prefix := getFramePrefix(writerIndex)
	listedCount := int64(len(slices.DeleteFunc(names, func(name string) bool {
		return !strings.HasPrefix(name, prefix) || !strings.HasSuffix(name, sidecarSuffix)
	})))
	if listedCount < acknowledgedCount {
		r.Recorder.AddFailure(bench.Stale, "mount %d lists %d sidecars of writer %d, expected %d", t.mountIndex, listedCount, writerIndex, acknowledgedCount)
	}
	if listedCount == 0 {
		return
	}
	frame := r.getFrame(writerIndex, listedCount-1)
	extents := []bench.Extent{{Data: make([]byte, frame.GetSize(0)+1)}}
	start = time.Now()
	if err = t.mount.ReadExtents(frame.Path, extents, false); err != nil {
		t.addError(frame.Path, err)
		return
	}
	r.Recorder.AddLatencies("read", time.Since(start))
	if observation := frame.InterpretExtents(extents); observation.Generation != 0 || observation.Damage != "" {
		r.Recorder.AddFailure(bench.Corrupt, "%s is incomplete on mount %d although its sidecar is listed", frame.Path, t.mountIndex)
	}
}

func readNames(directoryPath string) ([]string, error) {
	directory, err := os.Open(directoryPath)
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	return directory.Readdirnames(0)
}
