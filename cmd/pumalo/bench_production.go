package main

import (
	"context"
	"errors"
	"os"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/pumalo/pumalo/internal/bench"
	"github.com/pumalo/pumalo/internal/bench/production"
	"github.com/pumalo/pumalo/internal/quantity"
)

func init() {
	registerWorkload(newCrowdCommand, newFarmCommand, newFramesCommand, newOverwritesCommand, newFeatureShotCommand, newFeatureTaskCommand)
}

const productionHelp = `

Each mount stands for one workstation. Every byte is checked. Another mount reads some saves and frames back as soon
as they are acknowledged, and all files at the end. A failed or unfinished operation counts as --operation-timeout.

Machines synchronize and report over unauthenticated TCP, so their clocks need not agree. Machine 0 listens at
--coordinator, and continues without a machine that is late, killed or paused. It prints where the time went.`

const shotsHelp = `

A production shot has 1,000 layers of 4-32 KiB, textures of up to 8 MiB for half of its bytes, and caches of up to
64 MiB. A task reads those kinds in turn, with three failed lookups and a stat for each file. Phases count from the
task's intended start. With --prepare, the run only writes --shots shots. Each later crowd or farm with that
--run-name and the same mounts takes the next ones that no run has loaded, and leaves them in place.`

func newCrowdCommand(env *environment) *cobra.Command {
	return env.newProductionCommand(production.Crowd, &cobra.Command{
		Short: "Read one new production shot whole on every mount at the same instant",
		Long:  "Crowd reads a shot on every mount but its writer, while a tenth of the mounts save twice a second." + shotsHelp,
		Example: `  pumalo bench crowd --mounts /mnt/a,/mnt/b,/mnt/c --shot-size 256MiB
  pumalo bench crowd --mounts /studio --run-name night --coordinator render-01:7420 --machine-count 500 --machine-index 7`,
	})
}

func newFarmCommand(env *environment) *cobra.Command {
	return env.newProductionCommand(production.Farm, &cobra.Command{
		Short: "Start sparse loads of production shots on every mount, and save their frames",
		Long: `Farm starts a task on each mount every --task-interval, on a shot of Zipf popularity. A task reads the layers, the
header and eight tiles of each texture, and a quarter of the caches. It then saves a frame into the shot's output
directory. A task is cold if its shot is new to its mount, as at least a third are. With --save-rate this is the
deadline peak: the saves of "bench overwrites" run too, for one task interval longer than --duration.` + shotsHelp,
		Example: `  pumalo bench farm --mounts /mnt/a,/mnt/b,/mnt/c --run-name night --prepare
  pumalo bench farm --mounts /mnt/a,/mnt/b,/mnt/c --run-name night --save-rate 180`,
	})
}

func newFeatureShotCommand(env *environment) *cobra.Command {
	return env.newProductionCommand(production.FeatureShot, &cobra.Command{
		Short: "Read one new shot of a feature film whole, for several frames",
		Long: `Feature-shot writes a shot on the last mount, and reads it on the first, once for each of --frames. At its full
size it has 65,000 files, of which 96% are layers under 128 KB. A smaller one has fewer files. A load reads layers,
textures and caches in turn, with three failed lookups and a stat for each file. The series of the frames after the
first start with "next-". --prepare and --reuse-shots work as in "bench crowd".

Before each frame the pages of the shot and of --evict-directories leave the page cache, as they would if the shot were
larger than the memory. With one local directory as --mounts, the run therefore measures that disk.`,
		Example: `  pumalo bench feature-shot --mounts /mnt/a,/mnt/b --shot-size 4GB --evict-directories /var/lib/pumalo/cache
  pumalo bench feature-shot --mounts /scratch --shot-size 4GB`,
	})
}

func newFeatureTaskCommand(env *environment) *cobra.Command {
	return &cobra.Command{Use: "feature-task", Short: "Run one step of feature-shot --tasks", Hidden: true, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			defer tuneRuntimeForBench()()
			return production.RunTask(command.Context(), env.stdin, env.stdout)
		}}
}

func newFramesCommand(env *environment) *cobra.Command {
	return env.newProductionCommand(production.Frames, &cobra.Command{
		Short: "Save frames from every mount into one directory, as fast as possible",
		Long: `Frames runs one writer on each mount, in a closed loop. A frame is an exclusive create of a temporary name, a
rename, and a sidecar of 4 KiB.`,
		Example: "  pumalo bench frames --mounts /mnt/a,/mnt/b --duration 10s",
	})
}

func newOverwritesCommand(env *environment) *cobra.Command {
	return env.newProductionCommand(production.Overwrites, &cobra.Command{
		Short: "Save existing 4 KiB files on every mount at a fixed total rate",
		Long: `Overwrites saves 16 files of each mount in turn. They are in a directory of their own, beside those of 24 other
mounts. Latency counts from the intended start, so it includes the wait for the file's previous save.`,
		Example: "  pumalo bench overwrites --mounts /mnt/a,/mnt/b --save-rate 1000",
	})
}

