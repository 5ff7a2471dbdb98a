package readahead

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestCrowdLoadsTexturesDuringItsLayers(t *testing.T) {
	for _, isInCrowd := range []bool{false, true} {
		t.Run(fmt.Sprintf("isInCrowd=%t", isInCrowd), func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				shot := f.addProductionShot("/shots/b", shotLayouts["by kind"])
				if isInCrowd {
					f.predictor.RecordCrowd(f.caller.TaskKey)
				}
				f.readFilesOnThreads(shot.layers, 4)
				earlyBytes := f.unreadBytes
				f.missedCount = 0
				f.readFilesOnThreads(shot.textures[:4], 4)
				windowBytes := f.unreadBytes
				f.readFilesOnThreads(shot.textures[4:], 4)
				t.Logf("%d MiB proposed after the layers, %d after four textures; %d missed lookups of textures", earlyBytes/miB, windowBytes/miB, f.missedCount)
				if isInCrowd {
					assert.Greater(t, earlyBytes, int64(6*miB))
					assert.Zero(t, f.missedCount)
				} else {
					assert.Zero(t, earlyBytes)
				}
			})
		})
	}
}

func TestCrowdOfSparseTasksStaysInItsShotAndItsBudget(t *testing.T) {
	runWithShots(t, func(_ *testing.T, f *fixture, shot productionShot, _ bool, threadCount int) {
		f.predictor.RecordCrowd(f.caller.TaskKey)
		f.readFilesOnThreads(shot.layers, threadCount)
		f.readTiles(shot.textures, threadCount)
		f.readFilesOnThreads(f.shuffleFiles(shot.caches)[:len(shot.caches)/4], threadCount)
		f.requireShares(0.3, 0.3)
	})
}
