package main

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/internal/bench"
	"github.com/pumalo/pumalo/internal/bench/workload"
	"github.com/pumalo/pumalo/internal/quantity"
)

// posixWorkload is a subcommand of bench. It has a flag for each field that is set in defaults.
type posixWorkload struct {
	name, summary string
	run           func(context.Context, workload.Config, []bench.Mount) (*bench.Report, error)
	defaults      workload.Config
	savesFiles    bool
}

func init() {
	const duration = 10 * time.Second
	for _, w := range []posixWorkload{
		{"create", "Create, write and close 4 KiB files, each thread in its own directory",
			workload.RunCreate, workload.Config{ThreadCount: 16, Duration: duration}, false},
		{"shared-directory", "Create 4 KiB files in one directory from many threads",
			workload.RunSharedDirectory, workload.Config{ThreadCount: 500, Duration: duration}, false},
		{"render-output", "Save frames and sidecars into one large directory, while every mount lists it and reads them",
			workload.RunRenderOutput, workload.Config{ThreadCount: 8, Duration: duration, FileCount: 5000, Rate: 40}, true},
		{"unpack", "Unpack a tree of small files as tar does, and then chmod, rename and unlink each",
			workload.RunUnpack, workload.Config{ThreadCount: 1, FileCount: 400}, false},
		{"saves", "Save existing 4 KiB files of Zipf popularity",
			workload.RunSaves, workload.Config{ThreadCount: 64, Duration: duration}, true},
		{"peak", "Save 4 KiB files while every mount reads uncached 4 MiB files at a fixed rate",
			workload.RunSaves, workload.Config{ThreadCount: 512, Duration: duration, ReadRate: 2 << 30}, true},
		{"metadata", "Stat, read and save in a large tree of small files, which --keep leaves for later runs",
			workload.RunMetadata, workload.Config{ThreadCount: 16, Duration: duration, FileCount: 200_000, FileSize: 4096}, true},
		{"large-file", "Write one large file on the first mount, and read it on the second",
			workload.RunLargeFile, workload.Config{FileSize: 2 << 30}, false},
		{"texture-reads", "Read random tiles of 8 to 32 KiB from uncached textures, with one reader on each mount",
			workload.RunTextureReads, workload.Config{FileCount: 8, FileSize: 64 << 20, ReadCount: 300}, false},
		{"search-path", "Import modules along 200 search directories, as an interpreter does at start-up",
			workload.RunSearchPath, workload.Config{ThreadCount: 8, FileCount: 200}, false},
	} {
		registerWorkload(w.newCommand)
	}
}

func (w posixWorkload) newCommand(env *environment) *cobra.Command {
	command := &cobra.Command{Use: w.name, Short: w.summary, Example: "  pumalo bench " + w.name + " --mounts /mnt/a,/mnt/b"}
	config, flags := w.defaults, command.Flags()
	if config.ThreadCount != 0 {
		flags.IntVar(&config.ThreadCount, "threads", config.ThreadCount, "callers on all mounts together")
	}
	if config.Duration != 0 {
		flags.DurationVar(&config.Duration, "duration", config.Duration, "duration of each measured phase")
	}
	if config.FileCount != 0 {
		flags.IntVar(&config.FileCount, "files", config.FileCount, "number of files")
	}
	if config.Rate != 0 {
		flags.Float64Var(&config.Rate, "rate", config.Rate, "frames per second on all mounts together")
	}
	if config.ReadRate != 0 {
		flags.Var(byteCountFlag{&config.ReadRate, quantity.ParseRate}, "read-rate", "bytes read per second on all mounts together")
	}
	if config.ReadCount != 0 {
		flags.IntVar(&config.ReadCount, "reads", config.ReadCount, "reads of each mount")
		flags.BoolVar(&config.UseMapping, "mmap", false, "read through mappings instead of by pread")
	}
	if config.ReadRate != 0 || config.ReadCount != 0 {
		addMetricsFlag(command, &config.Options)
	}
	if config.FileSize != 0 {
		flags.Var(byteCountFlag{&config.FileSize, quantity.ParseSize}, "size", "size of each file")
	}
	if w.savesFiles {
		flags.BoolVar(&config.SaveByRename, "rename", false, "save by temporary file and rename instead of in place")
	}
	env.preparePOSIXWorkload(command, &config.Options, func(ctx context.Context, mounts []bench.Mount) (*bench.Report, error) {
		if isInPumaloMount(mounts[0]) {
			config.ImportDirectory = env.importIntoMount
		}
		return w.run(ctx, config, mounts)
	})
	return command
}

func addMetricsFlag(command *cobra.Command, options *bench.Options) {
	command.Flags().StringSliceVar(&options.MetricsAddresses, "metrics", nil, "metrics `addresses` of this machine's Pumalo peers, to report their traffic")
}

// importIntoMount imports localDirectory through the peer that serves mount.
func (e *environment) importIntoMount(ctx context.Context, localDirectory string, mount bench.Mount, path string) error {
	treePaths, socketPath, err := translatePaths([]string{string(mount) + "/" + path})
	if err != nil {
		return err
	}
	peer, err := client.Dial(ctx, socketPath, client.WithTimeout(e.timeout))
	if err != nil {
		return err
	}
	defer peer.Close()
	_, err = peer.Import(ctx, localDirectory, treePaths[0], client.TransferOptions{Overwrite: true})
	return err
}
