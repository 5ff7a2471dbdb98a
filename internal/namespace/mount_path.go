package namespace

import (
	"os"
	"path/filepath"
	"strings"
)

// FindTreePath returns the path from the tree's root that the absolute symlink target names on this workstation. It
// reports false for a target outside the current tree at MountDirectory.
//
// A symlink in the machine's root directory, such as /studio or /shows, may lead there. Deeper ones are not read,
// because any user chooses target, and reading it could block on another file system.
func (n *Namespace) FindTreePath(target string) (treePath string, isInTree bool) {
	if n.MountDirectory == "" || !filepath.IsAbs(target) {
		return "", false
	}
	rest, isInMount := cutDirectory(target, n.MountDirectory)
	if !isInMount {
		rest, isInMount = cutDirectory(expandTopSymlink(target), expandTopSymlink(n.MountDirectory))
	}
	name, _, _ := strings.Cut(filepath.Clean("./"+rest), "/")
	if isInMount && name == ".." { // It may lead back into the mount.
		rest, isInMount = cutDirectory(filepath.Join(n.MountDirectory, rest), n.MountDirectory)
		name, _, _ = strings.Cut(rest, "/")
	}
	return "/" + rest, isInMount && name != ControlDirectoryName
}

// cutDirectory returns what follows directory in path. It keeps "..", whose meaning depends on symlinks.
func cutDirectory(path, directory string) (rest string, isFound bool) {
	rest = path
	for expected := range strings.FieldsFuncSeq(directory, func(character rune) bool { return character == '/' }) {
		name := "."
		for name == "." {
			name, rest, _ = strings.Cut(strings.TrimLeft(rest, "/"), "/")
		}
		if name != expected {
			return "", false
		}
	}
	return strings.TrimLeft(rest, "/"), true
}

// expandTopSymlink replaces the first component of the absolute path, if that is a symlink.
func expandTopSymlink(path string) string {
	name, rest, _ := strings.Cut(strings.TrimLeft(path, "/"), "/")
	// The listing has the type, so no request goes to a file system that is mounted on name.
	entries, _ := os.ReadDir("/")
	for _, entry := range entries {
		if entry.Name() == name && entry.Type() == os.ModeSymlink {
			if target, err := os.Readlink("/" + name); err == nil {
				return filepath.Join("/", target) + "/" + rest
			}
		}
	}
	return path
}
