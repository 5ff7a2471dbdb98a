package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/pumalo/pumalo/client"
)

func init() { registerCommand(groupFiles, newGetCommand) }

type getOptions struct {
	pathArgument string
	at           client.ReadOption
	versionID    client.VersionID
	localPath    string // "-" is standard output
}

func newGetCommand(env *environment) *cobra.Command {
	var version versionFlag
	command := &cobra.Command{
		Use:   "get {PATH | --version VERSION} [LOCAL]",
		Short: "Copy one version of a file",
		Long: `Get copies one version of a file to LOCAL, or to standard output without LOCAL. LOCAL appears only once it is
complete: a failed or interrupted get leaves it as it was.

A get by --version needs no ring, and one --at a past commit needs no ring majority. With --json and LOCAL, get
reports the version that it copied, for a later put --replaces.`,
		Example: `  pumalo get /shots/010/scene.blend scene.blend
  pumalo get /shots/010/notes.txt --at yesterday
  pumalo get --version "$version_id" recovered.blend`,
		Args: requireArguments(0, 2),
	}
	getAt := addAtFlag(command)
	command.Flags().Var(&version, "version", "read that version instead of a path")
	command.MarkFlagsMutuallyExclusive("at", "version")
	env.addJSONFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		options := getOptions{pathArgument: getDefaultPath(), at: getAt(), versionID: version.VersionID, localPath: "-"}
		if version.IsZero() {
			if len(arguments) == 0 {
				return newUsageError("expected PATH or --version")
			}
			options.pathArgument, arguments = arguments[0], arguments[1:]
		}
		if len(arguments) > 1 {
			return newUsageError("--version takes the place of PATH: expected at most the argument LOCAL")
		}
		if len(arguments) == 1 {
			options.localPath = arguments[0]
		}
		switch {
		case options.localPath == "":
			return newUsageError("LOCAL is empty")
		case options.localPath == "-" && env.isJSON:
			return newUsageError("--json needs LOCAL, because the content would share standard output with it")
		}
		return runGet(command.Context(), env, options)
	}
	return command
}

func runGet(ctx context.Context, env *environment, options getOptions) error {
	peer, treePath, err := env.connectToPath(ctx, options.pathArgument)
	if err != nil {
		return err
	}
	var file *client.File
	if options.versionID.IsZero() {
		file, err = peer.Open(ctx, treePath, options.at)
	} else {
		treePath = "/.pumalo/versions/" + options.versionID.String()
		file, err = peer.OpenVersion(ctx, options.versionID)
	}
	if errors.Is(err, client.ErrIsDirectory) {
		return addHint(err, "Copy a directory with `pumalo export`, or list it with `pumalo ls`.")
	} else if err != nil {
		return err
	}
	defer file.Close()
	// Each chunk arrives in a new buffer and little else is live, so the default would collect every few chunks.
	defer debug.SetGCPercent(debug.SetGCPercent(400))
	copyContent := func(destination io.Writer) error {
		if _, isTerminal := getTerminalWidth(destination); !isTerminal {
			status := env.startProgress("get")
			defer status.stop()
			status.totalByteCount.Store(file.Size())
			destination = io.MultiWriter(destination, status)
		}
		_, err := file.WriteTo(destination)
		return err
	}
	if options.localPath == "-" {
		return copyContent(env.stdout)
	}
	if info, err := os.Stat(options.localPath); err == nil && info.IsDir() {
		options.localPath = filepath.Join(options.localPath, filepath.Base(treePath))
	}
	if err := writeLocalFile(options.localPath, applyUmask(file.Info().Mode.Perm()), copyContent); err != nil {
		return err
	}
	return env.printResult(newFileInfoJSON(treePath, file.Info()), func(io.Writer) {})
}

// writeLocalFile replaces localPath with what write produces, by a temporary file and a rename. An existing file keeps
// its permissions, and a symbolic link to it stays. A device or FIFO cannot be replaced, and is written directly.
func writeLocalFile(localPath string, mode fs.FileMode, write func(io.Writer) error) error {
	existing, err := os.Stat(localPath)
	switch {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return err
	case !existing.Mode().IsRegular():
		file, err := os.OpenFile(localPath, os.O_WRONLY, 0)
		if err != nil {
			return err
		}
		return errors.Join(write(file), file.Close())
	default:
		mode = existing.Mode().Perm()
		if localPath, err = filepath.EvalSymlinks(localPath); err != nil {
			return err
		}
	}
	temporary, err := os.CreateTemp(filepath.Dir(localPath), ".pumalo-get-*")
	if err != nil {
		return fmt.Errorf("create LOCAL %q: %w", localPath, errors.Unwrap(err))
	}
	if err = errors.Join(write(temporary), temporary.Chmod(mode), temporary.Close()); err == nil {
		err = os.Rename(temporary.Name(), localPath)
	}
	if err != nil {
		return errors.Join(err, os.Remove(temporary.Name()))
	}
	return nil
}
