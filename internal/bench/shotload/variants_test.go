package shotload

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestVariedTasksDifferInAFifthOfTheFilesAndInTheirRanges(t *testing.T) {
	config := NewConfig()
	config.VariesTasks, config.ShotCount, config.LargeShotFileCount = true, 1, 0
	references, random := newDataset(&config, "run", 1).shots[0].references, rand.New(rand.NewPCG(1, 1))
	const pairCount = 50
	differentCount := 0
	for range pairCount {
		first, second := drawReferences(random, references), drawReferences(random, references)
		for index := range first {
			if first[index].Path != second[index].Path {
				differentCount++
			} else if first[index].BaseSize > 1<<20 {
				require.False(t, slices.Equal(first[index].spans, second[index].spans), first[index].Path)
			}
		}
	}
	require.InDelta(t, 0.2, float64(differentCount)/pairCount/float64(len(references)), 0.01)
}
