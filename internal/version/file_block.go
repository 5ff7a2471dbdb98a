package version

import (
	"context"

	"github.com/pumalo/pumalo/internal/errkind"
)

// storedBlock is the content of a file at one block index. The zero value is a hole.
type storedBlock struct {
	base    fileReference
	patches []extent // override base; immutable
}

func (b storedBlock) listExtents() []extent {
	if b.base.isHole() {
		return b.patches
	}
	return overlayExtents([]extent{{length: b.base.dataBytes, source: b.base}}, b.patches)
}

// getLength returns the offset within the block from which it has only zeros.
func (b storedBlock) getLength() int64 { return max(b.base.dataBytes, getExtentsEnd(b.patches)) }

// visitStoredBlocks calls visit, in order, for each block in blocks that is not a hole. It stops at the first error.
func (s *Store) visitStoredBlocks(ctx context.Context, t *fileTree, blocks blockRange, visit func(index int64, block storedBlock) error) error {
	visitChecked := func(index int64, block storedBlock) error {
		if block.getLength() > t.getBlockSize() {
			return errkind.Corrupt.Errorf("block %d of a file with block size %d has %d bytes", index, t.getBlockSize(), block.getLength())
		}
		return visit(index, block)
	}
	visitUnpatched := func(index int64, base fileReference) error { return visitChecked(index, storedBlock{base: base}) }
	nextIndex := blocks.first
	err := s.visitPatches(ctx, t.patches, blocks, func(patch blockPatch) error {
		block := storedBlock{patches: patch.extents}
		err := s.visitDataBlocks(ctx, t.top, 0, blockRange{nextIndex, patch.index + 1}, func(index int64, base fileReference) error {
			if index < patch.index {
				return visitUnpatched(index, base)
			}
			block.base = base
			return nil
		})
		if nextIndex = patch.index + 1; err != nil {
			return err
		}
		return visitChecked(patch.index, block)
	})
	if err != nil || nextIndex == blocks.end {
		return err
	}
	return s.visitDataBlocks(ctx, t.top, 0, blockRange{nextIndex, blocks.end}, visitUnpatched)
}

// getStoredBlocks returns each block in blocks, holes included.
func (s *Store) getStoredBlocks(ctx context.Context, t *fileTree, blocks blockRange) ([]storedBlock, error) {
	stored := make([]storedBlock, blocks.end-blocks.first)
	return stored, s.visitStoredBlocks(ctx, t, blocks, func(index int64, block storedBlock) error {
		stored[index-blocks.first] = block
		return nil
	})
}

// coverRange returns consecutive extents that have the bytes of a file from offset up to end. listExtents returns the
// extents of the block at an index.
func (t *fileTree) coverRange(offset, end int64, listExtents func(index int64) []extent) (extents []extent) {
	for offset < end {
		from := offset & (t.getBlockSize() - 1)
		length := min(t.getBlockSize()-from, end-offset)
		extents = appendRange(extents, listExtents(offset>>t.blockShift), from, from+length)
		offset += length
	}
	return extents
}

// locateRange is coverRange for stored content. It fetches only tree nodes.
func (s *Store) locateRange(ctx context.Context, content Content, offset, end int64) ([]extent, error) {
	if content.file == nil {
		return []extent{newDataExtent(offset, content.inline[offset:end])}, nil
	}
	blocks := content.file.getBlockRange(offset, end)
	stored, err := s.getStoredBlocks(ctx, content.file, blocks)
	if err != nil {
		return nil, err
	}
	return content.file.coverRange(offset, end, func(index int64) []extent { return stored[index-blocks.first].listExtents() }), nil
}
