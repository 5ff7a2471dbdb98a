package openfile

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/filelock"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/keeper/journal"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/version"
)

// A lock guards more than its own file. Every change of a process that holds one is conditional on the lock's session,
// and so are those of its children, as in `flock FILE COMMAND`. Once the session is lost, they fail until the locked
// file is closed.

// lostLockReleaseTimeout is how long a fenced call waits for the release of a handle that may have been closed.
const lostLockReleaseTimeout = 100 * time.Millisecond

const maxExaminedProcesses = 4096

type lockOwner struct {
	id      uint64
	isFlock bool
}

// heldLock is the locks of one owner on one file. It changes under both editMu and Table.mu.
type heldLock struct {
	owner    lockOwner
	identity id.Identity
	// handle is the one that took the last lock. Its release ends them all.
	handle  *Handle
	locker  *process
	holders []*process // whose locks list this one
	session *filelock.Session

	locked, exclusive rangeSet
	// content is the version that the owner locked or saved last, and refreshed the exclusive ranges that it had then.
	// They need only editMu.
	content         version.Content
	contentSequence uint64
	refreshed       rangeSet
	// guardedFiles were written under the lock, in this order. isOfDescription reports that a close has shown the
	// locks to be those of an open file description. They need only Table.mu.
	guardedFiles    []*File
	isOfDescription bool
	// writtenSinceClose are the Files that a holder has written since its last close of the description, under Table.mu.
	writtenSinceClose []*File
	// releaserID is the holder's thread that unlocked or closed last, under Table.mu.
	releaserID uint32
	// examined has the processes that adoptInheritedLocks has checked. It exists once isOfDescription is set.
	examined map[*process]bool
	// isEnded reports that the file was unlocked or closed, and wasLost that the session was lost before.
	isEnded, wasLost bool
	isWALConnection  bool
	// hasSQLiteJournal is set, under Table.mu alone, from a write to the journal file until the end of its transaction.
	hasSQLiteJournal bool
	// hasFailedWALSave is set, under Table.mu alone, by failWALConnections.
	hasFailedWALSave atomic.Bool
	// hasLostWrites is set, under Table.mu alone, if an earlier process has ended with writes that the lock guards.
	hasLostWrites bool
	// isRecordCurrent is cleared, under editMu, by each call that locks, unlocks or saves the file.
	isRecordCurrent bool
	record          journal.Record
}

// guardsChildren is false for shared record locks, with which the holder's children share no unsaved writes or bases.
func (l *heldLock) guardsChildren() bool { return l.owner.isFlock || len(l.exclusive) > 0 }

// fencesChildren is false for SQLite's shared locks, which guard only a database that an editor keeps open for days.
func (l *heldLock) fencesChildren() bool { return l.guardsChildren() || !l.isOfSQLiteLocked() }

// mayBeOfConnectionLocked reports whether the lock may be a database connection's. That locks single ranges of a file with content.
func (l *heldLock) mayBeOfConnectionLocked() bool {
	locked := l.handle.file
	return !l.owner.isFlock && (l.isOfSQLiteLocked() || (!l.locked.contains(0, endOfFile) && locked.openState != nil && locked.state.Size > 0))
}

func (l *heldLock) isLost() bool { return l.wasLost || (!l.isEnded && l.session.IsLost()) }

// listLocksLocked returns the locks that guard the changes of p.
func (p *process) listLocksLocked() []*heldLock {
	return p.selectLocksLocked((*heldLock).guardsChildren)
}

// selectLocksLocked returns the locks of p, and those of its ancestors that match.
func (p *process) selectLocksLocked(matches func(*heldLock) bool) (locks []*heldLock) {
	for holder := p; holder != nil; holder = holder.parent {
		for _, lock := range holder.locks {
			if holder == p || matches(lock) {
				locks = appendMissing(locks, lock)
			}
		}
	}
	return locks
}

// adoptInheritedLocks makes p, or its oldest such ancestor, a holder of each lock whose description it has and whose holder
// has closed that. The holder may have exited, and then is nobody's ancestor. /proc does not identify a description, so
// a lock is skipped while its file has another handle with the same flags. The caller holds no mutex.
func (t *Table) adoptInheritedLocks(p *process) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, held := range slices.Clone(t.inheritedLocks) {
		handle := held.handle
		if slices.Contains(p.listLocksLocked(), held) || handle.isAmbiguousLocked() {
			continue
		}
		var heir *process
		var examined []*process
		inodeNumber := handle.file.inodeNumber
		matches := func(other Intent, _ int64) bool { return handle.matchesFlags(other) }
		for candidate := p; candidate != nil && candidate.id != 0 && !held.examined[candidate]; candidate = candidate.parent {
			t.mu.Unlock()
			if t.System.HoldsDescriptor(candidate.id, inodeNumber, matches) {
				heir = candidate
			}
			t.mu.Lock()
			examined = append(examined, candidate)
		}
		if handle.isAmbiguousLocked() {
			continue // The file was opened while Table.mu was unlocked.
		}
		if len(held.examined) >= maxExaminedProcesses {
			clear(held.examined)
		}
		for _, candidate := range examined {
			held.examined[candidate] = true
		}
		if heir != nil && !held.isEnded {
			held.addHolderLocked(heir)
		}
	}
}

// matchesFlags reports whether a descriptor with intent may refer to the description of h.
func (h *Handle) matchesFlags(intent Intent) bool {
	return intent.Reads == h.intent.Reads && intent.Appends == h.intent.Appends
}

// isAmbiguousLocked reports whether the descriptors of another handle of the same identity match the flags of h.
func (h *Handle) isAmbiguousLocked() bool {
	return slices.ContainsFunc(h.file.group.files, func(f *File) bool {
		return f.hasHandleLocked(func(other *Handle) bool { return other != h && h.matchesFlags(other.intent) })
	})
}

