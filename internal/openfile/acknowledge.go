package openfile

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/tree"
)

// The calls that publish unsaved writes, and whose writes each of them publishes.

const (
	// The search for a descriptor can block on the very close that asks, if that is part of an execve. Its limit
	// counts ticks, so that a pause of the peer does not use it up.
	descriptorCheckTicks        = 40
	descriptorCheckTickInterval = 50 * time.Millisecond
)

// Close is one close of a descriptor, duplicates and inherited ones included. lockOwnerID is the closing process's.
func (h *Handle) Close(ctx context.Context, caller Caller, lockOwnerID uint64) error {
	caller = h.resolveCaller(caller)
	return cmp.Or(h.closeDescriptor(ctx, caller, lockOwnerID), h.takeLostAppendsError(caller.ProcessID))
}

func (h *Handle) closeDescriptor(ctx context.Context, caller Caller, lockOwnerID uint64) error {
	f, t := h.file, h.file.table
	logErr := cmp.Or(h.saveWAL(ctx, lockOwnerID), h.prepareLocksForClose(ctx, caller, lockOwnerID))
	if !h.isWritable() && f.findLock(lockOwner{id: lockOwnerID}) == nil {
		return logErr
	}
	isMapper, hasSurvivingMapper := h.isClosedByMapper(caller), false
	if _, wasMapped := f.getMappedInodeNumber(); wasMapped && t.System.WasKilled(caller.ThreadID) {
		hasSurvivingMapper = f.findSurvivingMapper()
	} else if wasMapped {
		f.resolveMappedOrigin()
	}
	if isExclusive, unlock := f.group.editMu.lockOrShare(); !isExclusive {
		isBystander, failure := !isMapper && h.isBystander(caller.ProcessID, lockOwnerID) && !h.isEndOfKilledTask(caller), h.failure
		if unlock(); isBystander {
			return cmp.Or(failure, logErr)
		}
		f.group.editMu.Lock()
	}
	defer f.group.editMu.Unlock()
	if h.hadDescriptor = true; h.isEndOfKilledTask(caller) {
		defer h.listReplacedOutput(ctx)
	}
	lock := f.findLock(lockOwner{id: lockOwnerID})
	hasWritten := h.changes != nil && slices.Contains(h.changes.writerIDs, caller.ProcessID)
	isOpener := caller.ProcessID == h.opener.id
	acknowledged := h.findJointChanges(caller.ProcessID)
	if h.changes != nil && (hasWritten || (isOpener && len(h.changes.writerIDs) == 0)) {
		acknowledged = appendMissing(acknowledged, h.changes)
	}
	if mapped := f.findMappedChanges(); isMapper && mapped != nil {
		acknowledged = appendMissing(acknowledged, mapped)
	}
	if lock != nil {
		acknowledged = appendMissing(acknowledged, f.findWrittenChanges(caller.ProcessID)...)
	}
	isKilled := len(acknowledged) > 0 && t.System.WasKilled(caller.ThreadID) && (logErr != nil || !h.isWALFile(lock))
	if !isKilled && !hasWritten && slices.Contains(acknowledged, h.changes) && !h.changes.hasMappedWrites && h.isStillHeldByOpener() {
		return h.releaseAtClose(ctx, lock) // A shell closes the original of a redirection before the command writes.
	}
	t.mu.Lock()
	h.wasClosed = true
	t.mu.Unlock()

	if h.wasOpenerKilled = h.wasOpenerKilled || (isKilled && isOpener); isMapper && !isKilled && h.claimMappedChanges() == nil {
		acknowledged = deleteValue(acknowledged, f.findMappedChanges())
	}
	if hasWritten && !isKilled {
		acknowledged = f.addEarlierTruncations(acknowledged, caller.ProcessID)
	}
	var err error
	if pending := f.appends; pending != nil && (lock != nil || slices.Contains(pending.writerIDs, caller.ProcessID)) {
		err = f.acknowledgeAppends(ctx)
		if f.appends == pending && pending.timeoutErr != nil && isOpener && slices.Equal(pending.handles, []*Handle{h}) {
			err = f.failAppends(ctx, err, tree.Node{}) // The bytes are spooled before the failure is reported.
		}
	}
	for _, changes := range acknowledged {
		if isKilled {
			h.recordWriterDeath(ctx, changes, caller.ProcessID, lock != nil, hasSurvivingMapper)
		} else {
			changes.mayBePartial = caller.MayBeInterrupted
			err = cmp.Or(err, f.saveUnlessAbandoned(ctx, changes))
		}
	}
	if isOpener && h.changes != nil && h.changes.isAbandoned {
		err = cmp.Or(err, f.saveUnlessAbandoned(ctx, h.changes))
	} else if isOpener || hasWritten {
		if h.closeCreated(ctx, caller); h.isFailureUnlisted && h.changes == nil { // The release lists a file with writes.
			unsaved := unsavedContent{handle: h, author: author{h.opener, h.credentials}, reason: getReason(h.failure)}
			h.failure = f.keepContent(ctx, unsaved, h.failure)
		}
	}
	return cmp.Or(h.failure, logErr, err, h.releaseAtClose(ctx, lock))
}

