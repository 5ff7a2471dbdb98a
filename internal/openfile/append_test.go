package openfile

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/checkout"
	"github.com/pumalo/pumalo/internal/errkind"
)

// A refusal promises that nothing was committed, so it must not be the result of a repetition.
func TestRefusedRepetitionOfAnAppendHasAnUnknownOutcome(t *testing.T) {
	runOnTables(t, func(t *testing.T, tables []*Table) {
		table, caller, storage := tables[0], newCaller(2, newCredentials(1000)), new(storageState)
		table.tree.Ring = faultyRing{table.tree.Ring, storage}
		handle := createFile(t, table, caller, "job.log", Intent{Writes: true, IsNew: true, Appends: true})
		storage.nextFault.Store(uint32(errkind.OutcomeUnknown))
		require.ErrorIs(t, handle.Sync(t.Context(), caller), errkind.OutcomeUnknown)

		_, err := checkout.New(tables[1].Namespace).CheckOut(t.Context(), superuser, []string{"/job.log"}, "")
		require.NoError(t, err)
		_, err = table.Namespace.Policy.Refresh(t.Context())
		require.NoError(t, err)
		require.Equal(t, errkind.OutcomeUnknown, errkind.Of(handle.Close(t.Context(), caller, 0)))
		require.NoError(t, handle.Release(t.Context()))
		require.Equal(t, "job.log", readCurrentContent(t, tables[1], "job.log"))
	})
}

func TestAppendsThroughAnOlderFileAreVisibleAndKeepTheirOrder(t *testing.T) {
	runOnTables(t, func(t *testing.T, tables []*Table) {
		ctx, table := t.Context(), tables[0]
		createNode(t, table.Namespace, "file", newFile)
		replaceContent := func(content string) {
			writer := openFile(t, tables[1], rootCaller, "file", Intent{Writes: true})
			require.NoError(t, writer.Write(ctx, rootCaller, []byte(content), 0, WriteAtOffset))
			require.NoError(t, writer.Sync(ctx, rootCaller))
		}
		replaceContent("old,")
		older := openFile(t, table, rootCaller, "file", Intent{Reads: true, Writes: true, Appends: true})
		replaceContent("new,")
		newer := openFile(t, table, rootCaller, "file", Intent{Reads: true, Writes: true, Appends: true})
		require.NotSame(t, older.file, newer.file)

		require.NoError(t, older.Write(ctx, rootCaller, []byte("first,"), 4, WriteAppending))
		file, state, err := table.Lookup(ctx, 1, resolveNode(t, table, "file"))
		require.NoError(t, err)
		file.Forget(1)
		require.EqualValues(t, len("new,first,"), state.Size)

		require.NoError(t, older.Write(ctx, rootCaller, []byte("second,"), 10, WriteAppending))
		require.NoError(t, newer.Write(ctx, rootCaller, []byte("third"), 10, WriteAppending))
		require.NoError(t, newer.Sync(ctx, rootCaller))
		require.NoError(t, older.Sync(ctx, rootCaller))
		require.Equal(t, "new,first,second,third", readCurrentContent(t, table, "file"))
	})
}

func TestAppenderReadsTheSavedOrder(t *testing.T) {
	runOnTables(t, func(t *testing.T, tables []*Table) {
		ctx := t.Context()
		createNode(t, tables[0].Namespace, "file", newFile)
		local := openFile(t, tables[0], rootCaller, "file", Intent{Reads: true, Writes: true, Appends: true})
		remote := openFile(t, tables[1], rootCaller, "file", Intent{Writes: true, Appends: true})
		expected := ""
		for index := range 20 {
			require.NoError(t, local.Write(ctx, rootCaller, []byte("a"), 0, WriteAppending))
			if index%3 == 0 {
				require.NoError(t, remote.Write(ctx, rootCaller, []byte("b"), 0, WriteAppending))
				require.NoError(t, remote.Sync(ctx, rootCaller))
				expected += "b"
			}
			expected += "a"
			parts, err := local.Read(ctx, make([]byte, 99), 0, 99, nil)
			require.NoError(t, err)
			require.Equal(t, expected, string(slices.Concat(parts...)))
		}
		require.Equal(t, expected, readCurrentContent(t, tables[2], "file"))
	})
}
