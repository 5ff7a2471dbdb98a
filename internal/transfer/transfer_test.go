package transfer

import (
	"cmp"
	"context"
	"errors"
	"math"
	"os"
	"slices"
	"sync"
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

func TestIterationOfTheLargestFileEnds(t *testing.T) {
	descriptor, err := unix.MemfdCreate("sparse", unix.MFD_CLOEXEC)
	require.NoError(t, err)
	file := os.NewFile(uintptr(descriptor), "sparse")
	defer file.Close()
	_, err = file.WriteAt([]byte{1}, math.MaxInt64-2*holeSize)
	require.NoError(t, errors.Join(err, file.Truncate(math.MaxInt64)))
	var offsets []int64
	for offset := range IterateData(file, math.MaxInt64) {
		offsets = append(offsets, offset)
		require.Len(t, offsets, 1)
	}
	require.Len(t, offsets, 1)
}

func TestExportRefusesNamesThatLeaveItsDirectory(t *testing.T) {
	for _, name := range []string{"..", "../escaped", "a/b", ""} {
		parent := t.TempDir()
		extractor := Extractor{Directory: parent + "/top", OnFile: func(*localapipb.StreamEvent, bool) {}, OnProblem: func(string, error) {}}
		err := extractor.Run(t.Context(), func(_ context.Context, visit func(*localapipb.StreamEvent) error) error {
			return cmp.Or(visit(&localapipb.StreamEvent{Entry: &localapipb.TransferEntry{Mode: unix.S_IFDIR | 0o700}}),
				visit(&localapipb.StreamEvent{Path: []byte(name), Entry: &localapipb.TransferEntry{Depth: 1, Name: []byte(name), Mode: unix.S_IFREG | 0o600}}))
		})
		require.ErrorContains(t, err, "invalid name", name)
		require.NoFileExists(t, parent+"/escaped")
	}
}

func TestExportDeletesNoOtherSpellingOfAnExportedName(t *testing.T) {
	for listedName, exportedName := range map[string]string{"Scene.ma": "scene.ma", "cafe\u0301": "CAF\u00c9", "notes": "notes."} {
		for _, isAlias := range []bool{true, false} {
			top := t.TempDir()
			require.NoError(t, errors.Join(os.WriteFile(top+"/"+listedName, nil, 0o600), os.WriteFile(top+"/removed", nil, 0o600)))
			extractor := Extractor{Directory: top, Overwrites: true, ListsMissing: true, OnFile: func(*localapipb.StreamEvent, bool) {},
				OnProblem: func(_ string, err error) { t.Error(err) }}
			require.NoError(t, extractor.Run(t.Context(), func(_ context.Context, visit func(*localapipb.StreamEvent) error) error {
				err := visit(&localapipb.StreamEvent{Entry: &localapipb.TransferEntry{Mode: unix.S_IFDIR | 0o700}})
				if isAlias { // As on a case-insensitive file system, a name resolves although the listing lacked it.
					require.NoError(t, os.Link(top+"/"+listedName, top+"/"+exportedName))
				}
				return cmp.Or(err, visit(&localapipb.StreamEvent{Path: []byte(exportedName), Entry: &localapipb.TransferEntry{
					Depth: 1, Name: []byte(exportedName), Mode: unix.S_IFREG | 0o600}}))
			}))
			var deletedNames []string
			require.NoError(t, extractor.DeleteMissing(t.Context(), func(name string) { deletedNames = append(deletedNames, name) }))
			expectedNames := []string{"removed"}
			if !isAlias {
				expectedNames = []string{listedName, "removed"}
			}
			require.Equal(t, expectedNames, deletedNames)
		}
	}
}

func TestScanFollowsNoSymlinkThatReplacesADirectory(t *testing.T) {
	directory, private := t.TempDir(), t.TempDir()
	require.NoError(t, errors.Join(os.WriteFile(directory+"/a", nil, 0o644), os.WriteFile(directory+"/b", nil, 0o644), os.Mkdir(directory+"/z", 0o755),
		os.WriteFile(private+"/secret", nil, 0o600)))
	replaceDirectory := sync.OnceFunc(func() {
		require.NoError(t, errors.Join(os.Remove(directory+"/z"), os.Symlink(private, directory+"/z")))
	})
	scanner := Scanner{Directory: directory, Limits: Limits{2, 1 << 20, 1 << 20}, OnProblem: func(string, error) error { return nil },
		OnBatch: func(entries []Entry) error {
			replaceDirectory()
			require.False(t, slices.ContainsFunc(entries, func(entry Entry) bool { return entry.Path == "z/secret" }))
			return nil
		}}
	require.NoError(t, scanner.Run())
}

func TestFetchRecordIsAFileWhereTheAttributeDoesNotFit(t *testing.T) {
	directory, base := t.TempDir(), localapipb.NewFetchBase(id.RootIdentity, "/", 7).WithName("f")
	for size := 4096; size > 0; size-- { // fills the attribute space of ext4
		_ = unix.Setxattr(directory, "user.filler"+string(rune('a'+size%26)), make([]byte, size), unix.XATTR_CREATE)
	}
	require.NoError(t, RecordFetchedFile(directory, base, "f", "f", 0o644, 0))
	require.NoError(t, os.WriteFile(directory+"/f", nil, 0o644))
	var scanned []Entry
	scanner := Scanner{Directory: directory, Limits: Limits{10, 1 << 20, 1 << 20}, OnBatch: func(entries []Entry) error { scanned = entries; return nil }}
	require.NoError(t, scanner.Run())
	require.Len(t, scanned, 2)
	require.Equal(t, uint64(7), scanned[0].FetchRecord.FindBase(base).GetCommitIndex())

	require.NoError(t, os.WriteFile(directory+"/"+fetchRecordFileName, nil, 0o644))
	require.ErrorContains(t, (&Scanner{Directory: directory}).Run(), "is damaged")
}
