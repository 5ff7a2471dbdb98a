package openfile

import (
	"slices"
	"strings"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/tree"
)

// The kernel resolves symlinks itself, so a request names only the target. A base is therefore also kept under each path
// that leads to its name through the symlinks which its system call has followed, and still applies after one is retargeted.

// These bound the symlinks of calls in progress, and of those that have ended without a use of bases.
const (
	maxSymlinksPerThread  = 8
	maxSymlinksPerProcess = 2048
)

// followedSymlink has two paths in the tree. target may contain further symlinks.
type followedSymlink struct {
	threadID     uint32
	base         namespace.Base
	path, target string
}

// RecordFollowedSymlink notes that the caller's path walk is about to continue from symlink, which is at path, to target.
func (t *Table) RecordFollowedSymlink(caller Caller, symlink tree.Node, path, target string) {
	follower, followed := t.findProcess(caller, false), followedSymlink{caller.ThreadID, namespace.GetBase(symlink), path, target}
	t.mu.Lock()
	defer t.mu.Unlock()
	others := slices.DeleteFunc(follower.bases.symlinks, func(other followedSymlink) bool { return other == followed })
	isOwn, ownCount := func(other followedSymlink) bool { return other.threadID == caller.ThreadID }, 0
	for _, other := range others {
		if isOwn(other) {
			ownCount++
		}
	}
	if oldest := slices.IndexFunc(others, isOwn); ownCount >= maxSymlinksPerThread {
		others = slices.Delete(others, oldest, oldest+1)
	}
	others = append(others, followed)
	follower.bases.symlinks = others[max(len(others)-maxSymlinksPerProcess, 0):]
}

// forgetFollowedSymlinks ends a call of caller that has used bases, so that its symlinks apply to no later name.
func (t *Table) forgetFollowedSymlinks(caller Caller) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if follower := t.processes.byID[caller.ProcessID]; follower != nil {
		follower.bases.symlinks = slices.DeleteFunc(follower.bases.symlinks, func(followed followedSymlink) bool { return followed.threadID == caller.ThreadID })
	}
}

func getSymlinkKey(identity id.Identity) uint64 { return hashKey('s', identity, "") }

// storeSymlinks records that the process has got a base through the followed symlinks.
func (t *baseTable) storeSymlinks() {
	for _, symlink := range t.symlinks {
		t.store(getSymlinkKey(symlink.base.Identity), baseEntry{Identity: symlink.base.Identity, ContentSequence: symlink.base.ContentSequence, Flags: entryPresent})
	}
}

// hasUsedSymlink reports whether the caller has got a base through symlink, with its present target.
func (c entryChange) hasUsedSymlink(symlink tree.Node) bool {
	c.table.mu.Lock()
	defer c.table.mu.Unlock()
	entry := c.bases.find(getSymlinkKey(symlink.Identity))
	return entry.Flags != 0 && entry.ContentSequence == symlink.Root.ContentSequence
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
