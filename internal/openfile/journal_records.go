package openfile

import (
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/keeper/journal"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/sliceutil"
	"github.com/pumalo/pumalo/internal/tree"
)

// With a keeper, each File, Handle and heldLock has a record in the journal, from which the next process restores it
// (resume.go). The records of a group are saved whenever its editMu is unlocked, and so before the reply to each call that has
// changed them. They say whether a File has unsaved writes; only a reload hands those over (handover.go).
// The functions that take a journal.Codec need Table.mu.

// lossKind is what the end of this process would cost an open File. The numbers are part of the format.
type lossKind uint8

const (
	lossNone lossKind = iota
	// lossOfLogAppends leaves a gap in a log, which stays writable.
	lossOfLogAppends
	// lossOfView ends the File's handles, and lossOfWrites is listed as a conflict too.
	lossOfView
	lossOfWrites
)

// maxUncheckedLockCount is the number of owners on one file up to which each of their records is saved every time. Beyond it,
// one that only the use of another file has changed waits for a hand-over.
const maxUncheckedLockCount = 16

// The counter of a File's record is cacheCurrent, from its last release until its next change. That of a Handle has these bits.
const (
	counterHasLostVersion = 1 << iota
	counterIsDiscarding
)

// journalState is the part of an open File's record that only the next process uses. It needs Table.mu.
type journalState struct {
	loss lossKind
	// writerHandleID has made the unsaved writes. guards are the locks whose end would publish them, and mainThreadGuards
	// those whose end would unless their process moves its tasks between threads.
	writerHandleID           uint64
	guards, mainThreadGuards []*heldLock
	// hasMoved reports that the content has changed since the first open, so that the kernel's pages may be awaiting an invalidation.
	hasMoved bool
	// appenders have pending appends. lostAppenders have lost appends to a log, and have had no error yet.
	appenders, lostAppenders []appender
}

// appender is a process that has appended through a handle. A handleID of zero stands for any handle.
type appender struct {
	handleID  uint64
	processID uint32
}

// codeRecord takes the identity of the File, which is zero when it decodes.
func (f *File) codeRecord(c *journal.Codec, identity *id.Identity) {
	journal.CodeIntegers(c, &f.ID, &f.sequence, &f.contentSequence, &f.inodeNumber)
	c.CodeArray(identity[:])
	c.CodePointer(&f.pointer)
	journal.CodeIntegers(c, &f.kernelOwner.uid, &f.kernelOwner.gid, &f.kernelSetIDBits)
	hasOpenState := f.openState != nil
	if c.CodeFlags(&hasOpenState); !hasOpenState {
		return
	}
	if c.IsDecoding() {
		f.openState = new(openState)
	}
	saved := &f.journalState
	c.CodeFlags(&saved.hasMoved, &f.hasLostWrites, &f.isIsolated, &f.wasMapped, &f.state.IsUnlinked, &f.growth.wasExtended)
	journal.CodeIntegers(c, &f.state.RemovalIndex)
	journal.CodeIntegers(c, &saved.loss)
	journal.CodeIntegers(c, &saved.writerHandleID)
	codeLockReferences(c, &saved.guards)
	codeLockReferences(c, &saved.mainThreadGuards)
	for _, appenders := range []*[]appender{&saved.appenders, &saved.lostAppenders} {
		journal.CodeSlice(c, appenders, func(coded *appender) {
			journal.CodeIntegers(c, &coded.handleID)
			journal.CodeIntegers(c, &coded.processID)
		})
	}
}

func (f *File) saveRecordLocked() {
	if state := f.table.Journal; state != nil {
		identity := f.GetIdentity()
		state.Save(&f.record, journal.KindFile, 0, func(c *journal.Codec) { f.codeRecord(c, &identity) })
	}
}

// updateLossLocked needs editMu too.
func (f *File) updateLossLocked() {
	saved := &f.journalState
	saved.loss, saved.writerHandleID, saved.guards, saved.mainThreadGuards, saved.appenders = lossNone, 0, nil, nil, nil
	if f.editor != nil || f.hasLostWrites {
		saved.loss = lossOfView
	}
	if pending := f.appends; pending != nil {
		saved.loss, saved.writerHandleID, saved.appenders = lossOfWrites, pending.handles[0].id, slices.Clone(pending.appenders)
		saved.guards = slices.DeleteFunc(slices.Clone(pending.guards), func(guard *heldLock) bool { return !slices.Contains(guard.guardedFiles, f) })
		if f.editor == nil && !slices.ContainsFunc(pending.handles, func(handle *Handle) bool { return !handle.writesLog() }) {
			saved.loss = lossOfLogAppends
		}
	}
	for _, changes := range f.changeSets {
		saved.loss, saved.writerHandleID = lossOfWrites, changes.handle.id
		for _, guard := range changes.guards {
			switch {
			case guard.isWALConnection && changes.isWALFile, guard.identity == f.GetIdentity():
				saved.guards = appendMissing(saved.guards, guard)
			case guard.isWALConnection || !slices.Contains(guard.guardedFiles, f) || guard.isOfSQLiteLocked():
			case changes.hasMappedWrites || slices.ContainsFunc(changes.mainThreadWrites, func(write mainThreadWrite) bool { return write.lock == guard }):
				saved.mainThreadGuards = appendMissing(saved.mainThreadGuards, guard)
			}
		}
	}
	if d := f.group.deferred; d != nil {
		saved.loss, saved.writerHandleID = lossOfWrites, d.handle.id
	}
}

