package blockstore

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestFailedDeletionDoesNotRemoveABlockThatWasStoredAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewMem()
		var failsSync, failsRemoval atomic.Bool
		config := Config{Capacity: 1 << 30, FS: errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSyncData && failsSync.Swap(false) ||
				op.Kind == errorfs.OpRemove && strings.HasSuffix(op.Path, segmentSuffix) && failsRemoval.Load() {
				return syscall.ENOSPC
			}
			return nil
		}))}
		store := openStore(t, config)
		blocks := putBlocks(t, store, 0, 10, 1000)
		require.NoError(t, store.Close())

		store = openStore(t, config)
		failsSync.Store(true)
		failsRemoval.Store(true) // Compaction fails, so the segment with the deletion stays.
		_, err := store.Delete(t.Context(), getHashes(blocks[:1]), nil)
		require.Error(t, err)
		time.Sleep(time.Second)
		require.NoError(t, store.Close())

		store = openStore(t, config)
		require.NoError(t, store.Put(t.Context(), blocks[:1]))
		require.NoError(t, store.Close())
		for _, path := range listPaths(t, disk, indexSuffix) {
			require.NoError(t, disk.Remove(path))
		}
		requireBlocks(t, openStore(t, config), blocks)
	})
}
