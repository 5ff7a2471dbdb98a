package mount

import (
	"maps"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/pumalo/pumalo/internal/mount/treefs"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/process"
	"github.com/pumalo/pumalo/internal/tree"
)

// The pointer of a busy directory is not leased, so the kernel asks for its attributes in every walk through it. A lease on its
// permissions answers that, with no timeout. The times and link count in such an answer can be outdated, so it is given only
// if the caller's system call provably does not return them. See journal/partial-leases.md.

// maxThreadID is PID_MAX_LIMIT.
const maxThreadID = 1 << 22

// symlinkFollowers has a bit for each thread that has looked up a symlink in a walk that may not have ended.
type symlinkFollowers [maxThreadID / 32]atomic.Uint32

// recordLookup takes the reply to a thread's LOOKUP.
func (f *symlinkFollowers) recordLookup(threadID uint32, status fuse.Status, mode uint32) {
	word, bit := &f[threadID%maxThreadID/32], uint32(1)<<(threadID%32)
	switch kind := mode & syscall.S_IFMT; {
	case status.Ok() && kind == syscall.S_IFLNK:
		word.Or(bit)
	case word.Load()&bit != 0 && (status == fuse.ENOENT || status.Ok() && kind == syscall.S_IFREG):
		word.And(^bit)
	}
}

func (f *symlinkFollowers) contains(threadID uint32) bool {
	return f[threadID%maxThreadID/32].Load()&(1<<(threadID%32)) != 0
}

// threadMounts is the result of process.ListMountsBelow for the mount point.
type threadMounts struct {
	below     []string
	isMounted bool
	readTime  time.Time
}

func (r *request) getThreadMounts() *threadMounts {
	mounts, isCached := r.fs.threadMounts.GetIfPresent(r.Caller.Pid)
	if !isCached || time.Since(mounts.readTime) >= treefs.ThreadLifetime {
		mounts = &threadMounts{readTime: time.Now()}
		mounts.below, mounts.isMounted = process.ListMountsBelow(r.Caller.Pid, r.fs.SocketPath, path.Clean(r.fs.Directory))
		r.fs.threadMounts.Set(r.Caller.Pid, mounts)
	}
	return mounts
}

// needsOnlyPermissions reports that the caller's system call does not return the attributes of the request's directory.
func (r *request) needsOnlyPermissions() bool {
	walk, isKnown := process.ReadWalk(r.Caller.Pid)
	if walk.IsExclusiveCreate || walk.IsRename {
		r.fs.changeLookups.expectLookup(r.Caller.Pid)
	}
	return isKnown && (walk.StatPath == "" || r.leadsBelow(walk.StatPath, r.getDirectoryPath()))
}

// getDirectoryPath returns the absolute path of the request's directory.
func (r *request) getDirectoryPath() string {
	return path.Join(r.fs.Directory, r.fs.inodes.GetPath(r.Inode))
}

// leadsBelow reports whether the caller's walk of the absolute path text provably ends strictly below directory.
func (r *request) leadsBelow(text, directory string) bool {
	if r.fs.symlinkFollowers.contains(r.Caller.Pid) || !isPathBelow(text, directory) {
		return false
	}
	mounts := r.getThreadMounts()
	return mounts.isMounted && !slices.ContainsFunc(mounts.below, func(mountPoint string) bool { return strings.HasPrefix(path.Clean(text), mountPoint) })
}

// isPathBelow reports whether text, unless it has a symlink, leads to something in the current tree strictly below directory.
func isPathBelow(text, directory string) bool {
	return !strings.Contains(text+"/", "/../") && !strings.Contains(text, namespace.ControlDirectoryName) && strings.HasPrefix(path.Clean(text), directory+"/")
}

// readPermissions returns a version of the request's directory that has the current permissions, and every entry that the
// kernel has cached there. The node does not exist if the caller needs the current version, or must wait for an entry to expire.
func (r *request) readPermissions() (directory tree.Node, err error) {
	if !r.fs.Tree.NeedsLease(r.Inode.Identity) || !r.needsOnlyPermissions() {
		return tree.Node{}, nil
	}
	err = r.ReadDirectory(func(snapshot *tree.Snapshot, known tree.Node) error {
		directory = tree.Node{}
		cachedNames, unchecked := r.fs.inodes.listEntriesForPartialCheck(r.Inode, known)
		for name, cached := range unchecked {
			if isOutdated, err := r.isOutdatedEntry(known, name, cached); err != nil || isOutdated {
				return err
			}
		}
		snapshot.LimitToNames(known, cachedNames...)
		directory = known
		return nil
	})
	return directory, err
}

// listEntriesForPartialCheck is listUncheckedEntries for a version that may be outdated. It also returns the names of all
// cached entries, and keeps every lookup that is in progress from adding one, because the check would miss it.
func (t *inodeTable) listEntriesForPartialCheck(directory *inode, known tree.Node) (cachedNames []string, unchecked map[string]*cachedEntry) {
	t.Lock()
	defer t.Unlock()
	cache := &directory.State.entryCache
	cache.changeCount.Add(1)
	unchecked = t.listUncheckedEntriesLocked(directory, known.Pointer.Version)
	return slices.Collect(maps.Keys(cache.entries)), unchecked
}
