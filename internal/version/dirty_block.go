package version

import (
	"slices"
	"sort"
	"unsafe"
)

const (
	// dirtyBlockOverhead approximates the memory of a dirtyBlock or blockChange and of its map entry.
	dirtyBlockOverhead = 256
	extentSize         = int64(unsafe.Sizeof(extent{}))
)

// dirtyBlock has the writes to one block that are not known to be stored. They override the stored block.
type dirtyBlock struct {
	index   int64
	extents []extent // immutable while upload is set, because the Putter owns their data
	// mustFold excludes a patch, whose zeros would neither be a hole nor remove bytes past the end of the file.
	mustFold bool
	upload   *blockUpload
}

func (b *dirtyBlock) getMemoryBytes() int64 {
	total := dirtyBlockOverhead + int64(cap(b.extents))*extentSize
	for index := range b.extents {
		total += int64(cap(b.extents[index].data))
	}
	return total
}

// write copies data to offset. A new extent gets at least minCapacity bytes.
func (b *dirtyBlock) write(data []byte, offset, blockSize, minCapacity int64) {
	if int64(len(data)) == blockSize {
		b.extents = []extent{newDataExtent(0, cloneBlock(data))}
		return
	}
	for len(data) > 0 {
		next := sort.Search(len(b.extents), func(i int) bool { return b.extents[i].getEnd() > offset })
		length := int64(len(data))
		if next < len(b.extents) {
			length = min(length, b.extents[next].offset-offset)
		}
		switch {
		case length <= 0:
			length = int64(copy(b.extents[next].data[offset-b.extents[next].offset:], data))
		case next > 0 && b.extents[next-1].getEnd() == offset:
			x := &b.extents[next-1]
			if capacity := int64(cap(x.data)); x.length+length > capacity {
				x.data = append(make([]byte, 0, min(max(x.length+length, 4*capacity), blockSize-x.offset)), x.data...)
			}
			x.data, x.length = append(x.data, data[:length]...), x.length+length
		default:
			b.extents = slices.Insert(b.extents, next, newDataExtent(offset, append(make([]byte, 0, max(length, minCapacity)), data[:length]...)))
		}
		data, offset = data[length:], offset+length
	}
}

// cloneExtents makes b writable after a Putter has taken its data.
func (b *dirtyBlock) cloneExtents() {
	b.extents = slices.Clone(b.extents)
	for index := range b.extents {
		b.extents[index].data = cloneBlock(b.extents[index].data)
	}
}
