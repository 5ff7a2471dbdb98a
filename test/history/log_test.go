package history

import (
	"fmt"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/internal/testcluster"
)

// readLog returns the content of each version of path, with a mark if the path was unused after it.
func readLog(t *testing.T, peer *client.Client, path string) (contents []string) {
	for entry, err := range peer.Log(t.Context(), path) {
		require.NoError(t, err)
		file, err := peer.OpenVersion(t.Context(), entry.VersionID)
		require.NoError(t, err)
		content, err := io.ReadAll(file)
		require.NoError(t, err)
		if entry.RemovalIndex > entry.CommitIndex {
			content = append(content, " (removed)"...)
		}
		contents = append(contents, string(content))
	}
	return contents
}

func TestLogFollowsPath(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	peer, reader := cluster.Connect("peer1"), cluster.Connect("peer2")
	rename := func(oldPath, newPath string) { require.NoError(t, peer.Rename(t.Context(), oldPath, newPath)) }

	saveFile(t, peer, "/shot/x.blend", "created")
	saveFile(t, peer, "/shot/x.blend", "in place")
	saveFile(t, peer, "/shot/x.tmp", "unfinished")
	saveFile(t, peer, "/shot/x.tmp", "renamed over")
	rename("/shot/x.tmp", "/shot/x.blend")
	saveFile(t, peer, "/shot/x.blend@", "as Blender saves")
	rename("/shot/x.blend", "/shot/x.blend1")
	rename("/shot/x.blend@", "/shot/x.blend")
	saveFile(t, peer, "/shot/x.blend1", "edited under another name")
	require.NoError(t, peer.RemoveAll(t.Context(), "/shot", nil))
	expected := []string{"as Blender saves (removed)", "renamed over (removed)", "in place", "created"}
	require.Equal(t, expected, readLog(t, reader, "/shot/x.blend"))

	saveFile(t, peer, "/shot/x.blend", "in a new directory")
	saveFile(t, peer, "/staging/x.blend", "in a swapped directory")
	saveFile(t, peer, "/shot/x.blend", "before the swap")
	rename("/shot", "/old")
	rename("/staging", "/shot")
	require.Equal(t, append([]string{"in a swapped directory", "before the swap", "in a new directory"}, expected...), readLog(t, reader, "/shot/x.blend"))
	require.Equal(t, []string{"before the swap", "in a new directory"}, readLog(t, reader, "/old/x.blend"))
	require.Equal(t, []string{"before the swap", "in a new directory"}, readLog(t, reader, "/shot/../old/x.blend"))

	entries := runJSON[[]map[string]any](t, cluster, "log", "/shot/x.blend", "-n", "2")
	require.Len(t, entries, 2)
	require.Greater(t, entries[0]["commit_index"], entries[1]["commit_index"])
	for _, field := range []string{"version_id", "time", "author", "size"} {
		require.NotEmpty(t, entries[0][field])
	}
	requireFailure(t, cluster.Run("peer1", "log", "/shot/missing"), 5, "now or in retained history")
}

func TestLogSpansHistoryPages(t *testing.T) {
	t.Parallel()
	peer := testcluster.Start(t, testcluster.Options{}).Connect("peer1")
	saveFile(t, peer, "/shot/deleted", "first")
	require.NoError(t, peer.Remove(t.Context(), "/shot/deleted"))
	var expected []string
	for index := range 270 {
		saveFile(t, peer, "/shot/scene", fmt.Sprint(index))
		require.NoError(t, peer.Mkdir(t.Context(), fmt.Sprint("/shot/", index), 0o755))
		expected = append([]string{fmt.Sprint(index)}, expected...)
	}
	require.Equal(t, expected, readLog(t, peer, "/shot/scene"))
	require.Equal(t, []string{"first (removed)"}, readLog(t, peer, "/shot/deleted"))
}
