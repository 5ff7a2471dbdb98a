package durability

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// getUnstableCluster returns a small cluster whose peers leave so often that a direct simulation loses data.
func getUnstableCluster(code Code) Config {
	config := studio
	config.PeerCount, config.HolderSetCount, config.BucketCount, config.DataBytes = 150, 215, 215, 10e12
	config.DepartureRate, config.Code = 0.3/hour, code
	return config
}

func TestSeedDeterminesTheRun(t *testing.T) {
	config := getUnstableCluster(stripeWithinBlock(4, 8, 2))
	require.Equal(t, SimulateCluster(config, day, 1), SimulateCluster(config, day, 1))
	require.NotEqual(t, SimulateCluster(config, day, 1), SimulateCluster(config, day, 2))
}

// TestDirectSimulationAgreesWithFormula uses a constant repair time T, for which a holder set loses all three members at
// the rate 3 L (L T)², to first order in L T.
func TestDirectSimulationAgreesWithFormula(t *testing.T) {
	const repairTime, departureProbability = 10 * minute, 0.05
	config := Config{PeerCount: 300, HolderSetCount: 100, BucketCount: 100, DepartureRate: departureProbability / repairTime, LinkRate: 1, RepairRate: 1,
		UrgentRateFactor: 1, MaxActiveTransfers: 4, GracePeriod: repairTime, UrgentDelay: repairTime, RestoreDelay: repairTime}
	result := SimulateCluster(config, 100*day, *seed)
	expected := result.Duration * 100 * 3 * config.DepartureRate * departureProbability * departureProbability
	require.InEpsilon(t, expected, result.LostBucketCount, 0.25)
}

func TestSplittingAgreesWithDirectSimulation(t *testing.T) {
	slowlyRepaired := stripeWithinBlock(8, 16, 2)
	slowlyRepaired.RepairDelay = hour
	for name, code := range map[string]Code{
		"no archive": {}, "4 of 6": stripeWithinBlock(4, 6, 1), "8 of 12": stripeWithinBlock(8, 12, 3), "8 of 16": slowlyRepaired,
		"parity": addParityAcrossBlocks(8, 2, 1),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config := getUnstableCluster(code)
			result := SimulateCluster(config, *simulatedDays*day, *seed)
			estimated := EstimateArchivedLossRate(config, result, *trajectoryCount, *seed).Mean * result.Duration
			t.Logf("%d buckets were lost directly, in %d events; splitting estimates %.0f", result.LostBucketCount, result.LossCount, estimated)
			require.Greater(t, result.LossCount, 10)
			require.Greater(t, estimated, 0.5*float64(result.LostBucketCount))
			require.Less(t, estimated, 4*float64(result.LostBucketCount))
		})
	}
}

// TestWindowEstimateAgreesWithDirectSimulation follows the blocks of one holder set. A new block gets holders that are
// present, and is lost if all of them leave before it is archived.
func TestWindowEstimateAgreesWithDirectSimulation(t *testing.T) {
	const duration, reactionTime = 3e7, 3.0
	config := Config{HolderSetCount: 1, DepartureRate: 0.01}
	window := Window{CopyCount: copyCount, BlockRate: 0.2, ArchiveDelay: 6, DrawReactionTime: func(*rand.Rand) float64 { return reactionTime }}
	random, lossCount := rand.New(rand.NewPCG(*seed, 0)), 0
	var departureTimes [copyCount]float64
	isLost := false
	for now := 0.0; now < duration; now += random.ExpFloat64() / window.BlockRate {
		for slot, departureTime := range departureTimes {
			if departureTime < now {
				departureTimes[slot], isLost = now+random.ExpFloat64()/config.DepartureRate, false
			}
		}
		first, last := slices.Min(departureTimes[:]), slices.Max(departureTimes[:])
		if !isLost && last < min(now+window.ArchiveDelay, first+reactionTime) {
			isLost, lossCount = true, lossCount+1
		}
	}
	estimated := EstimateUnarchivedLossRate(config, window, 1e5, *seed).Mean * duration
	t.Logf("%d losses directly; the estimate is %.0f", lossCount, estimated)
	require.InEpsilon(t, estimated, lossCount, 0.2)
}
