package main

import (
	"context"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/mounttable"
)

// typedPathKey is the context key of a PATH argument that selectTaskTree has replaced.
type typedPathKey struct{}

// selectTaskTree gives a reading command the --at of the task that it runs in, if its PATH leads into the task's
// read-only tree. The command then reads what any other program finds at that path.
func selectTaskTree(command *cobra.Command, arguments []string, timeout time.Duration) error {
	if !isCurrentRead(command) {
		return nil
	}
	table, _ := mounttable.Load() // translatePaths reports a failure.
	localPath := append(arguments, ".")[0]
	followsSymlink := func() bool {
		switch command.Name() {
		case "ls":
			info, err := os.Stat(localPath)
			return err != nil || info.IsDir()
		case "stat":
			isDereferenced, _ := command.Flags().GetBool("dereference")
			return isDereferenced
		}
		return command.Name() != "log"
	}
	when, viewPath, err := findTaskWhen(command.Context(), table, localPath, followsSymlink, timeout)
	if when == "" {
		return err
	} else if viewPath != "" && len(arguments) > 0 {
		arguments[0] = keepTrailingSlash(localPath, viewPath)
		command.SetContext(context.WithValue(command.Context(), typedPathKey{}, localPath))
	}
	return command.Flags().Set("at", when)
}

// findTaskWhen returns the WHEN of the task's read-only tree if localPath leads into it, and otherwise the empty string.
// viewPath replaces a localPath that does so by a symlink in a --write directory, which that tree may lack.
func findTaskWhen(ctx context.Context, table mounttable.Table, localPath string, followsSymlink func() bool, timeout time.Duration,
) (when, viewPath string, err error) {
	if workingDirectory, _ := unix.Getwd(); !filepath.IsAbs(localPath) {
		localPath = workingDirectory + "/" + localPath
	}
	mount, _, _ := table.FindMount(localPath)
	isInTask := slices.ContainsFunc(slices.Collect(maps.Values(table)), func(other mounttable.Entry) bool {
		return other.IsTaskView && other.SocketPath == mount.SocketPath
	})
	if !isInTask {
		return "", "", nil
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var index, resolvedPath string
	result := make(chan error, 1)
	go func() { // A call into the mount blocks while its peer is paused.
		var err error
		if mount.IsTaskView {
			index, err = readViewIndex(table, localPath)
		} else {
			resolvedPath = resolveSymlinks(localPath, followsSymlink())
			if target, _, _ := table.FindMount(resolvedPath); target.IsTaskView {
				index, err = readViewIndex(table, resolvedPath)
			}
		}
		result <- err
	}()
	select {
	case <-ctx.Done():
		return "", "", errkind.Unavailable.Errorf("read the task's commit index at %q: %w", localPath, ctx.Err())
	case err := <-result:
		if err != nil {
			return "", "", errkind.Unavailable.Errorf("read the task's commit index at %q: %w", localPath, err)
		} else if index == "" {
			return "", "", nil
		}
		return "@" + index, resolvedPath, nil
	}
}

// resolveSymlinks resolves the absolute localPath as far as it exists, and its last component only if followsLast is set.
func resolveSymlinks(localPath string, followsLast bool) string {
	const maxSymlinkCount = 40
	resolved, rest := "/", localPath
	for symlinkCount := 0; rest != ""; {
		name, after, hasSlash := strings.Cut(rest, "/")
		resolved, rest = filepath.Join(resolved, name), after
		if !hasSlash && !followsLast || symlinkCount == maxSymlinkCount {
			continue
		}
		if target, err := os.Readlink(resolved); err == nil {
			symlinkCount++
			if resolved, rest = filepath.Dir(resolved), target+"/"+rest; filepath.IsAbs(target) {
				resolved = "/"
			}
		}
	}
	return resolved
}

// readViewIndex returns the commit index of the view that has localPath, or else its nearest ancestor. It returns the
// empty string if a symlink leads out of the view, such as into a --write directory.
func readViewIndex(table mounttable.Table, localPath string) (string, error) {
	if mount, rest, _ := table.FindMount(localPath); mount.ViewID != "" && rest == "" {
		return readIndexOfMounts(table, mount.ViewID)
	}
	for ; ; localPath = filepath.Dir(localPath) {
		index, err := readIndexAttribute(localPath)
		switch kind, _ := errors.AsType[unix.Errno](err); kind { //nolint:exhaustive // Any other error is a failure.
		case 0:
			return index, nil
		case unix.ENODATA, unix.ENOTSUP:
			return "", nil
		case unix.ENOENT, unix.ENOTDIR, unix.EACCES, unix.ELOOP, unix.ENAMETOOLONG:
		default:
			return "", err
		}
	}
}

// readIndexOfMounts tries each mount of a view, because only a directory has the attribute, and a bind mount may show a file.
func readIndexOfMounts(table mounttable.Table, viewID string) (index string, err error) {
	for mountPoint, mount := range table {
		if mount.ViewID == viewID {
			if index, err = readIndexAttribute(mountPoint); err == nil {
				break
			}
		}
	}
	return index, err
}

func readIndexAttribute(localPath string) (string, error) {
	buffer := make([]byte, len("18446744073709551615"))
	length, err := unix.Getxattr(localPath, mounttable.CommitIndexAttribute, buffer)
	return string(buffer[:max(length, 0)]), err
}
