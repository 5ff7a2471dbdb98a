package main

import (
	"context"
	"errors"
	"path"

	"github.com/spf13/cobra"

	"github.com/pumalo/pumalo/client"
)

func init() { registerCommand(groupFiles, newRemoveCommand) }

type removeOptions struct {
	isRecursive bool
	isForced    bool
}

func newRemoveCommand(env *environment) *cobra.Command {
	var options removeOptions
	command := &cobra.Command{
		Use:   "rm PATH...",
		Short: "Remove files and directories",
		Long: `Rm removes files, symbolic links and empty directories, and with -r whole trees. It stops at the first error.
Everything removed can be brought back with "pumalo restore" during the retention period.

A recursive removal takes many transactions, so an interrupted one leaves part of the tree. The tree's root
cannot be removed.`,
		Example: "  pumalo rm /shots/010/draft.blend\n  pumalo rm -r /shots/010/render",
		Args:    requireArguments(1, -1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return runRemove(command.Context(), env, arguments, options)
		},
	}
	command.Flags().BoolVarP(&options.isRecursive, "recursive", "r", false, "remove directories with their contents")
	command.Flags().BoolVarP(&options.isForced, "force", "f", false, "ignore paths that do not exist")
	return command
}

func runRemove(ctx context.Context, env *environment, arguments []string, options removeOptions) error {
	for _, argument := range arguments {
		if argument != "" && path.Base(argument) == "." {
			return newUsageError(`PATH %q ends in "."; name the directory to remove`, argument)
		}
	}
	peer, treePaths, err := env.connectToPaths(ctx, arguments)
	if err != nil {
		return err
	}
	status := env.startProgress("rm")
	defer status.stop()
	for index, treePath := range treePaths {
		if treePath = keepTrailingSlash(arguments[index], treePath); options.isRecursive {
			err = peer.RemoveAll(ctx, treePath, status.addFiles)
		} else {
			err = peer.Remove(ctx, treePath)
		}
		switch {
		case err == nil, options.isForced && errors.Is(err, client.ErrNotFound):
		case errors.Is(err, client.ErrNotEmpty) && !options.isRecursive:
			return addHint(err, "Pass -r to remove the directory with its contents.")
		default:
			return markPartial(err, index)
		}
	}
	return nil
}
