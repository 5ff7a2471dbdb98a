package openfile

import (
	"errors"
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

func createExclusiveFile(t *testing.T, table *Table, caller Caller, name string) *Handle {
	return createFile(t, table, caller, name, Intent{Writes: true, IsNew: true, IsExclusive: true})
}

// createFile returns the handle of a new file, through which name has been written.
func createFile(t *testing.T, table *Table, caller Caller, name string, intent Intent) (handle *Handle) {
	require.NoError(t, table.CreateAndOpen(t.Context(), caller, newRootName(name), 0o600, 0, intent, func(node tree.Node) (_ *Handle, err error) {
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

func TestUnpackingCommitsTheNameTheModeAndTheContent(t *testing.T) {
	runOnTables(t, func(t *testing.T, tables []*Table) {
		table, caller := tables[0], newCaller(1, newCredentials(1000))
		unpackFiles(t, table, caller, "first", 2)
		start := getCommitIndex(t, table)
		unpackFiles(t, table, caller, "file", 20)
		require.EqualValues(t, 60, getCommitIndex(t, table)-start)
		root := resolveNode(t, tables[1], "file19").Root
		require.Equal(t, []any{uint64(3), uint32(0o664), int64(1)}, []any{root.Sequence, root.Mode, root.ModifyTime.Unix()})
		require.Equal(t, "file19", readCurrentContent(t, tables[1], "file19"))
	})
}

func TestExclusiveCreateOutlivesItsPeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := namespacetest.Start(t, namespacetest.Options{PeerCount: 4})
		table, caller := newTable(t, cluster.Namespaces[0], ""), newCaller(1, newCredentials(1000))
		unpackFiles(t, table, caller, "file", 3)
		handle := createExclusiveFile(t, table, caller, "lock")

		cluster.Isolate(0)
		for range 2 {
			_, err := cluster.Namespaces[1].Create(t.Context(), superuser, newRootName("lock").getEntry(), newFile)
			require.ErrorIs(t, err, errkind.Exists)
			time.Sleep(time.Minute)
		}
		cluster.Network.Heal()
		time.Sleep(time.Minute) // On the fake clock, the peer reconnects.
		require.NoError(t, handle.Close(t.Context(), caller, 0))
		require.NoError(t, handle.Release(t.Context()))
		require.Equal(t, "lock", readCurrentContent(t, table, "lock"))
	})
}

func TestAttributeChangeFollowsACreateWhoseOutcomeWasUnknown(t *testing.T) {
	runOnTables(t, func(t *testing.T, tables []*Table) {
		table, caller := tables[0], newCaller(1, newCredentials(1000))
		handle := createFile(t, table, caller, "frame", Intent{Writes: true, IsNew: true, Truncates: true})
		d := handle.file.group.deferred
		file := namespace.DeferredFile{Root: *handle.GetState().Node.Root}
		_, err := table.Namespace.CommitFile(t.Context(), caller.Credentials, d.name.getEntry(), file)
		require.NoError(t, err)
		d.mayBeCommitted = true

		_, err = handle.file.SetAttributes(t.Context(), caller, namespace.Attributes{Mode: new(uint32(0o640))})
		require.NoError(t, errors.Join(err, handle.Close(t.Context(), caller, 0), handle.Release(t.Context())))
		require.EqualValues(t, 0o640, resolveNode(t, tables[1], "frame").Root.Mode)
		require.Equal(t, "frame", readCurrentContent(t, tables[1], "frame"))
	})
}