// isBystander reports that a close by the process has nothing to save or release, like that of an inherited descriptor in
// an execve. It need not wait for another process's slow commit.
func (h *Handle) isBystander(processID uint32, lockOwnerID uint64) bool {
	f := h.file
	return processID != h.opener.id && f.findLock(lockOwner{id: lockOwnerID}) == nil && len(f.findWrittenChanges(processID)) == 0 &&
		len(h.findJointChanges(processID)) == 0 && (f.appends == nil || !slices.Contains(f.appends.writerIDs, processID))
}

func (h *Handle) releaseAtClose(ctx context.Context, lock *heldLock) error {
	if lock == nil {
		return nil
	}
	return h.file.endLock(ctx, lock)
}

// isStillHeldByOpener reports that the close was of a duplicate. If that is unknown, the release publishes.
func (h *Handle) isStillHeldByOpener() bool {
	f := h.file
	// /proc tells two handles of one file apart only by their flags.
	matches := func(other Intent, offset int64) bool {
		return other.Writes && other.Reads == h.intent.Reads && other.Appends == h.intent.Appends && offset == 0
	}
	f.table.mu.Lock()
	isAmbiguous := slices.ContainsFunc(f.group.files, func(file *File) bool {
		return file.hasHandleLocked(func(other *Handle) bool {
			return other != h && other.opener == h.opener && other.isKnownOpenLocked() && matches(other.intent, 0) && other.changes == nil
		})
	})
	inodeNumber := f.inodeNumber
	f.table.mu.Unlock()
	if isAmbiguous {
		return false
	}
	result := make(chan bool, 1)
	go func() { result <- f.table.System.HoldsDescriptor(h.opener.id, inodeNumber, matches) }()
	for range descriptorCheckTicks {
		select {
		case isHeld := <-result:
			return isHeld
		case <-time.After(descriptorCheckTickInterval):
		}
	}
	return true
}

// findWrittenChanges returns the sets that the process has written to, through any handle of the File.
func (f *File) findWrittenChanges(processID uint32) []*changeSet {
	return slices.DeleteFunc(slices.Clone(f.changeSets), func(changes *changeSet) bool { return !slices.Contains(changes.writerIDs, processID) })
}

// addEarlierTruncations returns sets, oldest first, with the truncations that the process has made through its other
// handles. A save without them would put the new bytes into the old content.
func (f *File) addEarlierTruncations(sets []*changeSet, processID uint32) []*changeSet {
	isNeeded := slices.ContainsFunc(sets, func(changes *changeSet) bool { return changes != nil && !changes.isWhole() })
	return slices.DeleteFunc(slices.Clone(f.changeSets), func(changes *changeSet) bool {
		isOwn := changes.author.id == processID && !changes.isAbandoned && changes.handle.failure == nil
		return !slices.Contains(sets, changes) && (!isNeeded || !isOwn || changes.truncatedSize == endOfFile)
	})
}

// findJointChanges returns the sets that the process acknowledges through the handle although it may not have written
// them: the connections of a database, which share a record lock, rely on each other's syncs.
func (h *Handle) findJointChanges(processID uint32) (joint []*changeSet) {
	if !h.isReadWrite() || len(h.file.changeSets) == 0 {
		return nil
	}
	t := h.file.table
	var lockedFiles []id.Identity
	t.mu.Lock()
	if caller := t.processes.byID[processID]; caller != nil {
		lockedFiles = getLockedFiles(caller.locks, h.file.GetIdentity())
	}
	t.mu.Unlock()
	for _, changes := range h.file.changeSets {
		if changes.isSharedThrough(lockedFiles) {
			joint = append(joint, changes)
		}
	}
	return joint
}

// hasOtherOwner reports whether a process other than processID can still acknowledge changes through a handle other than h.
func (h *Handle) hasOtherOwner(changes *changeSet, processID uint32) bool {
	return slices.ContainsFunc(h.file.getHandles(), func(other *Handle) bool {
		return other.opener.id != processID && other != h && !other.wasOpenerKilled && (other.changes == changes ||
			(changes.hasMappedWrites && other.mayBeLiveMapper()) || slices.Contains(other.findJointChanges(other.opener.id), changes))
	})
}

