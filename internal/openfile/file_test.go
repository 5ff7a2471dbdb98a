package openfile

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/filelock"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/version"
)

func TestStaleSaveIsRefusedAndKept(t *testing.T) {
	runOnTables(t, func(t *testing.T, tables []*Table) {
		ctx, observer := t.Context(), tables[2].Namespace
		node := createNode(t, tables[0].Namespace, "file", newFile)
		winner, loser := openFile(t, tables[0], rootCaller, "file", Intent{Writes: true}), openFile(t, tables[1], rootCaller, "file", Intent{Writes: true})
		require.NoError(t, winner.Write(ctx, rootCaller, []byte("first"), 0, WriteAtOffset))
		require.NoError(t, loser.Write(ctx, rootCaller, []byte("second"), 0, WriteAtOffset))
		_, err := observer.EditAttributes(ctx, superuser, node.Identity, namespace.Attributes{Mode: new(uint32(0o600))}.Apply)
		require.NoError(t, err)

		require.NoError(t, winner.Sync(ctx, rootCaller), "a change of attributes does not make a save stale")
		for range 2 {
			require.ErrorIs(t, loser.Sync(ctx, rootCaller), errkind.Stale)
		}

		require.Equal(t, "first", readCurrentContent(t, tables[2], "file"))
		require.EqualValues(t, 0o600, resolveNode(t, tables[1], "file").Root.Mode)
		refused, err := observer.ListConflicts(ctx, superuser)
		require.NoError(t, err)
		require.Len(t, refused, 1)
		require.Equal(t, tables[0].Namespace.GetAuthor(superuser), refused[0].Winner)
		root, err := observer.Tree.Versions.LoadRoot(ctx, refused[0].Version)
		require.NoError(t, err)
		content, _ := root.Content.GetInline()
		require.Equal(t, "second", string(content))
		refused, err = observer.ListConflicts(ctx, &namespace.Credentials{UID: 1000})
		require.NoError(t, err)
		require.Empty(t, refused)
	})
}

func TestConcurrentAppendsAllApply(t *testing.T) {
	runOnTables(t, func(t *testing.T, tables []*Table) {
		createNode(t, tables[0].Namespace, "file", newFile)
		var appenders sync.WaitGroup
		for index, table := range tables {
			handle := openFile(t, table, rootCaller, "file", Intent{Writes: true, Appends: true})
			appenders.Go(func() {
				for range 50 {
					assert.NoError(t, handle.Write(t.Context(), rootCaller, []byte(strings.Repeat(strconv.Itoa(index), 3000)), handle.GetState().Size, WriteAppending))
					assert.NoError(t, handle.Sync(t.Context(), rootCaller))
				}
			})
		}
		appenders.Wait()
		content := readCurrentContent(t, tables[0], "file")
		for index := range tables {
			require.Equal(t, 50, strings.Count(content, strings.Repeat(strconv.Itoa(index), 3000)))
		}
		require.Len(t, content, 3*50*3000)
	})
}

func takeLock(t *testing.T, handle *Handle, caller Caller, lock filelock.Lock) {
	request, err := handle.BeginLock(t.Context(), caller, lock)
	if assert.NoError(t, err) && assert.NoError(t, request.Wait(t.Context())) {
		assert.NoError(t, request.Finish(t.Context()))
	}
}

func incrementUnderLock(t *testing.T, handle *Handle, caller Caller) {
	lock := filelock.Lock{Owner: uint64(caller.ProcessID), Type: filelock.Exclusive}
	takeLock(t, handle, caller, lock)
	count, _ := strconv.Atoi(readHandle(t, handle))
	assert.NoError(t, handle.Write(t.Context(), caller, []byte(strconv.Itoa(count+1)), 0, WriteAtOffset))
	lock.Type = filelock.Unlock
	assert.NoError(t, handle.Unlock(t.Context(), caller, lock))
}

func TestLockSerializesIncrements(t *testing.T) {
	runOnTables(t, func(t *testing.T, tables []*Table) {
		createNode(t, tables[0].Namespace, "file", newFile)
		var workers sync.WaitGroup
		for _, table := range tables {
			handle := openFile(t, table, rootCaller, "file", Intent{Reads: true, Writes: true})
			workers.Go(func() {
				for range 20 {
					incrementUnderLock(t, handle, rootCaller)
				}
			})
		}
		workers.Wait()
		require.Equal(t, "60", readCurrentContent(t, tables[0], "file"))
	})
}

func TestSettingAnUnchangedModeOnUnsavedWritesCommitsOnlyAfterARemoteChange(t *testing.T) {
	runOnTables(t, func(t *testing.T, tables []*Table) {
		ctx, node := t.Context(), createNode(t, tables[0].Namespace, "file", newFile)
		handle := openFile(t, tables[0], rootCaller, "file", Intent{Writes: true})
		require.NoError(t, handle.Write(ctx, rootCaller, []byte("data"), 0, WriteAtOffset))
		setUnchangedMode := func(caller Caller) error {
			_, err := handle.file.SetAttributes(ctx, caller, namespace.Attributes{Mode: &newFile.Mode})
			return err
		}
		require.NoError(t, setUnchangedMode(rootCaller))
		require.Equal(t, node.Pointer.Version, resolveNode(t, tables[1], "file").Pointer.Version)
		require.ErrorIs(t, setUnchangedMode(newCaller(2, newCredentials(1000))), errkind.NotPermitted)

		_, err := tables[1].Namespace.EditAttributes(ctx, superuser, node.Identity, namespace.Attributes{Mode: new(uint32(0o600))}.Apply)
		require.NoError(t, err)
		require.NoError(t, setUnchangedMode(rootCaller))
		require.Equal(t, newFile.Mode, resolveNode(t, tables[1], "file").Root.Mode)
	})
}

