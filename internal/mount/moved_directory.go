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
	"github.com/pumalo/pumalo/internal/mount/nodes"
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
	if fs.inodes.hasParent(r.Inode, parent) {
		return true, nil
	}
	if fs.isMover(r.Caller.Pid) || fs.changes.findDetached(r.Caller.Pid) != nil {
		return false, nil
	}
	r.waitForMove(r.Inode, parent)
	if fs.inodes.hasParent(r.Inode, parent) {
		return true, nil
	}
	for _, path := range process.ReadPathCall(r.Caller.Pid, process.ReadSystemCall(r.Caller.Pid)).Paths {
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
	fs, threadID := r.fs, r.Caller.Pid
	moved, _ := fs.renameMoves.GetIfPresent(threadID)
	if moved == nil || fs.inodes.GetEntry(moved).Parent != r.Inode {
		return
	}
	fs.renameMoves.Invalidate(threadID)
	if systemCall, isPending := fs.inodes.hasPendingMove(moved, threadID); isPending {
		r.waitForMove(moved, r.Inode.Identity)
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
	start := r.fs.inodes.findDescendant(r.Inode, inodeNumber)
	if !isInMount || start == nil {
		return hasParentName, nil
	}
	err = r.ReadTree(func(snapshot *tree.Snapshot) (err error) {
		mayLeave, err = r.reachesParent(snapshot, start.Identity, path)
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
		case name == ".." && directory.Identity == r.Inode.Identity:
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
	t.Lock()
	defer t.Unlock()
	for level, depth := []*inode{ancestor}, 0; len(level) > 0 && depth < nodes.MaxDepth; depth++ {
		if index := slices.IndexFunc(level, func(directory *inode) bool { return directory.Identity.InodeNumber() == inodeNumber }); index >= 0 {
			return level[index]
		}
		var nextLevel []*inode
		for _, directory := range level {
			for _, child := range directory.IterateChildrenLocked() {
				if child.Kind == nodes.CurrentDirectory {
					nextLevel = append(nextLevel, child)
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
	t.Lock()
	wasRenamed := r.Inode.State.renameTime.After(r.GetStartTime())
	t.Unlock()
	return wasRenamed || t.hasParent(r.Inode, current.Root.ParentDirectory)
}

func (t *inodeTable) hasParent(directory *inode, parent id.Identity) bool {
	t.Lock()
	defer t.Unlock()
	known := directory.GetEntryLocked().Parent
	return known == nil || (known.Identity == parent && directory.State.moveAttempts == nil)
}

// startMove returns the attempt to move directory below parent, or nil if lookups return another inode for it.
func (fs *fileSystem) startMove(directory *inode, parent id.Identity) *directoryMove {
	t := &fs.inodes
	t.Lock()
	defer t.Unlock()
	if t.currentDirectories[directory.Identity] != directory {
		return nil
	}
	if move := directory.State.move; move != nil && move.parent == parent && time.Since(move.deadline) < moveRetryInterval {
		return move
	}
	move := &directoryMove{parent, time.Now().Add(moveTimeout), make(chan struct{})}
	directory.State.move = move
	go func() {
		defer close(move.done)
		ctx, cancel := context.WithDeadline(fs.Lifetime, move.deadline)
		defer cancel()
		if err := fs.lookUpMovedDirectory(ctx, directory.Identity); err != nil {
			fs.Logger.Debug("following a moved directory failed", "error", err)
		} else if t.hasParent(directory, parent) {
			t.Lock()
			defer t.Unlock()
			directory.State.move = nil
		}
	}()
	return move
}

func (fs *fileSystem) lookUpMovedDirectory(ctx context.Context, identity id.Identity) error {
	snapshot, err := fs.Tree.Pin(ctx)
	if err != nil {
		return err
	}
	path, err := snapshot.FindPath(ctx, identity)
	if err != nil {
		return err
	}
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
