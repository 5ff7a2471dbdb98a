package version

import (
	"bytes"
	"context"
	"maps"
	"slices"
)

const (
	// maxDirtyBytes limits an editor's buffers. Past it, the least recently written block is stored.
	maxDirtyBytes = 32 << 20
	// maxUploads limits an editor's concurrent Put calls, which hash their blocks in parallel with the writer.
	maxUploads = 8
)

// dirtyBlock is a data block that is not known to be stored. Bytes past len(data) are zero, up to cap(data) too.
type dirtyBlock struct {
	index   int64
	data    []byte // immutable while upload is set, because the Putter owns it
	lastUse uint64
	upload  *blockUpload
}

// blockUpload is a Put in flight. Its result is set before done is closed.
type blockUpload struct {
	done      chan struct{}
	reference fileReference
	err       error
}

func (b *dirtyBlock) write(data []byte, offset, blockSize int) {
	end := offset + len(data)
	if len(b.data) == 0 && len(data) == blockSize {
		b.data = cloneBlock(data)
		return
	}
	if end > cap(b.data) {
		capacity := blockSize
		if b.index == 0 { // most files are small
			capacity = min(max(end, 4*cap(b.data)), blockSize)
		}
		b.data = append(make([]byte, 0, capacity), b.data...)
	}
	b.data = b.data[:max(end, len(b.data))]
	copy(b.data[offset:], data)
}

// cloneBlock returns a copy without spare capacity. Unlike make and copy, it does not zero the memory first.
func cloneBlock(data []byte) []byte { return slices.Clip(bytes.Clone(data)) }

// putDataBlock stores data without its trailing zero bytes.
func putDataBlock(ctx context.Context, putter Putter, data []byte) (fileReference, error) {
	const stride = 512
	for len(data) >= stride && bytes.Equal(data[len(data)-stride:], zeroBlock[:stride]) {
		data = data[:len(data)-stride]
	}
	if data = bytes.TrimRight(data, "\x00"); len(data) == 0 {
		return fileReference{}, nil
	}
	dataBytes := int64(len(data))
	if bytes.HasPrefix(data, []byte(magicPrefix)) {
		data = slices.Concat(appendHeader(nil, escapedDataMagic), data)
	} else if len(data) < cap(data)/2 {
		data = cloneBlock(data) // the Putter accounts for its memory by length
	}
	hash, err := putter.Put(ctx, data)
	return fileReference{hash: hash, dataBytes: dataBytes}, err
}

// getWritableBlock returns the dirty block at index. With isOverwritten, the caller is about to replace all of its
// bytes before the end of the file, so they are not fetched.
func (e *FileEditor) getWritableBlock(ctx context.Context, index int64, isOverwritten bool) (*dirtyBlock, error) {
	block := e.dirty[index]
	if block == nil {
		if err := e.evictBlocks(ctx); err != nil {
			return nil, err
		}
		block = &dirtyBlock{index: index}
		if !isOverwritten {
			current, err := e.getBlocks(ctx, blockRange{index, index + 1})
			if err != nil {
				return nil, err
			}
			block.data = cloneBlock(current[0])
		}
		e.dirty[index] = block
	} else if block.upload != nil {
		// Waiting, instead of abandoning the upload, keeps the number of goroutines bounded.
		if err := e.finishUpload(ctx, block); err != nil {
			return nil, err
		}
		return e.getWritableBlock(ctx, index, isOverwritten)
	}
	e.useCount++
	block.lastUse = e.useCount
	return block, nil
}

// evictBlocks stores the least recently written blocks until there is room for another dirty block.
func (e *FileEditor) evictBlocks(ctx context.Context) error {
	for int64(len(e.dirty)) >= maxDirtyBytes/max(e.tree.getBlockSize(), BlockSize) {
		var oldest *dirtyBlock
		for _, block := range e.dirty {
			if block.upload == nil && (oldest == nil || block.lastUse < oldest.lastUse) {
				oldest = block
			}
		}
		var err error
		if oldest != nil {
			err = e.startUpload(ctx, oldest)
		} else {
			err = e.finishUpload(ctx, e.uploads[0])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// startUpload stores block in the background. The Put outlives the call that starts it, so it ignores the
// cancellation of ctx; closing the Putter ends it.
func (e *FileEditor) startUpload(ctx context.Context, block *dirtyBlock) error {
	for len(e.uploads) >= maxUploads || (len(e.uploads) > 0 && e.uploads[0].upload.isDone()) {
		if err := e.finishUpload(ctx, e.uploads[0]); err != nil {
			return err
		}
	}
	upload, putter, data := &blockUpload{done: make(chan struct{})}, e.putter, block.data
	block.upload, e.uploads = upload, append(e.uploads, block)
	go func() {
		defer close(upload.done)
		upload.reference, upload.err = putDataBlock(context.WithoutCancel(ctx), putter, data)
	}()
	return nil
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
	select {
	case <-upload.done:
	case <-ctx.Done():
		return ctx.Err()
	}
	if upload.err != nil {
		e.abandonUpload(block)
		return upload.err
	}
	e.detachUpload(block)
	return e.setStoredBlock(ctx, block.index, upload.reference)
}

func (e *FileEditor) detachUpload(block *dirtyBlock) {
	block.upload = nil
	e.uploads = slices.DeleteFunc(e.uploads, func(other *dirtyBlock) bool { return other == block })
}

// abandonUpload makes block writable again, and ignores the result of its upload, if it has one.
func (e *FileEditor) abandonUpload(block *dirtyBlock) {
	if block.upload != nil {
		e.detachUpload(block)
		block.data = cloneBlock(block.data)
	}
}

// storeDirtyBlocks stores every dirty block. The last one is stored on the calling goroutine, so that saving a file
// of one block wakes no other core.
func (e *FileEditor) storeDirtyBlocks(ctx context.Context) error {
	indexes := slices.DeleteFunc(slices.Sorted(maps.Keys(e.dirty)), func(index int64) bool { return e.dirty[index].upload != nil })
	for i, index := range indexes {
		store := e.startUpload
		if i == len(indexes)-1 {
			store = e.storeBlock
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

func (e *FileEditor) storeBlock(ctx context.Context, block *dirtyBlock) error {
	reference, err := putDataBlock(ctx, e.putter, block.data)
	if err != nil {
		block.data = cloneBlock(block.data) // the Putter owns the buffer even after a failure
		return err
	}
	return e.setStoredBlock(ctx, block.index, reference)
}
