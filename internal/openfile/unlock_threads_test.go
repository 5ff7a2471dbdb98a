package openfile

import (
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/filelock"
	"github.com/pumalo/pumalo/internal/namespace/namespacetest"
)

// multiplexedWorkstation runs Go programs, whose other threads all have one activity.
type multiplexedWorkstation struct {
	passiveWorkstation
	activity ThreadActivity
}

func (*multiplexedWorkstation) HasOneThread(uint32) bool       { return false }
func (*multiplexedWorkstation) MultiplexesThreads(uint32) bool { return true }

func (w *multiplexedWorkstation) ReadThreadActivity(uint32, uint32) (ThreadActivity, error) {
	return w.activity, nil
}

func TestUnlockSavesOnlyTheFilesThatNoOtherTaskContinues(t *testing.T) {
	for name, test := range map[string]struct {
		activity  ThreadActivity
		isBlocked bool
		// nextWriteDelay is when the file's task writes again, or zero if that task is the one that unlocks.
		nextWriteDelay time.Duration
	}{
		"idle threads":               {},
		"running threads":            {activity: ThreadActivity{IsRunning: true}},
		"writer that sleeps":         {nextWriteDelay: idleWritePeriod / 2},
		"writer that waits for CPU":  {activity: ThreadActivity{IsRunning: true}, nextWriteDelay: 4 * idleWritePeriod},
		"writer that is stopped":     {activity: ThreadActivity{IsStopped: true}, nextWriteDelay: time.Minute},
		"writer blocked on its file": {isBlocked: true, nextWriteDelay: time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			system := &multiplexedWorkstation{activity: test.activity}
			synctest.Test(t, func(t *testing.T) {
				table, err := New(Config{Namespace: namespacetest.Start(t, namespacetest.Options{PeerCount: 3}).Namespaces[0], Kernel: system, System: system, Logger: slog.New(slog.DiscardHandler)})
				require.NoError(t, err)
				defer func() { require.NoError(t, table.Stop(t.Context())) }()
				ctx, lock := t.Context(), filelock.Lock{Owner: 1, IsFlock: true, Type: filelock.Exclusive, End: endOfFile}
				createNode(t, table.Namespace, "lock", newFile)
				if node := createNode(t, table.Namespace, "data", newFile); test.isBlocked {
					system.activity.InodeNumbers = []uint64{node.Identity.InodeNumber()}
				}
				locked, data := openFile(t, table, rootCaller, "lock", Intent{Reads: true}), openFile(t, table, rootCaller, "data", Intent{Writes: true})
				writeUnderLock := func(content string) time.Duration {
					request, err := locked.BeginLock(ctx, rootCaller, lock)
					require.NoError(t, err)
					require.NoError(t, request.Try(ctx))
					require.NoError(t, data.Write(ctx, rootCaller, []byte(content), 0, WriteAtOffset))
					start := time.Now()
					require.NoError(t, locked.Unlock(ctx, rootCaller, lock))
					return time.Since(start)
				}
				if test.nextWriteDelay == 0 {
					writeUnderLock("one")
					require.Equal(t, "one", readCurrentContent(t, table, "data"))
					require.Less(t, writeUnderLock("two"), idleWritePeriod, "only the first unlock waits")
					require.Equal(t, "two", readCurrentContent(t, table, "data"))
					return
				}
				var writer sync.WaitGroup
				writer.Go(func() {
					time.Sleep(test.nextWriteDelay)
					assert.NoError(t, data.Write(ctx, rootCaller, []byte("more"), 4, WriteAtOffset))
				})
				writeUnderLock("half")
				writer.Wait()
				require.Empty(t, readCurrentContent(t, table, "data"))
			})
		})
	}
}
