package openfile

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/filelock"
	"github.com/pumalo/pumalo/internal/id"
)

func TestRepeatedLockAttemptRefusesARemovedFile(t *testing.T) {
	for name, removerIndex := range map[string]int{"local removal": 0, "remote removal": 1} {
		t.Run(name, func(t *testing.T) {
			runOnTables(t, func(t *testing.T, tables []*Table) {
				ctx, table := t.Context(), tables[0]
				createNode(t, table.Namespace, "database", newFile)
				handle := openFile(t, table, rootCaller, "database", Intent{Reads: true, Writes: true})
				lock := filelock.Lock{Owner: 1, IsFlock: true, Type: filelock.Exclusive, End: endOfFile}
				takeLock := func(isRepeated bool) error {
					request, err := handle.BeginLock(ctx, rootCaller, lock)
					require.NoError(t, err)
					require.NoError(t, request.Try(ctx))
					request.RefusesRemovedFile = isRepeated
					return request.Finish(ctx)
				}
				require.NoError(t, takeLock(true))
				require.NoError(t, handle.Unlock(ctx, rootCaller, lock))

				require.NoError(t, tables[removerIndex].Unlink(ctx, rootCaller, newRootName("database"), id.Identity{}))
				require.ErrorIs(t, takeLock(true), errkind.WouldBlock)
				require.False(t, table.Namespace.Locks.HoldsLock(handle.file.GetIdentity(), lock.Owner))
				require.NoError(t, takeLock(false))
			})
		})
	}
}
