package production

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestShotHasTheShapeOfAProductionShot(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	s := newShot("shot", &productionShape, productionShape.fullSize, random)
	require.InDelta(t, 100, len(s.directories), 10)
	require.Len(t, s.files[layerPhase], 1000)
	var sizes [phaseCount]int64
	for phase, reads := range s.drawTask(&Traffic{Workload: Crowd}, random) {
		sizes[phase], _ = countBytes(reads)
		for _, read := range reads {
			require.LessOrEqual(t, read.BaseSize, []int64{32 << 10, 8 << 20, 64 << 20}[phase])
		}
	}
	require.EqualValues(t, 512<<20, sizes[texturePhase])
	require.EqualValues(t, 1<<30, sizes[layerPhase]+sizes[texturePhase]+sizes[cachePhase])
}

func TestFarmTaskReadsTilesAndAQuarterOfTheCaches(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	s := newShot("shot", &productionShape, productionShape.fullSize, random)
	traffic := &Traffic{Workload: Farm, SharedTileFraction: 0.5}
	first, second := s.drawTask(traffic, random), s.drawTask(traffic, random)
	require.Len(t, first[layerPhase], 1000)
	require.InDelta(t, float64(len(s.files[cachePhase]))/4, len(first[cachePhase]), 1)
	require.Len(t, first[texturePhase], len(s.files[texturePhase]))
	for index, read := range first[texturePhase] {
		require.Len(t, read.spans, 9)
		require.Equal(t, read.spans[:5], second[texturePhase][index].spans[:5])
		require.NotEqual(t, read.spans[5:], second[texturePhase][index].spans[5:])
	}
}

func TestOrderRearrangesTheFilesOfEachKind(t *testing.T) {
	s := newShot("shot", &productionShape, 64<<20, rand.New(rand.NewPCG(1, 0)))
	getLayerPaths := func(order Order) (paths []string) {
		for _, read := range s.drawTask(&Traffic{Workload: Crowd, Order: order}, rand.New(rand.NewPCG(2, 0)))[layerPhase] {
			paths = append(paths, read.Path)
		}
		return paths
	}
	forward, reverse := getLayerPaths(ForwardOrder), getLayerPaths(ReverseOrder)
	require.True(t, slices.IsSorted(forward))
	slices.Reverse(reverse)
	require.Equal(t, forward, reverse)
	require.NotEqual(t, forward, getLayerPaths(RandomOrder))
	require.ElementsMatch(t, forward, getLayerPaths(RandomOrder))
}

func TestAThirdOfTheTasksAreColdWhileThereAreNewShots(t *testing.T) {
	for seed := range uint64(100) {
		// This mount wrote shot 0.
		chooser := shotChooser{random: rand.New(rand.NewPCG(seed, 0)), isNew: []bool{false, true, true, true, true, true, true, true}}
		isKnown, coldCount := map[int]bool{0: true}, 0
		for taskCount := 1; taskCount <= 30; taskCount++ {
			shotIndex, isCold := chooser.chooseShot()
			require.Equal(t, !isKnown[shotIndex], isCold)
			if isKnown[shotIndex] = true; isCold {
				coldCount++
			}
			require.GreaterOrEqual(t, 3*coldCount, min(taskCount, 3*7))
		}
	}
}
