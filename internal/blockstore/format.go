package blockstore

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
)

// Integers are little-endian and checksums are CRC-32C.
//
//	segment file:  file header | record ... | zero padding
//	index file:    file header | record header ... | checksum of all preceding bytes (4)
//	file header:   "PUMALOBS" (8) | format version (4) | checksum of the preceding 12 bytes (4)
//	record:        record header | data, for a block record
//	record header: "\xf7PB" (3) | kind (1) | argument (4) | epoch (4) | hash (32) | trailer (4)
//
// In a segment the trailer is the header's checksum, seeded with the segment's salt plus the record's offset. So
// bytes inside a block never pass for a record when a scan resynchronizes after damage. The block's hash is the
// checksum of its data. In an index file the trailer is the record's offset.
const (
	formatVersion    = 1
	fileMagic        = "PUMALOBS"
	fileHeaderSize   = 16
	recordMagic      = "\xf7PB"
	recordHeaderSize = 48
	checksumSize     = 4
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

type recordKind uint8

const (
	// blockRecord stores a block, and replaces any earlier copy. Its argument is the size of the data.
	blockRecord recordKind = iota + 1
	// stampRecord raises a block's epoch.
	stampRecord
	// deletionRecord deletes a block. Its argument is the number of the segment that stores the block, so the record
	// does not affect a later copy when compaction moves it, and is garbage once that segment is gone.
	deletionRecord
)

type record struct {
	hash     id.Hash
	kind     recordKind
	argument uint32
	epoch    id.Epoch
	offset   uint32
}

// getSize returns the bytes that r occupies in its segment.
func (r *record) getSize() int64 {
	if r.kind == blockRecord {
		return recordHeaderSize + int64(r.argument)
	}
	return recordHeaderSize
}

func (r *record) appendFields(buffer []byte) []byte {
	buffer = append(append(buffer, recordMagic...), byte(r.kind))
	buffer = binary.LittleEndian.AppendUint32(buffer, r.argument)
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(r.epoch))
	return append(buffer, r.hash[:]...)
}

func (r *record) appendHeader(buffer []byte, salt uint32) []byte {
	start := len(buffer)
	buffer = r.appendFields(buffer)
	return binary.LittleEndian.AppendUint32(buffer, crc32.Update(salt+r.offset, checksumTable, buffer[start:]))
}

// decodeFields decodes the record header at the start of data, except for its offset.
func decodeFields(data []byte) (r record, trailer uint32, isValid bool) {
	if len(data) < recordHeaderSize || string(data[:len(recordMagic)]) != recordMagic {
		return r, 0, false
	}
	r = record{
		kind:     recordKind(data[3]),
		argument: binary.LittleEndian.Uint32(data[4:]),
		epoch:    id.Epoch(binary.LittleEndian.Uint32(data[8:])),
		hash:     id.Hash(data[12:44]),
	}
	isValid = r.kind >= blockRecord && r.kind <= deletionRecord && r.getSize() <= recordHeaderSize+MaxBlockSize
	return r, binary.LittleEndian.Uint32(data[44:]), isValid
}

// decodeHeader decodes and verifies the header at the start of data, which is at the given offset of its segment.
func decodeHeader(data []byte, salt, offset uint32) (record, bool) {
	r, checksum, isValid := decodeFields(data)
	r.offset = offset
	return r, isValid && checksum == crc32.Update(salt+offset, checksumTable, data[:recordHeaderSize-checksumSize])
}

func appendChecksum(data []byte) []byte {
	return binary.LittleEndian.AppendUint32(data, crc32.Checksum(data, checksumTable))
}

func hasValidChecksum(data []byte) bool {
	end := len(data) - checksumSize
	return binary.LittleEndian.Uint32(data[end:]) == crc32.Checksum(data[:end], checksumTable)
}

func encodeFileHeader(version uint32) []byte {
	return appendChecksum(binary.LittleEndian.AppendUint32([]byte(fileMagic), version))
}

// checkFormatVersion refuses an intact file header with an unknown version. It accepts a torn or damaged header,
// because the rest of the file has its own checksums.
func checkFormatVersion(data []byte) error {
	if len(data) < fileHeaderSize || !hasValidChecksum(data[:fileHeaderSize]) {
		return nil
	}
	if version := binary.LittleEndian.Uint32(data[len(fileMagic):]); version != formatVersion {
		return errkind.Unsupported.Errorf("format version is %d, and this release reads only version %d", version, formatVersion)
	}
	return nil
}

func encodeIndexFile(records []record) []byte {
	data := make([]byte, 0, fileHeaderSize+len(records)*recordHeaderSize+checksumSize)
	data = append(data, encodeFileHeader(formatVersion)...)
	for i := range records {
		data = binary.LittleEndian.AppendUint32(records[i].appendFields(data), records[i].offset)
	}
	return appendChecksum(data)
}

func decodeIndexFile(data []byte) ([]record, error) {
	if err := checkFormatVersion(data); err != nil {
		return nil, err
	}
	if len(data) < fileHeaderSize+checksumSize || !hasValidChecksum(data) {
		return nil, errkind.Corrupt.Errorf("index file of %d bytes fails its checksum", len(data))
	}
	data = data[fileHeaderSize : len(data)-checksumSize]
	records := make([]record, 0, len(data)/recordHeaderSize)
	for ; len(data) > 0; data = data[recordHeaderSize:] {
		r, offset, isValid := decodeFields(data)
		if !isValid {
			return nil, errkind.Corrupt.Errorf("record %d of the index file is malformed", len(records))
		}
		r.offset = offset
		records = append(records, r)
	}
	return records, nil
}
