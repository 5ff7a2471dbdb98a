package openfile

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/tree"
)

// readOtherFiles gives the process bases for count new names.
func readOtherFiles(table *Table, caller Caller, count int) {
	bases := &table.findProcess(caller, false).bases
	table.mu.Lock()
	defer table.mu.Unlock()
	for range count {
		identity := id.NewIdentity()
		bases.set(newRootName(identity.String()), base{Base: namespace.Base{Identity: identity, ContentSequence: 1}}, false)
	}
}

func TestCallKeepsItsSymlinkBesideThoseOfOtherThreads(t *testing.T) {
	t.Parallel()
	runOnTables(t, func(t *testing.T, tables []*Table) {
		table := tables[0]
		symlink := createNode(t, table.Namespace, "symlink", newFile)
		table.RecordFollowedSymlink(rootCaller, symlink, "/current", "/v1")
		for index := range uint32(100) {
			other := rootCaller
			other.ThreadID += 1 + index%20
			table.RecordFollowedSymlink(other, symlink, fmt.Sprint("/other", index), "/v2")
		}
		keys := table.findProcess(rootCaller, false).bases.listPathKeys(Name{Path: "/v1/scene"})
		require.Contains(t, keys, hashKey('p', id.Identity{}, "/current/scene"))
	})
}

func TestBaseTableIsBoundedAndKeepsScenes(t *testing.T) {
	t.Parallel()
	runOnTables(t, func(t *testing.T, tables []*Table) {
		table, reader := tables[0], tables[0].findProcess(rootCaller, false)
		for _, name := range []string{"shot.blend", "wood.tx"} {
			createNode(t, table.Namespace, name, newFile)
			openFile(t, table, rootCaller, name, Intent{Reads: true})
		}
		scene, texture := namespace.GetBase(resolveNode(t, table, "shot.blend")), namespace.GetBase(resolveNode(t, table, "wood.tx"))
		getBase := func(name string) namespace.Base { return reader.bases.get(newRootName(name)).Base }

		readOtherFiles(table, rootCaller, entriesPerGeneration/3)
		require.Equal(t, texture, getBase("wood.tx"))
		readOtherFiles(table, rootCaller, 2*entriesPerGeneration/3)
		require.Zero(t, getBase("wood.tx"))
		require.Equal(t, scene, getBase("shot.blend"))
		require.LessOrEqual(t, reader.bases.countEntries(), 2*entriesPerGeneration+3)

		// The process has lost its base for the texture, so its save is listed.
		require.NoError(t, saveFile(t, tables[1], rootCaller, "wood.tx", "colleague"))
		require.NoError(t, saveFile(t, table, rootCaller, "wood.tx", "stale"))
		conflicts, err := table.Namespace.ListConflicts(t.Context(), superuser)
		require.NoError(t, err)
		require.Len(t, conflicts, 1)
		require.Equal(t, namespace.ConflictOverwritten, conflicts[0].Reason)

		saved := namespace.Base{Identity: scene.Identity, ContentSequence: 2}
		table.advanceContentBases(author{reader, superuser}, namespace.RuleScene, scene, saved)
		require.Equal(t, saved, getBase("shot.blend"))
		table.advanceContentBases(author{reader, superuser}, namespace.RuleScene, scene, namespace.Base{Identity: scene.Identity, ContentSequence: 3})
		require.Equal(t, saved, getBase("shot.blend"), "a save that did not start from the base must not advance it")
	})
}

