package namespace

import (
	"context"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace/namespacepb"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// maxDirectoryDepth bounds the ancestors that a directory rename examines.
const maxDirectoryDepth = MaxPathLength / 2

// application applies one operation to a change that other operations share. Every method completes its checks
// before its first draft, so a refused operation leaves the change as it was.
type application struct {
	change      *tree.Change
	operation   *namespacepb.Operation
	credentials *Credentials
	directory   tree.Node
	name        string
	target      tree.Node // what name is in directory
}

// applyOperation drafts operation. The nodes of the outcome are drafts until the change commits.
func applyOperation(ctx context.Context, change *tree.Change, operation *namespacepb.Operation) (Outcome, error) {
	a := application{
		change: change, operation: operation, name: string(operation.Name),
		credentials: &Credentials{UID: operation.Uid, GID: operation.Gid, Groups: operation.Groups},
	}
	change.Author = tree.Author{User: operation.User, Host: operation.Host}
	var err error
	if a.directory, a.target, err = a.lookup(ctx, operation.Directory, a.name); err != nil {
		return Outcome{}, err
	}
	var node tree.Node
	switch operation.Kind {
	case namespacepb.Operation_KIND_CREATE:
		node, err = a.create()
	case namespacepb.Operation_KIND_LINK:
		node, err = a.link(ctx)
	case namespacepb.Operation_KIND_UNLINK, namespacepb.Operation_KIND_REMOVE_DIRECTORY:
		err = a.remove(ctx)
	case namespacepb.Operation_KIND_RENAME, namespacepb.Operation_KIND_RENAME_NO_REPLACE, namespacepb.Operation_KIND_EXCHANGE:
		node, err = a.rename(ctx)
	default:
		err = errkind.Unsupported.Errorf("unknown directory operation %d", operation.Kind)
	}
	return Outcome{Node: node, Target: a.target}, err
}

func (a *application) load(ctx context.Context, field []byte) (tree.Node, error) {
	identity, err := id.IdentityFromBytes(field)
	if err != nil {
		return tree.Node{}, err
	}
	return a.change.Load(ctx, identity)
}

func (a *application) lookup(ctx context.Context, directoryField []byte, name string) (directory, child tree.Node, err error) {
	if directory, err = a.load(ctx, directoryField); err != nil {
		return directory, child, err
	}
	if err = CheckName(directory.Identity, name); err != nil {
		return directory, child, err
	}
	if err = a.credentials.CheckDirectory(directory, AccessExecute); err != nil {
		return directory, child, err
	}
	child, err = a.change.Lookup(ctx, directory, name)
	return directory, child, err
}

func (a *application) checkNewName() error {
	if a.target.Exists() {
		return errkind.Exists
	}
	return a.credentials.CheckDirectory(a.directory, AccessWrite)
}

func (a *application) create() (tree.Node, error) {
	root, err := version.DecodeRoot(a.operation.NewRoot)
	if err != nil {
		return tree.Node{}, err
	}
	if err := a.checkNewName(); err != nil {
		return tree.Node{}, err
	}
	if (root.Kind == version.KindBlockDevice || root.Kind == version.KindCharacterDevice) && !a.credentials.IsRoot() {
		return tree.Node{}, errkind.NotPermitted
	}
	a.credentials.InitializeOwnership(root, a.directory)
	a.change.RequireSource(id.CommitIndex(a.operation.SourceIndex))
	node := a.change.Create(root)
	AddEntry(a.change, a.directory, a.name, node)
	return node, nil
}

func (a *application) link(ctx context.Context) (tree.Node, error) {
	file, err := a.load(ctx, a.operation.Identity)
	switch {
	case err != nil:
		return file, err
	case !file.Exists():
		return file, errkind.NotFound
	case file.IsDirectory():
		return file, errkind.NotPermitted
	}
	if err := a.checkNewName(); err != nil {
		return file, err
	}
	a.change.Modify(file).LinkCount++
	AddEntry(a.change, a.directory, a.name, file)
	return file, nil
}

func (a *application) remove(ctx context.Context) error {
	if !a.target.Exists() {
		return errkind.NotFound
	}
	if err := a.checkReplaceable(ctx, a.operation.Kind == namespacepb.Operation_KIND_REMOVE_DIRECTORY); err != nil {
		return err
	}
	a.change.GetUpload().UseReserve() // Removing files is how a full cluster regains space.
	RemoveEntry(a.change, a.directory, a.name, a.target)
	DropLink(a.change, a.target)
	return nil
}

// checkReplaceable fails unless the existing target may be removed by an operation on a directory or on a file.
func (a *application) checkReplaceable(ctx context.Context, expectDirectory bool) error {
	if err := a.credentials.CheckRemoval(a.directory, a.target); err != nil {
		return err
	}
	switch {
	case expectDirectory && !a.target.IsDirectory():
		return errkind.NotDirectory
	case !expectDirectory && a.target.IsDirectory():
		return errkind.IsDirectory
	case !expectDirectory:
		return decodeBase(a.operation.TargetBase).Check(a.target)
	}
	isEmpty, err := a.change.IsEmptyDirectory(ctx, a.target)
	if err == nil && !isEmpty {
		return errkind.NotEmpty
	}
	return err
}

func (a *application) rename(ctx context.Context) (tree.Node, error) {
	sourceName := string(a.operation.SourceName)
	sourceDirectory, source, err := a.lookup(ctx, a.operation.SourceDirectory, sourceName)
	isExchange := a.operation.Kind == namespacepb.Operation_KIND_EXCHANGE
	switch {
	case err != nil:
		return source, err
	case !source.Exists(), isExchange && !a.target.Exists():
		return source, errkind.NotFound
	case a.target.Exists() && a.operation.Kind == namespacepb.Operation_KIND_RENAME_NO_REPLACE:
		return source, errkind.Exists
	case source.Identity == a.target.Identity:
		return source, nil
	}
	if err := a.checkMove(ctx, sourceDirectory, source, a.directory, decodeBase(a.operation.SourceBase)); err != nil {
		return source, err
	}
	if isExchange {
		err = a.checkMove(ctx, a.directory, a.target, sourceDirectory, decodeBase(a.operation.TargetBase))
	} else if a.target.Exists() {
		err = a.checkReplaceable(ctx, source.IsDirectory())
	}
	if err != nil {
		return source, err
	}

	RemoveEntry(a.change, sourceDirectory, sourceName, source)
	if a.target.Exists() {
		RemoveEntry(a.change, a.directory, a.name, a.target)
		if isExchange {
			a.placeMoved(a.target, sourceDirectory, sourceName, source)
		} else {
			DropLink(a.change, a.target)
		}
	}
	a.placeMoved(source, a.directory, a.name, a.target)
	return source, nil
}

// checkMove fails unless node may move from one directory to another.
func (a *application) checkMove(ctx context.Context, from, node, to tree.Node, base Base) error {
	movesDirectory := node.IsDirectory() && from.Identity != to.Identity
	if movesDirectory {
		if err := a.checkNotAncestor(ctx, node, to); err != nil {
			return err
		}
	}
	if err := a.credentials.CheckRemoval(from, node); err != nil {
		return err
	}
	if err := a.credentials.CheckDirectory(to, AccessWrite); err != nil {
		return err
	}
	if movesDirectory {
		return a.credentials.CheckAccess(node.Root, AccessWrite)
	}
	return base.Check(node)
}

// checkNotAncestor loads every ancestor of destination, which makes each a condition of the transaction. So two
// concurrent renames cannot form a cycle.
func (a *application) checkNotAncestor(ctx context.Context, moved, destination tree.Node) error {
	for range maxDirectoryDepth {
		if destination.Identity == moved.Identity {
			return errkind.Invalid.Errorf("a directory cannot move into its own subtree")
		}
		if destination.Identity == id.RootIdentity {
			return nil
		}
		var err error
		if destination, err = a.change.Load(ctx, destination.Root.ParentDirectory); err != nil {
			return err
		}
		if !destination.Exists() {
			return errkind.NotFound
		}
	}
	return errkind.NameTooLong.Errorf("the destination is more than %d directories deep", maxDirectoryDepth)
}

func (a *application) placeMoved(node, directory tree.Node, name string, replaced tree.Node) {
	root := a.change.Modify(node)
	root.Replaced = replaced.Pointer.Version
	if node.IsDirectory() {
		root.ParentDirectory = directory.Identity
	}
	AddEntry(a.change, directory, name, node)
}

// AddEntry drafts name for node in directory, and counts a subdirectory in the directory's link count.
// The link count of a file must include name already.
func AddEntry(change *tree.Change, directory tree.Node, name string, node tree.Node) {
	change.SetEntry(directory, version.Entry{Name: name, Identity: node.Identity, Kind: node.Root.Kind})
	if node.IsDirectory() {
		change.Modify(directory).LinkCount++
	} else {
		change.SetFileParent(node, directory)
	}
}

// RemoveEntry is the inverse of AddEntry.
func RemoveEntry(change *tree.Change, directory tree.Node, name string, node tree.Node) {
	change.SetEntry(directory, version.Entry{Name: name})
	if node.IsDirectory() {
		change.Modify(directory).LinkCount--
		change.Transaction.UnlinkedDirectories = append(change.Transaction.UnlinkedDirectories, node.Identity)
	}
}

// DropLink drafts the loss of one of node's names. It always swaps the node's pointer, so that it conflicts with
// a concurrent save.
func DropLink(change *tree.Change, node tree.Node) {
	if node.IsDirectory() || node.Root.LinkCount <= 1 {
		change.Delete(node)
	} else {
		change.Modify(node).LinkCount--
	}
}
