package treefs

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/version"
)

func TestReadaheadCoversSequentialReaderWithoutGaps(t *testing.T) {
	const readBytes = 128 << 10
	var state Readahead
	var coveredEnd int64
	for offset := int64(0); offset < 256<<20; offset += readBytes {
		if start, end := state.observe(offset, readBytes, 256<<20); start < end {
			require.Equal(t, coveredEnd, start)
			require.Zero(t, end%version.BlockSize)
			require.LessOrEqual(t, end-offset-readBytes, int64(maxReadaheadBytes))
			coveredEnd = end
		}
		require.GreaterOrEqual(t, coveredEnd, offset+readBytes)
		if offset >= minSequentialBytes {
			require.Greater(t, coveredEnd, offset+minSequentialBytes)
		}
	}
}

func TestReadaheadIgnoresSparseReader(t *testing.T) {
	var state Readahead
	random := rand.New(rand.NewPCG(1, 2))
	for range 10_000 {
		start, end := state.observe(random.Int64N(64<<20), 16<<10, 64<<20)
		require.Equal(t, start, end)
	}
}

func TestReadaheadFetchesASmallFileWholeButNotAroundAHeader(t *testing.T) {
	start, end := new(Readahead).observe(0, 16<<10, 100<<10)
	require.Equal(t, [2]int64{0, version.BlockSize}, [2]int64{start, end})
	start, end = new(Readahead).observe(0, 64<<10, 64<<20)
	require.Equal(t, start, end)
}
