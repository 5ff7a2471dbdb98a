package pacedfs

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestWritesAndRemovalsArePacedUntilTheLifetimeEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lifetime, endLifetime := context.WithCancel(t.Context())
		fileSystem := New(lifetime, vfs.NewMem(), burstSize)
		measureWriteAndRemoval := func() time.Duration {
			startTime := time.Now()
			file, err := fileSystem.Create("file", vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			_, err = file.Write(make([]byte, 5*burstSize))
			require.NoError(t, err)
			require.NoError(t, file.Close())
			require.NoError(t, fileSystem.Remove("file"))
			return time.Since(startTime)
		}
		require.Equal(t, 4*time.Second+4*time.Second/removalSpeedup, measureWriteAndRemoval())
		endLifetime()
		require.Zero(t, measureWriteAndRemoval())
	})
}
