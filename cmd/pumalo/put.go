package main

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/internal/errkind"
)

func init() { registerCommand(groupFiles, newPutCommand) }

func newPutCommand(env *environment) *cobra.Command {
	var replaces versionFlag
	command := &cobra.Command{
		Use:   "put LOCAL PATH",
		Short: "Save a local file as a new version",
		Long: `Put saves LOCAL, or standard input if LOCAL is -, as the next version of PATH, and prints its version ID.
A PATH that ends in / names the directory to save into.

The save names the version that it replaces. Without --replaces, PATH must not exist. If that is no longer
true, the save is refused with exit code 3 and PATH is unchanged.`,
		Example: `  pumalo put scene.blend /shots/010/scene.blend
  pumalo put scene.blend /shots/010/scene.blend --replaces "$version_id"
  tar c textures | pumalo put - /archive/textures.tar`,
		Args: requireArguments(2, 2),
		RunE: func(command *cobra.Command, arguments []string) error {
			return runPut(command.Context(), env, arguments[0], arguments[1], replaces.VersionID)
		},
	}
	command.Flags().Var(&replaces, "replaces", "the current version ID of PATH")
	env.addJSONFlag(command)
	return command
}

func runPut(ctx context.Context, env *environment, localPath, pathArgument string, replaces client.VersionID) error {
	if strings.HasSuffix(pathArgument, "/") {
		if localPath == "-" {
			return newUsageError("PATH %q names a directory, and standard input has no file name", pathArgument)
		}
		pathArgument += filepath.Base(localPath)
	}
	status := env.startProgress("put")
	defer status.stop()
	options := client.PutOptions{Replaces: replaces, Mode: 0o666, OnProgress: status.addBytes}
	var content io.Reader
	var regularFile *os.File
	if localPath == "-" {
		content = newCancelableReader(ctx, env.stdin)
	} else {
		file, err := os.Open(localPath)
		if err != nil {
			return err
		}
		defer file.Close()
		info, err := file.Stat()
		if err != nil {
			return err
		}
		if info.IsDir() {
			return addHint(errkind.IsDirectory.Errorf("LOCAL %q is a directory", localPath), "Save a directory with `pumalo publish` or `pumalo import`.")
		}
		if info.Mode().IsRegular() {
			regularFile, options.Mode = file, info.Mode().Perm()
			status.totalByteCount.Store(info.Size())
		} else {
			content = newCancelableReader(ctx, file)
		}
	}
	peer, treePath, err := env.connectToPath(ctx, pathArgument)
	if err != nil {
		return err
	}
	var saved *client.FileInfo
	if regularFile != nil {
		saved, err = peer.PutLocalFile(ctx, treePath, regularFile, options)
	} else {
		saved, err = peer.Put(ctx, treePath, content, options)
	}
	status.stop()
	switch {
	case errors.Is(err, client.ErrExists):
		// The save named "no version", which is not the current one.
		return addHint(errkind.Stale.Errorf("%w", err), "To replace it, pass --replaces with the version ID that you read, which `pumalo get --json` printed; `pumalo log PATH` shows who saved since.")
	case errors.Is(err, client.ErrIsDirectory):
		return addHint(err, "End PATH with / to save into that directory.")
	case errors.Is(err, client.ErrNotFound):
		return addHint(err, "Create the parent directory with `pumalo mkdir -p`.")
	case err != nil:
		return err
	}
	return env.printResult(newFileInfoJSON(treePath, saved), func(output io.Writer) { printLine(output, "%s", saved.VersionID) })
}

// newCancelableReader returns a reader whose Read ends with ctx even while source, a pipe or terminal, is blocked.
func newCancelableReader(ctx context.Context, source io.Reader) io.Reader {
	reader, writer := io.Pipe()
	context.AfterFunc(ctx, func() { writer.CloseWithError(ctx.Err()) })
	go func() {
		_, err := io.Copy(writer, source)
		writer.CloseWithError(err)
	}()
	return reader
}
