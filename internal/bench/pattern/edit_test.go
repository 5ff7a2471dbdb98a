package pattern

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestDrawEditsMakesEachKindOfEditWithTheTotalSize(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		size := rapid.Int64Range(64<<10, 1<<32).Draw(t, "size")
		segments := DrawEdits(rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0)), size, size/20, 10)
		editCounts := map[[2]bool]int{}
		var changedSize, addedSize int64
		position := segments[0].Length
		for _, segment := range segments[1:] {
			if segment.Generation == 1 {
				addedSize = segment.Length
				continue
			}
			removedSize := segment.Offset - position
			require.GreaterOrEqual(t, removedSize, int64(0))
			editCounts[[2]bool{addedSize > 0, removedSize > 0}]++
			changedSize, addedSize, position = changedSize+max(addedSize, removedSize), 0, segment.Offset+segment.Length
		}
		require.Equal(t, size, position)
		require.Equal(t, size/20, changedSize)
		insertion, deletion, overwrite := [2]bool{true, false}, [2]bool{false, true}, [2]bool{true, true}
		require.ElementsMatch(t, []int{3, 3, 4}, []int{editCounts[insertion], editCounts[deletion], editCounts[overwrite]})
	})
}

func TestSegmentsEqualConcatenatedSlicesAndDetectAnyFlippedBit(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const size = 5 * PageSize
		key := Key{rapid.Uint64().Draw(t, "seed"), rapid.Bool().Draw(t, "is_compressible")}
		segments := DrawEdits(rand.New(rand.NewPCG(key.Seed, 0)), size, size/4, 4)
		var expected []byte
		for _, segment := range segments {
			source := make([]byte, size)
			key.Fill(source, segment.Generation, 0)
			expected = append(expected, source[segment.Offset:][:segment.Length]...)
		}
		require.Equal(t, expected, segments.BuildContent(key))

		offset := rapid.Int64Range(0, int64(len(expected))-1).Draw(t, "offset")
		require.False(t, segments.HasContent(key, append(slices.Clone(expected[offset:]), 0), offset))
		data := expected[offset:rapid.IntRange(int(offset)+1, len(expected)).Draw(t, "end")]
		require.True(t, segments.HasContent(key, data, offset))
		bit := rapid.IntRange(0, 8*len(data)-1).Draw(t, "bit")
		data[bit/8] ^= 1 << (bit % 8)
		require.False(t, segments.HasContent(key, data, offset))
	})
}
