package openfile

import (
	"slices"
	"strings"

	"github.com/pumalo/pumalo/internal/id"
)

// The kernel resolves symlinks itself, so a request names only the target. A base is therefore also kept under each path
// that leads to its name through the symlinks which its process has followed, and still applies after one is retargeted.

// maxFollowedSymlinks bounds the symlinks that a process remembers. The path walk of a save follows its own again.
const maxFollowedSymlinks = 8

// followedSymlink has two paths in the tree. target may contain further symlinks.
type followedSymlink struct{ path, target string }

// RecordFollowedSymlink notes that the caller's path walk is about to continue from the symlink at path to target.
func (t *Table) RecordFollowedSymlink(caller Caller, path, target string) {
	follower := t.findProcess(caller, false)
	t.mu.Lock()
	defer t.mu.Unlock()
	others := slices.DeleteFunc(follower.bases.symlinks, func(other followedSymlink) bool { return other.path == path })
	others = append(others, followedSymlink{path, target})
	follower.bases.symlinks = others[max(len(others)-maxFollowedSymlinks, 0):]
}

// listPathKeys returns the keys of the path of name, and of the paths that lead to it through the followed symlinks. They
// survive the replacement of a directory or symlink on the path.
func (t *baseTable) listPathKeys(name Name) []uint64 {
	path := name.Path
	keys := []uint64{hashKey('p', id.Identity{}, path)}
	for _, symlink := range slices.Backward(t.symlinks) {
		if rest, isBelow := strings.CutPrefix(path, symlink.target); isBelow && (rest == "" || rest[0] == '/') {
			path = symlink.path + rest
			keys = append(keys, hashKey('p', id.Identity{}, path))
		}
	}
	return keys
}
