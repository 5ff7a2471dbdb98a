package main

import (
	"strings"

	"github.com/spf13/cobra"

	"github.com/pumalo/pumalo/internal/taskview/launch"
)

func init() { registerCommand(groupHistory, newTaskCommand) }

// isTaskCommandLine reports whether arguments select `pumalo run`. As in cobra, a flag before it without "=" takes the next argument.
func isTaskCommandLine(arguments []string) bool {
	for index := 0; index < len(arguments); index++ {
		if !strings.HasPrefix(arguments[index], "-") {
			return arguments[index] == "run"
		} else if !strings.Contains(arguments[index], "=") {
			index++
		}
	}
	return false
}

func newTaskCommand(env *environment) *cobra.Command {
	var when whenFlag
	var writeDirectories []string
	var printsStatistics bool
	command := &cobra.Command{
		Use:   "run [--at WHEN] [--write DIRECTORY]... [--stats] -- COMMAND...",
		Short: "Run a command that sees one unchanging tree at the mount's own path",
		Long: `Run executes COMMAND as you, in a mount namespace in which the mount shows one tree, read-only: the one at
WHEN, or else the one at the start, or that of the outer task. Each --write DIRECTORY must exist, and stays live and
writable. The kernel caches the whole tree, and keeps what has not changed for your next task.

COMMAND replaces this process, so it receives its signals and determines its exit code. That is 127 if COMMAND
is not found, and 126 if it cannot be executed. The tree is retained until the last process of the task ends.

With --stats, this process waits for COMMAND, forwards signals to it, and ends with its exit code or signal. Before
that it prints, on standard error, the time that the task waited for the peer, by kind of call, file and source, and
the bytes from each source.`,
		Example: "  pumalo run --write /studio/renders/sh010 -- blender -b /studio/shots/sh010/scene.blend -f 17\n  pumalo run --at @1234 -- make\n  pumalo run --stats -- blender -b /studio/shots/sh010/scene.blend",
		Args:    requireArguments(1, -1),
	}
	command.Flags().SetInterspersed(false)
	command.Flags().Var(&when, "at", "the time, commit index or snapshot to show (default now)")
	command.Flags().StringArrayVar(&writeDirectories, "write", nil, "a `directory` that stays live and writable; may be repeated")
	command.Flags().BoolVar(&printsStatistics, "stats", false, "at the end, print where the task waited, and where its bytes came from")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		if launch.EarlyError != nil {
			return launch.EarlyError
		}
		options := launch.Options{SocketPath: env.socketPath, Timeout: env.timeout, When: string(when), WriteDirectories: writeDirectories, Arguments: arguments}
		if printsStatistics {
			return runTaskWithStatistics(env, options, command.ArgsLenAtDash() == 0)
		}
		return launch.Run(options)
	}
	return command
}
