package mounttable

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

// PathCondition states which inode a path from the tree's root must name.
type PathCondition struct {
	Path        string
	InodeNumber uint64
}

// FindPathConditions returns the conditions under which the result of TranslatePaths names what the kernel would find.
// getcwd(2) and the root of a bind mount are cached names, which a rename on another workstation leaves outdated.
func (t Table) FindPathConditions(workingDirectory string, arguments []string) (conditions []PathCondition, err error) {
	for _, argument := range arguments {
		localPath := argument
		if !filepath.IsAbs(argument) {
			localPath = workingDirectory + "/" + argument
		}
		// start is where the kernel's resolution begins in the mount. It is empty for the working directory.
		start, _, _ := t.resolveMountPoint(localPath)
		mount, treePath := t[start], t[start].TreePath
		if workingMountPoint, rest, _ := t.resolveMountPoint(workingDirectory); !filepath.IsAbs(argument) && workingMountPoint == start {
			start, treePath = "", treePath+"/"+rest
		}
		treePath = RemoveRedundantComponents(treePath)
		isKnown := slices.ContainsFunc(conditions, func(known PathCondition) bool { return known.Path == treePath })
		if isKnown || treePath == "/" || mount.IsTaskView || strings.HasPrefix(treePath+"/", "/.pumalo/") {
			continue
		}
		inodeNumber, err := ReadInodeNumber(start)
		if err != nil {
			return nil, fmt.Errorf("identify the start of PATH %q: %w", argument, err)
		}
		conditions = append(conditions, PathCondition{treePath, inodeNumber})
	}
	return conditions, nil
}

// ReadInodeNumber returns that of localPath, or of the working directory if localPath is empty. It prefers the kernel's
// cache, because a call into a mount blocks while its peer is paused. The cache has zero after a failed lookup.
func ReadInodeNumber(localPath string) (uint64, error) {
	var status unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, localPath, unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_INO, &status)
	if err == nil && status.Ino == 0 {
		err = unix.Statx(unix.AT_FDCWD, localPath, unix.AT_EMPTY_PATH|unix.AT_STATX_FORCE_SYNC, unix.STATX_INO, &status)
	}
	return status.Ino, os.NewSyscallError("statx", err)
}

// HasDetachedWorkingDirectory reports whether the working directory is in a Pumalo mount, and the kernel has no name for it.
func HasDetachedWorkingDirectory() bool {
	var status unix.Statx_t
	if _, err := unix.Getwd(); err == nil || unix.Statx(unix.AT_FDCWD, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, 0, &status) != nil {
		return false
	}
	mounts, _ := mountinfo.GetMounts(mountinfo.FSTypeFilter(FileSystemType))
	return slices.ContainsFunc(mounts, func(mount *mountinfo.Info) bool {
		return mount.Major == int(status.Dev_major) && mount.Minor == int(status.Dev_minor)
	})
}

// hasDescriptorLink reports whether the absolute localPath starts at the link to a process's working directory or descriptor.
func hasDescriptorLink(localPath string) bool {
	names := strings.Split(RemoveRedundantComponents(localPath)+"///", "/")[1:]
	return names[0] == "dev" && names[1] == "fd" || names[0] == "proc" && (names[2] == "cwd" || names[2] == "fd")
}
