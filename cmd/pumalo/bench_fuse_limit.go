package main

import (
	"github.com/spf13/cobra"

	"github.com/pumalo/pumalo/internal/bench/fuselimit"
)

func init() { registerWorkload(newFUSELimitCommand) }

func newFUSELimitCommand(env *environment) *cobra.Command {
	return &cobra.Command{
		Use:   "fuse-limit DIRECTORY...",
		Short: "Serve an in-memory tree, on which a workload measures the cost of FUSE alone",
		Long: `Fuse-limit mounts one in-memory tree at each DIRECTORY, with Pumalo's kernel cache settings, and serves it until
it is interrupted. It supports only the calls that the workloads make, and its files end with it.`,
		Example: "  pumalo bench fuse-limit /tmp/a /tmp/b\n  pumalo bench shot-load --mounts /tmp/a,/tmp/b    # in another terminal",
		Args:    requireArguments(1, -1),
		RunE: func(command *cobra.Command, directories []string) error {
			unmount, err := fuselimit.Mount(directories)
			if err != nil {
				return err
			}
			printLine(env.stderr, "serving %d mounts until interrupted", len(directories))
			<-command.Context().Done()
			return unmount()
		},
	}
}
