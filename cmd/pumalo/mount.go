package main

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/pumalo/pumalo/client"
)

func init() {
	registerCommand(groupHistory, newMountCommand)
	registerCommand(groupHistory, newUnmountCommand)
}

type mountJSON struct {
	Directory   jsonName           `json:"directory"`
	CommitIndex client.CommitIndex `json:"commit_index"`
}

func newMountCommand(env *environment) *cobra.Command {
	var when whenFlag
	command := &cobra.Command{
		Use:   "mount --at WHEN DIRECTORY",
		Short: "Mount the tree as of one moment, read-only",
		Long: `Mount shows the whole tree as it was at WHEN in DIRECTORY, and prints the commit index, with which other
machines can mount the same tree. --at now pins the current one. The tree never changes, so the kernel caches all
of it, and reading it needs no ring majority. Its versions are retained for as long as it is mounted.

DIRECTORY must be empty and belong to you; it is created if it is missing. The peer serves the mount until
"pumalo unmount" or a reboot, and restores it after a stop or crash.`,
		Example: "  pumalo mount --at now ~/job-17\n  pumalo mount --at @1234 ~/job-17",
		Args:    requireArguments(1, 1),
	}
	command.Flags().Var(&when, "at", "the time, commit index or snapshot to show, or now")
	env.addJSONFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if when == "" {
			return newUsageError("expected --at WHEN; the writable mount is set in the peer's configuration file")
		}
		peer, err := env.connect(command.Context())
		if err != nil {
			return err
		}
		directory := arguments[0]
		mkdirErr := os.Mkdir(directory, 0o777)
		if mkdirErr != nil && !errors.Is(mkdirErr, fs.ErrExist) {
			return mkdirErr
		}
		index, err := peer.MountPinned(command.Context(), directory, string(when))
		if err != nil {
			if mkdirErr == nil {
				_ = os.Remove(directory) // fails if the mount did happen
			}
			return err
		}
		return env.printResult(mountJSON{jsonName(directory), index}, func(output io.Writer) {
			printLine(output, "Mounted @%d at %s", index, formatName(directory))
		})
	}
	return command
}

func newUnmountCommand(env *environment) *cobra.Command {
	return &cobra.Command{
		Use:     "unmount DIRECTORY",
		Aliases: []string{"umount"},
		Short:   "Remove a mount that mount --at made",
		Long:    "Unmount removes one of your pinned mounts. Files that are open stay readable until they are closed.",
		Example: "  pumalo unmount ~/job-17",
		Args:    requireArguments(1, 1),
		RunE: func(command *cobra.Command, arguments []string) error {
			directory, err := filepath.Abs(arguments[0])
			if err != nil {
				return err
			}
			peer, _, err := env.connectToPath(command.Context(), directory)
			if err != nil {
				return err
			}
			return peer.UnmountPinned(command.Context(), directory)
		},
	}
}
