package storage_test

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/internal/node"
	"github.com/pumalo/pumalo/internal/testcluster"
)

func startArchivingCluster(t *testing.T, peerCount int, retention time.Duration) *testcluster.Cluster {
	return testcluster.Start(t, testcluster.Options{Peers: peerCount, Retention: retention, Configure: func(name string, config *node.Config) {
		if minimizeCache(name, config); config.Peer != nil {
			config.Peer.ArchiveDelay, config.Peer.RepairGracePeriod = node.Duration(time.Second), node.Duration(2*time.Second)
		}
	}})
}

func waitForStatus(t *testing.T, peer *client.Client, isExpected func(*client.Status) bool) {
	t.Helper()
	testcluster.WaitUntil(t, func() error {
		status, err := peer.GetStatus(t.Context())
		if err == nil && !isExpected(status) {
			err = fmt.Errorf("status is %+v", status.Storage)
		}
		return err
	})
}

func isArchived(status *client.Status) bool {
	return status.Archive.State == "active" && status.UnarchivedBytes == 0 && status.MovingBuckets == 0
}

func TestVersionsSurviveWipingAllHoldersWithoutTheRing(t *testing.T) {
	t.Parallel()
	cluster := startArchivingCluster(t, 8, 0)
	writer, contents := cluster.Connect("peer1"), map[client.VersionID][]byte{}
	for seed, size := range []int{0, 100, 16 << 10, 20 << 20} {
		content := newContent(seed, size)
		saved, err := writer.Put(t.Context(), fmt.Sprint("/scene", seed), bytes.NewReader(content), client.PutOptions{})
		require.NoError(t, err)
		contents[saved.VersionID] = content
	}
	waitForStatus(t, writer, isArchived)
	_, locations, err := writer.Locate(t.Context(), "/scene3")
	require.NoError(t, err)
	holders := locations[0].Holders[:3]
	cluster.Kill("ring1", "ring2")
	cluster.Wipe(holders...)
	readers := slices.DeleteFunc([]string{"peer2", "peer3", "peer4", "peer5", "peer6"}, func(name string) bool { return slices.Contains(holders, name) })
	for versionID, expected := range contents {
		file, err := cluster.Connect(readers[0]).OpenVersion(t.Context(), versionID)
		require.NoError(t, err)
		actual, err := io.ReadAll(file)
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, actual))
		require.NoError(t, file.Close())
	}

	cluster.Restart(holders...)
	waitForStatus(t, cluster.Connect(readers[1]), func(status *client.Status) bool {
		return isArchived(status) && status.UnderReplicatedBuckets == 0 && status.UsedBytes >= 3*20<<20
	})
	cluster.Restart("ring1", "ring2")
	waitForStatus(t, cluster.Connect(readers[1]), func(status *client.Status) bool { return status.RecreatedBuckets == 0 })
	waitUntilCheckPasses(t, cluster.Connect(readers[1]))
}

func TestFsckDrainAndCollectionCoverFragments(t *testing.T) {
	t.Parallel()
	cluster := startArchivingCluster(t, 7, 2*time.Second)
	peer, content := cluster.Connect("peer1"), newContent(1, 8<<20)
	_, err := peer.Put(t.Context(), "/texture", bytes.NewReader(content), client.PutOptions{})
	require.NoError(t, err)
	waitForStatus(t, peer, isArchived)
	require.Contains(t, cluster.Run("peer1", "status").Stdout, "any 3 of 6 fragments restore a block; 0 B unarchived")

	paths, err := filepath.Glob(cluster.GetNode("peer2").DataDirectory + "/archive/*.fragments")
	require.NoError(t, err)
	file, err := os.OpenFile(paths[0], os.O_WRONLY, 0)
	require.NoError(t, err)
	_, err = file.WriteAt(make([]byte, 200<<10), 0)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	require.Contains(t, decodeJSON[checkJSON](t, cluster.Run("peer1", "fsck", "--read-data", "--json"), 1).Problems, problemJSON{Kind: "corrupt_fragment"})

	require.NoError(t, cluster.Connect("peer3").Drain(t.Context()))
	cluster.Stop("peer3")
	waitForStatus(t, peer, func(status *client.Status) bool {
		return isArchived(status) && status.Archive.FragmentBytes >= 2*int64(len(content))
	})

	require.NoError(t, peer.Remove(t.Context(), "/texture"))
	waitForStatus(t, peer, func(status *client.Status) bool { return status.Archive.FragmentBytes < 100<<10 })
}

func TestSmallClusterSaysThatItCannotArchive(t *testing.T) {
	t.Parallel()
	cluster := startArchivingCluster(t, 3, 0)
	_, err := cluster.Connect("peer1").Put(t.Context(), "/scene", bytes.NewReader(newContent(1, 1<<20)), client.PutOptions{})
	require.NoError(t, err)
	require.Contains(t, cluster.Run("peer2", "status").Stdout, "the cluster is too small, and needs peers on 6 machines; 1.0 MiB unarchived")
}
