package main

import (
	"errors"
	"maps"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/taskview/launch"
)

const controlPath = "/.pumalo"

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
		signal.Reset() // A signal now ends this process, or is ignored, as it would be by the command.
		if err := command.Context().Err(); err != nil {
			return err
		}
		return env.runTask(string(when), writeDirectories, arguments)
	}
	return command
}

// runTask returns only if the command was not started.
func (e *environment) runTask(when string, writeDirectories, arguments []string) error {
	table, err := loadMountTable()
	if err != nil {
		return err
	}
	workingDirectory, _ := unix.Getwd() // It is empty if the directory was removed.
	treePaths, mountSocketPath, err := table.translatePaths(workingDirectory, writeDirectories)
	if err != nil {
		return err
	}
	socketPath := e.chooseSocket(mountSocketPath)
	if _, err := os.Stat(socketPath); err != nil {
		return errkind.Unavailable.Errorf("%w at %q: %w", client.ErrNoPeer, socketPath, errors.Unwrap(err))
	}
	layout, socketPath := table.findLayout(socketPath, workingDirectory)
	if layout.MountPoint == "" {
		return errkind.NotFound.Errorf("the peer at %q has no mount of the whole tree here; set `mount` in its configuration", socketPath)
	}
	if layout.WritePaths, err = resolveWritePaths(layout.MountPoint, treePaths); err != nil {
		return err
	}
	connection, err := launch.Connect(socketPath)
	if err != nil {
		return errkind.Unavailable.Errorf("%w at %q: %w", client.ErrNoPeer, socketPath+launch.SocketSuffix, err)
	}
	reply, err := connection.RequestView(launch.Request{Timeout: e.timeout, When: when, WritePaths: layout.WritePaths})
	if err != nil {
		return err
	}
	return connection.Execute(reply, layout, arguments)
}

// findLayout returns the mounts of the current tree whose peer listens at socketPath, and that peer's own name for it.
func (t mountTable) findLayout(socketPath, workingDirectory string) (layout launch.Layout, ownSocketPath string) {
	socket, _ := os.Stat(socketPath)
	var mountPoints []string
	for _, mountPoint := range slices.Sorted(maps.Keys(t)) {
		entry := t[mountPoint]
		other, err := os.Stat(entry.socketPath)
		if err != nil || !os.SameFile(socket, other) || isWithin(entry.treePath, controlPath) || isWithinAny(mountPoint, mountPoints) {
			continue
		}
		if mountPoints = append(mountPoints, mountPoint); layout.MountPoint == "" && entry.treePath == "" {
			layout.MountPoint, socketPath = mountPoint, entry.socketPath
		} else {
			layout.Aliases, layout.AliasPaths = append(layout.Aliases, mountPoint), append(layout.AliasPaths, entry.treePath)
		}
	}
	if isWithinAny(workingDirectory, mountPoints) {
		layout.WorkingDirectory = workingDirectory
	}
	return layout, socketPath
}

// resolveWritePaths returns treePaths without symlinks, and without those that are inside another.
func resolveWritePaths(mountPoint string, treePaths []string) (outermost []string, err error) {
	resolved := make([]string, len(treePaths))
	for index, treePath := range treePaths {
		directory, err := filepath.EvalSymlinks(mountPoint + treePath + "/")
		if err != nil {
			return nil, addHint(err, "Each --write DIRECTORY must be an existing directory in the mount.")
		}
		if resolved[index] = strings.TrimPrefix(directory, mountPoint); !isWithin(directory, mountPoint) || isWithin(resolved[index], controlPath) {
			return nil, newUsageError("--write %q leads to %q, which is not in the current tree at %q", treePath, directory, mountPoint)
		}
	}
	for _, treePath := range slices.Sorted(slices.Values(resolved)) {
		if !isWithinAny(treePath, outermost) {
			outermost = append(outermost, treePath)
		}
	}
	return outermost, nil
}

func isWithin(path, directory string) bool { return strings.HasPrefix(path+"/", directory+"/") }

func isWithinAny(path string, directories []string) bool {
	return slices.ContainsFunc(directories, func(directory string) bool { return isWithin(path, directory) })
}
