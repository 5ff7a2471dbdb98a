package blockcache

import (
	"encoding/binary"

	"github.com/pumalo/pumalo/internal/id"
)

// A segment of the disk tier is two append-only files. Integers are little-endian.
//
//	NUMBER.v1.data:  block data, concatenated
//	NUMBER.v1.index: entry ...
//	entry:           the last 8 bytes of the block's hash | offset (4) | size (4)
//
// A slice is stored like a block, encoded by package blockslice, under the name that getSliceName returns.
//
// The format version is in the file names. There are no checksums, because a reader verifies the block's hash.
const (
	dataSuffix     = ".v1.data"
	indexSuffix    = ".v1.index"
	indexEntrySize = 16
)

// key abbreviates a hash. A collision makes a lookup fail verification, which is a miss.
type key uint64

func getKey(hash id.Hash) key { return key(binary.LittleEndian.Uint64(hash[len(hash)-8:])) }

type location struct {
	segment, offset, size uint32
}

type indexEntry struct {
	key key
	location
}

func appendIndexEntry(buffer []byte, entry indexEntry) []byte {
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(entry.key))
	buffer = binary.LittleEndian.AppendUint32(buffer, entry.offset)
	return binary.LittleEndian.AppendUint32(buffer, entry.size)
}

// decodeIndex returns the entries of an index file that lie within a data file of dataSize bytes.
func decodeIndex(data []byte, segment uint32, dataSize int64) (entries []indexEntry) {
	for ; len(data) >= indexEntrySize; data = data[indexEntrySize:] {
		entry := indexEntry{
			key:      key(binary.LittleEndian.Uint64(data)),
			location: location{segment, binary.LittleEndian.Uint32(data[8:]), binary.LittleEndian.Uint32(data[12:])},
		}
		if int64(entry.offset)+int64(entry.size) <= dataSize {
			entries = append(entries, entry)
		}
	}
	return entries
}
