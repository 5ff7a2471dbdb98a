package production

import (
	"bytes"
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/bench"
)

const evictionSeries = "eviction"

// frameStep is one load of a FeatureShot, or the eviction of its pages.
type frameStep struct {
	Traffic
	RunName, MountName string
	Mount              bench.Mount
	Shot               shotDescription
	IsEviction         bool
	SeriesPrefixes     []string
	OrderSeed          uint64
	Origin, Start      time.Time
}

// stepResult is what the process of a frameStep writes.
type stepResult struct {
	Records                                   records
	ThreadTime, ReadTime, PathTime, ReadBytes int64
}

// isFeatureReader is true on the first ReaderCount mounts. The writer is one of them only if there is no other mount.
func (w *workstation) isFeatureReader() bool {
	others := slices.DeleteFunc(slices.Clone(w.group.MemberIndexes), func(index int) bool { return index == w.plan.Shots[0].WriterIndex })
	return len(others) == 0 || slices.Contains(others[:min(len(others), w.ReaderCount)], w.index)
}

func (w *workstation) runFeatureFrames(ctx context.Context, origin time.Time) {
	if !w.isFeatureReader() {
		return
	}
	random := w.newRandom(taskStream)
	prefixes := listSeriesPrefixes(w.plan.Shots[0].WriterIndex != w.index && !w.ReusesShots)
	for frame := 0; frame < w.FrameCount && ctx.Err() == nil; frame++ {
		if frame > 0 {
			prefixes = []string{nextPrefix}
			w.evictBeforeFrame(ctx, true)
		}
		w.printProgress("frame %d", frame+1)
		w.result.FrameUsages = append(w.result.FrameUsages, w.measureUsage(ctx, w.readUsage(ctx), func() {
			start := time.Now()
			if err := w.runFrameStep(ctx, frameStep{SeriesPrefixes: prefixes, OrderSeed: random.Uint64(), Origin: origin, Start: start}); err != nil {
				w.addOperation(prefixes[0]+LoadSeries, start, err)
			}
		}))
	}
}

// evictBeforeFrame drops the pages of EvictedDirectories, and with includesShot those of the shot. That opens its files.
func (w *workstation) evictBeforeFrame(ctx context.Context, includesShot bool) {
	var err error
	if includesShot {
		err = w.runFrameStep(ctx, frameStep{IsEviction: true})
	}
	for _, directory := range w.config.EvictedDirectories {
		err = errors.Join(err, evictDirectory(directory))
	}
	if err != nil {
		w.addError(evictionSeries, err)
	}
}

// runFrameStep completes step with the workstation's settings, and runs it in this process or in a new one.
func (w *workstation) runFrameStep(ctx context.Context, step frameStep) error {
	step.Traffic, step.RunName, step.MountName, step.Mount, step.Shot = *w.Traffic, w.config.RunName, w.name, w.mount, w.plan.Shots[0]
	if w.config.GetTaskArguments == nil {
		step.run(ctx, w.loader, w.shots[0], time.Now())
		return nil
	}
	var stdin, stdout, stderr bytes.Buffer
	if err := gob.NewEncoder(&stdin).Encode(step); err != nil {
		return err
	}
	// The process applies Timeout itself, unless it hangs before that.
	ctx, cancel := context.WithTimeout(ctx, 2*w.Timeout)
	defer cancel()
	arguments := w.config.GetTaskArguments(w.mount)
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Dir, command.Stdin, command.Stdout, command.Stderr = "/", &stdin, &stdout, &stderr
	if err := command.Run(); err != nil {
		return fmt.Errorf("run %q: %w: %s", arguments, err, &stderr)
	}
	var result stepResult
	if err := gob.NewDecoder(&stdout).Decode(&result); err != nil {
		return fmt.Errorf("decode the output of %q: %w", arguments, err)
	}
	w.mergeRecords(result.Records)
	counters := &w.loader.counters
	counters.threadTime.Add(result.ThreadTime)
	counters.readTime.Add(result.ReadTime)
	counters.pathTime.Add(result.PathTime)
	counters.readBytes.Add(result.ReadBytes)
	return nil
}

// RunTask performs the step of a FeatureShot that its parent describes in stdin, and writes the result to stdout.
func RunTask(ctx context.Context, stdin io.Reader, stdout io.Writer) error {
	var step frameStep
	if err := gob.NewDecoder(stdin).Decode(&step); err != nil {
		return err
	}
	preparationStart, r := time.Now(), newRecorder(step.MountName, step.Timeout)
	r.setOrigin(step.Origin)
	l := newLoader(&Config{Options: bench.Options{RunName: step.RunName}, Traffic: step.Traffic}, step.Mount, r)
	step.run(ctx, l, step.Shot.buildShot(l.runDirectory), preparationStart)
	counters := &l.counters
	return gob.NewEncoder(stdout).Encode(stepResult{
		r.copyRecords(), counters.threadTime.Load(), counters.readTime.Load(), counters.pathTime.Load(), counters.readBytes.Load(),
	})
}

// run records its failures in l. A load's time includes the start of its process, but not the listing of its files since preparationStart.
func (step *frameStep) run(ctx context.Context, l *loader, s *shot, preparationStart time.Time) {
	if !step.IsEviction {
		t := s.drawTask(l.Traffic, rand.New(rand.NewPCG(step.OrderSeed, 0)))
		l.runLoad(ctx, t, step.Start.Add(time.Since(preparationStart)), step.SeriesPrefixes)
		return
	}
	files := slices.Concat(s.files[:]...)
	err := new(caller).call(ctx, time.Now().Add(l.Timeout), func(ctx context.Context) error {
		return bench.RunParallel(ctx, l.ThreadCount, len(files), func(index int) error { return evictFile(l.mount.Join(files[index].Path)) })
	})
	if err != nil {
		l.addError(evictionSeries, err)
	}
}

// evictDirectory skips a file that is removed meanwhile.
func evictDirectory(directory string) error {
	return filepath.WalkDir(directory+"/", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			if err = evictFile(path); errors.Is(err, fs.ErrNotExist) {
				return nil
			}
		}
		return err
	})
}

// evictFile writes the file's dirty pages, which could not be dropped otherwise.
func evictFile(path string) error {
	descriptor, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err == nil {
		err = cmp.Or(unix.SyncFileRange(descriptor, 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT),
			unix.Fadvise(descriptor, 0, 0, unix.FADV_DONTNEED), unix.Close(descriptor))
	}
	if err != nil {
		return &os.PathError{Op: "evict the pages of", Path: path, Err: err}
	}
	return nil
}