func (e *environment) newProductionCommand(workload production.Workload, command *cobra.Command) *cobra.Command {
	command.Use = string(workload)
	command.Long += productionHelp
	config, flags := production.NewConfig(workload), command.Flags()
	addTrafficFlags(flags, &config.Traffic)
	flags.StringVar(&config.CoordinatorAddress, "coordinator", "", "`HOST:PORT` at which machine 0 listens, such as render-01:7420")
	flags.IntVar(&config.Port, "port", config.Port, "port at which another machine listens, and the next for each further mount; 0 selects free ones")
	flags.DurationVar(&config.JoinTimeout, "join-timeout", config.JoinTimeout, "longest time between the starts of machine 0 and another")
	flags.DurationVar(&config.SilenceTimeout, "silence-timeout", config.SilenceTimeout, "how long a step waits for a machine that sends no heartbeat")
	flags.IntSliceVar(&config.ExcludedMachines, "exclude-machines", nil, "`indexes` of machines under faults, of which only wrong answers count")
	flags.Var(byteCountFlag{&config.LinkRate, quantity.ParseRate}, "link-rate", "bytes per second of a machine's link, for the limits (default plain TCP's median)")
	jsonPath := flags.String("json-file", "", "also write the report as JSON to this `path`")
	var usesTasks bool
	if workload == production.FeatureShot {
		flags.BoolVar(&usesTasks, "tasks", false, "make each load a process, on Pumalo through \"pumalo run\"")
		flags.StringSliceVar(&config.EvictedDirectories, "evict-directories", nil, "`directories`, such as the reader's disk cache, whose pages are dropped before each frame")
	}
	addMetricsFlag(command, &config.Options)
	e.prepareMountWorkload(command, &config.Options, func(ctx context.Context, mounts []bench.Mount) error {
		if err := config.Validate(len(mounts)); err != nil {
			return &usageError{err}
		}
		if config.OnlyPrepares && !flags.Changed("run-name") {
			return newUsageError("--prepare needs --run-name, by which later runs find the shots")
		}
		if usesTasks {
			program, err := os.Executable()
			if err != nil {
				return err
			}
			config.GetTaskArguments = func(mount bench.Mount) []string {
				return append(getRunArguments(program, mount), program, "bench", "feature-task")
			}
		}
		config.PromisesAtomicSaves = isInPumaloMount
		return production.Run(ctx, config, mounts, func(report *production.Report) error {
			return errors.Join(e.printProductionReport(report, *jsonPath), report.Err())
		})
	})
	return command
}

func addTrafficFlags(flags *pflag.FlagSet, t *production.Traffic) {
	if t.ShotCount != 0 {
		flags.IntVar(&t.ShotCount, "shots", t.ShotCount, "number of shots to load or to prepare")
		flags.Var(byteCountFlag{&t.ShotSize, quantity.ParseSize}, "shot-size", "size of each shot that the run writes")
		flags.BoolVar(&t.OnlyPrepares, "prepare", false, "only write the shots, for later runs with this --run-name")
		flags.BoolVar(&t.ReusesShots, "reuse-shots", false, "load the first prepared shots again; no task then counts as cold")
		flags.IntVar(&t.ThreadCount, "threads", t.ThreadCount, "threads of each task")
		flags.Var(byteCountFlag{&t.ReadSize, quantity.ParseSize}, "read-size", "most bytes of one read")
		flags.StringVar((*string)(&t.Order), "order", string(t.Order), "order of the files of each kind: forward, reverse or random")
		flags.BoolVar(&t.UsesMapping, "mmap", false, "read through mappings instead of by pread")
		flags.Float64Var(&t.LockFileRate, "lock-file-rate", 0, "changes per second of a lock file in the shots' parent")
		flags.BoolVar(&t.MeasuresTCP, "tcp", t.MeasuresTCP, "afterwards receive a task's bytes from eight successors over plain TCP")
	}
	if t.Workload == production.FeatureShot {
		flags.IntVar(&t.ReaderCount, "readers", t.ReaderCount, "number of mounts that load the shot")
		flags.IntVar(&t.FrameCount, "frames", t.FrameCount, "loads on each of them")
	}
	if t.Workload == production.Farm {
		flags.DurationVar(&t.TaskInterval, "task-interval", t.TaskInterval, "time between the tasks of one mount")
		flags.Float64Var(&t.SharedTileFraction, "shared-tiles", 0, "fraction of the tiles that all tasks of a shot share")
	}
	if t.Workload == production.Farm || t.Workload == production.Overwrites {
		flags.Float64Var(&t.SaveRate, "save-rate", t.SaveRate, "saves per second on all mounts together")
		flags.Float64Var(&t.BurstRate, "burst-rate", 0, "save rate during the first --burst-duration")
		flags.DurationVar(&t.BurstDuration, "burst-duration", 0, "part of --duration that has --burst-rate")
	}
	if t.Workload == production.Farm || t.Workload == production.Frames {
		flags.Var(byteCountFlag{&t.FrameSize, quantity.ParseSize}, "frame-size", "size of a frame")
	}
	if t.Workload != production.Crowd && t.Workload != production.FeatureShot {
		flags.DurationVar(&t.Duration, "duration", t.Duration, "time during which operations start")
	}
	flags.DurationVar(&t.CheckInterval, "check-interval", t.CheckInterval, "time between a mount's saves or frames that another reads back at once")
	flags.DurationVar(&t.Timeout, "operation-timeout", t.Timeout, "longest load, frame or save, from its intended start")
}

func (e *environment) printProductionReport(report *production.Report, jsonPath string) (err error) {
	if e.isJSON {
		err = e.printJSON(report)
	} else {
		err = report.WriteText(e.stdout)
	}
	if jsonPath == "" {
		return err
	}
	content, encodeErr := encodeJSON(report, " ")
	return errors.Join(err, encodeErr, os.WriteFile(jsonPath, content, 0o666))
}
