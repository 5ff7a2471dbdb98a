// Package mounttable finds the peer and the tree's path for a command's arguments. It imports little, because
// `pumalo run` uses it before most packages are initialized.
package mounttable

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/errkind"
)

const (
	// FileSystemType is the type of a mount in the kernel's mount table.
	FileSystemType = "fuse.pumalo"
	// DefaultSocketPath is the socket of a peer that runs as a system service.
	DefaultSocketPath = "/run/pumalo/peer.sock"
	// SocketVariable is the environment variable that names a peer's socket.
	SocketVariable = "PUMALO_SOCKET"
	// CommitIndexAttribute is the extended attribute in which a task's view or a pinned mount gives its commit index.
	CommitIndexAttribute = "system.pumalo.commit_index"
	// ViewDirectoryPrefix and a number are the root of a task's view in a file system that has several.
	ViewDirectoryPrefix = "/.pumalo/view"
	// ViewNumberShift is the bit from which the inode number of a directory in such a view differs from that in the live mount.
	ViewNumberShift = 56
	// maxSymlinkCount is Linux's limit on the symbolic links of one path.
	maxSymlinkCount = 40
)

// UsageError is an argument that cannot be used as typed.
type UsageError struct{ error }

// NewUsageError returns a UsageError.
func NewUsageError(format string, arguments ...any) error {
	return UsageError{fmt.Errorf(format, arguments...)}
}

// ChooseSocket returns the socket of a command's peer, given its --socket and the result of TranslatePaths.
func (t Table) ChooseSocket(flagValue, mountSocketPath string) (string, error) {
	if explicit := cmp.Or(flagValue, os.Getenv(SocketVariable)); explicit != "" || mountSocketPath == "" {
		return cmp.Or(explicit, DefaultSocketPath), nil
	}
	for _, entry := range t {
		if entry.SocketPath == mountSocketPath && !entry.IsForeign {
			return mountSocketPath, nil
		}
	}
	return "", NewUsageError("the mount with the socket %q belongs to another user; to trust that peer, name it with --socket", mountSocketPath)
}

// Entry is a Pumalo mount of this machine. The zero value is another file system that covers a part of one.
type Entry struct {
	SocketPath string
	TreePath   string // what the mount point shows, from the tree's root
	// IsTaskView marks the read-only tree of a task of `pumalo run`.
	IsTaskView bool
	// ViewID is that of SplitViewRoot.
	ViewID string
	// IsForeign marks a mount of neither root nor the caller. Any user can give a FUSE mount any type and source.
	IsForeign bool
}

// Table maps a mount point to its mount.
type Table map[string]Entry

// Load reads the visible mounts of the calling process.
func Load() (Table, error) {
	mounts, err := mountinfo.GetMounts(nil)
	return NewTable(mounts), err
}

// NewTable ignores the order of mounts. The kernel lists a task's view before the mounts that it covers.
func NewTable(mounts []*mountinfo.Info) Table {
	const noParentID = -1
	isListed, children := map[int]bool{}, map[int][]*mountinfo.Info{}
	for _, mount := range mounts {
		isListed[mount.ID] = true
	}
	for _, mount := range mounts {
		parentID := mount.Parent
		if !isListed[parentID] || parentID == mount.ID {
			parentID = noParentID
		}
		children[parentID] = append(children[parentID], mount)
	}
	table := Table{}
	table.addChildren(children, noParentID)
	return table
}

// addChildren adds the mounts below the one with parentID. One on a directory covers its siblings inside that directory.
func (t Table) addChildren(children map[int][]*mountinfo.Info, parentID int) {
	slices.SortStableFunc(children[parentID], func(a, b *mountinfo.Info) int { return len(b.Mountpoint) - len(a.Mountpoint) })
	for _, mount := range children[parentID] {
		maps.DeleteFunc(t, func(mountPoint string, _ Entry) bool { return strings.HasPrefix(mountPoint+"/", mount.Mountpoint+"/") })
		if mount.FSType == FileSystemType {
			viewID, root := SplitViewRoot(fmt.Sprintf("%d:%d", mount.Major, mount.Minor), mount.Root)
			entry := newEntry(mount.Source, root, mount.VFSOptions)
			entry.ViewID = viewID
			t[mount.Mountpoint] = entry
		} else if _, isCovering := t.findMountPoint(mount.Mountpoint); isCovering {
			t[mount.Mountpoint] = Entry{}
		}
		t.addChildren(children, mount.ID)
	}
}

// findMountPoint returns the deepest mount point of the table that is the clean absolute localPath or an ancestor.
func (t Table) findMountPoint(localPath string) (mountPoint string, isFound bool) {
	for mountPoint = localPath; ; mountPoint = filepath.Dir(mountPoint) {
		if _, isFound = t[mountPoint]; isFound || len(mountPoint) <= 1 {
			return mountPoint, isFound
		}
	}
}

