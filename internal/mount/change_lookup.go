package mount

import (
	"path"
	"strings"
	"sync/atomic"
	"time"

	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/process"
	"github.com/pumalo/pumalo/internal/tree"
)

// In a busy directory the lookups of two system calls ask the ring less (journal/frame-steps.md):
//
//   - The last name of an exclusive create is reported as unused without a read. The CREATE that follows decides.
//   - The lookup of a rename's source also reads the target, and so answers the next lookup of the same call.

const (
	// For refusalPeriod after an exclusive create has found its name in use, lookups ask the ring. A program that polls a lock
	// file would otherwise make a commit for each attempt.
	refusalPeriod = 10 * time.Second
	// targetLifetime bounds the time between the two lookups of a rename.
	targetLifetime = 100 * time.Millisecond
)

// expectedLookup is the next lookup of a thread that was in one of those calls when it last searched a busy directory.
type expectedLookup struct {
	threadID uint32
	// unusedTarget, unless it is zero, is the target of the thread's rename. It was unused at readTime, in parent.
	unusedTarget dentry
	parent       tree.Node
	readTime     time.Time
}

// changeLookups spares all other lookups a read of /proc. A thread whose slot another one takes makes ordinary lookups.
type changeLookups struct {
	slots       [64]atomic.Pointer[expectedLookup]
	refusalTime atomic.Pointer[time.Time]
}

func (l *changeLookups) getSlot(threadID uint32) *atomic.Pointer[expectedLookup] {
	return &l.slots[threadID%uint32(len(l.slots))]
}

// expectLookup follows a permission check for one of those calls. The kernel makes another between the lookups of a rename.
func (l *changeLookups) expectLookup(threadID uint32) {
	if expected := l.getSlot(threadID).Load(); expected == nil || expected.threadID != threadID {
		l.getSlot(threadID).Store(&expectedLookup{threadID: threadID})
	}
}

// lookUpForChange is FindChild for those calls, and reports false for any other lookup.
func (r *request) lookUpForChange(name string) (child, parent tree.Node, isAnswered bool) {
	slot := r.fs.changeLookups.getSlot(r.Caller.Pid)
	expected := slot.Load()
	if expected == nil || expected.threadID != r.Caller.Pid || !slot.CompareAndSwap(expected, nil) {
		return child, parent, false
	}
	walk, paths := process.ReadChangedPaths(r.Caller.Pid)
	names := r.findLastNames(paths)
	switch {
	case len(names) == 0:
	case walk.IsExclusiveCreate:
		isAnswered = names[0] == name && r.isProbablyUnused(name)
	case names[0] == names[1]:
	case names[0] == name:
		return r.lookUpRename(name, names[1])
	case names[1] == name:
		return child, expected.parent, expected.unusedTarget == r.Inode.NewEntry(name) && time.Since(expected.readTime) < targetLifetime
	}
	return child, parent, isAnswered
}

// findLastNames returns the last name of each of paths, if all are provably entries of the request's directory that the caller's
// walk looks up nowhere else. Otherwise it returns nil.
func (r *request) findLastNames(paths []string) (names []string) {
	directory := r.getDirectoryPath()
	for _, text := range paths {
		parentPath, name := path.Split(text)
		if name == "" || name == "." || len(name) > namespace.MaxNameLength || path.Clean(parentPath) != directory ||
			strings.Contains(parentPath, "/"+name+"/") || !r.leadsBelow(text, directory) {
			return nil
		}
		names = append(names, name)
	}
	return names
}

// isProbablyUnused is false where the kernel may refuse the create itself, because a used name takes precedence over that error.
func (r *request) isProbablyUnused(name string) bool {
	refusalTime := r.fs.changeLookups.refusalTime.Load()
	return (refusalTime == nil || time.Since(*refusalTime) > refusalPeriod) &&
		time.Since(getSentPermissions(r.Inode).changeTime) > permissionCheckDuration && r.fs.inodes.FindChild(r.Inode.NewEntry(name)) == nil &&
		r.fs.Namespace.IsProbablyUnused(r, r.GetCredentials(), namespace.Entry{Directory: r.Inode.Identity, Name: name})
}

// lookUpRename answers only for a source that is a file. The kernel caches no entry of one, so each rename starts with its lookup.
func (r *request) lookUpRename(sourceName, targetName string) (child, parent tree.Node, isAnswered bool) {
	if !r.fs.Namespace.IsContended(r.Inode.Identity) {
		return child, parent, false
	}
	source, target, err := r.fs.Namespace.LookUpRename(r, r.Inode.Identity, sourceName, targetName)
	if err != nil || !source.Node.Exists() || source.Node.IsDirectory() || r.CheckEnforceable(source.Node) != nil {
		return child, parent, false // The ordinary lookup meets any error again.
	}
	if !target.Node.Exists() && target.Parent.Root.Delegation == nil {
		r.fs.changeLookups.getSlot(r.Caller.Pid).Store(&expectedLookup{r.Caller.Pid, r.Inode.NewEntry(targetName), target.Parent, time.Now()})
	}
	return source.Node, source.Parent, true
}
