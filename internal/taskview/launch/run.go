package launch

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/keeper/presence"
	"github.com/pumalo/pumalo/internal/mounttable"
)

const (
	controlPath       = "/.pumalo"
	pausePollInterval = 10 * time.Millisecond
)

// ErrNoPeer means that the task socket accepts no connection.
var ErrNoPeer = errors.New("cannot connect to a peer")

var errConnectionLost = errkind.Unavailable.Errorf("the peer has closed the connection")

var errWorkingDirectoryMoved = mounttable.NewUsageError("the working directory was renamed, replaced or removed; change to it again")

// Options is the command line of `pumalo run`.
type Options struct {
	// SocketPath and When may be empty.
	SocketPath, When            string
	Timeout                     time.Duration
	WriteDirectories, Arguments []string
}

// Run returns only if the command was not started.
func Run(options Options) error {
	runtime.LockOSThread() // The namespace and the state of the process belong to a thread until the exec.
	callerState := readProcessState()
	callerState.restoreSignalActions()
	table, err := mounttable.Load()
	if err != nil {
		return err
	}
	workingDirectory, _ := unix.Getwd()           // It is empty if the directory was removed.
	if mounttable.HasDetachedWorkingDirectory() { // The task would keep it, in the live tree.
		return errWorkingDirectoryMoved
	}
	layout, socketPath, treePaths, err := findPeer(table, workingDirectory, options)
	if err != nil {
		return err
	}
	if err := checkWritePathConditions(table, layout.MountPoint, workingDirectory, options.WriteDirectories); err != nil {
		return err
	}
	if layout.WritePaths, err = resolveWritePaths(layout.MountPoint, treePaths); err != nil {
		return err
	}
	if err := checkLive(table, layout); err != nil {
		return err
	}
	mounttable.MarkTaskOutput()
	p := plan{processState: callerState, arguments: options.Arguments, environment: os.Environ(),
		timeout: uint64(options.Timeout), program: -1}
	if layout.WorkingDirectory != "" && isCurrentInTask(table, layout, options.When) {
		if p.workingInodeNumber, err = mounttable.ReadInodeNumber(""); err != nil {
			return err
		}
	}
	if options.When == "" && table[layout.MountPoint].IsTaskView { // A nested task stays in the outer one's namespace.
		return p.executeCommand()
	}
	request := Request{Timeout: options.Timeout, When: options.When, WritePaths: layout.WritePaths, AcceptsLauncher: isLauncherUseful(), AcceptsViewNumbers: true}
	connection, reply, err := requestView(socketPath, request)
	if errors.Is(err, ErrNoPeer) || errors.Is(err, errConnectionLost) {
		waitThroughPause(socketPath, options.Timeout)
		connection, reply, err = requestView(socketPath, request)
	}
	if err != nil {
		return err
	}
	p.Layout, p.connection = layout, connection.descriptor
	return p.execute(reply)
}

// findPeer returns the mounts and the socket of the peer that options select, and the write directories as paths from the tree's root.
func findPeer(table mounttable.Table, workingDirectory string, options Options) (layout Layout, socketPath string, treePaths []string, err error) {
	treePaths, mountSocketPath, err := table.TranslatePaths(workingDirectory, options.WriteDirectories)
	if err != nil {
		return Layout{}, "", nil, err
	}
	socketPath, err = table.ChooseSocket(options.SocketPath, mountSocketPath)
	if err != nil {
		return Layout{}, "", nil, err
	}
	if layout, socketPath, err = waitForLayout(table, socketPath, workingDirectory, options.Timeout); err != nil {
		return Layout{}, "", nil, err
	}
	if layout.MountPoint == "" {
		return Layout{}, "", nil, errkind.NotFound.Errorf("the peer at %q has no mount of the whole tree here; set `mount` in its configuration", socketPath)
	}
	return layout, socketPath, treePaths, nil
}

// waitThroughPause waits, for at most timeout, while the peer at socketPath is being reloaded or started again.
func waitThroughPause(socketPath string, timeout time.Duration) {
	for deadline := time.Now().Add(timeout); presence.IsExpectingPeer(socketPath) && time.Now().Before(deadline); time.Sleep(pausePollInterval) {
		connection, err := connect(socketPath)
		if err == nil {
			_ = unix.Close(connection.descriptor) // Nothing was sent.
		}
		if !errors.Is(err, unix.ENOENT) && !errors.Is(err, unix.ECONNREFUSED) {
			return
		}
	}
}

