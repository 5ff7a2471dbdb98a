package control_test

import (
	"errors"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/testcluster"
)

func TestPurgeReachesPeersWithoutStorage(t *testing.T) {
	// The disk cache would store nothing on a nearly full file system.
	cluster, sh := startCluster(t, testcluster.Options{Peers: 3, Mounts: 2, UsesTmpfs: true})
	added := cluster.AddStoragelessPeers(4, 0)
	running, paused, killed, isolated := added[0].Name, added[1].Name, added[2].Name, added[3].Name
	sh.MustRun(contentPrelude + `write_lines LEAKED 100000 >$A/leaked; write_lines KEPT 100000 >$A/kept`)
	info, err := cluster.Connect(running).Stat(t.Context(), "/leaked")
	require.NoError(t, err)
	versionPath := "/.pumalo/versions/" + info.VersionID.String()
	for _, peer := range added {
		require.Contains(t, cluster.Run(peer.Name, "get", versionPath, "-").Stdout, "LEAKED")
		testcluster.WaitUntil(t, func() error {
			if !slices.Equal(findMarker(t, cluster, "LEAKED", peer.Name), []string{"cache"}) {
				return errors.New("the marker is not in the disk cache alone")
			}
			return nil
		})
	}
	waitForOutput(t, sh, `pumalo status --peers | grep -c no-storage`, "4")
	cluster.Pause(paused)
	cluster.Kill(killed, isolated)
	result := cluster.Run(running, "purge", "--yes", "--accept-data-loss", "/leaked")
	require.Zero(t, result.ExitCode, result.Stderr)
	require.Empty(t, findMarker(t, cluster, "LEAKED", "peer1", "peer2", "peer3", running))

	cluster.Restart(killed)
	require.Empty(t, findMarker(t, cluster, "LEAKED", killed), "before it is ready")
	cluster.Resume(paused)
	for _, name := range []string{paused, killed, running} {
		require.NotContains(t, cluster.Run(name, "get", versionPath, "-").Stdout, "LEAKED", name)
		require.Contains(t, cluster.Run(name, "get", "/kept", "-").Stdout, "KEPT 100000", name)
	}
	for _, peer := range added {
		log, err := os.ReadFile(peer.LogPath)
		require.NoError(t, err)
		require.NotContains(t, string(log), "now the accountant", "the purge has recounted the usage")
	}

	cluster.Stop("ring1", "ring2", "ring3")
	cluster.Restart(isolated)
	require.Empty(t, findMarker(t, cluster, "LEAKED", isolated), "without the ring it cannot rule a purge out")
}
