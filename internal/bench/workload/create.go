package workload

import (
	"context"
	"fmt"
	"os"
	"path"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/bench"
)

// RunCreate measures exclusive create, write and close of 4 KiB files, each thread in its own
// directory. It uses ThreadCount and Duration.
func RunCreate(ctx context.Context, config Config, mounts []bench.Mount) (*bench.Report, error) {
	return runCreates(ctx, "create", config, mounts, func(threadIndex int) string { return fmt.Sprintf("writer%04d", threadIndex) })
}

// RunSharedDirectory is RunCreate with all threads in one directory.
func RunSharedDirectory(ctx context.Context, config Config, mounts []bench.Mount) (*bench.Report, error) {
	return runCreates(ctx, "shared-directory", config, mounts, func(int) string { return "frames" })
}

func runCreates(ctx context.Context, name string, config Config, mounts []bench.Mount, getDirectoryName func(threadIndex int) string) (*bench.Report, error) {
	return runJob(ctx, name, config, mounts, func(j *job) error {
		getDirectory := func(threadIndex int) string { return j.GetDirectory() + "/" + getDirectoryName(threadIndex) }
		getFile := func(threadIndex, fileIndex int) bench.File {
			return bench.NewFile(fmt.Sprintf("%s/%d.%d", getDirectory(threadIndex), threadIndex, fileIndex), smallFileSize)
		}
		if err := j.runThreads(ctx, config.ThreadCount, func(t *thread) error { return t.mount.MakeDirectories(getDirectory(t.index)) }); err != nil {
			return err
		}
		attemptCounts := make([]int, config.ThreadCount)
		acknowledged := make([][]bench.File, config.ThreadCount)
		err := j.runClosedLoop(ctx, "create", func(t *thread) error {
			f := getFile(t.index, attemptCounts[t.index])
			attemptCounts[t.index]++
			f.Key.Fill(t.buffer[:smallFileSize], 0, 0)
			err := t.mount.WriteFileWithFlags(f.Path, t.buffer[:smallFileSize], unix.O_CREAT|unix.O_EXCL)
			if err == nil {
				acknowledged[t.index] = append(acknowledged[t.index], f)
			}
			return err
		})
		if err != nil {
			return err
		}
		j.verifyCreates(acknowledged, getDirectory)
		return j.WaitForMachines(ctx)
	})
}

// verifyCreates lists and reads the files that this machine's threads created.
func (j *job) verifyCreates(acknowledged [][]bench.File, getDirectory func(threadIndex int) string) {
	j.PrintProgress("verifying")
	var listings sync.Map // One listing per mount and directory, however many writers share it.
	j.runLocalVerifiers(func(t *thread, writerIndex int) {
		directory := t.mount.Join(getDirectory(writerIndex))
		list, _ := listings.LoadOrStore(directory, sync.OnceValues(func() ([]os.DirEntry, error) { return os.ReadDir(directory) }))
		entries, err := list.(func() ([]os.DirEntry, error))()
		if err != nil {
			t.addError(directory, err)
		}
		for _, f := range acknowledged[writerIndex] {
			if _, isListed := slices.BinarySearchFunc(entries, path.Base(f.Path), compareEntryName); !isListed {
				j.Recorder.AddFailure(bench.Stale, "%s is missing from its listing on mount %d", f.Path, t.mountIndex)
			}
			if err := t.checkUnchanged(t.readFile(&f)); err != nil {
				t.addError(f.Path, err)
			}
		}
	})
	for _, f := range slices.Concat(acknowledged...) {
		j.removablePaths = append(j.removablePaths, f.Path)
	}
}

func compareEntryName(entry os.DirEntry, name string) int { return strings.Compare(entry.Name(), name) }
