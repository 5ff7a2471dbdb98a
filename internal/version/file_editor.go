package version

import (
	"context"
	"math"
	"slices"

	"github.com/pumalo/pumalo/internal/errkind"
)

var errEditorClosed = errkind.Canceled.Errorf("the file editor is closed")

// FileEditor builds new content from the content of a file. It is not safe for concurrent use. The caller closes it.
//
// The editors of a Store share one memory limit. Above it, calls that write wait, and the buffers of the least
// recently used editors are stored in the background. So the Putter may be called at any time between a write and the
// next Flush or Close.
//
// After an error the editor stays usable, and repeating the call has its full effect. The failed call may have
// changed bytes within its range, and no others. A block whose Put failed stays in the editor, so a Flush that
// succeeds has stored every byte. The exception is errkind.NoSpace, after which an upload accepts nothing: if memory is
// short, the editor drops its buffers, and every later call fails with that error.
type FileEditor struct {
	store   *Store
	putter  Putter
	account memoryAccount // guarded by store.writeMemory

	// lock guards the rest against writeMemory's goroutines. Its holder also holds readLock, except while it waits for
	// a Put, and ReadAt takes only that. They are channels so that a context can end the wait.
	lock, readLock chan struct{}
	closedErr      error // the result of every call, once the buffers are dropped
	size           int64

	// A byte is taken from the first of these that has it. Bytes at or past size are always zero.
	inline []byte // the whole file, until its first change; shared
	dirty  map[int64]*dirtyBlock
	stored map[int64]blockChange
	tree   *fileTree

	dirtyBytes, storedBytes int64         // the memory of dirty and of stored
	uploads                 []*dirtyBlock // the dirty blocks with a Put in flight, oldest first

	flushedSize  int64 // the size at the last Flush, or of the base
	writtenBytes int64 // since then
	lastWriteEnd int64
}

// NewFileEditor returns an editor that starts from base, the content of a file, and stores new blocks in putter.
func (s *Store) NewFileEditor(base Content, putter Putter) *FileEditor {
	e := &FileEditor{store: s, putter: putter, tree: &fileTree{blockShift: defaultBlockShift}}
	e.lock, e.readLock = make(chan struct{}, 1), make(chan struct{}, 1)
	e.resetTo(base)
	return e
}

// resetTo makes content the base of the editor, and drops all buffers.
func (e *FileEditor) resetTo(content Content) {
	e.size, e.flushedSize, e.writtenBytes, e.inline = content.Size, content.Size, 0, content.inline
	e.dirty, e.stored, e.uploads, e.dirtyBytes, e.storedBytes = map[int64]*dirtyBlock{}, map[int64]blockChange{}, nil, 0, 0
	if content.file == nil {
		content.file = &fileTree{blockShift: e.tree.blockShift, top: &fileNode{}}
	}
	e.tree = content.file
}

// Close releases the memory of the editor without storing anything. Content that Flush returned stays valid, and later
// calls fail. It may be repeated.
func (e *FileEditor) Close() {
	e.store.writeMemory.cancelSpill(e)
	_ = e.runLocked(context.Background(), func() error {
		e.dropBuffers(errEditorClosed)
		return nil
	})
}

// dropBuffers makes all later calls fail with err. The caller holds both locks.
func (e *FileEditor) dropBuffers(err error) {
	e.resetTo(Content{Size: e.size})
	e.closedErr = err
}

// Size returns the length of the edited file.
func (e *FileEditor) Size() int64 { return e.size }