// recordWriterDeath keeps changes from being published, unless another process has written beside the dead one or continues
// after it. One that only wrote before it, as a shell prints a header, has left the rest to it, and its own children have
// only helped it. The next holder of a lock must not see the changes.
func (h *Handle) recordWriterDeath(ctx context.Context, changes *changeSet, processID uint32, heldLock, hasSurvivingMapper bool) {
	f, dead, isContinued := h.file, changes.liveWriters[processID], changes.hasMappedWrites && hasSurvivingMapper
	delete(changes.liveWriters, processID)
	f.table.mu.Lock()
	for _, live := range changes.liveWriters {
		isContinued = isContinued || (live.last > dead.first && (dead.writer == nil || !live.writer.isOrDescendsFrom(dead.writer)))
	}
	f.table.mu.Unlock()
	switch {
	case !heldLock && changes.hasLiveConnection(processID), changes.mayEndWithSQLiteCommit(ctx):
		_ = f.saveUnlessAbandoned(ctx, changes) // A failure is listed, and the other handles of the set report it.
	case isContinued, h.hasOtherOwner(changes, processID):
		f.abandonKilledMappings()
	case heldLock:
		f.abandonChanges(ctx, changes, namespace.ConflictKilled)
	default:
		if changes.isAbandoned, changes.liveWriters = true, nil; changes.handle.opener.id == processID {
			f.recordAbandonedGuards(changes) // Otherwise the opener may continue them.
		}
		f.updateView(tree.Node{}, f.isDiverged())
	}
}

func (f *File) saveUnlessAbandoned(ctx context.Context, changes *changeSet) error {
	switch {
	case !slices.Contains(f.changeSets, changes):
		return nil // The save of another set has failed this one, which its handles report.
	case changes.isAbandoned && !changes.handle.isDiscardingWrites():
		return errWriterKilled
	}
	return f.saveChanges(ctx, changes)
}

// acknowledgeAppends is saveAppends for a caller to whom ENOSPC means that the bytes will never be saved.
func (f *File) acknowledgeAppends(ctx context.Context) error {
	err := f.saveAppends(ctx)
	if f.appends == nil {
		return err
	} else if !isTransient(err) {
		return f.failAppends(ctx, err, tree.Node{})
	}
	if f.appends.timeoutErr = nil; errors.Is(ctx.Err(), context.DeadlineExceeded) {
		f.appends.timeoutErr = err
	}
	return err
}

// saveOwnWrites publishes the pending appends, the sets that processID has or may have written to, and the given ones.
func (f *File) saveOwnWrites(ctx context.Context, processID uint32, others ...*changeSet) error {
	err := f.acknowledgeAppends(ctx)
	others = append(others, f.claimMappedChanges(func(opener *process) bool { return opener.id == processID }))
	for _, changes := range f.addEarlierTruncations(append(f.findWrittenChanges(processID), others...), processID) {
		err = cmp.Or(err, f.saveUnlessAbandoned(ctx, changes))
	}
	return err
}

// Sync is fsync or msync. It publishes the writes through the handle, and the caller's through any other.
func (h *Handle) Sync(ctx context.Context, caller Caller) error {
	f := h.file
	caller = h.resolveCaller(caller)
	h.detectMapping(caller.ProcessID)
	f.resolveMappedOrigin()
	f.group.editMu.Lock()
	defer f.group.editMu.Unlock()
	synced := append(h.findJointChanges(h.opener.id), h.changes)
	if h.isReadWrite() {
		synced = append(synced, h.claimMappedChanges())
	}
	err := f.saveOwnWrites(ctx, caller.ProcessID, synced...)
	h.acknowledgeCreate(ctx)
	return cmp.Or(h.failure, err, f.group.commitEmptyLocked(ctx), h.takeLostAppendsError(caller.ProcessID))
}

// Release ends the handle, after its last close or munmap has returned. Its failures reach only the caller's log and the
// list of conflicts.
func (h *Handle) Release(ctx context.Context) error {
	t, editMu := h.file.table, &h.file.group.editMu
	h.file.resolveMappedOrigin()
	for _, lock := range h.findAssignedLocks() {
		_ = t.saveGuardedFiles(ctx, lock, byteRange{0, endOfFile}) // Each failure is logged and listed.
	}
	if h.isWritable() {
		editMu.Lock()
	} else if isExclusive, unlock := editMu.lockOrShare(); !isExclusive {
		// Releases that wait for a slow commit would use up the kernel's background requests, which reads need too.
		unlock()
		h.deleteRecord()
		go func() {
			editMu.Lock()
			defer editMu.Unlock()
			ctx, cancel := context.WithTimeout(t.lifetime, namespace.DefaultTimeout)
			defer cancel()
			if err := h.releaseLocked(ctx); err != nil {
				t.Logger.Warn("releasing a file failed", "path", h.getName().Path, "error", err)
			}
		}()
		return nil
	}
	defer editMu.Unlock()
	return h.releaseLocked(ctx)
}

