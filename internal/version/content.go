package version

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
)

// MaxInlineSize is the size up to which the bytes of a file that was written whole are stored in its root block.
const MaxInlineSize = 16 << 10

// Content is the immutable content of a version. The zero value is an empty file or an empty directory.
type Content struct {
	// Size is the length in bytes of a file or of a symlink's target, or the entry count of a directory. Do not set it.
	Size int64

	// At most one of these is set.
	inline    []byte
	file      *fileTree
	directory *directoryNode // the top node
	// log, which overrides directory, is nil unless that has children.
	log directoryLog
}

// The content layouts, which are part of the stored format.
const (
	layoutInline = iota // also the empty directory
	layoutFileTree
	layoutDirectory
	layoutPatchedFile
	layoutLoggedDirectory
)

// NewInlineContent returns the content of a small file or a symlink, and takes ownership of data. It panics if data
// is longer than MaxInlineSize; a FileEditor builds content of any size.
func NewInlineContent(data []byte) Content {
	if len(data) > MaxInlineSize {
		panic(fmt.Sprintf("inline content has %d bytes, above the maximum %d", len(data), MaxInlineSize))
	}
	if len(data) == 0 {
		return Content{}
	}
	return Content{Size: int64(len(data)), inline: data}
}

// GetInline returns the bytes of content that is stored in the root block, empty content included. They are shared.
func (c Content) GetInline() ([]byte, bool) { return c.inline, c.file == nil && c.directory == nil }

// HasDataInRoot reports whether the root block can contain bytes of the file, and not only hashes.
func (c Content) HasDataInRoot() bool { return len(c.inline) > 0 || c.hasPatches() }

func (c Content) hasPatches() bool { return c.file != nil && c.file.patches != nil }

func (c Content) getFormatVersion() byte {
	if c.hasPatches() {
		return patchFormatVersion
	}
	if c.log != nil {
		return logFormatVersion
	}
	return formatVersion
}

// Equal reports whether c and other are stored identically. Files with patches and large directories may not be,
// although they have the same bytes or entries; Store.IsContentEqual compares the bytes.
func (c Content) Equal(other Content) bool {
	switch {
	case c.Size != other.Size || (c.file == nil) != (other.file == nil) || (c.directory == nil) != (other.directory == nil):
		return false
	case c.hasPatches() || other.hasPatches():
		return c.file == other.file || bytes.Equal(c.appendTo(nil), other.appendTo(nil))
	case c.file != nil:
		return c.file.blockShift == other.file.blockShift && slices.Equal(c.file.top.children, other.file.top.children)
	case c.directory != nil:
		return c.directory.hasSameItems(other.directory) && slices.Equal(c.log, other.log)
	}
	return bytes.Equal(c.inline, other.inline)
}

// GetAllocatedBytes returns the bytes of file data that are stored, up to the size. That excludes holes, and includes
// bytes that a patch overrides. It is zero for a directory.
func (c Content) GetAllocatedBytes() int64 {
	if c.hasPatches() {
		return int64(min(uint64(c.file.top.getDataBytes())+uint64(c.file.patches.summarize().dataBytes), uint64(c.Size)))
	}
	if c.file != nil {
		return c.file.top.getDataBytes()
	}
	return int64(len(c.inline))
}

// getSizeEstimate approximates the size of c in memory, not counting names.
func (c Content) getSizeEstimate() int {
	switch {
	case c.hasPatches():
		return c.file.top.getSizeEstimate() + c.file.patches.getSizeEstimate()
	case c.file != nil:
		return c.file.top.getSizeEstimate()
	case c.directory != nil:
		return c.directory.getSizeEstimate() + c.log.getSizeEstimate()
	}
	return len(c.inline)
}

// appendTo encodes c:
//
//	size | layout 0 | the bytes
//	size | layout 1 | log2 of the block size | top file node
//	size | layout 2 | top directory node
//	size | layout 3 | log2 of the block size | top file node | top patch node
//	size | layout 4 | top directory node | log
func (c Content) appendTo(buffer []byte) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(c.Size))
	switch {
	case c.hasPatches():
		return c.file.patches.appendTo(c.file.top.appendTo(append(buffer, layoutPatchedFile, c.file.blockShift)))
	case c.file != nil:
		return c.file.top.appendTo(append(buffer, layoutFileTree, c.file.blockShift))
	case c.log != nil:
		return c.log.appendTo(c.directory.appendTo(append(buffer, layoutLoggedDirectory)))
	case c.directory != nil:
		return c.directory.appendTo(append(buffer, layoutDirectory))
	}
	return append(append(buffer, layoutInline), c.inline...)
}

func (d *decoder) readContent(kind Kind) Content {
	size := int64(d.readUvarint("content size", math.MaxInt64))
	layout := d.readUvarint("content layout", layoutLoggedDirectory)
	switch {
	case d.err != nil || (layout == layoutInline && size == 0):
	case layout == layoutInline && size <= MaxInlineSize && (kind == KindFile || kind == KindSymlink):
		return NewInlineContent(bytes.Clone(d.readSlice(int(size))))
	case kind == KindFile && ((layout == layoutFileTree && size > MaxInlineSize) || (layout == layoutPatchedFile && size > 0)):
		return Content{Size: size, file: d.readFileTree(size, layout == layoutPatchedFile)}
	case (layout == layoutDirectory || layout == layoutLoggedDirectory) && kind == KindDirectory:
		top, log := d.readDirectoryNode(), directoryLog(nil)
		if layout == layoutLoggedDirectory {
			if log = d.readDirectoryLog(); top.level == 0 {
				d.fail("directory has a log and only one leaf")
			}
		}
		content := newDirectoryContent(top, log)
		if content.Size != size || size == 0 {
			d.fail("directory has size %d and %d entries", size, content.Size)
		}
		return content
	default:
		d.fail("a %s cannot have content of layout %d and size %d", kind, layout, size)
	}
	return Content{}
}
