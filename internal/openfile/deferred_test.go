package openfile

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/namespace/namespacetest"
	"github.com/pumalo/pumalo/internal/tree"
)

func createExclusiveFile(t *testing.T, table *Table, caller Caller, name string) (handle *Handle) {
	intent := Intent{Writes: true, IsNew: true, IsExclusive: true}
	require.NoError(t, table.CreateAndOpen(t.Context(), caller, newRootName(name), 0o600, intent, func(node tree.Node) (_ *Handle, err error) {
		file := lookUpFile(t, table, node)
		defer file.Forget(1)
		handle, err = file.Open(t.Context(), caller, intent, func() Name { return newRootName(name) }, func() (tree.Node, error) { return node, nil })
		return handle, err
	}))
	require.NoError(t, handle.Write(t.Context(), caller, []byte(name), 0, WriteAtOffset))
	return handle
}

// unpackFiles makes the calls of tar for count files.
func unpackFiles(t *testing.T, table *Table, caller Caller, prefix string, count int) {
	for index := range count {
		handle := createExclusiveFile(t, table, caller, fmt.Sprint(prefix, index))
		for _, attributes := range []namespace.Attributes{{ModifyTime: new(time.Unix(1, 0))}, {UID: &caller.Credentials.UID}, {Mode: new(uint32(0o664))}} {
			_, err := handle.file.SetAttributes(t.Context(), caller, attributes)
			require.NoError(t, err)
		}
		require.NoError(t, handle.Close(t.Context(), caller, 0))
		require.NoError(t, handle.Release(t.Context()))
	}
}

func getCommitIndex(t *testing.T, table *Table) id.CommitIndex {
	_, index, err := table.tree.Ring.Read(t.Context(), nil)
	require.NoError(t, err)
	return index
}

func TestUnpackingCommitsOnceForEachFile(t *testing.T) {
	runOnTables(t, func(t *testing.T, tables []*Table) {
		table, caller := tables[0], newCaller(1, newCredentials(1000))
		unpackFiles(t, table, caller, "first", 2)
		start := getCommitIndex(t, table)
		unpackFiles(t, table, caller, "file", 20)
		require.EqualValues(t, 20, getCommitIndex(t, table)-start)
		root := resolveNode(t, tables[1], "file19").Root
		require.Equal(t, []any{uint64(1), uint32(0o664), int64(1)}, []any{root.Sequence, root.Mode, root.ModifyTime.Unix()})
		require.Equal(t, "file19", readCurrentContent(t, tables[1], "file19"))
	})
}

func TestLostReservationFencesItsProcessUntilTheClose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cluster := t.Context(), namespacetest.Start(t, namespacetest.Options{PeerCount: 4})
		table, caller := newTable(t, cluster.Namespaces[0], ""), newCaller(1, newCredentials(1000))
		unpackFiles(t, table, caller, "file", 2)
		handle := createExclusiveFile(t, table, caller, "lock")

		cluster.Isolate(0)
		winner := createNode(t, cluster.Namespaces[1], "lock", newFile)
		cluster.Network.Heal()
		require.ErrorIs(t, table.Unlink(ctx, caller, newRootName("file0")), errkind.LockLost)
		require.NoError(t, table.Unlink(ctx, newCaller(2, caller.Credentials), newRootName("file1")), "another process is not fenced")
		require.ErrorIs(t, handle.Close(ctx, caller, 0), errkind.LockLost)
		require.NoError(t, table.Unlink(ctx, caller, newRootName("file0")))
		require.NoError(t, handle.Release(context.Background()))

		require.Equal(t, winner.Pointer, resolveNode(t, table, "lock").Pointer)
		conflicts, err := table.Namespace.ListConflicts(ctx, caller.Credentials)
		require.NoError(t, err)
		require.Len(t, conflicts, 1)
		require.Equal(t, namespace.ConflictLockLost, conflicts[0].Reason)
	})
}
