package openfile

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/namespace"
)

// invalidationRecorder has the IDs of the Files whose attributes were invalidated.
type invalidationRecorder struct {
	passiveWorkstation
	fileIDs sync.Map
}

func (r *invalidationRecorder) InvalidateAttributes(fileID uint64) { r.fileIDs.Store(fileID, true) }

func TestChmodThroughAnOlderFileInvalidatesTheCurrentOne(t *testing.T) {
	runOnTables(t, func(t *testing.T, tables []*Table) {
		table, recorder := tables[0], new(invalidationRecorder)
		table.Kernel = recorder
		createNode(t, table.Namespace, "file", newFile)
		older := openFile(t, table, rootCaller, "file", Intent{Reads: true})
		require.NoError(t, saveFile(t, tables[1], rootCaller, "file", "new"))
		current := openFile(t, table, newCaller(2, superuser), "file", Intent{Reads: true})
		require.NotSame(t, older.file, current.file)

		recorder.fileIDs.Clear()
		_, err := older.file.SetAttributes(t.Context(), rootCaller, namespace.Attributes{Mode: new(uint32(0o600))})
		require.NoError(t, err)
		require.EqualValues(t, 0o600, current.GetState().Node.Root.Mode)
		_, isInvalidated := recorder.fileIDs.Load(current.file.ID)
		require.True(t, isInvalidated, "expected InvalidateAttributes for the File of the current version")
	})
}
