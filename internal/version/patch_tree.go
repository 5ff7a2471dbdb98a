package version

import (
	"cmp"
	"context"
	"slices"
	"sort"
)

// maxPatchNodeSize is the encoded size above which a patch node is split. Each commit stores one node per level.
const maxPatchNodeSize = 2 << 10

// selectChildren returns the children of n that may have a patch in blocks.
func (n *patchNode) selectChildren(blocks blockRange) []patchReference {
	first := sort.Search(len(n.children), func(i int) bool { return n.children[i].blocks.end > blocks.first })
	end := sort.Search(len(n.children), func(i int) bool { return n.children[i].blocks.first >= blocks.end })
	return n.children[first:max(first, end)]
}

// visitPatches calls visit, in order, for each patch in blocks below n, which may be nil. It stops at the first error.
func (s *Store) visitPatches(ctx context.Context, n *patchNode, blocks blockRange, visit func(blockPatch) error) error {
	if n == nil {
		return nil
	}
	for _, patch := range n.patches {
		if blocks.contains(patch.index) {
			if err := visit(patch); err != nil {
				return err
			}
		}
	}
	children, err := s.loadPatchNodes(ctx, n.level, n.selectChildren(blocks)...)
	for index := 0; index < len(children) && err == nil; index++ {
		err = s.visitPatches(ctx, children[index], blocks, visit)
	}
	return err
}

// rewritePatchTree returns the tree below top with updates (in index order) applied, and then without the patches of
// the cleared blocks. An update without extents removes a patch. A tree without patches is nil. It stores only the
// nodes that change, and never modifies top.
func (s *Store) rewritePatchTree(ctx context.Context, putter Putter, top *patchNode, updates []blockPatch, cleared blockRange) (*patchNode, error) {
	top, err := s.rewritePatchNode(ctx, putter, cmp.Or(top, &patchNode{}), updates, cleared)
	for err == nil && top.getItemCount() > 0 {
		if len(top.children) == 1 {
			var children []*patchNode
			if children, err = s.loadPatchNodes(ctx, top.level, top.children...); err == nil {
				top = children[0]
			}
		} else if parts := top.split(); len(parts) > 1 {
			top = &patchNode{level: top.level + 1}
			top.children, err = s.putPatchNodes(ctx, putter, nil, parts)
		} else {
			return top, nil
		}
	}
	return nil, err
}

// rewritePatchNode returns a changed copy of n, which may be empty or too large, and stores its changed descendants.
// Small nodes are not merged: the number of nodes in a level never exceeds the number of patched blocks.
func (s *Store) rewritePatchNode(ctx context.Context, putter Putter, n *patchNode, updates []blockPatch, cleared blockRange) (*patchNode, error) {
	if n.level == 0 {
		// The sort is stable, so an update precedes the patch that it replaces.
		patches := slices.Concat(updates, n.patches)
		slices.SortStableFunc(patches, func(a, b blockPatch) int { return cmp.Compare(a.index, b.index) })
		patches = slices.CompactFunc(patches, func(a, b blockPatch) bool { return a.index == b.index })
		patches = slices.DeleteFunc(patches, func(patch blockPatch) bool { return len(patch.extents) == 0 || cleared.contains(patch.index) })
		return &patchNode{patches: slices.Clone(patches)}, nil
	}
	rewritten := &patchNode{level: n.level}
	for slot, reference := range n.children {
		updateCount := sort.Search(len(updates), func(i int) bool {
			return slot+1 < len(n.children) && updates[i].index >= n.children[slot+1].blocks.first
		})
		childUpdates := updates[:updateCount]
		updates = updates[updateCount:]
		if updateCount == 0 && cleared.contains(reference.blocks.first) && cleared.contains(reference.blocks.end-1) {
			continue
		} else if updateCount == 0 && !cleared.overlaps(reference.blocks) {
			rewritten.children = append(rewritten.children, reference)
			continue
		}
		children, err := s.loadPatchNodes(ctx, n.level, reference)
		if err != nil {
			return nil, err
		}
		child, err := s.rewritePatchNode(ctx, putter, children[0], childUpdates, cleared)
		if err == nil {
			rewritten.children, err = s.putPatchNodes(ctx, putter, rewritten.children, child.split())
		}
		if err != nil {
			return nil, err
		}
	}
	return rewritten, nil
}

// split halves n until each part has one item or at most maxPatchNodeSize bytes. An empty node has no parts.
func (n *patchNode) split() []*patchNode {
	if n.getItemCount() == 0 {
		return nil
	} else if n.getItemCount() == 1 || len(n.appendTo(nil)) <= maxPatchNodeSize {
		return []*patchNode{n}
	}
	left := &patchNode{n.level, n.patches[:len(n.patches)/2], n.children[:len(n.children)/2]}
	right := &patchNode{n.level, n.patches[len(n.patches)/2:], n.children[len(n.children)/2:]}
	return append(left.split(), right.split()...)
}

// putPatchNodes stores nodes, and appends their references.
func (s *Store) putPatchNodes(ctx context.Context, putter Putter, references []patchReference, nodes []*patchNode) ([]patchReference, error) {
	for _, n := range nodes {
		reference, err := s.putPatchNode(ctx, putter, n)
		if err != nil {
			return nil, err
		}
		references = append(references, reference)
	}
	return references, nil
}

// diffPatchTrees calls visit for each patched block in blocks, except below the nodes that the trees a and b share.
func (s *Store) diffPatchTrees(ctx context.Context, a, b *patchNode, blocks blockRange, visit func(index int64) error) error {
	nodes := slices.DeleteFunc([]*patchNode{a, b}, func(n *patchNode) bool { return n == nil })
	for len(nodes) > 0 {
		level := slices.MaxFunc(nodes, func(a, b *patchNode) int { return cmp.Compare(a.level, b.level) }).level
		if level == 0 {
			break
		}
		var references []patchReference
		counts := map[patchReference]int{}
		nodes = slices.DeleteFunc(nodes, func(n *patchNode) bool {
			if n.level == level {
				references = append(references, n.selectChildren(blocks)...)
			}
			return n.level == level
		})
		for _, reference := range references {
			counts[reference]++
		}
		children, err := s.loadPatchNodes(ctx, level, slices.DeleteFunc(references, func(r patchReference) bool { return counts[r] > 1 })...)
		if err != nil {
			return err
		}
		nodes = append(nodes, children...)
	}
	for _, leaf := range nodes {
		if err := s.visitPatches(ctx, leaf, blocks, func(patch blockPatch) error { return visit(patch.index) }); err != nil {
			return err
		}
	}
	return nil
}
