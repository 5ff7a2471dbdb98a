package version

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
)

// A format version follows the magic number of every block that this package encodes. A block has the lowest version
// that can express it, so its hash does not depend on the release that wrote it.
const (
	formatVersion           = 1
	patchFormatVersion      = 2 // patch nodes, and the roots of files with patches
	delegationFormatVersion = 3 // the roots of directories with a delegation
	placementFormatVersion  = 4 // the roots of files with links or an origin
	logFormatVersion        = 5 // the roots of directories with a log
)

const (
	magicPrefix        = "PML"
	rootMagic          = magicPrefix + "R"
	fileNodeMagic      = magicPrefix + "F"
	directoryNodeMagic = magicPrefix + "D"
	patchNodeMagic     = magicPrefix + "P"
	// escapedDataMagic precedes file data that starts with magicPrefix; other data blocks have no header. So no file
	// content is ever a valid root, whose mode and block references its author could choose.
	escapedDataMagic = magicPrefix + "B"
	headerSize       = len(rootMagic) + 1
)

func appendHeader(buffer []byte, magic string) []byte {
	return append(append(buffer, magic...), formatVersion)
}

// IsMetadata reports whether block is a root or a tree node, as opposed to file data.
func IsMetadata(block []byte) bool {
	return hasMagic(block, magicPrefix) && !hasMagic(block, escapedDataMagic)
}

func hasMagic(block []byte, magic string) bool {
	return len(block) >= headerSize && string(block[:len(magic)]) == magic
}

func appendBytes[T string | []byte](buffer []byte, value T) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(value))), value...)
}

func appendTime(buffer []byte, timestamp time.Time) []byte {
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(timestamp.Unix()))
	return binary.BigEndian.AppendUint32(buffer, uint32(timestamp.Nanosecond()))
}

func getUvarintSize(value uint64) int { return (bits.Len64(value|1) + 6) / 7 }

// A decoder reads the fields of one block. It accepts only the canonical encoding, so equal values have equal
// hashes. The first error is sticky, and later reads return zero values.
type decoder struct {
	block     []byte
	offset    int
	blockType string // for error messages
	err       error
}

func newDecoder(block []byte, magic, blockType string, formatVersions ...byte) *decoder {
	d := &decoder{block: block, blockType: blockType}
	switch {
	case !hasMagic(block, magic):
		d.fail("the block does not start with %q", magic)
	case !slices.Contains(formatVersions, getBlockFormatVersion(block)):
		d.err = errkind.Unsupported.Errorf("%s has format version %d, and this release reads only versions %d: upgrade pumalo",
			blockType, block[len(magic)], formatVersions)
	default:
		d.offset = headerSize
	}
	return d
}

func (d *decoder) fail(format string, arguments ...any) {
	if d.err == nil {
		d.err = errkind.Corrupt.Errorf("malformed %s at byte %d: "+format, append([]any{d.blockType, d.offset}, arguments...)...)
	}
}

// finish returns the first error, or an error if bytes remain.
func (d *decoder) finish() error {
	if d.offset != len(d.block) {
		d.fail("%d trailing bytes", len(d.block)-d.offset)
	}
	return d.err
}

// readSlice returns the next length bytes, which alias the block.
func (d *decoder) readSlice(length int) []byte {
	if remaining := len(d.block) - d.offset; length > remaining {
		d.fail("field has %d bytes, but only %d remain", length, remaining)
	}
	if d.err != nil {
		return nil
	}
	d.offset += length
	return d.block[d.offset-length : d.offset]
}

func (d *decoder) readInto(destination []byte) { copy(destination, d.readSlice(len(destination))) }

func (d *decoder) readUvarint(field string, maximum uint64) uint64 {
	value, length := binary.Uvarint(d.block[d.offset:])
	if length != getUvarintSize(value) {
		d.fail("%s is not a minimal varint", field)
	} else if value > maximum {
		d.fail("%s is %d, above the maximum %d", field, value, maximum)
	}
	if d.err != nil {
		return 0
	}
	d.offset += length
	return value
}

func (d *decoder) readUint32(field string) uint32 {
	return uint32(d.readUvarint(field, math.MaxUint32))
}

// readCount reads the length of a list whose items take at least itemSize bytes each, which bounds its allocation.
func (d *decoder) readCount(field string, itemSize int) int {
	return int(d.readUvarint(field, uint64((len(d.block)-d.offset)/itemSize)))
}

// readBytes reads a length-prefixed field, which aliases the block.
func (d *decoder) readBytes(field string, maximumLength int) []byte {
	return d.readSlice(int(d.readUvarint(field, uint64(maximumLength))))
}

func (d *decoder) readTime() time.Time {
	var field [12]byte
	d.readInto(field[:])
	nanoseconds := binary.BigEndian.Uint32(field[8:])
	if nanoseconds >= uint32(time.Second) {
		d.fail("time has %d nanoseconds", nanoseconds)
	}
	return time.Unix(int64(binary.BigEndian.Uint64(field[:])), int64(nanoseconds)).UTC()
}

func (d *decoder) readKind() Kind {
	kind := Kind(d.readUvarint("kind", uint64(KindBlockDevice)))
	if kind == 0 {
		d.fail("kind is zero")
	}
	return kind
}
