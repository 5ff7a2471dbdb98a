package readahead

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/pumalo/pumalo/internal/sliceutil"
)

// A process can outlive its loads, and run several at once. What one prediction has wasted must not end all others.

func TestWrongProfileLeavesTheWalkItsRoots(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		other, shot := f.addProductionShot("/shots/a", shotLayouts["by kind"]), f.addProductionShot("/shots/b", shotLayouts["by kind"])
		f.predictor.RecordProfile(f.caller.TaskKey, 0)
		f.listFiles(other.layers)
		f.readFilesOnThreads(shot.layers, 4)
		t.Logf("%d missed lookups, %d loads", f.missedCount, f.preloadCount)
		assert.Less(t, f.missedCount, 200)
	})
}

func TestLoadThatFollowsAWastefulOneIsPredicted(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		first, second := f.addProductionShot("/shots/a", shotLayouts["by kind"]), f.addProductionShot("/shots/b", shotLayouts["by kind"])
		f.predictor.RecordProfile(f.caller.TaskKey, 240*miB)
		f.listFilesWithOtherTiles(slices.Concat(first.layers, first.textures))
		f.listFiles(first.caches[len(first.caches)/2:])
		f.readFilesOnThreads(first.layers, 4)
		f.readTiles(first.textures, 4)
		f.missedCount = 0
		f.readFilesOnThreads(second.layers, 4)
		f.readTiles(second.textures, 4)
		missedBytes, readBytes := f.missedBytes, f.readBytes
		f.readFilesOnThreads(second.caches[:len(second.caches)/4], 4)
		missedShare := float64(f.missedBytes-missedBytes) / float64(f.readBytes-readBytes)
		t.Logf("%d missed lookups, %.2f of the caches missed, %d MiB unread of %d", f.missedCount, missedShare, f.unreadBytes/miB, f.readBytes/miB)
		assert.Less(t, f.missedCount, 250)
		assert.Less(t, missedShare, 0.1)
	})
}

// The first load has wasted its allowance on small textures, and earns that only with its caches.
func TestLoadThatOverlapsAnotherGetsItsAllowanceAsThatEnds(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		first, second := f.addProductionShot("/shots/a", shotLayouts["by kind"]), f.addProductionShot("/shots/b", shotLayouts["by kind"])
		readLayers := func(shot productionShot) {
			f.predictor.RecordProfile(f.caller.TaskKey, 180*miB)
			f.listFilesWithOtherTiles(shot.layers)
			f.listTexturesWithVaryingTiles(shot.textures)
			f.readFilesOnThreads(shot.layers, 4)
		}
		readLayers(first)
		f.readTiles(first.textures, 4)
		readLayers(second)
		f.listFiles(first.caches[:5])
		f.readFilesOnThreads(first.caches[:5], 4)
		f.missedReadCount = 0
		f.readTiles(second.textures, 4)
		t.Logf("%d of %d reads were missed", f.missedReadCount, 9*len(second.textures))
		assert.Less(t, f.missedReadCount, 1100)
		f.readFilesOnThreads(second.caches[:5], 4)
		f.requireShares(maxWastedShare, 0.25)
	})
}

func TestCachesThatALoadHasSkippedGetNoRoomOfTheNext(t *testing.T) {
	for name, c := range map[string]struct {
		readCacheCount int
		gap            time.Duration
	}{"after other caches": {5, 0}, "after a gap": {0, time.Second}} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				first, second := f.addProductionShot("/shots/a", shotLayouts["by kind"]), f.addProductionShot("/shots/b", shotLayouts["by kind"])
				f.listFiles(first.layers)
				f.predictor.RecordProfile(f.caller.TaskKey, 180*miB)
				f.listTexturesWithVaryingTiles(first.textures)
				f.listFiles(first.caches[15:])
				f.readFilesOnThreads(first.layers, 4)
				f.readTiles(first.textures, 4)
				f.readFilesOnThreads(first.caches[:c.readCacheCount], 4)
				time.Sleep(c.gap)
				countProposedPages := func() (pageCount int) {
					synctest.Wait()
					for _, n := range first.caches[15:] {
						pageCount += len(sliceutil.Filter(n.isProposed, func(isProposed bool) bool { return isProposed }))
					}
					return pageCount
				}
				expectedPageCount := countProposedPages()
				f.predictor.RecordProfile(f.caller.TaskKey, 180*miB)
				f.listFilesWithOtherTiles(second.layers)
				f.readFilesOnThreads(second.layers, 4)
				assert.Equal(t, expectedPageCount, countProposedPages())
			})
		})
	}
}
