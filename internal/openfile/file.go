package openfile

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/keeper/journal"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// fileGroup has the Files of one identity. There are several only while an older version is open.
type fileGroup struct {
	identity id.Identity
	// adoptedIdentity replaces identity once a deferred create has found its name taken.
	adoptedIdentity atomic.Pointer[id.Identity]
	// deferred is nil once the file's name is committed. It ends under both editMu and Table.mu.
	deferred *deferredCreate
	// discardCause is set under Table.mu if the deferral has ended without a file.
	discardCause error
	// editMu serializes this peer's writes, saves and lock updates of the identity.
	editMu editMutex
	// commitCount is odd during a commit.
	commitCount atomic.Uint64
	// lastSave is the newest content that the Files have saved. It is guarded by editMu.
	lastSave savedContent

	// These are guarded by Table.mu.
	files []*File // the one that was looked up last is last
	locks map[lockOwner]*heldLock
}

// viewState is the relation of what a File shows to its version.
type viewState uint8

const (
	// viewClean is the version, followed by any pending appends.
	viewClean viewState = iota
	// viewEdited is the version with the unsaved changes of the File's handles.
	viewEdited
	// viewAbandoned is viewEdited, with changes of a killed process that no other has continued yet. A File
	// that others may map stays viewEdited instead, because its view will be restored.
	viewAbandoned
	// viewDiverged has bytes that no save will publish, or lacks bytes that its own save was merged with. It stays for
	// its open handles, until a lock moves it.
	viewDiverged
)

// File is the content of one kernel inode of anything but a directory.
type File struct {
	// ID is unique in the Table, and its highest bit is set.
	ID    uint64
	table *Table
	group *fileGroup
	// openMu keeps a handle from being added while the kernel's pages are reset.
	openMu sync.Mutex

	// These are guarded by Table.mu. A closed File keeps no root block, because the kernel may know millions.
	referenceCount            uint64
	pointer                   pointer.Pointer
	sequence, contentSequence uint64
	inodeNumber               uint64
	cache                     cacheState
	kernelOwner               fileOwner
	kernelSetIDBits           uint32
	// isReserved marks a File that was made for one thread's open or rename.
	isReserved bool
	record     journal.Record

	// openState is nil while the File has no handle.
	*openState
}

type fileOwner struct{ uid, gid uint32 }

// cacheState is what the kernel may have cached of a File.
type cacheState uint8

const (
	cacheEmpty cacheState = iota
	cacheCurrent
	// cacheOutdated is reset by the next open.
	cacheOutdated
)

// openState is the part of a File that exists while it is open.
type openState struct {
	unpin func()
	// activeMoveCount is positive while a lock replaces the content, and the kernel may still have old pages.
	activeMoveCount atomic.Int32

	// These are guarded by Table.mu. state.Size and view change only under editMu as well.
	handles []*Handle
	state   State
	view    viewState
	// statCount counts the attribute requests that no read has caused.
	statCount int
	// isIsolated keeps lookups from returning a File whose readers must not meet a database's connections.
	isIsolated bool
	// wasMapped reports that the kernel has written back a page of a mapping.
	wasMapped    bool
	mappedOrigin mappedWritesOrigin
	// resizeCount counts the moves to a shorter view and the followed appends, and confirmedResizeCount those that the kernel's
	// size is known to follow.
	resizeCount, confirmedResizeCount uint64
	overtaken                         overtakenWrites
	growth                            growth
	kernelSize                        kernelSize
	// lastRejected is a version that is known not to extend the File's.
	lastRejected id.Version
	journalState journalState
	// hasLostWrites reports that an earlier process has ended with the view, and isUnreadable that state has no version either.
	// They do not change.
	hasLostWrites, isUnreadable bool

	// These are guarded by editMu.
	editor     *version.FileEditor // has the view, unless that is viewClean
	upload     *sharedUpload
	changeSets []*changeSet
	appends    *appendBuffer
	// hasOutdatedSize reports that the size in the kernel has differed from that of the view.
	hasOutdatedSize bool
	// modeAfterWrites is the mode that a chmod has set since the last write, or zero.
	modeAfterWrites uint32
}

// State is what a File shows at one moment.
type State struct {
	// Node is the newest known version that has the content on which the File is based.
	Node        tree.Node
	Size        int64
	InodeNumber uint64
	// HasUnsavedContent reports that the content is not that of Node.
	HasUnsavedContent bool
	// The times override those of Node unless they are zero.
	AccessTime, ModifyTime, ChangeTime time.Time
	// HasProvisionalTimes reports that no writer has set or seen ModifyTime, so that the commit will replace it.
	HasProvisionalTimes bool
	// IsUnlinked reports that this mount has removed the last name.
	IsUnlinked bool
	// RemovalIndex, if not zero, is a commit index at which a lock has found the file without a name.
	RemovalIndex id.CommitIndex
	// MayBeMapped reports that the kernel may have written pages that it has not sent yet.
	MayBeMapped bool
	// ChecksEachRead asks for a call of Handle.PrepareRead before each read, also one from the page cache.
	ChecksEachRead bool
}

// NewState returns the State of a version without unsaved writes.
func NewState(node tree.Node) State {
	return State{Node: node, Size: node.Root.Content.Size, InodeNumber: node.Identity.InodeNumber()}
}

// GetIdentity returns the identity that the File is a version of.
func (f *File) GetIdentity() id.Identity {
	if adopted := f.group.adoptedIdentity.Load(); adopted != nil {
		return *adopted
	}
	return f.group.identity
}

// IsOpen reports whether the File has a handle.
func (f *File) IsOpen() bool { return f.hasHandle(func(*Handle) bool { return true }) }

