package history

import (
	"errors"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/internal/testcluster"
)

func TestTransfersKeepEveryKindOfFile(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	source := writeFiles(t, t.TempDir(), map[string]string{"empty": "", "a/inline": generateBytes(16 << 10), "a/b/block": generateBytes(16<<10 + 1),
		"chunk": generateBytes(1 << 20), "large": generateBytes(5<<20 + 3), "sparse": "start", "read-only/file": "x"})
	sparse, err := os.OpenFile(source+"/sparse", os.O_WRONLY, 0)
	require.NoError(t, err)
	_, err = sparse.WriteAt([]byte("middle"), 40<<20+5)
	require.NoError(t, errors.Join(err, sparse.Truncate(80<<20), sparse.Close(),
		os.Mkdir(source+"/empty-directory", 0o711), os.Symlink("../missing", source+"/a/dangling"), os.Symlink("a", source+"/to-directory"),
		os.Link(source+"/large", source+"/a/b/large-link"), os.Link(source+"/a/inline", source+"/z-link"), unix.Mkfifo(source+"/fifo", 0o600), os.Chmod(source+"/fifo", 0o666),
		os.Chtimes(source+"/chunk", time.Unix(5, 6), time.Unix(-1000, 7)), os.Chmod(source+"/empty", 0o400), os.Chmod(source+"/read-only", 0o555)))
	if err := errors.Join(unix.Setxattr(source+"/a", testXattrName, []byte("final"), 0), unix.Setxattr(source+"/large", testXattrName, []byte{0, 255}, 0)); err != nil {
		t.Logf("extended attributes are not tested: %v", err)
	}
	defer os.Chmod(source+"/read-only", 0o755) //nolint:errcheck // The removal of the directory reports it.

	for _, command := range []string{"import", "publish"} {
		path, destination := "/new/parents/"+command, t.TempDir()+"/new/export"
		require.Less(t, runJSON[map[string]int](t, cluster, command, source, path)["byte_count"], 10<<20, "holes and links are not sent")
		require.Zero(t, runJSON[map[string]int](t, cluster, command, source, path)["commit_index"], "a repetition saves nothing")
		require.Zero(t, cluster.Run("peer3", "export", path, destination).ExitCode)
		require.Equal(t, describeTree(t, source), describeTree(t, destination))
		require.Zero(t, runJSON[map[string]int](t, cluster, "export", path, destination)["written_count"])
		var status unix.Stat_t
		require.NoError(t, errors.Join(unix.Stat(destination+"/sparse", &status), os.Chmod(destination+"/read-only", 0o755)))
		require.Less(t, status.Blocks*512, int64(1<<20))
	}
}

func TestTransfersNeverOverwriteSilently(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	peer := cluster.Connect("peer1")
	saveFile(t, peer, "/shot/differs", "in the tree")
	local := writeFiles(t, t.TempDir(), map[string]string{"differs": "local", "new": "new"})

	requireFailure(t, cluster.Run("peer1", "import", local, "/shot"), 1, "left out differs: the destination exists")
	require.Equal(t, "in the tree", readFile(t, peer, "/shot/differs", ""))
	require.Equal(t, "new", readFile(t, peer, "/shot/new", ""))
	before := describeTree(t, local)
	requireFailure(t, cluster.Run("peer1", "export", "/shot", local), 1, "--overwrite")
	require.Equal(t, before, describeTree(t, local))

	requireFailure(t, cluster.Run("peer1", "import", local, "/shot", "--overwrite"), 1, "left out differs: stale update refused")
	runJSON[any](t, cluster, "import", local, "/shot", "--overwrite", "--base", "now")
	require.Equal(t, []string{"local", "in the tree"}, readLog(t, peer, "/shot/differs"))
	saveFile(t, peer, "/shot/differs", "newer")
	runJSON[any](t, cluster, "export", "/shot", local, "--overwrite")
	require.Equal(t, describeExport(t, peer, "/shot", "")["/differs"], describeTree(t, local)["/differs"])

	saveFile(t, peer, "/shot/directory/file", "x")
	elsewhere := t.TempDir()
	require.NoError(t, os.Symlink(elsewhere, local+"/directory"))
	writeFiles(t, local, map[string]string{"added": "x"})
	requireFailure(t, cluster.Run("peer1", "export", "/shot", local, "--overwrite"), 1, "left out directory")
	require.NoFileExists(t, elsewhere+"/file")
	requireFailure(t, cluster.Run("peer1", "publish", local, "/shot"), 1, "cannot replace a directory")
	requireFailure(t, cluster.Run("peer1", "stat", "/shot/added"), 5, "no such file")
	requireFailure(t, cluster.Run("peer1", "import", local, "/shot", "--overwrite"), 1, "cannot replace a directory")
	requireFailure(t, cluster.Run("peer1", "import", local, "/shot/new"), 1, "not a directory")
	requireFailure(t, cluster.Run("peer1", "import", local+"/missing", "/shot"), 5, "no such file")
}

