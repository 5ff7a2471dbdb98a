package main

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/moby/sys/mountinfo"

	"github.com/pumalo/pumalo/internal/mount"
)

const (
	mountType = mount.FileSystemType
	// maxSymlinkCount is Linux's limit on the symbolic links of one path.
	maxSymlinkCount = 40
)

// pinnedSourcePattern splits the source of a pinned mount into the peer's socket path and the commit index.
var pinnedSourcePattern = regexp.MustCompile(`(?s)^(.+)(@[0-9]+)$`)

// mountEntry is a Pumalo mount of this machine.
type mountEntry struct {
	socketPath string
	treePath   string // what the mount point shows, from the tree's root
}

// mountTable maps a mount point to its mount.
type mountTable map[string]mountEntry

func loadMountTable() (mountTable, error) {
	mounts, err := mountinfo.GetMounts(mountinfo.FSTypeFilter(mountType))
	table := make(mountTable, len(mounts))
	for _, mount := range mounts {
		table[mount.Mountpoint] = newMountEntry(mount.Source, mount.Root)
	}
	return table, err
}

// newMountEntry interprets the source and root fields of mountinfo. root is "/" except in a bind mount.
func newMountEntry(source, root string) mountEntry {
	root = strings.TrimSuffix(root, "/")
	if match := pinnedSourcePattern.FindStringSubmatch(source); match != nil {
		return mountEntry{socketPath: match[1], treePath: "/.pumalo/at/" + match[2] + root}
	}
	return mountEntry{socketPath: source, treePath: root}
}

// findMount resolves the absolute localPath as the kernel would, until it enters a mount, and returns that mount and
// the rest of the path. It makes no call into a mount, which would block while the mount's peer is paused.
func (t mountTable) findMount(localPath string) (mount mountEntry, rest string, isFound bool) {
	directory, rest := "/", localPath
	for symlinkCount := 0; symlinkCount <= maxSymlinkCount; {
		if mount, isFound = t[directory]; isFound {
			if filepath.IsLocal("./" + rest) {
				return mount, rest, true
			}
			rest = filepath.Clean("./" + rest) // begins with "..", which leaves the mount
		}
		if rest == "" {
			break
		}
		var name string
		name, rest, _ = strings.Cut(rest, "/")
		directory = filepath.Join(directory, name)
		if _, isMountPoint := t[directory]; isMountPoint {
			continue
		}
		if target, err := os.Readlink(directory); err == nil {
			symlinkCount++
			directory, rest = filepath.Dir(directory), target+"/"+rest
			if filepath.IsAbs(target) {
				directory = "/"
			}
		}
	}
	return mountEntry{}, "", false
}

// translatePaths converts PATH arguments to paths from the tree's root. socketPath belongs to the mount that contains
// the arguments, else to the one that contains the working directory, and is empty if there is neither.
func translatePaths(arguments []string) (treePaths []string, socketPath string, err error) {
	table, err := loadMountTable()
	if err != nil {
		return nil, "", err
	}
	// Unlike os.Getwd, this does not stat the working directory, which may be in a mount.
	workingDirectory, err := os.Readlink("/proc/self/cwd")
	if err != nil {
		return nil, "", err
	}
	return table.translatePaths(workingDirectory, arguments)
}

func (t mountTable) translatePaths(workingDirectory string, arguments []string) (treePaths []string, socketPath string, err error) {
	workingMount, _, isWorkingInMount := t.findMount(workingDirectory)
	for _, argument := range arguments {
		if argument == "" {
			return nil, "", newUsageError("PATH is empty; the tree's root is /")
		}
		localPath := argument
		if !filepath.IsAbs(argument) {
			localPath = workingDirectory + "/" + argument
		}
		mount, rest, isInMount := t.findMount(localPath)
		switch {
		case isInMount && socketPath != "" && socketPath != mount.socketPath:
			return nil, "", newUsageError("the paths are in mounts of two peers, %q and %q; use one mount", socketPath, mount.socketPath)
		case isInMount:
			socketPath = mount.socketPath
		case !filepath.IsAbs(argument) && (isWorkingInMount || !filepath.IsLocal(argument)):
			return nil, "", newUsageError("PATH %q is neither inside a mount nor below the tree's root", argument)
		default:
			rest = argument
		}
		treePaths = append(treePaths, removeRedundantComponents(mount.treePath+"/"+rest))
	}
	if socketPath == "" {
		socketPath = workingMount.socketPath
	}
	return treePaths, socketPath, nil
}

// removeRedundantComponents drops empty and "." components. It keeps "..", whose meaning depends on symbolic links.
func removeRedundantComponents(treePath string) string {
	var names []string
	for name := range strings.SplitSeq(treePath, "/") {
		if name != "" && name != "." {
			names = append(names, name)
		}
	}
	return "/" + strings.Join(names, "/")
}
