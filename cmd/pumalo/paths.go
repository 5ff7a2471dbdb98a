package main

import (
	"strings"

	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/mounttable"
)

// loadMountTable also returns the working directory, which is empty if it was removed.
func loadMountTable() (table mounttable.Table, workingDirectory string, err error) {
	table, err = mounttable.Load()
	workingDirectory, _ = unix.Getwd() // Unlike os.Getwd, this does not stat the working directory, which may be in a mount.
	return table, workingDirectory, err
}

// translatePaths is mounttable.Table.TranslatePaths for this process.
func translatePaths(arguments []string) (treePaths []string, socketPath string, err error) {
	table, workingDirectory, err := loadMountTable()
	if err != nil {
		return nil, "", err
	}
	return table.TranslatePaths(workingDirectory, arguments)
}

// getDefaultPath returns the tree's root if the working directory is known to be outside of every mount, and otherwise ".".
func getDefaultPath() string {
	if _, _, err := translatePaths([]string{"."}); err != nil && !mounttable.HasDetachedWorkingDirectory() {
		return "/"
	}
	return "."
}

// keepTrailingSlash returns treePath with the final slash of argument, which follows a symlink to a directory.
func keepTrailingSlash(argument, treePath string) string {
	if treePath != "/" && (strings.HasSuffix(argument, "/") || strings.HasSuffix(argument, "/.")) {
		return treePath + "/"
	}
	return treePath
}
