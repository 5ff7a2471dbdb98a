package operations

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/mount"
	"github.com/pumalo/pumalo/internal/testcluster"
	"github.com/pumalo/pumalo/internal/testenv"
)

// manifestNode has the fields of cluster.json that scripts rely on.
type manifestNode struct {
	Name, Role, Address, Socket, Mount, Config string
	PID                                        int
	DataDirectory                              string `json:"data_dir"`
	MetricsAddress                             string `json:"metrics_address"`
}

func readManifest(t *testing.T, directory string) map[string]manifestNode {
	t.Helper()
	text, err := os.ReadFile(filepath.Join(directory, "cluster.json"))
	require.NoError(t, err)
	nodes := map[string]manifestNode{}
	for _, described := range decodeJSON[struct{ Nodes []manifestNode }](t, string(text)).Nodes {
		nodes[described.Name] = described
	}
	return nodes
}

func TestLocalClusterLifecycle(t *testing.T) {
	t.Parallel()
	if err := mount.CheckAvailable(); err != nil {
		testenv.SkipMissing(t, "the test needs a mount: %v", err)
	}
	program := testcluster.InstallProgram(t)
	directory := filepath.Join(t.TempDir(), "a path, with spaces", strings.Repeat("long", 30))
	t.Cleanup(func() {
		program.MustRun(t, "cluster", "down", "--dir", directory)
		testcluster.CheckClusterLogs(t, directory)
	})
	program.MustRun(t, "cluster", "up", "--dir", directory, "--ring", "3", "--peers", "3", "--mounts", "1")
	nodes := readManifest(t, directory)
	require.Len(t, nodes, 6)
	peer := nodes["peer1"]
	require.Empty(t, nodes["peer2"].Mount)
	info, err := os.Stat(peer.DataDirectory)
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o700), info.Mode().Perm())
	require.Empty(t, getStatus(t, connectToSocket(t, peer.Socket)).Problems)
	require.NoError(t, os.WriteFile(filepath.Join(peer.Mount, "note"), []byte("saved"), 0o644))

	requireFailure(t, program.Run(t, "peer", "run", "--config", peer.Config), 1, "is in use by process")
	requireFailure(t, program.Run(t, "cluster", "up", "--dir", directory, "--peers", "9"), 2, "was created with 3")
	requireFailure(t, program.Run(t, "cluster", "start", "--dir", directory, "peer9"), 5, "peer1 to peer3")
	program.MustRun(t, "cluster", "up", "--dir", directory)
	require.Equal(t, nodes, readManifest(t, directory))

	require.NoError(t, syscall.Kill(peer.PID, syscall.SIGKILL))
	program.MustRun(t, "cluster", "start", "--dir", directory, "peer1")
	restarted := readManifest(t, directory)["peer1"]
	require.NotEqual(t, peer.PID, restarted.PID)
	peer.PID = restarted.PID
	require.Equal(t, peer, restarted)
	require.Equal(t, "saved", program.MustRun(t, "get", filepath.Join(peer.Mount, "note")))

	require.NoError(t, syscall.Kill(peer.PID, syscall.SIGKILL))
	require.NoError(t, syscall.Kill(nodes["ring2"].PID, syscall.SIGSTOP))
	program.MustRun(t, "cluster", "down", "--dir", directory)
	for _, stopped := range readManifest(t, directory) {
		require.Zero(t, stopped.PID, stopped.Name)
	}
	entries, err := os.ReadDir(peer.Mount)
	require.NoError(t, err)
	require.Empty(t, entries)

	movedDirectory := filepath.Join(filepath.Dir(directory), "moved")
	require.NoError(t, os.Rename(directory, movedDirectory))
	directory = movedDirectory
	program.MustRun(t, "cluster", "up", "--dir", directory, "--retention", "5m")
	nodes = readManifest(t, directory)
	require.Equal(t, "saved", program.MustRun(t, "get", filepath.Join(nodes["peer1"].Mount, "note")))
	require.Equal(t, "5m0s\n", program.MustRun(t, "ring", "retention", "--config", nodes["ring3"].Config))
}

func TestClusterUpRefusesBadInputAndChangesNothing(t *testing.T) {
	t.Parallel()
	program, directory := testcluster.InstallProgram(t), t.TempDir()
	foreignPath := filepath.Join(directory, "peer2", "notes")
	require.NoError(t, os.MkdirAll(foreignPath, 0o755))
	requireFailure(t, program.Run(t, "cluster", "up"), 2, "--dir is required")
	requireFailure(t, program.Run(t, "cluster", "up", "--dir", directory, "--peers", "2"), 2, "peer count is 2")
	requireFailure(t, program.Run(t, "cluster", "up", "--dir", directory, "--mounts", "9"), 2, "mount count is 9")
	requireFailure(t, program.Run(t, "cluster", "up", "--dir", directory, "--mounts", "0"), 1, "is not part of a cluster")
	requireFailure(t, program.Run(t, "cluster", "down", "--dir", directory), 5, "holds no local cluster")
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Len(t, entries, 1)
	require.DirExists(t, foreignPath)
}
