package version

import (
	"bytes"
	"context"
	"errors"
)

var errBytesDiffer = errors.New("the compared bytes differ")

// HasSameContent reports whether a and b have the same kind and device number, and IsContentEqual holds.
func (s *Store) HasSameContent(ctx context.Context, a, b *Root) (bool, error) {
	if a.Kind != b.Kind || a.Device != b.Device {
		return false, nil
	}
	return s.IsContentEqual(ctx, a.Content, b.Content)
}

// IsContentEqual reports whether files a and b have the same bytes. It fetches blocks only if they have the same size
// and one has patches. For directories it is Content.Equal.
func (s *Store) IsContentEqual(ctx context.Context, a, b Content) (bool, error) {
	if isEqual := a.Equal(b); isEqual || a.Size != b.Size || (!a.hasPatches() && !b.hasPatches()) {
		return isEqual, nil
	}
	return s.IsRangeEqual(ctx, a, b, 0, a.Size)
}

// IsRangeEqual reports whether files a and b have the same bytes in a range. A position past the size of a file differs
// from every byte, and equals a position past the size of the other file. It fetches nothing that a and b share.
func (s *Store) IsRangeEqual(ctx context.Context, a, b Content, offset, length int64) (bool, error) {
	end, err := a.clampFileRange(offset, length)
	if err != nil {
		return false, err
	}
	if otherEnd, err := b.clampFileRange(offset, length); err != nil || otherEnd != end {
		return false, err
	}
	switch {
	case end == offset:
	case a.file == nil || b.file == nil:
		err = s.compareBytes(ctx, a, b, offset, end)
	case a.file.blockShift == b.file.blockShift:
		err = s.compareBlocks(ctx, a, b, offset, end, a.file, b.file)
	default: // no block is shared, so all that either file has are compared
		holes := &fileTree{top: &fileNode{}}
		if err = s.compareBlocks(ctx, a, b, offset, end, a.file, holes); err == nil {
			err = s.compareBlocks(ctx, a, b, offset, end, b.file, holes)
		}
	}
	if errors.Is(err, errBytesDiffer) {
		return false, nil
	}
	return err == nil, err
}

// compareBlocks is compareBytes for the blocks of t that other does not share.
func (s *Store) compareBlocks(ctx context.Context, a, b Content, offset, end int64, t, other *fileTree) error {
	blocks, isCompared := t.getBlockRange(offset, end), map[int64]bool{}
	compareBlock := func(index int64) error {
		if isCompared[index] {
			return nil
		}
		isCompared[index] = true
		blockOffset := index << t.blockShift
		return s.compareBytes(ctx, a, b, max(offset, blockOffset), blockOffset+min(end-blockOffset, t.getBlockSize()))
	}
	if err := s.diffPatchTrees(ctx, t.patches, other.patches, blocks, compareBlock); err != nil {
		return err
	}
	return s.diffFileNodes(ctx, t.top, other.top, 0, blocks, compareBlock)
}

// compareBytes returns errBytesDiffer unless a and b are equal from offset up to end, which is within both. It skips
// the parts that are the same range of one stored block.
func (s *Store) compareBytes(ctx context.Context, a, b Content, offset, end int64) error {
	extentsA, err := s.locateRange(ctx, a, offset, end)
	if err != nil {
		return err
	}
	extentsB, err := s.locateRange(ctx, b, offset, end)
	if err != nil {
		return err
	}
	var pairs []extent
	for len(extentsA) > 0 {
		length := min(extentsA[0].length, extentsB[0].length)
		x, y := takePrefix(&extentsA, length), takePrefix(&extentsB, length)
		if x.data != nil || x.source != y.source || x.sourceOffset != y.sourceOffset {
			pairs = append(pairs, x, y)
		}
	}
	data, err := s.readExtents(ctx, pairs, nil)
	for ; len(data) > 0; data = data[2:] {
		if !bytes.Equal(data[0], data[1]) {
			return errBytesDiffer
		}
	}
	return err
}

// takePrefix removes and returns the first length bytes of the first of extents.
func takePrefix(extents *[]extent, length int64) extent {
	first := (*extents)[0]
	if (*extents)[0] = first.clip(first.offset+length, first.getEnd()); first.length == length {
		*extents = (*extents)[1:]
	}
	return first.clip(first.offset, first.offset+length)
}

// diffFileNodes calls visit for each index in blocks at which a and b, whose first block index is base, have different
// references. Their levels may differ.
func (s *Store) diffFileNodes(ctx context.Context, a, b *fileNode, base int64, blocks blockRange, visit func(index int64) error) error {
	if a.level < b.level {
		a, b = b, a
	}
	span, slotCount := a.getChildSpan(), max(len(a.children), 1)
	if a.level == b.level {
		slotCount = max(slotCount, len(b.children))
	}
	for slot := int(min(max(blocks.first-base, 0)/span, fanout)); slot < slotCount && base+int64(slot)*span < blocks.end; slot++ {
		var err error
		switch first := base + int64(slot)*span; {
		case a.level == b.level && a.getChild(slot) == b.getChild(slot):
		case a.level == 0:
			err = visit(first)
		default:
			err = s.diffFileChildren(ctx, a, b, slot, first, blocks, visit)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// diffFileChildren is diffFileNodes for one slot of a. If b has a lower level, all of it lies in slot 0.
func (s *Store) diffFileChildren(ctx context.Context, a, b *fileNode, slot int, base int64, blocks blockRange, visit func(index int64) error) error {
	child, err := s.loadFileChild(ctx, a, slot)
	if err == nil && a.level == b.level {
		b, err = s.loadFileChild(ctx, b, slot)
	} else if slot > 0 {
		b = &fileNode{}
	}
	if err != nil {
		return err
	}
	return s.diffFileNodes(ctx, child, b, base, blocks, visit)
}
