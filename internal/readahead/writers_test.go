package readahead

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (f *fixture) addFiles(directory, suffix string, fileCount int, size int64) (files []*fakeNode) {
	for index := range fileCount {
		files = append(files, f.addFile(fmt.Sprintf("%s/%04d%s", directory, index, suffix), size))
	}
	return files
}

func countPreloaded(files []*fakeNode) (count int) {
	for _, n := range files {
		if n.isPreloaded {
			count++
		}
	}
	return count
}

func (f *fixture) overwriteFiles(files []*fakeNode, threadCount int) {
	f.visitFiles(files, threadCount, func(caller Caller, n *fakeNode) { f.predictor.RecordWrite(caller, n.parent.Identity, n.Identity) })
}

func TestWriterLoadsNoOtherFile(t *testing.T) {
	for _, threadCount := range []int{1, 16} {
		t.Run(fmt.Sprint(threadCount), func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				others := slices.Concat(f.addFiles("/work/a", "", 16, kiB), f.addFiles("/work/d", "", 16, kiB))
				own := slices.Concat(f.addFiles("/work/b", "", 16, kiB), f.addFiles("/work/c", "", 16, kiB))
				for range 3 {
					f.overwriteFiles(own, threadCount)
				}
				require.Zero(t, countPreloaded(slices.Concat(others, own)))
			})
		})
	}
}

func TestOutputDirectoryOfAShotIsNotLoaded(t *testing.T) {
	for name, prepare := range map[string]func(f *fixture, frames []*fakeNode){
		"changed by another host": func(_ *fixture, frames []*fakeNode) {
			frames[0].parent.Root.ChangeTime, frames[0].parent.Root.Host = time.Now().Add(-10*time.Second), "render17"
		},
		"changed while the task runs": func(_ *fixture, frames []*fakeNode) { frames[0].parent.Root.ChangeTime = time.Now().Add(time.Second) },
		"written by an earlier task": func(f *fixture, frames []*fakeNode) {
			f.overwriteFiles(frames[:1], 1)
			f.caller.GroupID++
		},
		"control": nil,
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				files, frames := f.addShot("/shot", 20), f.addFiles("/shot/output", ".exr", 100, 2*miB)
				for _, n := range files { // The shot has just been published.
					n.parent.Root.ChangeTime = time.Now().Add(-time.Second)
				}
				if prepare != nil {
					prepare(f, frames)
				}
				f.readFiles(files)
				require.Less(t, f.missedCount, 20)
				require.Equal(t, prepare == nil, countPreloaded(frames) > 0)
			})
		})
	}
}

func TestRevokedLeasesStopTheWalkUntilTheFilesAreUsed(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		files, saved := f.addShot("/shot", 4), f.addFiles("/shot/work/artist", ".usda", 16, kiB)
		runTask := func(read []*fakeNode) (preloadedCount int) {
			f.mu.Lock()
			for _, n := range f.byPath {
				n.isLeased, n.isPreloaded, n.isFound = false, false, false
			}
			f.mu.Unlock()
			f.caller.GroupID++
			f.readFiles(read)
			f.mu.Lock()
			for _, n := range saved {
				n.isLeased = false
			}
			f.mu.Unlock()
			time.Sleep(2 * tickInterval)
			return countPreloaded(saved)
		}
		require.Equal(t, len(saved), runTask(files))
		require.Zero(t, runTask(files))
		time.Sleep(minBackoff)
		require.Equal(t, len(saved), runTask(files))
		time.Sleep(minBackoff)
		require.Zero(t, runTask(files), "the second backoff is twice as long")
		require.Greater(t, runTask(saved), len(saved)/2)
	})
}

// A monitor reads one new save or frame each second, in the process that also loads shots.
func TestOccasionalReadsOfNewFilesLoadNoNeighbors(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		frames := f.addFiles("/shot/output", ".json", 200, kiB)
		var saves []*fakeNode
		for machine := range 10 {
			saves = append(saves, f.addFiles(fmt.Sprint("/work/", machine), ".dat", 16, kiB)...)
		}
		f.readFiles(f.addShot("/shot/assets", 4))
		for index := range 10 {
			time.Sleep(time.Second)
			frames[0].parent.Root.ChangeTime, frames[0].parent.Root.Host, saves[16*index].Root.ChangeTime = time.Now(), "render17", time.Now()
			f.visitFiles([]*fakeNode{frames[index], saves[16*index]}, 1, func(caller Caller, n *fakeNode) {
				f.predictor.RecordOpen(caller, n.Node)
				f.readRange(n, 0, n.getSize())
			})
		}
		require.Zero(t, countPreloaded(slices.Concat(frames, saves)))
	})
}

func TestWriterThatLaterReadsItsFilesGetsTheirLeases(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		files := f.addFiles("/shot", ".usda", 100, kiB)
		f.overwriteFiles(files, 1)
		for _, n := range files {
			n.isLeased = false
		}
		f.missedCount = 0
		f.visitFiles(files, 1, func(caller Caller, n *fakeNode) { f.predictor.RecordOpen(caller, n.Node) })
		require.Less(t, f.missedCount, 2*minBurstCount)
	})
}

func TestLoadWaitsOnceInEachSmallDirectoryThatItsPeerHasWritten(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const directoryCount = 10
		var files []*fakeNode
		for index := range directoryCount {
			files = slices.Concat(files, f.addFiles(fmt.Sprint("/shot/layer", index), "", 25, kiB))
		}
		f.overwriteFiles(files, 1)
		for _, n := range files {
			n.isLeased = false
		}
		f.missedCount = 0
		f.visitFiles(files, 1, func(caller Caller, n *fakeNode) { f.predictor.RecordOpen(caller, n.Node) })
		require.Less(t, f.missedCount, 3*directoryCount)
	})
}
