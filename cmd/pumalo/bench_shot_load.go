package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/pumalo/pumalo/internal/bench"
	"github.com/pumalo/pumalo/internal/bench/shotload"
	"github.com/pumalo/pumalo/internal/quantity"
)

func init() { registerWorkload(newShotLoadCommand, newHotShotCommand, newShotTaskCommand) }

func newShotLoadCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:   "shot-load",
		Short: "Load shots on every mount while artists save and publish",
		Long: `Shot-load is the main job. Render tasks arrive at a fixed mean rate and choose shots of Zipf popularity. For
each file a task makes three failed lookups and a stat, and then reads it: whole if it is small, sparsely or
through mmap if it is large. Latency counts from the intended start, and a failed load counts as --timeout.

Every byte is checked, and every version against the saves that were acknowledged before the call. On Pumalo
mounts a further phase loads pinned trees.

With --tasks each load is a new process, whose start counts. On Pumalo it is started by "pumalo run", and must see
one tree. A further phase then repeats a shot on each mount once a second, in turn with a copy in TMPDIR.`,
		Example: "  pumalo bench shot-load --mounts /mnt/a,/mnt/b --rate 10 --duration 30s",
	}
	config := shotload.NewConfig()
	flags := command.Flags()
	flags.IntVar(&config.ShotCount, "shots", config.ShotCount, "number of shots")
	flags.IntVar(&config.LargeShotFileCount, "large-shot-files", config.LargeShotFileCount, "files of the one large shot; 0 omits it")
	flags.DurationVar(&config.Duration, "duration", config.Duration, "duration of the traffic, or of each step with --target-p99")
	flags.Float64Var(&config.LoadRate, "rate", config.LoadRate, "loads per second on all mounts together")
	flags.Float64Var(&config.SaveRate, "save-rate", config.SaveRate, "saves per second on all mounts together")
	flags.DurationVar(&config.PublishInterval, "publish-interval", config.PublishInterval, "time between publishes of a new shot; 0 omits them")
	flags.BoolVar(&config.WarmUp, "warm-up", false, "load every shot on every mount before the traffic")
	flags.BoolVar(&config.VariesTasks, "vary-tasks", false, "make the loads of a shot read different ranges, and differ in a fifth of their files")
	flags.DurationVar(&config.TargetP99, "target-p99", 0, "search for the highest rate, from --rate, whose p99 is at most this")
	useHistoryDirectory := flags.Bool("history-directory", false, "load pinned trees under .pumalo/at instead of through pinned mounts")
	usesTasks := flags.Bool("tasks", false, "make each load a process, on Pumalo through \"pumalo run\"")
	addShotFlags(command, &config)
	env.preparePOSIXWorkload(command, &config.Options, func(ctx context.Context, mounts []bench.Mount) (*bench.Report, error) {
		config.Timeout = env.timeout
		pinned := pinnedMounts{env: env}
		if isInPumaloMount(mounts[0]) {
			config.PinMount = func(ctx context.Context, localIndex int) (bench.FileSystem, error) {
				return pinned.pinMount(ctx, mounts[localIndex], *useHistoryDirectory)
			}
		}
		if *usesTasks {
			program, err := os.Executable()
			if err != nil {
				return nil, err
			}
			config.GetTask = func(localIndex int) shotload.Task { return newShotTask(program, mounts, localIndex) }
		}
		report, err := shotload.Run(ctx, config, bench.ConvertMounts(mounts))
		return report, errors.Join(err, pinned.removeAll())
	})
	return command
}

func newShotTask(program string, mounts []bench.Mount, localIndex int) shotload.Task {
	task := shotload.Task{Arguments: []string{program, "bench", "shot-task"}}
	if localIndex < 0 {
		return task
	}
	task.Directory = string(mounts[localIndex])
	runArguments := getRunArguments(program, mounts[localIndex])
	task.Arguments, task.IsPinned = append(runArguments, task.Arguments...), runArguments != nil
	return task
}

