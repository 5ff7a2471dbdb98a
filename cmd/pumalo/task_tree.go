package main

import (
	"context"
	"errors"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/mounttable"
)

// selectTaskTree gives a reading command the --at of the task that it runs in, if its PATH leads into the task's
// read-only tree. The command then reads what any other program finds at that path.
func selectTaskTree(command *cobra.Command, arguments []string, timeout time.Duration) error {
	if !isCurrentRead(command) {
		return nil
	}
	table, _ := mounttable.Load() // translatePaths reports a failure.
	when, err := findTaskWhen(command.Context(), table, append(arguments, ".")[0], timeout)
	if when == "" {
		return err
	}
	return command.Flags().Set("at", when)
}

// findTaskWhen returns the WHEN of the task's read-only tree if localPath leads into it, and otherwise the empty string.
func findTaskWhen(ctx context.Context, table mounttable.Table, localPath string, timeout time.Duration) (string, error) {
	if workingDirectory, _ := unix.Getwd(); !filepath.IsAbs(localPath) {
		localPath = workingDirectory + "/" + localPath
	}
	if mount, _, _ := table.FindMount(localPath); !mount.IsTaskView {
		return "", nil
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var index string
	result := make(chan error, 1)
	go func() { // A call into the mount blocks while its peer is paused.
		var err error
		index, err = readViewIndex(localPath)
		result <- err
	}()
	select {
	case <-ctx.Done():
		return "", errkind.Unavailable.Errorf("read the task's commit index at %q: %w", localPath, ctx.Err())
	case err := <-result:
		if err != nil {
			return "", errkind.Unavailable.Errorf("read the task's commit index at %q: %w", localPath, err)
		} else if index == "" {
			return "", nil
		}
		return "@" + index, nil
	}
}

// readViewIndex returns the commit index of the view that has localPath, or else its nearest ancestor. It returns the
// empty string if a symlink leads out of the view, such as into a --write directory.
func readViewIndex(localPath string) (string, error) {
	for buffer := make([]byte, len("18446744073709551615")); ; localPath = filepath.Dir(localPath) {
		length, err := unix.Getxattr(localPath, mounttable.CommitIndexAttribute, buffer)
		switch kind, _ := errors.AsType[unix.Errno](err); kind { //nolint:exhaustive // Any other error is a failure.
		case 0:
			return string(buffer[:length]), nil
		case unix.ENODATA, unix.ENOTSUP:
			return "", nil
		case unix.ENOENT, unix.ENOTDIR, unix.EACCES, unix.ELOOP, unix.ENAMETOOLONG:
		default:
			return "", err
		}
	}
}
