package namespace

import (
	"context"
	"errors"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/location"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// Each Location that a mutation takes comes from Change.Lookup, after the last mutation of its name.

// maxDirectoryDepth bounds the ancestors that a directory rename examines.
const maxDirectoryDepth = MaxPathLength / 2

// Create drafts root, which it takes ownership of, as a new identity at target. It replaces a node there, unless that is a
// directory. setAttributes, which may be nil, runs once root has its owner and what it inherits from the directory.
func (c *Change) Create(ctx context.Context, target Location, root *version.Root, setAttributes AttributeEdit) (tree.Node, error) {
	if err := c.checkReplacement(ctx, target, false); err != nil {
		return tree.Node{}, err
	}
	if (root.Kind == version.KindBlockDevice || root.Kind == version.KindCharacterDevice) && !c.credentials.IsRoot() {
		return tree.Node{}, errkind.NotPermitted.Errorf("only root may create a device")
	}
	if !c.isPrepared {
		c.credentials.InitializeOwnership(root, target.Parent, c.umaskClearedMode)
	}
	if setAttributes != nil {
		if err := setAttributes(c.credentials, root); err != nil {
			return tree.Node{}, err
		}
	}
	if err := c.admit(ctx, appendRemoval([]effect{{after: root, to: target}}, target)...); err != nil {
		return tree.Node{}, err
	}
	recordReplacement(root, target.Node)
	node := c.drafts.Create(root)
	c.unlink(target)
	c.addEntry(target, node)
	return node, nil
}

// Link drafts target as an additional name of file. It replaces a node there, unless that is a directory.
func (c *Change) Link(ctx context.Context, target Location, file tree.Node) error {
	switch {
	case !file.Exists():
		return errkind.NotFound
	case file.IsDirectory():
		return errkind.NotPermitted
	case file.IsLost():
		return tree.NewLostError()
	case file.Root.LinkCount >= location.MaxLinkCount:
		return errkind.TooManyLinks.Errorf("the file has %d names, and the limit is %d", file.Root.LinkCount, location.MaxLinkCount)
	}
	if err := c.checkReplacement(ctx, target, false); err != nil {
		return err
	}
	if err := c.admit(ctx, appendRemoval([]effect{{before: file, after: file.Root, to: target}}, target)...); err != nil {
		return err
	}
	c.drafts.Modify(file).LinkCount++
	c.unlink(target)
	c.addEntry(target, file)
	return nil
}

// Remove drafts the removal of target, which is an empty directory if isDirectory is set and anything else otherwise. It
// must have the content that base names.
func (c *Change) Remove(ctx context.Context, target Location, isDirectory bool, base Base) error {
	if !target.Node.Exists() {
		return errkind.NotFound
	}
	if err := c.checkReplacement(ctx, target, isDirectory); errors.Is(err, errkind.NotEmpty) && c.namespace.IsUnlistable(ctx, target.Node) {
		return c.RemoveUnlistable(ctx, target)
	} else if err != nil {
		return err
	}
	if err := checkFileBase(target.Node, base); err != nil {
		return err
	}
	return c.unlinkAdmitted(ctx, target)
}

// unlinkAdmitted is the end of a removal whose permissions are checked.
func (c *Change) unlinkAdmitted(ctx context.Context, target Location) error {
	if err := c.admit(ctx, appendRemoval(nil, target)...); err != nil {
		return err
	}
	c.drafts.GetUpload().UseReserve() // Removing files is how a full cluster regains space.
	c.unlink(target)
	return nil
}

// Rename drafts the move of source to target. Each must have the content that its base names, if it exists.
func (c *Change) Rename(ctx context.Context, source, target Location, sourceBase, targetBase Base, mode RenameMode) error {
	moved, isExchange := source.Node, mode == RenameExchange
	switch {
	case !moved.Exists(), isExchange && !target.Node.Exists():
		return errkind.NotFound
	case target.Node.Exists() && mode == RenameNoReplace:
		return errkind.Exists
	case moved.Identity == target.Node.Identity:
		return nil
	}
	err := c.checkMove(ctx, source, target.Parent, sourceBase)
	effects := []effect{{before: moved, after: moved.Root, from: source, to: target}}
	switch {
	case err != nil:
	case isExchange:
		err = c.checkMove(ctx, target, source.Parent, targetBase)
		effects = append(effects, effect{before: target.Node, after: target.Node.Root, from: target, to: source})
	case target.Node.Exists():
		if err = c.checkReplacement(ctx, target, moved.IsDirectory()); err == nil {
			err = checkFileBase(target.Node, targetBase)
		}
		effects = appendRemoval(effects, target)
	}
	if err == nil {
		err = c.admit(ctx, effects...)
	}
	if err != nil {
		return err
	}

	c.removeEntry(source)
	if isExchange {
		c.removeEntry(target)
		c.placeMoved(target.Node, source)
	} else {
		c.unlink(target)
	}
	c.placeMoved(moved, target)
	return nil
}

// Modify drafts the next version of node, which exists, with the content and attributes that edit gives it. edit makes
// the permission checks, and changes neither the link count nor a directory's entries.
func (c *Change) Modify(ctx context.Context, node tree.Node, edit AttributeEdit) error {
	if node.IsLost() {
		return tree.NewLostError()
	}
	next := c.drafts.PreviewNext(node)
	if err := edit(c.credentials, &next); err != nil {
		return err
	}
	if next.DropLineageIfOversized(); next.Origin == node.Root.Origin && !next.Content.Equal(node.Root.Content) {
		next.Origin = version.Origin{}
	}
	if err := c.admit(ctx, effect{before: node, after: &next}); err != nil {
		return err
	}
	if node.IsDirectory() && !node.Pointer.Version.IsZero() && (next.UID != node.Root.UID || next.GID != node.Root.GID) {
		// The kernel checks ownership against what the last lookup found, so its cached entry must expire first.
		c.drafts.Transaction.UnlinkedDirectories = append(c.drafts.Transaction.UnlinkedDirectories, node.Identity)
	}
	*c.drafts.Modify(node) = next
	return nil
}

// appendRemoval appends the effect of unlinking target, if that exists.
func appendRemoval(effects []effect, target Location) []effect {
	if !target.Node.Exists() {
		return effects
	}
	removal := effect{before: target.Node, from: target}
	if !isLastName(target.Node) {
		removal.after = target.Node.Root
	}
	return append(effects, removal)
}

func isLastName(node tree.Node) bool { return node.IsDirectory() || node.Root.LinkCount <= 1 }

func checkFileBase(node tree.Node, base Base) error {
	if node.IsDirectory() {
		return nil
	}
	return base.Check(node)
}

// checkReplacement fails unless the name of target may be given to another node or removed. If it is in use, it must be
// that of an empty directory if expectsDirectory is set, and of anything else otherwise.
func (c *Change) checkReplacement(ctx context.Context, target Location, expectsDirectory bool) error {
	if !target.Node.Exists() {
		return c.checkDirectory(target.Parent, AccessWrite)
	}
	if err := c.credentials.CheckRemoval(target.Parent, target.Node); err != nil {
		return err
	}
	switch {
	case expectsDirectory && !target.Node.IsDirectory():
		return errkind.NotDirectory
	case !expectsDirectory && target.Node.IsDirectory():
		return errkind.IsDirectory
	case !expectsDirectory:
		return nil
	}
	isEmpty, err := c.drafts.IsEmptyDirectory(ctx, target.Node)
	switch {
	case err != nil:
		return err
	case !isEmpty:
		return errkind.NotEmpty
	}
	return checkUnusedNames(target.Node)
}

// checkMove fails unless source may move to destination.
func (c *Change) checkMove(ctx context.Context, source Location, destination tree.Node, base Base) error {
	movesDirectory := source.Node.IsDirectory() && source.Parent.Identity != destination.Identity
	if movesDirectory && source.Node.IsLost() { // If its root returned, that would name the former parent.
		return tree.NewLostError()
	} else if movesDirectory {
		if err := c.checkNotAncestor(ctx, source.Node, destination); err != nil {
			return err
		}
	}
	if err := c.credentials.CheckRemoval(source.Parent, source.Node); err != nil {
		return err
	}
	if err := c.credentials.CheckDirectory(destination, AccessWrite); err != nil {
		return err
	}
	if movesDirectory {
		return c.credentials.CheckAccess(source.Node.Root, AccessWrite)
	}
	return base.Check(source.Node)
}

// checkNotAncestor loads every ancestor of destination, which makes each a condition of the transaction. So two
// concurrent renames cannot form a cycle.
func (c *Change) checkNotAncestor(ctx context.Context, moved, destination tree.Node) error {
	for range maxDirectoryDepth {
		if destination.Identity == moved.Identity {
			return errkind.Invalid.Errorf("a directory cannot move into its own subtree")
		}
		if destination.Identity == id.RootIdentity {
			return nil
		}
		var err error
		if destination, err = c.Load(ctx, destination.Root.ParentDirectory); err != nil {
			return err
		}
		if !destination.Exists() {
			return errkind.NotFound
		}
	}
	return errkind.NameTooLong.Errorf("the destination is more than %d directories deep", maxDirectoryDepth)
}

// recordReplacement notes that root takes the name of replaced, which may not exist.
func recordReplacement(root *version.Root, replaced tree.Node) {
	root.Replaced = replaced.Pointer.Version
	if root.Kind == version.KindFile && replaced.Exists() && !replaced.IsLost() && replaced.Root.Kind == version.KindFile {
		root.InheritLineage(replaced.Root)
	}
}

func (c *Change) placeMoved(node tree.Node, target Location) {
	if !node.IsLost() {
		root := c.drafts.Modify(node)
		if recordReplacement(root, target.Node); node.IsDirectory() {
			root.ParentDirectory = target.Parent.Identity
		}
	}
	c.addEntry(target, node)
}

// addEntry drafts the name of target for node, and counts a subdirectory in the directory's link count. The link count
// of a file must include the name already.
func (c *Change) addEntry(target Location, node tree.Node) {
	c.drafts.SetEntry(target.Parent, version.Entry{Name: target.Name, Identity: node.Identity, Kind: node.Root.Kind})
	if node.IsDirectory() {
		c.drafts.Modify(target.Parent).LinkCount++
	} else if !node.IsLost() {
		location.AddName(c.namespace.Tree, c.drafts.Modify(node), target.Parent.Identity)
	}
}

// removeEntry is the inverse of addEntry.
func (c *Change) removeEntry(target Location) {
	c.drafts.SetEntry(target.Parent, version.Entry{Name: target.Name})
	if target.Node.IsDirectory() {
		c.drafts.Modify(target.Parent).LinkCount--
		c.drafts.Transaction.UnlinkedDirectories = append(c.drafts.Transaction.UnlinkedDirectories, target.Node.Identity)
	} else if !target.Node.IsLost() {
		location.RemoveName(c.drafts.Modify(target.Node), target.Parent.Identity)
	}
}

// unlink drafts the loss of the name of target, if that is in use. It always swaps the node's pointer, so that it
// conflicts with a concurrent save.
func (c *Change) unlink(target Location) {
	if !target.Node.Exists() {
		return
	}
	if isLastName(target.Node) {
		c.removeEntry(target)
		c.drafts.Delete(target.Node)
	} else {
		c.drafts.Modify(target.Node).LinkCount--
		c.removeEntry(target)
	}
	c.drafts.RecordRemoval(target.Parent, target.Name)
}
