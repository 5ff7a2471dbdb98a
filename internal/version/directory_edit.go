package version

import (
	"context"
	"encoding/binary"
	"slices"
	"sort"
	"strings"

	"github.com/pumalo/pumalo/internal/errkind"
)

// An edit splits a node above maxDirectoryNodeSize encoded bytes, and merges one below minDirectoryNodeSize with
// a sibling. Readers accept any size. journal/version-trees.md compares sizes.
const (
	maxDirectoryNodeSize = 8 << 10
	minDirectoryNodeSize = maxDirectoryNodeSize / 4
)

// EditEntries returns the content of a directory after edits. An edit with a zero Identity removes its name, if
// present; any other adds or replaces the entry. The last edit of a name wins. Each changed node is stored once, and the
// result has no log.
func (s *Store) EditEntries(ctx context.Context, putter Putter, content Content, edits []Entry) (Content, error) {
	top, err := content.getTopDirectoryNode()
	if err != nil {
		return Content{}, err
	}
	if edits, err = normalizeEdits(append(content.log.listEdits(), edits...)); err != nil {
		return Content{}, err
	}
	if top, err = s.editTree(ctx, putter, top, edits); err != nil {
		return Content{}, err
	}
	return newDirectoryContent(top, nil), nil
}

// editTree returns the top node, which may be empty, after normalized edits. It stores the changed nodes below it.
func (s *Store) editTree(ctx context.Context, putter Putter, top *directoryNode, edits []Entry) (_ *directoryNode, err error) {
	if top, err = s.editDirectoryNode(ctx, top, edits); err != nil {
		return nil, err
	}
	for len(top.children) == 1 {
		if top, err = s.loadDirectoryChild(ctx, &top.children[0], top.level); err != nil {
			return nil, err
		}
	}
	if top.entryCount == 0 {
		return emptyDirectoryNode, nil
	}
	for top.getEncodedSize() > maxDirectoryNodeSize {
		top = newInnerNode(top.level+1, top.split())
	}
	return top, s.storeChangedChildren(ctx, putter, top)
}

// normalizeEdits validates edits, and returns the last one of each name in name order.
func normalizeEdits(edits []Entry) ([]Entry, error) {
	for _, edit := range edits {
		if err := CheckName(edit.Name); err != nil {
			return nil, err
		}
		if !edit.Identity.IsZero() && !edit.Kind.IsValid() {
			return nil, errkind.Invalid.Errorf("entry %q has unknown %s", edit.Name, edit.Kind)
		}
	}
	edits = slices.Clone(edits)
	slices.Reverse(edits)
	slices.SortStableFunc(edits, func(a, b Entry) int { return strings.Compare(a.Name, b.Name) })
	return slices.CompactFunc(edits, func(a, b Entry) bool { return a.Name == b.Name }), nil
}

func newLeafNode(entries []Entry) *directoryNode {
	return &directoryNode{entries: entries, entryCount: int64(len(entries))}
}

func newInnerNode(level uint8, children []directoryReference) *directoryNode {
	n := &directoryNode{level: level, children: children}
	for index := range children {
		n.entryCount += children[index].entryCount
	}
	return n
}

// editDirectoryNode returns an unstored copy of n with edits applied. The copy may be empty or of any size.
func (s *Store) editDirectoryNode(ctx context.Context, n *directoryNode, edits []Entry) (*directoryNode, error) {
	if n.level == 0 {
		return n.editLeaf(edits), nil
	}
	var slots []int
	var references []directoryReference
	var editsBySlot [][]Entry
	for len(edits) > 0 {
		slot, editCount := n.findChild(edits[0].Name), len(edits)
		if slot+1 < len(n.children) {
			editCount = sort.Search(len(edits), func(i int) bool { return edits[i].Name >= n.children[slot+1].firstName })
		}
		slots, references = append(slots, slot), append(references, n.children[slot])
		editsBySlot, edits = append(editsBySlot, edits[:editCount]), edits[editCount:]
	}
	nodes, err := s.loadDirectoryChildren(ctx, references, n.level)
	if err != nil {
		return nil, err
	}
	children := slices.Clone(n.children)
	for index, slot := range slots {
		if children[slot].unstored, err = s.editDirectoryNode(ctx, nodes[index], editsBySlot[index]); err != nil {
			return nil, err
		}
	}
	return s.balanceChildren(ctx, n.level, children)
}

