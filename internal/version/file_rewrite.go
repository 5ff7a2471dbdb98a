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

// rewriteFileTree returns t for a file of size bytes, with updates (in index order) applied and then the cleared
// blocks made holes. No block past size may remain. It stores only the nodes that change, and never modifies t.
func (s *Store) rewriteFileTree(ctx context.Context, putter Putter, t *fileTree, size int64, updates []blockUpdate, cleared blockRange) (*fileTree, error) {
	top, level := t.top, getTopLevel(size, t.blockShift)
	for top.level < level {
		reference, err := s.putFileNode(ctx, putter, top)
		if err != nil {
			return nil, err
		}
		top = &fileNode{level: top.level + 1, children: trimHoles([]fileReference{reference})}
	}
	top, err := s.rewriteFileNode(ctx, putter, top, 0, updates, cleared)
	for err == nil && top.level > level {
		top, err = s.loadFileChild(ctx, top, 0)
	}
	if err != nil {
		return nil, err
	}
	return &fileTree{blockShift: t.blockShift, top: top}, nil
}

// rewriteFileNode returns a changed copy of n, whose first block index is base, and stores its changed descendants.
// It ignores updates past the last slot.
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
