package history

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/testcluster"
)

// applyRandomChange tries one operation on two names at up to three levels, so that files and directories often
// replace each other.
func applyRandomChange(t *testing.T, peer *client.Client, random *rand.Rand) {
	drawPath := func() string {
		path := "/shot"
		for range 1 + random.IntN(3) {
			path += fmt.Sprint("/", random.IntN(2))
		}
		return path
	}
	var err error
	switch path := drawPath(); random.IntN(7) {
	case 0:
		err = peer.RemoveAll(t.Context(), path, nil)
	case 1:
		err = peer.MkdirAll(t.Context(), path, os.FileMode(0o750+random.IntN(2)))
	case 2, 3:
		err = peer.Rename(t.Context(), path, drawPath())
	default:
		options := client.PutOptions{Mode: os.FileMode(0o640 + random.IntN(2))}
		if current, err := peer.Stat(t.Context(), path); err == nil {
			options.Replaces = current.VersionID
		}
		_, err = peer.Put(t.Context(), path, strings.NewReader(strings.Repeat(fmt.Sprint(random.IntN(3)), 20_000)), options)
	}
	require.Contains(t, []errkind.Kind{errkind.None, errkind.NotFound, errkind.Exists, errkind.NotDirectory, errkind.IsDirectory, errkind.NotEmpty, errkind.Invalid}, errkind.Of(err), err)
}

// checkDiff compares the paths that diff reports with those whose descriptions differ in more than times.
func checkDiff(t *testing.T, peer *client.Client, from string, before, after map[string]string) {
	expected, reported := map[string]bool{}, map[string]bool{}
	for _, descriptions := range []map[string]string{before, after} {
		for path := range descriptions {
			if strings.Split(before[path], ", modified")[0] != strings.Split(after[path], ", modified")[0] {
				expected[path] = true
			}
		}
	}
	for change, err := range peer.Diff(t.Context(), "/shot", from, "") {
		require.NoError(t, err)
		reported["/"+change.Path] = true
	}
	require.Equal(t, expected, reported)
}

func TestRestoreAndDiffMatchExports(t *testing.T) {
	t.Parallel()
	peer, random := testcluster.Start(t, testcluster.Options{}).Connect("peer1"), rand.New(rand.NewPCG(1, 2))
	require.NoError(t, peer.Mkdir(t.Context(), "/shot", 0o755))
	var whens []string
	var states []map[string]string
	for range 30 {
		for range 8 {
			applyRandomChange(t, peer, random)
		}
		current := removeDirectoryTimes(describeExport(t, peer, "/shot", ""))
		whens, states = append(whens, formatIndex(saveFile(t, peer, "/marker", "").CommitIndex)), append(states, current)
		source := random.IntN(len(states))
		checkDiff(t, peer, whens[source], states[source], current)
		_, err := peer.Restore(t.Context(), "/shot", whens[source], client.RestoreOptions{})
		require.NoError(t, err)
		require.Equal(t, states[source], removeDirectoryTimes(describeExport(t, peer, "/shot", "")))
	}
}

func TestRestoreFile(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	peer, content := cluster.Connect("peer1"), generateBytes(1<<20)
	beforeCreation := formatIndex(saveFile(t, peer, "/marker", "").CommitIndex)
	first := saveFile(t, peer, "/show/shot/scene", content)
	when := formatIndex(first.CommitIndex)
	saveFile(t, peer, "/show/shot/scene", "second")
	require.NoError(t, peer.Rename(t.Context(), "/show/shot", "/show/renamed"))

	require.Equal(t, 1, runJSON[map[string]int](t, cluster, "restore", "/show/renamed/scene", "--at", when)["written_count"])
	restored, err := peer.Stat(t.Context(), "/show/renamed/scene")
	require.NoError(t, err)
	require.Equal(t, first.Identity, restored.Identity)
	require.EqualValues(t, 3, restored.Sequence)
	_, oldBlocks, err := peer.Locate(t.Context(), "/show/shot/scene", client.At(when))
	require.NoError(t, err)
	_, newBlocks, err := peer.Locate(t.Context(), "/show/renamed/scene")
	require.NoError(t, err)
	require.Equal(t, oldBlocks[1].Hash, newBlocks[1].Hash)
	require.Zero(t, runJSON[map[string]int](t, cluster, "restore", "/show/renamed/scene", "--at", when)["commit_index"])

	requireFailure(t, cluster.Run("peer1", "restore", "/show", "--at", beforeCreation), 5, "did not exist")
	require.NoError(t, peer.RemoveAll(t.Context(), "/show", nil))
	runJSON[any](t, cluster, "restore", "/show/shot/scene", "--at", when)
	require.Equal(t, content, readFile(t, peer, "/show/shot/scene", ""))

	saveFile(t, peer, "/show/shot/scene", "third")
	saveFile(t, peer, "/show/added/notes", "added")
	runJSON[any](t, cluster, "restore", "/", "--at", when, "--keep-added")
	require.Equal(t, "added      /show/added/\nadded      /show/added/notes\n", cluster.Run("peer1", "diff", "/", "--from", when).Stdout)
}

func TestTreeOfManyTransactions(t *testing.T) {
	t.Parallel()
	peer, files := testcluster.Start(t, testcluster.Options{}).Connect("peer1"), map[string]string{}
	for index := range 26_000 {
		files[fmt.Sprintf("%d/%d/%05d", index/9000, index/3000, index)] = fmt.Sprint(index)
	}
	source := writeFiles(t, t.TempDir(), files)
	require.NoError(t, os.Link(source+"/0/0/00000", source+"/link"))
	expected := describeTree(t, source)

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	interrupted, err := peer.Import(ctx, source, "/tree", client.TransferOptions{OnProgress: func(fileCount, _ int64) {
		if fileCount > 0 {
			cancel()
		}
	}})
	require.ErrorIs(t, err, context.Canceled)
	imported, err := peer.Import(t.Context(), source, "/tree", client.TransferOptions{})
	require.NoError(t, err)
	require.Equal(t, interrupted.WrittenCount, imported.UnchangedCount)
	require.EqualValues(t, len(files)+1, imported.WrittenCount+imported.UnchangedCount)

	destination := t.TempDir() + "/export"
	ctx, cancel = context.WithCancel(t.Context())
	defer cancel()
	_, err = peer.Export(ctx, "/tree", destination, client.TransferOptions{OnProgress: func(int64, int64) { cancel() }})
	require.ErrorIs(t, err, context.Canceled)
	exported, err := peer.Export(t.Context(), "/tree", destination, client.TransferOptions{})
	require.NoError(t, err)
	require.Positive(t, exported.UnchangedCount)
	require.Equal(t, expected, describeTree(t, destination))

	require.NoError(t, peer.RemoveAll(t.Context(), "/tree", nil))
	replaced := saveFile(t, peer, "/tree/0", "a file in the place of a directory")
	for _, when := range []string{formatIndex(imported.CommitIndex), formatIndex(replaced.CommitIndex)} {
		transactionCount := 0
		_, err = peer.Restore(t.Context(), "/tree", when, client.RestoreOptions{OnProgress: func(int64) { transactionCount++ }})
		require.NoError(t, err)
		require.Equal(t, 2, transactionCount)
		for change, err := range peer.Diff(t.Context(), "/tree", when, "") {
			t.Fatalf("diff after the restore from %s: %v, %v", when, change, err)
		}
	}
}
