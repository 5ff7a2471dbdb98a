package readahead

import (
	"fmt"
	"path"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestListedFilesAreProposedWholeOnceTheTilesDiffer(t *testing.T) {
	for size, maxMissed := range map[int64]float64{300 * kiB: 0.1, 8 * miB: 1} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			runWithFixture(t, func(_ *testing.T, f *fixture) {
				files := f.addFiles("/textures", ".tx", 40, size)
				var listed []ListedFile
				for _, n := range files {
					n.isLeased, listed = true, append(listed, ListedFile{Name: path.Base(n.path), Node: n.Node, Ranges: []Range{{0, 16 * kiB}}, IsConfirmed: true})
				}
				f.predictor.ListFiles(f.caller.TaskKey, listed)
				f.readTiles(files, 1)
				f.requireShares(maxTileAmplification*(1-maxMissed)+0.01, maxMissed)
			})
		})
	}
}

// The kernel has the pages of the last frame's files, so the task's use of them is seen only as lookups.
func TestCachedFilesOfAProfileLeaveRoomForNewOnes(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		cached, added := f.addFiles("/shot/textures", ".tx", 200, 2*miB), f.addFiles("/shot/caches", ".abc", 4, 4*miB)
		for _, n := range cached {
			n.isLocal = true
		}
		f.listFiles(slices.Concat(cached, added))
		f.visitFiles(cached, 4, func(Caller, *fakeNode) {})
		require.EqualValues(t, 4*4*miB, f.unreadBytes)
	})
}

func TestListedTilesAreProposedAsLongAsTheyAreRead(t *testing.T) {
	for _, shift := range []int64{0, miB} {
		t.Run(fmt.Sprint("shift=", shift), func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				files, tile := f.addFiles("/textures", ".tx", 200, 8*miB), Range{4 * miB, 64 * kiB}
				var listed []ListedFile
				for _, n := range files {
					n.isLeased, listed = true, append(listed, ListedFile{Name: path.Base(n.path), Node: n.Node, Ranges: []Range{tile}, IsConfirmed: true})
				}
				f.predictor.ListFiles(f.caller.TaskKey, listed)
				f.visitFiles(files, 1, func(_ Caller, n *fakeNode) { f.readRange(n, tile.Offset+shift, tile.Length) })
				require.LessOrEqual(t, f.unreadBytes, int64(initialTileWindow))
				require.Equal(t, shift == 0, f.missedBytes == 0)
			})
		})
	}
}
