package launch

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/mounttable"
)

const controlPath = "/.pumalo"

// ErrNoPeer means that the task socket accepts no connection.
var ErrNoPeer = errors.New("cannot connect to a peer")

// Options is the command line of `pumalo run`.
type Options struct {
	// SocketPath and When may be empty.
	SocketPath, When            string
	Timeout                     time.Duration
	WriteDirectories, Arguments []string
}

// Run returns only if the command was not started.
func Run(options Options) error {
	table, err := mounttable.Load()
	if err != nil {
		return err
	}
	workingDirectory, _ := unix.Getwd() // It is empty if the directory was removed.
	treePaths, mountSocketPath, err := table.TranslatePaths(workingDirectory, options.WriteDirectories)
	if err != nil {
		return err
	}
	socketPath := mounttable.ChooseSocket(options.SocketPath, mountSocketPath)
	if _, err := os.Stat(socketPath); err != nil {
		return errkind.Unavailable.Errorf("%w at %q: %w", ErrNoPeer, socketPath, errors.Unwrap(err))
	}
	layout, socketPath := findLayout(table, socketPath, workingDirectory)
	if layout.MountPoint == "" {
		return errkind.NotFound.Errorf("the peer at %q has no mount of the whole tree here; set `mount` in its configuration", socketPath)
	}
	if layout.WritePaths, err = resolveWritePaths(layout.MountPoint, treePaths); err != nil {
		return err
	}
	connection, err := connect(socketPath)
	if err != nil {
		return errkind.Unavailable.Errorf("%w at %q: %w", ErrNoPeer, socketPath+SocketSuffix, err)
	}
	reply, err := connection.requestView(Request{Timeout: options.Timeout, When: options.When, WritePaths: layout.WritePaths})
	if err != nil {
		return err
	}
	return connection.execute(reply, layout, options.Arguments)
}

// findLayout returns the mounts of the current tree whose peer listens at socketPath, and that peer's own name for it.
func findLayout(t mounttable.Table, socketPath, workingDirectory string) (layout Layout, ownSocketPath string) {
	socket, _ := os.Stat(socketPath)
	var mountPoints []string
	for _, mountPoint := range slices.Sorted(maps.Keys(t)) {
		entry := t[mountPoint]
		other, err := os.Stat(entry.SocketPath)
		if err != nil || !os.SameFile(socket, other) || isWithin(entry.TreePath, controlPath) || isWithinAny(mountPoint, mountPoints) {
			continue
		}
		if mountPoints = append(mountPoints, mountPoint); layout.MountPoint == "" && entry.TreePath == "" {
			layout.MountPoint, socketPath = mountPoint, entry.SocketPath
		} else {
			layout.Aliases, layout.AliasPaths = append(layout.Aliases, mountPoint), append(layout.AliasPaths, entry.TreePath)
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
			return nil, fmt.Errorf("--write needs an existing directory in the mount: %w", err)
		}
		if resolved[index] = strings.TrimPrefix(directory, mountPoint); !isWithin(directory, mountPoint) || isWithin(resolved[index], controlPath) {
			return nil, mounttable.NewUsageError("--write %q leads to %q, which is not in the current tree at %q", treePath, directory, mountPoint)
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
