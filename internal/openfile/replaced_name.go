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
	err = t.tree.Read(ctx, func(snapshot *tree.Snapshot) (err error) {
		replacing, err = t.resolveDirectory(ctx, snapshot, directoryPath, h.directory)
		return err
	})
	if err != nil || replacing.IsZero() || replacing == h.directory {
		return id.Identity{}, err
	}
	// A working directory may have moved before the open, which then has not used this path.
	opened, err := t.resolveDirectory(ctx, t.tree.At(h.openIndex), directoryPath, h.directory)
	if err == nil && opened != h.directory {
		return id.Identity{}, nil
	}
	return replacing, nil
}

// resolveDirectory returns what directoryPath leads to, or zero. It does not load expected, whose entries may change often.
// It fails only if the cluster does not answer or the tree has expired.
func (t *Table) resolveDirectory(ctx context.Context, snapshot *tree.Snapshot, directoryPath string, expected id.Identity) (id.Identity, error) {
	superuser := new(namespace.Credentials)
	parentPath, name := path.Split(directoryPath)
	location, err := t.Namespace.ResolveAt(ctx, snapshot, superuser, parentPath, true)
	if err == nil && location.Node.IsDirectory() {
		if entry, isFound, _ := t.tree.Versions.LookupEntry(ctx, location.Node.Root.Content, name); isFound && entry.Identity == expected {
			return expected, nil
		}
		location, err = t.Namespace.ResolveAt(ctx, snapshot, superuser, directoryPath, true)
	}
	if isTransient(err) || errkind.Of(err) == errkind.Expired {
		return id.Identity{}, err
	} else if err != nil || !location.Node.IsDirectory() {
		return id.Identity{}, nil //nolint:nilerr // The path leads nowhere.
	}
	return location.Node.Identity, nil
}
