package blockstore

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/id"
)

const testDirectory = "/data/blocks"

// newBlock returns an incompressible block that depends only on seed and size.
func newBlock(seed uint64, size int) Block {
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], seed)
	data := make([]byte, size)
	_, _ = rand.NewChaCha8(key).Read(data)
	return Block{Hash: id.HashBlock(data), Data: data}
}

func openStore(t testing.TB, config Config) *Store {
	t.Helper()
	if config.Directory == "" {
		config.Directory = testDirectory
	}
	store, err := Open(config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	return store
}

// putBlocks stores count blocks, one per commit, with seeds from firstSeed.
func putBlocks(t testing.TB, store *Store, firstSeed uint64, count, size int) []Block {
	t.Helper()
	blocks := make([]Block, count)
	for i := range blocks {
		blocks[i] = newBlock(firstSeed+uint64(i), size)
		require.NoError(t, store.Put(t.Context(), blocks[i:i+1]))
	}
	return blocks
}

func getHashes(blocks []Block) (hashes []id.Hash) {
	for _, block := range blocks {
		hashes = append(hashes, block.Hash)
	}
	return hashes
}

func requireBlocks(t testing.TB, store *Store, blocks []Block) {
	t.Helper()
	for _, block := range blocks {
		data, err := store.Get(block.Hash)
		require.NoError(t, err)
		require.Equal(t, block.Data, data)
	}
}

func listPaths(t require.TestingT, fileSystem vfs.FS, suffix string) (paths []string) {
	names, err := fileSystem.List(testDirectory)
	require.NoError(t, err)
	slices.Sort(names)
	for _, name := range names {
		if strings.HasSuffix(name, suffix) {
			paths = append(paths, fileSystem.PathJoin(testDirectory, name))
		}
	}
	return paths
}

func overwriteFile(t testing.TB, fileSystem vfs.FS, path string, offset int64, data []byte) {
	t.Helper()
	file, err := fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt(data, offset)
	require.NoError(t, err)
	require.NoError(t, file.Sync())
	require.NoError(t, file.Close())
}

// damageRecord overwrites bytes of a block's record, at recordOffset from the start of its header.
func damageRecord(t testing.TB, store *Store, hash id.Hash, recordOffset int64) {
	t.Helper()
	entry, segment, err := store.acquireSegment(hash)
	require.NoError(t, err)
	defer segment.release()
	overwriteFile(t, store.config.FS, store.getPath(segment.getFileName()), int64(entry.offset)+recordOffset, []byte("damage"))
}
