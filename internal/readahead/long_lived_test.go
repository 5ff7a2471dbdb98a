package readahead

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/version"
)

// fillBudget stands for distant guesses that were wrong.
func fillBudget(t *task) {
	var distant charge
	t.markReserved(&distant, walkReserve)
	t.adjustCharge(&distant, 2*maxStartAllowance)
	t.expireCharge(&distant)
}

func TestOwnDirectoryIsPredictedAfterDistantGuessesHaveFilledTheBudget(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		files := f.addFiles("/shot/layers", "", 200, 8*kiB)
		f.predictor.updateTask(f.caller.TaskKey, fillBudget)
		f.readFiles(files)
		assert.Less(t, f.missedCount, 30)
	})
}

func TestWriterThatLoadsItsOwnFilesIsPredicted(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		files := f.addFiles("/shot/layers", "", 200, 8*kiB)
		f.overwriteFiles(files, 1)
		for _, n := range files {
			n.isLeased = false
		}
		f.missedCount = 0
		for _, n := range files {
			f.lookUp(f.caller, n) // for a stat
			f.lookUp(f.caller, n)
			f.predictor.RecordOpen(f.caller, n.Node)
		}
		assert.Less(t, f.missedCount, 30)
	})
}

func TestCachedCallsPassAHeldLockAndKeepTheirOrder(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		files := f.addFiles("/shot/layers", "", 3, kiB)
		f.predictor.updateTask(f.caller.TaskKey, func(held *task) {
			for _, n := range files {
				f.predictor.RecordLookup(f.caller, n.parent.Node, version.Entry{Name: n.path, Identity: n.Identity, Kind: n.Root.Kind}, true, n.parent.locate)
				f.predictor.RecordOpen(f.caller, n.Node)
			}
			require.Zero(t, held.usedFileCount)
		})
		time.Sleep(tickInterval + time.Millisecond)
		f.predictor.updateTask(f.caller.TaskKey, func(held *task) {
			assert.Equal(t, len(files), held.usedFileCount)
			assert.Equal(t, files[2].path, held.position.lastName)
		})
	})
}

func TestLoadAfterOneWithAProfileIsWalkedAtOnce(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		listed, unlisted := f.addFiles("/shots/a", "", 100, kiB), f.addFiles("/shots/b", "", 100, kiB)
		f.listFiles(listed)
		f.readFiles(listed)
		time.Sleep(LoadGap)
		f.missedCount = 0
		f.readFiles(unlisted)
		assert.Less(t, f.missedCount, 6)
	})
}

func TestRepeatedLoadGetsChangedAndReplacedFilesWithTheirData(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const directoryCount, filesPerDirectory = 8, 10
		var files []*fakeNode
		for index := range directoryCount {
			files = append(files, f.addFiles(fmt.Sprintf("/shot/%d", index), ".usda", filesPerDirectory, 40*kiB)...)
		}
		f.readFiles(files)
		files[0].isLeased = false
		for index := filesPerDirectory; index < len(files); index += filesPerDirectory {
			replaced := files[index]
			replaced.isLeased, replaced.parent.isLeased, replaced.parent.isFound = false, false, false
			replaced.parent.children = replaced.parent.children[1:]
			replaced.parent.Root.Content.Size--
			delete(f.byPath, replaced.path)
			files[index] = f.addFile(replaced.path, 40*kiB)
			files[index].Pointer.Version[0]++
		}
		f.missedCount, f.missedBytes = 0, 0
		f.readFiles(files)
		assert.LessOrEqual(t, f.missedCount, 2)
		assert.Zero(t, f.missedBytes)
	})
}

func TestDirectoryThatAProfileLacksCostsOneWait(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		listed, unlisted := f.addFiles("/shot", ".usda", 100, kiB), f.addFiles("/asset", ".usda", 6, kiB)
		f.listFiles(listed)
		f.readFiles(listed)
		f.missedCount = 0
		f.readFiles(unlisted)
		assert.LessOrEqual(t, f.missedCount, 2, "the directory and its first file")
	})
}

func TestSeriesOfWrittenDirectoriesIsPredictedWithAFullBudget(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		var files []*fakeNode
		for index := range 12 {
			files = append(files, f.addFiles(fmt.Sprintf("/shot/layer%02d/v1", index), ".usda", 25, 8*kiB)...)
			f.predictor.extendBackoff(files[len(files)-1].parent.Identity)
		}
		output := f.addFiles("/shot/output", ".usda", 25, 8*kiB)
		f.predictor.updateTask(f.caller.TaskKey, fillBudget)
		f.readFiles(files[:75])
		f.missedCount = 0
		f.readFiles(files[75:])
		assert.LessOrEqual(t, f.missedCount, 9, "of 27 without the series")
		assert.Zero(t, countPreloaded(output))
	})
}

func TestSearchPathThatTheTaskHasJustWrittenIsPredicted(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		var modules []*fakeNode
		for index := range 100 {
			modules = append(modules, f.addFile(fmt.Sprintf("/packages/p%02d/1.0/python/module.py", index), kiB))
		}
		f.overwriteFiles(modules[:1], 1)
		time.Sleep(time.Millisecond)
		for _, n := range f.byPath {
			n.Root.ChangeTime = time.Now()
		}
		f.missedCount = 0
		for _, module := range modules {
			f.lookUp(f.caller, module.parent)
		}
		assert.Less(t, f.missedCount, 40, "of 300 directories")
		assert.Zero(t, countPreloaded(modules))
		f.missedCount = 0
		f.readFiles(f.shuffleFiles(modules))
		assert.Less(t, f.missedCount, 15, "of 100 files")
	})
}

func TestWriterThatCreatesDirectoriesIsNotSearching(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.overwriteFiles(f.addFiles("/log", "", 1, kiB), 1)
		other := f.addFile("/out/other/file", kiB).parent
		for index := range 4 * minSearchedChildCount {
			created := f.addNode(fmt.Sprintf("/out/%02d", index), version.KindDirectory, 0)
			created.parent.Pointer.Version[1]++
			f.lookUp(f.caller, created)
		}
		assert.False(t, other.isPreloaded)
	})
}
