package bench

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCheckClassifiesObservations(t *testing.T) {
	saves := []Save{
		{Start: 10, End: 20},
		{Start: 30, End: 40, IsInPlace: true, MountIndex: 1},
		{Start: 50, End: NotAcknowledged},
	}
	for name, test := range map[string]struct {
		observation Observation
		skew        time.Duration
		expected    Failure
	}{
		"current":                     {observation: Observation{Start: 21, End: 22, Generation: 1}},
		"old during the save":         {observation: Observation{Start: 19, End: 22}},
		"new during the save":         {observation: Observation{Start: 5, End: 11, Generation: 1}},
		"old after a failed save":     {observation: Observation{Start: 99, End: 99, Generation: 2}},
		"new after a failed save":     {observation: Observation{Start: 99, End: 99, Generation: 3}},
		"stale within the clock skew": {observation: Observation{Start: 21, End: 22}, skew: 2},
		"stale":                       {observation: Observation{Start: 21, End: 22}, expected: Stale},
		"stale stat":                  {observation: Observation{Start: 21, End: 22, IsStat: true}, expected: Stale},
		"stale during the next save":  {observation: Observation{Start: 31, End: 32}, expected: Stale},
		"from the future":             {observation: Observation{Start: 21, End: 22, Generation: 2}, expected: Corrupt},
		"mixed during a rename":       {observation: Observation{Start: 11, End: 12, Damage: Mixed}, expected: Mixed},
		"mixed after a save in place": {observation: Observation{Start: 41, End: 42, Damage: Mixed}, expected: Mixed},
		"partial on another mount":    {observation: Observation{Start: 31, End: 32, Damage: Corrupt}, expected: RemoteOverlap},
		"partial on the saving mount": {observation: Observation{Start: 31, End: 32, Damage: Corrupt, MountIndex: 1}, expected: LocalOverlap},
	} {
		t.Run(name, func(t *testing.T) {
			var history History
			var recorder Recorder
			history.AddSaves("", saves...)
			history.AddObservations(test.observation)
			history.Check(&recorder, test.skew)
			if test.expected == "" {
				require.Empty(t, recorder.Failures)
			} else {
				require.Equal(t, map[Failure]int{test.expected: 1}, recorder.Failures)
			}
		})
	}
}

func TestCorrectAnswerIsStaleOnlyOnAClockThatExceedsTheSkew(t *testing.T) {
	const maxClockSkew, saveEnd = 50 * time.Millisecond, time.Second
	for readerOffset, staleCount := range map[time.Duration]int{0: 0, maxClockSkew: 0, 55 * time.Millisecond: 1, 69 * time.Millisecond: 1} {
		var history History
		var recorder Recorder
		history.AddSaves("", Save{Start: int64(saveEnd - 20*time.Millisecond), End: int64(saveEnd)})
		readTime := int64(saveEnd - 4*time.Millisecond + readerOffset) // The read precedes the acknowledgement, so generation 0 is right.
		history.AddObservations(Observation{Start: readTime, End: readTime})
		history.Check(&recorder, maxClockSkew)
		require.Equal(t, staleCount, recorder.Failures[Stale], "reader %s ahead", readerOffset)
	}
}

func TestRemoteOverlapIsWrongOnlyWithAtomicSaves(t *testing.T) {
	var recorder Recorder
	recorder.AddFailure(RemoteOverlap, "")
	recorder.AddFailure(LocalOverlap, "")
	require.NoError(t, recorder.BuildReport("", Options{}, 1).Err())
	require.Equal(t, 1, recorder.BuildReport("", Options{RequireAtomicSaves: true}, 1).WrongAnswerCount)
}

func TestQuantilesUseTheNearestRank(t *testing.T) {
	var recorder Recorder
	for _, index := range rand.New(rand.NewPCG(1, 1)).Perm(200) {
		recorder.AddLatencies("x", time.Duration(index+1)*time.Millisecond)
	}
	require.Equal(t, Measurement{Name: "x", Count: 200, P50Milliseconds: 100, P90Milliseconds: 180, P99Milliseconds: 198, MaxMilliseconds: 200}, recorder.Summarize("x"))
}

func TestDrawZipfFollowsTheHarmonicSeries(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var counts [20]float64
	for range 200_000 {
		counts[DrawZipf(random, len(counts))]++
	}
	for index, count := range counts {
		require.InEpsilon(t, counts[0]/float64(index+1), count, 0.15)
	}
}

func TestCheckFindsTwoTreesInOneTask(t *testing.T) {
	for firstGeneration, expectedCount := range []int64{1, 0} {
		var history History
		var recorder Recorder
		history.AddSaves("first", Save{Start: 10, End: 20})
		history.AddSaves("second", Save{Start: 30, End: 40})
		history.AddObservations(Observation{Path: "first", End: 50, Generation: uint64(firstGeneration), IsStat: true, TreeID: 1},
			Observation{Path: "second", End: 50, Generation: 1, TreeID: 1}, Observation{Path: "first", End: 50, TreeID: 2})
		history.Check(&recorder, 0)
		require.EqualValues(t, expectedCount, recorder.BuildReport("", Options{}, 1).Failures[Mixed])
	}
}
