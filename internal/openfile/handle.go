package openfile

import (
	"context"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/pumalo/pumalo/internal/blockbuffer"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/keeper/journal"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/tree"
)

// Intent is what the flags of an open ask for.
type Intent struct {
	Reads, Writes, Truncates, Appends, Executes bool
	// IsNew states that this open created the file, whose mode then does not restrict it.
	IsNew bool
	// IsExclusive is O_EXCL.
	IsExclusive bool
	// RefusesSymlinks is O_NOFOLLOW.
	RefusesSymlinks bool
}

// GetAccess returns the permissions that the open needs.
func (i Intent) GetAccess() (access namespace.Access) {
	switch {
	case i.IsNew:
		return 0
	case i.Executes:
		return namespace.AccessExecute
	case i.Reads:
		access = namespace.AccessRead
	}
	if i.Writes {
		access |= namespace.AccessWrite
	}
	return access
}

// Caching is how the kernel must use its page cache for a handle.
type Caching uint8

// The caching modes.
const (
	KeepPages Caching = iota
	DropPages
	BypassPages
)

// Handle is an open file description.
type Handle struct {
	Caching Caching

	file        *File
	intent      Intent
	rule        namespace.SaveRule
	isLog       bool // changes under both editMu and Table.mu
	opener      *process
	credentials *namespace.Credentials
	getName     func() Name
	directory   id.Identity // that had the name at the open
	openTime    time.Time
	// openIndex is the newest commit that the peer knew when it opened the file at openPath.
	openIndex id.CommitIndex
	openPath  string
	// logGuards are the exclusive locks under which a log was opened. No other lock fences its appends.
	logGuards []*heldLock
	// initialBase is the opener's base for the name, from before the open read the current version.
	initialBase base
	// hasReachedEnd reports a read up to the end that has bypassed the page cache.
	hasReachedEnd atomic.Bool

	// These are guarded by Table.mu.
	// id and requestID are the arguments of Register, and zero while the handle has no record.
	id, requestID uint64
	savedSummary  *handleSummary
	record        journal.Record
	// released is made on demand, and closed once isReleased is set.
	released   chan struct{}
	isReleased bool
	// wasClosed reports a close, which may have been the last, with no write since.
	wasClosed bool
	usesLocks bool
	// hasWritten reports any write, and isAppending that the last one was made with O_APPEND.
	hasWritten, isAppending bool
	// isMapped reports that the handle is known to have, or to have had, a shared mapping.
	isMapped bool
	// hasLostVersion reports that the pages of this reader have moved to another version.
	hasLostVersion bool
	// isDiscarding reports that the opener's own user has removed the file, so that writes are never saved.
	isDiscarding bool
	// reload is set while the opener reads a version that is newer than its base.
	reload       *reload
	reloadRecord journal.Record

	// These are guarded by editMu.
	// base is the content that a save through the handle replaces.
	base namespace.Base
	// sharedBase is the last base that a save under a lock which the opener shares has given the handle.
	sharedBase namespace.Base
	// ownVersion is what a handle that replaces the file has created or saved, with the saves of those that share its pages.
	ownVersion tree.Node
	// isUnchecked reports an open for appending, which was not checked against the opener's base.
	isUnchecked bool
	// hadDescriptor reports any close. The kernel releases the handle without one if its opener is killed during the open.
	hadDescriptor bool
	changes       *changeSet
	// writerThreadID makes the present write.
	writerThreadID uint32
	// wasOpenerKilled reports a death by a signal. openerExit is set once mapped writes may outlast the opener.
	wasOpenerKilled bool
	openerExit      ExitWatch
	// hasTruncatedToZero reports that the handle has begun a save of the whole file by ftruncate.
	hasTruncatedToZero bool
	// logOffset is the descriptor's offset after its last append to a log, or -1 once it has made another change
	// or any handle has written at an offset of its choice.
	logOffset int64
	// copyEnd is the offset after a copy that has continued a log, until the next write. Otherwise it is zero.
	copyEnd int64
	// hasAppended reports a write that has gone to the File's appendBuffer.
	hasAppended    bool
	replacedOutput *replacedOutput
	// failure is permanent: once a write or save has failed, no later call may publish a partial file.
	failure error
	// isFailureUnlisted reports that failure has discarded the handle's new file, and that no conflict says so yet.
	isFailureUnlisted bool
}

func (h *Handle) isWritable() bool { return h.intent.Writes }

func (h *Handle) isReadable() bool { return h.intent.Reads }

func (h *Handle) isReadWrite() bool { return h.intent.Reads && h.intent.Writes }

func (h *Handle) mayAppend() bool { return h.intent.Appends || h.isLog }

// isReplacing reports an open that began a save of the whole file.
func (h *Handle) isReplacing() bool { return h.intent.Truncates && !h.isLog }

// isKnownOpenLocked reports that the last close of the handle has not happened. That of a reader is not reported.
func (h *Handle) isKnownOpenLocked() bool { return h.intent.Writes && !h.wasClosed }

func (h *Handle) getReleaseSignal() <-chan struct{} {
	h.file.table.mu.Lock()
	defer h.file.table.mu.Unlock()
	if h.released == nil {
		if h.released = make(chan struct{}); h.isReleased {
			close(h.released)
		}
	}
	return h.released
}

// GetState returns what the handle's File shows.
func (h *Handle) GetState() State {
	state, _ := h.file.getView()
	return state
}

