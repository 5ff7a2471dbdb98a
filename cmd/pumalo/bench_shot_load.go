package main

import (
	"context"
	"fmt"
	"path"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/pumalo/pumalo/internal/bench"
	"github.com/pumalo/pumalo/internal/bench/shotload"
)

func init() { registerWorkload(newShotLoadCommand, newHotShotCommand) }

func newShotLoadCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:   "shot-load",
		Short: "Load shots on every mount while artists save and publish",
		Long: `Shot-load is the main job. Render tasks arrive at a fixed mean rate and choose shots of Zipf popularity. For
each file a task makes three failed lookups and a stat, and then reads it: whole if it is small, sparsely or
through mmap if it is large. Latency counts from the intended start, and a failed load counts as --timeout.

Every byte is checked, and every version against the saves that were acknowledged before the call. On Pumalo
mounts a further phase loads pinned trees.`,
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
	flags.DurationVar(&config.TargetP99, "target-p99", 0, "search for the highest rate, from --rate, whose p99 is at most this")
	addShotFlags(command, &config)
	env.preparePOSIXWorkload(command, &config.Options, func(ctx context.Context, mounts []bench.Mount) (*bench.Report, error) {
		config.Timeout = env.timeout
		if isInPumaloMount(mounts[0]) {
			config.PinMount = func(ctx context.Context, localIndex int) (bench.FileSystem, error) {
				return env.pinMount(ctx, mounts[localIndex], fmt.Sprintf("%s/pin-%d-%d", config.GetDirectory(), config.MachineIndex, localIndex))
			}
		}
		return shotload.Run(ctx, config, bench.ConvertMounts(mounts))
	})
	return command
}

func newHotShotCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:     "hot-shot",
		Short:   "Load one just-published shot with many readers at once",
		Example: "  pumalo bench hot-shot --mounts /mnt/a,/mnt/b --readers 100",
	}
	config := shotload.NewConfig()
	readerCount := command.Flags().Int("readers", 500, "readers on all mounts together")
	roundCount := command.Flags().Int("rounds", 5, "number of shots to publish in turn")
	addShotFlags(command, &config)
	env.preparePOSIXWorkload(command, &config.Options, func(ctx context.Context, mounts []bench.Mount) (*bench.Report, error) {
		config.Timeout = env.timeout
		return shotload.RunHotShot(ctx, config, bench.ConvertMounts(mounts), *readerCount, *roundCount)
	})
	return command
}

func addShotFlags(command *cobra.Command, config *shotload.Config) {
	flags := command.Flags()
	flags.IntVar(&config.FilesPerShot, "files-per-shot", config.FilesPerShot, "files of each shot, library assets included")
	flags.Var((*byteCountFlag)(&config.MaxFileSize), "max-file-size", "size of the largest file")
	flags.StringSliceVar(&config.MetricsAddresses, "metrics", nil, "metrics `addresses` of this machine's Pumalo peers, to report their traffic")
}

// pinMount creates an empty file at markerPath, and returns mount's tree as of that file's commit.
func (e *environment) pinMount(ctx context.Context, mount bench.Mount, markerPath string) (bench.FileSystem, error) {
	if err := mount.WriteFile(markerPath, nil); err != nil {
		return nil, err
	}
	peer, treePath, err := e.connectToPath(ctx, string(mount))
	if err != nil {
		return nil, err
	}
	marker, err := peer.Stat(ctx, path.Join(treePath, markerPath))
	if err != nil {
		return nil, err
	}
	directory, err := filepath.EvalSymlinks(string(mount))
	if err != nil {
		return nil, err
	}
	return bench.Mount(filepath.Join(strings.TrimSuffix(directory, treePath), fmt.Sprintf(".pumalo/at/@%d", marker.CommitIndex), treePath)), nil
}
