package changefeed

import (
	"context"
	"path"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/location"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// pathNode is a file or directory at one of its paths, on one side of a commit.
type pathNode struct {
	tree.Node
	parent *pathNode // nil for the root
	path   string
	past   *namespace.PastEntry
}

// newChild accepts a nil directory, whose children have no path either.
func (p *pathNode) newChild(name string, node tree.Node) *pathNode {
	if p == nil {
		return nil
	}
	return &pathNode{Node: node, parent: p, path: path.Join(p.path, name), past: namespace.NewPastEntry(p.past, name, node)}
}

// candidate is a change before the caller's permissions apply. An addition has no before, a removal no after, and a rename both.
type candidate struct {
	commit        *loadedCommit
	kind          Kind // for after, unless it is reported as a rename
	before, after *pathNode
	author        tree.Author
}

// pathResolver finds the paths of one commit. The directory table is at the position before it.
type pathResolver struct {
	*loadedCommit
	table      *directoryTable
	paths      [2]map[id.Identity]*pathNode // of directories
	candidates []candidate
}

func newPathResolver(commit *loadedCommit, table *directoryTable) *pathResolver {
	return &pathResolver{loadedCommit: commit, table: table, paths: [2]map[id.Identity]*pathNode{{}, {}}}
}

func (r *pathResolver) loadDirectory(ctx context.Context, identity id.Identity, side int) (tree.Node, error) {
	nodes := []tree.Node{{}}
	var err error
	if swapped := r.nodes[identity]; swapped != nil && (swapped[side].Exists() || identity != id.RootIdentity) {
		nodes[0] = swapped[side]
	} else if !r.isPurged[identity] {
		nodes, err = r.table.loadNodes(ctx, r.Index-1, []id.Identity{identity})
	}
	if err != nil {
		return tree.Node{}, err
	}
	if !nodes[0].Exists() && !nodes[0].Pointer.Version.IsZero() {
		return tree.Node{}, tree.NewLostError()
	}
	return nodes[0], nil
}

// findDirectoryPath returns nil for a directory that is purged, or has no name.
func (r *pathResolver) findDirectoryPath(ctx context.Context, identity id.Identity, side int) (found *pathNode, err error) {
	if found, isKnown := r.paths[side][identity]; isKnown {
		return found, nil
	}
	defer func() { r.paths[side][identity] = found }()
	directory, err := r.loadDirectory(ctx, identity, side)
	if err != nil || !directory.IsDirectory() {
		return nil, err
	}
	if identity == id.RootIdentity {
		return &pathNode{Node: directory, path: "/", past: namespace.NewPastEntry(nil, "", directory)}, nil
	}
	parent, err := r.findDirectoryPath(ctx, directory.Root.ParentDirectory, side)
	if parent == nil {
		return nil, err
	}
	entries, err := r.table.findEntries(ctx, parent.Node, map[id.Identity]uint32{identity: 1})
	if err != nil || len(entries) == 0 {
		return nil, err
	}
	return parent.newChild(entries[0].Name, directory), nil
}

func (r *pathResolver) findEntryPath(ctx context.Context, entry directoryEntry, side int) (*pathNode, error) {
	directory, err := r.findDirectoryPath(ctx, entry.directory, side)
	return directory.newChild(entry.Name, r.getNode(entry, side)), err
}

// listCandidates returns every change of the commit.
func (r *pathResolver) listCandidates(ctx context.Context) ([]candidate, error) {
	err := r.addNameChanges(ctx)
	if err == nil {
		err = r.addModifications(ctx)
	}
	return r.candidates, err
}

func (r *pathResolver) addCandidate(kind Kind, before, after *pathNode, author tree.Author) {
	if before != nil || after != nil {
		r.candidates = append(r.candidates, candidate{r.loadedCommit, kind, before, after, author})
	}
}

func getAuthor(root *version.Root) tree.Author {
	return tree.Author{User: root.Author, Host: root.Host}
}

// addNameChanges takes an identity that loses one name and gains another for renamed.
func (r *pathResolver) addNameChanges(ctx context.Context) error {
	type nameKey struct {
		directory id.Identity
		name      string
	}
	removed := r.entries[sideBefore]
	positionsByIdentity, positionsByName := map[id.Identity][]int{}, map[nameKey]int{}
	for position, entry := range removed {
		positionsByIdentity[entry.Identity], positionsByName[nameKey{entry.directory, entry.Name}] = append(positionsByIdentity[entry.Identity], position), position
	}
	for _, entry := range r.entries[sideAfter] {
		r.table.addNameHint(entry.Entry)
	}
	isReported := make([]bool, len(removed))
	for _, entry := range r.entries[sideAfter] {
		if r.isPurged[entry.Identity] {
			continue
		}
		kind := Added
		if position, isReplacement := positionsByName[nameKey{entry.directory, entry.Name}]; isReplacement &&
			(removed[position].Kind == version.KindDirectory) == (entry.Kind == version.KindDirectory) {
			kind, isReported[position] = Changed, true
		}
		var before *pathNode
		after, err := r.findEntryPath(ctx, entry, sideAfter)
		if positions := positionsByIdentity[entry.Identity]; len(positions) > 0 && err == nil {
			isReported[positions[0]], positionsByIdentity[entry.Identity] = true, positions[1:]
			before, err = r.findEntryPath(ctx, removed[positions[0]], sideBefore)
		}
		if err != nil {
			return err
		}
		author := r.findRemover(entry)
		if node := r.getNode(entry, sideAfter); !node.IsLost() {
			author = getAuthor(node.Root)
		}
		r.addCandidate(kind, before, after, author)
	}
	for position, entry := range removed {
		if !isReported[position] && !r.isPurged[entry.Identity] {
			before, err := r.findEntryPath(ctx, entry, sideBefore)
			if err != nil {
				return err
			}
			r.addCandidate(Removed, before, nil, r.findRemover(entry))
		}
	}
	return nil
}

// findRemover returns who removed entry. For one of a deleted directory, that is who removed the directory.
func (r *pathResolver) findRemover(entry directoryEntry) (author tree.Author) {
	nodes := r.nodes[entry.directory]
	if nodes == nil {
		return author
	}
	if nodes[sideAfter].Exists() {
		author.User, author.Host = nodes[sideAfter].Root.GetRemover(entry.Name)
	} else if directory := r.paths[sideBefore][entry.directory]; directory != nil && directory.parent != nil {
		return r.findRemover(directoryEntry{directory.parent.Identity, version.Entry{Name: path.Base(directory.path)}})
	}
	return author
}

// addModifications adds the identities that have kept a name, and changed under it.
func (r *pathResolver) addModifications(ctx context.Context) error {
	isAdded := map[directoryEntry]bool{}
	for _, entry := range r.entries[sideAfter] {
		isAdded[entry] = true
	}
	kinds, nameCounts := map[id.Identity]Kind{}, map[id.Identity]map[id.Identity]uint32{} // by directory
	var unrecorded []tree.Node
	for identity, nodes := range r.nodes {
		before, after := nodes[sideBefore], nodes[sideAfter]
		switch {
		case before.Pointer.Version.IsZero() && identity != id.RootIdentity, after.Pointer.Version.IsZero():
			continue
		case !after.Exists():
			return tree.NewLostError()
		case identity == id.RootIdentity:
			if err := r.addRootModification(ctx); err != nil {
				return err
			}
			continue
		case !before.Exists():
			kinds[identity] = Changed
		default:
			if kinds[identity] = classifyModification(before.Root, after.Root); kinds[identity] == "" {
				continue
			}
		}
		if !location.IsComplete(after.Root) {
			unrecorded = append(unrecorded, after)
			continue
		}
		for _, directory := range location.GetDirectories(after.Root) {
			addNameCount(nameCounts, directory, after)
		}
	}
	if len(unrecorded) > 0 {
		names, err := location.FindNames(ctx, r.table.tree.At(r.Index), unrecorded)
		if err != nil {
			return err
		}
		for _, name := range names {
			addNameCount(nameCounts, name.Directory, r.nodes[name.File][sideAfter])
		}
	}
	for identity, counts := range nameCounts {
		directory, err := r.findDirectoryPath(ctx, identity, sideAfter)
		var entries []version.Entry
		if directory != nil {
			entries, err = r.table.findEntries(ctx, directory.Node, counts)
		}
		if err != nil {
			return err
		}
		for _, entry := range entries {
			if node := r.nodes[entry.Identity][sideAfter]; !isAdded[directoryEntry{identity, entry}] {
				r.addCandidate(kinds[entry.Identity], nil, directory.newChild(entry.Name, node), getAuthor(node.Root))
			}
		}
	}
	return nil
}

func addNameCount(nameCounts map[id.Identity]map[id.Identity]uint32, directory id.Identity, node tree.Node) {
	if nameCounts[directory] == nil {
		nameCounts[directory] = map[id.Identity]uint32{}
	}
	if nameCounts[directory][node.Identity] = node.Root.LinkCount; node.IsDirectory() {
		nameCounts[directory][node.Identity] = 1
	}
}

// addRootModification is separate because the root has no entry, and exists before its first version.
func (r *pathResolver) addRootModification(ctx context.Context) error {
	before, err := r.loadDirectory(ctx, id.RootIdentity, sideBefore)
	if err != nil {
		return err
	}
	after, err := r.findDirectoryPath(ctx, id.RootIdentity, sideAfter)
	if err == nil && classifyModification(before.Root, after.Root) != "" {
		r.addCandidate(Attributes, nil, after, getAuthor(after.Root))
	}
	return err
}