// GetState returns what the File shows, and whether it is open. It does not ask the ring.
func (f *File) GetState(ctx context.Context) (state State, isOpen bool, err error) {
	return f.getStateNear(ctx, tree.Node{})
}

// getStateNear is GetState, which loads no root block if the File is closed at the version of known.
func (f *File) getStateNear(ctx context.Context, known tree.Node) (state State, isOpen bool, err error) {
	f.table.mu.Lock()
	node, inodeNumber := tree.Node{Identity: f.GetIdentity(), Pointer: f.pointer}, f.inodeNumber
	if isOpen = f.openState != nil; isOpen {
		state = f.state
		state.MayBeMapped = f.hasHandleLocked((*Handle).isReadWrite)
		state.ChecksEachRead = f.overtaken.isPending() ||
			(f.view == viewClean && state.HasUnsavedContent) || f.hasHandleLocked(func(handle *Handle) bool { return handle.hasLostVersion })
	}
	isUnreadable := isOpen && f.isUnreadable
	f.table.mu.Unlock()
	if isUnreadable {
		return state, true, errWritesLost
	} else if isOpen {
		return state, true, nil
	}
	if known.Exists() && known.Pointer.Version == node.Pointer.Version {
		node = known
	} else if node, err = f.table.loadVersion(ctx, node); err != nil {
		return State{}, false, err
	}
	state = NewState(node)
	state.InodeNumber = inodeNumber
	return state, false, nil
}

// getView returns the state of a File that is open.
func (f *File) getView() (State, viewState) {
	f.table.mu.Lock()
	defer f.table.mu.Unlock()
	return f.state, f.view
}

func (f *File) getNode() tree.Node {
	state, _ := f.getView()
	return state.Node
}

func (f *File) getHandles() []*Handle {
	f.table.mu.Lock()
	defer f.table.mu.Unlock()
	if f.openState == nil {
		return nil
	}
	return slices.Clone(f.handles)
}

func (f *File) hasHandleLocked(matches func(*Handle) bool) bool {
	return f.openState != nil && slices.ContainsFunc(f.handles, matches)
}

func (f *File) hasHandle(matches func(*Handle) bool) bool {
	f.table.mu.Lock()
	defer f.table.mu.Unlock()
	return f.hasHandleLocked(matches)
}

func (f *File) setVersionLocked(node tree.Node) {
	if f.openState != nil && node.Root.ContentSequence != f.contentSequence {
		f.journalState.hasMoved = true
	}
	defer f.saveRecordLocked()
	f.pointer, f.sequence, f.contentSequence = node.Pointer, node.Root.Sequence, node.Root.ContentSequence
	if f.openState != nil {
		if f.state.Node = node; node.Pointer.Index > f.state.RemovalIndex {
			f.state.RemovalIndex = 0 // It was restored.
		}
	}
}

// adoptAttributesLocked takes over node if it is a newer version with the same content, and reports whether it is.
func (f *File) adoptAttributesLocked(node tree.Node) bool {
	if node.Root.ContentSequence != f.contentSequence || node.Root.Sequence <= f.sequence {
		return false
	}
	if f.setVersionLocked(node); f.openState != nil && f.state.HasUnsavedContent {
		f.state.ChangeTime = node.Root.ChangeTime
	}
	return true
}

// representsLocked reports whether an open File can stand for node, which was current a moment ago.
func (f *File) representsLocked(node tree.Node) bool {
	return f.view <= viewEdited && node.Root.ContentSequence <= f.contentSequence
}

// updateView derives the view and the size from the editor, the change sets and the appends. If node exists, the File
// is based on it from now on. The caller holds editMu.
func (f *File) updateView(node tree.Node, isDiverged bool) {
	var editedSize int64
	if f.editor != nil {
		editedSize = f.editor.Size()
	}
	f.table.mu.Lock()
	defer f.table.mu.Unlock()
	if node.Exists() && (node.Root.Sequence > f.sequence || node.Root.ContentSequence != f.contentSequence) {
		f.setVersionLocked(node)
	}
	state := &f.state
	switch {
	case f.editor == nil:
		f.view, editedSize = viewClean, state.Node.Root.Content.Size+int64(f.appends.getLength())
	case isDiverged:
		f.view = viewDiverged
	case slices.ContainsFunc(f.changeSets, func(changes *changeSet) bool { return changes.isAbandoned && !changes.handle.hasOtherMapperLocked() }):
		f.view = viewAbandoned
	default:
		f.view = viewEdited
	}
	if state.Size, state.HasUnsavedContent = editedSize, f.editor != nil || f.appends != nil; !state.HasUnsavedContent {
		state.AccessTime, state.ModifyTime, state.ChangeTime, state.HasProvisionalTimes = time.Time{}, time.Time{}, time.Time{}, false
	}
	f.kernelSize.confirmed = min(f.kernelSize.confirmed, state.Size)
}

// isDiverged needs editMu or Table.mu.
func (f *File) isDiverged() bool { return f.view == viewDiverged }

// recordModification updates the view and the times after a write with credentials.
func (f *File) recordModification(credentials *namespace.Credentials) {
	f.updateView(tree.Node{}, f.isDiverged())
	f.modeAfterWrites = 0
	now := f.table.tree.Now()
	f.table.mu.Lock()
	defer f.table.mu.Unlock()
	f.state.ModifyTime, f.state.ChangeTime, f.state.HasProvisionalTimes = now, now, true
	if root := *f.state.Node.Root; !credentials.IsRoot() {
		if credentials.RevokeSetID(&root); root.Mode != f.state.Node.Root.Mode {
			f.state.Node.Root = new(root)
		}
	}
}
