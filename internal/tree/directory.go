package tree

import (
	"context"
	"slices"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/version"
)

// Child is a directory entry with its node.
type Child struct {
	Name string
	Node
}

// LoadEntry returns the node that a directory entry names. A purged one does not exist.
func (s *Snapshot) LoadEntry(ctx context.Context, entry version.Entry) (Node, error) {
	node, err := s.Load(ctx, entry.Identity)
	if node.IsPurged() {
		return Node{}, nil
	}
	if err == nil && !node.Exists() {
		err = newDanglingEntryError(entry)
	}
	return node, err
}

// Lookup returns the node that name has in directory. A missing name gives a node that does not exist.
func (s *Snapshot) Lookup(ctx context.Context, directory Node, name string) (Node, error) {
	entry, isFound, err := s.findEntry(ctx, directory, name)
	if !isFound {
		return Node{}, err
	}
	return s.LoadEntry(ctx, entry)
}

// findEntry never sets isFound together with an error.
func (s *Snapshot) findEntry(ctx context.Context, directory Node, name string) (entry version.Entry, isFound bool, err error) {
	if err := RequireDirectory(directory); err != nil {
		return entry, false, err
	}
	entry, isFound, err = s.tree.Versions.LookupEntry(ctx, directory.Root.Content, name)
	return entry, isFound && err == nil, ClassifyBlockError(err)
}

// List returns up to limit children of directory whose names sort after the given one.
func (s *Snapshot) List(ctx context.Context, directory Node, after string, limit int) ([]Child, error) {
	if err := RequireDirectory(directory); err != nil {
		return nil, err
	}
	for children := []Child(nil); ; {
		pageLimit := limit - len(children)
		entries, err := s.tree.Versions.ListEntries(ctx, directory.Root.Content, after, pageLimit)
		if err != nil {
			return nil, ClassifyBlockError(err)
		}
		nodes, err := s.LoadMany(ctx, getIdentities(entries))
		if err != nil {
			return nil, err
		}
		children = slices.Grow(children, len(entries))
		for position, entry := range entries {
			if after = entry.Name; nodes[position].Exists() {
				children = append(children, Child{Name: entry.Name, Node: nodes[position]})
			} else if !nodes[position].IsPurged() {
				return nil, newDanglingEntryError(entry)
			}
		}
		if limit <= 0 || len(entries) < pageLimit || len(children) == limit {
			return children, nil
		}
	}
}

// RequireDirectory fails unless node is an existing directory.
func RequireDirectory(node Node) error {
	switch {
	case !node.Exists():
		return errkind.NotFound
	case !node.IsDirectory():
		return errkind.NotDirectory
	}
	return nil
}

func getIdentities(entries []version.Entry) []id.Identity {
	identities := make([]id.Identity, len(entries))
	for position, entry := range entries {
		identities[position] = entry.Identity
	}
	return identities
}

// newDanglingEntryError is harmless in a run on outdated hints, which is repeated. In a confirmed run it is corruption.
func newDanglingEntryError(entry version.Entry) error {
	return errkind.Corrupt.Errorf("directory entry %q names identity %s, which has no version", entry.Name, entry.Identity)
}
