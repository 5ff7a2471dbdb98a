package openfile

import (
	"context"
	"path"
	"strings"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// checkName fails with errkind.Stale if the set replaces any content, or saves a scene, under a path that someone else has given to
// other content since its opener read it. current lives on as a backup, under another link, or in a directory that was moved
// aside. It got a version as it left its name, so a commit that races with that is repeated. The caller holds editMu.
func (c *changeSet) checkName(ctx context.Context, current tree.Node) error {
	h, t := c.handle, c.handle.file.table
	onlyExtends := !c.isWhole() && !h.isReplacing() && len(c.getChangedRanges().intersect(rangeSet{{0, current.Root.Content.Size}})) == 0
	if (onlyExtends && h.rule != namespace.RuleScene) || h.rule == namespace.RuleDescriptorOnly || h.isLog {
		return nil
	}
	name := Name{Directory: h.directory, Name: path.Base(h.openPath), Path: h.openPath}
	t.mu.Lock()
	known, isLocked := h.opener.bases.get(name), h.usesLocks
	t.mu.Unlock()
	if known.Identity != current.Identity {
		return nil // The opener has not read the name, or knows that the file has left it.
	}
	if !isLocked { // The holders of a lock share the file wherever it moves.
		directory, err := h.findReplacingDirectory(ctx)
		if err != nil {
			return err
		} else if !directory.IsZero() {
			name.Directory, known.mayBeOwnDirectory = directory, true
		}
	}
	if name.Directory == h.directory && current.Pointer.Index <= h.openIndex {
		return nil
	}
	successor, err := t.loadName(ctx, name)
	if kind := errkind.Of(err); err != nil && kind != errkind.NotFound && kind != errkind.NotDirectory {
		return err
	}
	if err != nil || !successor.node.Exists() || successor.node.Identity == current.Identity ||
		successor.node.Root.Kind != version.KindFile || successor.node.Root.Content.Size == 0 {
		return nil // The file was only moved, or rotated.
	}
	return t.checkBase(ctx, h.credentials, known, h.rule, successor.node)
}

// findReplacingDirectory returns the directory that has taken the path of the handle's since the open, or zero. The leases of
// the open's path walk answer that, unless they have ended.
func (h *Handle) findReplacingDirectory(ctx context.Context) (replacing id.Identity, err error) {
	t, directoryPath := h.file.table, path.Dir(h.openPath)
	if directoryPath == "/" || !path.IsAbs(directoryPath) {
		return replacing, nil
	}
	var isUnmoved bool
	err = t.tree.Read(ctx, func(snapshot *tree.Snapshot) (err error) {
		isUnmoved, err = t.isDirectoryAt(ctx, snapshot, directoryPath, h.directory)
		return err
	})
	if isTransient(err) {
		return replacing, err
	} else if err != nil || isUnmoved {
		return replacing, nil //nolint:nilerr // A damaged ancestor does not keep the file from being saved.
	}
	// A working directory may have moved before the open, which then has not used this path.
	if wasAtPath, err := t.isDirectoryAt(ctx, t.tree.At(h.openIndex), directoryPath, h.directory); err == nil && !wasAtPath {
		return replacing, nil
	}
	var location namespace.Location
	err = t.tree.Read(ctx, func(snapshot *tree.Snapshot) (err error) {
		location, err = t.Namespace.ResolveAt(ctx, snapshot, new(namespace.Credentials), directoryPath, true) // UID 0 searches every directory.
		return err
	})
	if isTransient(err) {
		return replacing, err
	} else if err == nil && location.Node.IsDirectory() && location.Node.Identity != h.directory {
		replacing = location.Node.Identity
	}
	return replacing, nil
}

// isDirectoryAt reports whether directoryPath leads to expected without a symlink. It depends only on the entries along that
// path, so that changes of other names end no lease that it needs.
func (t *Table) isDirectoryAt(ctx context.Context, snapshot *tree.Snapshot, directoryPath string, expected id.Identity) (bool, error) {
	identity := id.RootIdentity
	for name := range strings.SplitSeq(directoryPath[1:], "/") {
		parent, err := snapshot.Load(ctx, identity)
		if err != nil || !parent.IsDirectory() || parent.IsLost() {
			return false, err
		}
		entry, isFound, err := t.tree.Versions.LookupEntry(ctx, parent.Root.Content, name)
		if err != nil || !isFound {
			return false, tree.ClassifyBlockError(err)
		}
		t.Namespace.LimitToLookup(snapshot, parent, name)
		identity = entry.Identity
	}
	return identity == expected, nil
}
