package main

import (
	"context"
	"errors"
	"path"
	"strings"

	"github.com/spf13/cobra"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/internal/errkind"
)

func init() { registerCommand(groupFiles, newMoveCommand) }

type moveOptions struct {
	isNoClobber         bool
	isNoTargetDirectory bool
}

func newMoveCommand(env *environment) *cobra.Command {
	var options moveOptions
	command := &cobra.Command{
		Use:   "mv SOURCE... DESTINATION",
		Short: "Rename or move files and directories",
		Long: `Mv renames SOURCE to DESTINATION, or moves each SOURCE into DESTINATION if that is a directory. Each move is
one atomic transaction. A file that it replaces stays in the path's history.`,
		Example: "  pumalo mv /shots/010/draft.blend /shots/010/final.blend\n  pumalo mv /shots/010 /shots/020 /archive",
		Args:    requireArguments(2, -1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return runMove(command.Context(), env, arguments, options)
		},
	}
	command.Flags().BoolVarP(&options.isNoClobber, "no-clobber", "n", false, "fail instead of replacing an existing file")
	command.Flags().BoolVarP(&options.isNoTargetDirectory, "no-target-directory", "T", false, "treat DESTINATION as the new name even if it is a directory")
	return command
}

func runMove(ctx context.Context, env *environment, arguments []string, options moveOptions) error {
	sourceCount := len(arguments) - 1
	if options.isNoTargetDirectory && sourceCount > 1 {
		return newUsageError("-T takes one SOURCE, got %d", sourceCount)
	}
	peer, treePaths, err := env.connectToPaths(ctx, arguments)
	if err != nil {
		return err
	}
	sources, destination := treePaths[:sourceCount], treePaths[sourceCount]
	isIntoDirectory := false
	if !options.isNoTargetDirectory {
		isDirectoryRequired := sourceCount > 1 || strings.HasSuffix(arguments[sourceCount], "/")
		if isIntoDirectory, err = isTargetDirectory(ctx, peer, destination, isDirectoryRequired); err != nil {
			return err
		}
	}
	if err := checkDistinctNames(sources); err != nil {
		return err
	}
	for index, source := range sources {
		newPath, rename := destination, peer.Rename
		if isIntoDirectory {
			newPath = strings.TrimSuffix(destination, "/") + "/" + path.Base(source)
		}
		if options.isNoClobber {
			rename = peer.RenameNoReplace
		}
		if err := rename(ctx, source, newPath); err != nil {
			return markPartial(err, index)
		}
	}
	return nil
}

// isTargetDirectory reports whether the DESTINATION of mv or cp is a directory. With isRequired, it fails otherwise.
func isTargetDirectory(ctx context.Context, peer *client.Client, destination string, isRequired bool) (bool, error) {
	info, err := peer.Stat(ctx, destination)
	isDirectory := err == nil && info.IsDir()
	if err != nil && (isRequired || !errors.Is(err, client.ErrNotFound)) {
		return false, err
	}
	if isRequired && !isDirectory {
		return false, errkind.NotDirectory.Errorf("DESTINATION %q is not a directory", destination)
	}
	return isDirectory, nil
}

func checkDistinctNames(sources []string) error {
	sourcesByName := map[string]string{}
	for _, source := range sources {
		if other, isUsed := sourcesByName[path.Base(source)]; isUsed {
			return newUsageError("SOURCE %q would replace SOURCE %q in DESTINATION, because they have the same name", source, other)
		}
		sourcesByName[path.Base(source)] = source
	}
	return nil
}
