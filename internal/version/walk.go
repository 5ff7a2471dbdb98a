package version

import (
	"context"

	"github.com/pumalo/pumalo/internal/id"
)

// WalkBlocks calls visit for the root block of a version and for every block below it, parents first. A leaf refers
// to no other block, and is never fetched. Any other block is fetched, and its children visited, only if visit
// returns true. A block that occurs twice is visited twice.
func (s *Store) WalkBlocks(ctx context.Context, version id.Version, visit func(hash id.Hash, isLeaf bool) (descend bool)) error {
	if !visit(id.Hash(version), false) {
		return nil
	}
	root, err := s.LoadRoot(ctx, version)
	if err != nil {
		return err
	}
	return s.WalkContent(ctx, root.Content, Visitor{VisitBlock: visit, HandleError: func(_ id.Hash, err error) error { return err }})
}

// Visitor receives the blocks of a walk.
type Visitor struct {
	// VisitBlock is the visit parameter of WalkBlocks.
	VisitBlock func(hash id.Hash, isLeaf bool) (descend bool)
	// HandleError is called for a tree node that cannot be loaded. If it returns nil, the walk skips that subtree.
	HandleError func(hash id.Hash, err error) error
	// FinishNode, which may be nil, is called after the subtree of each tree node for which VisitBlock returned true.
	FinishNode func(hash id.Hash)
}

func (v Visitor) finishNode(hash id.Hash) {
	if v.FinishNode != nil {
		v.FinishNode(hash)
	}
}

// WalkContent is WalkBlocks for the blocks below a root block.
func (s *Store) WalkContent(ctx context.Context, content Content, visitor Visitor) error {
	switch {
	case content.file != nil:
		if err := s.walkFileNode(ctx, content.file.top, visitor); err != nil || content.file.patches == nil {
			return err
		}
		return s.walkPatchNode(ctx, content.file.patches, visitor)
	case content.directory != nil:
		return s.walkDirectoryNode(ctx, content.directory, visitor)
	}
	return nil
}

func (s *Store) walkFileNode(ctx context.Context, n *fileNode, visitor Visitor) error {
	for slot, reference := range n.children {
		if isLeaf := n.level == 0; reference.isHole() || !visitor.VisitBlock(reference.hash, isLeaf) || isLeaf {
			continue
		}
		child, err := s.loadFileChild(ctx, n, slot)
		if err == nil {
			err = s.walkFileNode(ctx, child, visitor)
		} else {
			err = visitor.HandleError(reference.hash, err)
		}
		if err != nil {
			return err
		}
		visitor.finishNode(reference.hash)
	}
	return nil
}

func (s *Store) walkPatchNode(ctx context.Context, n *patchNode, visitor Visitor) error {
	for _, patch := range n.patches {
		sources, _ := listSources(patch.extents)
		for _, source := range sources {
			visitor.VisitBlock(source.hash, true)
		}
	}
	for _, reference := range n.children {
		if !visitor.VisitBlock(reference.hash, false) {
			continue
		}
		children, err := s.loadPatchNodes(ctx, n.level, reference)
		if err == nil {
			err = s.walkPatchNode(ctx, children[0], visitor)
		} else {
			err = visitor.HandleError(reference.hash, err)
		}
		if err != nil {
			return err
		}
		visitor.finishNode(reference.hash)
	}
	return nil
}

func (s *Store) walkDirectoryNode(ctx context.Context, n *directoryNode, visitor Visitor) error {
	for slot, reference := range n.children {
		if isLeaf := n.level == 1; !visitor.VisitBlock(reference.hash, isLeaf) || isLeaf {
			continue
		}
		child, err := s.loadDirectoryChild(ctx, &n.children[slot], n.level)
		if err == nil {
			err = s.walkDirectoryNode(ctx, child, visitor)
		} else {
			err = visitor.HandleError(reference.hash, err)
		}
		if err != nil {
			return err
		}
		visitor.finishNode(reference.hash)
	}
	return nil
}