func (n *directoryNode) editLeaf(edits []Entry) *directoryNode {
	entries, copiedCount := make([]Entry, 0, len(n.entries)+len(edits)), 0
	for _, edit := range edits {
		index, isFound := n.findEntry(edit.Name)
		entries, copiedCount = append(entries, n.entries[copiedCount:index]...), index
		if isFound {
			copiedCount++
		}
		if !edit.Identity.IsZero() {
			entries = append(entries, edit)
		}
	}
	return newLeafNode(append(entries, n.entries[copiedCount:]...))
}

// balanceChildren returns a node of the given level over children, after it has dropped, merged or split those that
// are unstored. It takes ownership of children.
func (s *Store) balanceChildren(ctx context.Context, level uint8, children []directoryReference) (*directoryNode, error) {
	children = slices.DeleteFunc(children, func(child directoryReference) bool {
		return child.unstored != nil && child.unstored.entryCount == 0
	})
	for slot := 0; slot < len(children) && len(children) > 1; {
		if child := children[slot].unstored; child == nil || child.getEncodedSize() >= minDirectoryNodeSize {
			slot++
			continue
		}
		slot = min(slot, len(children)-2)
		merged, err := s.mergeSiblings(ctx, level, &children[slot], &children[slot+1])
		if err != nil {
			return nil, err
		}
		children = slices.Replace(children, slot, slot+2, directoryReference{unstored: merged})
	}
	balanced := make([]directoryReference, 0, len(children)+1)
	for _, child := range children {
		if child.unstored == nil {
			balanced = append(balanced, child)
		} else {
			balanced = append(balanced, child.unstored.split()...)
		}
	}
	return newInnerNode(level, balanced), nil
}

func (s *Store) mergeSiblings(ctx context.Context, parentLevel uint8, leftReference, rightReference *directoryReference) (*directoryNode, error) {
	left, err := s.loadDirectoryChild(ctx, leftReference, parentLevel)
	if err != nil {
		return nil, err
	}
	right, err := s.loadDirectoryChild(ctx, rightReference, parentLevel)
	if err != nil {
		return nil, err
	}
	if left.level == 0 {
		return newLeafNode(slices.Concat(left.entries, right.entries)), nil
	}
	// An only child may be too small, and now has a sibling.
	return s.balanceChildren(ctx, left.level, slices.Concat(left.children, right.children))
}

// split divides n, which is not empty, into unstored nodes of about equal size within maxDirectoryNodeSize.
func (n *directoryNode) split() []directoryReference {
	const maxItemSize = 1 + MaxNameLength + 32 + binary.MaxVarintLen64
	totalSize, partCount := n.getEncodedSize(), 1
	if totalSize > maxDirectoryNodeSize {
		partCount = totalSize/(maxDirectoryNodeSize-maxItemSize) + 1
	}
	parts := make([]directoryReference, 0, partCount)
	for first, end, size := 0, 0, 0; end < n.getItemCount(); first = end {
		for size < totalSize*(len(parts)+1)/partCount {
			size += n.getItemSize(end)
			end++
		}
		var part directoryReference
		if n.level == 0 {
			part = directoryReference{firstName: n.entries[first].Name, unstored: newLeafNode(n.entries[first:end])}
		} else {
			part = directoryReference{firstName: n.children[first].firstName, unstored: newInnerNode(n.level, n.children[first:end])}
		}
		part.entryCount = part.unstored.entryCount
		parts = append(parts, part)
	}
	return parts
}

// storeChangedChildren stores the unstored descendants of n, leaves first, and fills in their hashes.
func (s *Store) storeChangedChildren(ctx context.Context, putter Putter, n *directoryNode) error {
	for index := range n.children {
		child := &n.children[index]
		if child.unstored == nil {
			continue
		}
		if err := s.storeChangedChildren(ctx, putter, child.unstored); err != nil {
			return err
		}
		block := appendHeader(make([]byte, 0, 2*headerSize+child.unstored.getEncodedSize()), directoryNodeMagic)
		hash, err := putBlock(ctx, s, putter, child.unstored.appendTo(block), decodeDirectoryNode)
		if err != nil {
			return err
		}
		child.hash, child.unstored = hash, nil
	}
	return nil
}
