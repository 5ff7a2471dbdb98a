package history

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/internal/testcluster"
)

// transferOutcome has sorted paths.
type transferOutcome struct {
	written, deleted, skipped []string
	result                    client.TransferResult
}

// runAfterDryRun requires that a dry run changes nothing of what describe returns, and predicts the transfer.
func runAfterDryRun(t *testing.T, options client.TransferOptions, describe func() map[string]string,
	transfer func(client.TransferOptions) (client.TransferResult, error),
) transferOutcome {
	t.Helper()
	run := func(isDryRun bool) (outcome transferOutcome) {
		options.Delete, options.DryRun = true, isDryRun
		options.OnWrite = func(path string) { outcome.written = append(outcome.written, path) }
		options.OnDelete = func(path string) { outcome.deleted = append(outcome.deleted, path) }
		options.OnSkip = func(path string, _ error) { outcome.skipped = append(outcome.skipped, path) }
		var err error
		if outcome.result, err = transfer(options); len(outcome.skipped) == 0 {
			require.NoError(t, err)
		} else {
			require.ErrorIs(t, err, client.ErrIncomplete)
		}
		for _, paths := range [][]string{outcome.written, outcome.deleted, outcome.skipped} {
			slices.Sort(paths)
		}
		outcome.result.CommitIndex = 0
		return outcome
	}
	before := describe()
	planned := run(true)
	require.Equal(t, before, describe())
	require.Equal(t, planned, run(false))
	return planned
}

func mirrorIntoTree(t *testing.T, peer *client.Client, local, path string, options client.TransferOptions) transferOutcome {
	t.Helper()
	return runAfterDryRun(t, options, func() map[string]string { return describeExport(t, peer, "/", "") },
		func(options client.TransferOptions) (client.TransferResult, error) {
			return peer.Import(t.Context(), local, path, options)
		})
}

func removeLocal(t *testing.T, directory string, names ...string) {
	for _, name := range names {
		require.NoError(t, os.RemoveAll(filepath.Join(directory, name)))
	}
}

func TestImportDeletesOnlyWhatItsSourceHasSeen(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	peer, colleague, overwrite := cluster.Connect("peer1"), cluster.Connect("peer2"), client.TransferOptions{Overwrite: true}
	files := map[string]string{"kept": "1", "large": generateBytes(100_000), "gone": "1", "edited": "1", "shot/deep/a": "1", "shot/b": "1",
		"shared/a": "1", "shared/edited": "1", "emptied/a": "1", "moved/a": "1"}
	for _, origin := range []string{"imported", "exported"} {
		path, local := "/"+origin, writeFiles(t, t.TempDir(), files)
		require.NoError(t, os.Link(local+"/shot/b", local+"/shot/deep/link"))
		require.Len(t, mirrorIntoTree(t, peer, local, path, overwrite).written, len(files)+1)
		if origin == "exported" {
			local = t.TempDir()
			_, err := peer.Export(t.Context(), path, local, client.TransferOptions{})
			require.NoError(t, err)
		}
		for _, name := range []string{"edited", "added", "shared/edited", "shared/added", "new/a"} {
			saveFile(t, colleague, path+"/"+name, "2")
		}
		require.NoError(t, colleague.Mkdir(t.Context(), path+"/shared/empty", 0o755))
		removeLocal(t, local, "gone", "edited", "shot", "shared", "emptied/a")
		require.NoError(t, os.Rename(local+"/moved", local+"/renamed"))
		writeFiles(t, local, map[string]string{"large": generateBytes(100_000)})

		outcome := mirrorIntoTree(t, peer, local, path, overwrite)
		require.Equal(t, []string{"large", "renamed/a"}, outcome.written)
		require.Equal(t, strings.Fields("emptied/a gone moved/ moved/a shared/a shot/ shot/b shot/deep/ shot/deep/a shot/deep/link"), outcome.deleted, origin)
		require.Equal(t, strings.Fields("added edited new/ shared/added shared/edited shared/empty/"), outcome.skipped, origin)
		require.Equal(t, "2", readFile(t, colleague, path+"/shared/edited", ""))

		base := formatIndex(saveFile(t, colleague, "/marker", origin).CommitIndex)
		saveFile(t, colleague, path+"/new/later", "3")
		writeFiles(t, local, map[string]string{"gone": "returned"})
		require.Equal(t, []string{"gone"}, mirrorIntoTree(t, peer, local, path, overwrite).written)
		require.Equal(t, []string{"new/later"}, mirrorIntoTree(t, peer, local, path, client.TransferOptions{Overwrite: true, Base: base}).skipped)
		require.Empty(t, mirrorIntoTree(t, peer, local, path, client.TransferOptions{Base: "now"}).skipped)
		require.Equal(t, removeDirectoryTimes(describeTree(t, local)), removeDirectoryTimes(describeExport(t, peer, path, "")))
	}

	// A mount point without its file system is another directory.
	require.Empty(t, mirrorIntoTree(t, peer, t.TempDir(), "/imported", overwrite).deleted)
}

