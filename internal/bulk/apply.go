package bulk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"strings"

	"github.com/pumalo/pumalo/internal/acl"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// application drafts one attempt of a batch. Each entry is checked before its first draft, so a refused entry leaves
// the change as it was.
type application struct {
	*Batch
	change *namespace.Change
	result Result
	top    tree.Node // the directory at the batch's path
	// keptIdentities are the existing files that now hold an entry. Only their owner gives them its modification time.
	keptIdentities map[id.Identity]bool
	// leftOutPaths has the files that were refused, below the batch's path.
	leftOutPaths    map[string]bool
	hasLeftOutEntry map[id.Identity]bool
	// linkedSources is that of the batch, with this attempt's files.
	linkedSources map[id.Identity]id.Identity
	// directoryEdits set attributes after the last entry, because adding an entry changes the directory's
	// modification time and needs write permission.
	directoryEdits []directoryEdit
}

type directoryEdit struct {
	directory tree.Node
	apply     namespace.AttributeEdit
}

func (a *application) applyEntries(ctx context.Context, target destination) error {
	parent, topName, err := a.createParents(ctx, target)
	if err != nil {
		return fmt.Errorf("%q: %w", a.getPath(0), err)
	}
	parents, names := []tree.Node{parent}, []string{} // by depth; a skipped parent does not exist
	hasDefaultACL := []bool{false}
	for index := range a.Entries {
		entry := a.Entries[index]
		entry.hasSourceDefaultACL = hasDefaultACL[entry.Depth]
		hasDefaultACL = append(hasDefaultACL[:entry.Depth+1], entry.Template != nil && len(acl.GetStored(entry.Template, acl.DefaultName)) > 0)
		if names = append(names[:entry.Depth], entry.Name); entry.Depth == 0 {
			entry.Name = topName
		}
		var node tree.Node
		parents = parents[:entry.Depth+1]
		isApplied := entry.Action != Skip && parents[entry.Depth].Exists()
		if isApplied {
			previousCount := a.result.WrittenCount
			if node, err = a.applyEntry(ctx, parents[entry.Depth], &entry); a.result.WrittenCount > previousCount {
				a.result.WrittenIndexes = append(a.result.WrittenIndexes, index)
			}
			if err == nil && index < len(a.OpenDirectories) && !a.OpenDirectories[index].IsZero() && node.Identity != a.OpenDirectories[index] {
				err = ErrDirectoryMoved
			}
			if err != nil {
				if !a.SkipsRefusals || entry.Depth == 0 || !isRefusal(err) {
					return fmt.Errorf("%q: %w", a.getPath(index), err)
				}
				node, a.result.Refusals[index], isApplied = tree.Node{}, err, false
			}
		}
		if !isApplied {
			a.leftOutPaths[path.Join(names[1:]...)], a.hasLeftOutEntry[parents[entry.Depth].Identity] = true, true
		}
		if entry.IsIncomplete {
			a.result.OpenDirectories = append(a.result.OpenDirectories, node.Identity)
		} else if entry.coversDirectory && (entry.Base.Identity.IsZero() || entry.Base.Identity == node.Identity) {
			a.result.CoveredDirectories[index] = node.Identity
		}
		if !entry.IsIncomplete && node.IsDirectory() {
			a.result.CompleteDirectories[index] = node.Identity
		}
		parents = append(parents, node)
		a.top = parents[1]
	}
	for _, edit := range a.directoryEdits {
		if err := a.change.Modify(ctx, edit.directory, edit.apply); err != nil {
			return fmt.Errorf("%q: %w", a.getPath(0), err)
		}
	}
	return nil
}

// createParents returns the parent and the name of the batch's path. An empty name stands for that directory itself.
func (a *application) createParents(ctx context.Context, target destination) (tree.Node, string, error) {
	parent, err := a.change.Load(ctx, target.directory.Identity)
	if err == nil {
		err = tree.RequireDirectory(parent)
	}
	names := target.names
	for ; err == nil && len(names) > 1; names = names[1:] {
		template := &version.Root{Kind: version.KindDirectory, Mode: a.ParentMode | ownerAccess, AccessTime: a.change.GetTime(), ModifyTime: a.change.GetTime()}
		if a.Credentials.InitializeOwnership(template, parent, 0o777); len(names)-2 < len(a.Parents) && a.Parents[len(names)-2] != nil {
			template = a.Parents[len(names)-2]
		}
		parent, err = a.applyEntry(ctx, parent, &Entry{Name: names[0], Template: template})
	}
	return parent, strings.Join(names, ""), err
}

