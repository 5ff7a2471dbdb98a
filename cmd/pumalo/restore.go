package main

import (
	"context"
	"io"

	"github.com/spf13/cobra"

	"github.com/pumalo/pumalo/client"
)

func init() { registerCommand(groupHistory, newRestoreCommand) }

type restoreJSON struct {
	SourceIndex   client.CommitIndex `json:"source_index"`
	PreviousIndex client.CommitIndex `json:"previous_index"`
	CommitIndex   client.CommitIndex `json:"commit_index"`
	WrittenCount  int64              `json:"written_count"`
	RemovedCount  int64              `json:"removed_count"`
}

func newRestoreCommand(env *environment) *cobra.Command {
	var when whenFlag
	var options client.RestoreOptions
	command := &cobra.Command{
		Use:   "restore PATH --at WHEN",
		Short: "Bring back an earlier state of a file or directory",
		Long: `Restore makes a file or directory, deleted or not, what it was at WHEN. It saves new versions that share the
blocks of the old ones, so no data is copied. What it replaces stays in history, and it prints how to undo it.

Files that were added to a directory since WHEN are removed, unless --keep-added is given. Up to 25,000 changes
are one transaction. A file that someone saves during the restore is not replaced: the restore fails as stale.`,
		Example: "  pumalo restore /shots/010/scene.blend --at 90m\n  pumalo restore /shots/010 --at 'yesterday 17:00' --keep-added",
		Args:    requireArguments(1, 1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return runRestore(command.Context(), env, arguments[0], string(when), options)
		},
	}
	command.Flags().Var(&when, "at", "the time, commit index or snapshot to restore from")
	command.Flags().BoolVar(&options.KeepAdded, "keep-added", false, "keep the files that were added since WHEN")
	cobra.CheckErr(command.MarkFlagRequired("at"))
	env.addJSONFlag(command)
	return command
}

func runRestore(ctx context.Context, env *environment, pathArgument, when string, options client.RestoreOptions) error {
	peer, treePath, err := env.connectToPath(ctx, pathArgument)
	if err != nil {
		return err
	}
	status := env.startProgress("restore")
	options.OnProgress = status.addFiles
	result, err := peer.Restore(ctx, keepTrailingSlash(pathArgument, treePath), when, options)
	if status.stop(); err != nil {
		return err
	}
	return env.printResult(restoreJSON(result), func(output io.Writer) {
		if result.CommitIndex == 0 {
			printLine(output, "%s is already as it was at @%d.", formatName(treePath), result.SourceIndex)
			return
		}
		printLine(output, "Restored %s from @%d as @%d: %d written, %d removed.", formatName(treePath), result.SourceIndex, result.CommitIndex, result.WrittenCount, result.RemovedCount)
		printLine(output, "Anything that was replaced or removed can be restored with --at @%d.", result.PreviousIndex)
	})
}
