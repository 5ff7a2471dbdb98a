package tree

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/id"
)

func openSeenIndexes(t *testing.T, path string) *SeenIndexes {
	table := OpenSeenIndexes(path, slog.New(slog.DiscardHandler))
	t.Cleanup(func() { require.NoError(t, table.Close()) })
	return table
}

func TestSeenIndexesOutliveTheirProcess(t *testing.T) {
	path, first, second := filepath.Join(t.TempDir(), "run/seen"), id.Identity{0: 1, 7: 1, 8: 1, 15: 1}, id.Identity{0: 2, 7: 4, 8: 8, 15: 16}
	require.NotEqual(t, getSlot(first), getSlot(second))
	killed := openSeenIndexes(t, path)
	killed.raiseIndex(first, 9)
	killed.raiseIndex(first, 8)
	killed.raiseIndex(second, 3)

	restarted := openSeenIndexes(t, path)
	require.Equal(t, []id.CommitIndex{9, 3, 9}, []id.CommitIndex{restarted.getIndex(first), restarted.getIndex(second), restarted.GetMaximum()})
	restarted.SetMaximum(5)

	restarted = openSeenIndexes(t, path)
	require.Equal(t, []id.CommitIndex{5, 3}, []id.CommitIndex{restarted.getIndex(first), restarted.getIndex(second)})
}

func TestSeenIndexesReplaceADamagedFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "seen")
	require.NoError(t, os.WriteFile(path, []byte(seenIndexHeader+"truncated"), 0o600))
	table := openSeenIndexes(t, path)
	require.Zero(t, table.GetMaximum())
	table.raiseIndex(id.RootIdentity, 7)
	require.Equal(t, id.CommitIndex(7), openSeenIndexes(t, path).GetMaximum())
}

func TestSeenIndexesWorkWithoutTheirFile(t *testing.T) {
	table := openSeenIndexes(t, t.TempDir())
	table.raiseIndex(id.RootIdentity, 7)
	require.Equal(t, id.CommitIndex(7), table.getIndex(id.RootIdentity))
}
