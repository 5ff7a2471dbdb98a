package version

import (
	"context"

	"github.com/pumalo/pumalo/internal/id"
)

// WalkBlocks calls visit for the root block of a version and for every block below it, parents first. A leaf refers
// to no other block, and is never fetched. Any other block is fetched, and its children visited, only if visit
// returns true. A block that occurs twice is visited twice. One hash can be a leaf in one place and a tree node in
// another, since a file can contain any bytes.
func (s *Store) WalkBlocks(ctx context.Context, version id.Version, visit func(hash id.Hash, isLeaf bool) (descend bool)) error {
	if !visit(id.Hash(version), false) {
		return nil
	}
	root, err := s.LoadRoot(ctx, version)
	switch {
	case err != nil:
		return err
	case root.Content.file != nil:
		return s.walkFileNode(ctx, root.Content.file.top, visit)
	case root.Content.directory != nil:
		return s.walkDirectoryNode(ctx, root.Content.directory, visit)
	}
	return nil
}

func (s *Store) walkFileNode(ctx context.Context, n *fileNode, visit func(id.Hash, bool) bool) error {
	for slot, reference := range n.children {
		if isLeaf := n.level == 0; reference.isHole() || !visit(reference.hash, isLeaf) || isLeaf {
			continue
		}
		child, err := s.loadFileChild(ctx, n, slot)
		if err != nil {
			return err
		}
		if err := s.walkFileNode(ctx, child, visit); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) walkDirectoryNode(ctx context.Context, n *directoryNode, visit func(id.Hash, bool) bool) error {
	for slot, reference := range n.children {
		if isLeaf := n.level == 1; !visit(reference.hash, isLeaf) || isLeaf {
			continue
		}
		child, err := s.loadDirectoryChild(ctx, &n.children[slot], n.level)
		if err != nil {
			return err
		}
		if err := s.walkDirectoryNode(ctx, child, visit); err != nil {
			return err
		}
	}
	return nil
}
