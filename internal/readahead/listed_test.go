package readahead

import (
	"fmt"
	"path"
	"testing"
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
