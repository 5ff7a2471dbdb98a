package readahead

import (
	"fmt"
	"testing"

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
			files = append(files, f.addFile(filePath, minSize+f.random.Int64N(maxSize-minSize)))
		}
		return files
	}
	return productionShot{addKind("usda", 1000, 4*kiB, 32*kiB), addKind("tx", 250, 100*kiB, 4*miB), addKind("abc", 40, miB, 24*miB)}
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