func (l *heldLock) addHolderLocked(holder *process) {
	if !slices.Contains(holder.locks, l) {
		holder.locks, l.holders = append(holder.locks, l), append(l.holders, holder)
		holder.logLocksLocked(l.identity)
		l.handle.file.table.recordWriterLocked(holder)
	}
}

// holdsLockOnAnyLocked reports whether p itself has locked one of files.
func (p *process) holdsLockOnAnyLocked(files []id.Identity) bool {
	return slices.ContainsFunc(p.locks, func(lock *heldLock) bool { return slices.Contains(files, lock.identity) })
}

// getLockedFiles returns the files of locks, other than excluded.
func getLockedFiles(locks []*heldLock, excluded id.Identity) (files []id.Identity) {
	for _, lock := range locks {
		if lock.identity != excluded {
			files = appendMissing(files, lock.identity)
		}
	}
	return files
}

// findGuards records a write of writer to the range affected, and returns the locks that guard it. Unless the range is in an
// exclusive one, it also returns the other files on which writer itself has the locks of a database connection.
func (h *Handle) findGuards(writer *process, affected byteRange) (guards []*heldLock, sharedLocks []id.Identity) {
	f := h.file
	f.table.mu.Lock()
	defer f.table.mu.Unlock()
	guards = writer.listLocksLocked()
	for _, lock := range guards {
		lock.recordGuardedWriteLocked(f, writer)
	}
	if slices.ContainsFunc(guards, func(lock *heldLock) bool {
		return lock.identity == f.GetIdentity() && lock.exclusive.contains(affected.start, affected.end)
	}) {
		return guards, nil
	}
	recordLocks := slices.DeleteFunc(slices.Clone(writer.locks), func(lock *heldLock) bool { return !lock.mayBeOfConnectionLocked() })
	return guards, getLockedFiles(recordLocks, f.GetIdentity())
}

// findLockSession returns the session on which a change of p is conditional, or nil. guards are the locks that were held
// while the change was written. It fails with filelock.ErrSessionLost if a lock is known to be lost.
func (t *Table) findLockSession(p *process, guards []*heldLock) (session *filelock.Session, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if slices.ContainsFunc(guards, (*heldLock).isLost) || p.hasOrphanedLockLocked() {
		return nil, filelock.ErrSessionLost
	}
	for _, lock := range p.selectLocksLocked((*heldLock).fencesChildren) {
		if lock.isLost() {
			return nil, filelock.ErrSessionLost
		}
		session = lock.session
	}
	return session, nil
}

// preferLostLock returns refusal, unless that is errkind.Stale and a lock of p has expired. The next holder's save is then a
// consequence, and reading the file again would not help.
func (t *Table) preferLostLock(ctx context.Context, p *process, refusal error) error {
	if errkind.Of(refusal) != errkind.Stale {
		return refusal
	}
	session, err := t.findLockSession(p, nil)
	if session != nil && session.RefreshCheck(ctx) == nil {
		_, err = session.GetCheck()
	}
	return cmp.Or(err, refusal)
}

// getFencedCredentials returns the credentials for a change that caller makes now.
func (t *Table) getFencedCredentials(caller Caller) (author, error) {
	p, credentials := t.findProcess(caller, true), *caller.Credentials
	t.waitForLostLocks(p)
	session, err := t.findLockSession(p, nil)
	credentials.LockSession = session
	return author{p, &credentials}, err
}

// GetFencedCredentials returns the credentials with which caller may change a directory.
func (t *Table) GetFencedCredentials(caller Caller) (*namespace.Credentials, error) {
	fenced, err := t.getFencedCredentials(caller)
	return fenced.credentials, err
}

// waitForLostLocks lets the releases arrive that end the lost locks of p. The caller holds no mutex.
func (t *Table) waitForLostLocks(p *process) {
	var handles []*Handle
	t.mu.Lock()
	t.endOrphanedLocksLocked(p)
	for _, lock := range p.selectLocksLocked((*heldLock).fencesChildren) {
		if lock.isLost() && !lock.handle.isKnownOpenLocked() {
			handles = append(handles, lock.handle)
		}
	}
	t.mu.Unlock()
	if len(handles) > 0 {
		waitForHandles(handles, lostLockReleaseTimeout)
	}
}

// hasOrphanedLockLocked reports whether p or an ancestor had a lock when an earlier run of the peer ended.
func (p *process) hasOrphanedLockLocked() bool {
	return p != nil && (len(p.orphanedLocks) > 0 || p.parent.hasOrphanedLockLocked())
}

// endOrphanedLocksLocked forgets the orphaned locks of p and its ancestors whose files they have closed. It releases
// Table.mu to read /proc, which would deadlock in a close that is part of an execve.
func (t *Table) endOrphanedLocksLocked(p *process) {
	for holder := p; holder != nil; holder = holder.parent {
		for _, identity := range slices.Clone(holder.orphanedLocks) {
			t.mu.Unlock()
			isOpen := t.System.HoldsOrphanedDescriptor(holder.id, identity.InodeNumber())
			if t.mu.Lock(); !isOpen {
				holder.orphanedLocks = deleteValue(holder.orphanedLocks, identity)
				holder.logLocksLocked(identity)
			}
		}
	}
}

// logLocksLocked records, for the next run of the peer, whether p has a lock on identity.
func (p *process) logLocksLocked(identity id.Identity) {
	isLocked := slices.Contains(p.orphanedLocks, identity) || p.holdsLockOnAnyLocked([]id.Identity{identity})
	p.bases.setMarker(getLockKey(identity), namespace.Base{Identity: identity}, isLocked)
}
