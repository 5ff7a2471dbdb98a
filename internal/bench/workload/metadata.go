package workload

import (
	"context"
	"fmt"
	"path"

	"github.com/pumalo/pumalo/internal/bench"
	"github.com/pumalo/pumalo/internal/bench/pattern"
	"github.com/pumalo/pumalo/internal/errkind"
)

const (
	treeFanOut = 100
	// scatterMultiplier is a prime above any file count, so multiplying by it permutes the indexes.
	scatterMultiplier = 2_147_483_659
	maxTreeFileCount  = 1 << 31
)

// tree is a data set of 4 KiB files that outlives a run. Files of even index keep generation 0, and
// those of odd index receive saves.
type tree struct {
	root      string
	fileCount int
}

func (t tree) getFile(index int) bench.File {
	leaf := index / treeFanOut
	return bench.NewFile(fmt.Sprintf("%s/%d/%d/%d/file%d", t.root, leaf/treeFanOut/treeFanOut, leaf/treeFanOut%treeFanOut, leaf%treeFanOut, index), smallFileSize)
}

// drawEvenIndex returns an index of Zipf popularity. Popular files are scattered over the tree.
func (t tree) drawEvenIndex(caller *thread) int {
	return 2 * (bench.DrawZipf(caller.random, t.fileCount/2) * scatterMultiplier % (t.fileCount / 2))
}

// RunMetadata measures stat, then open and read, then save, on a tree of FileCount files at
// bench-tree-FILECOUNT. It creates what is missing of the tree, and leaves it for later runs only
// with KeepData, or if it was there before. It also uses ThreadCount, Duration and SaveByRename.
func RunMetadata(ctx context.Context, config Config, mounts []bench.Mount) (*bench.Report, error) {
	if config.FileCount < 2*config.ThreadCount || config.FileCount > maxTreeFileCount {
		return nil, errkind.Invalid.Errorf("file count %d is outside %d..%d (twice the thread count at least)", config.FileCount, 2*config.ThreadCount, maxTreeFileCount)
	}
	return runJob(ctx, "metadata", config, mounts, func(j *job) error {
		files := tree{fmt.Sprint("bench-tree-", config.FileCount), config.FileCount}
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

func (j *job) prepareTree(ctx context.Context, files tree) error {
	leafCount := (files.fileCount + treeFanOut - 1) / treeFanOut
	marker := files.root + "/complete"
	firstMount := j.GetMount(j.MachineIndex)
	_, rootErr := firstMount.GetSize(files.root)
	_, markerErr := firstMount.GetSize(marker)
	if err := j.WaitForMachines(ctx); err != nil || markerErr == nil {
		return err
	}
	if rootErr != nil {
		for leaf := range leafCount {
			j.removablePaths = append(j.removablePaths, path.Dir(files.getFile(leaf*treeFanOut).Path))
		}
		j.removableRoots = []string{files.root}
	}
	j.PrintProgress("creating %d files in %s", files.fileCount, files.root)
	threadCount := bench.SetupThreadCount * j.MachineCount
	err := j.runThreads(ctx, threadCount, func(t *thread) error {
		for leaf := t.index; leaf < leafCount && ctx.Err() == nil; leaf += threadCount {
			var leafFiles []bench.File
			for index := leaf * treeFanOut; index < min((leaf+1)*treeFanOut, files.fileCount); index++ {
				leafFiles = append(leafFiles, files.getFile(index))
			}
			last := leafFiles[len(leafFiles)-1]
			if size, err := t.mount.GetSize(last.Path); err == nil && size > 0 {
				continue // An interrupted run completed this directory.
			}
			if err := t.createFiles(path.Dir(last.Path), leafFiles); err != nil {
				return err
			}
		}
		return ctx.Err()
	})
	if err != nil || j.MachineIndex != 0 {
		return err
	}
	return firstMount.WriteFile(marker, nil)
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
