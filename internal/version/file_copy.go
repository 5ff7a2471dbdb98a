package version

import "context"

// CopyRange copies up to length bytes of source, from sourceOffset, to offset. It stops at the end of source. Blocks
// that are aligned in both files are shared without being read, so source must stay retained until the commit.
func (e *FileEditor) CopyRange(ctx context.Context, source Content, sourceOffset, offset, length int64) error {
	sourceEnd, err := source.clampFileRange(sourceOffset, length)
	if err != nil {
		return err
	}
	length = sourceEnd - sourceOffset
	if err := checkWriteRange(offset, length); err != nil || length == 0 {
		return err
	}
	if source.file == nil {
		return e.WriteAt(ctx, source.inline[sourceOffset:sourceEnd], offset)
	}
	distance, blockSize := offset-sourceOffset, source.file.getBlockSize()
	var isAligned bool
	err = e.runChange(ctx, 0, func() error {
		err := e.zeroRange(ctx, offset, length, false)
		if err == nil {
			e.size, isAligned = max(e.size, offset+length), blockSize == e.tree.getBlockSize() && distance%blockSize == 0
		}
		return err
	})
	if err != nil {
		return err
	}
	return e.store.visitStoredBlocks(ctx, source.file, source.file.getBlockRange(sourceOffset, sourceEnd), func(index int64, block storedBlock) error {
		blockOffset := index * blockSize
		from, to := max(blockOffset, sourceOffset), blockOffset+min(block.getLength(), sourceEnd-blockOffset)
		// A shared block also sets the bytes between its stored length and the block boundary to zero.
		isRestZero := sourceEnd-blockOffset >= blockSize || offset+length == e.size
		if isAligned && to-from == block.getLength() && isRestZero {
			return e.runChange(ctx, 0, func() error { return e.setStoredBlock(ctx, (blockOffset+distance)/blockSize, blockChange{block, true}) })
		}
		data, err := e.store.readExtents(ctx, appendRange(nil, block.listExtents(), from-blockOffset, to-blockOffset), nil)
		for position := 0; position < len(data) && err == nil; position++ {
			err = e.WriteAt(ctx, data[position], from+distance)
			from += int64(len(data[position]))
		}
		return err
	})
}