func TestTransfersRefuseConcurrentChanges(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	peer, local := cluster.Connect("peer1"), writeFiles(t, t.TempDir(), map[string]string{"a": "local", "b": "local"})
	// runDuringSend makes a change after the destination was compared, and before the commit.
	runDuringSend := func(change func()) func(int64, int64) {
		change = sync.OnceFunc(change)
		return func(_, byteCount int64) {
			if byteCount > 0 {
				change()
			}
		}
	}

	base := saveFile(t, peer, "/published/b", "first")
	_, err := peer.Publish(t.Context(), local, "/published", client.PublishOptions{OnProgress: runDuringSend(func() { saveFile(t, peer, "/published/b", "concurrent") })})
	require.ErrorIs(t, err, client.ErrStale)
	requireFailure(t, cluster.Run("peer1", "publish", local, "/published", "--base", formatIndex(base.CommitIndex)), 3, "/published/b")
	require.Equal(t, "b\n", cluster.Run("peer1", "ls", "/published").Stdout)

	_, err = peer.Import(t.Context(), local, "/imported", client.TransferOptions{Overwrite: true, OnProgress: runDuringSend(func() { saveFile(t, peer, "/imported/b", "concurrent") })})
	require.ErrorIs(t, err, client.ErrIncomplete)
	require.Equal(t, "local", readFile(t, peer, "/imported/a", ""))
	require.Equal(t, "concurrent", readFile(t, peer, "/imported/b", ""))

	local = writeFiles(t, t.TempDir(), map[string]string{"large": generateBytes(12 << 20)})
	_, err = peer.Import(t.Context(), local, "/torn", client.TransferOptions{OnProgress: runDuringSend(func() { assert.NoError(t, os.Truncate(local+"/large", 13<<20)) })})
	require.ErrorContains(t, err, "changed while it was read")
	requireFailure(t, cluster.Run("peer1", "stat", "/torn/large"), 5, "no such file")
}

func TestNamesAreBytes(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	files := map[string]string{"\xff": "1", "\xfe": "2", "a\nb": "3", "\x1b[31m": "4", "\ufffd": "5"}
	source, start := writeFiles(t, t.TempDir(), files), formatIndex(saveFile(t, cluster.Connect("peer1"), "/marker", "").CommitIndex)
	runJSON[any](t, cluster, "import", source, "/names")
	require.Equal(t, describeTree(t, source), describeExport(t, cluster.Connect("peer3"), "/names", ""))

	loggedPaths := map[any]bool{}
	for name := range files {
		loggedPaths[runJSON[[]map[string]any](t, cluster, "log", "/names/"+name)[0]["path"]] = true
		files[name] = "different"
	}
	require.Len(t, loggedPaths, len(files))
	for _, change := range runJSON[[]map[string]any](t, cluster, "diff", "/names", "--from", start) {
		delete(loggedPaths, change["path"])
	}
	require.Empty(t, loggedPaths)

	diff := cluster.Run("peer1", "diff", "/names", "--from", start).Stdout
	require.Regexp(t, `^(added [ -~\x{fffd}]+\n){6}$`, diff)
	require.Regexp(t, `^(left out [ -~\x{fffd}]+\n){5}([ -~\x{fffd}]+\n){2}$`, cluster.Run("peer1", "import", writeFiles(t, source, files), "/names").Stderr)
}

func TestTransfersWaitThroughARestartOfThePeer(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	peer, local := cluster.Connect("peer1", client.WithTimeout(testcluster.Timeout)), writeFiles(t, t.TempDir(), map[string]string{"small": "x", "large": generateBytes(12 << 20)})
	isSending, isRestarted := make(chan struct{}), make(chan struct{})
	waitForRestart := sync.OnceFunc(func() { close(isSending); <-isRestarted })
	result := make(chan error, 1)
	go func() {
		_, err := peer.Publish(t.Context(), local, "/shot", client.PublishOptions{OnProgress: func(_, byteCount int64) {
			if byteCount > 0 {
				waitForRestart()
			}
		}})
		result <- err
	}()
	select {
	case <-isSending:
	case err := <-result:
		t.Fatalf("the publish ended before it sent a byte: %v", err)
	}
	cluster.Kill("peer1")
	cluster.Restart("peer1")
	close(isRestarted)
	require.NoError(t, <-result)
	require.Equal(t, describeTree(t, local), describeExport(t, peer, "/shot", ""))
}
