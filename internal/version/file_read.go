package version

import (
	"context"
	"errors"

	"github.com/pumalo/pumalo/internal/blockbuffer"
	"github.com/pumalo/pumalo/internal/errkind"
)

// maxReadBatch limits the bytes that ReadAt fetches at once, whatever the size of its buffer.
const maxReadBatch = 16 << 20

// zeroBlock backs the holes that ReadSlices returns. It is never written, so it takes no physical memory.
var zeroBlock [1 << maxBlockShift]byte

// clampRange returns the end of the part of a byte range that lies within size bytes. It is offset for an empty part.
func clampRange(size, offset, length int64) (int64, error) {
	if offset < 0 || length < 0 {
		return 0, errkind.Invalid.Errorf("byte range with offset %d and length %d is negative", offset, length)
	}
	return offset + max(min(length, size-offset), 0), nil
}

// clampFileRange is clampRange for the content of a file.
func (c Content) clampFileRange(offset, length int64) (int64, error) {
	if c.directory != nil {
		return 0, errkind.IsDirectory.Errorf("cannot read the content of a directory as bytes")
	}
	return clampRange(c.Size, offset, length)
}

// ReadSlices returns up to length bytes of a file from offset, as consecutive slices that are shared and must not be
// modified. The result is short only at the end of the file. It fetches only the leaves that it needs, in parallel.
func (s *Store) ReadSlices(ctx context.Context, content Content, offset int64, length int) ([][]byte, error) {
	return s.BorrowSlices(ctx, content, offset, length, nil)
}

// BorrowSlices is ReadSlices for the duration of scope, after which the memory of the blocks can be reused.
func (s *Store) BorrowSlices(ctx context.Context, content Content, offset int64, length int, scope *blockbuffer.Scope) ([][]byte, error) {
	end, err := content.clampFileRange(offset, int64(length))
	if err != nil || end == offset {
		return nil, err
	}
	if content.file == nil {
		return [][]byte{content.inline[offset:end]}, nil
	}
	extents, err := s.locateRange(ctx, content, offset, end)
	if err != nil {
		return nil, err
	}
	return s.readExtents(ctx, extents, scope)
}

// ReadAt fills buffer with the bytes of a file from offset. The count is short only at the end of the file, and
// the error is never io.EOF.
func (s *Store) ReadAt(ctx context.Context, content Content, buffer []byte, offset int64) (int, error) {
	var scope *blockbuffer.Scope
	defer func() { scope.Close() }()
	return fillBuffer(buffer, offset, func(offset int64, length int) ([][]byte, error) {
		scope.Close() // The previous batch has been copied.
		scope = new(blockbuffer.Scope)
		return s.BorrowSlices(ctx, content, offset, length, scope)
	})
}

func fillBuffer(buffer []byte, offset int64, readSlices func(offset int64, length int) ([][]byte, error)) (int, error) {
	for byteCount := 0; ; {
		batchEnd := min(len(buffer), byteCount+maxReadBatch)
		slices, err := readSlices(offset+int64(byteCount), batchEnd-byteCount)
		for _, slice := range slices {
			byteCount += copy(buffer[byteCount:], slice)
		}
		if err != nil || byteCount < batchEnd || byteCount == len(buffer) {
			return byteCount, err
		}
	}
}

var errStopVisiting = errors.New("stop visiting data blocks")

// Seek returns the first offset at or after offset that is in a hole (findHole) or in data, to the precision of a
// block. The end of the file counts as a hole. Where lseek(2) fails with ENXIO, because offset is not before the
// end or no data follows, the error is errkind.NotFound.
func (s *Store) Seek(ctx context.Context, content Content, offset int64, findHole bool) (int64, error) {
	end, err := content.clampFileRange(offset, content.Size)
	switch {
	case err != nil:
		return 0, err
	case end == offset:
		return 0, errkind.NotFound.Errorf("offset %d is not before the end of the file, at %d", offset, content.Size)
	case content.file == nil && findHole:
		return end, nil
	case content.file == nil:
		return offset, nil
	}
	blocks := content.file.getBlockRange(offset, end)
	foundIndex := blocks.first
	err = s.visitStoredBlocks(ctx, content.file, blocks, func(index int64, _ storedBlock) error {
		if !findHole {
			foundIndex = index
		} else if index == foundIndex {
			foundIndex++
			return nil
		}
		return errStopVisiting
	})
	switch {
	case err != nil && !errors.Is(err, errStopVisiting):
		return 0, err
	case err == nil && !findHole:
		return 0, errkind.NotFound.Errorf("no data follows offset %d", offset)
	case foundIndex == blocks.end:
		return end, nil
	}
	return max(offset, foundIndex<<content.file.blockShift), nil
}
