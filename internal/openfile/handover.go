package openfile

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/keeper/journal"
	"github.com/pumalo/pumalo/internal/version"
)

// A reload commits the pending appends, and stores the blocks of all other unsaved writes in the cluster without publishing
// them. A record for each such File then gives the next process its content and its change sets.

const editLockPollInterval = time.Millisecond

// handover is a journal.KindUnsavedWrites.
type handover struct {
	fileID uint64
	// root is that of the File's version, which may not be committed. view is what its editor shows, if hasEditor is set.
	root                               *version.Root
	view                               version.Content
	hasEditor, isDeferred              bool
	viewState                          viewState
	mappedOrigin                       mappedWritesOrigin
	accessTime, modifyTime, changeTime time.Time
	hasProvisionalTimes                bool
	modeAfterWrites                    uint32
	// blocks have a stamp of at least epoch, and no version names them.
	blocks []id.Hash
	epoch  id.Epoch
	sets   []handedOverSet

	deferred         deferredCreate
	deferredHandleID uint64
	// err is set if the record could not be decoded.
	err error
}

type handedOverSet struct {
	*changeSet
	handleID uint64
	// memberIDs are the handles whose own set it is.
	memberIDs []uint64
	content   version.Content // of its editor
	hasEditor bool
}

// HandOver prepares the unsaved writes for the next process, and lets no call change them from now on. No call that changes
// a file may be running. After an error the Table is as before, and a later attempt may succeed.
func (t *Table) HandOver(ctx context.Context) error {
	t.mu.Lock()
	var groups []*fileGroup
	for _, group := range t.groups {
		if len(group.locks) > 0 || slices.ContainsFunc(group.files, func(f *File) bool {
			return f.hasHandleLocked((*Handle).isWritable) || f.openState != nil && f.state.HasUnsavedContent
		}) {
			groups = append(groups, group)
		}
	}
	t.mu.Unlock()
	var mu sync.Mutex
	var locked []*fileGroup
	var records []*journal.Record
	var tasks errgroup.Group
	for _, group := range groups {
		tasks.Go(func() error {
			for !group.editMu.TryLock() {
				if !goroutine.Sleep(ctx, editLockPollInterval) {
					return errkind.NewContextError(ctx, "wait for the commit of an open file")
				}
			}
			saved, err := t.handOverGroup(ctx, group)
			mu.Lock()
			defer mu.Unlock()
			locked, records = append(locked, group), append(records, saved...)
			return err
		})
	}
	err := tasks.Wait()
	if err != nil {
		for _, record := range records {
			t.Journal.Delete(record)
		}
		for _, group := range locked {
			group.editMu.Unlock()
		}
	}
	return err
}

// handOverGroup returns the records that it has saved, also after an error. The caller holds editMu.
func (t *Table) handOverGroup(ctx context.Context, group *fileGroup) (records []*journal.Record, err error) {
	t.mu.Lock()
	files := slices.DeleteFunc(slices.Clone(group.files), func(f *File) bool { return f.openState == nil })
	for _, held := range group.locks {
		held.isRecordCurrent = false
	}
	t.mu.Unlock()
	defer t.saveRecords(group)
	for _, f := range files {
		err := f.settleAppends(ctx)
		var unsaved *handover
		if err == nil && !f.hasLostWrites && (f.editor != nil || group.deferred != nil) {
			unsaved, err = f.storeUnsavedWrites(ctx)
		}
		if err != nil {
			return records, fmt.Errorf("hand over the unsaved writes of %q: %w", f.getHandles()[0].getName().Path, err)
		}
		if unsaved != nil {
			records = append(records, new(journal.Record))
			t.mu.Lock()
			t.Journal.Save(records[len(records)-1], journal.KindUnsavedWrites, 0, func(c *journal.Codec) { t.codeHandover(c, unsaved) })
			t.mu.Unlock()
		}
	}
	return records, nil
}

// checkCanHandOver fails while the File has state that only this process can finish.
func (f *File) checkCanHandOver() error {
	if d := f.group.deferred; d != nil && len(d.edits) > 0 {
		return errkind.WouldBlock.Errorf("the new file has attributes that are not saved yet")
	}
	for _, changes := range f.changeSets {
		period := changes.retention.period
		if (period != nil && period.Err() == nil) || slices.ContainsFunc(slices.Collect(maps.Values(changes.markers)), func(remove func()) bool { return remove != nil }) {
			return errkind.WouldBlock.Errorf("they were made under a lock that has ended, and its next holder waits for them")
		}
	}
	f.table.mu.Lock()
	defer f.table.mu.Unlock()
	if len(f.table.abandonedGuards[f]) > 0 {
		return errkind.WouldBlock.Errorf("a killed process has left them under a lock")
	}
	return nil
}

