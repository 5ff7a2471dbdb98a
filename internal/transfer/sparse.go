package transfer

import (
	"bytes"
	"errors"
	"io"
	"iter"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/localapi/localapipb"
	"github.com/pumalo/pumalo/internal/version"
)

// holeSize is the smallest run of zeros that becomes a hole, which is the block size of local file systems.
const holeSize = 4096

var zeros [holeSize]byte

// IterateData yields the offset and length of each chunk of the first size bytes of file that may have data. Chunks
// consist of whole blocks of the tree, which can be stored in any order.
func IterateData(file *os.File, size int64) iter.Seq2[int64, int64] {
	return func(yield func(offset, length int64) bool) {
		for offset := int64(0); offset < size; {
			dataOffset, err := file.Seek(offset, unix.SEEK_DATA)
			if errors.Is(err, unix.ENXIO) || dataOffset >= size {
				return
			}
			end := size
			if holeOffset, holeErr := file.Seek(dataOffset, unix.SEEK_HOLE); err == nil && holeErr == nil && holeOffset > dataOffset {
				offset = max(offset, dataOffset/version.BlockSize*version.BlockSize)
				end = min(size, holeOffset)
				end += min(size-end, -end&(version.BlockSize-1)) // Rounding up could overflow.
			}
			for ; offset < end; offset += min(localapipb.MaxChunkSize, end-offset) {
				if !yield(offset, min(localapipb.MaxChunkSize, end-offset)) {
					return
				}
			}
		}
	}
}

// ReadFull fills buffer from offset of a file whose size was determined earlier.
func ReadFull(file *os.File, buffer []byte, offset int64) error {
	_, err := file.ReadAt(buffer, offset)
	if errors.Is(err, io.EOF) {
		return errChanged
	}
	return errors.Unwrap(err)
}

// WriteExtents gives the empty file its size and the content of extents, which readExtent passes to consume in order.
// It leaves a hole wherever the content is zeros.
func WriteExtents(file *os.File, size int64, extents []*localapipb.Extent, readExtent func(extent *localapipb.Extent, consume func([]byte) error) error) error {
	for _, extent := range extents {
		offset := extent.Offset
		err := readExtent(extent, func(data []byte) error {
			offset += int64(len(data))
			return writeNonzeroRuns(file, data, offset-int64(len(data)))
		})
		if err != nil {
			return err
		}
	}
	return file.Truncate(size)
}

func writeNonzeroRuns(file io.WriterAt, data []byte, offset int64) error {
	start, end := 0, 0
	writeRun := func() (err error) {
		if start < end {
			_, err = file.WriteAt(data[start:end], offset+int64(start))
		}
		return err
	}
	for page := range slices.Chunk(data, holeSize) {
		if bytes.Equal(page, zeros[:len(page)]) {
			if err := writeRun(); err != nil {
				return err
			}
			start = end + len(page)
		}
		end += len(page)
	}
	return writeRun()
}
