package readahead

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const filesPerAsset = 12

// addShot adds about 12 MiB for each asset, and returns the files in name order.
func (f *fixture) addShot(directory string, assetCount int) (files []*fakeNode) {
	for index := range assetCount * filesPerAsset {
		suffix, medianSize := []string{"usda", "abc", "exr"}[index%3], []float64{6e3, 1.2e6, 0.8e6}[index%3]
		size := 1 + int64(medianSize*math.Exp(f.random.NormFloat64()))
		files = append(files, f.addFile(fmt.Sprintf("%s/%03d/%02d.%s", directory, index/filesPerAsset, index%filesPerAsset, suffix), size))
	}
	return files
}

func (f *fixture) shuffleFiles(files []*fakeNode) []*fakeNode {
	files = slices.Clone(files)
	f.random.Shuffle(len(files), func(a, b int) { files[a], files[b] = files[b], files[a] })
	return files
}

// selectRuns returns the first runLength of each period files.
func selectRuns(files []*fakeNode, runLength, period int) (selected []*fakeNode) {
	for run := range slices.Chunk(files, period) {
		selected = append(selected, run[:runLength]...)
	}
	return selected
}

func TestSubtreeOrders(t *testing.T) {
	type files = []*fakeNode
	for _, c := range []struct {
		name                 string
		order                func(*fixture, files) files
		maxWasted, maxMissed float64
	}{
		{"name order", func(_ *fixture, all files) files { return all }, 0, 0.005},
		{"from the middle", func(_ *fixture, all files) files { return slices.Concat(all[len(all)/2:], all[:len(all)/2]) }, 0, 0.005},
		{"reverse order", func(_ *fixture, all files) files { slices.Reverse(all); return all }, 0, 0.15},
		{"random order", (*fixture).shuffleFiles, 0, 0.15},
		{"random half", func(f *fixture, all files) files { return f.shuffleFiles(all)[:len(all)/2] }, maxWastedShare, 0.15},
		{"one of each two files", func(_ *fixture, all files) files { return selectRuns(all, 1, 2) }, maxWastedShare, 0.15},
		{"first half", func(_ *fixture, all files) files { return all[:len(all)/2] }, maxWastedShare, 0.01},
		{"one of each two directories", func(_ *fixture, all files) files { return selectRuns(all, filesPerAsset, 2*filesPerAsset) }, maxWastedShare, 0.15},
		{"one file of each directory", func(_ *fixture, all files) files { return selectRuns(all[1:], 1, filesPerAsset) }, maxWastedShare, 0.15},
	} {
		t.Run(c.name, func(t *testing.T) {
			runWithFixture(t, func(_ *testing.T, f *fixture) {
				f.addShot("/shots/a", 4)
				f.addShot("/shots/c", 4)
				f.readFiles(c.order(f, f.addShot("/shots/b", 60)))
				f.requireShares(c.maxWasted, c.maxMissed)
			})
		})
	}
}

func TestWindowOfATaskThatReadsEverything(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		files := f.addShot("/shot", 130)
		for _, next := range []struct{ readBytes, minAheadBytes int64 }{{16 * miB, 16 * miB}, {400 * miB, 90 * miB}, {1000 * miB, 130 * miB}} {
			for ; f.readBytes < next.readBytes; files = files[1:] {
				f.readFiles(files[:1])
			}
			require.GreaterOrEqual(t, f.unreadBytes, next.minAheadBytes, "after %d MiB", next.readBytes/miB)
		}
		require.LessOrEqual(t, f.peakUnreadBytes, int64(maxAheadBytes+2*miB))
	})
}

func TestCrowdOrProfileRaisesTheFirstWindow(t *testing.T) {
	for name, addEvidence := range map[string]func(*fixture, productionShot) (read []*fakeNode){
		"crowd": func(f *fixture, shot productionShot) []*fakeNode {
			f.predictor.RecordCrowd(f.caller.TaskKey)
			return slices.Concat(shot.layers, shot.textures[:10])
		},
		"profile": func(f *fixture, shot productionShot) []*fakeNode {
			f.listFiles(slices.Concat(shot.layers[:500], shot.textures))
			f.predictor.RecordProfile(f.caller.TaskKey, 1000*miB)
			return shot.layers[:400]
		},
		"none": func(_ *fixture, shot productionShot) []*fakeNode {
			return slices.Concat(shot.layers, shot.textures[:10])
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				f.readFiles(addEvidence(f, f.addProductionShot("/shot", shotLayouts["by kind"])))
				require.Equal(t, name != "none", f.unreadBytes > 2*maxStartAllowance, "%d bytes are unread", f.unreadBytes)
			})
		})
	}
}