func (f *File) storeUnsavedWrites(ctx context.Context) (unsaved *handover, err error) {
	if err := f.checkCanHandOver(); err != nil {
		return nil, err
	}
	state, view := f.getView()
	unsaved = &handover{fileID: f.ID, root: state.Node.Root, hasEditor: f.editor != nil, viewState: view, modeAfterWrites: f.modeAfterWrites,
		accessTime: state.AccessTime, modifyTime: state.ModifyTime, changeTime: state.ChangeTime, hasProvisionalTimes: state.HasProvisionalTimes}
	if d := f.group.deferred; d != nil {
		unsaved.isDeferred, unsaved.deferred, unsaved.deferredHandleID = true, *d, d.handle.id
	}
	if !unsaved.hasEditor {
		return unsaved, nil
	}
	unsaved.view, err = f.flushView(ctx)
	for _, changes := range f.changeSets {
		set := handedOverSet{changeSet: changes, handleID: changes.handle.id, hasEditor: changes.editor != nil}
		if set.hasEditor && err == nil {
			set.content, err = f.flushChanges(ctx, changes)
		}
		for _, handle := range f.getHandles() {
			if handle.changes == changes {
				set.memberIDs = append(set.memberIDs, handle.id)
			}
		}
		unsaved.sets = append(unsaved.sets, set)
	}
	if err == nil {
		err = f.upload.Wait(ctx)
	}
	unsaved.blocks, unsaved.epoch = f.upload.listBlocks(), f.upload.GetEpoch()
	f.table.mu.Lock()
	defer f.table.mu.Unlock()
	unsaved.mappedOrigin = f.mappedOrigin
	return unsaved, err
}

func (t *Table) codeHandover(c *journal.Codec, h *handover) {
	codeRoot := func(root **version.Root) {
		var block []byte
		if !c.IsDecoding() {
			block = (*root).Encode()
		}
		if c.CodeBytes(&block); c.IsDecoding() {
			decoded, err := version.DecodeRoot(block)
			*root, h.err = cmp.Or(decoded, new(version.Root)), cmp.Or(h.err, err)
		}
	}
	codeContent := func(content *version.Content) {
		root := &version.Root{Kind: version.KindFile, Content: *content}
		codeRoot(&root)
		*content = root.Content
	}
	journal.CodeIntegers(c, &h.fileID, &h.deferredHandleID)
	c.CodeFlags(&h.hasEditor, &h.isDeferred, &h.hasProvisionalTimes, &h.deferred.wasKilled, &h.deferred.mayBeCommitted)
	codeRoot(&h.root)
	codeContent(&h.view)
	journal.CodeIntegers(c, &h.viewState)
	journal.CodeIntegers(c, &h.mappedOrigin)
	c.CodeTimes(&h.accessTime, &h.modifyTime, &h.changeTime)
	journal.CodeIntegers(c, &h.modeAfterWrites)
	journal.CodeIntegers(c, &h.epoch)
	journal.CodeSlice(c, &h.blocks, func(hash *id.Hash) { c.CodeArray(hash[:]) })
	c.CodeArray(h.deferred.name.Directory[:])
	c.CodeStrings(&h.deferred.name.Name, &h.deferred.name.Path)
	codeLockReferences(c, &h.deferred.guards)
	journal.CodeSlice(c, &h.sets, func(set *handedOverSet) {
		if c.IsDecoding() {
			set.changeSet = new(changeSet)
		}
		journal.CodeIntegers(c, &set.handleID)
		journal.CodeIntegerSlice(c, &set.memberIDs)
		c.CodeFlags(&set.hasEditor)
		codeContent(&set.content)
		t.codeChangeSet(c, set.changeSet)
	})
}

