package namespace

import (
	"context"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace/namespacepb"
	"github.com/pumalo/pumalo/internal/storage"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// DeferredFile is a new file whose name is committed together with its first content.
type DeferredFile struct {
	// Root comes from PrepareFile, and has the content and attributes to commit. Upload, which may be nil, holds its new blocks.
	Root   version.Root
	Upload storage.Upload
	// SourceIndex and SourceIdentities are as in pointer.Transaction.
	SourceIndex      id.CommitIndex
	SourceIdentities []id.Identity
}

// PrepareFile makes the checks of a create in directory, whose name the caller has just found unused, and commits
// nothing. It returns an empty file with sequence number zero and no pointer, or a node that does not exist if the create
// must be committed now.
func (n *Namespace) PrepareFile(credentials *Credentials, directory tree.Node, name string, mode, umask uint32) tree.Node {
	if !n.DefersCreates() || CheckName(directory.Identity, name) != nil || credentials.CheckDirectory(directory, AccessWrite|AccessExecute) != nil {
		return tree.Node{}
	}
	root := n.newRoot(NewNode{Kind: version.KindFile, Mode: mode, Umask: umask})
	root.Sequence, root.ContentSequence, root.Author, root.Host = 0, 0, credentials.User, n.host
	credentials.InitializeOwnership(root, directory, mode&umask)
	return tree.Node{Identity: root.Identity, Root: root}
}

// CommitFile commits file under entry. It fails with errkind.Exists if the name is in use, and with errkind.NotFound if the
// directory was removed. The permissions are those that PrepareFile checked.
func (n *Namespace) CommitFile(ctx context.Context, credentials *Credentials, entry Entry, file DeferredFile) (tree.Node, error) {
	// A directory's transactions run in order, and one that waits long for its blocks is likely to conflict.
	if file.Root.Content.Size > version.BlockSize {
		if err := file.Upload.Wait(ctx); err != nil {
			return tree.Node{}, err
		}
	}
	pending := n.newPendingOperation(namespacepb.Operation_KIND_CREATE, credentials, entry)
	operation := pending.operation
	operation.NewRoot, operation.SourceIndex, operation.IsPrepared = file.Root.Encode(), uint64(file.SourceIndex), true
	for _, source := range file.SourceIdentities {
		operation.SourceIdentities = append(operation.SourceIdentities, source[:]...)
	}
	pending.upload = file.Upload
	outcome, err := n.execute(ctx, pending)
	return outcome.Node, err
}
