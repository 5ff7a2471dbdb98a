package pattern

import (
	"bytes"
	"compress/flate"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestVerifyAcceptsContentAndDetectsAnyFlippedBit(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		key := Key(rapid.Uint64().Draw(t, "key"))
		generation := rapid.Uint64Range(0, 1<<20).Draw(t, "generation")
		offset := rapid.Int64Range(0, 1<<20).Draw(t, "page") * PageSize
		data := make([]byte, PageSize+rapid.IntRange(0, 2000).Draw(t, "word_count")*WordSize)
		key.Fill(data, generation, offset)

		var intact, damaged Result
		key.Verify(data, offset, &intact)
		require.Equal(t, Result{Generation: generation, PageCount: (len(data) + PageSize - 1) / PageSize}, intact)

		bit := rapid.IntRange(0, 8*len(data)-1).Draw(t, "bit")
		data[bit/8] ^= 1 << (bit % 8)
		key.Verify(data, offset, &damaged)
		require.True(t, damaged.IsCorrupt || damaged.IsMixed)
	})
}

func TestVerifyDetectsMixedAndMisplacedPages(t *testing.T) {
	key := NewKey("a")
	data := make([]byte, 2*PageSize)
	key.Fill(data, 1, 0)
	key.Fill(data[PageSize:], 2, PageSize)
	var mixed, misplaced, otherFile, zeroed Result
	key.Verify(data, 0, &mixed)
	require.Equal(t, Result{Generation: 1, PageCount: 2, IsMixed: true}, mixed)
	key.Verify(data, PageSize, &misplaced)
	NewKey("b").Verify(data, 0, &otherFile)
	key.Verify(make([]byte, PageSize), 0, &zeroed)
	for _, result := range []Result{misplaced, otherFile, zeroed} {
		require.Equal(t, Result{IsCorrupt: true}, result)
	}
}

func TestContentIsIncompressible(t *testing.T) {
	data := make([]byte, 1<<20)
	NewKey("a").Fill(data, 0, 0)
	var compressed bytes.Buffer
	writer, err := flate.NewWriter(&compressed, flate.BestCompression)
	require.NoError(t, err)
	_, err = writer.Write(data)
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	require.GreaterOrEqual(t, compressed.Len(), len(data))
}

func BenchmarkVerify(b *testing.B) {
	data := make([]byte, 32<<10)
	Key(1).Fill(data, 0, 0)
	b.SetBytes(int64(len(data)))
	for b.Loop() {
		Key(1).Verify(data, 0, &Result{})
	}
}
