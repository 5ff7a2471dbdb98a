package history

import (
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/internal/testcluster"
)

type eventJSON struct {
	CommitIndex                         client.CommitIndex `json:"commit_index"`
	Author, Kind, Path, Message, Cursor string
	OldPath                             string `json:"old_path"`
	IsLastInCommit                      bool   `json:"is_last_in_commit"`
}

func runChanges(t *testing.T, cluster *testcluster.Cluster, arguments ...string) (events []eventJSON, lines []string) {
	result := cluster.Run("peer2", append([]string{"changes", "--json"}, arguments...)...)
	require.Zero(t, result.ExitCode, result.Stderr)
	for line := range strings.Lines(result.Stdout) {
		var event eventJSON
		require.NoError(t, json.Unmarshal([]byte(line), &event))
		events, lines = append(events, event), append(lines, strings.Join(strings.Fields(event.Kind+" "+event.OldPath+" "+event.Path+" "+event.Message), " "))
	}
	return events, lines
}

func publishFiles(t *testing.T, peer *client.Client, path, message string, files map[string]string) client.CommitIndex {
	result, err := peer.Publish(t.Context(), writeFiles(t, t.TempDir(), files), path, client.PublishOptions{Base: "now", Message: message})
	require.NoError(t, err)
	return result.CommitIndex
}

func TestChangesAndLogShowPublishesWithTheirMessages(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	peer := cluster.Connect("peer1")
	first := publishFiles(t, peer, "/shot", "layout", map[string]string{"cache/a": "1", "cache/b": "1"})
	result := cluster.Run("peer1", "publish", writeFiles(t, t.TempDir(), map[string]string{"cache/a": "2", "cache/b": "2"}), "/shot", "--base", "now", "-m", "new camera")
	require.Zero(t, result.ExitCode, result.Stderr)
	saveFile(t, peer, "/elsewhere", "other")
	require.NoError(t, errors.Join(peer.Rename(t.Context(), "/shot/cache/a", "/shot/a"), peer.Remove(t.Context(), "/shot/cache/b")))

	events, lines := runChanges(t, cluster, "/shot", "--since", formatIndex(first))
	require.Equal(t, []string{"changed /shot/cache/a new camera", "changed /shot/cache/b new camera", "renamed /shot/cache/a /shot/a", "removed /shot/cache/b"}, lines)
	require.Equal(t, []bool{false, true}, []bool{events[0].IsLastInCommit, events[1].IsLastInCommit})
	for position, event := range events {
		require.NotEmpty(t, event.Author)
		rest, _ := runChanges(t, cluster, "/shot", "--since", event.Cursor)
		require.ElementsMatch(t, events[position+1:], rest)
	}
	_, lines = runChanges(t, cluster, "/shot/cache/b", "--since", "1h", "--until", formatIndex(first), "--checkpoints")
	require.Equal(t, []string{"checkpoint", "added /shot/cache/b layout"}, lines)
	require.Contains(t, cluster.Run("peer2", "changes", "/shot", "--since", formatIndex(first)).Stdout, "message: new camera")

	var logged []string
	for _, entry := range runJSON[[]map[string]any](t, cluster, "log", "/shot") {
		logged = append(logged, fmt.Sprint(entry["change_count"], " ", entry["message"]))
	}
	require.Equal(t, []string{"1 <nil>", "1 <nil>", "2 new camera", "4 layout"}, logged)

	requireFailure(t, cluster.Run("peer2", "changes", "/missing", "--since", "@1"), 5, "no such file")
	requireFailure(t, cluster.Run("peer2", "changes", "/shot", "--since", "@999999"), 5, "in the future")
	requireFailure(t, cluster.Run("peer2", "changes", "/shot", "--since", "@1:?"), 1, "whole cursor")
	requireFailure(t, cluster.Run("peer2", "publish", t.TempDir(), "/shot", "-m", strings.Repeat("m", 4097)), 1, "the limit is 4096")
}

func TestFollowerMissesNothingThroughAFailoverAndARestartOfItsPeer(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	writer := cluster.Connect("peer1")
	next, stop := iter.Pull2(cluster.Connect("peer2").Changes(t.Context(), "/shot", "now", client.ChangesOptions{Follow: true, Checkpoints: true}))
	defer stop()
	start, err, _ := next()
	require.NoError(t, err)
	require.Equal(t, client.ChangeCheckpoint, start.Kind)
	requireChange := func(expectedPath string) {
		event := start
		for event.Kind == client.ChangeCheckpoint {
			event, err, _ = next()
			require.NoError(t, err)
		}
		require.Equal(t, expectedPath, event.Path)
	}
	require.NoError(t, writer.MkdirAll(t.Context(), "/shot", 0o755))
	requireChange("/shot")

	// This commit has more changes than one answer of the peer, so the restart comes within it.
	files := map[string]string{}
	for number := range 1500 {
		files[fmt.Sprintf("%04d", number)] = ""
	}
	publishFiles(t, writer, "/shot", strings.Repeat("m", 4096), files)
	for number := range len(files) {
		if requireChange(fmt.Sprintf("/shot/%04d", number)); number == 0 {
			cluster.Kill("peer2")
			cluster.Restart("peer2")
		}
	}
	cluster.Kill(cluster.WaitUntilInSync().Leader)
	saveFile(t, writer, "/shot/after", "failover")
	requireChange("/shot/after")
}

func TestRevertKeepsLaterWorkAndRefusesToReplaceIt(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	peer := cluster.Connect("peer1")
	publishFiles(t, peer, "/shot", "", map[string]string{"rig": "good", "notes": "first"})
	bad := formatIndex(publishFiles(t, peer, "/shot", "", map[string]string{"rig": "bad", "cache/new": "bad"}))
	saveFile(t, peer, "/shot/notes", "later")
	saveFile(t, peer, "/shot/colleague", "later")
	for _, obstacle := range []string{"/shot/rig", "/shot/cache/added"} {
		later := saveFile(t, peer, obstacle, "later")
		requireFailure(t, cluster.Run("peer2", "revert", bad), 3, "changes PATH --since "+bad)
		require.Equal(t, "bad", readFile(t, peer, "/shot/cache/new", "now"))
		_, err := peer.Revert(t.Context(), later.CommitIndex)
		require.NoError(t, err)
	}
	require.NoError(t, peer.Rename(t.Context(), "/shot", "/moved"))
	moved, err := peer.Stat(t.Context(), "/moved")
	require.NoError(t, err)

	require.EqualValues(t, 3, runJSON[map[string]any](t, cluster, "revert", bad)["change_count"])
	_, lines := runChanges(t, cluster, "/", "--since", formatIndex(moved.CommitIndex))
	require.Equal(t, []string{"removed /moved/cache Revert " + bad, "removed /moved/cache/new Revert " + bad, "changed /moved/rig Revert " + bad}, lines)
	requireFailure(t, cluster.Run("peer2", "revert", bad), 3, "nothing was reverted")

	_, err = peer.Revert(t.Context(), moved.CommitIndex)
	require.NoError(t, err)
	for path, expected := range map[string]string{"/shot/rig": "good", "/shot/notes": "later", "/shot/colleague": "later"} {
		require.Equal(t, expected, readFile(t, peer, path, "now"))
	}
	requireFailure(t, cluster.Run("peer2", "revert", "@1"), 5, "changed no file")
	requireFailure(t, cluster.Run("peer2", "revert", "yesterday"), 2, "not a commit index")
}
