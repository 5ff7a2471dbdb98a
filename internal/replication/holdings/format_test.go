package holdings

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"hash/crc32"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/replication/bucket"
)

func appendChecksum(data []byte) []byte {
	return binary.BigEndian.AppendUint32(bytes.Clone(data), crc32.ChecksumIEEE(data))
}

func TestMembershipFileFormat(t *testing.T) {
	layout := bucket.NewLayout(12)
	body, err := hex.DecodeString("504d424b" + "02" + "0c" + "01" + "00000fff" + "0000000000000007" + "00")
	require.NoError(t, err)
	require.Equal(t, appendChecksum(body), savedState{true, []membership{{4095, 7, false}}}.encode(layout))

	_, err = decodeSavedState(layout, body)
	require.ErrorIs(t, err, errkind.Corrupt)
	_, err = decodeSavedState(bucket.NewLayout(13), appendChecksum(body))
	require.ErrorIs(t, err, errkind.Invalid)
	body[len(membershipMagic)]++
	_, err = decodeSavedState(layout, appendChecksum(body))
	require.ErrorIs(t, err, errkind.Unsupported)
}

func TestMembershipFileOfVersion1IsRead(t *testing.T) {
	body, err := hex.DecodeString("504d424b" + "01" + "0c" + "00000fff" + "0000000000000007")
	require.NoError(t, err)
	saved, err := decodeSavedState(bucket.NewLayout(12), appendChecksum(body))
	require.NoError(t, err)
	require.Equal(t, savedState{true, []membership{{4095, 7, true}}}, saved)
}

func FuzzDecodeSavedState(f *testing.F) {
	layout := bucket.NewLayout(12)
	seed := savedState{false, []membership{{1, 2, true}, {3, 4, false}}}.encode(layout)
	f.Add(seed[:len(seed)-crc32.Size])
	f.Fuzz(func(t *testing.T, body []byte) {
		if saved, err := decodeSavedState(layout, appendChecksum(body)); err == nil {
			decoded, err := decodeSavedState(layout, saved.encode(layout))
			require.NoError(t, err)
			require.Equal(t, saved, decoded)
		}
	})
}
