package readahead

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/version"
)

func TestOwnDirectoryIsPredictedAfterDistantGuessesHaveFilledTheBudget(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		files := f.addFiles("/shot/layers", "", 200, 8*kiB)
		f.predictor.updateTask(f.caller.TaskKey, func(t *task) {
			var distant charge
			t.markReserved(&distant, walkReserve)
			t.adjustCharge(&distant, 2*maxStartAllowance)
			t.expireCharge(&distant)
		})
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
