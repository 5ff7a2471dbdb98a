package namespace

import (
	"context"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/storage"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// ContentUpdate gives a file new content.
type ContentUpdate struct {
	Identity id.Identity
	// Directory is as in Change.SetDirectory.
	Directory id.Identity
	// GetContent returns the content that replaces current, which exists, or the refusal. It runs for each attempt.
	GetContent func(change *Change, current tree.Node) (version.Content, error)
	// Upload, which may be nil, holds new blocks of that content.
	Upload storage.Upload
	// SourceIndex is as in pointer.Transaction.
	SourceIndex id.CommitIndex

	// ModifyTime defaults to the present, and AccessTime to no change.
	ModifyTime, AccessTime time.Time
	// ChangeTime replaces the present if ChangeTimeVersion is still the current version.
	ChangeTime        time.Time
	ChangeTimeVersion id.Version

	// ModeAfterWrites is a mode that was set after the content was written. Its set-ID bits are not revoked.
	ModeAfterWrites uint32

	// RequestID, if not zero, makes a repetition of the update fail with a *pointer.DuplicateError.
	RequestID pointer.RequestID
}

// UpdateContent commits a new version of a file. The caller has checked write permission. previous is the version that
// was replaced or, after an errkind.Stale error, the one that was current.
func (n *Namespace) UpdateContent(ctx context.Context, credentials *Credentials, update ContentUpdate) (saved, previous tree.Node, err error) {
	change, _, err := n.Update(ctx, credentials, func(change *Change) (err error) {
		if previous, err = change.Load(ctx, update.Identity); err != nil {
			return err
		}
		if !previous.Exists() {
			return NewStaleError(previous)
		}
		content, err := update.GetContent(change, previous)
		if err != nil {
			return err
		}
		change.SetDirectory(update.Directory)
		change.drafts.IsContended = previous.Root.Content.Size == 0 && n.IsContended(update.Directory)
		change.RequireUpload(update.Upload)
		change.RequireSource(update.SourceIndex)
		if update.RequestID != (pointer.RequestID{}) {
			change.drafts.Transaction.Operations = []pointer.Operation{{ID: update.RequestID}}
		}
		return change.Modify(ctx, previous, func(credentials *Credentials, root *version.Root) error {
			// Truncating an empty file, as each user of a lock file does, makes no other save stale.
			if content.Size > 0 || root.Content.Size > 0 {
				root.Content, root.ContentSequence = content, root.Sequence
			}
			update.setTimes(root, previous)
			if root.Mode != update.ModeAfterWrites {
				credentials.RevokeSetID(root)
			}
			return nil
		})
	})
	if err != nil {
		return tree.Node{}, previous, err
	}
	return change.GetResult(update.Identity), previous, nil
}

func (u *ContentUpdate) setTimes(root *version.Root, previous tree.Node) {
	root.ModifyTime = root.ChangeTime
	if !u.ModifyTime.IsZero() {
		root.ModifyTime = u.ModifyTime
	}
	if !u.ChangeTime.IsZero() && previous.Pointer.Version == u.ChangeTimeVersion {
		root.ChangeTime = u.ChangeTime
	}
	if !u.AccessTime.IsZero() {
		root.AccessTime = u.AccessTime
	}
}

// RevokeSetID removes from root the privileges that a write with these credentials revokes.
func (c *Credentials) RevokeSetID(root *version.Root) {
	if !c.IsRoot() {
		c.clearSetID(root)
	}
}

// SaveRequest replaces the whole content of a file.
type SaveRequest struct {
	// Replaces is the version on which Content is based.
	Replaces tree.Node
	// RequireExactVersion refuses the save also if only attributes changed since Replaces.
	RequireExactVersion bool

	// Content is the new data. Upload, which may be nil, holds its new blocks.
	Content version.Content
	Upload  storage.Upload
	// SourceIndex and SourceIdentities are as in pointer.Transaction.
	SourceIndex      id.CommitIndex
	SourceIdentities []id.Identity

	// Directory is as in Change.SetDirectory.
	Directory id.Identity
	// Path names the file in the list of conflicts.
	Path string
}

// Save commits a new version of a file. The caller has checked write permission. A stale save fails with
// errkind.Stale, and its content is kept as a conflict.
func (n *Namespace) Save(ctx context.Context, credentials *Credentials, request SaveRequest) (tree.Node, error) {
	saved, current, err := n.UpdateContent(ctx, credentials, ContentUpdate{
		Identity: request.Replaces.Identity, Directory: request.Directory, Upload: request.Upload, SourceIndex: request.SourceIndex,
		GetContent: func(_ *Change, current tree.Node) (version.Content, error) {
			if request.RequireExactVersion && current.Pointer.Version != request.Replaces.Pointer.Version {
				return version.Content{}, NewStaleError(current)
			}
			return request.Content, GetBase(request.Replaces).Check(current)
		},
	})
	if errkind.Of(err) == errkind.Stale {
		err = n.RefuseSave(ctx, credentials, request, current, err)
	}
	return saved, err
}

// RefuseSave keeps the content of request, which lost to winner, and returns staleErr with the version that holds it.
func (n *Namespace) RefuseSave(ctx context.Context, credentials *Credentials, request SaveRequest, winner tree.Node, staleErr error) error {
	if request.Content.Size == 0 {
		return staleErr
	}
	kept, err := n.KeepUnsavedContent(ctx, credentials, request, ConflictStale, winner)
	return DescribeKeptContent(staleErr, kept, err)
}
