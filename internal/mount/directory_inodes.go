package mount

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/mount/nodes"
	"github.com/pumalo/pumalo/internal/mount/treefs"
	"github.com/pumalo/pumalo/internal/process"
)

// replyDelay lets a caller run after its reply. Only then does the kernel apply that, and release the request's locks.
const replyDelay = 250 * time.Millisecond

// directoryState is what only the inode of a current directory has. The lock of inodeTable guards it.
type directoryState struct {
	// moveAttempts is indexed by thread ID. It is not nil until confirmMove has proved that the kernel has moved the
	// directory to its recorded parent.
	moveAttempts map[uint32]moveAttempt
	// renameTime is when a RENAME last moved the directory.
	renameTime time.Time
	// move is the running or failed attempt of followMove.
	move *directoryMove
	// deferredErrors has the error of each thread's LOOKUP of the directory, which its GETATTR returns.
	deferredErrors map[uint32]error
	// attributeTimer drops the kernel's attributes when their lease ends.
	attributeTimer  atomic.Pointer[time.Timer]
	sentPermissions atomic.Pointer[sentPermissions]
}

// moveAttempt is a system call whose lookup has asked the kernel to move a directory to another parent.
type moveAttempt struct {
	systemCall string
	// remainingCount is the number of replies that the kernel may still need before it tries the move.
	remainingCount int
}

// failedMove is a system call in which the kernel has refused to move a directory, and which it will not repeat again.
type failedMove struct {
	systemCall string
	time       time.Time
}

// attachCurrentDirectory returns the node ID of the directory with identity. If the kernel knows it by another name, it
// moves that entry, along with the working directories below it.
func (r *request) attachCurrentDirectory(entry dentry, identity id.Identity) uint64 {
	t, threadID := &r.fs.inodes, r.Caller.Pid
	t.Lock()
	defer t.Unlock()
	directory := t.currentDirectories[identity]
	if r.fs.isMover(threadID) && directory != nil {
		delete(directory.State.moveAttempts, threadID) // It repeats its walk as often as that takes.
	}
	if directory == nil || (r.isLastAttempt && isMovingLocked(directory, entry)) || !tryMoveLocked(directory, entry, threadID, r.systemCall) {
		if directory != nil && r.systemCall != "" {
			r.fs.failedMoves.Set(threadID, failedMove{r.systemCall, time.Now()})
		}
		directory = t.AddLocked(&inode{Kind: nodes.CurrentDirectory, Identity: identity})
		t.currentDirectories[identity] = directory
	}
	directory.State.deferredErrors = nil
	if previous := directory.GetEntryLocked(); previous.Parent != nil && previous != entry {
		previous.UnlinkLocked(directory)
	}
	t.AttachLocked(entry, directory)
	return directory.ID
}

// waitUntilMovable waits for a running rename between directories if the lookup moves the directory with identity to
// another parent. The kernel refuses that move during such a rename.
func (r *request) waitUntilMovable(identity id.Identity) {
	t := &r.fs.inodes
	t.Lock()
	known := t.currentDirectories[identity]
	isMoving := known != nil && isMovingLocked(known, dentry{Parent: r.Inode})
	t.Unlock()
	if !isMoving {
		return
	}
	r.recordStaleAnswer() // The kernel itself answers ESTALE if it cannot move the entry.
	r.systemCall = process.ReadSystemCall(r.Caller.Pid)
	failed, _ := r.fs.failedMoves.GetIfPresent(r.Caller.Pid)
	r.isLastAttempt = failed.systemCall == r.systemCall && time.Since(failed.time) < treefs.ThreadLifetime
	if !r.isLastAttempt && process.ReadPathCall(r.Caller.Pid, r.systemCall).IsRename {
		r.fs.renameMoves.Set(r.Caller.Pid, known)
		r.fs.Kernel.InodeNotify(r.Inode.ID, -1, 0) // The next walk then reaches finishRenameMove.
	}
	if !t.lockRenames(r) {
		return
	}
	unlockTime := t.lastRenameTime.Add(replyDelay)
	t.renameMu.Unlock()
	goroutine.Sleep(r, time.Until(unlockTime))
}

// lockRenames locks renameMu, or returns false if ctx ends first.
func (t *inodeTable) lockRenames(ctx context.Context) bool {
	for !t.renameMu.TryLock() {
		if !goroutine.Sleep(ctx, expiryPollInterval) {
			return false
		}
	}
	return true
}

