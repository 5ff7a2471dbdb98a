package version

import (
	"bytes"
	"context"
	"errors"
)

var errBytesDiffer = errors.New("the compared bytes differ")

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
	compareBlockOf := func(t *fileTree) func(index int64) error {
		return func(index int64) error {
			from := max(offset, index<<t.blockShift)
			return s.compareBytes(ctx, a, b, from, from+min(end-from, t.getBlockSize()-from&(t.getBlockSize()-1)))
		}
	}
	switch {
	case end == offset:
	case a.file == nil || b.file == nil:
		err = s.compareBytes(ctx, a, b, offset, end)
	case a.file.blockShift == b.file.blockShift:
		err = s.diffFileNodes(ctx, a.file.top, b.file.top, 0, a.file.getBlockRange(offset, end), compareBlockOf(a.file))
	default:
		for _, t := range []*fileTree{a.file, b.file} {
			if err == nil {
				err = s.diffFileNodes(ctx, t.top, &fileNode{}, 0, t.getBlockRange(offset, end), compareBlockOf(t))
			}
		}
	}
	if errors.Is(err, errBytesDiffer) {
		return false, nil
	}
	return err == nil, err
}

// compareBytes returns errBytesDiffer unless a and b are equal from offset up to end, which is within both.
func (s *Store) compareBytes(ctx context.Context, a, b Content, offset, end int64) error {
	var data [2][]byte
	for index, content := range []Content{a, b} {
		slices, err := s.ReadSlices(ctx, content, offset, int(end-offset))
		if err != nil {
			return err
		}
		data[index] = bytes.Join(slices, nil)
	}
	if !bytes.Equal(data[0], data[1]) {
		return errBytesDiffer
	}
	return nil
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
