package workload

import (
	"context"

	"github.com/pumalo/pumalo/internal/bench"
	"github.com/pumalo/pumalo/internal/bench/pattern"
	"github.com/pumalo/pumalo/internal/errkind"
)

// RunMetadata measures stat, then open and read, then save, on a tree of FileCount files of FileSize bytes at
// bench-tree-FILECOUNT-FILESIZE. It creates what is missing of the tree, and leaves it for later runs only
// with KeepData, or if it was there before. It also uses ThreadCount, Duration, SaveByRename and ImportDirectory.
func RunMetadata(ctx context.Context, config Config, mounts []bench.Mount) (*bench.Report, error) {
	if config.FileCount < 2*config.ThreadCount || config.FileCount > maxTreeFileCount {
		return nil, errkind.Invalid.Errorf("file count %d is outside %d..%d (twice the thread count at least)", config.FileCount, 2*config.ThreadCount, maxTreeFileCount)
	}
	if config.FileSize < minTreeFileSize || config.FileSize > smallFileSize {
		return nil, errkind.Invalid.Errorf("file size %d is outside %d..%d bytes", config.FileSize, minTreeFileSize, smallFileSize)
	}
	return runJob(ctx, "metadata", config, mounts, func(j *job) error {
		files := newTree(config.FileCount, config.FileSize)
		if err := j.prepareTree(ctx, files); err != nil {
			return err
		}
		err := j.runClosedLoop(ctx, "stat", func(t *thread) error {
			f := files.getFile(files.drawEvenIndex(t))
			return t.statFile(&f)
		})
		if err != nil {
			return err
		}
		err = j.runClosedLoop(ctx, "open", func(t *thread) error {
			// The seed repeats in each phase, so shift the draws to files that the stats left cold.
			f := files.getFile((files.drawEvenIndex(t) + files.fileCount/4*2) % (files.fileCount &^ 1))
			return t.checkUnchanged(t.readFile(&f))
		})
		if err != nil {
			return err
		}
		return j.measureTreeSaves(ctx, files)
	})
}

func (j *job) measureTreeSaves(ctx context.Context, files tree) error {
	getSavedFile := func(index int) bench.File {
		f := files.getFile(index)
		f.Key = pattern.NewKey(j.RunName + f.Path) // Differs from what earlier runs saved.
		return f
	}
	threadCount := j.config.ThreadCount
	generations := make([]map[int]uint64, threadCount)
	for index := range generations {
		generations[index] = map[int]uint64{}
	}
	err := j.runClosedLoop(ctx, "save", func(t *thread) error {
		// Each thread saves only the pairs of files whose number is its own index modulo threadCount.
		index := 2*(files.drawEvenIndex(t)/2%(files.fileCount/2/threadCount)*threadCount+t.index) + 1
		generations[t.index][index]++
		f := getSavedFile(index)
		return t.saveFile(&f, generations[t.index][index])
	})
	if err != nil {
		return err
	}
	j.runLocalVerifiers(func(t *thread, writerIndex int) {
		for index := range generations[writerIndex] {
			f := getSavedFile(index)
			t.observeFile(&f)
		}
	})
	return j.WaitForMachines(ctx)
}
