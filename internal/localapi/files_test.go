package localapi_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strconv"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pumalo/pumalo/client"
)

func newRandomBytes(size int) []byte {
	data := make([]byte, size)
	rand.Read(data)
	return data
}

func putText(t *testing.T, peer *client.Client, path, text string, options client.PutOptions) *client.FileInfo {
	t.Helper()
	info, err := peer.Put(t.Context(), path, strings.NewReader(text), options)
	require.NoError(t, err)
	return info
}

func readText(t *testing.T, peer *client.Client, path string, options ...client.ReadOption) string {
	t.Helper()
	content, _, err := peer.ReadFile(t.Context(), path, options...)
	require.NoError(t, err)
	return string(content)
}

func createFiles(t *testing.T, peer *client.Client, directory string, fileCount int) {
	require.NoError(t, peer.MkdirAll(t.Context(), directory, 0o755))
	var group errgroup.Group
	group.SetLimit(128)
	for index := range fileCount {
		group.Go(func() error {
			_, err := peer.Put(t.Context(), fmt.Sprintf("%s/%05d", directory, index), strings.NewReader("x"), client.PutOptions{})
			return err
		})
	}
	require.NoError(t, group.Wait())
}

// getError returns the error of a call that has one other result.
func getError[Result any](_ Result, err error) error { return err }

func TestContentOfEverySizeReadsBackOnAnotherPeer(t *testing.T) {
	cluster := startCluster(t)
	writer, reader := cluster.connect(0, ana), cluster.connect(1, ana)
	for _, size := range []int{0, 1, 16 << 10, 16<<10 + 1, 256 << 10, 256<<10 + 1, 1<<20 - 1, 1 << 20, 1<<20 + 1, 20<<20 + 7} {
		path, content := fmt.Sprint("/", size), newRandomBytes(size)
		saved, err := writer.Put(t.Context(), path, iotest.HalfReader(bytes.NewReader(content)), client.PutOptions{})
		require.NoError(t, err)
		actual, info, err := reader.ReadFile(t.Context(), path)
		require.NoError(t, err)
		assert.True(t, bytes.Equal(content, actual), "size %d", size)
		assert.Equal(t, saved, info)

		file, err := reader.OpenVersion(t.Context(), saved.VersionID)
		require.NoError(t, err)
		require.NoError(t, getError(file.Seek(int64(size/3), io.SeekStart)))
		var tail bytes.Buffer
		require.NoError(t, getError(io.Copy(&tail, file)))
		assert.True(t, bytes.Equal(content[size/3:], tail.Bytes()), "size %d", size)
		require.NoError(t, file.Close())
	}
}

