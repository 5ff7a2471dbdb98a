package main

import (
	"cmp"
	"context"
	"errors"
	"io"
	"path"
	"strings"

	"github.com/spf13/cobra"

	"github.com/pumalo/pumalo/client"
)

func init() { registerCommand(groupFiles, newCopyCommand) }

type copyOptions struct {
	client.CopyOptions
	when                whenFlag
	isNoTargetDirectory bool
}

type copyJSON struct {
	Source       jsonName           `json:"source"`
	Destination  jsonName           `json:"destination"`
	SourceIndex  client.CommitIndex `json:"source_index"`
	CommitIndex  client.CommitIndex `json:"commit_index"`
	WrittenCount int64              `json:"written_count"`
}

func newCopyCommand(env *environment) *cobra.Command {
	var options copyOptions
	command := &cobra.Command{
		Use:   "cp [-r] SOURCE... DESTINATION",
		Short: "Copy files and directories within the tree, without moving data",
		Long: `Cp copies SOURCE to DESTINATION, or each SOURCE into DESTINATION if that is a directory. SOURCE/. copies the entries
of a directory. A copy shares the blocks of its source, is from one commit, and appears whole or not at all. It keeps
symlinks, hard links, modes, ACLs, times, extended attributes and holes, and owners when root runs it. It counts in full
against quotas.

A file at the destination fails the copy, unless --overwrite is given. --json prints one object for each SOURCE.`,
		Example: "  pumalo cp -r /shots/010 /shots/011\n  pumalo cp /shots/010/scene.blend /shots/010/monday.blend --at monday",
		Args:    requireArguments(2, -1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return runCopy(command.Context(), env, arguments, options)
		},
	}
	flags := command.Flags()
	flags.BoolVarP(&options.Recursive, "recursive", "r", false, "copy directories, and copy a SOURCE that is a symlink instead of following it")
	flags.BoolVar(&options.Overwrite, "overwrite", false, "replace existing files; their versions stay in history")
	flags.BoolVarP(&options.isNoTargetDirectory, "no-target-directory", "T", false, "treat DESTINATION as the name of the copy even if it is a directory")
	flags.Var(&options.when, "at", "copy SOURCE as it was at that time, commit index or snapshot")
	env.addJSONFlag(command)
	return command
}

func runCopy(ctx context.Context, env *environment, arguments []string, options copyOptions) error {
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
		if isIntoDirectory, err = isTargetDirectory(ctx, peer, destination, sourceCount > 1); err != nil {
			return err
		}
	}
	if err := checkDistinctNames(sources); err != nil && options.Overwrite {
		return err
	}
	for index, source := range sources {
		copyPath := keepTrailingSlash(arguments[sourceCount], destination)
		if name := path.Base(arguments[index]); isIntoDirectory && (name == "." || name == ".." || source == "/") {
			copyPath = strings.TrimSuffix(destination, "/") + "/."
		} else if isIntoDirectory {
			copyPath = strings.TrimSuffix(destination, "/") + "/" + path.Base(source)
		}
		if err := copyPathAndPrint(ctx, env, peer, keepTrailingSlash(arguments[index], source), copyPath, options); err != nil {
			return markPartial(err, index)
		}
	}
	return nil
}

func copyPathAndPrint(ctx context.Context, env *environment, peer *client.Client, source, destination string, options copyOptions) error {
	status := env.startProgress("cp")
	options.OnProgress = status.addFiles
	result, err := peer.Copy(ctx, source, destination, options.CopyOptions, client.At(string(options.when)))
	switch status.stop(); {
	case errors.Is(err, client.ErrIsDirectory) && !options.Recursive:
		return addHint(err, "Pass -r to copy a directory.")
	case errors.Is(err, client.ErrExists) && !options.Overwrite:
		return addHint(err, "Nothing was copied. Choose another name, or pass --overwrite to replace existing files.")
	case err != nil:
		return err
	}
	source, destination = strings.TrimSuffix(source, "/"), strings.TrimSuffix(strings.TrimSuffix(destination, "/."), "/")
	value := copyJSON{jsonName(cmp.Or(source, "/")), jsonName(cmp.Or(destination, "/")), result.SourceIndex, result.CommitIndex, result.WrittenCount}
	return env.printResult(value, func(output io.Writer) {
		if result.CommitIndex == 0 {
			printLine(output, "%s has every entry of %s already.", formatName(string(value.Destination)), formatName(string(value.Source)))
			return
		}
		printLine(output, "Copied %s from @%d to %s as @%d: %d written.", formatName(string(value.Source)), result.SourceIndex,
			formatName(string(value.Destination)), result.CommitIndex, result.WrittenCount)
	})
}
