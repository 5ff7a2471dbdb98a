package version

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// The offsets give trees of up to three levels, so the two sides often differ in height.
func TestUnsharedBytesAgreeWithAComparisonOfBlocks(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		store, blocks := newTestStore()
		var contents [2]Content
		var bytesByBlock [2]map[int64]byte
		for side := range contents {
			editor := store.NewFileEditor(Content{}, blocks)
			bytesByBlock[side] = rapid.MapOfN(rapid.SampledFrom([]int64{1, 2, 255, 256, 257, 600, 1 << 16, 1<<16 + 1}), rapid.ByteRange(1, 2), 1, 6).Draw(t, "blocks")
			for index, value := range bytesByBlock[side] {
				require.NoError(t, editor.WriteAt(t.Context(), []byte{value}, index*BlockSize))
			}
			var err error
			contents[side], err = editor.Flush(t.Context())
			require.NoError(t, err)
		}
		var expected int64
		for index, value := range bytesByBlock[0] {
			if bytesByBlock[1][index] != value {
				expected++
			}
		}
		actual, err := store.CountUnsharedBytes(t.Context(), contents[0], contents[1])
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	})
}