// waitForLayout is findLayout, which it repeats if a reload has removed the socket that identifies the peer's mounts.
func waitForLayout(table mounttable.Table, socketPath, workingDirectory string, timeout time.Duration) (Layout, string, error) {
	for deadline := time.Now().Add(timeout); ; waitThroughPause(socketPath, time.Until(deadline)) {
		before, err := os.Stat(socketPath)
		if err == nil {
			layout, ownSocketPath := findLayout(table, socketPath, workingDirectory)
			var after os.FileInfo
			if after, err = os.Stat(socketPath); err == nil && os.SameFile(before, after) {
				return layout, ownSocketPath, nil
			}
		}
		if err != nil && (!errors.Is(err, unix.ENOENT) || !presence.IsExpectingPeer(socketPath) || time.Now().After(deadline)) {
			return Layout{}, "", errkind.Unavailable.Errorf("%w at %q: %w", ErrNoPeer, socketPath, errors.Unwrap(err))
		}
		time.Sleep(pausePollInterval)
	}
}

// findLayout returns the mounts of the current tree whose peer listens at socketPath, and that peer's own name for it.
func findLayout(t mounttable.Table, socketPath, workingDirectory string) (layout Layout, ownSocketPath string) {
	socket, _ := os.Stat(socketPath)
	var mountPoints []string
	for _, mountPoint := range slices.Sorted(maps.Keys(t)) {
		entry := t[mountPoint]
		if entry.IsTaskView && strings.HasPrefix(filepath.Base(mountPoint), filepath.Base(entry.SocketPath)+StagingInfix) {
			continue // It is the staged view of a task that is starting.
		}
		other, err := os.Stat(entry.SocketPath)
		if err != nil || entry.IsForeign || !os.SameFile(socket, other) || isWithin(entry.TreePath, controlPath) {
			if isWithinAny(mountPoint, mountPoints) && !isWithinAny(mountPoint, layout.OtherMounts) {
				layout.OtherMounts = append(layout.OtherMounts, mountPoint)
			}
			continue
		}
		if isWithinAny(mountPoint, mountPoints) && isAtItsOwnPath(t, mountPoint, mountPoints) {
			continue // It is a write directory of an outer task.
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

// isAtItsOwnPath reports whether the mount at mountPoint shows the directory that one of outerMountPoints has at that path.
func isAtItsOwnPath(t mounttable.Table, mountPoint string, outerMountPoints []string) bool {
	return slices.ContainsFunc(outerMountPoints, func(outer string) bool {
		return isWithin(mountPoint, outer) && t[outer].TreePath+mountPoint[len(outer):] == t[mountPoint].TreePath
	})
}

// isCurrentInTask reports whether the task must find today's directory at the path of the working directory.
func isCurrentInTask(table mounttable.Table, layout Layout, when string) bool {
	mount, rest, _ := table.FindMount(layout.WorkingDirectory)
	return when == "" || isWithinAny(mounttable.RemoveRedundantComponents(mount.TreePath+"/"+rest), layout.WritePaths)
}

// checkWritePathConditions refuses write directories that start at a working directory or bind mount with an outdated name.
func checkWritePathConditions(table mounttable.Table, mountPoint, workingDirectory string, writeDirectories []string) error {
	conditions, err := table.FindPathConditions(workingDirectory, writeDirectories)
	for _, condition := range conditions {
		var status unix.Stat_t
		if err := unix.Stat(mountPoint+condition.Path, &status); err != nil && !errors.Is(err, unix.ENOENT) {
			return &os.PathError{Op: "stat", Path: mountPoint + condition.Path, Err: err}
		} else if status.Ino != condition.InodeNumber {
			return mounttable.NewUsageError("a --write directory starts at %q, which was renamed, replaced or removed; change to it again", condition.Path)
		}
	}
	return err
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

// checkLive refuses a write path that an outer task has made read-only.
func checkLive(table mounttable.Table, layout Layout) error {
	for _, treePath := range layout.WritePaths {
		if mount, _, _ := table.FindMount(layout.MountPoint + treePath); mount.IsTaskView {
			return errkind.ReadOnly.Errorf("--write %q is read-only in the outer task; give it to the outer `pumalo run` too", treePath)
		}
	}
	return nil
}

func isWithin(path, directory string) bool { return strings.HasPrefix(path+"/", directory+"/") }

func isWithinAny(path string, directories []string) bool {
	return slices.ContainsFunc(directories, func(directory string) bool { return isWithin(path, directory) })
}
