package namespace

import (
	"context"
	"slices"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace/namespacepb"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// applyOperation drafts operation in drafts, which other users' operations share. The nodes of the outcome are drafts
// until the commit.
func (n *Namespace) applyOperation(ctx context.Context, drafts *tree.Change, operation *namespacepb.Operation) (Outcome, error) {
	c := n.newOperationChange(drafts, operation)
	return c.applyOperation(ctx, operation, c.LookupEntry)
}

func (n *Namespace) newOperationChange(drafts *tree.Change, operation *namespacepb.Operation) *Change {
	drafts.Author = tree.Author{User: operation.User, Host: operation.Host}
	return &Change{
		namespace: n, drafts: drafts, author: drafts.Author, isPrepared: operation.IsPrepared, umaskClearedMode: operation.UmaskClearedMode,
		credentials: &Credentials{UID: operation.Uid, GID: operation.Gid, Groups: operation.Groups, User: operation.User},
	}
}

func (c *Change) applyOperation(ctx context.Context, operation *namespacepb.Operation, lookUp func(context.Context, Entry) (Location, error)) (outcome Outcome, err error) {
	lookUpEncoded := func(directoryField, name []byte, base *namespacepb.Base) (Location, error) {
		directory, err := id.IdentityFromBytes(directoryField)
		if err != nil {
			return Location{}, err
		}
		return lookUp(ctx, Entry{Directory: directory, Name: string(name), Base: decodeBase(base)})
	}
	target, err := lookUpEncoded(operation.Directory, operation.Name, operation.TargetBase)
	if err != nil {
		return outcome, err
	}
	outcome.Target = target.Node
	switch kind, targetBase := operation.Kind, decodeBase(operation.TargetBase); kind {
	case namespacepb.Operation_KIND_CREATE:
		outcome.Node, err = c.applyCreate(ctx, target, operation)
	case namespacepb.Operation_KIND_LINK:
		if outcome.Node, err = c.loadEncoded(ctx, operation.Identity); err != nil {
			return outcome, err
		}
		if target.Node.Exists() && outcome.Node.Exists() && !outcome.Node.IsDirectory() {
			return outcome, errkind.Exists
		}
		err = c.Link(ctx, target, outcome.Node)
	case namespacepb.Operation_KIND_UNLINK, namespacepb.Operation_KIND_REMOVE_DIRECTORY:
		err = c.Remove(ctx, target, kind == namespacepb.Operation_KIND_REMOVE_DIRECTORY, targetBase)
	case namespacepb.Operation_KIND_RENAME, namespacepb.Operation_KIND_RENAME_NO_REPLACE, namespacepb.Operation_KIND_EXCHANGE:
		var source Location
		if source, err = lookUpEncoded(operation.SourceDirectory, operation.SourceName, operation.SourceBase); err == nil {
			outcome.Node = source.Node
			err = c.Rename(ctx, source, target, decodeBase(operation.SourceBase), targetBase, RenameMode(slices.Index(renameKinds[:], kind)))
		}
	default:
		err = errkind.Unsupported.Errorf("unknown directory operation %d", kind)
	}
	return outcome, err
}

func (c *Change) applyCreate(ctx context.Context, target Location, operation *namespacepb.Operation) (tree.Node, error) {
	root, err := version.DecodeRoot(operation.NewRoot)
	if err != nil {
		return tree.Node{}, err
	}
	if target.Node.Exists() {
		return tree.Node{}, errkind.Exists
	}
	node, err := c.Create(ctx, target, root, nil)
	if err != nil {
		return node, err
	}
	c.RequireSource(id.CommitIndex(operation.SourceIndex))
	for sources := operation.SourceIdentities; len(sources) >= len(id.Identity{}); sources = sources[len(id.Identity{}):] {
		c.RequireUnpurged(id.Identity(sources))
	}
	return node, nil
}

func (c *Change) loadEncoded(ctx context.Context, field []byte) (tree.Node, error) {
	identity, err := id.IdentityFromBytes(field)
	if err != nil {
		return tree.Node{}, err
	}
	return c.Load(ctx, identity)
}
