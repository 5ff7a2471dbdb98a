package namespace

import (
	"context"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/storage"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// Writer is the origin of a write.
type Writer struct {
	Credentials *Credentials
	// GetPath returns the path by which the file was opened, for the list of refused saves.
	GetPath func() string
}

// fileEdit holds the writes to a File since its last save. Blocks stream to their holders as they fill.
type fileEdit struct {
	editor *version.FileEditor
	upload storage.Upload
	writer Writer // the last one

	// savedSize is the size at the last save, and isAppendOnly reports that all writes since then were appends.
	savedSize    int64
	isAppendOnly bool
	sourceIndex  id.CommitIndex

	// failure is permanent: once a write or save has failed, no later close may commit a partial file.
	failure error
}

// Write writes data at offset, or at the end of the file if isAppend is set.
func (f *File) Write(ctx context.Context, writer Writer, data []byte, offset int64, isAppend bool) error {
	return f.modify(writer, func(edit *fileEdit) error {
		if edit.isAppendOnly = edit.isAppendOnly && isAppend; isAppend {
			offset = edit.editor.Size()
		}
		return edit.editor.WriteAt(ctx, data, offset)
	})
}

// RefuseWrite fails a write with refusal, and so every later write and save.
func (f *File) RefuseWrite(writer Writer, refusal error) error {
	return f.modify(writer, func(*fileEdit) error { return refusal })
}

// Truncate sets the size of the file.
func (f *File) Truncate(ctx context.Context, writer Writer, size int64) error {
	return f.modify(writer, func(edit *fileEdit) error {
		edit.isAppendOnly = false
		return edit.editor.Truncate(ctx, size)
	})
}

// Allocate extends the file to cover a range unless keepSize is set, and turns the range into a hole if zero is set.
func (f *File) Allocate(ctx context.Context, writer Writer, offset, length int64, zero, keepSize bool) error {
	if !zero && (keepSize || offset+length <= f.GetState().Size) {
		return nil
	}
	return f.modify(writer, func(edit *fileEdit) error {
		edit.isAppendOnly = false
		size := edit.editor.Size()
		if zero && offset < size {
			if err := edit.editor.ZeroRange(ctx, offset, min(length, size-offset)); err != nil {
				return err
			}
		}
		if keepSize || offset+length <= size {
			return nil
		}
		return edit.editor.Truncate(ctx, offset+length)
	})
}

// CopyRange writes a range of source, which was current at sourceIndex, to offset. Aligned blocks are shared.
func (f *File) CopyRange(ctx context.Context, writer Writer, source version.Content, sourceIndex id.CommitIndex, sourceOffset, offset, length int64) error {
	return f.modify(writer, func(edit *fileEdit) error {
		edit.isAppendOnly = false
		if edit.sourceIndex == 0 || sourceIndex < edit.sourceIndex {
			edit.sourceIndex = sourceIndex
		}
		return edit.editor.CopyRange(ctx, source, sourceOffset, offset, length)
	})
}

func (f *File) modify(writer Writer, apply func(*fileEdit) error) error {
	if f.isImmutable {
		return errkind.ReadOnly
	}
	f.editMu.Lock()
	defer f.editMu.Unlock()
	if f.edit == nil {
		content := f.GetState().Node.Root.Content
		upload := f.namespace.Tree.NewUpload()
		f.edit = &fileEdit{editor: f.namespace.Tree.Versions.NewFileEditor(content, upload), upload: upload, savedSize: content.Size, isAppendOnly: true}
	}
	if f.edit.failure != nil {
		return f.edit.failure
	}
	f.edit.writer = writer
	if err := tree.ClassifyBlockError(apply(f.edit)); err != nil {
		if kind := errkind.Of(err); kind == errkind.TooLarge || kind == errkind.Invalid {
			return err // The editor refused the arguments and changed nothing.
		}
		return f.fail(err)
	}
	now, size := f.namespace.Tree.Now(), f.edit.editor.Size()
	f.updateState(func(state *FileState) {
		state.IsDirty, state.hasEditor, state.Size, state.ModifyTime, state.ChangeTime = true, true, size, now, now
		if root := state.Node.Root; root.Mode&(modeSetUID|modeSetGID) != 0 && !writer.Credentials.IsRoot() {
			unprivileged := *root
			clearSetID(&unprivileged)
			state.Node.Root = &unprivileged
		}
	})
	return nil
}

// Save commits the uncommitted writes, and reports whether there were any. After a failure every later write and
// save fails in the same way.
func (f *File) Save(ctx context.Context) (isSaved bool, err error) {
	f.editMu.Lock()
	defer f.editMu.Unlock()
	return f.saveLocked(ctx)
}

func (f *File) saveLocked(ctx context.Context) (isSaved bool, err error) {
	edit, state := f.edit, f.GetState()
	if edit != nil && edit.failure != nil {
		return false, edit.failure
	}
	if !state.IsDirty || state.IsUnlinked {
		return false, nil
	}
	f.updateState(func(state *FileState) { state.isSaving = true })
	content, err := edit.editor.Flush(ctx)
	if err != nil {
		return false, f.fail(tree.ClassifyBlockError(err))
	}
	saved, err := f.namespace.Save(ctx, edit.writer.Credentials, SaveRequest{
		Replaces: state.Node, Content: content, Upload: edit.upload, SourceIndex: edit.sourceIndex,
		ModifyTime: state.ModifyTime, ChangeTime: state.ChangeTime, AccessTime: state.AccessTime,
		IsAppend: edit.isAppendOnly, AppendOffset: edit.savedSize, Path: edit.writer.GetPath(),
	})
	if err != nil {
		return false, f.fail(err)
	}
	if state.IsPrivate || !saved.Root.Content.Equal(content) {
		// The append went onto a newer version. The kernel's cached pages are still those of the editor, which stays.
		edit.savedSize, edit.isAppendOnly = content.Size, true
		f.updateState(func(state *FileState) {
			state.IsDirty, state.isSaving, state.IsPrivate, state.AccessTime = false, false, true, time.Time{}
		})
		return true, nil
	}
	f.updateState(func(state *FileState) {
		*state = FileState{Node: saved, Size: content.Size, IsUnlinked: state.IsUnlinked}
	})
	f.discardEdit()
	return true, nil
}

func (f *File) fail(err error) error {
	if errkind.Of(err) == errkind.Canceled {
		// EINTR would invite a retry, which cannot succeed.
		err = errkind.Unavailable.Errorf("the write was interrupted: %w", err)
	}
	f.edit.failure = err
	f.updateState(func(state *FileState) { state.IsPrivate, state.HasFailed, state.isSaving = true, true, false })
	return err
}

func (f *File) discardEdit() {
	if f.edit != nil {
		f.edit.upload.Close()
		f.edit = nil
		f.updateState(func(state *FileState) { state.hasEditor = false })
	}
}

// restampBlocks keeps garbage collection from taking the blocks of a long-lived edit, which no version names yet.
func (f *File) restampBlocks(ctx context.Context, epoch id.Epoch) error {
	f.editMu.Lock()
	defer f.editMu.Unlock()
	if f.edit == nil || f.edit.failure != nil || f.edit.upload.GetEpoch() >= epoch {
		return nil
	}
	return f.edit.upload.Reconfirm(ctx, epoch)
}
