package version

import (
	"context"
	"maps"
	"slices"
)

// The limits of one editor bound the work that is left for Flush. writeMemory limits all editors together.
const (
	maxDirtyBytes  = 32 << 20
	maxDirtyBlocks = 1024
	// maxDirtyExtents limits the extents of a dirty block. Past it, the rest of the block is loaded.
	maxDirtyExtents = 256
	// maxUploads limits an editor's concurrent Put calls, which hash their blocks in parallel with the writer.
	maxUploads = 8
)

// blockUpload is a blockWrite in progress. Its result is set before done is closed.
type blockUpload struct {
	done   chan struct{}
	change blockChange
	err    error
}

// getWritableBlock returns the dirty block at index, which has no upload.
func (e *FileEditor) getWritableBlock(ctx context.Context, index int64) (*dirtyBlock, error) {
	var err error
	if block := e.dirty[index]; block != nil && block.upload != nil {
		// Waiting, instead of abandoning the upload, keeps the number of goroutines bounded.
		err = e.finishUpload(ctx, block)
	} else if block != nil && len(block.extents) >= maxDirtyExtents {
		err = e.loadWholeBlock(ctx, block)
	}
	if err == nil && e.dirty[index] == nil && (len(e.dirty) >= maxDirtyBlocks || e.dirtyBytes >= maxDirtyBytes) {
		err = e.storeDirtyBlocks(ctx)
	}
	if err == nil && e.dirty[index] == nil {
		e.dirty[index] = &dirtyBlock{index: index}
		e.dirtyBytes += dirtyBlockOverhead
	}
	return e.dirty[index], err
}

// changeBlock calls change, and accounts for its effect on the memory of block.
func (e *FileEditor) changeBlock(block *dirtyBlock, change func()) {
	e.dirtyBytes -= block.getMemoryBytes()
	change()
	e.dirtyBytes += block.getMemoryBytes()
}

// loadWholeBlock replaces the extents of block with a single one.
func (e *FileEditor) loadWholeBlock(ctx context.Context, block *dirtyBlock) error {
	stored, err := e.getStoredBlocks(ctx, blockRange{block.index, block.index + 1})
	if err != nil {
		return err
	}
	extents := overlayExtents(stored[0].listExtents(), block.extents)
	data, err := e.store.joinExtents(ctx, appendRange(nil, extents, 0, getExtentsEnd(extents)))
	if err == nil {
		e.changeBlock(block, func() { block.extents = []extent{newDataExtent(0, data)} })
	}
	return err
}

// discardDirtyBlock drops the dirty block at index, if there is one, and ignores the result of its upload.
func (e *FileEditor) discardDirtyBlock(index int64) {
	if block := e.dirty[index]; block != nil {
		e.detachUpload(block)
		e.dirtyBytes -= block.getMemoryBytes()
		delete(e.dirty, index)
	}
}

// prepareUpload adds an upload to block, and returns the function that performs it without access to the editor.
func (e *FileEditor) prepareUpload(ctx context.Context, block *dirtyBlock) (run func(context.Context), err error) {
	blockSize, shift := e.tree.getBlockSize(), e.tree.blockShift
	write := blockWrite{written: block.extents, blockSize: blockSize, maxSources: maxPatchSources, mustFold: true}
	isOverwritten := sumExtentLengths(block.extents) == blockSize
	if !isOverwritten {
		stored, err := e.getStoredBlocks(ctx, blockRange{block.index, block.index + 1})
		if err != nil {
			return nil, err
		}
		// The block that appends have just filled is folded, so only the tail of a log has patches.
		isFilled := e.flushedSize&(blockSize-1) != 0 && block.index == e.flushedSize>>shift && block.index < e.size>>shift
		write.previous, write.mustFold = stored[0], block.mustFold || isFilled || !e.store.allowsPatches()
		if block.index == e.size>>shift {
			write.maxSources = maxTailPatchSources
		}
	}
	upload, store, putter := &blockUpload{done: make(chan struct{})}, e.store, e.putter
	block.upload, e.uploads = upload, append(e.uploads, block)
	return func(ctx context.Context) {
		defer close(upload.done)
		upload.change.storedBlock, upload.err = store.storeBlockWrite(ctx, putter, write)
		upload.change.hasNewBase = isOverwritten || upload.change.base != write.previous.base
	}, nil
}

// startUpload stores block in the background. The Put outlives the call that starts it, so it ignores the
// cancellation of ctx; closing the Putter ends it.
func (e *FileEditor) startUpload(ctx context.Context, block *dirtyBlock) error {
	for len(e.uploads) >= maxUploads || (len(e.uploads) > 0 && e.uploads[0].upload.isDone()) {
		if err := e.finishUpload(ctx, e.uploads[0]); err != nil {
			return err
		}
	}
	run, err := e.prepareUpload(ctx, block)
	if err == nil {
		go run(context.WithoutCancel(ctx))
	}
	return err
}

func (u *blockUpload) isDone() bool {
	select {
	case <-u.done:
		return true
	default:
		return false
	}
}

// finishUpload waits for the upload of block. If that failed, block stays dirty.
func (e *FileEditor) finishUpload(ctx context.Context, block *dirtyBlock) error {
	upload := block.upload
	resume := e.admitReaders()
	select {
	case <-upload.done:
		resume()
	case <-ctx.Done():
		resume()
		return ctx.Err()
	}
	if upload.err != nil {
		e.detachUpload(block)
		e.changeBlock(block, block.cloneExtents) // the Putter owns the buffer even after a failure
		return upload.err
	}
	return e.setStoredBlock(ctx, block.index, upload.change)
}

func (e *FileEditor) detachUpload(block *dirtyBlock) {
	block.upload = nil
	e.uploads = slices.DeleteFunc(e.uploads, func(other *dirtyBlock) bool { return other == block })
}

// storeDirtyBlocks stores every dirty block. The last one is stored on the calling goroutine, so that saving a file
// of one block wakes no other core.
func (e *FileEditor) storeDirtyBlocks(ctx context.Context) error {
	indexes := slices.DeleteFunc(slices.Sorted(maps.Keys(e.dirty)), func(index int64) bool { return e.dirty[index].upload != nil })
	for position, index := range indexes {
		store := e.startUpload
		if position == len(indexes)-1 {
			store = e.runUpload
		}
		if err := store(ctx, e.dirty[index]); err != nil {
			return err
		}
	}
	for len(e.uploads) > 0 {
		if err := e.finishUpload(ctx, e.uploads[0]); err != nil {
			return err
		}
	}
	return nil
}

func (e *FileEditor) runUpload(ctx context.Context, block *dirtyBlock) error {
	run, err := e.prepareUpload(ctx, block)
	if err != nil {
		return err
	}
	resume := e.admitReaders()
	run(ctx)
	resume()
	return e.finishUpload(ctx, block)
}
