package holdings

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"math"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/overlay"
	"github.com/pumalo/pumalo/internal/replication/bucket"
	"github.com/pumalo/pumalo/internal/replication/replicationpb"
)

// docs/formats/buckets.md describes the bucket state file.
const (
	membershipMagic      = "PMBK"
	membershipVersion    = 3
	membershipHeaderSize = len(membershipMagic) + 2 // without the flag that version 2 adds
	membershipRecordSize = 12                       // without the fields that versions 2 and 3 add
)

// savedState is the content of the file.
type savedState struct {
	isClusterInitialized bool
	memberships          []membership
}

// membership records that this peer is a member of a bucket.
type membership struct {
	bucket       bucket.Number
	memberSince  int64
	isContinuous bool // only before version 3, which cannot tell whether the member has missed saves
	lastMembers  []overlay.ID
}

func appendFlag(data []byte, isSet bool) []byte {
	if isSet {
		return append(data, 1)
	}
	return append(data, 0)
}

func (s savedState) encode(layout bucket.Layout) []byte {
	data := appendFlag(append([]byte(membershipMagic), membershipVersion, byte(layout.Bits)), s.isClusterInitialized)
	for _, record := range s.memberships {
		data = binary.BigEndian.AppendUint32(data, uint32(record.bucket))
		data = binary.BigEndian.AppendUint64(data, uint64(record.memberSince))
		lastMembers := record.lastMembers[:min(len(record.lastMembers), math.MaxUint8)]
		data = append(append(data, byte(len(lastMembers))), replicationpb.EncodeNodeIDs(lastMembers)...)
	}
	return binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
}

func decodeSavedState(layout bucket.Layout, data []byte) (savedState, error) {
	end := len(data) - crc32.Size
	if end < membershipHeaderSize || !bytes.HasPrefix(data, []byte(membershipMagic)) ||
		binary.BigEndian.Uint32(data[end:]) != crc32.ChecksumIEEE(data[:end]) {
		return savedState{}, errkind.Corrupt.Errorf("its %d bytes fail the magic number or checksum", len(data))
	}
	version := data[len(membershipMagic)]
	if version < 1 || version > membershipVersion {
		return savedState{}, errkind.Unsupported.Errorf("it has format version %d, and this program reads versions 1 to %d", version, membershipVersion)
	}
	if bits := int(data[len(membershipMagic)+1]); bits != layout.Bits {
		return savedState{}, errkind.Invalid.Errorf("it was written with %d bucket bits, but %d are configured; the number is fixed when a cluster is created", bits, layout.Bits)
	}
	records := data[membershipHeaderSize:end]
	saved := savedState{isClusterInitialized: len(records) > 0}
	if version > 1 && len(records) > 0 {
		saved.isClusterInitialized, records = records[0] != 0, records[1:]
	}
	for len(records) > 0 {
		size := membershipRecordSize
		if version > 1 {
			size++
		}
		if version > 2 && len(records) >= size {
			size += int(records[membershipRecordSize]) * len(overlay.ID{})
		}
		if len(records) < size || binary.BigEndian.Uint32(records) >= uint32(layout.Count) {
			return savedState{}, errkind.Corrupt.Errorf("record %d is truncated or out of range", len(saved.memberships))
		}
		record := membership{bucket: bucket.Number(binary.BigEndian.Uint32(records)), memberSince: int64(binary.BigEndian.Uint64(records[4:]))}
		if version > 2 {
			record.lastMembers = replicationpb.DecodeNodeIDs(records[membershipRecordSize+1 : size])
		} else {
			record.isContinuous = version == 1 || records[membershipRecordSize] != 0
		}
		saved.memberships, records = append(saved.memberships, record), records[size:]
	}
	return saved, nil
}
