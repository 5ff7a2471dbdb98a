package workload

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/bench"
)

const (
	filesPerSaver = 32
	// readInterval is the pause between the checking reads of each mount while saves run.
	readInterval = 5 * time.Millisecond
)

// RunSaves measures acknowledged saves of existing 4 KiB files. Each thread has its own files, of
// Zipf popularity. Every mount reads some meanwhile, and all are read at the end.
// It uses ThreadCount, Duration, SaveByRename and ReadRate.
func RunSaves(ctx context.Context, config Config, mounts []bench.Mount) (*bench.Report, error) {
	return runJob(ctx, "saves", config, mounts, func(j *job) error {
		files := make([][filesPerSaver]bench.File, config.ThreadCount)
		for threadIndex := range files {
			directory := fmt.Sprintf("%s/writer%04d", j.GetDirectory(), threadIndex)
			j.removablePaths = append(j.removablePaths, directory)
			for index := range filesPerSaver {
				files[threadIndex][index] = bench.NewFile(fmt.Sprintf("%s/file%02d", directory, index), smallFileSize)
			}
		}
		err := j.runThreads(ctx, config.ThreadCount, func(t *thread) error {
			return createFiles(t.mount, j.removablePaths[t.index], files[t.index][:])
		})
		if err != nil {
			return err
		}
		if err := j.runThreads(ctx, j.GetMountCount(), (*thread).writeColdFiles); err != nil {
			return err
		}
		counterErr := j.MeasureCounters(ctx, func() { err = j.runSaveTraffic(ctx, files) })
		if err := cmp.Or(err, counterErr); err != nil {
			return err
		}
		return j.runVerifiers(ctx, func(t *thread, writerIndex int) {
			for index := range files[writerIndex] {
				t.observeFile(&files[writerIndex][index])
			}
		})
	})
}

// runSaveTraffic is the measured phase of RunSaves. files has the files of each thread.
func (j *job) runSaveTraffic(ctx context.Context, files [][filesPerSaver]bench.File) error {
	var readers sync.WaitGroup
	defer readers.Wait()
	readContext, stopReads := context.WithCancel(ctx)
	defer stopReads()
	readers.Go(func() {
		j.runLocalThreads(j.GetMountCount(), func(t *thread) {
			for bench.SleepUntil(readContext, time.Now().Add(readInterval)) == nil {
				t.observeFile(&files[t.random.IntN(len(files))][bench.DrawZipf(t.random, filesPerSaver)])
			}
		})
	})
	readers.Go(func() { j.runLocalThreads(j.GetMountCount(), func(t *thread) { t.readColdFiles(ctx) }) })
	generations := make([][filesPerSaver]uint64, len(files))
	return j.runClosedLoop(ctx, "save", func(t *thread) error {
		index := bench.DrawZipf(t.random, filesPerSaver)
		generations[t.index][index]++
		return t.saveFile(&files[t.index][index], generations[t.index][index])
	})
}

func (t *thread) saveFile(f *bench.File, generation uint64) error {
	return f.SaveGeneration(t.mount, bench.Save{MountIndex: t.mountIndex, IsInPlace: !t.config.SaveByRename}, generation, &t.History)
}

func createFiles(mount bench.Mount, directory string, files []bench.File) error {
	if err := mount.MakeDirectories(directory); err != nil {
		return err
	}
	for _, f := range files {
		if err := mount.WriteFile(f.Path, f.BuildContent(0)); err != nil {
			return fmt.Errorf("create %s: %w", f.Path, err)
		}
	}
	return nil
}
