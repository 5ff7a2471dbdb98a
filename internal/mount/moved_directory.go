package mount

import (
	"context"
	"errors"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/process"
	"github.com/pumalo/pumalo/internal/tree"
)

// The kernel resolves ".." and getcwd from its own entries, and moves one only when the new name is looked up. Before it leaves
// a directory, it checks the search permission. So the GETATTR of a moved directory waits while a thread of the daemon looks
// up that name.

const (
	// moveTimeout limits that wait, because the caller may hold a lock that the move needs.
	moveTimeout       = 2 * time.Second
	moveRetryInterval = 5 * time.Second
)

// directoryMove is an attempt to give the kernel the new name of a directory.
type directoryMove struct {
	parent   id.Identity
	deadline time.Time
	done     chan struct{}
}

// followMove makes the kernel's parent of the request's directory that of current, and reports whether it is. If that
// fails, so does a call whose path leaves the directory through "..".
func (r *request) followMove(current tree.Node) (hasCurrentParent bool, err error) {
	fs, parent := r.fs, current.Root.ParentDirectory
	if fs.inodes.hasParent(r.inode, parent) {
		return true, nil
	}
	if fs.isMover(r.caller.Pid) || fs.changes.findDetached(r.caller.Pid) != nil {
		return false, nil
	}
	if move := fs.startMove(r.inode, parent); move != nil {
		select {
		case <-move.done:
		case <-time.After(time.Until(move.deadline)):
		case <-r.Done():
		}
	}
	if fs.inodes.hasParent(r.inode, parent) {
		return true, nil
	}
	paths := process.ReadPathCall(r.caller.Pid, process.ReadSystemCall(r.caller.Pid)).Paths
	if slices.ContainsFunc(paths, r.mayLeaveDirectory) && !r.hasParentBetweenRenames() {
		return false, errkind.Stale.Errorf("the directory was moved, and the kernel still has its old parent; enter it again by its new path")
	}
	return false, nil
}

// mayLeaveDirectory reports whether path is relative and has a ".." that may lead to the parent of the request's directory.
func (r *request) mayLeaveDirectory(path process.Path) bool {
	if !slices.Contains(strings.Split(path.Text, "/"), "..") || strings.HasPrefix(path.Text, "/") {
		return false
	}
	inodeNumber, isInMount := path.ReadStartInodeNumber(r.fs.Directory)
	if !isInMount {
		return true
	}
	depth, isFound := r.fs.inodes.findDepth(r.inode, inodeNumber)
	return !isFound || !filepath.IsLocal(strings.Repeat("child/", depth)+path.Text)
}

// findDepth returns how many levels below ancestor the kernel has the current directory with inodeNumber.
func (t *inodeTable) findDepth(ancestor *inode, inodeNumber uint64) (depth int, isFound bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for level := []*inode{ancestor}; len(level) > 0 && depth < maxDepth; depth++ {
		if slices.ContainsFunc(level, func(directory *inode) bool { return directory.identity.InodeNumber() == inodeNumber }) {
			return depth, true
		}
		var nextLevel []*inode
		for _, directory := range level {
			for _, known := range directory.children {
				for _, child := range known {
					if child.kind == currentDirectory {
						nextLevel = append(nextLevel, child)
					}
				}
			}
		}
		level = nextLevel
	}
	return 0, false
}

// hasParentBetweenRenames reads the request's directory again, and reports whether the kernel has its parent. It excludes
// local renames, which change the tree before the inode table. It returns false if one runs for moveTimeout.
func (r *request) hasParentBetweenRenames() bool {
	t := &r.fs.inodes
	ctx, cancel := context.WithTimeout(r, moveTimeout)
	defer cancel()
	if !t.lockRenames(ctx) {
		return false
	}
	defer t.renameMu.Unlock()
	current, err := r.readCurrentNode()
	return err == nil && current.Exists() && t.hasParent(r.inode, current.Root.ParentDirectory)
}

func (t *inodeTable) hasParent(directory *inode, parent id.Identity) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	known := directory.getDentryLocked().parent
	return known == nil || (known.identity == parent && directory.moveAttempts == nil)
}

// startMove returns the attempt to move directory below parent, or nil if lookups return another inode for it.
func (fs *fileSystem) startMove(directory *inode, parent id.Identity) *directoryMove {
	t := &fs.inodes
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.currentDirectories[directory.identity] != directory {
		return nil
	}
	if move := directory.move; move != nil && move.parent == parent && time.Since(move.deadline) < moveRetryInterval {
		return move
	}
	move := &directoryMove{parent, time.Now().Add(moveTimeout), make(chan struct{})}
	directory.move = move
	go func() {
		defer close(move.done)
		ctx, cancel := context.WithDeadline(fs.lifetime, move.deadline)
		defer cancel()
		if err := fs.lookUpMovedDirectory(ctx, directory.identity); err != nil {
			fs.Logger.Debug("following a moved directory failed", "error", err)
		} else if t.hasParent(directory, parent) {
			t.mu.Lock()
			defer t.mu.Unlock()
			directory.move = nil
		}
	}()
	return move
}

func (fs *fileSystem) lookUpMovedDirectory(ctx context.Context, identity id.Identity) error {
	snapshot, err := fs.tree.Pin(ctx)
	if err != nil {
		return err
	}
	path, err := snapshot.FindPath(ctx, identity)
	if err != nil {
		return err
	}
	fs.startExitMonitor()
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	threadID := uint32(unix.Gettid())
	fs.movers.Store(threadID, nil)
	defer fs.movers.Delete(threadID)
	for {
		err := unix.Statx(unix.AT_FDCWD, fs.Directory+path, unix.AT_SYMLINK_NOFOLLOW|unix.AT_STATX_FORCE_SYNC, unix.STATX_MODE, new(unix.Statx_t))
		if !errors.Is(err, syscall.ESTALE) || !goroutine.Sleep(ctx, expiryPollInterval) {
			return err
		}
	}
}

func (fs *fileSystem) isMover(threadID uint32) bool {
	_, isMover := fs.movers.Load(threadID)
	return isMover
}
