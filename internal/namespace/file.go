package namespace

import (
	"context"
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// File is an open version of a file, with the uncommitted writes of this workstation. It keeps its content when
// others save, until Refresh. It is safe for concurrent use.
type File struct {
	namespace *Namespace
	// isImmutable marks a version from history, which later changes to its identity do not affect.
	isImmutable bool

	// editMu serializes writes and saves, and is held across network calls. It is taken before stateMu.
	editMu sync.Mutex
	edit   *fileEdit // nil until the first write

	stateMu sync.Mutex
	state   FileState
}

// FileState is what a File shows at one moment.
type FileState struct {
	// Node is the newest known version that has the content on which the file is based.
	Node tree.Node
	Size int64
	// IsDirty reports uncommitted writes. ModifyTime, ChangeTime and any AccessTime then override those of Node.
	IsDirty                            bool
	AccessTime, ModifyTime, ChangeTime time.Time
	// IsPrivate reports that the content is not that of any version, nor will be: a save failed, or appended data
	// was applied to a newer version.
	IsPrivate bool
	// HasFailed reports that a write or save failed, after which all do.
	HasFailed bool
	// IsUnlinked reports that this workstation removed the last name. Writes are then never committed.
	IsUnlinked bool

	isSaving bool
	// hasEditor reports that reads must go through the editor rather than the content of Node.
	hasEditor bool
}

// OpenFile opens an existing node of the current tree. The version is retained until Close.
func (n *Namespace) OpenFile(node tree.Node) *File { return n.openFile(node, false) }

// OpenImmutableFile opens a version from history for reading. The version is retained until Close.
func (n *Namespace) OpenImmutableFile(node tree.Node) *File { return n.openFile(node, true) }

func (n *Namespace) openFile(node tree.Node, isImmutable bool) *File {
	file := &File{namespace: n, isImmutable: isImmutable, state: FileState{Node: node, Size: node.Root.Content.Size}}
	if n.openFiles.add(node.Identity, file) {
		n.background.Go(n.maintainPins)
	}
	return file
}

// Close releases the file, and discards uncommitted writes.
func (f *File) Close() {
	f.namespace.openFiles.remove(f.GetState().Node.Identity, f)
	f.editMu.Lock()
	defer f.editMu.Unlock()
	f.discardEdit()
}

// GetState returns the file's present state.
func (f *File) GetState() FileState {
	f.stateMu.Lock()
	defer f.stateMu.Unlock()
	return f.state
}

func (f *File) updateState(update func(*FileState)) {
	f.stateMu.Lock()
	defer f.stateMu.Unlock()
	update(&f.state)
}

// Represents reports whether the file can stand for current, a version of its identity that was current a moment
// ago, and adopts the attributes of current if so.
func (f *File) Represents(current tree.Node) bool {
	represents, isSaving := f.adopt(current)
	if !represents && isSaving {
		// current may be the result of the save in progress.
		f.editMu.Lock()
		defer f.editMu.Unlock()
		represents, _ = f.adopt(current)
	}
	return represents
}

func (f *File) adopt(current tree.Node) (represents, isSaving bool) {
	f.stateMu.Lock()
	defer f.stateMu.Unlock()
	own := f.state.Node.Root
	if current.Root.ContentSequence == own.ContentSequence && current.Root.Sequence > own.Sequence {
		f.state.Node, f.state.ChangeTime = current, current.Root.ChangeTime
	}
	return !f.state.IsPrivate && current.Root.ContentSequence <= own.ContentSequence, f.state.isSaving
}

// Read returns up to length bytes at offset, as slices that must not be modified. It may use buffer, which has
// room for length bytes.
func (f *File) Read(ctx context.Context, buffer []byte, offset int64, length int) ([][]byte, error) {
	state := f.GetState()
	if state.hasEditor {
		f.editMu.Lock()
		defer f.editMu.Unlock()
		if state = f.GetState(); state.hasEditor {
			count, err := f.edit.editor.ReadAt(ctx, buffer[:length], offset)
			return [][]byte{buffer[:count]}, tree.ClassifyBlockError(err)
		}
	}
	slices, err := f.namespace.Tree.Versions.ReadSlices(ctx, state.Node.Root.Content, offset, length)
	return slices, tree.ClassifyBlockError(err)
}

// Seek returns the offset of the next data or hole at or after offset, which is inside the file.
func (f *File) Seek(ctx context.Context, offset int64, findHole bool) (int64, error) {
	f.editMu.Lock()
	defer f.editMu.Unlock()
	state := f.GetState()
	content := state.Node.Root.Content
	if state.hasEditor {
		var err error
		if content, err = f.edit.editor.Flush(ctx); err != nil {
			return 0, tree.ClassifyBlockError(err)
		}
	}
	return f.namespace.Tree.Versions.Seek(ctx, content, offset, findHole)
}

// Refresh saves uncommitted writes and moves the file to the current version. It reports whether the content changed.
func (f *File) Refresh(ctx context.Context) (isChanged bool, err error) {
	f.editMu.Lock()
	defer f.editMu.Unlock()
	if _, err := f.saveLocked(ctx); err != nil || f.isImmutable {
		return false, err
	}
	current, err := f.loadCurrent(ctx)
	if err != nil || !current.Exists() {
		return false, err
	}
	if represents, _ := f.adopt(current); represents {
		return false, nil
	}
	f.updateState(func(state *FileState) { *state = FileState{Node: current, Size: current.Root.Content.Size} })
	f.discardEdit()
	return true, nil
}

// RebaseTruncation makes the file replace the current version, if its uncommitted content is empty. It reports
// whether that is the case.
func (f *File) RebaseTruncation(ctx context.Context) (isRebased bool, err error) {
	f.editMu.Lock()
	defer f.editMu.Unlock()
	if state := f.GetState(); !state.IsDirty || state.IsPrivate || state.Size > 0 {
		return false, nil
	}
	current, err := f.loadCurrent(ctx)
	if err != nil || !current.Exists() {
		return false, err
	}
	f.updateState(func(state *FileState) { state.Node = current })
	return true, nil
}

// IsOutdated reports whether the current version has newer content than the file.
func (f *File) IsOutdated(ctx context.Context) (bool, error) {
	current, err := f.loadCurrent(ctx)
	return err == nil && current.Exists() && !f.Represents(current), err
}

func (f *File) loadCurrent(ctx context.Context) (current tree.Node, err error) {
	err = f.namespace.Tree.Read(ctx, func(snapshot *tree.Snapshot) (err error) {
		current, err = snapshot.Load(ctx, f.GetState().Node.Identity)
		return err
	})
	return current, err
}

// EditAttributes commits edit to the current version of the file, and shows its effect in the file's own state.
func (f *File) EditAttributes(ctx context.Context, credentials *Credentials, edit AttributeEdit) error {
	if state := f.GetState(); !state.IsUnlinked {
		current, err := f.namespace.EditAttributes(ctx, credentials, state.Node.Identity, edit)
		if errkind.Of(err) == errkind.NotFound {
			return newStaleError(current)
		}
		if err != nil || current.Root.ContentSequence == f.GetState().Node.Root.ContentSequence {
			return err
		}
	}
	var err error
	f.updateState(func(state *FileState) {
		root := *state.Node.Root
		if err = edit(credentials, &root); err == nil {
			state.Node.Root = &root
		}
	})
	return err
}

// SetAttributes is EditAttributes for mode, owner and times. Times that are set on uncommitted writes commit with
// them, so that no version pairs the old content with the new modification time.
func (f *File) SetAttributes(ctx context.Context, credentials *Credentials, attributes Attributes) error {
	if attributes.AccessTime != nil || attributes.ModifyTime != nil {
		isDeferred, err := f.deferTimes(credentials, attributes)
		if err != nil {
			return err
		}
		if isDeferred {
			attributes.AccessTime, attributes.ModifyTime = nil, nil
			if attributes.Mode == nil && attributes.UID == nil && attributes.GID == nil {
				return nil
			}
		}
	}
	if f.GetState().IsDirty && f.hasAttributes(ctx, credentials, attributes) {
		// Only the change time is new. Archivers set the owner of each file, usually to the one that it has.
		if isDeferred, err := f.deferTimes(credentials, attributes); isDeferred || err != nil {
			return err
		}
	}
	return f.EditAttributes(ctx, credentials, attributes.Apply)
}

// hasAttributes reports whether attributes is permitted, and leaves the mode and owner of the current version as they are.
func (f *File) hasAttributes(ctx context.Context, credentials *Credentials, attributes Attributes) bool {
	opened := f.GetState().Node
	edited := *opened.Root
	if attributes.Apply(credentials, &edited) != nil || !edited.HasSameAttributes(opened.Root) {
		return false
	}
	current, err := f.loadCurrent(ctx)
	return err == nil && current.Exists() && edited.HasSameAttributes(current.Root)
}

func (f *File) deferTimes(credentials *Credentials, attributes Attributes) (isDeferred bool, err error) {
	f.editMu.Lock()
	defer f.editMu.Unlock()
	f.updateState(func(state *FileState) {
		if !state.IsDirty {
			return
		}
		root := version.Root{UID: state.Node.Root.UID, GID: state.Node.Root.GID, Mode: state.Node.Root.Mode, AccessTime: state.AccessTime, ModifyTime: state.ModifyTime}
		if err = attributes.Apply(credentials, &root); err == nil {
			isDeferred, state.AccessTime, state.ModifyTime, state.ChangeTime = true, root.AccessTime, root.ModifyTime, f.namespace.Tree.Now()
		}
	})
	return isDeferred, err
}
