package changefeed

import (
	"cmp"
	"context"
	"slices"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/tree"
)

// A change shows what a listing could have shown, by the permissions of its commit and by those of today:
//
//   - A path needs search permission on each of its directories, and read permission unless the next name is part of the
//     requested path, which the caller knows. A rename with one hidden path is an addition or a removal.
//   - The author of a removal, or of a change to a directory, needs read permission on the directory.
//   - A message needs read permission on the file or directory.

const accessesPerStep = 4096

// visibility has the caller's access to the nodes of one page.
type visibility struct {
	Request
	accesses map[*namespace.PastEntry]namespace.PastAccess
}

// loadAccesses evaluates today's permissions on every node that selectChange asks about.
func (r *reader) loadAccesses(ctx context.Context, candidates []candidate) (visibility, error) {
	v := visibility{r.Request, map[*namespace.PastEntry]namespace.PastAccess{}}
	if r.Credentials.IsRoot() {
		return v, nil
	}
	var entries []*namespace.PastEntry
	for _, found := range candidates {
		for _, node := range [...]*pathNode{found.before, found.after} {
			if node != nil && !node.IsDirectory() && found.commit.message == "" {
				node = node.parent
			}
			for ; node != nil; node = node.parent {
				if _, isListed := v.accesses[node.past]; isListed {
					break
				}
				v.accesses[node.past], entries = namespace.PastAccess{}, append(entries, node.past)
			}
		}
	}
	// Reading today's tree at a commit index takes no lease, which each later writer would have to revoke.
	load := r.tree.AtCurrent(r.newestIndex).LoadMany
	if r.newestIndex == r.index {
		load = r.loadAtPosition
	}
	for chunk := range slices.Chunk(entries, accessesPerStep) {
		err := r.runStep(ctx, func(ctx context.Context) error {
			accesses, err := r.namespace.GetPastAccessAt(ctx, r.Credentials, r.newestIndex, load, chunk)
			for position, access := range accesses {
				v.accesses[chunk[position]] = access
			}
			return err
		})
		if err != nil {
			return v, err
		}
	}
	return v, nil
}

// loadAtPosition is tree.Snapshot.LoadMany at the reader's position.
func (r *reader) loadAtPosition(ctx context.Context, identities []id.Identity) ([]tree.Node, error) {
	nodes, err := r.table.loadNodes(ctx, r.index, identities)
	if slices.ContainsFunc(nodes, func(node tree.Node) bool { return !node.Exists() && !node.Pointer.Version.IsZero() }) {
		return r.tree.AtCurrent(r.index).LoadMany(ctx, identities)
	}
	return nodes, err
}

func (v visibility) hasAccess(node *pathNode, access namespace.Access) bool {
	return v.Credentials.IsRoot() || v.Credentials.CheckAccess(node.Root, access) == nil && v.accesses[node.past].Check(access) == nil
}

func (v visibility) isPathVisible(node *pathNode) bool {
	for ; node != nil && node.parent != nil; node = node.parent {
		if !v.hasAccess(node.parent, namespace.AccessExecute) || !isWithin(v.Path, node.path) && !v.hasAccess(node.parent, namespace.AccessRead) {
			return false
		}
	}
	return node != nil
}

// concernsPath reports whether a change at node, which may be nil, belongs to the requested path. The move of an ancestor does.
func (r Request) concernsPath(node *pathNode, isMove bool) bool {
	return node != nil && (isWithin(node.path, r.Path) || isMove && node.IsDirectory() && isWithin(r.Path, node.path))
}

func (r Request) concernsCandidate(found candidate) bool {
	isMove := found.before != nil && found.after != nil
	return r.concernsPath(found.before, isMove) || r.concernsPath(found.after, isMove)
}

// selectChange returns what the caller may know of found.
func (v visibility) selectChange(found candidate) (change Change, isVisible bool) {
	isMove, before, after := found.before != nil && found.after != nil, found.before, found.after
	if !v.isPathVisible(before) {
		before = nil
	}
	if !v.isPathVisible(after) {
		after = nil
	}
	if !v.concernsPath(before, isMove) && !v.concernsPath(after, isMove) {
		return change, false
	}
	shown := cmp.Or(after, before)
	change = Change{Commit: found.commit.Commit, Kind: found.kind, Path: shown.path, Identity: shown.Identity, FileKind: shown.Root.Kind}
	showsAuthor := !shown.IsDirectory() || v.hasAccess(shown, namespace.AccessRead)
	if after == nil {
		change.Kind, showsAuthor = Removed, v.hasAccess(before.parent, namespace.AccessRead)
	} else if before != nil {
		change.Kind, change.OldPath = Renamed, before.path
	}
	if showsAuthor {
		change.Author = found.author
	}
	if message := found.commit.message; message != "" && v.hasAccess(shown, namespace.AccessRead) {
		change.Message = message
	}
	return change, true
}

// selectChanges returns the visible changes among candidates, in order.
func (r *reader) selectChanges(ctx context.Context, candidates []candidate) ([]Change, error) {
	v, err := r.loadAccesses(ctx, candidates)
	if err != nil {
		return nil, err
	}
	var changes []Change
	for _, found := range candidates {
		if change, isVisible := v.selectChange(found); isVisible && r.After.precedes(&change) {
			changes = append(changes, change)
		}
	}
	slices.SortFunc(changes, func(first, second Change) int {
		if order := cmp.Or(cmp.Compare(first.Index, second.Index), cmp.Compare(first.Path, second.Path)); order != 0 {
			return order
		}
		return cmp.Compare(first.getSortKey(), second.getSortKey())
	})
	for position := range changes {
		changes[position].IsLastInCommit = position == len(changes)-1 || changes[position+1].Index != changes[position].Index
	}
	return changes, nil
}