// PrepareRead precedes a read of the page cache. It commits pending appends, because the read must not end before them
// if others have appended too.
func (h *Handle) PrepareRead(ctx context.Context) error {
	f := h.file
	f.dropOvertakenPages()
	previous, view := f.getView()
	if err := h.CheckVersion(); err != nil || !h.intent.Reads || view != viewClean || !previous.HasUnsavedContent {
		return err
	}
	unlock := f.lockForReading(ctx)
	if pending := f.appends; pending != nil && pending.isCached && h.Caching != BypassPages {
		pending.wasRead.Store(true) // The read gets them without a request.
	}
	if unlock(); h.GetState().Size == previous.Size {
		return nil
	}
	return f.replacePages(ctx, previous.Node.Root.Content.Size)
}

// CheckVersion fails if a read through the handle would mix two versions.
func (h *Handle) CheckVersion() error {
	h.file.table.mu.Lock()
	defer h.file.table.mu.Unlock()
	if h.hasLostVersion {
		return errkind.Stale.Errorf("a writer on this workstation has moved the open file to another version; open it again, or read it under a lock")
	}
	return nil
}

// Read returns up to length bytes at offset, as slices that must not be modified. It may use buffer, which has room for
// length bytes. The slices are valid for the duration of scope.
func (h *Handle) Read(ctx context.Context, buffer []byte, offset int64, length int, scope *blockbuffer.Scope) ([][]byte, error) {
	return h.read(ctx, buffer, offset, length, scope, false)
}

// ReadDirect is Read for a call that bypasses the page cache. Only that may end before the File's size: the kernel would cache
// zeros for the rest of a page.
func (h *Handle) ReadDirect(ctx context.Context, buffer []byte, offset int64, length int, scope *blockbuffer.Scope) ([][]byte, error) {
	return h.read(ctx, buffer, offset, length, scope, true)
}

func (h *Handle) read(ctx context.Context, buffer []byte, offset int64, length int, scope *blockbuffer.Scope, isDirect bool) ([][]byte, error) {
	if err := h.CheckVersion(); err != nil {
		return nil, err
	}
	var parts [][]byte
	var err error
	limited := length
	if isDirect {
		limited = h.limitToSavedSize(ctx, offset, length)
	}
	if limited > 0 {
		parts, err = h.file.read(ctx, buffer, offset, limited, scope)
	}
	if err == nil {
		byteCount := 0 // The file may be extended before this is recorded.
		for _, part := range parts {
			byteCount += len(part)
		}
		h.recordRead(offset, int64(byteCount))
	}
	if h.Caching == BypassPages && offset+int64(length) >= h.GetState().Size {
		h.hasReachedEnd.Store(true)
		h.file.Poll(true) // The kernel asks for no attributes before such a read.
	}
	return parts, err
}

func (f *File) read(ctx context.Context, buffer []byte, offset int64, length int, scope *blockbuffer.Scope) ([][]byte, error) {
	var appended []byte
	state, view := f.getView()
	// A read that bypasses the page cache commits the appends in its last page too, so that a refusal precedes the next open.
	pageEnd := ((offset + int64(length) - 1) | int64(os.Getpagesize()-1)) + 1
	if view != viewClean || (state.HasUnsavedContent && pageEnd > state.Node.Root.Content.Size) {
		unlock := f.lockForReading(ctx)
		defer unlock()
		if state, _ = f.getView(); f.editor != nil {
			count, err := f.editor.ReadAt(ctx, buffer[:length], offset)
			return [][]byte{buffer[:count]}, tree.ClassifyBlockError(err)
		}
		appended = f.readAppends(offset, length)
	}
	parts, err := f.table.tree.Versions.BorrowSlices(ctx, state.Node.Root.Content, offset, length, scope)
	if len(appended) > 0 {
		parts = append(slices.Clip(parts), appended)
	}
	return parts, tree.ClassifyBlockError(err)
}

// Seek returns the offset of the next data or hole at or after offset, which is inside the file.
func (h *Handle) Seek(ctx context.Context, offset int64, findHole bool) (int64, error) {
	f := h.file
	f.writeBackPages(offset)
	unlock := f.lockForReading(ctx)
	defer unlock()
	if f.appends != nil { // A file system may report a hole as data.
		if findHole {
			return h.GetState().Size, nil
		}
		return offset, nil
	}
	content, err := f.flushView(ctx)
	if err != nil {
		return 0, err
	}
	return f.table.tree.Versions.Seek(ctx, content, offset, findHole)
}

// remove takes the handle from its File, and closes that if it has no other. The caller holds editMu.
func (h *Handle) remove() {
	f, t := h.file, h.file.table
	if h.openerExit != nil {
		h.openerExit.Close()
	}
	t.mu.Lock()
	delete(h.opener.readWriteHandles, h)
	t.Journal.Delete(&h.record)
	t.Journal.Delete(&h.reloadRecord)
	if h.isReleased = true; h.released != nil {
		close(h.released)
	}
	closed := f.openState
	if closed.handles = deleteValue(closed.handles, h); len(closed.handles) > 0 {
		t.mu.Unlock()
		return
	}
	isCacheOutdated := closed.state.HasUnsavedContent || closed.hasOutdatedSize
	if f.openState = nil; isCacheOutdated {
		f.cache = cacheOutdated
	}
	f.saveRecordLocked()
	t.Journal.SetCounter(&f.record, uint64(f.cache))
	delete(t.polledFiles, f)
	delete(t.abandonedGuards, f)
	f.removeIfUnusedLocked()
	t.mu.Unlock()
	closed.unpin()
	closed.discardEditor()
	if isCacheOutdated {
		t.Kernel.InvalidateAttributes(f.ID)
	}
}