// isMovingLocked reports whether the kernel may know the directory under another parent than that of entry.
func isMovingLocked(i *inode, entry dentry) bool {
	return i.GetEntryLocked().Parent != entry.Parent || i.State.moveAttempts != nil
}

// tryMoveLocked reports whether the kernel can give the directory the name entry. A move to another parent fails with
// ELOOP if the kernel believes that parent to be below the directory. It fails with ESTALE if the lookup is part of a
// rename between directories, which shows when the thread comes back.
func tryMoveLocked(i *inode, entry dentry, threadID uint32, systemCall string) bool {
	if !isMovingLocked(i, entry) {
		return true
	}
	attempt, hasTried := i.State.moveAttempts[threadID]
	if hasTried && cmp.Or(attempt.systemCall, systemCall) == systemCall && i.GetEntryLocked().Parent == entry.Parent {
		i.State.moveAttempts[threadID] = moveAttempt{systemCall, attempt.remainingCount - 1}
		return attempt.remainingCount > 0
	}
	for ancestor, depth := entry.Parent, 0; ancestor != nil && depth < nodes.MaxDepth; ancestor, depth = ancestor.GetEntryLocked().Parent, depth+1 {
		if ancestor == i {
			return false
		}
	}
	// If the name had another inode, this reply only makes the kernel drop that entry and ask again.
	if i.GetEntryLocked().Parent != entry.Parent {
		i.State.moveAttempts = map[uint32]moveAttempt{}
	}
	remainingCount := 0
	if slices.ContainsFunc(entry.GetInodesLocked(), func(known *inode) bool { return known != i }) {
		remainingCount = 1
	}
	i.State.moveAttempts[threadID] = moveAttempt{systemCall, remainingCount}
	return true
}

// hasPendingMove returns the thread's system call, and whether that has tried a move of directory that is not confirmed.
func (t *inodeTable) hasPendingMove(directory *inode, threadID uint32) (systemCall string, isPending bool) {
	t.Lock()
	attempt, hasTried := directory.State.moveAttempts[threadID]
	t.Unlock()
	return attempt.systemCall, hasTried && process.ReadSystemCall(threadID) == attempt.systemCall
}

// confirmMove notes a GETATTR of the request's directory, which proves its move if the caller came through the new name.
// A later call, or the other path of a call, can come through a working directory or descriptor instead.
func (r *request) confirmMove() {
	t, threadID := &r.fs.inodes, r.Caller.Pid
	systemCall, isPending := t.hasPendingMove(r.Inode, threadID)
	if !isPending || len(process.ReadPathCall(threadID, systemCall).Paths) > 1 {
		return
	}
	t.Lock()
	defer t.Unlock()
	if _, hasTried := r.Inode.State.moveAttempts[threadID]; hasTried && t.currentDirectories[r.Inode.Identity] == r.Inode {
		r.Inode.State.moveAttempts = nil
	}
}

// deferLookupError returns the node ID of the directory that the kernel knows as entry, or zero. The kernel detaches an
// entry whose lookup fails, which breaks getcwd and unmounts everything below it. So the lookup succeeds with no
// timeouts, and the GETATTR that follows returns err. The thread's call must be one that sends that GETATTR.
func (t *inodeTable) deferLookupError(entry dentry, threadID uint32, err error) uint64 {
	t.Lock()
	defer t.Unlock()
	known := entry.GetInodesLocked()
	if len(known) == 0 || known[len(known)-1].Kind != nodes.CurrentDirectory {
		return 0
	}
	directory := known[len(known)-1]
	if directory.State.deferredErrors == nil {
		directory.State.deferredErrors = make(map[uint32]error)
	}
	directory.State.deferredErrors[threadID] = err
	t.AttachLocked(entry, directory)
	return directory.ID
}

// finishLookup notes the thread's GETATTR of directory. It returns the deferred error of the thread's lookup, and whether
// other threads' errors are waiting for a GETATTR.
func (t *inodeTable) finishLookup(directory *inode, threadID uint32) (hasDeferredErrors bool, err error) {
	t.Lock()
	defer t.Unlock()
	err = directory.State.deferredErrors[threadID]
	delete(directory.State.deferredErrors, threadID)
	return len(directory.State.deferredErrors) > 0, err
}
