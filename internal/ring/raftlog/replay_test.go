package raftlog

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/atomicfile/disktest"
)

func TestEntryWhoseSyncFailedIsNotReplayedFromThePageCache(t *testing.T) {
	disk := disktest.Mount(t)
	log, err := Open(vfs.Default, disk.Directory+"/log")
	require.NoError(t, err)
	require.NoError(t, log.Append(newEntries(1, 1, 1), State{Term: 1}))
	unwritten := newEntries(1, 2, 1)
	unwritten[0].Data = bytes.Repeat([]byte{1}, 1<<20)
	disk.RunWithFailingWrites(func() { require.Error(t, log.Append(unwritten, State{Term: 1})) })
	require.NoError(t, log.Close())

	log, err = Open(vfs.Default, disk.Directory+"/log")
	require.NoError(t, err)
	require.Equal(t, uint64(1), log.GetLast().Index)
}
