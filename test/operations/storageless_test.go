package operations

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/health"
	"github.com/pumalo/pumalo/internal/node"
	"github.com/pumalo/pumalo/internal/sliceutil"
	"github.com/pumalo/pumalo/internal/testcluster"
)

func listStoragelessNames(report *health.Report) []string {
	return sliceutil.Map(report.PeersWithoutStorage, func(peer health.PeerWithoutStorage) string { return peer.Name })
}

func TestPeersWithoutStorageSaveAndVanish(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Peers: 3})
	names := getNames(cluster.AddStoragelessPeers(3, 0))
	file := saveFile(t, cluster.Connect(names[0]), "/frame")
	for index, peer := range cluster.GetPeers() {
		storedBytes, err := cluster.Connect(peer.Name).GetStoredBytes(t.Context())
		require.NoError(t, err)
		if index < 3 {
			require.GreaterOrEqual(t, storedBytes, int64(len(file.content)), "the save has its three copies")
		} else {
			require.Zero(t, storedBytes)
		}
	}
	file.requireReadable(t, cluster.Connect(names[1]))
	testcluster.WaitUntil(t, func() error {
		if listed := listStoragelessNames(getStatus(t, cluster.Connect(names[2]))); len(listed) != len(names) {
			return fmt.Errorf("status lists %v, expected %v", listed, names)
		}
		return nil
	})
	require.Equal(t, len(names), strings.Count(cluster.Program.MustRun(t, "ring", "nodes", "--config", cluster.GetNode("ring1").ConfigPath), "no storage"))

	cluster.Kill(names[0])
	cluster.Pause(names[1])
	for _, name := range []string{"peer1", names[2]} {
		waitUntilHealthy(t, cluster.Connect(name), 3)
		require.Empty(t, getStatus(t, cluster.Connect(name)).AbsentPeers)
	}
	file.requireReadable(t, cluster.Connect(names[2]))
	for _, command := range []string{"gc", "fsck"} {
		result := cluster.Run("peer1", command)
		require.Zero(t, result.ExitCode, result.Stderr)
	}

	cluster.Stop("peer3")
	result := cluster.Run(names[2], "--timeout", "3s", "mkdir", "/refused")
	require.NotZero(t, result.ExitCode, "its own disk is no third copy")
}

func TestPeerGivesUpItsStorageOnlyAfterADrain(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	cluster.WaitForFormatLevel()
	file, described := saveFile(t, cluster.Connect("peer4"), "/scene"), cluster.GetNode("peer4")
	setStorage := func(hasStorage bool) {
		cluster.Stop("peer4")
		require.NoError(t, node.EditConfig(described.ConfigPath, func(config *node.Config) { config.Peer.Storage = &hasStorage }))
	}
	setStorage(false)
	require.ErrorContains(t, cluster.Start(t.Context(), described), "needs a drained peer")
	setStorage(true)
	cluster.Restart("peer4")
	require.Zero(t, cluster.Run("peer4", "peer", "drain").ExitCode)
	setStorage(false)
	cluster.Restart("peer4")
	file.requireReadable(t, cluster.Connect("peer4"))
	observer := cluster.Connect("peer1")
	testcluster.WaitUntil(t, func() error {
		if status := getStatus(t, observer); len(status.AbsentPeers) > 0 || len(status.PeersWithoutStorage) != 1 {
			return fmt.Errorf("absent peers %v, and peers without storage %v", status.AbsentPeers, status.PeersWithoutStorage)
		}
		return nil
	})
	waitUntilHealthy(t, observer, 3)

	setStorage(true)
	cluster.Restart("peer4")
	waitUntilHealthy(t, observer, 4)
}

func TestCloudImageJoinsWithoutANameOrAnAddress(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Ring: 1, Peers: 3})
	cluster.WaitForFormatLevel()
	token := strings.TrimSpace(cluster.Program.MustRun(t, "ring", "token", "--no-storage", "--config", cluster.GetNode("ring1").ConfigPath))
	directory := t.TempDir()
	join := func(machine string, arguments ...string) testcluster.Result {
		return cluster.Program.Run(t, append([]string{"join", token, "--mount=", "--config", filepath.Join(directory, machine+".toml"),
			"--dir", filepath.Join(directory, machine), "--socket", filepath.Join(directory, machine+".sock")}, arguments...)...)
	}
	first, second := join("first"), join("second")
	require.Zero(t, first.ExitCode+second.ExitCode, first.Stderr+second.Stderr)
	require.NotEqual(t, strings.Fields(first.Stdout)[1], strings.Fields(second.Stdout)[1], "their host names are equal")
	require.Equal(t, first.Stdout, join("first").Stdout, "the next boot keeps the name")
	requireFailure(t, join("third", "--no-storage=false"), 1, "only peers without storage")
	requireFailure(t, join("third", "--capacity", "1GiB"), 2, "this peer has none")
	requireFailure(t, join("third", "--expire-after", "1s"), 1, "peer.expire_after is 1s")

	configPath := filepath.Join(directory, "first.toml")
	text, err := os.ReadFile(configPath)
	require.NoError(t, err)
	require.Contains(t, string(text), "address = ':7410'")
	require.NoError(t, node.EditConfig(configPath, func(config *node.Config) { config.Address, config.Peer.Storage = "127.0.0.1:7410", nil }))
	requireFailure(t, cluster.Program.Run(t, "peer", "run", "--config", configPath), 1, "was enrolled without storage")

	// The cluster's allocator gives an unused port. The peer listens on the host from which a loopback connection comes.
	added, err := cluster.Cluster.AddStoragelessPeers(t.Context(), 1, 0, func(_ string, config *node.Config) {
		_, port, _ := strings.Cut(config.Address, ":")
		config.Address, config.ListenAddress = ":"+port, "127.0.0.1:"+port
	})
	require.NoError(t, err)
	require.NoError(t, cluster.Start(t.Context(), added...))
	testcluster.WaitUntil(t, func() error {
		status := getStatus(t, cluster.Connect(added[0].Name))
		if listed := status.PeersWithoutStorage; status.OwnAddressError != "" || len(listed) != 1 || listed[0].Address != "127.0.0.1"+added[0].Address {
			return fmt.Errorf("status lists %v, with the address error %q", listed, status.OwnAddressError)
		}
		return nil
	})
}
