package workload

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/bench"
	"github.com/pumalo/pumalo/internal/bench/pattern"
)

const (
	filesPerUnpackedDirectory = 16
	// Unpacked files have from minUnpackedSize bytes to 1<<maxUnpackedSizeShift times that, as source files do.
	minUnpackedSize      = 512
	maxUnpackedSizeShift = 7
	renamedSuffix        = ".old"
	changedMode          = 0o444
)

// archivedTime is the modification time of every unpacked name.
var archivedTime = time.Date(2020, time.January, 1, 0, 0, 0, 0, time.UTC)

// RunUnpack measures the system calls of tar for a tree of FileCount small files, and then chmod, rename and unlink of each
// file. Each of ThreadCount threads has its own tree.
func RunUnpack(ctx context.Context, config Config, mounts []bench.Mount) (*bench.Report, error) {
	return runJob(ctx, "unpack", config, mounts, func(j *job) error {
		getFile := func(threadIndex, fileIndex int) bench.File {
			filePath := fmt.Sprintf("%s/tree%d-%d/file%d", j.GetDirectory(), threadIndex, fileIndex/filesPerUnpackedDirectory, fileIndex)
			return bench.NewFile(filePath, minUnpackedSize<<(uint64(pattern.NewKey(filePath))%(maxUnpackedSizeShift+1)))
		}
		runPhase := func(name string, operation func(t *thread, f bench.File, fileIndex int) error) error {
			j.PrintProgress("%s: %d files", name, config.FileCount)
			return j.runThreads(ctx, config.ThreadCount, func(t *thread) error {
				start := time.Now()
				for fileIndex := 0; fileIndex < config.FileCount && ctx.Err() == nil; fileIndex++ {
					f, begin := getFile(t.index, fileIndex), time.Now()
					if err := operation(t, f, fileIndex); err != nil {
						return fmt.Errorf("%s %s: %w", name, f.Path, err)
					}
					j.Recorder.AddLatencies(name, time.Since(begin))
				}
				j.Recorder.SetElapsed(name, time.Since(start), 0)
				return nil
			})
		}
		err := runPhase("unpack", (*thread).unpackFile)
		if err == nil {
			err = runPhase("chmod", func(t *thread, f bench.File, _ int) error { return unix.Chmod(t.mount.Join(f.Path), changedMode) })
		}
		if err == nil {
			err = runPhase("rename", func(t *thread, f bench.File, _ int) error { return t.mount.Rename(f.Path, f.Path+renamedSuffix) })
		}
		if err == nil {
			err = j.runVerifiers(ctx, func(t *thread, writerIndex int) {
				for fileIndex := range config.FileCount {
					t.verifyUnpackedFile(getFile(writerIndex, fileIndex))
				}
			})
		}
		if err == nil {
			// No other mount then holds a lease on the files, as when a user removes a build directory.
			err = bench.SleepUntil(ctx, time.Now().Add(min(time.Duration(config.FileCount)*time.Millisecond, time.Second)))
		}
		if err != nil {
			return err
		}
		return runPhase("unlink", func(t *thread, f bench.File, _ int) error { return unix.Unlink(t.mount.Join(f.Path + renamedSuffix)) })
	})
}

// unpackFile also creates a directory before its first file, and sets its attributes after the last.
func (t *thread) unpackFile(f bench.File, fileIndex int) error {
	if fileIndex%filesPerUnpackedDirectory == 0 {
		if err := t.mount.MakeDirectories(path.Dir(f.Path)); err != nil {
			return err
		}
	}
	descriptor, err := t.mount.Open(f.Path, unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL)
	if err != nil {
		return err
	}
	err = errors.Join(bench.WriteAll(descriptor, f.BuildContent(0)), restoreAttributes(descriptor, 0o664), os.NewSyscallError("close", unix.Close(descriptor)))
	if err != nil || ((fileIndex+1)%filesPerUnpackedDirectory != 0 && fileIndex+1 != t.config.FileCount) {
		return err
	}
	if descriptor, err = t.mount.Open(path.Dir(f.Path), unix.O_RDONLY); err != nil {
		return err
	}
	return errors.Join(restoreAttributes(descriptor, 0o755), os.NewSyscallError("close", unix.Close(descriptor)))
}

func restoreAttributes(descriptor int, mode uint32) error {
	times := [2]unix.Timespec{{Nsec: unix.UTIME_OMIT}, unix.NsecToTimespec(archivedTime.UnixNano())}
	return errors.Join(
		os.NewSyscallError("futimens", setDescriptorTimes(descriptor, &times)),
		os.NewSyscallError("fchown", unix.Fchown(descriptor, os.Getuid(), os.Getgid())),
		os.NewSyscallError("fchmod", unix.Fchmod(descriptor, mode)))
}

// setDescriptorTimes is futimens, which package unix emulates with a path in /proc.
func setDescriptorTimes(descriptor int, times *[2]unix.Timespec) error {
	if _, _, errno := unix.Syscall6(unix.SYS_UTIMENSAT, uintptr(descriptor), 0, uintptr(unsafe.Pointer(times)), 0, 0, 0); errno != 0 {
		return errno
	}
	return nil
}

func (t *thread) verifyUnpackedFile(f bench.File) {
	f.Path += renamedSuffix
	extents := []bench.Extent{{Data: make([]byte, f.GetSize(0)+1)}}
	info, err := os.Stat(t.mount.Join(f.Path))
	if err == nil {
		err = t.mount.ReadExtents(f.Path, extents, false)
	}
	if err != nil {
		t.addError(f.Path, err)
		return
	}
	if observation := f.InterpretExtents(extents); observation.Generation != 0 || observation.Damage != "" {
		t.Recorder.AddFailure(bench.Corrupt, "%s has other content on mount %d", f.Path, t.mountIndex)
	}
	if info.Mode() != changedMode || !info.ModTime().Equal(archivedTime) {
		t.Recorder.AddFailure(bench.Stale, "%s has mode %v and time %v on mount %d", f.Path, info.Mode(), info.ModTime(), t.mountIndex)
	}
}
