package openfile

import (
	"context"
	"path"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// A process may remove a file that it has not read in full, or move away a directory with such files. That is no conflict
// until it uses the name again, and then those versions are listed as overwritten. They are remembered with its bases.

const (
	// maxDisplacedEntries bounds the search of a directory that was moved away.
	maxDisplacedEntries = 100_000
	displacedPageSize   = 1000
)

// displacedVersion is a version that a process may replace without having read it.
type displacedVersion struct {
	node tree.Node
	// index is a commit index at which node was current.
	index id.CommitIndex
}

// getDisplacedKeys returns a key that survives the renaming of the directory, and one that survives its replacement.
func (n Name) getDisplacedKeys() [2]uint64 {
	return [2]uint64{hashKey('d', n.Directory, n.Name), hashKey('q', id.Identity{}, n.Path)}
}

// setDisplaced records what the caller has removed from name, or nothing if displaced is nil.
func (c entryChange) setDisplaced(name Name, displaced *displacedVersion) {
	c.table.mu.Lock()
	defer c.table.mu.Unlock()
	var marked namespace.Base
	if displaced != nil {
		marked = namespace.Base{Identity: displaced.node.Identity, ContentSequence: uint64(displaced.index)}
	}
	for _, key := range name.getDisplacedKeys() {
		c.bases.setMarker(key, marked, displaced != nil)
	}
}

// noteBlindRemoval sets used.unread if the caller has unlinked someone else's scene without having read any version, as mv from
// another file system does before it copies. lookedUp is the version before the unlink, and unlinked the one after it.
func (c entryChange) noteBlindRemoval(used *usedName, lookedUp, unlinked tree.Node) {
	if used.rule != namespace.RuleScene || used.known.isKnown() || !lookedUp.Exists() || lookedUp.Root.Kind != version.KindFile {
		return
	}
	if lookedUp.Identity != unlinked.Identity || !c.table.isOwnVersion(c.credentials, lookedUp) {
		used.unread = &displacedVersion{unlinked, unlinked.Pointer.Index - 1}
	}
}

// setAncestorsDisplacedLocked is setDisplaced for the caller's ancestors that have not read removed, since a script has a
// child move a file aside.
func (c entryChange) setAncestorsDisplacedLocked(used *usedName, removed namespace.Base) {
	if removed == absentBase || used.rule == namespace.RuleDescriptorOnly {
		return
	}
	for ancestor := c.parent; ancestor != nil; ancestor = ancestor.parent {
		if known := ancestor.bases.get(used.Name); known.isKnown() && known.Base != absentBase && (known.Base != removed || known.isUnconfirmed) {
			for _, key := range used.getDisplacedKeys() {
				ancestor.bases.setMarker(key, namespace.Base{Identity: removed.Identity, ContentSequence: uint64(used.index)}, true)
			}
		}
	}
}

// setDisplacedDirectory is setDisplaced for node if that is a directory, and the caller has read any file.
func (c entryChange) setDisplacedDirectory(name Name, node tree.Node) {
	c.table.mu.Lock()
	hasBases := c.bases.countEntries() > 0
	c.table.mu.Unlock()
	if hasBases && node.IsDirectory() {
		c.setDisplaced(name, &displacedVersion{node, c.table.tree.Ring.GetObservedIndex()})
	}
}

// listDisplaced lists what the caller has removed from name without reading it, if check passes.
func (c entryChange) listDisplaced(ctx context.Context, name Name, check func() error) error {
	var entry baseEntry
	c.table.mu.Lock()
	for _, key := range name.getDisplacedKeys() {
		if entry.Flags == 0 {
			entry = c.bases.find(key)
		}
	}
	c.table.mu.Unlock()
	if entry.Flags == 0 {
		return nil
	}
	if err := check(); err != nil {
		return err
	}
	snapshot := c.table.tree.At(id.CommitIndex(entry.ContentSequence))
	node, err := snapshot.Load(ctx, entry.Identity)
	switch {
	case err != nil || !node.Exists():
	case node.IsDirectory():
		err = c.listUnreadFiles(ctx, snapshot, node, name.Path)
	case node.Root.Content.Size > 0 && !c.hasReadContent(node):
		err = c.table.recordOverwrite(ctx, c.credentials, name, &displacedVersion{node, snapshot.GetIndex()})
	}
	if kind := errkind.Of(err); err != nil && kind != errkind.Expired && kind != errkind.NotFound {
		return err
	}
	c.setDisplaced(name, nil)
	return nil
}

// hasReadContent reports whether the caller has read all of node, under any name.
func (c entryChange) hasReadContent(node tree.Node) bool {
	c.table.mu.Lock()
	defer c.table.mu.Unlock()
	known := c.bases.getContent(node.Identity)
	return known.Base == namespace.GetBase(node) && !known.isUnconfirmed
}

// listUnreadFiles lists the files below root, which was at rootPath, that someone else has saved since the caller read them.
func (c entryChange) listUnreadFiles(ctx context.Context, snapshot *tree.Snapshot, root tree.Node, rootPath string) error {
	type listing struct {
		directory   tree.Node
		path, after string
	}
	pending := []listing{{directory: root, path: rootPath}}
	for entryCount := 0; len(pending) > 0 && entryCount < maxDisplacedEntries; pending = pending[1:] {
		next := pending[0]
		children, err := snapshot.List(ctx, next.directory, next.after, displacedPageSize)
		if err != nil {
			return err
		}
		if entryCount += len(children); len(children) == displacedPageSize {
			pending = append(pending, listing{next.directory, next.path, children[len(children)-1].Name})
		}
		for _, child := range children {
			name := Name{Directory: next.directory.Identity, Name: child.Name, Path: path.Join(next.path, child.Name)}
			if child.IsDirectory() {
				pending = append(pending, listing{directory: child.Node, path: name.Path})
			} else if c.isUnread(ctx, c.useName(name), child.Node) {
				if err := c.table.recordOverwrite(ctx, c.credentials, name, &displacedVersion{child.Node, snapshot.GetIndex()}); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func (c entryChange) isUnread(ctx context.Context, used *usedName, node tree.Node) bool {
	if !used.known.isKnown() || used.rule == namespace.RuleDescriptorOnly || !node.Exists() || node.Root.Kind != version.KindFile || node.Root.Content.Size == 0 {
		return false
	}
	return used.known.isUnconfirmed || c.table.checkBase(ctx, c.credentials, used.known, used.rule, node) != nil
}
