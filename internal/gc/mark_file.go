package gc

import (
	"bytes"
	"errors"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pumalo/pumalo/internal/atomicfile"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/gc/gcpb"
	"github.com/pumalo/pumalo/internal/id"
)

// The mark file is markFileHeader | BLAKE3 hash of the body (32) | body, an encoded gcpb.Mark.
//
// It is not synced. Without it, repair may copy garbage to this peer until the next cycle.
const markFileHeader = "PUMALOGC\x01\x00\x00\x00" // magic and format version

func encodeMarkFile(body []byte) []byte {
	checksum := id.HashBlock(body)
	return slices.Concat([]byte(markFileHeader), checksum[:], body)
}

func decodeMarkFile(data []byte) (*gcpb.Mark, error) {
	const checksumSize = len(id.Hash{})
	data, hasHeader := bytes.CutPrefix(data, []byte(markFileHeader))
	if !hasHeader || len(data) < checksumSize || id.Hash(data) != id.HashBlock(data[checksumSize:]) {
		return nil, errkind.Corrupt.Errorf("the file fails its checksum, or its format version is not 1")
	}
	mark := &gcpb.Mark{}
	return mark, mark.UnmarshalVT(data[checksumSize:])
}

func readMarkFile(fileSystem vfs.FS, path string) (*gcpb.Mark, error) {
	data, err := atomicfile.ReadFile(fileSystem, path)
	if err != nil {
		return nil, err
	}
	return decodeMarkFile(data)
}

func writeMarkFile(fileSystem vfs.FS, path string, mark *gcpb.Mark) error {
	body, err := mark.MarshalVT()
	if err != nil {
		return err
	}
	return atomicfile.WriteUnsynced(fileSystem, path, encodeMarkFile(body))
}

func (c *Collector) loadMarkFile() {
	mark, err := readMarkFile(c.config.FS, c.config.MarkPath)
	if bits := int(mark.GetBucketBits()); err == nil && bits != 0 && bits != c.config.Blocks.GetBucketBits() {
		err = errkind.Invalid.Errorf("it was written with %d bucket bits, but %d are configured", bits, c.config.Blocks.GetBucketBits())
	}
	if err == nil {
		c.lastMark.Store(mark)
	} else if !errors.Is(err, fs.ErrNotExist) {
		c.config.Logger.Warn("ignoring the last garbage collection mark", "path", c.config.MarkPath, "error", err)
	}
}

func (c *Collector) saveMarkFile(mark *gcpb.Mark) {
	if err := writeMarkFile(c.config.FS, c.config.MarkPath, mark); err != nil {
		c.config.Logger.Warn("cannot save the garbage collection mark", "path", c.config.MarkPath, "error", err)
	}
}
