package main

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/mount"
)

const (
	mountType = mount.FileSystemType
	// maxSymlinkCount is Linux's limit on the symbolic links of one path.
	maxSymlinkCount = 40
)

// pinnedSourcePattern splits the source of a pinned mount into the peer's socket path and the commit index.
var pinnedSourcePattern = regexp.MustCompile(`(?s)^(.+)(@[0-9]+)$`)

// mountEntry is a Pumalo mount of this machine. The zero value is another file system that covers a part of one.
type mountEntry struct {
	socketPath string
	treePath   string // what the mount point shows, from the tree's root
}

// mountTable maps a mount point to its mount.
type mountTable map[string]mountEntry

func loadMountTable() (mountTable, error) {
	mounts, err := mountinfo.GetMounts(nil)
	table := mountTable{}
	for _, mount := range mounts { // in the order of mounting
		if mount.FSType == mountType {
			table[mount.Mountpoint] = newMountEntry(mount.Source, mount.Root)
		} else if _, isCovering := table.findMountPoint(mount.Mountpoint); isCovering {
			table[mount.Mountpoint] = mountEntry{}
		}
	}
	return table, err
}

// findMountPoint returns the deepest mount point of the table that is the clean absolute localPath or an ancestor.
func (t mountTable) findMountPoint(localPath string) (mountPoint string, isFound bool) {
	for mountPoint = localPath; ; mountPoint = filepath.Dir(mountPoint) {
		if _, isFound = t[mountPoint]; isFound || len(mountPoint) <= 1 {
			return mountPoint, isFound
		}
	}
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
		if _, isFound = t[directory]; isFound {
			if filepath.IsLocal("./" + rest) {
				cleanPath := filepath.Join(directory, rest)
				if inner, _ := t.findMountPoint(cleanPath); inner != directory {
					directory, rest = inner, strings.TrimPrefix(cleanPath[len(inner):], "/")
				}
				return t[directory], rest, true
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
	// Unlike os.Getwd, this does not stat the working directory, which may be in a mount. It is empty if that was removed.
	workingDirectory, _ := unix.Getwd()
	return table.translatePaths(workingDirectory, arguments)
}

func (t mountTable) translatePaths(workingDirectory string, arguments []string) (treePaths []string, socketPath string, err error) {
	workingMount, _, _ := t.findMount(workingDirectory)
	for _, argument := range arguments {
		if argument == "" {
			return nil, "", newUsageError("PATH is empty; the tree's root is /")
		}
		localPath := argument
		if !filepath.IsAbs(argument) {
			if workingDirectory == "" {
				return nil, "", newUsageError("PATH %q is relative, but the working directory was removed or replaced; change to it again", argument)
			}
			localPath = workingDirectory + "/" + argument
		}
		mount, rest, isInMount := t.findMount(localPath)
		switch {
		case isInMount && mount.socketPath == "":
			return nil, "", newUsageError("PATH %q is on another file system, which is mounted over a part of the tree", argument)
		case isInMount && socketPath != "" && socketPath != mount.socketPath:
			return nil, "", newUsageError("the paths are in mounts of two peers, %q and %q; use one mount", socketPath, mount.socketPath)
		case isInMount:
			socketPath = mount.socketPath
		case !filepath.IsAbs(argument):
			return nil, "", newUsageError("PATH %q is relative and names %q, which is not inside a mount; a path from the tree's root starts with /",
				argument, filepath.Clean(localPath))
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

// getDefaultPath returns the PATH of the working directory if that is inside a mount, and otherwise the tree's root.
func getDefaultPath() string {
	if _, _, err := translatePaths([]string{"."}); err != nil {
		return "/"
	}
	return "."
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
