package openfile

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/audit"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/namespace/namespacetest"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

func newSpoolingTable(t testing.TB, directory string) *Table {
	table := &Table{Config: Config{SpoolDirectory: directory, Logger: slog.New(slog.DiscardHandler)}}
	table.unlisted.added = goroutine.NewSignal()
	require.NoError(t, table.loadSpool())
	return table
}

func queueContent(t testing.TB, table *Table, content string) (*unlistedConflict, error) {
	editor := version.NewStore(nil, 1<<20).NewFileEditor(version.NewInlineContent([]byte(content)), nil)
	t.Cleanup(editor.Close)
	root := &version.Root{Identity: id.NewIdentity(), Sequence: 1, ContentSequence: 1, Kind: version.KindFile, LinkCount: 1}
	draft := namespace.ConflictDraft{Root: root, Size: editor.Size(), SourceIdentities: []id.Identity{id.NewIdentity()}}
	conflict := &unlistedConflict{draft: draft}
	return conflict, table.queueConflict(conflict, editor)
}

// The spool files are in no queue, so only the erasure can remove them.
func TestErasureRemovesTheSpoolFilesOfPurgedPaths(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, peer := t.Context(), namespacetest.Start(t, namespacetest.Options{PeerCount: 3}).Namespaces[0]
		table, err := New(Config{Namespace: peer, SpoolDirectory: t.TempDir()})
		require.NoError(t, err)
		defer func() { require.NoError(t, table.Stop(ctx)) }()
		before, err := peer.Tree.CommitRecords(ctx, pointer.RecordWrite{Key: "other"})
		require.NoError(t, err)
		purge, err := peer.Tree.CommitRecords(ctx,
			audit.NewWrite(audit.Event{Action: audit.Purge, Path: []byte("/shot")}), pointer.RecordWrite{Key: pointer.ErasureKey})
		require.NoError(t, err)
		spoolSave := func(path string, openIndex id.CommitIndex) string {
			draft := peer.DraftConflict(&namespace.Credentials{}, namespace.SaveRequest{Path: path}, namespace.ConflictFailed, tree.Node{})
			draft.OpenIndex = openIndex
			file, err := table.writeSpoolFile(ctx, draft, nil)
			require.NoError(t, err)
			return file.path
		}
		purged, later, outside := spoolSave("/shot/f", before.Index), spoolSave("/shot/f", purge.Index), spoolSave("/shots/f", before.Index)

		require.NoError(t, peer.Tree.ForgetPurged(ctx))
		require.NoFileExists(t, purged)
		require.FileExists(t, later)
		require.FileExists(t, outside)
	})
}

func TestSpoolOutlivesARestartAndSkipsDamagedFiles(t *testing.T) {
	directory := t.TempDir()
	table := newSpoolingTable(t, directory)
	intact, err := queueContent(t, table, "intact")
	require.NoError(t, err)
	damaged, err := queueContent(t, table, "damaged")
	require.NoError(t, err)
	require.NoError(t, os.Truncate(damaged.file.path, damaged.file.contentOffset+1))
	require.NoError(t, os.WriteFile(filepath.Join(directory, ".interrupted"), nil, 0o600))

	table = newSpoolingTable(t, directory)
	loaded := table.unlisted.pop()
	require.Equal(t, intact.file, loaded.file)
	require.Equal(t, intact.draft.Root.Encode(), loaded.draft.Root.Encode())
	require.Equal(t, intact.draft.SourceIdentities, loaded.draft.SourceIdentities)
	require.Nil(t, table.unlisted.pop())
	table.removeConflict(loaded, nil)
	remaining, err := filepath.Glob(filepath.Join(directory, "*"))
	require.NoError(t, err)
	require.Equal(t, []string{damaged.file.path}, remaining)
	require.Zero(t, table.unlisted.byteCount)
}

func TestSpoolIsBounded(t *testing.T) {
	table := newSpoolingTable(t, t.TempDir())
	table.unlisted.addUsage(maxUnlistedCount-2, maxSpoolBytes-4)
	fitting, err := queueContent(t, table, "1234")
	require.NoError(t, err)
	require.EqualValues(t, 4, fitting.file.byteCount)
	excessive, err := queueContent(t, table, "5")
	require.NoError(t, err)
	described, err := table.readSpoolFile(excessive.file.path)
	require.NoError(t, err)
	require.Equal(t, []int64{1, 0}, []int64{described.draft.Size, described.file.contentOffset})
	_, err = queueContent(t, table, "")
	require.ErrorContains(t, err, "10000 conflicts")
}

func FuzzDecodeSpoolFile(f *testing.F) {
	conflict, err := queueContent(f, newSpoolingTable(f, f.TempDir()), "content")
	require.NoError(f, err)
	encoded, err := os.ReadFile(conflict.file.path)
	require.NoError(f, err)
	f.Add(encoded)
	f.Fuzz(func(t *testing.T, data []byte) {
		draft, file, err := decodeSpoolFile(bytes.NewReader(data), int64(len(data)))
		if err == nil && file.contentOffset > 0 {
			require.EqualValues(t, len(data), file.contentOffset+draft.Size)
		}
	})
}
