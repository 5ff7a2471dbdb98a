package workload

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"time"

	"github.com/pumalo/pumalo/internal/bench"
	"github.com/pumalo/pumalo/internal/errkind"
)

const (
	searchDirectoryCount = 200
	startUpCount         = 4
)

// RunSearchPath measures interpreter start-up: each of FileCount modules is looked for along 200
// search directories, and read where it is found. ThreadCount interpreters start together, four
// times. Before each start but the first, one more module is shadowed in the first directory.
func RunSearchPath(ctx context.Context, config Config, mounts []bench.Mount) (*bench.Report, error) {
	if config.FileCount < startUpCount {
		return nil, errkind.Invalid.Errorf("module count %d is below %d", config.FileCount, startUpCount)
	}
	return runJob(ctx, "search-path", config, mounts, func(j *job) error {
		for index := range searchDirectoryCount {
			j.removablePaths = append(j.removablePaths, fmt.Sprintf("%s/packages/package%03d/1.0/python", j.GetDirectory(), index))
		}
		directories := j.removablePaths
		random := rand.New(rand.NewPCG(j.Seed, 0))
		// candidates[m] is the paths that an import of module m tries. Only the last exists.
		candidates := make([][]string, config.FileCount)
		modules := make([][]bench.File, searchDirectoryCount)
		for moduleIndex := range candidates {
			directoryIndex := 1 + random.IntN(searchDirectoryCount-1)
			for _, directory := range directories[:directoryIndex+1] {
				candidates[moduleIndex] = append(candidates[moduleIndex], fmt.Sprintf("%s/module%d.py", directory, moduleIndex))
			}
			modules[directoryIndex] = append(modules[directoryIndex], bench.NewFile(candidates[moduleIndex][directoryIndex], smallFileSize))
		}
		err := j.runThreads(ctx, searchDirectoryCount, func(t *thread) error { return createFiles(t.mount, directories[t.index], modules[t.index]) })
		for round := 0; round < startUpCount && err == nil; round++ {
			name := "start-up-cold"
			if round > 0 {
				name, candidates[round] = "start-up-warm", candidates[round][:1]
				shadow := []bench.File{bench.NewFile(candidates[round][0], smallFileSize)}
				err = j.runThreads(ctx, 1, func(t *thread) error { return createFiles(t.mount, directories[0], shadow) })
			}
			err = errors.Join(err, j.runThreads(ctx, config.ThreadCount, func(t *thread) error {
				start := time.Now()
				for _, paths := range candidates {
					if err := t.importModule(paths); err != nil {
						t.addError(paths[len(paths)-1], err)
					}
				}
				t.Recorder.AddLatencies(name, time.Since(start))
				return nil
			}))
		}
		return err
	})
}

func (t *thread) importModule(paths []string) error {
	for _, path := range paths[:len(paths)-1] {
		if _, err := t.mount.GetSize(path); err == nil {
			t.Recorder.AddFailure(bench.Corrupt, "%s exists on mount %d but was never created", path, t.mountIndex)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	f := bench.NewFile(paths[len(paths)-1], smallFileSize)
	if err := t.statFile(&f); err != nil {
		return err
	}
	return t.checkUnchanged(t.readFile(&f))
}

// statFile checks the size of a file that is never saved.
func (t *thread) statFile(f *bench.File) error {
	size, err := t.mount.GetSize(f.Path)
	return t.checkUnchanged(f.InterpretSize(size), err)
}
