package mount

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReadaheadCoversSequentialReaderWithoutGaps(t *testing.T) {
	const readBytes = 128 << 10
	var state readahead
	var coveredEnd int64
	for offset := int64(0); offset < 256<<20; offset += readBytes {
		if start, end := state.observe(offset, readBytes); start < end {
			require.Equal(t, max(coveredEnd, offset+readBytes), start)
			require.LessOrEqual(t, end-offset-readBytes, int64(maxReadaheadBytes))
			coveredEnd = end
		}
		if offset >= minSequentialBytes {
			require.Greater(t, coveredEnd, offset+minSequentialBytes)
		}
	}
}

func TestReadaheadIgnoresSparseReader(t *testing.T) {
	var state readahead
	random := rand.New(rand.NewPCG(1, 2))
	for range 10_000 {
		start, end := state.observe(random.Int64N(64<<20), 16<<10)
		require.Equal(t, start, end)
	}
}
