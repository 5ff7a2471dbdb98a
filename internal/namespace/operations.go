package namespace

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace/namespacepb"
	"github.com/pumalo/pumalo/internal/storage"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// Entry addresses a name in a directory.
type Entry struct {
	Directory id.Identity
	Name      string
	// Base, if not zero, is the content that the caller believes the entry to have. Replacing, moving or removing
	// other content fails with errkind.Stale.
	Base Base
}

// NewNode describes a file, directory, symlink or special file to create.
type NewNode struct {
	Kind version.Kind
	Mode uint32
	// Umask applies to Mode unless the directory has a default ACL.
	Umask  uint32
	Device uint64
	// Content is the data or the symlink target. Upload, which may be nil, holds its new blocks.
	Content version.Content
	Upload  storage.Upload
	// SourceIndex is as in pointer.Transaction.
	SourceIndex id.CommitIndex
	// ModifyTime defaults to the present.
	ModifyTime time.Time
}

// RenameMode selects what Rename does about an existing target.
type RenameMode uint8

// The rename modes.
const (
	RenameReplace RenameMode = iota
	RenameNoReplace
	RenameExchange
)

var renameKinds = [...]namespacepb.Operation_Kind{
	RenameReplace:   namespacepb.Operation_KIND_RENAME,
	RenameNoReplace: namespacepb.Operation_KIND_RENAME_NO_REPLACE,
	RenameExchange:  namespacepb.Operation_KIND_EXCHANGE,
}

// Outcome is the state after a directory operation.
type Outcome struct {
	// Node is the created, linked or renamed node.
	Node tree.Node
	// Target is the node that had the name before. It has no Root if the operation deleted it, and no Identity
	// if the name was unused.
	Target tree.Node
}

// Create adds a new node under an unused name.
func (n *Namespace) Create(ctx context.Context, credentials *Credentials, entry Entry, node NewNode) (tree.Node, error) {
	if node.Kind == version.KindSymlink && (node.Content.Size == 0 || node.Content.Size >= MaxPathLength) {
		return tree.Node{}, errkind.NameTooLong.Errorf("symlink target has %d bytes; expected 1 to %d", node.Content.Size, MaxPathLength-1)
	}
	pending := n.newPendingOperation(namespacepb.Operation_KIND_CREATE, credentials, entry)
	pending.operation.NewRoot, pending.operation.SourceIndex, pending.upload = n.newRoot(node).Encode(), uint64(node.SourceIndex), node.Upload
	pending.operation.UmaskClearedMode = node.Mode & node.Umask
	outcome, err := n.execute(ctx, pending)
	return outcome.Node, err
}

func (n *Namespace) newRoot(node NewNode) *version.Root {
	now := n.Tree.Now()
	root := &version.Root{
		Identity: id.NewIdentity(), Sequence: 1, ContentSequence: 1, Kind: node.Kind, Mode: node.Mode &^ node.Umask & 0o7777, Device: node.Device,
		AccessTime: now, ModifyTime: now, ChangeTime: now, Content: node.Content,
	}
	if !node.ModifyTime.IsZero() {
		root.ModifyTime = node.ModifyTime
	}
	return root
}

// Link gives an existing file an additional name.
func (n *Namespace) Link(ctx context.Context, credentials *Credentials, entry Entry, file id.Identity) (tree.Node, error) {
	outcome, err := n.execute(ctx, n.newLink(credentials, entry, file))
	return outcome.Node, err
}

// CheckLink returns the error that Link would return now, and changes nothing.
func (n *Namespace) CheckLink(ctx context.Context, credentials *Credentials, entry Entry, file id.Identity) error {
	return n.checkOperation(ctx, credentials, n.newLink(credentials, entry, file))
}

func (n *Namespace) newLink(credentials *Credentials, entry Entry, file id.Identity) *pendingOperation {
	pending := n.newPendingOperation(namespacepb.Operation_KIND_LINK, credentials, entry)
	pending.operation.Identity = file[:]
	return pending
}

