package shotload

import (
	"hash/crc32"

	"github.com/pumalo/pumalo/internal/bench"
	"github.com/pumalo/pumalo/internal/bench/pattern"
)

// content describes the bytes of a file. The zero value is generation 0 of its key. Other values need a file that is
// streamed whole.
type content struct {
	// Segments, if any, describe an edit of generation 0.
	Segments pattern.Segments
	// HasChecksum marks external data, which only the writer's machine has. Checksum is its CRC-32.
	HasChecksum bool
	Checksum    uint32
	data        []byte
}

// writeContent saves f at path.
func (f *file) writeContent(mount bench.FileSystem, path string) error {
	data := f.content.data
	if f.content.Segments != nil {
		data = f.content.Segments.BuildContent(f.Key)
	} else if !f.content.HasChecksum {
		data = f.BuildContent(0)
	}
	return bench.SaveFile(mount, path, data, !f.isSavedByRename)
}

// streamVerifier checks the consecutive extents of one read of a streamed file.
type streamVerifier struct {
	file     *file
	result   pattern.Result
	checksum uint32
}

func (v *streamVerifier) addExtent(extent bench.Extent) {
	switch expected := &v.file.content; {
	case expected.HasChecksum:
		v.checksum = crc32.Update(v.checksum, crc32.IEEETable, extent.Data)
	case expected.Segments == nil:
		v.file.Key.Verify(extent.Data, extent.Offset, &v.result)
	case !expected.Segments.HasContent(v.file.Key, extent.Data, extent.Offset):
		v.result.IsCorrupt = true
	}
}

// isCorrupt reports whether a byte was wrong. A checksum can tell only if the read isComplete.
func (v *streamVerifier) isCorrupt(isComplete bool) bool {
	return v.result.IsCorrupt || v.result.IsMixed || v.result.Generation != 0 || isComplete && v.checksum != v.file.content.Checksum
}
