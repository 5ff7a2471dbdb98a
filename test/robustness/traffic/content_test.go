package traffic

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyWholeContentDecodes(t *testing.T) {
	for range 200 {
		value := drawValue(multiBlockSize)
		content := encodeContent(value)
		decoded, err := decodeContent(content, nil)
		require.NoError(t, err)
		require.Equal(t, value, decoded)

		lastIndex := len(content) - 1
		for _, invalid := range [][]byte{content[:lastIndex], append(slices.Clone(content), 0), append(slices.Clone(content[:lastIndex]), content[lastIndex]^0x80)} {
			_, err = decodeContent(invalid, nil)
			require.ErrorIs(t, err, errInvalidContent)
		}
	}
}
