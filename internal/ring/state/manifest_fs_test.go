package state

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/cockroachdb/pebble/v2/vfs/vfstest"
	"github.com/stretchr/testify/require"
)

func TestOpenOnAFullDiskLeaksNoFile(t *testing.T) {
	for suffix, failingKind := range map[string]errorfs.OpKind{".dbtmp": errorfs.OpFileWrite, ".log": errorfs.OpCreate} {
		t.Run(suffix, func(t *testing.T) {
			disk, config := createClosedState(t)
			trackedDisk, printOpenFiles := vfstest.WithOpenFileTracking(disk)
			var hasFailed atomic.Bool
			config.OnOpenWait = func(error) {}
			config.FS = errorfs.Wrap(trackedDisk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == failingKind && strings.HasSuffix(operation.Path, suffix) && !hasFailed.Swap(true) {
					return syscall.ENOSPC
				}
				return nil
			}))
			store, err := Open(config)
			if err == nil {
				err = store.Close()
			}
			var openFiles strings.Builder
			printOpenFiles(&openFiles)
			require.Empty(t, openFiles.String())
			require.NoError(t, err)
			require.True(t, hasFailed.Load())
		})
	}
}
