package main

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"

	"github.com/pumalo/pumalo/internal/bench"
	"github.com/pumalo/pumalo/internal/mounttable"
)

func init() { registerCommand(groupOperation, newBenchCommand) }

// A goroutine in a short system call keeps its processor, so with one per core the benchmark's own scheduler would
// limit the calls in progress (journal/benchmark.md).
const (
	benchProcessorsPerCore = 16
	maxBenchProcessors     = 512
)

var workloadConstructors []func(*environment) *cobra.Command

// registerWorkload adds subcommands of bench. It must be called from an init function.
func registerWorkload(constructors ...func(*environment) *cobra.Command) {
	workloadConstructors = append(workloadConstructors, constructors...)
}

func newBenchCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:   "bench",
		Short: "Measure a file system, and check every answer",
		Long: `Bench runs a workload and prints its latencies and rates. The exit code is 1 if any answer was wrong or any
call failed. A workload that takes --mounts uses only POSIX calls, so it runs on any file system. It works in a
new directory, bench-NAME, and removes it afterwards.

On Pumalo, metadata creates its tree by import, from 10,000 files at a time in TMPDIR. A run with
"--files 20000000 --size 16 --keep" thus builds a studio-sized tree, and resumes if it was interrupted.

To spread one run over several machines, start the same command on each, with the same --run-name and
--machine-count, equally many --mounts, and its own --machine-index. Machine 0 prints the merged result. The machines
synchronize through files in the run's directory, or over TCP if the workload takes --coordinator.`,
		Example: "  pumalo bench shot-load --mounts /mnt/a,/mnt/b",
	}
	for _, newWorkload := range workloadConstructors {
		command.AddCommand(newWorkload(env))
	}
	return command
}

// printBenchReport prints a workload's report, which may be nil after err. A wrong answer is an error.
func (e *environment) printBenchReport(report *bench.Report, err error) error {
	switch {
	case report == nil:
		return err
	case e.isJSON:
		return errors.Join(e.printJSON(report), report.Err(), err)
	default:
		return errors.Join(report.WriteText(e.stdout), report.Err(), err)
	}
}

// preparePOSIXWorkload is prepareMountWorkload for a workload that synchronizes through its mounts.
func (e *environment) preparePOSIXWorkload(command *cobra.Command, options *bench.Options, run func(context.Context, []bench.Mount) (*bench.Report, error)) {
	command.Flags().DurationVar(&options.MaxClockSkew, "max-clock-skew", 50*time.Millisecond, "bound on the difference between the machines' clocks")
	e.prepareMountWorkload(command, options, func(ctx context.Context, mounts []bench.Mount) error {
		for _, mount := range mounts {
			if info, err := os.Stat(string(mount)); err != nil {
				return err
			} else if !info.IsDir() {
				return newUsageError("%q in --mounts is not a directory", mount)
			}
		}
		options.RequireAtomicSaves = options.RequireAtomicSaves || isInPumaloMount(mounts[0])
		return e.printBenchReport(run(ctx, mounts))
	})
}

// prepareMountWorkload gives command the flags of options and --mounts, and makes it call run. It makes no call on the mounts.
func (e *environment) prepareMountWorkload(command *cobra.Command, options *bench.Options, run func(context.Context, []bench.Mount) error) {
	var directories []string
	flags := command.Flags()
	flags.StringSliceVar(&directories, "mounts", nil, "comma-separated `directories` that show one tree, each through its own mount")
	flags.Uint64Var(&options.Seed, "seed", 1, "seed of the data set's shape and the order of operations; content is always new")
	flags.StringVar(&options.RunName, "run-name", "", "`name` of the run's directory (default random)")
	flags.BoolVar(&options.KeepData, "keep", false, "leave the run's files in place")
	flags.BoolVar(&options.RequireAtomicSaves, "require-atomic-saves", false, "count a half-saved file on another mount as a wrong answer (always on for Pumalo)")
	flags.IntVar(&options.MachineCount, "machine-count", 1, "number of machines that share the run")
	flags.IntVar(&options.MachineIndex, "machine-index", 0, "index of this machine, from 0")
	e.addJSONFlag(command)
	command.Args = cobra.NoArgs
	command.RunE = func(command *cobra.Command, _ []string) error {
		mounts, err := parseBenchMounts(directories)
		if err != nil {
			return err
		}
		if err := options.Normalize(); err != nil {
			return &usageError{err}
		}
		options.Progress = e.stderr
		defer tuneRuntimeForBench()()
		return run(command.Context(), mounts)
	}
}

func tuneRuntimeForBench() (restore func()) {
	processorCount, gcPercent := runtime.GOMAXPROCS(min(maxBenchProcessors, benchProcessorsPerCore*runtime.NumCPU())), debug.SetGCPercent(400)
	return func() {
		runtime.GOMAXPROCS(processorCount)
		debug.SetGCPercent(gcPercent)
	}
}

func parseBenchMounts(directories []string) ([]bench.Mount, error) {
	if len(directories) == 0 {
		return nil, newUsageError("--mounts is required")
	}
	var mounts []bench.Mount
	for _, directory := range directories {
		absolutePath, err := filepath.Abs(directory)
		if err != nil {
			return nil, err
		}
		mounts = append(mounts, bench.Mount(absolutePath))
	}
	return mounts, nil
}

func isInPumaloMount(directory bench.Mount) bool {
	table, _ := mounttable.Load() // Without a mount table there is no Pumalo mount.
	_, _, isFound := table.FindMount(string(directory))
	return isFound
}