// Goroutines overlap the calls that the model test makes one at a time. The clock is real, so that they can wait for
// every mutex.
func TestConcurrentProgramsKeepEveryWrite(t *testing.T) {
	t.Parallel()
	const roundCount = 12
	ctx, tables := t.Context(), startTables(t)[:2]
	for _, name := range []string{"counter", "job.log", "saved"} {
		createNode(t, tables[0].Namespace, name, namespace.NewNode{Kind: version.KindFile, Mode: 0o666})
	}
	withHandle := func(table *Table, caller Caller, name string, intent Intent, use func(*Handle)) {
		if handle, err := tryOpenFile(ctx, table, caller, name, intent); assert.NoError(t, err, "%s %+v", name, intent) {
			if use(handle); intent.Writes {
				assert.NoError(t, handle.Close(ctx, caller, uint64(caller.ProcessID)))
			}
			assert.NoError(t, handle.Release(ctx))
		}
	}
	var inodeMu sync.Mutex // The kernel serializes the appends to an inode.
	programs := []func(*Table, Caller, string){
		func(table *Table, caller Caller, _ string) {
			withHandle(table, caller, "counter", Intent{Reads: true, Writes: true}, func(handle *Handle) { incrementUnderLock(t, handle, caller) })
		},
		func(table *Table, caller Caller, line string) {
			withHandle(table, caller, "job.log", Intent{Writes: true, Appends: true}, func(handle *Handle) {
				inodeMu.Lock()
				defer inodeMu.Unlock()
				assert.NoError(t, handle.Write(ctx, caller, []byte(line), handle.GetState().Size, WriteAppending))
			})
		},
		func(table *Table, caller Caller, line string) {
			if err := saveFile(t, table, caller, "saved", strings.Repeat(line, 3000)); err != nil {
				assert.ErrorIs(t, err, errkind.Stale)
			}
		},
		func(table *Table, caller Caller, _ string) {
			withHandle(table, caller, "job.log", Intent{Reads: true}, func(handle *Handle) {
				handle.file.Poll(true)
				assert.NoError(t, handle.PrepareRead(ctx))
				assert.NotContains(t, readHandle(t, handle), "\x00")
			})
			withHandle(table, caller, "saved", Intent{Reads: true}, func(handle *Handle) {
				assert.LessOrEqual(t, len(slices.Compact(strings.Fields(readHandle(t, handle)))), 1)
			})
		},
	}
	var workers sync.WaitGroup
	var expectedLines []string
	for index := range 4 * len(programs) {
		caller, programIndex := newCaller(uint32(index+1), newCredentials(uint32(1000+index%3))), index/4
		lines := make([]string, roundCount)
		for round := range lines {
			if lines[round] = fmt.Sprintf("%02d-%02d\n", index, round); programIndex == 1 {
				expectedLines = append(expectedLines, lines[round])
			}
		}
		workers.Go(func() {
			for _, line := range lines {
				programs[programIndex](tables[index%2], caller, line)
			}
		})
	}
	workers.Wait()
	require.Equal(t, strconv.Itoa(4*roundCount), readCurrentContent(t, tables[0], "counter"))
	require.ElementsMatch(t, expectedLines, slices.Collect(strings.Lines(readCurrentContent(t, tables[0], "job.log"))))
	require.Empty(t, tables[0].groups)
	require.Empty(t, tables[1].groups)
}

func TestRenameOfADirectoryThatReplacedAReadFile(t *testing.T) {
	runOnTables(t, func(t *testing.T, tables []*Table) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		createNode(t, tables[0].Namespace, "output", newFile)
		openFile(t, tables[0], rootCaller, "output", Intent{Reads: true})
		require.NoError(t, tables[1].Unlink(ctx, rootCaller, newRootName("output"), id.Identity{}))
		directory := createNode(t, tables[1].Namespace, "output", namespace.NewNode{Kind: version.KindDirectory, Mode: 0o755})

		require.NoError(t, tables[0].Rename(ctx, rootCaller, newRootName("output"), newRootName("moved"), directory.Identity, id.Identity{}, namespace.RenameReplace))
	})
}

func TestRenameThatRacesWithARefusedClose(t *testing.T) {
	runOnTables(t, func(t *testing.T, tables []*Table) {
		ctx := t.Context()
		for round := range 40 {
			name, newName := fmt.Sprint("file", round), fmt.Sprint("moved", round)
			node := createNode(t, tables[0].Namespace, name, newFile)
			loser := openFile(t, tables[0], rootCaller, name, Intent{Writes: true})
			require.NoError(t, loser.Write(ctx, rootCaller, []byte("refused"), 0, WriteAtOffset))
			require.NoError(t, saveFile(t, tables[1], rootCaller, name, "winner"))
			var calls sync.WaitGroup
			calls.Go(func() {
				time.Sleep(time.Duration(round) * 100 * time.Microsecond)
				assert.ErrorIs(t, loser.Close(ctx, rootCaller, 0), errkind.Stale)
			})
			// The rename is refused too if it is the first to save the writes.
			if err := tables[0].Rename(ctx, rootCaller, newRootName(name), newRootName(newName), node.Identity, id.Identity{}, namespace.RenameReplace); err != nil {
				require.ErrorIs(t, err, errkind.Stale)
				newName = name
			}
			calls.Wait()
			require.Equal(t, "winner", readCurrentContent(t, tables[2], newName))
			refused, err := tables[2].Namespace.ListConflicts(ctx, superuser)
			require.NoError(t, err)
			require.Len(t, refused, round+1)
		}
	})
}
