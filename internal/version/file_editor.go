package version

import (
	"bytes"
	"context"
	"maps"
	"math"
	"slices"

	"github.com/pumalo/pumalo/internal/errkind"
)

// maxStoredBlocks limits the references that an editor keeps outside its tree: 4 GiB of data in under 2 MiB.
const maxStoredBlocks = 16 << 10

// FileEditor builds new content from the content of a file. It is not safe for concurrent use, and its memory is
// bounded for any write pattern. The caller closes it.
//
// After an error the editor stays usable, and repeating the call has its full effect. The failed call may have
// changed bytes within its range, and no others. A block whose Put failed stays in the editor, so a Flush that
// succeeds has stored every byte.
type FileEditor struct {
	store  *Store
	putter Putter
	size   int64

	// A block is taken from the first of these that has it. Bytes at or past size are always zero.
	dirty  map[int64]*dirtyBlock
	stored map[int64]fileReference
	tree   *fileTree

	uploads      []*dirtyBlock // the dirty blocks with a Put in flight, oldest first
	useCount     uint64
	lastWriteEnd int64
}

// NewFileEditor returns an editor that starts from base, the content of a file, and stores new blocks in putter.
func (s *Store) NewFileEditor(base Content, putter Putter) *FileEditor {
	e := &FileEditor{store: s, putter: putter, size: base.Size, tree: base.file,
		dirty: map[int64]*dirtyBlock{}, stored: map[int64]fileReference{}}
	if base.file == nil {
		e.tree = &fileTree{blockShift: defaultBlockShift, top: &fileNode{}}
	}
	if base.inline != nil {
		e.dirty[0] = &dirtyBlock{data: bytes.Clone(base.inline)}
	}
	return e
}

// Close releases the memory of the editor without storing anything. Content that Flush returned stays valid.
func (e *FileEditor) Close() {
	clear(e.dirty)
	clear(e.stored)
	e.uploads = nil
}

// Size returns the length of the edited file.
func (e *FileEditor) Size() int64 { return e.size }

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
	if err := checkWriteRange(offset, int64(len(data))); err != nil {
		return err
	}
	blockSize := e.tree.getBlockSize()
	for len(data) > 0 {
		from := offset & (blockSize - 1)
		length := min(int64(len(data)), blockSize-from)
		isOverwritten := from == 0 && (length == blockSize || offset+length >= e.size)
		block, err := e.getWritableBlock(ctx, offset>>e.tree.blockShift, isOverwritten)
		if err != nil {
			return err
		}
		block.write(data[:length], int(from), int(blockSize))
		isComplete := from+length == blockSize && (from == 0 || offset == e.lastWriteEnd)
		data, offset = data[length:], offset+length
		e.size, e.lastWriteEnd = max(e.size, offset), offset
		if isComplete {
			if err := e.startUpload(ctx, block); err != nil {
				return err
			}
		}
	}
	return nil
}

// ReadAt is Store.ReadAt for the edited content.
func (e *FileEditor) ReadAt(ctx context.Context, buffer []byte, offset int64) (int, error) {
	return fillBuffer(buffer, offset, func(offset int64, length int) ([][]byte, error) {
		end, err := clampRange(e.size, offset, int64(length))
		if err != nil || end == offset {
			return nil, err
		}
		blocks, err := e.getBlocks(ctx, e.tree.getBlockRange(offset, end))
		if err != nil {
			return nil, err
		}
		return e.tree.sliceBlocks(blocks, offset, end), nil
	})
}

// getBlocks returns the current bytes of blocks, which the caller must not modify.
func (e *FileEditor) getBlocks(ctx context.Context, blocks blockRange) ([][]byte, error) {
	references, err := e.store.getReferences(ctx, e.tree, blocks)
	if err != nil {
		return nil, err
	}
	for i := range references {
		if index := blocks.first + int64(i); e.dirty[index] != nil {
			references[i] = fileReference{}
		} else if reference, isStored := e.stored[index]; isStored {
			references[i] = reference
		}
	}
	data, err := e.store.getDataBlocks(ctx, e.tree, references)
	for i := range data {
		if block := e.dirty[blocks.first+int64(i)]; block != nil {
			data[i] = block.data
		}
	}
	return data, err
}

// Truncate sets the length of the file. New bytes are a hole.
func (e *FileEditor) Truncate(ctx context.Context, size int64) error {
	if size < 0 {
		return errkind.Invalid.Errorf("file size %d is negative", size)
	}
	if err := e.ZeroRange(ctx, size, math.MaxInt64); err != nil {
		return err
	}
	e.size = size
	return nil
}

