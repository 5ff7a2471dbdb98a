package raftlog

import (
	"encoding/binary"
	"hash/crc32"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/pumalo/pumalo/internal/ring/recovery"
)

// A segment is a sequence of records, followed by zeros or a torn write. See docs/formats/ring.md.
//
//	| CRC-32C of the rest (4) | payload size (4) | type (1) | payload |
const (
	formatVersion    = 1
	recordHeaderSize = 9
	entryHeaderSize  = 17
)

const (
	recordSegmentHeader = iota + 1
	recordState
	recordEntry
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// State is what a member stores besides its entries.
type State struct {
	ClusterID, MemberID uint64
	Term, Vote, Commit  uint64
	Fence               recovery.Fence

	// IsDamaged is set from the detection of lost data until the log has reached Fence.Floor.
	IsDamaged bool
}

// segmentHeader is the first record of a segment.
type segmentHeader struct {
	FormatVersion uint32
	Previous      recovery.Position // the end of the log when the segment was created
	IsReset       bool              // earlier segments are obsolete
	State         State
}

func appendRecord(buffer []byte, recordType byte, appendPayload func([]byte) []byte) []byte {
	start := len(buffer)
	buffer = appendPayload(append(buffer, 0, 0, 0, 0, 0, 0, 0, 0, recordType))
	record := buffer[start:]
	binary.BigEndian.PutUint32(record[4:], uint32(len(record)-recordHeaderSize))
	binary.BigEndian.PutUint32(record, crc32.Checksum(record[4:], checksumTable))
	return buffer
}

func appendStructRecord[Value State | segmentHeader](buffer []byte, recordType byte, value Value) []byte {
	return appendRecord(buffer, recordType, func(buffer []byte) []byte {
		buffer, _ = binary.Append(buffer, binary.BigEndian, value) // fails only for a type without a fixed size
		return buffer
	})
}

func appendEntryRecord(buffer []byte, entry *raftpb.Entry) []byte {
	return appendRecord(buffer, recordEntry, func(buffer []byte) []byte {
		buffer = binary.BigEndian.AppendUint64(buffer, entry.GetTerm())
		buffer = binary.BigEndian.AppendUint64(buffer, entry.GetIndex())
		return append(append(buffer, byte(entry.GetType())), entry.Data...)
	})
}

// splitRecord returns the first record of data. recordType is zero if data starts with no valid record.
func splitRecord(data []byte) (recordType byte, payload, rest []byte) {
	if len(data) < recordHeaderSize {
		return 0, nil, nil
	}
	end := recordHeaderSize + int64(binary.BigEndian.Uint32(data[4:]))
	if end > int64(len(data)) || binary.BigEndian.Uint32(data) != crc32.Checksum(data[4:end], checksumTable) {
		return 0, nil, nil
	}
	return data[8], data[recordHeaderSize:end:end], data[end:]
}

// decodeEntry returns nil if payload is too short. The entry's data aliases payload.
func decodeEntry(payload []byte) *raftpb.Entry {
	if len(payload) < entryHeaderSize {
		return nil
	}
	return &raftpb.Entry{
		Term:  new(binary.BigEndian.Uint64(payload)),
		Index: new(binary.BigEndian.Uint64(payload[8:])),
		Type:  raftpb.EntryType(payload[16]).Enum(),
		Data:  payload[entryHeaderSize:],
	}
}
