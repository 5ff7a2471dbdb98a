package main

import (
	"context"
	"errors"
	"os"

	"github.com/spf13/cobra"

	"github.com/pumalo/pumalo/internal/bench"
	"github.com/pumalo/pumalo/internal/bench/ringload"
	"github.com/pumalo/pumalo/internal/localcluster"
	"github.com/pumalo/pumalo/internal/ring"
	"github.com/pumalo/pumalo/internal/ring/witness"
)

func init() { registerWorkload(newRingLoadCommand) }

func newRingLoadCommand(env *environment) *cobra.Command {
	var options ringload.Options
	var parentDirectory string
	var witnessCount int
	var layout localcluster.Layout
	command := &cobra.Command{
		Use:   "ring",
		Short: "Measure pointer commits, pointer reads and failover on a ring of its own",
		Long: `Ring starts ring members as local processes, with TLS and synced logs, and calls them as peers do. It stores no
blocks, so it measures pointer commits and not complete saves. Each call names one pointer, drawn with Zipf
popularity, and every answer is checked. The members and their data are removed afterwards.

  single         latency of commits and reads from one caller
  commits        compare-and-swaps from --callers
  reads          linearizable reads from --callers, beside 1,000 commits/s
  kill-leader    the pause in commits when the leader is killed
  pause-leader   the same when it falls silent, as in a partition
  kill-follower, pause-follower   the same for a follower
  restart        how long a killed member takes to be current again, during commits
  catch-up       the same after its disk is emptied`,
		Example: "  pumalo bench ring\n  pumalo bench ring --identities 20000000 --phases commits,restart --rate 150000 --duration 10m",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			layout.RingSize, options.Progress = options.MemberCount, env.stderr
			if witnessCount < 0 || witnessCount > witness.MaxCount {
				return newUsageError("--witnesses is %d, expected 0 to %d", witnessCount, witness.MaxCount)
			}
			layout.PeerCount = max(witnessCount, 3) // the smallest layout
			if err := errors.Join(options.Validate(), layout.Validate()); err != nil {
				return &usageError{err}
			}
			return env.printBenchReport(runRingLoad(command.Context(), parentDirectory, layout, witnessCount, options))
		},
	}
	options.AddFlags(command.Flags())
	command.Flags().StringVar(&parentDirectory, "dir", "", "`directory` under which the members' data is created (default: the temporary directory)")
	command.Flags().DurationVar(&layout.Retention, "retention", ring.DefaultRetention, "how long replaced pointers are kept before they are pruned")
	command.Flags().IntVar(&witnessCount, "witnesses", witness.MaxCount, "number of idle peers, which become the ring's witnesses; with none, commits wait only for a majority")
	env.addJSONFlag(command)
	return command
}

func runRingLoad(ctx context.Context, parentDirectory string, layout localcluster.Layout, witnessCount int, options ringload.Options) (report *bench.Report, err error) {
	directory, err := os.MkdirTemp(parentDirectory, "pumalo-ring-")
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	cluster, err := localcluster.Create(directory, layout)
	if err != nil {
		return nil, err
	}
	cluster.StopWithParent = true
	system := ringload.NewLocalRing(cluster)
	defer func() { err = errors.Join(err, system.Close(), cluster.Down(context.WithoutCancel(ctx))) }()
	if err := system.Start(ctx, witnessCount); err != nil {
		return nil, err
	}
	return ringload.Run(ctx, system, options)
}
