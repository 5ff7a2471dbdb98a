package main

import (
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"runtime/debug"
	"strings"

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
complete: a failed or interrupted get leaves it as it was. It keeps holes, and records the version in LOCAL's
directory, so that a publish or import from there does not replace a later save.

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
		options := getOptions{pathArgument: "/", at: getAt(), versionID: version.VersionID, localPath: "-"}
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
	status := env.startProgress("get")
	defer status.stop()
	status.totalByteCount.Store(file.Size())
	if options.localPath == "-" {
		if _, isTerminal := getTerminalWidth(env.stdout); isTerminal {
			status.stop()
		}
		result := make(chan error, 1)
		go func() { // A write to a full pipe does not end with ctx.
			_, err := file.WriteTo(io.MultiWriter(env.stdout, status))
			result <- err
		}()
		select {
		case err := <-result:
			return err
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	if info, err := os.Stat(options.localPath); err == nil && info.IsDir() {
		typedPath, _ := ctx.Value(typedPathKey{}).(string)
		options.localPath = strings.TrimSuffix(options.localPath, "/") + "/" + filepath.Base(cmp.Or(typedPath, treePath)) // filepath.Join would drop a symlink before ".."
	}
	err = file.WriteLocalFile(options.localPath, applyUmask(file.Info().Mode.Perm()), status.addBytes)
	if status.stop(); err != nil {
		return err
	}
	return env.printResult(newFileInfoJSON(treePath, file.Info()), func(io.Writer) {})
}