func TestReadThatBeganBeforeAnOwnSaveKeepsTheSavedBase(t *testing.T) {
	runOnTables(t, func(t *testing.T, tables []*Table) {
		ctx, table, name := t.Context(), tables[0], newRootName("shot.usda")
		replaced, saved := createNode(t, table.Namespace, name.Name, newFile), createNode(t, table.Namespace, "temporary", newFile)
		_, err := table.Link(ctx, rootCaller, newRootName("backup"), lookUpFile(t, table, replaced))
		require.NoError(t, err)
		file, _, err := table.Lookup(ctx, 1, replaced)
		require.NoError(t, err)
		readAround := func(overlap func()) namespace.Base {
			handle, err := file.Open(ctx, rootCaller, Intent{Reads: true}, func() Name { return name }, func() (tree.Node, error) {
				defer overlap()
				return table.loadCurrent(ctx, replaced.Identity)
			})
			require.NoError(t, err)
			require.NoError(t, handle.Release(ctx))
			return handle.opener.bases.get(name).Base
		}

		require.Equal(t, namespace.GetBase(saved), readAround(func() {
			require.NoError(t, table.Rename(ctx, rootCaller, newRootName("temporary"), name, saved.Identity, replaced.Identity, namespace.RenameReplace))
		}))
		require.Equal(t, namespace.GetBase(replaced), readAround(func() {})) // The replaced file has been renamed back.
	})
}

func TestBasesOutliveARestartAndAreFreedAfterExit(t *testing.T) {
	runOnTables(t, func(t *testing.T, tables []*Table) {
		peer, logPath := tables[0].Namespace, filepath.Join(t.TempDir(), "bases")
		createNode(t, peer, "file", newFile)
		stopped := newTable(t, peer, logPath)
		openFile(t, stopped, rootCaller, "file", Intent{Reads: true})
		readOtherFiles(stopped, rootCaller, minCompactedRecords/2)
		require.NoError(t, stopped.Stop(t.Context()))
		require.NoError(t, saveFile(t, tables[1], rootCaller, "file", "colleague"))

		restarted := newTable(t, peer, logPath)
		require.ErrorIs(t, saveFile(t, restarted, rootCaller, "file", "stale"), errkind.Stale)

		exited := restarted.findProcess(rootCaller, false)
		restarted.System.(*passiveWorkstation).exited.Store(rootCaller.ProcessID, true)
		time.Sleep(sweepInterval)
		synctest.Wait()
		require.Empty(t, restarted.processes.byID)
		require.Zero(t, exited.bases.countEntries(), "a handle or a child may still refer to the process")
		info, err := os.Stat(logPath)
		require.NoError(t, err)
		require.Less(t, info.Size(), int64(logRecordSize))
	})
}

// Any input restores a state that a rewrite preserves, and its records encode to the bytes that they were read from.
func FuzzBaseLog(f *testing.F) {
	header, identity := (&baseLog{bootID: "boot"}).encodeHeader(), id.NewIdentity()
	entry := baseEntry{Identity: identity, ContentSequence: 3, Flags: entryPresent, ReloadCount: 1}
	valid := logRecord{ProcessID: 7, UID: 1000, StartTime: 9, Key: getLockKey(identity), Entry: entry}.appendTo(slices.Clone(header))
	valid = logRecord{ProcessID: 7, StartTime: 9}.appendTo(logRecord{Key: 5, Entry: entry}.appendTo(valid))
	for _, size := range []int{0, incompleteFlagOffset, len(header), len(valid) - 1, len(valid)} {
		f.Add(valid[:size])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var encoded []byte
		require.NoError(t, (&baseLog{bootID: "boot"}).decode(bytes.NewReader(data), func(record logRecord) { encoded = record.appendTo(encoded) }))
		require.True(t, bytes.HasPrefix(data[min(len(data), len(header)):], encoded))
		if bytes.HasPrefix(data, header) {
			require.Less(t, len(data)-len(header)-len(encoded), logRecordSize)
		}

		config := Config{BaseLogPath: filepath.Join(t.TempDir(), "bases"), BootID: "boot"}
		require.NoError(t, os.WriteFile(config.BaseLogPath, data, 0o600))
		loadEntries := func() map[logRecord]bool {
			var processes processTable
			require.NoError(t, processes.initialize(config))
			require.NoError(t, processes.log.close())
			records := map[logRecord]bool{}
			for _, table := range processes.listTables() {
				for key, entry := range table.generations[0] {
					records[table.owner.newRecord(key, entry)] = table.hasUnknownEvictions
				}
			}
			return records
		}
		require.Equal(t, loadEntries(), loadEntries())
	})
}
