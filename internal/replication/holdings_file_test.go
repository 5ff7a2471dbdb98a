package replication

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"hash/crc32"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
)

func appendChecksum(data []byte) []byte {
	return binary.BigEndian.AppendUint32(bytes.Clone(data), crc32.ChecksumIEEE(data))
}

func TestMembershipFileFormat(t *testing.T) {
	layout := newBucketLayout(12)
	body, err := hex.DecodeString("504d424b" + "01" + "0c" + "00000fff" + "0000000000000007")
	require.NoError(t, err)
	require.Equal(t, appendChecksum(body), encodeMemberships(layout, []membership{{4095, 7}}))

	_, err = decodeMemberships(layout, body)
	require.ErrorIs(t, err, errkind.Corrupt)
	_, err = decodeMemberships(newBucketLayout(13), appendChecksum(body))
	require.ErrorIs(t, err, errkind.Invalid)
	body[len(membershipMagic)]++
	_, err = decodeMemberships(layout, appendChecksum(body))
	require.ErrorIs(t, err, errkind.Unsupported)
}

func FuzzDecodeMemberships(f *testing.F) {
	layout := newBucketLayout(12)
	seed := encodeMemberships(layout, []membership{{1, 2}, {3, 4}})
	f.Add(seed[:len(seed)-crc32.Size])
	f.Fuzz(func(t *testing.T, body []byte) {
		if memberships, err := decodeMemberships(layout, appendChecksum(body)); err == nil {
			require.Equal(t, appendChecksum(body), encodeMemberships(layout, memberships))
		}
	})
}

func TestEachHashIsInOneChildOfItsBucket(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		layout := newBucketLayout(rapid.IntRange(1, MaxBucketBits).Draw(t, "bits"))
		hash := id.Hash(rapid.SliceOfN(rapid.Byte(), hashSize, hashSize).Draw(t, "hash"))
		containingCount := 0
		for index := range childCount {
			first, last := layout.getRange(layout.getBucket(hash)).getChild(index).getBounds()
			if bytes.Compare(first[:], hash[:]) <= 0 && bytes.Compare(hash[:], last[:]) <= 0 {
				containingCount++
			}
		}
		require.Equal(t, 1, containingCount)
	})
}