func (h *Handle) releaseLocked(ctx context.Context) (err error) {
	f := h.file
	defer h.remove()
	if pending := f.appends; pending != nil && slices.Contains(pending.handles, h) {
		if err = pending.timeoutErr; err == nil {
			err = f.saveAppends(ctx)
		}
		if f.appends != nil && !f.hasHandle(func(other *Handle) bool { return other != h && slices.Contains(pending.handles, other) }) {
			err = f.failAppends(ctx, err, tree.Node{})
		}
	}
	if changes := h.changes; changes != nil && !changes.hasMappedWrites && !h.transferChanges() {
		err = cmp.Or(h.releaseChanges(ctx, changes), err)
	}
	err = cmp.Or(h.releaseMappedChanges(ctx), err)
	err = cmp.Or(err, h.releaseCreated(ctx))
	for _, lock := range h.findAssignedLocks() {
		if endErr := f.endLock(ctx, lock); errkind.Of(endErr) != errkind.LockLost {
			err = cmp.Or(err, endErr)
		}
	}
	return err
}

// releaseChanges saves, lists or drops a set that no other handle takes over.
func (h *Handle) releaseChanges(ctx context.Context, changes *changeSet) (err error) {
	switch f := h.file; {
	case changes.isAbandoned:
		f.abandonChanges(ctx, changes, namespace.ConflictKilled)
	case h.isDiscardingWrites(), !h.hadDescriptor && changes.isOnlyTruncation() && len(changes.writerIDs) == 0:
		f.dropChanges(changes)
	case h.failure != nil:
		_ = f.failChanges(ctx, changes, h.failure, tree.Node{}) // The handle has reported its failure.
	default:
		// What is left came through a mapping, or is a truncation whose last close was not recognized.
		if err = f.saveChanges(ctx, changes); slices.Contains(f.changeSets, changes) {
			f.dropChanges(changes) // They are superseded, or the file was removed meanwhile.
		}
	}
	return err
}

// transferChanges leaves the handle's set to another handle that takes part in it, and reports whether there is one.
func (h *Handle) transferChanges() bool {
	changes := h.changes
	for _, other := range h.file.getHandles() {
		isHeir := other.changes == nil && len(changes.sharedLocks) > 0 && !changes.isAbandoned && slices.Contains(other.findJointChanges(other.opener.id), changes)
		if other != h && (other.changes == changes || isHeir) {
			other.changes, changes.handle, h.changes = changes, other, nil
			return true
		}
	}
	return false
}

func (t *Table) listOpenFiles(identity id.Identity) []*File {
	t.mu.Lock()
	defer t.mu.Unlock()
	if group := t.groups[identity]; group != nil {
		return slices.DeleteFunc(slices.Clone(group.files), func(file *File) bool { return file.openState == nil })
	}
	return nil
}

// savePlacedFile publishes the writes to a file that writer is about to rename or link, if they are its own or those of
// an ancestor. Other workstations would otherwise see the new name with the old content. check tests that call first.
func (t *Table) savePlacedFile(ctx context.Context, writer *process, identity id.Identity, check func() error) error {
	isMapper := func(opener *process) bool {
		return opener.bases.owner.uid == writer.bases.owner.uid && writer.isOrDescendsFrom(opener)
	}
	for _, file := range t.listOpenFiles(identity) {
		if file.hasHandle(func(handle *Handle) bool { return handle.isReadWrite() && isMapper(handle.opener) }) {
			file.writeBackPages(0)
		}
	}
	t.mu.Lock()
	group := t.groups[identity]
	isUnsaved := group != nil && slices.ContainsFunc(group.files, func(file *File) bool { return file.openState != nil && file.state.HasUnsavedContent })
	hasLostWrites := group != nil && slices.ContainsFunc(group.files, func(file *File) bool { return file.hasLostWritesOfLocked(writer) })
	t.mu.Unlock()
	if hasLostWrites {
		return errWritesLost
	} else if !isUnsaved {
		return nil
	}
	if err := check(); err != nil {
		return err
	}
	group.editMu.Lock()
	defer group.editMu.Unlock()
	t.mu.Lock()
	own := map[*File][]*changeSet{}
	for _, file := range group.files {
		if file.openState != nil {
			own[file] = slices.DeleteFunc(slices.Clone(file.changeSets), func(changes *changeSet) bool {
				return changes.isAbandoned || changes.author.credentials.UID != writer.bases.owner.uid || !writer.isOrDescendsFrom(changes.author.process)
			})
		}
	}
	t.mu.Unlock()
	for file, sets := range own {
		if file.appends != nil && file.appends.author.credentials.UID != writer.bases.owner.uid {
			if err := file.settleAppends(ctx); err != nil { // A refusal of another user's appends does not fail this call.
				return err
			}
		}
		if err := file.saveOwnWrites(ctx, writer.id, append(sets, file.claimMappedChanges(isMapper))...); err != nil {
			return err
		}
	}
	return nil
}
