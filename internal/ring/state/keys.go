package state

import (
	"encoding/binary"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
)

const formatVersion = 1

// The first byte of each database key. See docs/formats/ring.md.
const (
	prefixHistory  = 'h' // identity, inverted commit index -> commit time, version unless deleted
	prefixMetadata = 'm' // -> ringpb.Metadata
	prefixRecord   = 'r' // key -> ringpb.Record
	prefixSession  = 's' // session ID -> ringpb.Session
	prefixTime     = 't' // commit time -> the last commit index with that time
)

const historyKeySize = 1 + ringpb.IdentitySize + 8

// historyRow is one pointer that an identity has or had.
type historyRow struct {
	identity id.Identity
	pointer.Pointer
}

// appendHistoryKey inverts index, so that an identity's rows sort newest first.
func appendHistoryKey(key []byte, identity id.Identity, index id.CommitIndex) []byte {
	return binary.BigEndian.AppendUint64(append(append(key, prefixHistory), identity[:]...), ^uint64(index))
}

func appendHistoryValue(value []byte, row pointer.Pointer) []byte {
	value = binary.BigEndian.AppendUint64(value, uint64(row.UnixNano))
	if row.Version.IsZero() {
		return value
	}
	return append(value, row.Version[:]...)
}

func decodeHistoryRow(key, value []byte) (historyRow, error) {
	if len(key) != historyKeySize || len(value) != 8 && len(value) != 8+ringpb.VersionSize {
		return historyRow{}, errkind.Corrupt.Errorf("history row %x has a value of %d bytes", key, len(value))
	}
	row := historyRow{identity: id.Identity(key[1:])}
	row.Index = id.CommitIndex(^binary.BigEndian.Uint64(key[1+ringpb.IdentitySize:]))
	row.UnixNano = int64(binary.BigEndian.Uint64(value))
	copy(row.Version[:], value[8:])
	return row, nil
}

// getPartitionStart returns the first history key of a partition, or the end of all history for partitionCount.
func getPartitionStart(partition, partitionCount uint32) []byte {
	if partition == partitionCount {
		return []byte{prefixHistory + 1}
	}
	return binary.BigEndian.AppendUint32([]byte{prefixHistory}, uint32(uint64(partition)<<32/uint64(partitionCount)))
}

func encodeTimeKey(unixNano int64) []byte {
	return binary.BigEndian.AppendUint64([]byte{prefixTime}, uint64(unixNano))
}
