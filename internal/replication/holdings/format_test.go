package holdings

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"hash/crc32"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/overlay"
	"github.com/pumalo/pumalo/internal/replication/bucket"
)

func appendChecksum(data []byte) []byte {
	return binary.BigEndian.AppendUint32(bytes.Clone(data), crc32.ChecksumIEEE(data))
}

func TestMembershipFileFormat(t *testing.T) {
	layout := bucket.NewLayout(12)
	body, err := hex.DecodeString("504d424b" + "03" + "0c" + "01" + "00000fff" + "0000000000000007" + "01" + "09000000000000000000000000000000")
	require.NoError(t, err)
	require.Equal(t, appendChecksum(body), savedState{true, []membership{{4095, 7, false, []overlay.ID{{9}}}}}.encode(layout))

	_, err = decodeSavedState(layout, body)
	require.ErrorIs(t, err, errkind.Corrupt)
	_, err = decodeSavedState(bucket.NewLayout(13), appendChecksum(body))
	require.ErrorIs(t, err, errkind.Invalid)
	body[len(membershipMagic)]++
	_, err = decodeSavedState(layout, appendChecksum(body))
	require.ErrorIs(t, err, errkind.Unsupported)
}

func TestMembershipFilesOfEarlierVersionsAreRead(t *testing.T) {
	for text, isContinuous := range map[string]bool{
		"01" + "0c" + "00000fff" + "0000000000000007":               true,
		"02" + "0c" + "01" + "00000fff" + "0000000000000007" + "01": true,
		"02" + "0c" + "01" + "00000fff" + "0000000000000007" + "00": false,
	} {
		body, err := hex.DecodeString("504d424b" + text)
		require.NoError(t, err)
		saved, err := decodeSavedState(bucket.NewLayout(12), appendChecksum(body))
		require.NoError(t, err)
		require.Equal(t, savedState{true, []membership{{4095, 7, isContinuous, nil}}}, saved)
	}
}

func FuzzDecodeSavedState(f *testing.F) {
	layout := bucket.NewLayout(12)
	seed := savedState{false, []membership{{1, 2, false, []overlay.ID{{5}, {6}}}, {3, 4, false, nil}}}.encode(layout)
	f.Add(seed[:len(seed)-crc32.Size])
	f.Fuzz(func(t *testing.T, body []byte) {
		if saved, err := decodeSavedState(layout, appendChecksum(body)); err == nil {
			for index := range saved.memberships {
				saved.memberships[index].isContinuous = false // not in the current version
			}
			decoded, err := decodeSavedState(layout, saved.encode(layout))
			require.NoError(t, err)
			require.Equal(t, saved, decoded)
		}
	})
}
