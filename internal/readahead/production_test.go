package readahead

import (
	"fmt"
	"math"
	"path"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// productionShot has the files of each kind in name order.
type productionShot struct{ layers, textures, caches []*fakeNode }

// shotLayouts give the directory of a file from its kind and the number of its asset.
var shotLayouts = map[string]string{"by kind": "%[1]s/%[2]s/%02[3]d", "by asset": "%[1]s/%02[3]d/%[2]s", "mixed": "%[1]s/%02[3]d%.0[2]s"}

func (f *fixture) addProductionShot(directory, layout string) productionShot {
	addKind := func(kind string, fileCount int, minSize, maxSize int64) (files []*fakeNode) {
		for index := range fileCount {
			filePath := fmt.Sprintf("%s/%04d.%s", fmt.Sprintf(layout, directory, kind, index*40/fileCount), index, kind)
			files = append(files, f.addFile(filePath, int64(float64(minSize)*math.Pow(float64(maxSize)/float64(minSize), f.random.Float64()))))
		}
		return files
	}
	return productionShot{addKind("usda", 1000, 4*kiB, 32*kiB), addKind("tx", 250, 128*kiB, 8*miB), addKind("abc", 20, 8*miB, 64*miB)}
}

func (f *fixture) readTiles(files []*fakeNode, threadCount int) {
	tiles := map[*fakeNode][]int64{}
	for _, n := range files {
		for range 8 {
			tiles[n] = append(tiles[n], f.random.Int64N(n.getSize()/pageLength)*pageLength)
		}
	}
	f.visitFiles(files, threadCount, func(caller Caller, n *fakeNode) {
		f.readRangeAs(caller, n, 0, 16*kiB)
		for _, offset := range tiles[n] {
			f.readRangeAs(caller, n, offset, 20*kiB)
		}
	})
}

// runWithShots calls test for each layout, order and number of threads, on a shot between two others.
func runWithShots(t *testing.T, test func(t *testing.T, f *fixture, shot productionShot, isShuffled bool, threadCount int)) {
	for name, layout := range shotLayouts {
		for _, isShuffled := range []bool{false, true} {
			for _, threadCount := range []int{1, 4, 64} {
				t.Run(fmt.Sprintf("%s, isShuffled=%t, %d threads", name, isShuffled, threadCount), func(t *testing.T) {
					runWithFixture(t, func(t *testing.T, f *fixture) {
						f.addProductionShot("/shots/a", layout)
						f.addProductionShot("/shots/c", layout)
						shot := f.addProductionShot("/shots/b", layout)
						if isShuffled {
							shot = productionShot{f.shuffleFiles(shot.layers), f.shuffleFiles(shot.textures), f.shuffleFiles(shot.caches)}
						}
						test(t, f, shot, isShuffled, threadCount)
						for _, n := range f.byPath {
							require.False(t, n.isPreloaded && n.path != "/shots" && n.path != "/" && n.path[:8] != "/shots/b", n.path)
						}
					})
				})
			}
		}
	}
}

func TestShotThatIsReadWhole(t *testing.T) {
	runWithShots(t, func(t *testing.T, f *fixture, shot productionShot, isShuffled bool, threadCount int) {
		f.readFilesOnThreads(shot.layers, threadCount)
		t.Logf("layers: %d missed lookups, %d loads, %d KiB missed", f.missedCount, f.preloadCount, f.missedBytes/kiB)
		assert.Less(t, f.missedCount, 150+8*threadCount)
		f.readFilesOnThreads(shot.textures, threadCount)
		if !isShuffled {
			assert.Greater(t, f.unreadBytes, int64(64*miB), "bytes of caches that are proposed when the textures end")
		}
		f.readFilesOnThreads(shot.caches, threadCount)
		f.requireShares(0, 0.04+float64(threadCount)/500)
	})
}

func TestShotThatIsReadSparsely(t *testing.T) {
	runWithShots(t, func(t *testing.T, f *fixture, shot productionShot, _ bool, threadCount int) {
		f.readFilesOnThreads(shot.layers, threadCount)
		f.readTiles(shot.textures, threadCount)
		t.Logf("after the textures: %d MiB read, %d MiB missed, %d MiB unread", f.readBytes/miB, f.missedBytes/miB, f.unreadBytes/miB)
		f.readFilesOnThreads(f.shuffleFiles(shot.caches)[:len(shot.caches)/4], threadCount)
		f.requireShares(0.3, 0.3)
	})
}

// Each read that was not proposed is a round trip on which the next depends.
func TestDependentReadsOfASparseTask(t *testing.T) {
	for name, c := range map[string]struct {
		expectedBytes  int64
		maxMissedCount int
	}{"without a profile": {0, 1500}, "with a profile": {180 * miB, 1100}} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				shot := f.addProductionShot("/shot", shotLayouts["by kind"])
				if c.expectedBytes > 0 {
					f.predictor.RecordProfile(f.caller.TaskKey, c.expectedBytes)
					f.listFilesWithOtherTiles(slices.Concat(shot.layers, shot.textures))
				}
				f.readFilesOnThreads(shot.layers, 4)
				f.missedReadCount = 0
				f.readTiles(shot.textures, 4)
				t.Logf("%d of %d reads were missed", f.missedReadCount, 9*len(shot.textures))
				assert.Less(t, f.missedReadCount, c.maxMissedCount)
				f.readFilesOnThreads(shot.caches[:len(shot.caches)/4], 4)
				f.requireShares(maxWastedShare, 0.25)
			})
		})
	}
}