func runWithLock(ctx context.Context, lock chan struct{}, run func() error) error {
	select {
	case lock <- struct{}{}: // even after the end of ctx
	default:
		select {
		case lock <- struct{}{}:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	defer func() { <-lock }()
	return run()
}

// runLocked calls run with both locks held, and then reports the editor's memory.
func (e *FileEditor) runLocked(ctx context.Context, run func() error) error {
	return runWithLock(ctx, e.lock, func() error {
		return e.runReadLocked(ctx, func() error {
			err := run()
			e.store.writeMemory.setUsage(e, e.dirtyBytes+e.storedBytes)
			return err
		})
	})
}

func (e *FileEditor) runReadLocked(ctx context.Context, run func() error) error {
	return runWithLock(ctx, e.readLock, func() error {
		if e.closedErr != nil {
			return e.closedErr
		}
		return run()
	})
}

// admitReaders releases readLock until end is called. The caller holds both locks, and changes nothing meanwhile.
func (e *FileEditor) admitReaders() (end func()) {
	<-e.readLock
	return func() { e.readLock <- struct{}{} }
}

// runChange is runLocked for a change that buffers up to about byteCount more bytes. It waits for memory without the
// lock, so that this editor's own buffers can be stored meanwhile.
func (e *FileEditor) runChange(ctx context.Context, byteCount int64, change func() error) error {
	if err := e.store.writeMemory.reserve(ctx, byteCount); err != nil {
		return err
	}
	defer e.store.writeMemory.release(byteCount)
	return e.runLocked(ctx, func() error {
		for offset := int64(0); offset < int64(len(e.inline)); offset += e.tree.getBlockSize() {
			if _, err := e.writeToBlock(ctx, e.inline[offset:min(offset+e.tree.getBlockSize(), int64(len(e.inline)))], offset, 0); err != nil {
				return err
			}
		}
		e.inline = nil
		return change()
	})
}

// checkWriteRange refuses a range that a file cannot have.
func checkWriteRange(offset, length int64) error {
	end, err := clampRange(math.MaxInt64, offset, length)
	if err == nil && end-offset < length {
		return errkind.TooLarge.Errorf("%d bytes at offset %d exceed the maximum file size %d", length, offset, int64(math.MaxInt64))
	}
	return err
}

// WriteAt writes data at offset, extending the file if needed. It does not retain data. A block that a sequential
// write completes is hashed and stored in the background, and a later call returns the error of that Put.
func (e *FileEditor) WriteAt(ctx context.Context, data []byte, offset int64) error {
	err := checkWriteRange(offset, int64(len(data)))
	for err == nil && len(data) > 0 {
		err = e.runChange(ctx, min(int64(len(data)), BlockSize), func() error {
			blockSize, isSequential := e.tree.getBlockSize(), offset == e.lastWriteEnd
			from := offset & (blockSize - 1)
			length, minCapacity := min(int64(len(data)), blockSize-from), int64(0)
			if from == 0 && isSequential && e.writtenBytes >= blockSize { // a stream will fill this block too
				minCapacity = blockSize
			}
			block, err := e.writeToBlock(ctx, data[:length], offset, minCapacity)
			if err != nil {
				return err
			}
			data, offset = data[length:], offset+length
			e.size, e.lastWriteEnd, e.writtenBytes = max(e.size, offset), offset, e.writtenBytes+length
			if from+length == blockSize && (from == 0 || isSequential) {
				return e.startUpload(ctx, block)
			}
			return nil
		})
	}
	return err
}

// writeToBlock buffers data, which lies within one block, at a file offset.
func (e *FileEditor) writeToBlock(ctx context.Context, data []byte, offset, minCapacity int64) (*dirtyBlock, error) {
	block, err := e.getWritableBlock(ctx, offset>>e.tree.blockShift)
	if err == nil {
		blockSize := e.tree.getBlockSize()
		e.changeBlock(block, func() { block.write(data, offset&(blockSize-1), blockSize, minCapacity) })
	}
	return block, err
}

// ReadAt is Store.ReadAt for the edited content. It may be called during another call, and does not wait for a Put.
func (e *FileEditor) ReadAt(ctx context.Context, buffer []byte, offset int64) (byteCount int, err error) {
	err = e.runReadLocked(ctx, func() error {
		byteCount, err = fillBuffer(buffer, offset, func(offset int64, length int) ([][]byte, error) { return e.readSlices(ctx, offset, length) })
		return err
	})
	return byteCount, err
}

// readSlices is Store.ReadSlices for the edited content. The result is valid until the next change.
func (e *FileEditor) readSlices(ctx context.Context, offset int64, length int) ([][]byte, error) {
	end, err := clampRange(e.size, offset, int64(length))
	if err != nil || end == offset {
		return nil, err
	} else if e.inline != nil {
		return [][]byte{e.inline[offset:end]}, nil
	}
	blocks := e.tree.getBlockRange(offset, end)
	stored, err := e.getStoredBlocks(ctx, blocks)
	if err != nil {
		return nil, err
	}
	return e.store.readExtents(ctx, e.tree.coverRange(offset, end, func(index int64) []extent {
		extents := stored[index-blocks.first].listExtents()
		if block := e.dirty[index]; block != nil {
			return overlayExtents(extents, block.extents)
		}
		return extents
	}), nil)
}

// CopyWrittenRange writes the bytes from offset up to end, all of which were written to e, at the same offset of target.
// It fetches no block of the base of e, which may have been erased.
func (e *FileEditor) CopyWrittenRange(ctx context.Context, target *FileEditor, offset, end int64) error {
	for end = min(end, e.size); offset < end; {
		var data []byte
		err := e.runReadLocked(ctx, func() error {
			blockSize, index := e.tree.getBlockSize(), offset>>e.tree.blockShift
			from := offset & (blockSize - 1)
			length := min(end-offset, blockSize-from)
			change, isKnown := e.stored[index]
			extents := change.listExtents()
			if block := e.dirty[index]; block != nil {
				var dirtyLength int64
				for _, x := range block.extents {
					dirtyLength += max(x.clip(from, from+length).length, 0)
				}
				extents, isKnown = overlayExtents(extents, block.extents), isKnown || dirtyLength == length
			}
			if isKnown {
				var err error
				data, err = e.store.joinExtents(ctx, appendRange(nil, extents, from, from+length))
				return err
			}
			// A write that has reached the tree has replaced the nodes above its block.
			parts, err := e.readSlices(ctx, offset, int(length))
			data = slices.Concat(parts...)
			return err
		})
		if err == nil {
			err = target.WriteAt(ctx, data, offset)
		}
		if err != nil {
			return err
		}
		offset += int64(len(data))
	}
	return nil
}

// Truncate sets the length of the file. New bytes are a hole.
func (e *FileEditor) Truncate(ctx context.Context, size int64) error {
	if size < 0 {
		return errkind.Invalid.Errorf("file size %d is negative", size)
	}
	return e.runChange(ctx, 0, func() error {
		err := e.zeroRange(ctx, size, math.MaxInt64, true)
		if err == nil {
			e.size, e.flushedSize = size, min(e.flushedSize, size)
		}
		return err
	})
}

// ZeroRange makes a byte range a hole. It never changes the length of the file.
func (e *FileEditor) ZeroRange(ctx context.Context, offset, length int64) error {
	return e.runChange(ctx, 0, func() error { return e.zeroRange(ctx, offset, length, true) })
}

// zeroRange sets mustFold on the blocks that it zeroes in part.
func (e *FileEditor) zeroRange(ctx context.Context, offset, length int64, mustFold bool) error {
	end, err := clampRange(e.size, offset, length)
	if err != nil || end == offset {
		return err
	}
	writeZeros := func(offset, length int64) error {
		block, err := e.writeToBlock(ctx, zeroBlock[:length], offset, 0)
		if err == nil && mustFold {
			block.mustFold = true
		}
		return err
	}
	cleared, blockSize := e.tree.getBlockRange(offset, end), e.tree.getBlockSize()
	if from := offset % blockSize; from != 0 {
		if err := writeZeros(offset, min(end-offset, blockSize-from)); err != nil {
			return err
		}
		cleared.first++
	}
	if to := end % blockSize; end == e.size {
		cleared.end = math.MaxInt64 // whole subtrees at the end are dropped without a fetch
	} else if to != 0 && cleared.first < cleared.end {
		if err := writeZeros(end-to, to); err != nil {
			return err
		}
		cleared.end--
	}
	if cleared.first == cleared.end {
		return nil
	}
	if err := e.updateTree(ctx, cleared); err != nil {
		return err
	}
	for index := range e.dirty {
		if cleared.contains(index) {
			e.discardDirtyBlock(index)
		}
	}
	return nil
}