func TestConcurrentUpdatesFormOneLine(t *testing.T) {
	const writerCount, incrementCount = 3, 10
	cluster := startCluster(t)
	putText(t, cluster.connect(0, ana), "/counter", "0", client.PutOptions{})
	var group errgroup.Group
	for index := range writerCount {
		peer := cluster.connect(index, ana)
		group.Go(func() error {
			for savedCount := 0; savedCount < incrementCount; {
				content, info, err := peer.ReadFile(t.Context(), "/counter")
				if err != nil {
					return err
				}
				value, _ := strconv.Atoi(string(content))
				_, err = peer.Put(t.Context(), "/counter", strings.NewReader(strconv.Itoa(value+1)), client.PutOptions{Replaces: info.VersionID})
				if err == nil {
					savedCount++
				} else if !errors.Is(err, client.ErrStale) {
					return err
				}
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
	assert.Equal(t, strconv.Itoa(writerCount*incrementCount), readText(t, cluster.connect(0, ana), "/counter"))
}

// callbackReader runs a function when it is read, and yields nothing.
type callbackReader func()

func (r callbackReader) Read([]byte) (int, error) {
	r()
	return 0, io.EOF
}

func TestSaveDuringAnUploadMakesItStaleAndKeepsItsBytes(t *testing.T) {
	cluster := startCluster(t)
	loser, winner := cluster.connect(0, ana), cluster.connect(1, ana)
	options := client.PutOptions{Replaces: putText(t, loser, "/scene", "base", client.PutOptions{}).VersionID}
	var winning *client.FileInfo
	content := newRandomBytes(3 << 20)
	reader := io.MultiReader(bytes.NewReader(content), callbackReader(func() { winning = putText(t, winner, "/scene", "winner", options) }))
	require.ErrorIs(t, getError(loser.Put(t.Context(), "/scene", reader, options)), client.ErrStale)

	assert.Equal(t, "winner", readText(t, loser, "/scene"))
	conflicts, err := winner.ListConflicts(t.Context())
	require.NoError(t, err)
	require.Len(t, conflicts, 1)
	assert.Equal(t, []any{"/scene", winning.VersionID, winning.Host}, []any{conflicts[0].Path, conflicts[0].WinnerVersionID, conflicts[0].WinnerHost})
	assert.True(t, string(content) == readText(t, winner, "/.pumalo/versions/"+conflicts[0].VersionID.String()))
}

func TestFailedReaderSavesNothing(t *testing.T) {
	peer := startCluster(t).connect(0, ana)
	for _, size := range []int{10, 3 << 20} {
		reader := io.MultiReader(bytes.NewReader(newRandomBytes(size)), iotest.ErrReader(io.ErrUnexpectedEOF))
		assert.ErrorIs(t, getError(peer.Put(t.Context(), "/f", reader, client.PutOptions{})), io.ErrUnexpectedEOF)
		assert.ErrorIs(t, getError(peer.Stat(t.Context(), "/f")), fs.ErrNotExist)
	}
}

func TestInvalidOperationsChangeNothing(t *testing.T) {
	ctx, peer := t.Context(), startCluster(t).connect(0, ana)
	require.NoError(t, peer.MkdirAll(ctx, "/d/sub", 0o755))
	file := putText(t, peer, "/d/f", "text", client.PutOptions{})
	before, err := peer.Stat(ctx, "/d")
	require.NoError(t, err)
	put := func(path string, replaces client.VersionID) error {
		return getError(peer.Put(ctx, path, strings.NewReader("other"), client.PutOptions{Replaces: replaces}))
	}
	for index, example := range []struct{ actual, expected error }{
		{put("/d/f", client.VersionID{}), fs.ErrExist},
		{put("/d/f", before.VersionID), client.ErrStale},
		{put("/d/missing", file.VersionID), client.ErrStale},
		{put("/d/missing/f", client.VersionID{}), client.ErrNotFound},
		{put("/d/f/g", client.VersionID{}), client.ErrNotDirectory},
		{put("/d/sub", client.VersionID{}), client.ErrIsDirectory},
		{put("/", client.VersionID{}), client.ErrIsDirectory},
		{put("/d/a\x00b", client.VersionID{}), client.ErrInvalid},
		{put("/.pumalo/at/@1/f", client.VersionID{}), client.ErrReadOnly},
		{put("/d/../.pumalo", client.VersionID{}), client.ErrReadOnly},
		{peer.Mkdir(ctx, "/d/sub", 0o755), client.ErrExists},
		{peer.MkdirAll(ctx, "/d/f", 0o755), client.ErrExists},
		{peer.Remove(ctx, "/d"), client.ErrNotEmpty},
		{peer.RemoveAll(ctx, "/", nil), client.ErrInvalid},
		{peer.RemoveAll(ctx, "", nil), client.ErrInvalid},
		{peer.RemoveAll(ctx, "/d/sub/..", nil), client.ErrInvalid},
		{peer.Rename(ctx, "/d", "/d/sub/d"), client.ErrInvalid},
		{peer.Rename(ctx, "/d/f", "/d/sub"), client.ErrIsDirectory},
		{peer.RenameNoReplace(ctx, "/d/sub", "/d/f"), client.ErrExists},
		{getError(peer.Open(ctx, "/d")), client.ErrIsDirectory},
		{getError(peer.OpenVersion(ctx, client.VersionID{1})), client.ErrNotFound},
	} {
		assert.ErrorIs(t, example.actual, example.expected, "example %d", index)
	}
	after, err := peer.Stat(ctx, "/d")
	require.NoError(t, err)
	assert.Equal(t, before, after)
	assert.Equal(t, "text", readText(t, peer, "/d/f"))
}

func TestListingOfManyPagesShowsOneCommit(t *testing.T) {
	const fileCount = 1100
	peer := startCluster(t).connect(0, ana)
	createFiles(t, peer, "/d", fileCount)
	index := 0
	for info, err := range peer.List(t.Context(), "/d") {
		require.NoError(t, err)
		require.Equal(t, fmt.Sprintf("%05d", index), info.Name)
		if index++; index == 1 {
			require.NoError(t, peer.RemoveAll(t.Context(), "/d", nil))
		}
	}
	assert.Equal(t, fileCount, index)
}

func TestRemoveAllTakesFewTransactionsAndKeepsHistory(t *testing.T) {
	cluster := startCluster(t)
	peer := cluster.connect(0, ana)
	createFiles(t, peer, "/tree/large", 4500)
	createFiles(t, peer, "/tree/small/nested", 10)
	last := putText(t, peer, "/kept", "kept", client.PutOptions{})
	var steps []int64
	require.NoError(t, cluster.connect(1, ana).RemoveAll(t.Context(), "/tree", func(count int64) { steps = append(steps, count) }))
	assert.Equal(t, []int64{4096, 4510 + 4 - 4096}, steps)
	assert.ErrorIs(t, getError(peer.Stat(t.Context(), "/tree")), client.ErrNotFound)
	assert.Equal(t, "kept", readText(t, peer, "/kept"))
	assert.Equal(t, "x", readText(t, peer, "/tree/large/04499", client.At(fmt.Sprint("@", last.CommitIndex))))
}

func TestLocateListsEachBlockOnceWithThreeHolders(t *testing.T) {
	peer := startCluster(t).connect(0, ana)
	saved := putText(t, peer, "/f", strings.Repeat(string(newRandomBytes(512<<10)), 4), client.PutOptions{})
	versionID, blocks, err := peer.Locate(t.Context(), "/f")
	require.NoError(t, err)
	assert.Equal(t, saved.VersionID, versionID)
	assert.Equal(t, client.BlockHash(versionID), blocks[0].Hash)
	hashes := map[client.BlockHash]bool{}
	for _, block := range blocks {
		hashes[block.Hash] = true
		assert.GreaterOrEqual(t, len(block.Holders), 3)
	}
	assert.Len(t, hashes, len(blocks))
	assert.Greater(t, len(blocks), 1)
}