// The profile also lists the caches of its last task, which this one does not read.
func TestSmallTexturesWithVaryingTilesLoadDuringTheLayers(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		shot := f.addProductionShot("/shot", shotLayouts["by kind"])
		f.listFiles(shot.layers)
		f.predictor.RecordProfile(f.caller.TaskKey, 180*miB)
		f.listTexturesWithVaryingTiles(shot.textures)
		f.listFiles(shot.caches[15:])
		f.readFilesOnThreads(shot.layers, 4)
		assert.Greater(t, f.unreadBytes, int64(40*miB), "bytes that are proposed when the layers end")
		for _, n := range slices.Concat(shot.textures, shot.caches) {
			assert.False(t, n.getSize() > 2*miB && n.isProposed[len(n.isProposed)-1], "%s has %d bytes, and is proposed whole", n.path, n.getSize())
		}
		f.missedReadCount = 0
		f.readTiles(shot.textures, 4)
		t.Logf("%d of %d reads were missed", f.missedReadCount, 9*len(shot.textures))
		assert.Less(t, f.missedReadCount, 1100)
		f.readFilesOnThreads(shot.caches[:5], 4)
		f.requireShares(maxWastedShare, 0.25)
	})
}

// listFilesWithOtherTiles stands for the profile of one task that has read the start and random tiles of each file.
func (f *fixture) listFilesWithOtherTiles(files []*fakeNode) {
	var listed []ListedFile
	for _, n := range files {
		ranges := []Range{{0, 32 * kiB}}
		for range 8 {
			ranges = append(ranges, Range{f.random.Int64N(n.getSize()/pageLength) * pageLength, 20 * kiB})
		}
		n.isLeased, listed = true, append(listed, ListedFile{Name: path.Base(n.path), Node: n.Node, Ranges: MergeRanges(ranges), IsConfirmed: true})
	}
	f.predictor.ListFiles(f.caller.TaskKey, listed)
}

func TestFinishedLoadOfAnotherTaskSavesDependentReads(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		shot := f.addProductionShot("/shot", shotLayouts["by kind"])
		f.readFilesOnThreads(shot.layers, 4)
		f.missedReadCount = 0
		f.readTiles(shot.textures[:len(shot.textures)/5], 4)
		f.predictor.RecordFinishedLoad(f.caller.TaskKey, 180*miB)
		f.readTiles(shot.textures[len(shot.textures)/5:], 4)
		t.Logf("%d of %d reads were missed", f.missedReadCount, 9*len(shot.textures))
		assert.Less(t, f.missedReadCount, 1100)
		f.readFilesOnThreads(shot.caches[:len(shot.caches)/4], 4)
		f.requireShares(maxWastedShare, 0.25)
	})
}