// getRunArguments returns what precedes a command that runs as a task of mount, or nil if mount is not Pumalo's.
func getRunArguments(program string, mount bench.Mount) []string {
	if !isInPumaloMount(mount) {
		return nil
	}
	_, socketPath, _ := translatePaths([]string{string(mount)})
	return []string{program, "run", "--socket", socketPath, "--"}
}

func newShotTaskCommand(env *environment) *cobra.Command {
	return &cobra.Command{Use: "shot-task", Short: "Run one load of shot-load --tasks", Hidden: true, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return shotload.RunTask(command.Context(), env.stdin, env.stdout)
		}}
}

func newHotShotCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:   "hot-shot",
		Short: "Load one just-published shot with many readers at once",
		Long: `Each round of hot-shot publishes six new shots of equal shape. Five mounts load one each, in turn, while
the others are idle. All readers then load the sixth at once. With --metrics, the report compares the bytes that the
busiest peer sent with the mean, in the round where that ratio was highest.`,
		Example: "  pumalo bench hot-shot --mounts /mnt/a,/mnt/b --readers 100",
	}
	config := shotload.HotShotConfig{Config: shotload.NewConfig()}
	flags := command.Flags()
	flags.IntVar(&config.ReaderCount, "readers", 500, "readers on all mounts together")
	flags.IntVar(&config.RoundCount, "rounds", 5, "number of rounds")
	flags.StringVar((*string)(&config.Content), "content", string(shotload.ShotContent),
		"what is read: a shot, a directory of --files-per-shot files of 8 KiB, or a whole texture of --max-file-size")
	addShotFlags(command, &config.Config)
	env.preparePOSIXWorkload(command, &config.Options, func(ctx context.Context, mounts []bench.Mount) (*bench.Report, error) {
		config.Timeout = env.timeout
		return shotload.RunHotShot(ctx, config, bench.ConvertMounts(mounts))
	})
	return command
}

func addShotFlags(command *cobra.Command, config *shotload.Config) {
	flags := command.Flags()
	flags.IntVar(&config.FilesPerShot, "files-per-shot", config.FilesPerShot, "files of each shot, library assets included")
	flags.Var(byteCountFlag{&config.MaxFileSize, quantity.ParseSize}, "max-file-size", "size of the largest file")
	addMetricsFlag(command, &config.Options)
}

// pinnedMounts are the pinned mounts that a run has made.
type pinnedMounts struct {
	env      *environment
	removals []func() error
}

// pinMount has mount's peer mount its current tree, and returns the directory that corresponds to mount there, or
// with useHistoryDirectory the one under .pumalo/at.
func (p *pinnedMounts) pinMount(ctx context.Context, mount bench.Mount, useHistoryDirectory bool) (bench.FileSystem, error) {
	peer, treePath, err := p.env.connectToPath(ctx, string(mount))
	if err != nil {
		return nil, err
	}
	directory, err := os.MkdirTemp("", "pumalo-bench-")
	if err != nil {
		return nil, err
	}
	index, err := peer.MountPinned(ctx, directory, "now")
	if err != nil {
		return nil, errors.Join(err, os.Remove(directory))
	}
	p.removals = append(p.removals, func() error {
		return errors.Join(peer.UnmountPinned(context.WithoutCancel(ctx), directory), os.Remove(directory))
	})
	if !useHistoryDirectory {
		return bench.Mount(filepath.Join(directory, treePath)), nil
	}
	resolvedMount, err := filepath.EvalSymlinks(string(mount))
	return bench.Mount(filepath.Join(strings.TrimSuffix(resolvedMount, treePath), fmt.Sprintf(".pumalo/at/@%d", index), treePath)), err
}

func (p *pinnedMounts) removeAll() (err error) {
	for _, remove := range p.removals {
		err = errors.Join(err, remove())
	}
	return err
}
