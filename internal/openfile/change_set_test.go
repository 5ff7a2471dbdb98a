package openfile

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/errkind"
)

func TestRangeLimitFailsTheWrite(t *testing.T) {
	runOnTables(t, func(t *testing.T, tables []*Table) {
		ctx, table := t.Context(), tables[0]
		createNode(t, table.Namespace, "file", newFile)
		handle := openFile(t, table, rootCaller, "file", Intent{Writes: true})
		table.rangeCount.Store(maxTotalRangeCount) // The ranges of other writers.
		for index := range int64(minRangeAllowance) {
			require.NoError(t, handle.Write(ctx, rootCaller, []byte("x"), 2*index, WriteAtOffset))
		}
		require.ErrorIs(t, handle.Write(ctx, rootCaller, []byte("x"), 2*minRangeAllowance, WriteAtOffset), errkind.NoSpace)
		require.EqualValues(t, maxTotalRangeCount, table.rangeCount.Load())
		require.Empty(t, readCurrentContent(t, table, "file"))
		conflicts, err := table.Namespace.ListConflicts(ctx, superuser)
		require.NoError(t, err)
		require.Len(t, conflicts, 1)
	})
}
