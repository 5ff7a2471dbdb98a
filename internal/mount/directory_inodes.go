package mount

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/process"
)

// replyDelay lets a caller run after its reply. Only then does the kernel apply that, and release the request's locks.
const replyDelay = 250 * time.Millisecond

// directoryState is what only the inode of a current directory has. inodeTable.mu guards it.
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
	sentPermissions sentPermissions
	listing         listingState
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

// attachSynthetic returns the node ID of the synthetic directory or link that entry names.
func (t *inodeTable) attachSynthetic(entry dentry, kind inodeKind, view pastView) uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	var attached *inode
	for _, known := range entry.parent.children[entry.name] {
		if known.kind == kind && known.view == view {
			attached = known
		}
	}
	if attached == nil {
		attached = t.addLocked(&inode{kind: kind, view: view})
	}
	t.attachLocked(entry, attached)
	return attached.nodeID
}

// attachCurrentDirectory returns the node ID of the directory with identity. If the kernel knows it by another name, it
// moves that entry, along with the working directories below it.
func (r *request) attachCurrentDirectory(entry dentry, identity id.Identity) uint64 {
	t, threadID := &r.fs.inodes, r.caller.Pid
	t.mu.Lock()
	defer t.mu.Unlock()
	directory := t.currentDirectories[identity]
	if r.fs.isMover(threadID) && directory != nil {
		delete(directory.moveAttempts, threadID) // It repeats its walk as often as that takes.
	}
	if directory == nil || (r.isLastAttempt && directory.isMovingLocked(entry)) || !directory.tryMoveLocked(entry, threadID, r.systemCall) {
		if directory != nil && r.systemCall != "" {
			r.fs.failedMoves.Set(threadID, failedMove{r.systemCall, time.Now()})
		}
		directory = t.addLocked(&inode{kind: currentDirectory, identity: identity})
		t.currentDirectories[identity] = directory
	}
	directory.deferredErrors = nil
	if previous := directory.getDentryLocked(); previous.parent != nil && previous != entry {
		previous.unlink(directory)
	}
	t.attachLocked(entry, directory)
	return directory.nodeID
}

// waitUntilMovable waits for a running rename between directories if the lookup moves the directory with identity to
// another parent. The kernel refuses that move during such a rename.
func (r *request) waitUntilMovable(identity id.Identity) {
	t := &r.fs.inodes
	t.mu.Lock()
	known := t.currentDirectories[identity]
	isMoving := known != nil && known.isMovingLocked(dentry{parent: r.inode})
	t.mu.Unlock()
	if !isMoving {
		return
	}
	r.recordStaleAnswer() // The kernel itself answers ESTALE if it cannot move the entry.
	r.systemCall = process.ReadSystemCall(r.caller.Pid)
	failed, _ := r.fs.failedMoves.GetIfPresent(r.caller.Pid)
	r.isLastAttempt = failed.systemCall == r.systemCall && time.Since(failed.time) < threadLifetime
	if !r.isLastAttempt && process.ReadPathCall(r.caller.Pid, r.systemCall).IsRename {
		r.fs.renameMoves.Set(r.caller.Pid, known)
		r.fs.kernel.InodeNotify(r.inode.nodeID, -1, 0) // The next walk then reaches finishRenameMove.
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
func (i *inode) isMovingLocked(entry dentry) bool {
	return i.getDentryLocked().parent != entry.parent || i.moveAttempts != nil
}

// tryMoveLocked reports whether the kernel can give the directory the name entry. A move to another parent fails with
// ELOOP if the kernel believes that parent to be below the directory. It fails with ESTALE if the lookup is part of a
// rename between directories, which shows when the thread comes back.
func (i *inode) tryMoveLocked(entry dentry, threadID uint32, systemCall string) bool {
	if !i.isMovingLocked(entry) {
		return true
	}
	attempt, hasTried := i.moveAttempts[threadID]
	if hasTried && cmp.Or(attempt.systemCall, systemCall) == systemCall && i.getDentryLocked().parent == entry.parent {
		i.moveAttempts[threadID] = moveAttempt{systemCall, attempt.remainingCount - 1}
		return attempt.remainingCount > 0
	}
	for ancestor, depth := entry.parent, 0; ancestor != nil && depth < maxDepth; ancestor, depth = ancestor.getDentryLocked().parent, depth+1 {
		if ancestor == i {
			return false
		}
	}
	// If the name had another inode, this reply only makes the kernel drop that entry and ask again.
	if i.getDentryLocked().parent != entry.parent {
		i.moveAttempts = map[uint32]moveAttempt{}
	}
	i.moveAttempts[threadID] = moveAttempt{systemCall, min(len(deleteValue(slices.Clone(entry.parent.children[entry.name]), i)), 1)}
	return true
}

// hasPendingMove returns the thread's system call, and whether that has tried a move of directory that is not confirmed.
func (t *inodeTable) hasPendingMove(directory *inode, threadID uint32) (systemCall string, isPending bool) {
	t.mu.Lock()
	attempt, hasTried := directory.moveAttempts[threadID]
	t.mu.Unlock()
	return attempt.systemCall, hasTried && process.ReadSystemCall(threadID) == attempt.systemCall
}

// confirmMove notes a GETATTR of the request's directory, which proves its move if the caller came through the new name.
// A later call, or the other path of a call, can come through a working directory or descriptor instead.
func (r *request) confirmMove() {
	t, threadID := &r.fs.inodes, r.caller.Pid
	systemCall, isPending := t.hasPendingMove(r.inode, threadID)
	if !isPending || len(process.ReadPathCall(threadID, systemCall).Paths) > 1 {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if _, hasTried := r.inode.moveAttempts[threadID]; hasTried && t.currentDirectories[r.inode.identity] == r.inode {
		r.inode.moveAttempts = nil
	}
}

// deferLookupError returns the node ID of the directory that the kernel knows as entry, or zero. The kernel detaches an
// entry whose lookup fails, which breaks getcwd and unmounts everything below it. So the lookup succeeds with no
// timeouts, and the GETATTR that follows returns err. The thread's call must be one that sends that GETATTR.
func (t *inodeTable) deferLookupError(entry dentry, threadID uint32, err error) uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	known := entry.parent.children[entry.name]
	if len(known) == 0 || known[len(known)-1].kind != currentDirectory {
		return 0
	}
	directory := known[len(known)-1]
	if directory.deferredErrors == nil {
		directory.deferredErrors = make(map[uint32]error)
	}
	directory.deferredErrors[threadID] = err
	t.attachLocked(entry, directory)
	return directory.nodeID
}

// finishLookup notes the thread's GETATTR of directory. It returns the deferred error of the thread's lookup, and whether
// other threads' errors are waiting for a GETATTR.
func (t *inodeTable) finishLookup(directory *inode, threadID uint32) (hasDeferredErrors bool, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	err = directory.deferredErrors[threadID]
	delete(directory.deferredErrors, threadID)
	return len(directory.deferredErrors) > 0, err
}
