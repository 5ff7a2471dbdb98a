package workload

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path"

	"github.com/pumalo/pumalo/internal/bench"
	"github.com/pumalo/pumalo/internal/bench/pattern"
)

const (
	treeFanOut = 100
	// scatterMultiplier is a prime above any file count, so multiplying by it permutes the indexes.
	scatterMultiplier = 2_147_483_659
	maxTreeFileCount  = 1 << 31
	// minTreeFileSize holds a generation and one word that verifies it.
	minTreeFileSize = 2 * pattern.WordSize
	// importsPerMount overlaps the writing of local files with the commits of other imports.
	importsPerMount = 2
)

// tree is a data set of small files that outlives a run. Files of even index keep generation 0, and
// those of odd index receive saves.
type tree struct {
	root      string
	fileCount int
	fileSize  int64
}

func newTree(fileCount int, fileSize int64) tree {
	return tree{fmt.Sprintf("bench-tree-%d-%d", fileCount, fileSize), fileCount, fileSize}
}

func (t tree) getFile(index int) bench.File {
	leaf := index / treeFanOut
	return bench.NewFile(fmt.Sprintf("%s/%d/%d/%d/file%d", t.root, leaf/treeFanOut/treeFanOut, leaf/treeFanOut%treeFanOut, leaf%treeFanOut, index), t.fileSize)
}

// drawEvenIndex returns an index of Zipf popularity. Popular files are scattered over the tree.
func (t tree) drawEvenIndex(caller *thread) int {
	return 2 * (bench.DrawZipf(caller.random, t.fileCount/2) * scatterMultiplier % (t.fileCount / 2))
}

// prepareTree creates what is missing of files.
func (j *job) prepareTree(ctx context.Context, files tree) error {
	marker := files.root + "/complete"
	firstMount := j.GetMount(j.MachineIndex)
	_, rootErr := firstMount.GetSize(files.root)
	_, markerErr := firstMount.GetSize(marker)
	if err := j.WaitForMachines(ctx); err != nil || markerErr == nil {
		return err
	}
	if rootErr != nil {
		for index := 0; index < files.fileCount; index += treeFanOut {
			j.removablePaths = append(j.removablePaths, path.Dir(files.getFile(index).Path))
		}
		j.removableRoots = []string{files.root}
	}
	j.PrintProgress("creating %d files in %s", files.fileCount, files.root)
	threadCount, rangeLength, createRange := bench.SetupThreadCount*j.MachineCount, treeFanOut, files.writeRange
	if j.config.ImportDirectory != nil {
		threadCount, rangeLength = importsPerMount*j.GetMountCount(), treeFanOut*treeFanOut
		createRange = func(mount bench.Mount, start, end int) error { return j.importRange(ctx, files, mount, start, end) }
	}
	err := j.runThreads(ctx, threadCount, func(t *thread) error {
		for start := t.index * rangeLength; start < files.fileCount && ctx.Err() == nil; start += threadCount * rangeLength {
			end := min(start+rangeLength, files.fileCount)
			if size, err := t.mount.GetSize(files.getFile(end - 1).Path); err == nil && size > 0 && end-start == rangeLength {
				continue // An interrupted run completed this range. In name order, a shorter one ends with another file.
			}
			if err := createRange(t.mount, start, end); err != nil {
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

// writeRange creates the files from index start, the first of a directory, up to end.
func (t tree) writeRange(mount bench.Mount, start, end int) error {
	for ; start < end; start += treeFanOut {
		var leafFiles []bench.File
		for index := start; index < min(start+treeFanOut, end); index++ {
			leafFiles = append(leafFiles, t.getFile(index))
		}
		if err := createFiles(mount, path.Dir(leafFiles[0].Path), leafFiles); err != nil {
			return err
		}
	}
	return nil
}

// importRange is writeRange through a temporary local directory, for files that share their grandparent.
func (j *job) importRange(ctx context.Context, files tree, mount bench.Mount, start, end int) (err error) {
	localRoot, err := os.MkdirTemp("", "pumalo-bench-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(localRoot)) }()
	if err := files.writeRange(bench.Mount(localRoot), start, end); err != nil {
		return err
	}
	directory := path.Dir(path.Dir(files.getFile(start).Path))
	return j.config.ImportDirectory(ctx, localRoot+"/"+directory, mount, directory)
}
