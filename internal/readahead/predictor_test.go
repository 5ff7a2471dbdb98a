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
)

// Threads of several tasks read, list and idle at random, while loads fail and files change their sizes.
func TestAccountsMatchFilesUnderRandomCalls(t *testing.T) {
	for seed := range uint64(16) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				files := f.addShot("/shot", 10)
				f.failurePercent = int(seed%2) * 20
				var threads sync.WaitGroup
				for thread := range 1 + seed%4 {
					threads.Go(func() { f.makeRandomCalls(rand.New(rand.NewPCG(seed, thread)), uint32(thread%2), files) })
				}
				threads.Wait()
				time.Sleep(2*taskIdleTimeout + time.Second)
				synctest.Wait()
				require.Empty(t, f.predictor.tasks)
				require.Empty(t, f.predictor.files)
			})
		})
	}
}

func (f *fixture) makeRandomCalls(random *rand.Rand, taskID uint32, files []*fakeNode) {
	for step, index := 0, 0; step < 400 && assert.NoError(f.t, f.checkAccounts(), "step %d", step); step++ {
		n := files[index%len(files)]
		switch choice := random.IntN(100); {
		case choice < 40:
			for offset := int64(0); offset < n.getSize(); offset += requestLength {
				f.sendRead(taskID, n, offset, requestLength)
			}
			index++
		case choice < 70:
			f.sendRead(taskID, n, random.Int64N(n.getSize()+pageLength), 1+random.Int64N(requestLength))
		case choice < 80:
			index = random.IntN(len(files))
		case choice < 90:
			truncated, root := *n, *n.Root
			root.Content.Size, truncated.Root = 1+random.Int64N(n.getSize()), &root
			f.sendRead(taskID, &truncated, random.Int64N(root.Content.Size), requestLength)
		case choice < 99:
			listed := files[random.IntN(len(files))]
			f.predictor.ListFiles(taskID, []ListedFile{{listed.path, listed.Node, choice < 95, choice > 96}})
		default:
			time.Sleep(time.Duration(random.Int64N(int64(3 * taskIdleTimeout))))
		}
	}
}

func TestAccountCheckDetectsDrift(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.readFiles(f.addShot("/shot", 1))
		f.predictor.tasks[0].skippedBytes++
		require.Error(t, f.checkAccounts())
		f.predictor.tasks[0].skippedBytes--
	})
}

func TestFileTableIsBounded(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		var files []*fakeNode
		for index := range maxFileCount + 1000 {
			files = append(files, f.addFile(fmt.Sprintf("/%03d/%03d", index/1000, index%1000), 100))
		}
		f.readFiles(files)
		require.LessOrEqual(t, len(f.predictor.files), maxFileCount)
		f.requireShares(0, 0.01)
		f.listFiles(files, true)
		f.listFiles(files, true)
		require.LessOrEqual(t, len(f.predictor.tasks[0].listed.pending), maxFileCount)
	})
}

func TestWalkThroughEmptyFilesIsBounded(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		files := f.addShot("/shot", 2)
		for index := range 30000 {
			f.addFile(fmt.Sprintf("/shot/markers/%05d", index), 0)
		}
		f.readFiles(files)
		require.Less(t, f.loadedCount, 2*maxPendingCount)
	})
}
