package policy

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/pumalo/pumalo/internal/boundedcache"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/policy/policypb"
	"github.com/pumalo/pumalo/internal/tree"
)

const (
	maxCachedScopes = 100_000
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

// getOwnCheckout returns the checkout of exactly the path of s, or nil.
func (s scope) getOwnCheckout() *policypb.Checkout {
	if s.node == nil {
		return nil
	}
	return s.node.checkout
}

func (s scope) hasCheckedOutChild() bool { return s.node != nil && s.node.hasCheckedOutChild }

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

// CoversPath reports whether candidate is path, below it, or one of its backup names.
func CoversPath(path, candidate string) bool {
	return candidate == path || strings.HasPrefix(candidate, path+"/") || GetOriginalName(candidate) == path
}

// layout maps identities to the paths of a table. A transaction that changes the scope of an existing directory also
// changes the head, which replaces the layout, so a cached scope never expires.
type layout struct {
	root              *pathNode
	unrecordedFiles   map[id.Identity][]*policypb.Checkout
	hasIncompleteList bool
	hasQuota          map[id.Identity]bool

	scopes *boundedcache.Cache[id.Identity, scope] // of directories
	// files has the nameCheckouts of versions in the directories with checked-out children. Each change of a name makes a new version.
	files *boundedcache.Cache[id.Version, []*policypb.Checkout]
	// quotaAncestors has the result of findQuotaAncestors.
	quotaAncestors atomic.Pointer[map[id.Identity]id.Identity]
}

func newLayout(table *Table) *layout {
	l := &layout{
		root: &pathNode{}, unrecordedFiles: map[id.Identity][]*policypb.Checkout{}, hasQuota: map[id.Identity]bool{},
		scopes: boundedcache.New[id.Identity, scope](maxCachedScopes),
		files:  boundedcache.New[id.Version, []*policypb.Checkout](maxCachedScopes),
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
		l.hasIncompleteList = l.hasIncompleteList || !checkout.IsListComplete
		for files := checkout.UnrecordedFiles; len(files) >= len(id.Identity{}); files = files[len(id.Identity{}):] {
			l.unrecordedFiles[id.Identity(files)] = append(l.unrecordedFiles[id.Identity(files)], checkout)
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
		_, err := l.readScope(ctx, source, snapshot, directory, found)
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
func (l *layout) readScope(ctx context.Context, source *tree.Tree, snapshot *tree.Snapshot, directory id.Identity, found map[id.Identity]scope) (scope, error) {
	if cached, isCached := l.scopes.GetIfPresent(directory); isCached && len(found) > 0 {
		return cached, nil
	}
	if directory == id.RootIdentity {
		found[directory] = l.addOwnQuota(scope{node: l.root, checkout: l.root.checkout}, directory)
		return found[directory], nil
	}
	node, err := snapshot.Load(ctx, directory)
	if _, isCycle := found[directory]; err != nil || !node.IsDirectory() || isCycle { // Outdated parents can form a cycle.
		return scope{}, err
	}
	found[directory] = scope{}
	parent, err := l.readScope(ctx, source, snapshot, node.Root.ParentDirectory, found)
	var names []string
	if err == nil && parent.node != nil {
		names, err = findNames(ctx, source, snapshot, node.Root.ParentDirectory, parent.node, directory)
	}
	found[directory] = l.addOwnQuota(parent.enter(cmp.Or(names...)), directory)
	return found[directory], err
}

// findNames returns the children of node under which directory has identity.
func findNames(ctx context.Context, source *tree.Tree, snapshot *tree.Snapshot, directory id.Identity, node *pathNode,
	identity id.Identity,
) (names []string, err error) {
	parent, err := snapshot.Load(ctx, directory)
	if err != nil || !parent.IsDirectory() {
		return nil, err
	}
	for name := range node.children {
		entry, _, err := source.Versions.LookupEntry(ctx, parent.Root.Content, name)
		if err != nil {
			return nil, tree.ClassifyBlockError(err)
		}
		if entry.Identity == identity {
			names = append(names, name)
		}
	}
	return names, nil
}

// findQuotaAncestors maps each directory above a quota to one of the quotas below it. The result is immutable.
func (l *layout) findQuotaAncestors(ctx context.Context, source *tree.Tree) (map[id.Identity]id.Identity, error) {
	if cached := l.quotaAncestors.Load(); cached != nil {
		return *cached, nil
	}
	snapshot, err := source.Pin(ctx)
	if err != nil {
		return nil, err
	}
	ancestors := map[id.Identity]id.Identity{}
	for pending := slices.Collect(maps.Keys(l.hasQuota)); len(pending) > 0; {
		nodes, err := snapshot.LoadMany(ctx, pending)
		if pending = nil; err != nil {
			return nil, err
		}
		for _, node := range nodes {
			if node.Exists() && ancestors[node.Root.ParentDirectory].IsZero() {
				ancestors[node.Root.ParentDirectory] = cmp.Or(ancestors[node.Identity], node.Identity)
				pending = append(pending, node.Root.ParentDirectory)
			}
		}
	}
	l.quotaAncestors.Store(&ancestors)
	return ancestors, nil
}
