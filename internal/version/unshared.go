package version

import "context"

// CountUnsharedBytes returns how many stored bytes of the file content previous are not also part of next, at the same
// offset. Keeping previous beside next takes that space. For patches it counts only a decrease of their total size.
func (s *Store) CountUnsharedBytes(ctx context.Context, previous, next Content) (int64, error) {
	if previous.file == nil || next.file == nil || previous.file.blockShift != next.file.blockShift {
		return previous.GetStoredBytes(), nil
	}
	byteCount, err := s.countUnsharedNodeBytes(ctx, previous.file.top, next.file.top)
	return byteCount + max(previous.getPatchBytes()-next.getPatchBytes(), 0), err
}

// GetStoredBytes is GetAllocatedBytes without the limit of the size, which patches can exceed.
func (c Content) GetStoredBytes() int64 {
	if c.file == nil {
		return int64(len(c.inline))
	}
	return c.file.top.getDataBytes() + c.getPatchBytes()
}

func (c Content) getPatchBytes() int64 {
	if !c.hasPatches() {
		return 0
	}
	return c.file.patches.summarize().dataBytes
}

// countUnsharedNodeBytes compares two nodes that start at the same offset. Their levels may differ.
func (s *Store) countUnsharedNodeBytes(ctx context.Context, previous, next *fileNode) (byteCount int64, err error) {
	if next.level > previous.level && !next.getChild(0).isHole() {
		if next, err = s.loadFileChild(ctx, next, 0); err != nil {
			return 0, err
		}
		return s.countUnsharedNodeBytes(ctx, previous, next)
	}
	for slot, child := range previous.children {
		isAligned := next.level == previous.level
		switch {
		case child.isHole(), isAligned && child == next.getChild(slot):
			continue
		case previous.level == 0, next.level > previous.level, isAligned && next.getChild(slot).isHole(), !isAligned && slot > 0:
			byteCount += child.dataBytes
			continue
		}
		previousChild, err := s.loadFileChild(ctx, previous, slot)
		nextChild := next
		if err == nil && isAligned {
			nextChild, err = s.loadFileChild(ctx, next, slot)
		}
		if err != nil {
			return 0, err
		}
		childByteCount, err := s.countUnsharedNodeBytes(ctx, previousChild, nextChild)
		if err != nil {
			return 0, err
		}
		byteCount += childByteCount
	}
	return byteCount, nil
}
