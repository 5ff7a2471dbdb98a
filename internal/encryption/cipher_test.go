package encryption

import (
	"bytes"
	"encoding/hex"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func newDiskKey(seed byte) *DiskKey {
	key := new(DiskKey)
	key.SetSecret(Secret{seed})
	return key
}

func TestAnyRangeDecryptsAfterTheFileIsOpenedAgain(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		data, offset, tweak := rapid.SliceOfN(rapid.Byte(), 32, 400).Draw(t, "data"), rapid.Int64Range(0, 1<<40).Draw(t, "offset"), rapid.Uint64().Draw(t, "tweak")
		created := newDiskKey(1).NewCipher()
		stored, hasPrefix := bytes.CutPrefix(created.AppendEncrypted([]byte("header"), data, offset, tweak), []byte("header"))
		require.True(t, hasPrefix)
		require.NotEqual(t, data, stored)
		opened, err := newDiskKey(1).OpenCipher("1" + created.GetLabel() + ".segment")
		require.NoError(t, err)
		start := rapid.IntRange(0, len(data)).Draw(t, "start")
		opened.Decrypt(stored[start:], offset+int64(start), tweak)
		require.Equal(t, data[start:], stored[start:])
	})
}

// The expected values are from `openssl kdf` and `openssl enc -aes-256-ctr`.
func TestStoredFormatIsStable(t *testing.T) {
	opened, err := newDiskKey(1).OpenCipher("file.enc-000102030405060708090a0b0c0d0e0fa20b8cc32fd6e690")
	require.NoError(t, err)
	require.Equal(t, "8539355316b3ea2b1f1faf", hex.EncodeToString(opened.AppendEncrypted(nil, []byte("scene.blend"), 35, 7)))
}

// A clone of a disk, or one that is rolled back, has the same key, and creates files with the same numbers.
func TestNoTwoFilesOrTweaksShareAKeyStream(t *testing.T) {
	isUsed := map[string]bool{}
	for range 50 {
		created := newDiskKey(1).NewCipher()
		for tweak := range uint64(3) {
			for stream := created.AppendEncrypted(nil, make([]byte, 64), 0, tweak); len(stream) > 0; stream = stream[16:] {
				require.False(t, isUsed[string(stream[:16])])
				isUsed[string(stream[:16])] = true
			}
		}
	}
}

func TestWrongOrMissingKeyIsRefused(t *testing.T) {
	name := "1" + newDiskKey(1).NewCipher().GetLabel() + ".segment"
	for _, key := range []*DiskKey{nil, {}, newDiskKey(2)} {
		_, err := key.OpenCipher(name)
		require.ErrorIs(t, err, ErrWrongKey)
		opened, err := key.OpenCipher("1.segment")
		require.NoError(t, err)
		require.Equal(t, "plaintext", string(opened.AppendEncrypted(nil, []byte("plaintext"), 0, 0)))
	}
	plainName, _ := CutLabel(name)
	require.Equal(t, "1.segment", plainName)
}

func TestStreamsAgreeWithRanges(t *testing.T) {
	created, stored := newDiskKey(1).NewCipher(), new(bytes.Buffer)
	writer := created.NewWriter(stored)
	for _, part := range []string{"a header\n", "and content of over one block"} {
		_, err := io.WriteString(writer, part)
		require.NoError(t, err)
	}
	whole, err := io.ReadAll(created.NewReader(bytes.NewReader(stored.Bytes())))
	require.NoError(t, err)
	require.Equal(t, "a header\nand content of over one block", string(whole))
	created.Decrypt(stored.Bytes()[9:], 9, 0)
	require.Equal(t, "and content of over one block", stored.String()[9:])
}

func BenchmarkDecrypt(b *testing.B) {
	for name, size := range map[string]int{"4KiB": 4 << 10, "256KiB": 256 << 10} {
		b.Run(name, func(b *testing.B) {
			created, data := newDiskKey(1).NewCipher(), make([]byte, size)
			b.SetBytes(int64(size))
			for b.Loop() {
				created.Decrypt(data, 64, 1)
			}
		})
	}
}
