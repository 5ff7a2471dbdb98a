package version

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
)

func TestRootEndsWithItsNonce(t *testing.T) {
	for size := 1; size <= id.NonceSize; size++ {
		root := Root{Identity: id.NewIdentity(), Kind: KindFile, Content: NewInlineContent(bytes.Repeat([]byte("x"), size)), Nonce: 0x01020304}
		block := root.Encode()
		require.Zero(t, len(block)%id.NonceSize)
		require.Equal(t, []byte{4, 3, 2, 1}, block[len(block)-id.NonceSize:])
		decoded, err := DecodeRoot(block)
		require.NoError(t, err)
		require.Equal(t, block, decoded.Encode())

		for name, damaged := range map[string][]byte{
			"zero": append(bytes.Clone(block[:len(block)-id.NonceSize]), 0, 0, 0, 0), "truncated": block[:len(block)-1], "extended": append(bytes.Clone(block), 0),
		} {
			_, err := DecodeRoot(damaged)
			require.ErrorIs(t, err, errkind.Corrupt, name)
		}
	}
}
