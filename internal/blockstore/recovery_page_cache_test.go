package blockstore

import (
	"os"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/atomicfile/disktest"
)

func TestBlockWhoseSyncFailedIsNotRecoveredFromThePageCache(t *testing.T) {
	disk := disktest.Mount(t)
	config := Config{FS: vfs.Default, Directory: disk.Directory + "/blocks"}
	store := openStore(t, config)
	durable, unwritten := putBlocks(t, store, 1, 1, 1000), newBlock(2, 256<<10)
	disk.RunWithFailingWrites(func() { require.Error(t, store.Put(t.Context(), []Block{unwritten})) })
	_ = store.Close() // It may report the failure again.
	// A killed process writes no index file.
	names, err := os.ReadDir(config.Directory)
	require.NoError(t, err)
	for _, name := range names {
		if strings.HasSuffix(name.Name(), indexSuffix) {
			require.NoError(t, os.Remove(config.Directory+"/"+name.Name()))
		}
	}

	store = openStore(t, config)
	requireBlocks(t, store, durable)
	require.False(t, store.Contains(unwritten.Hash))
}
