package storage_test

import (
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/node"
	"github.com/pumalo/pumalo/internal/testcluster"
)

func TestFullDisksRefuseWritesAndAllowReadsAndRemoval(t *testing.T) {
	t.Parallel()
	const capacity, largeSize, smallSize = 16 << 20, 1 << 20, 16 << 10
	cluster := testcluster.Start(t, testcluster.Options{Mounts: 2, Retention: 4 * time.Second, Configure: func(name string, config *node.Config) {
		if minimizeCache(name, config); config.Peer != nil {
			config.Peer.Capacity = capacity
		}
	}})
	writer, reader := cluster.Mounts[0], cluster.Mounts[1]
	require.NoError(t, os.Mkdir(writer+"/filler", 0o755))
	require.NoError(t, os.WriteFile(writer+"/scene", newContent(-1, largeSize), 0o644))

	// A save by rename that is stale is kept on a full cluster too, because its content needs no space.
	require.NoError(t, os.WriteFile(reader+"/stale.blend", []byte("first"), 0o644))
	require.NoError(t, os.WriteFile(writer+"/stale.blend@", newContent(-4, smallSize), 0o644))
	require.NoError(t, checkFile(writer+"/stale.blend", []byte("first")))
	require.NoError(t, os.WriteFile(reader+"/stale.blend", []byte("second"), 0o644))

	var savedSizes []int
	for _, size := range []int{largeSize, smallSize} {
		for {
			serial := len(savedSizes)
			require.Less(t, serial, 4*capacity/smallSize, "the stores accept more than their capacity")
			if err := os.WriteFile(fmt.Sprintf("%s/filler/%d", writer, serial), newContent(serial, size), 0o644); err != nil {
				require.ErrorIs(t, err, syscall.ENOSPC)
				break
			}
			savedSizes = append(savedSizes, size)
		}
	}
	require.Greater(t, len(savedSizes), 10)
	require.ErrorIs(t, os.WriteFile(writer+"/scene", newContent(-2, 8*largeSize), 0o644), syscall.ENOSPC)
	conflicts, err := cluster.Connect("peer2").ListConflicts(t.Context())
	require.NoError(t, err)
	require.Equal(t, []any{"no_space", "/scene", true}, []any{conflicts[0].Reason, conflicts[0].Path, conflicts[0].VersionID.IsZero()})
	require.ErrorIs(t, os.Rename(writer+"/stale.blend@", writer+"/stale.blend"), syscall.ESTALE)
	conflicts, err = cluster.Connect("peer2").ListConflicts(t.Context())
	require.NoError(t, err)
	require.Equal(t, []any{"stale", "/stale.blend", false}, []any{conflicts[0].Reason, conflicts[0].Path, conflicts[0].VersionID.IsZero()})

	require.NoError(t, checkFile(writer+"/scene", newContent(-1, largeSize)))
	require.NoError(t, checkFile(reader+"/scene", newContent(-1, largeSize)))
	for serial, size := range savedSizes {
		require.NoError(t, checkFile(fmt.Sprintf("%s/filler/%d", reader, serial), newContent(serial, size)))
	}
	require.NoError(t, os.RemoveAll(reader+"/filler"))

	testcluster.WaitUntil(t, func() error { return os.WriteFile(writer+"/scene", newContent(-3, 4*largeSize), 0o644) })
	require.NoError(t, checkFile(reader+"/scene", newContent(-3, 4*largeSize)))
}

func TestWriteWithTwoPeersFailsAndKeepsOldVersion(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Peers: 4, Mounts: 2, Configure: minimizeCache})
	original := newContent(1, 3<<20)
	require.NoError(t, os.WriteFile(cluster.Mounts[0]+"/file", original, 0o644))
	cluster.Kill("peer3", "peer4")

	source := t.TempDir() + "/large"
	require.NoError(t, os.WriteFile(source, newContent(2, 20<<20), 0o644))
	output, err := exec.CommandContext(t.Context(), "cp", source, cluster.Mounts[0]+"/file").CombinedOutput()
	require.ErrorAs(t, err, new(*exec.ExitError), "output of cp: %s", output)
	for _, mount := range cluster.Mounts {
		require.NoError(t, checkFile(mount+"/file", original))
	}

	cluster.Restart("peer3", "peer4")
	waitUntilCheckPasses(t, cluster.Connect("peer3"))
	require.NoError(t, checkFile(cluster.Mounts[1]+"/file", original), "the failed write must not commit later")
}
