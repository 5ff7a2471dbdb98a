package state

import (
	"bytes"
	"cmp"
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
)

const (
	// formatVersion 1 had no generations besides the base, and opens unchanged.
	formatVersion = 2
	// feedFormatVersion is that of a state whose feed has started. A release that would omit rows refuses it.
	feedFormatVersion = 3
)

// The first byte of each database key. See docs/formats/ring.md.
const (
	prefixFeed       = 'f' // the last commit index of a chunk -> its rows
	prefixBase       = 'h' // row key -> commit time, version unless deleted
	prefixGeneration = 'i' // generation, row key -> previous index, commit time, version unless deleted
	prefixMetadata   = 'm' // -> ringpb.Metadata
	prefixRecord     = 'r' // key -> ringpb.Record
	prefixSession    = 's' // session ID -> ringpb.Session
	prefixTime       = 't' // commit time -> the last commit index with that time
)

const (
	rowKeySize           = ringpb.IdentitySize + 8
	generationPrefixSize = 1 + 8
)

// historyRow is one pointer that an identity has or had.
type historyRow struct {
	identity id.Identity
	pointer.Pointer
}

// linkedRow is a history row with the index of the row that it replaced. That is zero if there was none, and in the base.
type linkedRow struct {
	historyRow
	previousIndex id.CommitIndex
}

// rowKey orders history rows: by identity, and then newest first.
type rowKey struct {
	identity id.Identity
	index    id.CommitIndex
}

// keyRange has the rows from start until just before end.
type keyRange struct{ start, end rowKey }

func (r *historyRow) getKey() rowKey { return rowKey{r.identity, r.Index} }

func (k rowKey) compare(other rowKey) int {
	if order := bytes.Compare(k.identity[:], other.identity[:]); order != 0 {
		return order
	}
	return cmp.Compare(other.index, k.index)
}

// getIdentityRange relies on commit index zero having no row.
func getIdentityRange(identity id.Identity) keyRange {
	return keyRange{rowKey{identity, notReplaced}, rowKey{identity, 0}}
}

func getPartitionRange(partition, partitionCount uint32) keyRange {
	getStart := func(partition uint32) rowKey {
		if partition == partitionCount {
			return rowKey{identity: id.Identity(bytes.Repeat([]byte{0xff}, ringpb.IdentitySize))}
		}
		start := rowKey{index: notReplaced}
		binary.BigEndian.PutUint32(start.identity[:], uint32(uint64(partition)<<32/uint64(partitionCount)))
		return start
	}
	return keyRange{getStart(partition), getStart(partition + 1)}
}

func (g generation) appendPrefix(data []byte) []byte {
	if g == baseGeneration {
		return append(data, prefixBase)
	}
	return binary.BigEndian.AppendUint64(append(data, prefixGeneration), uint64(g))
}

func (g generation) appendKey(data []byte, key rowKey) []byte {
	return binary.BigEndian.AppendUint64(append(g.appendPrefix(data), key.identity[:]...), ^uint64(key.index))
}

func (g generation) appendValue(data []byte, row *linkedRow) []byte {
	if g != baseGeneration {
		data = binary.BigEndian.AppendUint64(data, uint64(row.previousIndex))
	}
	data = binary.BigEndian.AppendUint64(data, uint64(row.UnixNano))
	if row.Version.IsZero() {
		return data
	}
	return append(data, row.Version[:]...)
}

// decodeRowKey decodes the last rowKeySize bytes of key.
func decodeRowKey(key []byte) rowKey {
	key = key[len(key)-rowKeySize:]
	return rowKey{id.Identity(key), id.CommitIndex(^binary.BigEndian.Uint64(key[ringpb.IdentitySize:]))}
}

func (r *linkedRow) decode(key, value []byte) error {
	*r = linkedRow{}
	isValid, pointerValue := len(key) == 1+rowKeySize, value
	if len(key) == generationPrefixSize+rowKeySize && len(value) >= 8 {
		isValid, r.previousIndex, pointerValue = true, id.CommitIndex(binary.BigEndian.Uint64(value)), value[8:]
	}
	if isValid {
		decoded := decodeRowKey(key)
		r.identity, r.Index = decoded.identity, decoded.index
	}
	if r.previousIndex >= r.Index || len(pointerValue) != 8 && len(pointerValue) != 8+ringpb.VersionSize {
		return errkind.Corrupt.Errorf("history row %x has the invalid value %x", key, value)
	}
	r.UnixNano = int64(binary.BigEndian.Uint64(pointerValue))
	copy(r.Version[:], pointerValue[8:])
	return nil
}

func encodeTimeKey(unixNano int64) []byte {
	return binary.BigEndian.AppendUint64([]byte{prefixTime}, uint64(unixNano))
}

// findTableBoundary keeps the feed, each generation, the time rows and the rest in separate files. A file that spanned two of them
// would overlap every later generation, and have it rewritten.
func findTableBoundary(startKey []byte) (policy pebble.SpanPolicy, endKey []byte, err error) {
	if len(startKey) >= generationPrefixSize && startKey[0] == prefixGeneration {
		return policy, generation(binary.BigEndian.Uint64(startKey[1:]) + 1).appendPrefix(nil), nil
	}
	for _, boundary := range [][]byte{{prefixBase}, (baseGeneration + 1).appendPrefix(nil), {prefixTime}} {
		if bytes.Compare(startKey, boundary) < 0 {
			return policy, boundary, nil
		}
	}
	return policy, nil, nil
}
