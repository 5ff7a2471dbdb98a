package main

import (
	"os/signal"

	"github.com/spf13/cobra"

	"github.com/pumalo/pumalo/internal/taskview/launch"
)

func init() { registerCommand(groupHistory, newTaskCommand) }

func newTaskCommand(env *environment) *cobra.Command {
	var when whenFlag
	var writeDirectories []string
	command := &cobra.Command{
		Use:   "run [--at WHEN] [--write DIRECTORY]... -- COMMAND...",
		Short: "Run a command that sees one unchanging tree at the mount's own path",
		Long: `Run executes COMMAND as you, in a mount namespace in which the mount shows one tree, read-only: the one at
WHEN, or else one that has every save from before the start. Each --write DIRECTORY must exist, and stays live and
writable. The kernel caches the whole tree, and keeps what has not changed for your next task.

COMMAND replaces this process, so it receives its signals and determines its exit code. That is 127 if COMMAND
is not found, and 126 if it cannot be executed. The tree is retained until the last process of the task ends.`,
		Example: "  pumalo run --write /studio/renders/sh010 -- blender -b /studio/shots/sh010/scene.blend -f 17\n  pumalo run --at @1234 -- make",
		Args:    requireArguments(1, -1),
	}
	command.Flags().SetInterspersed(false)
	command.Flags().Var(&when, "at", "the time, commit index or snapshot to show (default now)")
	command.Flags().StringArrayVar(&writeDirectories, "write", nil, "a `directory` that stays live and writable; may be repeated")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if launch.EarlyError != nil {
			return launch.EarlyError
		}
		signal.Reset() // A signal now ends this process, or is ignored, as it would be by the command.
		if err := command.Context().Err(); err != nil {
			return err
		}
		return launch.Run(launch.Options{SocketPath: env.socketPath, Timeout: env.timeout, When: string(when), WriteDirectories: writeDirectories, Arguments: arguments})
	}
	return command
}
