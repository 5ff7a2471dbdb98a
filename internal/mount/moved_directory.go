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
	"github.com/pumalo/pumalo/internal/version"
)

// The kernel resolves ".." and getcwd from its own entries, and moves one only when the new name is looked up. Before it leaves
// a directory, it checks the search permission. So the GETATTR of a moved directory waits while a thread of the daemon looks
// up that name.

const (
	// moveTimeout limits that wait, because the caller may hold a lock that the move needs.
	moveTimeout       = 2 * time.Second
	moveRetryInterval = 5 * time.Second
	// maxSymlinkCount is the kernel's MAXSYMLINKS.
	maxSymlinkCount = 40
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
	r.waitForMove(r.inode, parent)
	if fs.inodes.hasParent(r.inode, parent) {
		return true, nil
	}
	for _, path := range process.ReadPathCall(r.caller.Pid, process.ReadSystemCall(r.caller.Pid)).Paths {
		if mayLeave, err := r.mayLeaveDirectory(path); err != nil {
			return false, err
		} else if mayLeave && !r.hasParentAfterRenames() {
			return false, errkind.Stale.Errorf("the directory was moved, and the kernel still has its old parent; enter it again by its new path")
		}
	}
	return false, nil
}

// finishRenameMove precedes a GETATTR. The kernel refuses to move a directory for the lookup of a rename between
// directories, and repeats the call. That walk checks the new parent before it takes any lock, so the move succeeds then.
func (r *request) finishRenameMove() {
	fs, threadID := r.fs, r.caller.Pid
	moved, _ := fs.renameMoves.GetIfPresent(threadID)
	if moved == nil || fs.inodes.getDentry(moved).parent != r.inode {
		return
	}
	fs.renameMoves.Invalidate(threadID)
	if systemCall, isPending := fs.inodes.hasPendingMove(moved, threadID); isPending {
		r.waitForMove(moved, r.inode.identity)
		fs.failedMoves.Set(threadID, failedMove{systemCall, time.Now()})
	}
}

func (r *request) waitForMove(directory *inode, parent id.Identity) {
	if move := r.fs.startMove(directory, parent); move != nil {
		select {
		case <-move.done:
		case <-time.After(time.Until(move.deadline)):
		case <-r.Done():
		}
	}
}

// mayLeaveDirectory reports whether path, or a symlink on it, has a ".." that may lead to the parent of the request's directory.
func (r *request) mayLeaveDirectory(path process.Path) (mayLeave bool, err error) {
	hasParentName := slices.Contains(strings.Split(path.Text, "/"), "..")
	if filepath.IsAbs(path.Text) {
		return hasParentName && (strings.HasPrefix(path.Text, "/proc/") || strings.HasPrefix(path.Text, "/dev/fd/")), nil
	}
	inodeNumber, isInMount := path.ReadStartInodeNumber(r.fs.Directory)
	start := r.fs.inodes.findDescendant(r.inode, inodeNumber)
	if !isInMount || start == nil {
		return hasParentName, nil
	}
	err = r.readTree(func(snapshot *tree.Snapshot) (err error) {
		mayLeave, err = r.reachesParent(snapshot, start.identity, path)
		return err
	})
	return mayLeave, err
}

// reachesParent walks path from start as the kernel does, and reports whether it passes the ".." of the request's directory.
func (r *request) reachesParent(snapshot *tree.Snapshot, start id.Identity, path process.Path) (bool, error) {
	directory, err := snapshot.Load(r, start)
	for names, symlinkCount := strings.Split(path.Text, "/"), 0; err == nil && len(names) > 0; {
		name := names[0]
		switch names = names[1:]; {
		case !directory.Exists(): // The kernel still leaves a removed directory.
			return name == ".." || slices.Contains(names, ".."), nil
		case name == "" || name == ".":
		case name == ".." && directory.Identity == r.inode.identity:
			return true, nil
		case name == "..":
			directory, err = snapshot.Load(r, directory.Root.ParentDirectory)
		default:
			child, err := snapshot.Lookup(r, directory, name)
			if err != nil || !child.Exists() {
				return false, err
			}
			if child.IsDirectory() {
				directory = child
				continue
			}
			target, _ := child.Root.Content.GetInline()
			if symlinkCount++; child.Root.Kind != version.KindSymlink || symlinkCount > maxSymlinkCount ||
				filepath.IsAbs(string(target)) || (len(names) == 0 && !path.FollowsSymlink) {
				return false, nil
			}
			names = append(strings.Split(string(target), "/"), names...)
		}
	}
	return false, err
}

// findDescendant returns the current directory with inodeNumber if the kernel has it at or below ancestor, or else nil.
func (t *inodeTable) findDescendant(ancestor *inode, inodeNumber uint64) *inode {
	t.mu.Lock()
	defer t.mu.Unlock()
	for level, depth := []*inode{ancestor}, 0; len(level) > 0 && depth < maxDepth; depth++ {
		if index := slices.IndexFunc(level, func(directory *inode) bool { return directory.identity.InodeNumber() == inodeNumber }); index >= 0 {
			return level[index]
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
	return nil
}

// hasParentAfterRenames reads the request's directory again, and reports whether the kernel has its parent or has renamed
// it during the request. A local rename changes the tree before the inode table, so it waits moveTimeout for a running one.
func (r *request) hasParentAfterRenames() bool {
	t := &r.fs.inodes
	current, err := r.readCurrentNode()
	ctx, cancel := context.WithTimeout(r, moveTimeout)
	defer cancel()
	if err != nil || !current.Exists() || !t.lockRenames(ctx) {
		return false
	}
	defer t.renameMu.Unlock()
	t.mu.Lock()
	wasRenamed := r.inode.renameTime.After(r.deadline.Add(-r.fs.Timeout))
	t.mu.Unlock()
	return wasRenamed || t.hasParent(r.inode, current.Root.ParentDirectory)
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