// applyEntry returns the directory that entry names afterwards, if it is one.
func (a *application) applyEntry(ctx context.Context, parent tree.Node, entry *Entry) (_ tree.Node, err error) {
	if entry.Template != nil && entry.Template.IsLost {
		return tree.Node{}, tree.NewLostError()
	}
	target := namespace.Location{Parent: parent, Node: parent}
	if entry.Name != "" {
		if target, err = a.change.Lookup(ctx, parent, entry.Name); err != nil {
			return tree.Node{}, err
		}
	}
	switch {
	case entry.Action == Enter && target.Node.Identity != entry.Base.Identity:
		return target.Node, entry.Base.Check(target.Node)
	case entry.Action == Enter:
		return target.Node, nil
	case entry.Action == Remove:
		return tree.Node{}, a.removeNode(ctx, target, entry)
	case entry.Template.Kind == version.KindDirectory:
		return a.putDirectory(ctx, target, entry)
	case entry.LinkPath != "":
		return tree.Node{}, a.putLink(ctx, target, entry)
	}
	return tree.Node{}, a.putFile(ctx, target, entry)
}

func (a *application) removeNode(ctx context.Context, target namespace.Location, entry *Entry) error {
	if !target.Node.Exists() {
		return nil
	}
	isDirectory := target.Node.IsDirectory()
	if isDirectory && target.Node.Identity != entry.Base.Identity {
		return namespace.NewStaleError(target.Node)
	}
	err := a.change.Remove(ctx, target, isDirectory, entry.Base)
	if errors.Is(err, errkind.NotEmpty) {
		return errkind.Stale.Errorf("stale update refused: a file was added to the directory after it was read")
	}
	if err == nil && !isDirectory {
		a.result.RemovedCount++
	}
	return err
}

func (a *application) putDirectory(ctx context.Context, target namespace.Location, entry *Entry) (directory tree.Node, err error) {
	isNew := !target.Node.Exists()
	entry.Template = addImplicitACLs(entry.Template, entry, target.Parent, target.Node)
	if directory = target.Node; isNew {
		directory, err = a.createNode(ctx, target, entry.Template, false)
	} else if err = checkKinds(directory, entry.Template); err == nil && !directory.IsLost() {
		err = cmp.Or(a.checkDirectoryRestore(directory.Root, entry.Template), a.checkPermissionMerge(directory.Root, entry))
	}
	if err != nil {
		return directory, err
	}
	if edit := a.planDirectoryEdit(target.Parent, entry, directory, isNew); edit != nil {
		a.directoryEdits = append(a.directoryEdits, directoryEdit{directory, func(_ *namespace.Credentials, root *version.Root) error {
			edit(root)
			return nil
		}})
	}
	return directory, nil
}

func (a *application) putFile(ctx context.Context, target namespace.Location, entry *Entry) (err error) {
	current := target.Node
	if err := checkBase(entry, current); err != nil {
		return err
	}
	template := addImplicitACLs(entry.kept.mergeInto(entry.Template, current.Root), entry, target.Parent, current)
	if err := a.checkKeptContent(ctx, target, entry, template); err != nil {
		return err
	}
	// Another user's file that has taken the name is replaced if it has another mode or group.
	needsOwner := current.Exists() && !current.IsLost() && a.needsOwner(current.Root, template)
	if needsOwner && current.Identity == template.Identity {
		return errkind.NotPermitted.Errorf("only the owner can restore the mode, group or ACL of this file")
	}
	// Each name of current shows what a restore has left under another.
	source, isKept := a.linkedSources[current.Identity]
	isFree := !needsOwner && (!isKept || source == template.Identity)
	switch {
	case entry.contentRefusal != nil || isFree && a.isUnchanged(ctx, target.Parent, template, current):
		a.keepFile(current, template)
		a.result.UnchangedCount++
		return nil
	case isFree && a.canSaveInPlace(template, current):
		a.change.SetDirectory(target.Parent.Identity)
		err = a.change.Modify(ctx, current, func(_ *namespace.Credentials, root *version.Root) error {
			a.change.SetContent(root, template)
			a.setFileAttributes(root, target.Parent, revokeSetID(template, entry.Template))
			return nil
		})
		if err == nil {
			a.keepFile(current, template)
		}
	default:
		a.noteReplacement(current)
		_, err = a.createNode(ctx, target, revokeSetID(template, entry.Template), entry.kept.group)
	}
	if err == nil {
		a.result.WrittenCount++
	}
	return err
}