func TestImportDeletesInADirectoryOfSeveralBatches(t *testing.T) {
	t.Parallel()
	peer, files := testcluster.Start(t, testcluster.Options{}).Connect("peer1"), map[string]string{}
	for index := range 4200 {
		files[fmt.Sprintf("frames/%04d", index)] = ""
	}
	local := writeFiles(t, t.TempDir(), files)
	require.NoError(t, os.Link(local+"/frames/0001", local+"/last"))
	mirrorIntoTree(t, peer, local, "/shot", client.TransferOptions{})
	removeLocal(t, local, "frames/0000", "frames/4199")
	require.Equal(t, []string{"frames/0000", "frames/4199"}, mirrorIntoTree(t, peer, local, "/shot", client.TransferOptions{}).deleted)
	removeLocal(t, local, "frames")
	require.EqualValues(t, 4198, mirrorIntoTree(t, peer, local, "/shot", client.TransferOptions{}).result.DeletedCount)
}

func TestImportDeletesNothingIfItsSourceIsUnreadable(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	local := writeFiles(t, t.TempDir(), map[string]string{"gone": "1", "damaged/a": "1"})
	runJSON[any](t, cluster, "import", local, "/shot")
	removeLocal(t, local, "gone")
	writeFiles(t, local, map[string]string{"damaged/.pumalo-fetched": "unreadable also for root"})
	requireFailure(t, cluster.Run("peer2", "import", local, "/shot", "--delete"), 1, "nothing was deleted")

	removeLocal(t, local, "damaged/.pumalo-fetched")
	require.Equal(t, "would delete gone\nimport: 0 written (0 B), 1 unchanged, 1 deleted; a dry run, which has changed nothing\n",
		cluster.Run("peer2", "import", local, "/shot", "--delete", "--dry-run").Stdout)
	require.Equal(t, []any{"gone"}, runJSON[map[string]any](t, cluster, "import", local, "/shot", "--delete", "--dry-run")["deleted_paths"])
	require.EqualValues(t, 1, runJSON[map[string]any](t, cluster, "import", local, "/shot", "--delete")["deleted_count"])
}

func TestExportDeletesWhatTheTreeLacks(t *testing.T) {
	t.Parallel()
	peer, parent := testcluster.Start(t, testcluster.Options{}).Connect("peer1"), t.TempDir()
	source := writeFiles(t, t.TempDir(), map[string]string{"kept": "1", "edited": "1", "gone": "1", "shot/deep/a": "1", "shot/b": "1"})
	require.NoError(t, os.Link(source+"/edited", source+"/link"))
	_, err := peer.Import(t.Context(), source, "/show", client.TransferOptions{})
	require.NoError(t, err)
	local, outside := parent+"/new/mirror", writeFiles(t, t.TempDir(), map[string]string{"file": "1"})
	mirror := func(options client.TransferOptions) transferOutcome {
		return runAfterDryRun(t, options, func() map[string]string { return describeTree(t, parent) },
			func(options client.TransferOptions) (client.TransferResult, error) {
				return peer.Export(t.Context(), "/show", local, options)
			})
	}
	require.Len(t, mirror(client.TransferOptions{}).written, 6)
	saveFile(t, peer, "/show/edited", "2")
	require.NoError(t, peer.RemoveAll(t.Context(), "/show/shot", nil))
	require.NoError(t, peer.Remove(t.Context(), "/show/gone"))
	require.NoError(t, os.Symlink(outside, local+"/shot/symlink"))
	require.NoError(t, os.Chmod(local+"/shot/deep", 0o555))

	outcome := mirror(client.TransferOptions{})
	require.Equal(t, strings.Fields("gone shot/ shot/b shot/deep/ shot/deep/a shot/symlink"), outcome.deleted)
	require.Equal(t, []string{"edited", "link"}, outcome.skipped)
	require.FileExists(t, outside+"/file")
	require.Equal(t, []string{"edited", "link"}, mirror(client.TransferOptions{Overwrite: true}).written)
	require.Equal(t, removeDirectoryTimes(describeExport(t, peer, "/show", "")), removeDirectoryTimes(describeTree(t, local)))
}