func (t *Table) codeChangeSet(c *journal.Codec, s *changeSet) {
	codeIdentities := func(identities *[]id.Identity) {
		journal.CodeSlice(c, identities, func(identity *id.Identity) { c.CodeArray(identity[:]) })
	}
	hasAuthor, hasMarkers, hasPeriod := s.author.credentials != nil, s.markers != nil, s.retention.period != nil
	c.CodeFlags(&hasAuthor, &hasMarkers, &hasPeriod, &s.retention.hasWrite, &s.hasEndOffset, &s.hasMappedWrites, &s.isAbandoned, &s.isStrict, &s.hasOwnContent,
		&s.isWALFile, &s.restartsLog, &s.ignoresBase, &s.isSuperseded, &s.sqlite.hasWrite, &s.sqlite.beginsWithHeader, &s.sqlite.hasFinishedCommit)
	if hasAuthor {
		t.codeProcess(c, &s.author.process, true)
		codeCredentials(c, &s.author.credentials)
	}
	journal.CodeIntegerSlice(c, &s.writerIDs)
	liveWriters, markedFiles := slices.Collect(maps.Values(s.liveWriters)), slices.Collect(maps.Keys(s.markers))
	journal.CodeSlice(c, &liveWriters, func(span *writeSpan) {
		t.codeProcess(c, &span.writer, true)
		journal.CodeIntegers(c, &span.first, &span.last)
	})
	journal.CodeIntegers(c, &s.writeCount)
	codeBases(c, &s.base)
	codeLockReferences(c, &s.guards)
	codeLockReferences(c, &s.retention.initialGuards)
	journal.CodeSlice(c, &s.mainThreadWrites, func(write *mainThreadWrite) {
		codeLockReference(c, &write.lock)
		journal.CodeIntegers(c, &write.threadID)
	})
	codeRanges(c, &s.written, &s.movedAppends)
	journal.CodeIntegers(c, &s.writtenBytes, &s.truncatedSize, &s.size, &s.endOffset, &s.sqlite.lastOffset)
	journal.CodeIntegers(c, &s.sourceIndex)
	codeIdentities(&s.sourceIdentities)
	codeIdentities(&s.sharedLocks)
	codeIdentities(&markedFiles)
	journal.CodeSlice(c, &s.order, func(r *sequencedRange) {
		journal.CodeIntegers(c, &r.start, &r.end)
		journal.CodeIntegers(c, &r.sequence)
	})
	journal.CodeIntegers(c, &s.lastSequence, &s.ownSequence)
	if !c.IsDecoding() {
		return
	}
	s.liveWriters = map[uint32]writeSpan{}
	for _, span := range liveWriters {
		s.liveWriters[span.writer.id] = span
	}
	if hasMarkers {
		s.markers = unsavedMarkers{}
	}
	for _, locked := range markedFiles {
		s.markers[locked] = nil
	}
	if hasPeriod {
		s.retention.period, s.retention.cancel = context.WithCancel(t.lifetime)
		s.retention.end()
	}
}

// decodeHandoversLocked deletes the records, which the first change of this process would make outdated.
func (r *resumption) decodeHandoversLocked() map[*File]*handover {
	handovers := map[*File]*handover{}
	for _, inherited := range r.Journal.TakeRecords(journal.KindUnsavedWrites) {
		decoded := new(handover)
		r.codeHandover(&inherited.Codec, decoded)
		r.Journal.Delete(&inherited.Record)
		lacksHandle := decoded.isDeferred && r.Handles[decoded.deferredHandleID] == nil ||
			slices.ContainsFunc(decoded.sets, func(set handedOverSet) bool { return r.Handles[set.handleID] == nil })
		if f := r.Files[decoded.fileID]; f != nil && decoded.err == nil && !lacksHandle {
			handovers[f] = decoded
		}
	}
	return handovers
}

func (r *resumption) restoreUnsavedWritesLocked(f *File, unsaved *handover) {
	if d := &unsaved.deferred; unsaved.isDeferred {
		d.handle, f.group.deferred = r.Handles[unsaved.deferredHandleID], d
		r.resolveLocksLocked(d.guards, d.handle)
		d.addNameLocked()
		r.deferredCount.Add(1)
	}
	if !unsaved.hasEditor {
		return
	}
	f.editor = f.newEditor(unsaved.view)
	f.upload.inheritBlocks(unsaved.blocks, unsaved.epoch, r.tree.Versions.GetBlock)
	f.view, f.mappedOrigin, f.modeAfterWrites = unsaved.viewState, unsaved.mappedOrigin, unsaved.modeAfterWrites
	state := &f.state
	state.Size, state.HasUnsavedContent, state.HasProvisionalTimes = unsaved.view.Size, true, unsaved.hasProvisionalTimes
	state.AccessTime, state.ModifyTime, state.ChangeTime = unsaved.accessTime, unsaved.modifyTime, unsaved.changeTime
	for _, set := range unsaved.sets {
		if set.handle = r.Handles[set.handleID]; set.hasEditor {
			set.editor = f.newEditor(set.content)
		}
		for _, memberID := range set.memberIDs {
			if member := r.Handles[memberID]; member != nil {
				member.changes = set.changeSet
			}
		}
		r.resolveLocksLocked(set.guards, set.handle)
		r.resolveLocksLocked(set.retention.initialGuards, set.handle)
		for index, write := range set.mainThreadWrites {
			resolved := []*heldLock{write.lock}
			r.resolveLocksLocked(resolved, set.handle)
			set.mainThreadWrites[index].lock = resolved[0]
		}
		set.updateRangeCount()
		f.changeSets = append(f.changeSets, set.changeSet)
	}
	for _, handle := range f.handles {
		if f.wasMapped && handle.isReadWrite() && handle.wasClosed { // as in watchMappers
			handle.openerExit = r.System.WatchExit(handle.opener.id)
		}
	}
}