func TestWindowFitsIntoASmallCache(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const smallCacheBytes = 128 * miB
		f.predictor = New(t.Context(), f, smallCacheBytes, nil)
		f.readFiles(f.addShot("/shot", 24))
		f.requireShares(0, 0.01)
		require.LessOrEqual(t, f.peakUnreadBytes, int64(smallCacheBytes/4))
	})
}

func (f *fixture) addSmallFiles(fileCount int) (files []*fakeNode) {
	for index := range fileCount {
		files = append(files, f.addFile(fmt.Sprintf("/frames/%05d.dat", index), 1+f.random.Int64N(40*kiB)))
	}
	return files
}

func TestHalfOfManySmallFilesLoadsFewOtherRoots(t *testing.T) {
	for name, selectFiles := range map[string]func(*fixture, []*fakeNode) []*fakeNode{
		"first half":            func(_ *fixture, all []*fakeNode) []*fakeNode { return all[:len(all)/2] },
		"random half":           func(f *fixture, all []*fakeNode) []*fakeNode { return f.shuffleFiles(all)[:len(all)/2] },
		"one of each two files": func(_ *fixture, all []*fakeNode) []*fakeNode { return selectRuns(all, 1, 2) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(_ *testing.T, f *fixture) {
				files := f.addSmallFiles(20000)
				f.readFiles(selectFiles(f, files))
				f.requireShares(maxWastedShare, 1)
			})
		})
	}
}

func TestDirectoryOfManySmallFiles(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		files := f.addSmallFiles(20000)
		f.readFiles(files)
		f.requireShares(0, 0.01)
		require.Less(t, f.loadedCount, len(files)+100)
	})
}

func TestOneOfSeveralVersionsOfEachAsset(t *testing.T) {
	for _, isShuffled := range []bool{false, true} {
		t.Run(fmt.Sprint("isShuffled=", isShuffled), func(t *testing.T) {
			runWithFixture(t, func(_ *testing.T, f *fixture) {
				var latest []*fakeNode
				for asset := range 30 {
					f.addShot(fmt.Sprintf("/assets/%02d/v1", asset), 1)
					f.addShot(fmt.Sprintf("/assets/%02d/v2", asset), 1)
					latest = append(latest, f.addShot(fmt.Sprintf("/assets/%02d/v3", asset), 1)...)
				}
				if isShuffled {
					latest = f.shuffleFiles(latest)
				}
				f.readFiles(latest)
				f.requireShares(maxWastedShare, 0.15)
			})
		})
	}
}

func TestHeaderScanProposesOnlyHeaders(t *testing.T) {
	for _, hasSidecars := range []bool{false, true} {
		t.Run(fmt.Sprint("hasSidecars=", hasSidecars), func(t *testing.T) {
			runWithFixture(t, func(_ *testing.T, f *fixture) {
				var files []*fakeNode
				for index := range 500 {
					if files = append(files, f.addFile(fmt.Sprintf("/plates/%03d.exr", index), 4*miB)); hasSidecars {
						files = append(files, f.addFile(fmt.Sprintf("/plates/%03d.json", index), 2*kiB))
					}
				}
				f.visitFiles(files, 1, func(_ Caller, n *fakeNode) { f.readRange(n, 0, 16*kiB) })
				f.requireShares(0.01, 0.02)
			})
		})
	}
}

func TestTiledTexturesGetOnlyTheirHeaders(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		var files []*fakeNode
		for index := range 200 {
			files = append(files, f.addFile(fmt.Sprintf("/textures/%03d.tx", index), 16*miB))
		}
		f.visitFiles(files, 1, func(_ Caller, n *fakeNode) {
			for tile := range int64(8) {
				f.readRange(n, tile*2*miB, 16*kiB)
			}
		})
		f.requireShares(0, 0.88)
	})
}

func TestProfileCoversAnyOrder(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		files := f.shuffleFiles(f.addShot("/shot", 60))[:30*filesPerAsset]
		f.listFiles(files)
		f.readFiles(files)
		f.requireShares(0.05, 0.005)
	})
}

func TestWrongProfile(t *testing.T) {
	for name, selectFiles := range map[string]func([]*fakeNode) (listed, read []*fakeNode){
		"other half":       func(all []*fakeNode) (_, _ []*fakeNode) { return all[:len(all)/2], all[len(all)/2:] },
		"other files":      func(all []*fakeNode) (_, _ []*fakeNode) { return selectRuns(all[1:], 1, 2), selectRuns(all, 1, 2) },
		"one of two files": func(all []*fakeNode) (_, _ []*fakeNode) { return all, selectRuns(all, 1, 2) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(_ *testing.T, f *fixture) {
				listed, read := selectFiles(f.addShot("/shot", 60))
				f.listFiles(listed)
				f.readFiles(read)
				f.requireShares(maxWastedShare, 0.2)
			})
		})
	}
}

