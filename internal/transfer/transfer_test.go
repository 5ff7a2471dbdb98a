package transfer

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
	"pgregory.net/rapid"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/localapi/localapipb"
	"github.com/pumalo/pumalo/internal/version"
)

func TestSparseFileSurvivesWritingAndReading(t *testing.T) {
	directory := t.TempDir()
	rapid.Check(t, func(t *rapid.T) {
		expected := make([]byte, rapid.IntRange(1, 3<<20).Draw(t, "size"))
		for _, offset := range rapid.SliceOfN(rapid.IntRange(0, len(expected)-1), 0, 6).Draw(t, "offsets") {
			expected[offset] = 1
		}
		file, err := os.Create(directory + "/sparse")
		require.NoError(t, err)
		defer file.Close()
		size := int64(len(expected))
		require.NoError(t, WriteExtents(file, size, []*localapipb.Extent{{End: size}}, func(_ *localapipb.Extent, consume func([]byte) error) error { return consume(expected) }))

		actual := make([]byte, size)
		for offset, length := range IterateData(file, size) {
			require.Zero(t, offset%version.BlockSize)
			require.NoError(t, ReadFull(file, actual[offset:][:length], offset))
		}
		require.Equal(t, id.HashBlock(expected), id.HashBlock(actual))
	})
}

func TestFetchRecordIsAFileWhereTheAttributeDoesNotFit(t *testing.T) {
	directory, base := t.TempDir(), localapipb.NewFetchBase(id.RootIdentity, "/", 7).WithName("f")
	for size := 4096; size > 0; size-- { // fills the attribute space of ext4
		_ = unix.Setxattr(directory, "user.filler"+string(rune('a'+size%26)), make([]byte, size), unix.XATTR_CREATE)
	}
	require.NoError(t, RecordFetchedFile(directory, base, true))
	require.NoError(t, os.WriteFile(directory+"/f", nil, 0o644))
	var scanned []Entry
	scanner := Scanner{Directory: directory, Limits: Limits{10, 1 << 20, 1 << 20}, OnBatch: func(entries []Entry) error { scanned = entries; return nil }}
	require.NoError(t, scanner.Run())
	require.Len(t, scanned, 2)
	require.Equal(t, uint64(7), scanned[0].FetchRecord.FindBase(base).GetCommitIndex())

	require.NoError(t, os.WriteFile(directory+"/"+fetchRecordFileName, nil, 0o644))
	require.ErrorContains(t, (&Scanner{Directory: directory}).Run(), "is damaged")
}
