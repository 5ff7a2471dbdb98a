package storage_test

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/internal/testcluster"
	"github.com/pumalo/pumalo/internal/testenv"
)

type checkJSON struct {
	FileCount int `json:"file_count"`
	Problems  []problemJSON
}

type problemJSON struct{ Kind, Path string }

// corruptCopies flips a byte of up to maxCount stored copies of the block that contains pattern.
func corruptCopies(t *testing.T, cluster *testcluster.Cluster, pattern []byte, maxCount int) {
	count := 0
	for _, peer := range cluster.GetPeers() {
		paths, err := filepath.Glob(peer.DataDirectory + "/*/*.segment")
		require.NoError(t, err)
		for _, path := range paths {
			data, err := os.ReadFile(path)
			require.NoError(t, err)
			if offset := bytes.Index(data, pattern); offset >= 0 && count < maxCount {
				file, err := os.OpenFile(path, os.O_WRONLY, 0)
				require.NoError(t, err)
				_, err = file.WriteAt([]byte{^data[offset]}, int64(offset))
				require.NoError(t, err)
				require.NoError(t, file.Close())
				count++
			}
		}
	}
	require.Positive(t, count)
}

func TestFsckFindsCorruptAndLostBlocks(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Configure: minimizeCache})
	peer := cluster.Connect("peer1")
	content := newContent(1, 1<<20)
	_, err := peer.Put(t.Context(), "/a\x1b[2Jb", bytes.NewReader(content), client.PutOptions{})
	require.NoError(t, err)
	require.Equal(t, checkJSON{1, []problemJSON{}}, decodeJSON[checkJSON](t, cluster.Run("peer2", "fsck", "--read-data", "--json"), 0))

	corruptCopies(t, cluster, content[:64], 1)
	report := decodeJSON[checkJSON](t, cluster.Run("peer2", "fsck", "--read-data", "--json"), 1)
	require.Contains(t, report.Problems, problemJSON{Kind: "corrupt_copy"})
	waitUntilCheckPasses(t, peer)

	corruptCopies(t, cluster, content[len(content)-64:], len(cluster.GetPeers()))
	result := cluster.Run("peer2", "fsck", "--read-data")
	require.Equal(t, 1, result.ExitCode)
	require.Contains(t, result.Stdout, `missing_block: $'/a\x1b[2Jb'`)
}

func TestGCCommandReportsItsCycle(t *testing.T) {
	t.Parallel()
	type collectionJSON struct {
		Coordinator string
		PeerCount   int `json:"peer_count"`
	}
	cluster := testcluster.Start(t, testcluster.Options{Peers: 4})
	expected := collectionJSON{"peer2", 4}
	require.Equal(t, expected, decodeJSON[collectionJSON](t, cluster.Run("peer2", "gc", "--json"), 0))
	require.Equal(t, expected, decodeJSON[collectionJSON](t, cluster.Run("peer3", "gc", "--last", "--json"), 0))

	t.Run("other users are refused", func(t *testing.T) {
		testenv.RequireRoot(t)
		for _, arguments := range [][]string{{"gc"}, {"gc", "--last"}, {"fsck"}} {
			command := exec.CommandContext(t.Context(), string(cluster.Program), append(arguments, "--socket", cluster.GetNode("peer1").Socket)...)
			command.Dir, command.SysProcAttr = "/", &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 12345, Gid: 12345}}
			output, err := command.CombinedOutput()
			require.Error(t, err)
			require.Contains(t, string(output), "uid 12345 may not administer")
		}
	})
}