// Unlink removes a name of anything but a directory.
func (n *Namespace) Unlink(ctx context.Context, credentials *Credentials, entry Entry) (Outcome, error) {
	return n.execute(ctx, n.newPendingOperation(namespacepb.Operation_KIND_UNLINK, credentials, entry))
}

// CheckUnlink returns the error that Unlink would return now, and changes nothing.
func (n *Namespace) CheckUnlink(ctx context.Context, credentials *Credentials, entry Entry) error {
	return n.checkOperation(ctx, credentials, n.newPendingOperation(namespacepb.Operation_KIND_UNLINK, credentials, entry))
}

// RemoveDirectory removes an empty directory.
func (n *Namespace) RemoveDirectory(ctx context.Context, credentials *Credentials, entry Entry) (Outcome, error) {
	return n.execute(ctx, n.newPendingOperation(namespacepb.Operation_KIND_REMOVE_DIRECTORY, credentials, entry))
}

// Rename moves source to target atomically.
func (n *Namespace) Rename(ctx context.Context, credentials *Credentials, source, target Entry, mode RenameMode) (Outcome, error) {
	if err := CheckName(source.Directory, source.Name); err != nil {
		return Outcome{}, err
	}
	return n.execute(ctx, n.newRename(credentials, source, target, mode))
}

// CheckRename returns the error that Rename would return now, and changes nothing.
func (n *Namespace) CheckRename(ctx context.Context, credentials *Credentials, source, target Entry, mode RenameMode) error {
	return n.checkOperation(ctx, credentials, n.newRename(credentials, source, target, mode))
}

func (n *Namespace) newRename(credentials *Credentials, source, target Entry, mode RenameMode) *pendingOperation {
	pending := n.newPendingOperation(renameKinds[mode], credentials, target)
	operation := pending.operation
	operation.SourceDirectory, operation.SourceName, operation.SourceBase = source.Directory[:], []byte(source.Name), source.Base.encode()
	return pending
}

var errChecked = errors.New("the operation was only checked")

// checkOperation drafts pending and discards the draft.
func (n *Namespace) checkOperation(ctx context.Context, credentials *Credentials, pending *pendingOperation) error {
	_, _, err := n.Update(ctx, credentials, func(change *Change) error {
		_, err := n.applyOperation(ctx, change.drafts, pending.operation)
		return cmp.Or(err, errChecked)
	})
	if errors.Is(err, errChecked) {
		return nil
	}
	return err
}

func (n *Namespace) newPendingOperation(kind namespacepb.Operation_Kind, credentials *Credentials, entry Entry) *pendingOperation {
	return &pendingOperation{lockSession: credentials.LockSession, mayForward: true, yieldsToOwner: true, operation: &namespacepb.Operation{
		Kind: kind, Directory: entry.Directory[:], Name: []byte(entry.Name), TargetBase: entry.Base.encode(),
		Uid: credentials.UID, Gid: credentials.GID, Groups: credentials.Groups, User: credentials.User, Host: n.host,
	}}
}

// execute commits pending. It follows the pointer.OutagePolicy of ctx.
func (n *Namespace) execute(ctx context.Context, pending *pendingOperation) (Outcome, error) {
	for {
		outcome, err := n.executeOnce(ctx, pending)
		if err == nil {
			return outcome, nil
		}
		if err := n.Tree.WaitThroughOutage(ctx, err); err != nil {
			return outcome, err
		}
		pending.operation.RequestSession, pending.operation.RequestSequence = nil, 0 // forward has released that ID.
	}
}

// executeOnce commits pending, at the directory's owner if the directory is contended.
func (n *Namespace) executeOnce(ctx context.Context, pending *pendingOperation) (Outcome, error) {
	directory := id.Identity(pending.operation.Directory)
	if err := CheckName(directory, string(pending.operation.Name)); err != nil {
		return Outcome{}, err
	}
	var result operationResult
	if result.err = errContended; !pending.mayForward || !n.batches.isContended(directory) && n.Tree.Ring.GetOwner(directory) == "" {
		result = n.submit(ctx, *pending)
	}
	if result.err == errContended { //nolint:errorlint // The sentinel is never wrapped.
		result = n.forward(ctx, *pending)
	}
	return result.Outcome, result.err
}