// SplitViewRoot interprets the device and the root of a line of mountinfo. viewID is equal for all mounts of one task's view, and
// treeRoot starts at that view's root. viewID is empty unless the file system has several views.
func SplitViewRoot(device, root string) (viewID, treeRoot string) {
	rest, isInView := strings.CutPrefix(root, ViewDirectoryPrefix)
	if treeRoot = strings.TrimLeft(rest, "0123456789"); !isInView || treeRoot == rest {
		return "", root
	}
	return device + root[:len(root)-len(treeRoot)], treeRoot
}

// newEntry interprets the source, root and superblock options of mountinfo. root is "/" except in a bind mount.
func newEntry(source, root, options string) Entry {
	root = strings.TrimSuffix(root, "/")
	isForeign := slices.ContainsFunc(strings.Split(options, ","), func(option string) bool {
		return strings.HasPrefix(option, "user_id=") && option != "user_id=0" && option != fmt.Sprint("user_id=", os.Geteuid())
	})
	// The source of a pinned mount ends with @ and its commit index.
	if prefix := strings.TrimRight(source, "0123456789"); prefix != source && len(prefix) > 1 && strings.HasSuffix(prefix, "@") {
		return Entry{SocketPath: prefix[:len(prefix)-1], TreePath: "/.pumalo/at/" + source[len(prefix)-1:] + root, IsForeign: isForeign}
	}
	return Entry{SocketPath: source, TreePath: root, IsTaskView: strings.HasPrefix(options+",", "ro,"), IsForeign: isForeign}
}

// FindMount resolves the absolute localPath as the kernel would, until it enters a mount, and returns that mount and
// the rest of the path. It makes no call into a mount, which would block while the mount's peer is paused.
func (t Table) FindMount(localPath string) (mount Entry, rest string, isFound bool) {
	mountPoint, rest, isFound := t.resolveMountPoint(localPath)
	return t[mountPoint], rest, isFound
}

func (t Table) resolveMountPoint(localPath string) (mountPoint, rest string, isFound bool) {
	directory, rest := "/", localPath
	for symlinkCount := 0; symlinkCount <= maxSymlinkCount; {
		if _, isFound = t[directory]; isFound {
			if filepath.IsLocal("./" + rest) {
				cleanPath := filepath.Join(directory, rest)
				if inner, _ := t.findMountPoint(cleanPath); inner != directory {
					directory, rest = inner, strings.TrimPrefix(cleanPath[len(inner):], "/")
				}
				return directory, rest, true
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
	return "", "", false
}

// TranslatePaths converts PATH arguments to paths from the tree's root. socketPath belongs to the mount that contains
// the arguments, else to the one that contains the working directory, and is empty if there is neither.
func (t Table) TranslatePaths(workingDirectory string, arguments []string) (treePaths []string, socketPath string, err error) {
	workingMount, _, _ := t.FindMount(workingDirectory)
	for _, argument := range arguments {
		if argument == "" {
			return nil, "", NewUsageError("PATH is empty; the tree's root is /")
		} else if len(argument) > unix.PathMax {
			return nil, "", errkind.NameTooLong.Errorf("PATH has %d bytes; the limit is %d", len(argument), unix.PathMax)
		}
		localPath := argument
		if !filepath.IsAbs(argument) {
			if workingDirectory == "" {
				return nil, "", NewUsageError("PATH %q is relative, but the working directory was removed or replaced; change to it again", argument)
			}
			localPath = workingDirectory + "/" + argument
		}
		mount, rest, isInMount := t.FindMount(localPath)
		switch {
		case isInMount && mount.SocketPath == "":
			return nil, "", NewUsageError("PATH %q is on another file system, which is mounted over a part of the tree", argument)
		case isInMount && hasDescriptorLink(localPath):
			return nil, "", NewUsageError("PATH %q leads through a link in /proc, whose text can be outdated; give the path itself", argument)
		case isInMount && socketPath != "" && socketPath != mount.SocketPath:
			return nil, "", NewUsageError("the paths are in mounts of two peers, %q and %q; use one mount", socketPath, mount.SocketPath)
		case isInMount:
			socketPath = mount.SocketPath
		case !filepath.IsAbs(argument):
			return nil, "", NewUsageError("PATH %q is relative and names %q, which is not inside a mount; a path from the tree's root starts with /",
				argument, filepath.Clean(localPath))
		default:
			rest = argument
		}
		treePaths = append(treePaths, RemoveRedundantComponents(mount.TreePath+"/"+rest))
	}
	if socketPath == "" {
		socketPath = workingMount.SocketPath
	}
	return treePaths, socketPath, nil
}

// RemoveRedundantComponents drops empty and "." components. It keeps "..", whose meaning depends on symbolic links.
func RemoveRedundantComponents(treePath string) string {
	var names []string
	for name := range strings.SplitSeq(treePath, "/") {
		if name != "" && name != "." {
			names = append(names, name)
		}
	}
	return "/" + strings.Join(names, "/")
}
