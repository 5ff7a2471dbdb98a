package readahead

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// Threads of several tasks read, write, list and idle at random, while loads fail and files change.
func TestAccountsMatchChargesUnderRandomCalls(t *testing.T) {
	for seed := range uint64(16) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				files := f.addShot("/shot", 10)
				for _, n := range files {
					n.isLocal = f.random.IntN(4) == 0
				}
				f.failurePercent = int(seed%2) * 20
				var threads sync.WaitGroup
				for thread := range uint32(1 + seed%4) {
					threads.Go(func() {
						f.makeRandomCalls(rand.New(rand.NewPCG(seed, uint64(thread))), Caller{TaskKey{GroupID: thread % 2}, thread}, files)
					})
				}
				threads.Wait()
				time.Sleep((maxIdleTickCount + 2) * tickInterval)
				synctest.Wait()
				require.Empty(t, f.predictor.tasks)
			})
		})
	}
}

func (f *fixture) makeRandomCalls(random *rand.Rand, caller Caller, files []*fakeNode) {
	for step, index := 0, 0; step < 400 && assert.NoError(f.t, f.checkAccounts(), "step %d", step); step++ {
		n := files[index%len(files)]
		switch choice := random.IntN(100); {
		case choice < 40:
			f.lookUp(caller, n)
			f.readRangeAs(caller, n, 0, n.getSize())
			index++
		case choice < 65:
			f.sendRead(caller, n, random.Int64N(n.getSize()+pageLength), 1+random.Int64N(requestLength))
		case choice < 75:
			index = random.IntN(len(files))
		case choice < 82:
			changed, root := n.Node, *n.Root
			root.Content.Size, changed.Root, changed.Pointer.Version[0] = 1+random.Int64N(n.getSize()), &root, 1
			f.predictor.RecordRead(caller, changed, Range{random.Int64N(root.Content.Size), requestLength}, n.locate)
		case choice < 86:
			f.mu.Lock()
			files[random.IntN(len(files))].isLeased = false
			f.mu.Unlock()
		case choice < 88:
			f.predictor.RecordWrite(caller, n.parent.Identity, n.Identity)
		case choice < 90:
			f.predictor.RecordListing(caller, n.parent.parent.Node, n.parent.parent.locate)
		case choice < 99:
			listed := files[random.IntN(len(files))]
			ranges := []Range{{random.Int64N(2 * listed.getSize()), pageLength}}
			f.predictor.ListFiles(caller.TaskKey, []ListedFile{{listed.path, listed.Node, ranges, choice < 93, choice > 96, int64(choice%3) * 16 * pageLength, choice%2 == 0}})
		default:
			time.Sleep(time.Duration(random.Int64N(int64(2 * maxIdleTickCount * tickInterval))))
		}
	}
}

func TestAccountCheckDetectsDrift(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.readFiles(f.addShot("/shot", 1))
		f.predictor.updateTask(TaskKey{}, func(t *task) { t.unusedBytes++ })
		require.Error(t, f.checkAccounts())
		f.predictor.updateTask(TaskKey{}, func(t *task) { t.unusedBytes-- })
	})
}

func TestTaskWithMoreFilesThanItsTable(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		var files []*fakeNode
		for directory := range 2 * maxNodeCount / 1000 {
			files = append(files, f.addFiles(fmt.Sprintf("/%03d", directory), "", 1000, 100)...)
		}
		f.readFiles(files)
		f.requireShares(0, 0)
		require.Less(t, f.missedCount, len(files)/100)
	})
}

func TestRangeSetMatchesABitmap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var set rangeSet
		var isMember [64]bool
		for range 30 {
			r, isAdded := Range{rapid.Int64Range(0, 48).Draw(t, "offset"), rapid.Int64Range(0, 16).Draw(t, "length")}, rapid.Bool().Draw(t, "isAdded")
			var changedCount int64
			for offset := r.Offset; offset < r.getEnd(); offset++ {
				if isMember[offset] != isAdded {
					isMember[offset], changedCount = isAdded, changedCount+1
				}
			}
			if isAdded {
				require.Equal(t, changedCount, set.addRange(r))
			} else {
				require.Equal(t, changedCount, set.removeRange(r))
			}
			for index := 1; index < len(set); index++ {
				require.Less(t, set[index-1].getEnd(), set[index].Offset)
			}
		}
	})
}

func TestTaskRetainsNoContentOfSmallFiles(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		files := f.addFiles("/layers", ".usda", 100, 8*kiB)
		f.readFiles(files[:50])
		f.predictor.updateTask(TaskKey{}, func(task *task) {
			for _, n := range files {
				inline, _ := task.files[n.Identity].node.Root.Content.GetInline()
				assert.Empty(t, inline, n.path)
			}
		})
	})
}
