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

// loadEntry returns the node that an entry of directory names. A purged one does not exist.
func (s *Snapshot) loadEntry(ctx context.Context, directory Node, entry version.Entry) (Node, error) {
	node, isCached := s.getCachedNode(entry.Identity)
	if !isCached || s.isLagging {
		nodes, err := s.LoadSurviving(ctx, []id.Identity{entry.Identity})
		if err != nil {
			return Node{}, err
		}
		node = nodes[0]
	}
	return s.tree.completeEntry(node, directory, entry), nil
}

// Lookup returns the node that name has in directory. A missing name gives a node that does not exist.
func (s *Snapshot) Lookup(ctx context.Context, directory Node, name string) (Node, error) {
	entry, isFound, err := s.findEntry(ctx, directory, name)
	if !isFound {
		return Node{}, err
	}
	return s.loadEntry(ctx, directory, entry)
}

// findEntry never sets isFound together with an error.
func (s *Snapshot) findEntry(ctx context.Context, directory Node, name string) (entry version.Entry, isFound bool, err error) {
	if err := RequireDirectory(directory); err != nil {
		return entry, false, err
	}
	if own := s.findOwnEntry(directory, name); own != nil {
		return own.entry, true, nil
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
		nodes, err := s.LoadSurviving(ctx, getIdentities(entries))
		if err != nil {
			return nil, err
		}
		children = slices.Grow(children, len(entries))
		for position, entry := range entries {
			if after = entry.Name; !nodes[position].IsPurged() {
				children = append(children, Child{Name: entry.Name, Node: s.tree.completeEntry(nodes[position], directory, entry)})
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
