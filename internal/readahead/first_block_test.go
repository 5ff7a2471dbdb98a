package readahead

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/sliceutil"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// addNeighbors adds 30 files, and reports them as the lookup of directory does.
func (f *fixture) addNeighbors(directory string, size int64) (files []*fakeNode) {
	for index := range 30 {
		files = append(files, f.addFile(fmt.Sprintf("%s/%02d.tx", directory, index), size))
	}
	f.predictor.ListNeighbors(f.taskID, sliceutil.Map(files, func(n *fakeNode) tree.Child { return tree.Child{Name: n.path, Node: n.Node} }))
	return files
}

func TestNeighborsOfWholeFilesGetWholeFirstBlocks(t *testing.T) {
	for _, size := range []int64{200 * kiB, 2 * miB} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				files := f.addNeighbors("/textures", size)
				f.readFiles(files[:1])
				for _, n := range files[1:] {
					require.NotContains(t, n.isProposed[:min(size, version.BlockSize)/pageLength], false, n.path)
				}
			})
		})
	}
}

func TestNeighborsOfTiledFilesGetOnlyHeadersThatAreRead(t *testing.T) {
	for firstTile, maxMissed := range []float64{0.76, 1} {
		t.Run(fmt.Sprint("firstTile=", firstTile), func(t *testing.T) {
			runWithFixture(t, func(_ *testing.T, f *fixture) {
				for directory := range 10 {
					for _, n := range f.addNeighbors(fmt.Sprint("/", directory), 8*miB) {
						for tile := range 4 {
							f.readRange(n, int64(firstTile+tile)*miB, 16*kiB)
						}
					}
				}
				f.requireShares(0, maxMissed)
			})
		})
	}
}

func TestLookupsWithoutReadsWasteOneAllowance(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for directory := range 100 {
			f.addNeighbors(fmt.Sprint("/", directory), 64*kiB)
		}
		require.EqualValues(t, minFirstBlockAllowance, f.unreadBytes)
	})
}

func TestLongTaskEarnsRoomForFirstBlocksOfANewClass(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.addNeighbors("/unread", 64*kiB)
		f.readFiles([]*fakeNode{f.addFile("/caches/1.abc", 20*miB)})
		for _, n := range f.addNeighbors("/textures", 64*kiB) {
			require.True(t, n.isProposed[0], n.path)
		}
	})
}

func TestSmallFirstReadFetchesAWholeBlockOnlyForAClassThatIsReadWhole(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.readFiles([]*fakeNode{f.addFile("/a/1.abc", miB)})
		for filePath, expected := range map[string]bool{"/b/2.abc": true, "/c/3.tx": false} {
			n := f.addFile(filePath, miB)
			f.readRange(n, 0, pageLength)
			require.Equal(t, expected, !slices.Contains(n.isProposed[1:version.BlockSize/pageLength], false), filePath)
		}
	})
}
