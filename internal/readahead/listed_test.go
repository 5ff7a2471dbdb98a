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
