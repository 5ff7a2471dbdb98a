package version

import (
	"context"
	"sort"
)

// blockUpdate sets one data block of a file tree.
type blockUpdate struct {
	index     int64
	reference fileReference
}

// raiseFileNode returns a node of at least level that has the blocks of n.
func (s *Store) raiseFileNode(ctx context.Context, putter Putter, n *fileNode, level uint8) (*fileNode, error) {
	for n.level < level {
		reference, err := s.putFileNode(ctx, putter, n)
		if err != nil {
			return nil, err
		}
		n = &fileNode{level: n.level + 1, children: trimHoles([]fileReference{reference})}
	}
	return n, nil
}

// rewriteFileNode returns a changed copy of n, whose first block index is base, and stores its changed descendants.
// It applies updates, which are in index order, and then makes the cleared blocks holes. It ignores updates past the
// last slot.
func (s *Store) rewriteFileNode(ctx context.Context, putter Putter, n *fileNode, base int64, updates []blockUpdate, cleared blockRange) (*fileNode, error) {
	span := n.getChildSpan()
	slotCount := int64(len(n.children))
	if len(updates) > 0 {
		slotCount = max(slotCount, min((updates[len(updates)-1].index-base)/span+1, fanout))
	}
	children := make([]fileReference, slotCount)
	copy(children, n.children)
	for slot := range children {
		first := base + int64(slot)*span
		end := first + span
		updateCount := sort.Search(len(updates), func(i int) bool { return updates[i].index >= end })
		childUpdates := updates[:updateCount]
		updates = updates[updateCount:]
		isPartlyCleared := max(first, cleared.first) < min(end, cleared.end) && !children[slot].isHole()
		switch {
		case cleared.first <= first && end <= cleared.end:
			children[slot] = fileReference{}
		case updateCount == 0 && !isPartlyCleared:
		case n.level == 0:
			children[slot] = childUpdates[0].reference
		default:
			child, err := s.loadFileChild(ctx, n, slot)
			if err == nil {
				child, err = s.rewriteFileNode(ctx, putter, child, first, childUpdates, cleared)
			}
			if err == nil {
				children[slot], err = s.putFileNode(ctx, putter, child)
			}
			if err != nil {
				return nil, err
			}
		}
	}
	return &fileNode{level: n.level, children: trimHoles(children)}, nil
}

func trimHoles(children []fileReference) []fileReference {
	for len(children) > 0 && children[len(children)-1].isHole() {
		children = children[:len(children)-1]
	}
	return children
}
