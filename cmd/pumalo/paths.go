package main

import (
	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/mounttable"
)

// translatePaths is mounttable.Table.TranslatePaths for this process.
func translatePaths(arguments []string) (treePaths []string, socketPath string, err error) {
	table, err := mounttable.Load()
	if err != nil {
		return nil, "", err
	}
	// Unlike os.Getwd, this does not stat the working directory, which may be in a mount. It is empty if that was removed.
	workingDirectory, _ := unix.Getwd()
	return table.TranslatePaths(workingDirectory, arguments)
}

// getDefaultPath returns the PATH of the working directory if that is inside a mount, and otherwise the tree's root.
func getDefaultPath() string {
	if _, _, err := translatePaths([]string{"."}); err != nil {
		return "/"
	}
	return "."
}