// Until it stops, such a task is equal to one that reads everything, so it wastes that task's window.
func TestTaskThatStopsWithinItsProfileWastesOneWindow(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		files := f.addShot("/shot", 60)
		f.listFiles(files)
		f.readFiles(files[:len(files)/2])
		f.requireShares(maxWastedShare, 0.005)
	})
}

func TestProfileCoversATaskThatBeginsWithItsOwnFiles(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		files := f.shuffleFiles(f.addShot("/shot", 60))
		f.listFiles(files)
		f.readFiles([]*fakeNode{f.addFile("/caches/17.vdb", 100*miB)})
		f.readFiles(files)
		f.requireShares(0, 0.005)
	})
}

func TestFewFilesOfASiblingShotDoNotExtendTheWalk(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		f.addShot("/shots/a", 20)
		f.addShot("/shots/c", 20)
		f.readFiles([]*fakeNode{f.addFile("/shots/a/camera.usda", kiB), f.addFile("/shots/sequence.usda", kiB)})
		f.readFiles(f.addShot("/shots/b", 20))
		f.requireShares(0.01, 0.01)
	})
}

func TestWalkExtendsToSiblingShotsOfATaskThatReadsSeveral(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		third := f.addShot("/shots/c", 10)
		f.readFiles(slices.Concat(f.addShot("/shots/a", 10), f.addShot("/shots/b", 10)))
		require.NotContains(t, third[1].isProposed, false)
	})
}

// walkTree visits a directory as find does, or as ls -lR does if looksUpFiles.
func (f *fixture) walkTree(directory *fakeNode, looksUpFiles bool) {
	f.predictor.RecordListing(f.caller, directory.Node, directory.locate)
	var subdirectories []*fakeNode
	for _, entry := range directory.children {
		n := f.byID[entry.Identity]
		if n.IsDirectory() {
			subdirectories = append(subdirectories, n)
		}
		if looksUpFiles {
			f.lookUp(f.caller, n)
		}
	}
	for _, n := range subdirectories {
		f.lookUp(f.caller, n)
		f.walkTree(n, looksUpFiles)
	}
}

func TestListingsLoadFilesOnlyForATaskThatLooksThemUp(t *testing.T) {
	for _, looksUpFiles := range []bool{false, true} {
		t.Run(fmt.Sprint("looksUpFiles=", looksUpFiles), func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				var files []*fakeNode
				for index := range 200 {
					files = append(files, f.addFiles(fmt.Sprintf("/tree/%d/%d/%d", index/40, index/8%5, index%8), fmt.Sprint(".", string(rune('a'+index%20))), 34, 20*kiB)...)
				}
				f.walkTree(f.byPath["/tree"], looksUpFiles)
				t.Logf("%d missed lookups, %d loads", f.missedCount, f.preloadCount)
				require.Less(t, f.missedCount, 20)
				require.Equal(t, looksUpFiles, countPreloaded(files) > 0)
				require.Zero(t, f.unreadBytes)
			})
		})
	}
}

func TestChangedFilesOfARepeatedLoadAreLoadedTogether(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		files := f.addShot("/shot", 10)
		f.readFiles(files)
		for _, n := range selectRuns(files, 1, filesPerAsset) {
			n.isLeased = false
		}
		f.missedCount = 0
		f.readFiles(files)
		require.LessOrEqual(t, f.missedCount, 2)
	})
}

func TestLaterLoadOfOneProcessDoesNotExtendTheWalkToSiblingShots(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		first, second, third := f.addShot("/shots/a", 10), f.addShot("/shots/b", 10), f.addShot("/shots/c", 10)
		f.readFiles(first)
		for range 2 * maxQuietTickCount {
			time.Sleep(tickInterval)
			f.lookUp(f.caller, first[0])
		}
		f.readFiles(second)
		require.Zero(t, countPreloaded(third))
	})
}

func TestFewAssetsOfALibraryLoadNoFilesOfOthers(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		var used, unused []*fakeNode
		for asset := range 20 {
			if files := f.addFiles(fmt.Sprintf("/library/%02d/v1", asset), ".usda", 10, 20*kiB); asset%5 == 0 {
				used = append(used, files...)
			} else {
				unused = append(unused, files...)
			}
		}
		f.readFiles(used)
		require.Zero(t, countPreloaded(unused))
		require.Less(t, f.missedCount, 20)
	})
}
