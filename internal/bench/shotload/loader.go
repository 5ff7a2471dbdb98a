package shotload

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"runtime"
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/bench"
)

// yieldInterval keeps a load below Go's time slice of 10 ms. Past it, each system call would wake Go's monitor thread,
// which no renderer has (journal/benchmark.md).
const yieldInterval = 4 * time.Millisecond

// view is a tree as one mount sees it: the current one, or a pinned one.
type view struct {
	bench.FileSystem
	mountIndex int
	// pinStart and pinEnd bound the moment that a pinned tree shows. They are zero otherwise.
	pinStart, pinEnd int64
	// task, if not nil, makes each load a process.
	task *Task
}

// loader is one thread of a render task.
type loader struct {
	view         view
	recorder     *bench.Recorder
	buffer       [sparseExtentCount * maxExtentSize]byte
	extents      [sparseExtentCount]bench.Extent
	observations []bench.Observation
}

var loaders = sync.Pool{New: func() any { return new(loader) }}

// loadOnThreads divides references among threadCount threads.
func loadOnThreads(ctx context.Context, run *bench.Run, v view, references []reference, threadCount int, deadline time.Time) error {
	if threadCount == 1 {
		return loadReferences(ctx, run, v, references, deadline)
	}
	return bench.RunParallel(ctx, threadCount, threadCount, func(index int) error {
		count := len(references)
		return loadReferences(ctx, run, v, references[index*count/threadCount:(index+1)*count/threadCount], deadline)
	})
}

// loadReferences resolves and reads files in order, and stops at the first error or at deadline.
func loadReferences(ctx context.Context, run *bench.Run, v view, references []reference, deadline time.Time) error {
	l := loaders.Get().(*loader)
	l.view, l.recorder, l.observations = v, &run.Recorder, l.observations[:0]
	defer func() {
		run.History.AddObservations(l.observations...)
		loaders.Put(l)
	}()
	yieldTime := time.Now()
	for index := range references {
		if time.Since(yieldTime) > yieldInterval {
			runtime.Gosched()
			yieldTime = time.Now()
		}
		if time.Now().After(deadline) || ctx.Err() != nil {
			return context.DeadlineExceeded
		}
		if err := l.loadFile(&references[index]); err != nil {
			return fmt.Errorf("%s on mount %d: %w", references[index].Path, v.mountIndex, err)
		}
	}
	return nil
}

func (l *loader) loadFile(r *reference) error {
	for _, path := range r.missingPaths {
		if _, err := l.view.GetSize(path); err == nil {
			l.recorder.AddFailure(bench.Corrupt, "%s exists on mount %d but was never created", path, l.view.mountIndex)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("stat %s: %w", path, err)
		}
	}

	start := bench.GetTimestamp()
	size, err := l.view.GetSize(r.Path)
	if err != nil {
		return fmt.Errorf("stat: %w", err)
	}
	start = l.addObservation(r.file, r.InterpretSize(size), start)

	extents, buffer := l.extents[:0], l.buffer[:]
	for _, s := range r.spans {
		if s.length > int64(len(buffer)) {
			buffer = make([]byte, s.length)
		}
		extents = append(extents, bench.Extent{Offset: s.offset, Data: buffer[:s.length:s.length]})
		buffer = buffer[s.length:]
	}
	switch err := l.view.ReadExtents(r.Path, extents, r.isMapped); {
	case err == nil:
		l.addObservation(r.file, r.InterpretExtents(extents), start)
	case errors.Is(err, bench.ErrMappingFault) && r.editor != nil && r.editor.isInPlace:
		l.addObservation(r.file, bench.Observation{Path: r.Path, Damage: bench.Corrupt}, start) // Perhaps truncated by a save.
	default:
		return err
	}
	return nil
}

// addObservation keeps an answer for the history, unless it is certainly right, and returns the current time.
func (l *loader) addObservation(f *file, observation bench.Observation, start int64) int64 {
	now := bench.GetTimestamp()
	if f.editor != nil || observation.Generation != 0 || observation.Damage != "" {
		observation.Start, observation.End, observation.MountIndex = start, now, l.view.mountIndex
		if l.view.pinEnd != 0 {
			observation.Start, observation.End = l.view.pinStart, l.view.pinEnd
		}
		l.observations = append(l.observations, observation)
	}
	return now
}
