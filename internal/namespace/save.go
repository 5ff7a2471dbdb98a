package namespace

import (
	"context"
	"fmt"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace/namespacepb"
	"github.com/pumalo/pumalo/internal/storage"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// Base names the content that an update replaces. Versions that differ only in attributes share a Base, so a
// chmod or a rename elsewhere does not make a save stale. The zero Base names whatever is current.
type Base struct {
	Identity        id.Identity
	ContentSequence uint64
}

// GetBase returns the Base of an existing node.
func GetBase(node tree.Node) Base { return Base{node.Identity, node.Root.ContentSequence} }

// Check fails with errkind.Stale unless current has the content that b names.
func (b Base) Check(current tree.Node) error {
	if b == (Base{}) || (current.Exists() && b == GetBase(current)) {
		return nil
	}
	return newStaleError(current)
}

func newStaleError(current tree.Node) error {
	if !current.Exists() {
		return errkind.Stale.Errorf("stale update refused: the file was deleted or replaced after it was read")
	}
	return errkind.Stale.Errorf("stale update refused: %q on %q saved version %s after the file was read",
		current.Root.Author, current.Root.Host, current.Pointer.Version)
}

func (b Base) encode() *namespacepb.Base {
	if b == (Base{}) {
		return nil
	}
	return &namespacepb.Base{Identity: b.Identity[:], ContentSequence: b.ContentSequence}
}

func decodeBase(encoded *namespacepb.Base) (base Base) {
	copy(base.Identity[:], encoded.GetIdentity())
	base.ContentSequence = encoded.GetContentSequence()
	return base
}

// SaveRequest replaces the content of a file.
type SaveRequest struct {
	// Replaces is the version on which Content is based.
	Replaces tree.Node
	// RequireExactVersion refuses the save also if only attributes changed since Replaces.
	RequireExactVersion bool

	// Content is the new data. Upload, which may be nil, holds its new blocks.
	Content version.Content
	Upload  storage.Upload
	// SourceIndex is as in pointer.Transaction.
	SourceIndex id.CommitIndex

	// ModifyTime and ChangeTime default to the present, and AccessTime to no change.
	ModifyTime, ChangeTime, AccessTime time.Time

	// IsAppend states that the only new data is Content from AppendOffset on. It is then appended to whatever
	// version is current, and is never stale while the file exists.
	IsAppend     bool
	AppendOffset int64

	// Path names the file in the list of refused saves.
	Path string
}

// Save commits a new version of a file. The caller has checked write permission. A stale save fails with
// errkind.Stale, and its content is kept as a refused save.
func (n *Namespace) Save(ctx context.Context, credentials *Credentials, request SaveRequest) (tree.Node, error) {
	var current tree.Node
	change, _, err := n.Tree.Update(ctx, func(change *tree.Change) (err error) {
		if current, err = change.Load(ctx, request.Replaces.Identity); err != nil {
			return err
		}
		content, err := n.rebaseContent(ctx, change, request, current)
		if err != nil {
			return err
		}
		credentials.LockSession.Require(change)
		change.Author = n.GetAuthor(credentials)
		change.RequireUpload(request.Upload)
		change.RequireSource(request.SourceIndex)
		root := change.Modify(current)
		// Truncating an empty file, as each user of a lock file does, makes no other save stale.
		if content.Size > 0 || root.Content.Size > 0 {
			root.Content, root.ContentSequence = content, root.Sequence
		}
		root.ModifyTime = change.Time
		if !request.ModifyTime.IsZero() {
			root.ModifyTime = request.ModifyTime
		}
		if !request.ChangeTime.IsZero() && current.Pointer.Version == request.Replaces.Pointer.Version {
			root.ChangeTime = request.ChangeTime
		}
		if !request.AccessTime.IsZero() {
			root.AccessTime = request.AccessTime
		}
		if !credentials.IsRoot() {
			clearSetID(root)
		}
		return nil
	})
	if err == nil {
		return change.GetResult(current.Identity), nil
	}
	if errkind.Of(err) == errkind.Stale {
		err = n.RefuseSave(ctx, credentials, request, current, err)
	}
	return tree.Node{}, err
}

// RefuseSave keeps the content of request, which lost to winner, and returns staleErr with the version that holds it.
func (n *Namespace) RefuseSave(ctx context.Context, credentials *Credentials, request SaveRequest, winner tree.Node, staleErr error) error {
	if request.Content.Size == 0 {
		return staleErr
	}
	kept, err := n.KeepRefusedSave(ctx, credentials, request, winner)
	if err != nil {
		return fmt.Errorf("%w; the refused content could not be kept: %v", staleErr, err) //nolint:errorlint // The kind stays Stale.
	}
	return fmt.Errorf("%w; the refused content is kept as version %s", staleErr, kept)
}

// rebaseContent returns the content that request gives to the current version, or an errkind.Stale error.
func (n *Namespace) rebaseContent(ctx context.Context, change *tree.Change, request SaveRequest, current tree.Node) (version.Content, error) {
	if request.RequireExactVersion && current.Pointer.Version != request.Replaces.Pointer.Version {
		return version.Content{}, newStaleError(current)
	}
	staleErr := GetBase(request.Replaces).Check(current)
	if staleErr == nil || !request.IsAppend || !current.Exists() {
		return request.Content, staleErr
	}
	editor := n.Tree.Versions.NewFileEditor(current.Root.Content, change.GetUpload())
	err := editor.CopyRange(ctx, request.Content, request.AppendOffset, editor.Size(), request.Content.Size-request.AppendOffset)
	if err != nil {
		return version.Content{}, tree.ClassifyBlockError(err)
	}
	content, err := editor.Flush(ctx)
	return content, tree.ClassifyBlockError(err)
}