func (a *application) noteReplacement(replaced tree.Node) {
	a.result.ReplacesLink = a.result.ReplacesLink || replaced.Exists() && replaced.Root.LinkCount > 1
}

// keepFile records that the existing file current holds the entry with template.
func (a *application) keepFile(current tree.Node, template *version.Root) {
	if a.keptIdentities[current.Identity] = true; current.Root.LinkCount > 1 && !template.Identity.IsZero() {
		a.linkedSources[current.Identity] = template.Identity
	}
}

// canSaveInPlace reports whether current may keep its identity. A file with other names keeps it only for one of its
// own earlier versions that had as many, because those names would change too.
func (a *application) canSaveInPlace(template *version.Root, current tree.Node) bool {
	return current.Exists() && !current.IsLost() && current.Root.Kind == version.KindFile && template.Kind == version.KindFile &&
		(current.Root.LinkCount == 1 || current.Identity == template.Identity && current.Root.LinkCount <= template.LinkCount) &&
		a.Credentials.CheckAccess(current.Root, namespace.AccessWrite) == nil
}

func (a *application) putLink(ctx context.Context, target namespace.Location, entry *Entry) error {
	source, current := a.top, target.Node
	for name := range strings.SplitSeq(entry.LinkPath, "/") {
		if !source.IsDirectory() {
			source = tree.Node{}
			break
		}
		location, err := a.change.Lookup(ctx, source, name)
		if err != nil {
			return err
		}
		source = location.Node
	}
	isLeftOut := a.leftOutPaths[entry.LinkPath]
	if !isLeftOut && source.Exists() && source.Identity == current.Identity {
		a.result.UnchangedCount++
		return nil
	}
	if isLeftOut || !entry.matchesFile(source) && !a.keptIdentities[source.Identity] {
		if a.IsDryRun && !isLeftOut { // An earlier batch would have written it.
			a.result.WrittenCount++
			return nil
		}
		return errkind.Stale.Errorf("it is a hard link to %q, which is missing or different at the destination", entry.LinkPath)
	}
	if err := checkBase(entry, current); err != nil {
		return err
	}
	if err := a.checkKeptContent(ctx, target, entry, source.Root); err != nil {
		return err
	} else if entry.contentRefusal != nil {
		a.result.UnchangedCount++
		return nil
	}
	if !a.mayLink(source.Root) {
		return errkind.NotPermitted.Errorf("it is a hard link to %q, which only its owner, or a user who may read and write it, can link", entry.LinkPath)
	}
	a.noteReplacement(current)
	if err := a.change.Link(ctx, target, source); err != nil {
		return err
	}
	a.result.WrittenCount++
	return nil
}

// mayLink is the rule of fs.protected_hardlinks, which the kernel applies on a mount.
func (a *application) mayLink(file *version.Root) bool {
	return a.Credentials.IsOwnerOrRoot(file) || file.Kind == version.KindFile && file.Mode&setIDBits == 0 &&
		a.Credentials.CheckAccess(file, namespace.AccessRead|namespace.AccessWrite) == nil
}

// checkBase fails unless current is what the author of entry, which is not a directory, saw.
func checkBase(entry *Entry, current tree.Node) error {
	if current.IsDirectory() {
		return checkKinds(current, entry.Template)
	}
	if entry.Base == (namespace.Base{}) && current.Exists() {
		return errkind.Stale.Errorf("stale update refused: %q on %q created the file after the name was found unused", current.Root.Author, current.Root.Host)
	}
	return entry.Base.Check(current)
}

// createNode drafts a new identity from template at target. Its owner can write to a directory until planDirectoryEdit's edit.
// keepsGroup states that template has the group of the file at target, which a set-group-ID parent must not change.
func (a *application) createNode(ctx context.Context, target namespace.Location, template *version.Root, keepsGroup bool) (tree.Node, error) {
	parent := target.Parent
	if keepsGroup {
		parent = tree.Node{}
	}
	root := &version.Root{Identity: id.NewIdentity(), Kind: template.Kind, Device: template.Device}
	if template.Kind != version.KindDirectory {
		a.change.SetContent(root, template)
	}
	return a.change.Create(ctx, target, root, func(_ *namespace.Credentials, root *version.Root) error {
		if a.setFileAttributes(root, parent, template); root.Kind == version.KindDirectory {
			root.Mode |= ownerAccess
		}
		return nil
	})
}
