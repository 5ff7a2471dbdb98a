package policy

import (
	"context"
	"slices"
	"strings"

	"github.com/maypok86/otter/v2"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/policy/policypb"
	"github.com/pumalo/pumalo/internal/tree"
)

const (
	maxCachedScopes = 100_000
	// maxDepth ends a walk through outdated parents, which can form a cycle.
	maxDepth = 4096
)

// pathNode is a path at or above a checkout.
type pathNode struct {
	children map[string]*pathNode
	checkout *policypb.Checkout // of exactly this path
	// below has, for each user with a checkout below this path, one of them.
	below map[uint32]*policypb.Checkout
	// hasCheckedOutChild is set if some child has a checkout.
	hasCheckedOutChild bool
}

// scope is what applies to one path. Its slice is immutable.
type scope struct {
	node *pathNode // nil unless the path is at or above a checkout
	// checkout is that of the path or of an ancestor.
	checkout *policypb.Checkout
	// quotas are the directories with a quota, from the root down to the path.
	quotas []id.Identity
}

// enter returns the scope of a name in the directory of s, without the quota that it may have itself.
func (s scope) enter(name string) scope {
	child := scope{checkout: s.checkout, quotas: s.quotas}
	if s.node == nil {
		return child
	}
	if child.node = s.node.children[name]; child.node != nil && child.node.checkout != nil {
		child.checkout = child.node.checkout
	} else if original := s.node.children[GetOriginalName(name)]; original != nil && original.checkout != nil {
		child.checkout = original.checkout
	}
	return child
}

func (s scope) equals(other scope) bool {
	return s.node == other.node && s.checkout == other.checkout && slices.Equal(s.quotas, other.quotas)
}

// GetOriginalName returns the name of the file whose content an editor keeps under name, which is NAME~ or Blender's
// NAME.blend@ or NAME.blend1. It returns any other name unchanged. It also takes a path.
func GetOriginalName(name string) string {
	if original, isBackup := strings.CutSuffix(name, "~"); isBackup {
		return original
	}
	original, isTemporary := strings.CutSuffix(name, "@")
	if !isTemporary {
		original = strings.TrimRight(name, "0123456789")
	}
	if strings.HasSuffix(original, ".blend") && len(name)-len(original) <= 2 {
		return original
	}
	return name
}

// layout maps identities to the paths of a table. A transaction that changes the scope of an existing directory also
// changes the head, which replaces the layout, so a cached scope never expires.
type layout struct {
	root            *pathNode
	parentlessFiles map[id.Identity]*policypb.Checkout
	hasQuota        map[id.Identity]bool

	scopes *otter.Cache[id.Identity, scope] // of directories
	// files has the checkout, or nil, of versions in the directories with checked-out children. A rename makes a new version.
	files *otter.Cache[id.Version, *policypb.Checkout]
}

func newLayout(table *Table) *layout {
	l := &layout{
		root: &pathNode{}, parentlessFiles: map[id.Identity]*policypb.Checkout{}, hasQuota: map[id.Identity]bool{},
		scopes: otter.Must(&otter.Options[id.Identity, scope]{MaximumSize: maxCachedScopes}),
		files:  otter.Must(&otter.Options[id.Version, *policypb.Checkout]{MaximumSize: maxCachedScopes}),
	}
	for directory := range table.quotas {
		l.hasQuota[directory] = true
	}
	for path, checkout := range table.checkouts {
		parent, node := &pathNode{}, l.root
		for name := range strings.FieldsFuncSeq(path, func(character rune) bool { return character == '/' }) {
			if node.children == nil {
				node.children, node.below = map[string]*pathNode{}, map[uint32]*policypb.Checkout{}
			}
			if node.below[checkout.Uid] = checkout; node.children[name] == nil {
				node.children[name] = &pathNode{}
			}
			parent, node = node, node.children[name]
		}
		node.checkout, parent.hasCheckedOutChild = checkout, true
		for files := checkout.ParentlessFiles; len(files) >= len(id.Identity{}); files = files[len(id.Identity{}):] {
			l.parentlessFiles[id.Identity(files)] = checkout
		}
	}
	return l
}

// addOwnQuota completes the result of enter for a directory.
func (l *layout) addOwnQuota(s scope, directory id.Identity) scope {
	if l.hasQuota[directory] {
		s.quotas = append(slices.Clip(s.quotas), directory)
	}
	return s
}

// findScope returns the scope of a directory in the current tree, which is zero for one that does not exist.
func (l *layout) findScope(ctx context.Context, source *tree.Tree, directory id.Identity) (scope, error) {
	if cached, isCached := l.scopes.GetIfPresent(directory); isCached {
		return cached, nil
	}
	var found map[id.Identity]scope
	err := source.Read(ctx, func(snapshot *tree.Snapshot) error {
		found = map[id.Identity]scope{}
		_, err := l.readScope(ctx, source, snapshot, directory, found, 0)
		return err
	})
	if err != nil {
		return scope{}, err
	}
	for identity, read := range found {
		l.scopes.Set(identity, read)
	}
	return found[directory], nil
}

// readScope adds the scopes of directory and of its uncached ancestors to found.
func (l *layout) readScope(ctx context.Context, source *tree.Tree, snapshot *tree.Snapshot, directory id.Identity, found map[id.Identity]scope, depth int) (scope, error) {
	if cached, isCached := l.scopes.GetIfPresent(directory); isCached && depth > 0 {
		return cached, nil
	}
	if directory == id.RootIdentity {
		found[directory] = l.addOwnQuota(scope{node: l.root, checkout: l.root.checkout}, directory)
		return found[directory], nil
	}
	node, err := snapshot.Load(ctx, directory)
	if err != nil || !node.IsDirectory() || depth > maxDepth {
		return scope{}, err
	}
	parent, err := l.readScope(ctx, source, snapshot, node.Root.ParentDirectory, found, depth+1)
	var name string
	if err == nil && parent.node != nil {
		name, err = findName(ctx, source, snapshot, node.Root.ParentDirectory, parent.node, directory)
	}
	found[directory] = l.addOwnQuota(parent.enter(name), directory)
	return found[directory], err
}

// findName returns the child of node under which directory has identity, or the empty string.
func findName(ctx context.Context, source *tree.Tree, snapshot *tree.Snapshot, directory id.Identity, node *pathNode, identity id.Identity) (string, error) {
	parent, err := snapshot.Load(ctx, directory)
	if err != nil || !parent.IsDirectory() {
		return "", err
	}
	for name := range node.children {
		if entry, _, err := source.Versions.LookupEntry(ctx, parent.Root.Content, name); err != nil || entry.Identity == identity {
			return name, tree.ClassifyBlockError(err)
		}
	}
	return "", nil
}

// findFileCheckout returns the checkout of a file in the directory that has the scope parent.
func (l *layout) findFileCheckout(ctx context.Context, source *tree.Tree, file tree.Node, parent scope) (*policypb.Checkout, error) {
	if parent.checkout != nil || parent.node == nil || !parent.node.hasCheckedOutChild {
		return parent.checkout, nil
	}
	if cached, isCached := l.files.GetIfPresent(file.Pointer.Version); isCached {
		return cached, nil
	}
	var name string
	err := source.Read(ctx, func(snapshot *tree.Snapshot) (err error) {
		name, err = findName(ctx, source, snapshot, file.Root.ParentDirectory, parent.node, file.Identity)
		return err
	})
	if err == nil && !file.Pointer.Version.IsZero() {
		l.files.Set(file.Pointer.Version, parent.enter(name).checkout)
	}
	return parent.enter(name).checkout, err
}
