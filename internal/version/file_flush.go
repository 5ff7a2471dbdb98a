package version

import (
	"context"
	"maps"
	"math"
	"slices"
)

const (
	// maxStoredBytes limits the memory of the changes that an editor keeps outside its tree: 4 GiB of whole blocks.
	maxStoredBytes = 16 << 10 * dirtyBlockOverhead
	// minPatchedSize is the size up to which a file is inline after any write: a patch would save no space.
	minPatchedSize = 1 << 10
	// maxRootSlots limits the top file node in the root of a patched file, which each small commit stores again.
	maxRootSlots = 4
)

// blockChange is a stored block that is not yet in the editor's tree.
type blockChange struct {
	storedBlock
	hasNewBase bool
}

// getStoredBlocks returns each block in blocks, without its dirty extents.
func (e *FileEditor) getStoredBlocks(ctx context.Context, blocks blockRange) ([]storedBlock, error) {
	stored, err := e.store.getStoredBlocks(ctx, e.tree, blocks)
	for position := range stored {
		if change, isChanged := e.stored[blocks.first+int64(position)]; isChanged {
			stored[position] = change.storedBlock
		}
	}
	return stored, err
}

// setStoredBlock replaces a block, and any writes to it, with one that is stored already.
func (e *FileEditor) setStoredBlock(ctx context.Context, index int64, change blockChange) error {
	e.discardDirtyBlock(index)
	change.hasNewBase = change.hasNewBase || e.stored[index].hasNewBase
	e.stored[index] = change
	if e.storedBytes += dirtyBlockOverhead + int64(len(change.patches))*extentSize; e.storedBytes < maxStoredBytes {
		return nil
	}
	return e.updateTree(ctx, blockRange{})
}

// updateTree moves the stored blocks into the tree, and makes the cleared blocks holes. It changes nothing on failure.
func (e *FileEditor) updateTree(ctx context.Context, cleared blockRange) (err error) {
	var baseUpdates []blockUpdate
	var patchUpdates []blockPatch
	for _, index := range slices.Sorted(maps.Keys(e.stored)) {
		change := e.stored[index]
		if change.hasNewBase {
			baseUpdates = append(baseUpdates, blockUpdate{index, change.base})
		}
		if len(change.patches) > 0 || e.tree.patches != nil {
			patchUpdates = append(patchUpdates, blockPatch{index, change.patches})
		}
	}
	tree := *e.tree
	tree.top, err = e.store.raiseFileNode(ctx, e.putter, tree.top, getTopLevel(e.size, tree.blockShift))
	if err == nil {
		tree.top, err = e.store.rewriteFileNode(ctx, e.putter, tree.top, 0, baseUpdates, cleared)
	}
	if err == nil {
		tree.patches, err = e.store.rewritePatchTree(ctx, e.putter, tree.patches, patchUpdates, cleared)
	}
	if err == nil {
		e.tree, e.stored, e.storedBytes = &tree, map[int64]blockChange{}, 0
	}
	return err
}

// storeBuffers moves all writes into the tree, so that the editor keeps no memory for them.
func (e *FileEditor) storeBuffers(ctx context.Context) error {
	if err := e.storeDirtyBlocks(ctx); err != nil {
		return err
	}
	e.dirty = map[int64]*dirtyBlock{} // a map never shrinks
	return e.updateTree(ctx, blockRange{})
}

// foldAllBlocks is storeBuffers that leaves no patch.
func (e *FileEditor) foldAllBlocks(ctx context.Context) error {
	for _, block := range e.dirty {
		block.mustFold = true
	}
	if err := e.storeBuffers(ctx); err != nil || e.tree.patches == nil {
		return err
	}
	err := e.store.visitPatches(ctx, e.tree.patches, blockRange{0, math.MaxInt64}, func(patch blockPatch) error {
		block, err := e.getWritableBlock(ctx, patch.index)
		if err != nil {
			return err
		}
		block.mustFold = true
		return e.startUpload(ctx, block)
	})
	if err != nil {
		return err
	}
	return e.storeBuffers(ctx)
}

// Flush returns the edited content once the Putter has accepted all of its blocks. The editor stays usable.
//
// If the writes since the last Flush amount to half of the file, the content has no patches, and so depends on its
// bytes alone. Otherwise the stored bytes are in proportion to the written ones.
func (e *FileEditor) Flush(ctx context.Context) (content Content, err error) {
	err = e.runLocked(ctx, func() error {
		if content, err = e.buildContent(ctx); err == nil {
			e.resetTo(content)
		}
		return err
	})
	return content, err
}

func (e *FileEditor) buildContent(ctx context.Context) (Content, error) {
	isRewritten := e.writtenBytes >= e.size/2
	if e.size <= MaxInlineSize && (isRewritten || e.writtenBytes == 0 || min(e.size, e.flushedSize) <= minPatchedSize || !e.store.allowsPatches()) {
		return e.buildInlineContent(ctx)
	}
	store := e.storeBuffers
	if isRewritten {
		store = e.foldAllBlocks
	}
	if err := store(ctx); err != nil {
		return Content{}, err
	}
	if e.size <= MaxInlineSize && e.tree.patches == nil {
		return e.buildInlineContent(ctx)
	}
	tree, level := *e.tree, getTopLevel(e.size, e.tree.blockShift)
	if tree.patches != nil && level < maxFileLevel && (tree.top.level > level || len(tree.top.children) > maxRootSlots) {
		level++
	}
	top, err := e.store.raiseFileNode(ctx, e.putter, tree.top, level)
	for err == nil && top.level > level {
		top, err = e.store.loadFileChild(ctx, top, 0)
	}
	if tree.top = top; err != nil {
		return Content{}, err
	}
	return Content{Size: e.size, file: &tree}, nil
}

func (e *FileEditor) buildInlineContent(ctx context.Context) (Content, error) {
	data, err := e.readSlices(ctx, 0, int(e.size))
	return NewInlineContent(slices.Concat(data...)), err
}