// A task that follows a running one gets its full allowance only when that has ended.
func TestCachesOfARunningTaskLeaveTheRoomToTextures(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		shot := f.addProductionShot("/shot", shotLayouts["by kind"])
		f.listFiles(shot.layers)
		f.listTexturesWithVaryingTiles(shot.textures[:100])
		f.listFiles(shot.caches[15:])
		f.readFilesOnThreads(shot.layers, 4)
		for _, n := range shot.caches {
			assert.False(t, n.isProposed[0], "%s is proposed before any texture was read", n.path)
		}
	})
}

func (f *fixture) listTexturesWithVaryingTiles(files []*fakeNode) {
	var listed []ListedFile
	for _, n := range files {
		n.isLeased, listed = true, append(listed, ListedFile{Name: path.Base(n.path), Node: n.Node, Ranges: []Range{{0, 16 * kiB}}, VaryingBytes: 160 * kiB, IsConfirmed: true})
	}
	f.predictor.ListFiles(f.caller.TaskKey, listed)
}

// The tiles of a small texture sometimes follow each other closely enough to form a run.
func TestOneSequentialRunLeavesAClassTiled(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		shot, other := f.addProductionShot("/shot", shotLayouts["by kind"]), f.addFile("/library/other.tx", 2*miB)
		f.readRange(other, miB, 300*kiB)
		f.readFilesOnThreads(shot.layers, 1)
		f.predictor.RecordFinishedLoad(f.caller.TaskKey, 180*miB)
		f.missedReadCount = 0
		f.readTiles(shot.textures, 4)
		t.Logf("%d of %d reads were missed", f.missedReadCount, 9*len(shot.textures))
		assert.Less(t, f.missedReadCount, 1100)
	})
}

// The link limits a task while it reads caches, so each wrong byte then delays it.
func TestListedCachesStopOnceATaskReadsOthers(t *testing.T) {
	for name, readIndex := range map[string]int{"other caches": 0, "the listed caches": 15} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				shot := f.addProductionShot("/shot", shotLayouts["by kind"])
				f.listFiles(shot.layers)
				f.listTexturesWithVaryingTiles(shot.textures)
				f.listFiles(shot.caches[15:])
				f.readFilesOnThreads(shot.layers, 4)
				f.readTiles(shot.textures, 4)
				unreadBytes, missedBytes := f.unreadBytes, f.missedBytes
				f.readFilesOnThreads(shot.caches[readIndex:readIndex+5], 1)
				synctest.Wait()
				t.Logf("during the caches: %d MiB wasted, %d KiB missed", (f.unreadBytes-unreadBytes)/miB, (f.missedBytes-missedBytes)/kiB)
				assert.Less(t, f.unreadBytes-unreadBytes, int64(2*minClassWindow))
				if readIndex > 0 {
					assert.Zero(t, f.missedBytes-missedBytes)
				}
			})
		})
	}
}

func TestTileThatTakesTwoReadsWaitsOnce(t *testing.T) {
	for name, continuationLength := range map[string]int64{"one read": 0, "two reads": 16 * kiB} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				const fileCount, tileCount = 20, 8
				for fileIndex := range fileCount {
					n := f.addFile(fmt.Sprintf("/textures/%02d.tx", fileIndex), 32*miB)
					for _, tileIndex := range f.random.Perm(31)[:tileCount] {
						offset := int64(tileIndex+1) * miB
						if f.readRange(n, offset, 8*kiB); continuationLength > 0 {
							f.readRange(n, offset+8*kiB, continuationLength)
						}
					}
				}
				assert.LessOrEqual(t, f.missedReadCount, fileCount*tileCount+minContinuedCount)
				assert.Zero(t, f.unreadBytes)
			})
		})
	}
}
