package openfile

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/filelock"
	"github.com/pumalo/pumalo/internal/tree"
)

// The kernel derives the owner of a description's lock from the address of the description, which the next open may reuse.
func TestLateReleaseKeepsTheLockOfADescriptionWithTheSameOwner(t *testing.T) {
	runOnTables(t, func(t *testing.T, tables []*Table) {
		table, caller, ctx := tables[0], newCaller(2, newCredentials(1000)), t.Context()
		closed := createFile(t, table, caller, "lock", Intent{Writes: true, IsNew: true})
		file, lock := closed.file, filelock.Lock{Owner: 1, Type: filelock.Exclusive, End: endOfFile}
		opened, err := file.Open(ctx, caller, Intent{Reads: true}, closed.getName, func() (tree.Node, error) { return file.getNode(), nil })
		require.NoError(t, err)
		takeLock := func(handle *Handle) {
			request, err := handle.BeginLock(ctx, caller, lock)
			if assert.NoError(t, err) {
				assert.NoError(t, request.Try(ctx))
			}
		}
		takeLock(closed)
		require.NoError(t, closed.Close(ctx, caller, 2))

		var tasks sync.WaitGroup
		file.group.editMu.Lock() // as another process's slow save does
		tasks.Go(func() { assert.NoError(t, closed.Release(ctx)) })
		synctest.Wait()
		tasks.Go(func() { takeLock(opened) })
		time.Sleep(2 * lastReleaseTimeout)
		file.group.editMu.Unlock()
		tasks.Wait()
		require.True(t, table.Namespace.Locks.HoldsLock(file.GetIdentity(), lock.Owner))
		require.NoError(t, opened.Release(ctx))
	})
}
