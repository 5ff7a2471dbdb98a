package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/pumalo/pumalo/internal/bench"
	"github.com/pumalo/pumalo/internal/bench/shotload"
	"github.com/pumalo/pumalo/internal/quantity"
)

func init() { registerWorkload(newRepublishCommand) }

func newRepublishCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:   "republish",
		Short: "Load a production shot on every mount, before and after small edits",
		Long: `Republish runs the crowd of "shot-load --shot-size". The writer then changes 5% of each texture and cache by ten
unaligned insertions, deletions and overwrites, and every mount repeats its task on the new version. The phases
are named crowd, republish and republished. Both loads are compared with plain TCP's time for a whole task.

The edited files are written whole, by each of --save-methods in turn:

  in-place       truncates the file
  rename         renames a temporary file over it
  new-directory  writes v002/NAME.EXT and leaves v001/NAME.EXT
  new-name       writes NAME_v002.EXT and leaves NAME.EXT

Cases of one file follow, each with the phases CASE-old, CASE-save and CASE-new. The case "insertion" inserts one
byte at the start of a file, under a new name. --pairs adds a case for each CASE/old.EXT and CASE/new.EXT, as
tools/make-asset-edits writes them, saved by the last of --save-methods. Their byte values are permuted, so that the
content is new on each run and as compressible as before. A pair is checked by its CRC-32, and all else byte by byte.

With --metrics, payload_received is the content that a reader's peer fetched from others, and peer_received is all
its inbound traffic. Neither includes the blocks that it stores itself, which are many in a small cluster. On
separate machines, interface_received works on any file system. The shot's figures are ratios to the bytes that a
mount reads, and a case's are bytes. new_bytes counts the bytes that the shot's edits inserted or overwrote.`,
		Example: "  pumalo bench republish --mounts /mnt/a,/mnt/b --metrics localhost:9101,localhost:9102 --pairs /tmp/assets\n" +
			"  pumalo bench republish --mounts /mnt/a --run-name fix1 --machine-count 32 --machine-index 7 --address ws7:7420",
	}
	config, republish := shotload.NewConfig(), shotload.NewRepublishConfig()
	flags := command.Flags()
	flags.StringSliceVar(&republish.SaveMethods, "save-methods", republish.SaveMethods, "`methods` of saving the edited files")
	flags.Var(byteCountFlag{&republish.InsertionFileSize, quantity.ParseSize}, "insertion-file-size",
		"size of the insertion's file; 0 omits it")
	flags.StringVar(&republish.PairDirectory, "pairs", "", "`directory` of CASE/old.EXT and CASE/new.EXT, on machine 0")
	addMetricsFlag(command, &config.Options)
	configureTasks, production := addTaskFlags(flags, &config), addProductionFlags(flags, republish)
	env.preparePOSIXWorkload(command, &config.Options, func(ctx context.Context, mounts []bench.Mount) (*bench.Report, error) {
		program, err := configureTasks(mounts)
		if err != nil {
			return nil, err
		}
		return production.runBenchmark(ctx, config, program, mounts)
	})
	return command
}
