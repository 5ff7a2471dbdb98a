package bulk

import (
	"context"
	"fmt"
	"strings"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// parentMode is the mode of the missing parents of a batch's path.
const parentMode = 0o755

// application drafts one attempt of a batch. Each entry is checked before its first draft, so a refused entry leaves
// the change as it was.
type application struct {
	*Batch
	change *tree.Change
	result Result
	top    tree.Node // the directory at the batch's path
	// keptIdentities are the existing files that now hold an entry. Only their owner gives them its modification time.
	keptIdentities map[id.Identity]bool
	// directoryEdits set attributes after the last entry, because adding an entry changes the directory's
	// modification time and needs write permission.
	directoryEdits []func()
}

func (a *application) applyEntries(ctx context.Context, target destination) error {
	parent, topName, err := a.createParents(ctx, target)
	if err != nil {
		return fmt.Errorf("%q: %w", a.getPath(0), err)
	}
	parents := []tree.Node{parent} // by depth; a skipped one does not exist
	for index := range a.Entries {
		entry := a.Entries[index]
		if entry.Depth == 0 {
			entry.Name = topName
		}
		var node tree.Node
		if parents = parents[:entry.Depth+1]; entry.Action != Skip && parents[entry.Depth].Exists() {
			if node, err = a.applyEntry(ctx, parents[entry.Depth], &entry); err != nil {
				if !a.SkipsRefusals || entry.Depth == 0 || !isRefusal(err) {
					return fmt.Errorf("%q: %w", a.getPath(index), err)
				}
				node, a.result.Refusals[index] = tree.Node{}, err
			}
		}
		parents = append(parents, node)
		a.top = parents[1]
	}
	for _, edit := range a.directoryEdits {
		edit()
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
		parent, err = a.applyEntry(ctx, parent, &Entry{Name: names[0], Template: &version.Root{
			Kind: version.KindDirectory, Mode: parentMode, UID: a.Credentials.UID, GID: a.Credentials.GID, AccessTime: a.change.Time, ModifyTime: a.change.Time,
		}})
	}
	return parent, strings.Join(names, ""), err
}

// applyEntry returns the directory that entry names afterwards, if it is one.
func (a *application) applyEntry(ctx context.Context, parent tree.Node, entry *Entry) (current tree.Node, err error) {
	if current = parent; entry.Name != "" {
		if current, err = a.lookupName(ctx, parent, entry.Name); err != nil {
			return current, err
		}
	}
	switch {
	case entry.Action == Enter && current.Identity != entry.Base.Identity:
		return current, entry.Base.Check(current)
	case entry.Action == Enter:
		return current, nil
	case entry.Action == Remove:
		return tree.Node{}, a.removeNode(ctx, parent, entry, current)
	case entry.Template.Kind == version.KindDirectory:
		return a.putDirectory(parent, entry, current)
	case entry.LinkPath != "":
		return tree.Node{}, a.putLink(ctx, parent, entry, current)
	}
	return tree.Node{}, a.putFile(ctx, parent, entry, current)
}

func (a *application) lookupName(ctx context.Context, directory tree.Node, name string) (tree.Node, error) {
	if err := namespace.CheckName(directory.Identity, name); err != nil {
		return tree.Node{}, err
	}
	if err := a.Credentials.CheckDirectory(directory, namespace.AccessExecute); err != nil {
		return tree.Node{}, err
	}
	return a.change.Lookup(ctx, directory, name)
}

func (a *application) removeNode(ctx context.Context, parent tree.Node, entry *Entry, current tree.Node) error {
	if !current.Exists() {
		return nil
	}
	if err := a.Credentials.CheckRemoval(parent, current); err != nil {
		return err
	}
	if current.IsDirectory() && current.Identity == entry.Base.Identity {
		if isEmpty, err := a.change.IsEmptyDirectory(ctx, current); err != nil {
			return err
		} else if !isEmpty {
			return errkind.Stale.Errorf("stale update refused: a file was added to the directory after it was read")
		}
	} else {
		if err := entry.Base.Check(current); err != nil {
			return err
		}
		a.result.RemovedCount++
	}
	namespace.RemoveEntry(a.change, parent, entry.Name, current)
	namespace.DropLink(a.change, current)
	return nil
}

func (a *application) putDirectory(parent tree.Node, entry *Entry, directory tree.Node) (tree.Node, error) {
	isNew := !directory.Exists()
	if isNew {
		if err := a.checkNameWritable(parent, directory); err != nil {
			return directory, err
		}
		directory = a.createNode(parent, entry, directory)
		directory.Root.Mode |= ownerAccess
	} else if err := checkKinds(directory, entry.Template); err != nil {
		return directory, err
	}
	if edit := a.planDirectoryEdit(parent, entry, directory, isNew); edit != nil {
		a.directoryEdits = append(a.directoryEdits, edit)
	}
	return directory, nil
}

func (a *application) putFile(ctx context.Context, parent tree.Node, entry *Entry, current tree.Node) error {
	template := entry.Template
	if err := checkBase(entry, current); err != nil {
		return err
	}
	if err := a.checkKeptContent(ctx, entry, template, current); err != nil {
		return err
	}
	if a.isUnchanged(ctx, parent, template, current) {
		a.keptIdentities[current.Identity] = true
		a.result.UnchangedCount++
		return nil
	}
	if a.canSaveInPlace(template, current) {
		a.keptIdentities[current.Identity] = true
		root := a.change.Modify(current)
		root.Content = template.Content
		a.setFileAttributes(root, parent, template)
	} else {
		if err := a.checkNameWritable(parent, current); err != nil {
			return err
		}
		if (template.Kind == version.KindBlockDevice || template.Kind == version.KindCharacterDevice) && !a.Credentials.IsRoot() {
			return errkind.NotPermitted.Errorf("only root may create a device")
		}
		a.createNode(parent, entry, current)
	}
	a.result.WrittenCount++
	return nil
}

// canSaveInPlace reports whether current may keep its identity. A file with other names keeps it only for one of its
// own earlier versions, because those names would change too.
func (a *application) canSaveInPlace(template *version.Root, current tree.Node) bool {
	return current.Exists() && current.Root.Kind == version.KindFile && template.Kind == version.KindFile &&
		(current.Root.LinkCount == 1 || current.Identity == template.Identity) && a.Credentials.CheckAccess(current.Root, namespace.AccessWrite) == nil
}

func (a *application) putLink(ctx context.Context, parent tree.Node, entry *Entry, current tree.Node) (err error) {
	source := a.top
	for name := range strings.SplitSeq(entry.LinkPath, "/") {
		if !source.IsDirectory() {
			source = tree.Node{}
		} else if source, err = a.lookupName(ctx, source, name); err != nil {
			return err
		}
	}
	if source.Exists() && source.Identity == current.Identity {
		a.result.UnchangedCount++
		return nil
	}
	if !entry.matchesFile(source) && !a.keptIdentities[source.Identity] {
		return errkind.Stale.Errorf("it is a hard link to %q, which is missing or different at the destination", entry.LinkPath)
	}
	if err := checkBase(entry, current); err != nil {
		return err
	}
	if err := a.checkKeptContent(ctx, entry, source.Root, current); err != nil {
		return err
	}
	if err := a.checkNameWritable(parent, current); err != nil {
		return err
	}
	a.change.Modify(source).LinkCount++
	a.replaceEntry(parent, entry.Name, current, source)
	a.result.WrittenCount++
	return nil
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

func (a *application) checkNameWritable(parent, current tree.Node) error {
	if current.Exists() {
		return a.Credentials.CheckRemoval(parent, current)
	}
	return a.Credentials.CheckDirectory(parent, namespace.AccessWrite)
}

// createNode drafts a new identity from the template of entry, in the place of replaced.
func (a *application) createNode(parent tree.Node, entry *Entry, replaced tree.Node) tree.Node {
	template := entry.Template
	root := &version.Root{Identity: id.NewIdentity(), Kind: template.Kind, Device: template.Device, Replaced: replaced.Pointer.Version}
	if template.Kind != version.KindDirectory {
		root.Content = template.Content
	}
	a.Credentials.InitializeOwnership(root, parent)
	a.setFileAttributes(root, parent, template)
	node := a.change.Create(root)
	a.replaceEntry(parent, entry.Name, replaced, node)
	return node
}

func (a *application) replaceEntry(parent tree.Node, name string, replaced, node tree.Node) {
	if replaced.Exists() {
		namespace.DropLink(a.change, replaced)
	}
	namespace.AddEntry(a.change, parent, name, node)
}