// ZeroRange makes a byte range a hole. It never changes the length of the file.
func (e *FileEditor) ZeroRange(ctx context.Context, offset, length int64) error {
	end, err := clampRange(e.size, offset, length)
	if err != nil || end == offset {
		return err
	}
	cleared, blockMask := e.tree.getBlockRange(offset, end), e.tree.getBlockSize()-1
	if offset&blockMask != 0 {
		if err := e.zeroWithinBlock(ctx, cleared.first, offset, end); err != nil {
			return err
		}
		cleared.first++
	}
	if end == e.size {
		cleared.end = math.MaxInt64 // whole subtrees at the end are dropped without a fetch
	} else if end&blockMask != 0 && cleared.first < cleared.end {
		cleared.end--
		if err := e.zeroWithinBlock(ctx, cleared.end, offset, end); err != nil {
			return err
		}
	}
	if cleared.first == cleared.end {
		return nil
	}
	if err := e.updateTree(ctx, cleared); err != nil {
		return err
	}
	for index, block := range e.dirty {
		if cleared.first <= index && index < cleared.end {
			e.abandonUpload(block)
			delete(e.dirty, index)
		}
	}
	return nil
}

// zeroWithinBlock zeroes the part of one block that lies between the file offsets offset and end.
func (e *FileEditor) zeroWithinBlock(ctx context.Context, index, offset, end int64) error {
	block, err := e.getWritableBlock(ctx, index, false)
	if err != nil {
		return err
	}
	blockOffset, length := index<<e.tree.blockShift, int64(len(block.data))
	clear(block.data[min(max(offset-blockOffset, 0), length):min(end-blockOffset, length)])
	return nil
}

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
	if err := e.ZeroRange(ctx, offset, length); err != nil {
		return err
	}
	e.size = max(e.size, offset+length)
	distance, blockSize := offset-sourceOffset, source.file.getBlockSize()
	isAligned := blockSize == e.tree.getBlockSize() && distance%blockSize == 0
	return e.store.visitDataBlocks(ctx, source.file.top, 0, source.file.getBlockRange(sourceOffset, sourceEnd), func(index int64, reference fileReference) error {
		blockOffset := index * blockSize
		from, to := max(blockOffset, sourceOffset), blockOffset+min(reference.dataBytes, sourceEnd-blockOffset)
		// A shared block also sets the bytes between its stored length and the block boundary to zero.
		isRestZero := sourceEnd-blockOffset >= blockSize || offset+length == e.size
		if isAligned && to-from == reference.dataBytes && isRestZero {
			return e.setStoredBlock(ctx, (blockOffset+distance)/blockSize, reference)
		}
		if from >= to {
			return nil
		}
		blocks, err := e.store.getDataBlocks(ctx, source.file, []fileReference{reference})
		if err != nil {
			return err
		}
		return e.WriteAt(ctx, blocks[0][from-blockOffset:to-blockOffset], from+distance)
	})
}

// setStoredBlock replaces a block with one that is stored already.
func (e *FileEditor) setStoredBlock(ctx context.Context, index int64, reference fileReference) error {
	if block := e.dirty[index]; block != nil {
		e.abandonUpload(block)
		delete(e.dirty, index)
	}
	e.stored[index] = reference
	if len(e.stored) < maxStoredBlocks {
		return nil
	}
	return e.updateTree(ctx, blockRange{})
}

// updateTree moves the stored blocks into the tree, and makes the cleared blocks holes. It changes nothing on failure.
func (e *FileEditor) updateTree(ctx context.Context, cleared blockRange) error {
	updates := make([]blockUpdate, 0, len(e.stored))
	for _, index := range slices.Sorted(maps.Keys(e.stored)) {
		updates = append(updates, blockUpdate{index, e.stored[index]})
	}
	tree, err := e.store.rewriteFileTree(ctx, e.putter, e.tree, e.size, updates, cleared)
	if err != nil {
		return err
	}
	e.tree = tree
	clear(e.stored)
	return nil
}

// Flush returns the edited content once the Putter has accepted all of its blocks. The editor stays usable.
func (e *FileEditor) Flush(ctx context.Context) (Content, error) {
	if e.size <= MaxInlineSize {
		data := make([]byte, e.size)
		if _, err := e.ReadAt(ctx, data, 0); err != nil {
			return Content{}, err
		}
		return NewInlineContent(data), nil
	}
	if err := e.storeDirtyBlocks(ctx); err != nil {
		return Content{}, err
	}
	if err := e.updateTree(ctx, blockRange{}); err != nil {
		return Content{}, err
	}
	return Content{Size: e.size, file: e.tree}, nil
}