func (h *Handle) writesLog() bool {
	return h.isLog || (h.intent.Appends && h.rule == namespace.RuleLog)
}

// saveRecords saves those that editMu guards. The caller holds that.
func (t *Table) saveRecords(g *fileGroup) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.saveRecordsLocked(g)
}

func (t *Table) saveRecordsLocked(g *fileGroup) {
	for _, held := range g.locks {
		if !held.isRecordCurrent || len(g.locks) <= maxUncheckedLockCount {
			t.Journal.Save(&held.record, journal.KindHeldLock, 0, func(c *journal.Codec) { t.codeLock(c, held, held.newReferences()) })
			held.isRecordCurrent = true
		}
	}
	for _, f := range g.files {
		if f.openState == nil {
			continue
		}
		for _, handle := range f.handles {
			if handle.isWritable() || handle.usesLocks {
				handle.saveChangedRecordLocked()
			}
		}
		f.updateLossLocked() // last, because a File that seems to be saved needs the new bases of its handles
		f.saveRecordLocked()
	}
}

// Register records that the reply to the request with requestID gives the kernel the handle as handleID.
func (h *Handle) Register(handleID, requestID uint64) {
	t := h.file.table
	if t.Journal == nil {
		return
	}
	if h.isWritable() {
		h.file.group.editMu.Lock()
		defer h.file.group.editMu.Unlock()
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if h.id, h.requestID = handleID, requestID; !h.isWritable() {
		h.saveRecordLocked()
	}
	if h.reload != nil {
		h.saveReloadLocked()
	}
}

// saveReloadLocked follows each change of Handle.reload. With fewer ranges the next process only refuses a save sooner.
func (h *Handle) saveReloadLocked() {
	const maxSavedRangeCount = 64
	state := h.file.table.Journal
	if state == nil || h.reload == nil || h.id == 0 {
		state.Delete(&h.reloadRecord)
		return
	}
	saved := *h.reload
	saved.read = saved.read[:min(len(saved.read), maxSavedRangeCount)]
	state.Save(&h.reloadRecord, journal.KindReadRanges, 0, func(c *journal.Codec) { saved.codeRecord(c, &h.id) })
}

func (r *reload) codeRecord(c *journal.Codec, handleID *uint64) {
	journal.CodeIntegers(c, handleID)
	codeNodeReference(c, &r.node)
	c.CodeFlags(&r.isLocked, &r.isExtension)
	codeRanges(c, &r.read)
}

// deleteRecord precedes the reply to a release that goes on in the background.
func (h *Handle) deleteRecord() {
	h.file.table.mu.Lock()
	defer h.file.table.mu.Unlock()
	h.id = 0
	h.file.table.Journal.Delete(&h.record)
}

func (h *Handle) getCounterLocked() (counter uint64) {
	if h.hasLostVersion {
		counter |= counterHasLostVersion
	}
	if h.isDiscarding {
		counter |= counterIsDiscarding
	}
	return counter
}

func (h *Handle) saveCounterLocked() {
	h.file.table.Journal.SetCounter(&h.record, h.getCounterLocked())
}

// handleSummary has the fields of a Handle's record that can change. A file may have a thousand handles that wait for its lock.
type handleSummary struct {
	id                 uint64
	base, sharedBase   namespace.Base
	ownVersion         id.Version
	logOffset, copyEnd int64
	flags              [14]bool
	taskID, writerID   uint32
}

// saveChangedRecordLocked needs editMu too.
func (h *Handle) saveChangedRecordLocked() {
	summary := handleSummary{id: h.id, base: h.base, sharedBase: h.sharedBase, ownVersion: h.ownVersion.Pointer.Version, logOffset: h.logOffset, copyEnd: h.copyEnd,
		flags: [...]bool{h.isLog, h.wasClosed, h.hasWritten, h.isAppending, h.isMapped, h.isUnchecked, h.hadDescriptor, h.wasOpenerKilled,
			h.hasTruncatedToZero, h.hasAppended, h.isFailureUnlisted, h.failure != nil, h.ownVersion.Exists(), h.opener.hasAncestors}}
	if output := h.replacedOutput; output != nil {
		summary.taskID, summary.writerID = output.taskID, output.lastWriterID
	}
	if h.savedSummary == nil {
		h.savedSummary = new(handleSummary)
	}
	if *h.savedSummary != summary {
		*h.savedSummary = summary
		h.saveRecordLocked()
	}
}

// saveRecordLocked needs editMu too, if the handle is writable or uses locks.
func (h *Handle) saveRecordLocked() {
	if t, fileID := h.file.table, h.file.ID; h.id != 0 {
		t.Journal.Save(&h.record, journal.KindFileHandle, h.getCounterLocked(), func(c *journal.Codec) { t.codeHandle(c, h, &fileID) })
	}
}

// codeHandle decodes the nodes without their roots. A field that can change belongs in handleSummary too.
func (t *Table) codeHandle(c *journal.Codec, h *Handle, fileID *uint64) {
	intent := &h.intent
	journal.CodeIntegers(c, &h.id, &h.requestID, fileID)
	c.CodeFlags(&intent.Reads, &intent.Writes, &intent.Truncates, &intent.Appends, &intent.Executes, &intent.IsNew, &intent.IsExclusive,
		&intent.RefusesSymlinks, &h.usesLocks)
	journal.CodeIntegers(c, &h.Caching)
	journal.CodeIntegers(c, &h.rule)
	t.codeProcess(c, &h.opener, h.isWritable() || h.usesLocks)
	codeCredentials(c, &h.credentials)
	c.CodeArray(h.directory[:])
	c.CodeStrings(&h.openPath)
	journal.CodeIntegers(c, &h.openIndex)
	c.CodeTimes(&h.openTime)
	if !h.isWritable() && !h.usesLocks {
		return
	}
	hasOutput, known := h.replacedOutput != nil, &h.initialBase
	c.CodeFlags(&h.isLog, &h.wasClosed, &h.hasWritten, &h.isAppending, &h.isMapped, &h.isUnchecked, &h.hadDescriptor, &h.wasOpenerKilled,
		&h.hasTruncatedToZero, &h.hasAppended, &h.isFailureUnlisted, &hasOutput,
		&known.isUnconfirmed, &known.isUnread, &known.isAssumed, &known.isInherited, &known.mayBeOwnDirectory)
	codeBases(c, &known.Base, &h.base, &h.sharedBase)
	codeNodeReference(c, &h.ownVersion)
	journal.CodeIntegers(c, &h.logOffset, &h.copyEnd)
	codeLockReferences(c, &h.logGuards)
	codeError(c, &h.failure)
	if hasOutput {
		if c.IsDecoding() {
			h.replacedOutput = &replacedOutput{displacedVersion: new(displacedVersion)}
		}
		codeNodeReference(c, &h.replacedOutput.node)
		journal.CodeIntegers(c, &h.replacedOutput.index)
		journal.CodeIntegers(c, &h.replacedOutput.taskID, &h.replacedOutput.lastWriterID)
	}
}

// lockReferences are the fields of a heldLock's record that name other objects.
type lockReferences struct {
	handleID                          uint64
	guardedFileIDs, writtenSinceClose []uint64
	session                           string
}

func (l *heldLock) newReferences() *lockReferences {
	getID := func(f *File) uint64 { return f.ID }
	references := &lockReferences{handleID: l.handle.id, guardedFileIDs: sliceutil.Map(l.guardedFiles, getID), writtenSinceClose: sliceutil.Map(l.writtenSinceClose, getID)}
	if l.session != nil {
		references.session, _ = l.session.GetReference()
	}
	return references
}

func (t *Table) codeLock(c *journal.Codec, l *heldLock, references *lockReferences) {
	c.CodeArray(l.identity[:])
	journal.CodeIntegers(c, &l.owner.id, &references.handleID, &l.contentSequence)
	hasFailedWALSave := l.hasFailedWALSave.Load()
	c.CodeFlags(&l.owner.isFlock, &l.isOfDescription, &l.wasLost, &l.isWALConnection, &l.hasSQLiteJournal, &l.hasLostWrites, &hasFailedWALSave)
	if c.IsDecoding() {
		l.hasFailedWALSave.Store(hasFailedWALSave)
	}
	c.CodeStrings(&references.session)
	t.codeProcess(c, &l.locker, true)
	journal.CodeSlice(c, &l.holders, func(holder **process) { t.codeProcess(c, holder, true) })
	codeRanges(c, &l.locked, &l.exclusive, &l.refreshed)
	journal.CodeIntegerSlice(c, &references.guardedFileIDs)
	journal.CodeIntegerSlice(c, &references.writtenSinceClose)
	journal.CodeIntegers(c, &l.releaserID)
}

// codeLockReference decodes a placeholder, for resolveLocksLocked.
func codeLockReference(c *journal.Codec, reference **heldLock) {
	var wasLost bool
	if c.IsDecoding() {
		*reference = new(heldLock)
	} else {
		wasLost = (*reference).isLost()
	}
	l := *reference
	c.CodeArray(l.identity[:])
	journal.CodeIntegers(c, &l.owner.id)
	if c.CodeFlags(&l.owner.isFlock, &l.isEnded, &wasLost); c.IsDecoding() {
		l.wasLost = wasLost
	}
}

func codeLockReferences(c *journal.Codec, locks *[]*heldLock) {
	journal.CodeSlice(c, locks, func(reference **heldLock) { codeLockReference(c, reference) })
}

// codeProcess includes the known ancestors if hasAncestors is set, because /proc can block while the mount is not served.
func (t *Table) codeProcess(c *journal.Codec, reference **process, hasAncestors bool) {
	for isPresent := *reference != nil; ; isPresent = hasAncestors && *reference != nil {
		if c.CodeFlags(&isPresent); !isPresent {
			return
		}
		var processID, parentID uint32
		var startTime uint64
		var isLinked bool
		if p := *reference; !c.IsDecoding() {
			processID, parentID, startTime, isLinked = p.id, p.parentID, p.startTime, p.hasAncestors && hasAncestors
		}
		journal.CodeIntegers(c, &processID, &parentID)
		journal.CodeIntegers(c, &startTime)
		if c.CodeFlags(&isLinked); c.IsDecoding() {
			*reference = t.processes.restoreProcess(processID, startTime)
			(*reference).parentID, (*reference).hasAncestors = parentID, (*reference).hasAncestors || isLinked
		}
		reference = &(*reference).parent
	}
}

func (t *Table) recordWriterLocked(p *process) {
	if !p.isWriter && p.id != 0 && t.Journal != nil {
		p.isWriter = true
		t.Journal.Save(&p.record, journal.KindWriterProcess, 0, func(c *journal.Codec) {
			journal.CodeIntegers(c, &p.id)
			journal.CodeIntegers(c, &p.startTime)
		})
	}
}

// restoreProcess returns the process with processID and startTime, which may have exited.
func (p *processTable) restoreProcess(processID uint32, startTime uint64) *process {
	switch known := p.byID[processID]; {
	case processID == 0 || known != nil && known.startTime > startTime:
		return &process{id: processID, startTime: startTime, bases: baseTable{owner: logOwner{log: p.log, processID: processID, startTime: startTime}}}
	case known == nil || known.startTime < startTime:
		return p.add(processID, 0, startTime)
	default:
		return known
	}
}

func codeCredentials(c *journal.Codec, reference **namespace.Credentials) {
	if c.IsDecoding() {
		*reference = new(namespace.Credentials)
	}
	credentials := *reference
	journal.CodeIntegers(c, &credentials.UID, &credentials.GID)
	journal.CodeIntegerSlice(c, &credentials.Groups)
	c.CodeStrings(&credentials.User)
}

func codeBases(c *journal.Codec, bases ...*namespace.Base) {
	for _, coded := range bases {
		c.CodeArray(coded.Identity[:])
		journal.CodeIntegers(c, &coded.ContentSequence)
	}
}

// codeNodeReference leaves out the root. The identity is zero if the node does not exist.
func codeNodeReference(c *journal.Codec, node *tree.Node) {
	exists := node.Exists()
	if c.CodeFlags(&exists); exists {
		c.CodeArray(node.Identity[:])
		c.CodePointer(&node.Pointer)
	}
}

func codeRanges(c *journal.Codec, sets ...*rangeSet) {
	for _, set := range sets {
		journal.CodeSlice(c, set, func(r *byteRange) { journal.CodeIntegers(c, &r.start, &r.end) })
	}
}

func codeError(c *journal.Codec, err *error) {
	var text string
	kind := errkind.Of(*err)
	if *err != nil {
		text = (*err).Error()
	}
	journal.CodeIntegers(c, &kind)
	if c.CodeStrings(&text); c.IsDecoding() && kind != errkind.None {
		*err = kind.Errorf("%s", text)
	}
}

// codeRecord decodes an attempt that has made its lookup, which it will have by the time of its open.
func (r *openRetry) codeRecord(c *journal.Codec, threadID *uint32) {
	journal.CodeIntegers(c, threadID)
	if c.CodeFlags(&r.needsOwnFile); c.IsDecoding() {
		r.expiry, r.hasLookedUp = time.Now().Add(retryLifetime), true
	}
}

func (t *Table) deleteRetryLocked(threadID uint32) {
	if retry := t.retries[threadID]; retry != nil {
		t.Journal.Delete(&retry.record)
		delete(t.retries, threadID)
	}
}
