package history

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// trackedPath is a path of one snapshot, in a form that can be followed into others. At a time when a name on it was
// unused, it continues in the directory that has the name in the original snapshot, wherever that directory then was.
// So the history of a file survives the rename of a parent.
type trackedPath struct {
	text  string
	start id.Identity // the root, or where the last symlink or ".." leads
	// isRedirected is set if the path has a symlink or "..".
	isRedirected bool
	// isDangling is set if the target of a symlink is missing. text then has that target in the symlink's place.
	isDangling bool
	components []pathComponent
	node       tree.Node            // in the original snapshot
	entry      *namespace.PastEntry // of node
}

type pathComponent struct {
	name      string
	directory id.Identity // zero unless the name is a directory in the original snapshot
}

// trackPath accepts a path of which any part is missing. It follows a symlink in the last component only before a slash.
func (h *History) trackPath(ctx context.Context, credentials *namespace.Credentials, snapshot *tree.Snapshot, path string) (trackedPath, error) {
	root, err := snapshot.Load(ctx, id.RootIdentity)
	if err != nil {
		return trackedPath{}, err
	}
	tracked, prefix := trackedPath{text: path, start: id.RootIdentity, node: root, entry: namespace.NewPastEntry(nil, "", root)}, ""
	names := strings.FieldsFunc(path, func(character rune) bool { return character == '/' })
	for index, name := range names {
		prefix += "/" + name
		followsSymlink := index < len(names)-1 || strings.HasSuffix(path, "/")
		location, err := h.namespace.ResolvePast(ctx, snapshot, credentials, prefix, followsSymlink, 0)
		if err != nil && !errors.Is(err, errkind.NotFound) && !errors.Is(err, errkind.NotDirectory) {
			return trackedPath{}, err
		}
		if followsSymlink && !location.Node.Exists() && !errors.Is(err, errkind.NotDirectory) && tracked.node.IsDirectory() {
			link, err := snapshot.Lookup(ctx, tracked.node, name)
			if err != nil {
				return trackedPath{}, err
			}
			if link.Exists() && link.Root.Kind == version.KindSymlink {
				expanded := h.expandSymlink(prefix, link) + "/" + strings.Join(names[index+1:], "/")
				if strings.HasSuffix(path, "/") && index < len(names)-1 {
					expanded += "/"
				}
				tracked, err = h.trackPath(ctx, credentials, snapshot, expanded)
				tracked.isRedirected, tracked.isDangling = true, true
				return tracked, err
			}
		}
		switch isRedirected := location.Parent.Identity != tracked.node.Identity || location.Name != name; {
		case !location.Node.IsDirectory():
			tracked.components = append(tracked.components, pathComponent{name: name})
		case isRedirected:
			tracked.start, tracked.components, tracked.isRedirected = location.Node.Identity, nil, true
		default:
			tracked.components = append(tracked.components, pathComponent{name, location.Node.Identity})
		}
		if tracked.node = location.Node; location.Past == nil {
			location.Past = namespace.NewPastEntry(tracked.entry, name, tree.Node{})
		}
		tracked.entry = location.Past
	}
	// Directories that did not exist in snapshot may have been created since.
	if err := h.namespace.CheckPastAccess(ctx, credentials, tracked.entry, 0); err != nil {
		return trackedPath{}, fmt.Errorf("%q: %w", path, err)
	}
	return tracked, nil
}

// expandSymlink returns the path to which link, which is at linkPath, leads.
func (h *History) expandSymlink(linkPath string, link tree.Node) string {
	target := namespace.GetSymlinkTarget(link.Root)
	if strings.HasPrefix(target, "/") {
		target, _ = h.namespace.FindTreePath(target) // The walk has refused one that is not in the tree.
		return target
	}
	return linkPath[:strings.LastIndexByte(linkPath, '/')+1] + target
}

// checkSearchableToday applies today's permissions to a past directory, under whichever name it now has.
func (h *History) checkSearchableToday(ctx context.Context, credentials *namespace.Credentials, directory tree.Node) error {
	return h.namespace.CheckPastAccess(ctx, credentials, namespace.NewPastEntry(nil, "", directory), namespace.AccessExecute)
}

// resolveTrackedPath returns the node of p in snapshot, which may not exist.
func (h *History) resolveTrackedPath(ctx context.Context, credentials *namespace.Credentials, snapshot *tree.Snapshot, p trackedPath) (tree.Node, error) {
	node, err := h.loadReachableDirectory(ctx, credentials, snapshot, p.start)
	for _, component := range p.components {
		directory := node
		if node = (tree.Node{}); err == nil && directory.IsDirectory() {
			if err = credentials.CheckAccess(directory.Root, namespace.AccessExecute); err == nil {
				err = h.checkSearchableToday(ctx, credentials, directory)
			}
			if err != nil {
				return node, fmt.Errorf("%q at @%d: %w", p.text, snapshot.GetIndex(), err)
			}
			node, err = snapshot.Lookup(ctx, directory, component.name)
		}
		if err == nil && !node.Exists() {
			node, err = h.loadReachableDirectory(ctx, credentials, snapshot, component.directory)
		}
	}
	return node, err
}

// loadReachableDirectory returns a directory by its identity, if credentials could search all of its ancestors in
// snapshot. Moving a directory out of a private one therefore does not disclose what it contained before.
func (h *History) loadReachableDirectory(ctx context.Context, credentials *namespace.Credentials, snapshot *tree.Snapshot, identity id.Identity) (tree.Node, error) {
	if identity.IsZero() {
		return tree.Node{}, nil
	}
	directory, err := snapshot.Load(ctx, identity)
	for ancestor := directory; err == nil && ancestor.Exists() && ancestor.Identity != id.RootIdentity; {
		if ancestor, err = snapshot.Load(ctx, ancestor.Root.ParentDirectory); ancestor.IsPurged() {
			ancestor, err = h.loadPurgedDirectory(ctx, ancestor.Identity, snapshot.GetIndex())
			if !ancestor.Exists() && credentials.IsOwnerOrRoot(directory.Root) { // 0.2.0 recorded no permissions.
				break
			}
		}
		if err != nil || credentials.CheckDirectory(ancestor, namespace.AccessExecute) != nil {
			return tree.Node{}, err
		}
	}
	return directory, err
}
