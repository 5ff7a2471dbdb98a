package durability

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
)

const (
	minute = 60.0
	hour   = 60 * minute
	day    = 24 * hour
	year   = 365.25 * day
)

var (
	seed            = flag.Uint64("seed", 1, "the seed")
	simulatedDays   = flag.Float64("days", 10, "days for which the studio is simulated directly")
	trajectoryCount = flag.Int("trajectories", 2000, "trajectories at each level of a splitting")
	comparesLayouts = flag.Bool("layouts", false, "run TestCompareLayouts")
)

// studio is the cluster that Pumalo is designed for, with default settings and no archive.
var studio = Config{
	PeerCount: 600, HolderSetCount: 861, BucketCount: 4096, DataBytes: 40e12, DepartureRate: 0.05 / hour,
	LinkRate: 125e6, RepairRate: 50 << 20, UrgentRateFactor: 8, MaxActiveTransfers: 4,
	DetectionTime: 5.5, GracePeriod: minute, UrgentDelay: 5, RestoreDelay: 5 * minute,
}

// stripeWithinBlock splits each block into requiredCount fragments. A holder of a whole copy regenerates missing ones.
func stripeWithinBlock(requiredCount, fragmentCount, repairThreshold int) Code {
	return Code{RequiredCount: requiredCount, FragmentCount: fragmentCount, FragmentShare: 1 / float64(requiredCount),
		RepairThreshold: repairThreshold, RepairDelay: minute, GroupCount: 32, ReadRate: 50 << 20, SendRate: 50 << 20}
}

// addParityAcrossBlocks computes parity over blockCount blocks of different holder sets, which a repair must fetch.
// Any one parity restores a block; that another block of the stripe may have no copy either is neglected.
func addParityAcrossBlocks(blockCount, parityCount, repairThreshold int) Code {
	code := stripeWithinBlock(blockCount, parityCount, repairThreshold)
	code.RequiredCount, code.RepairReadShare = 1, 1
	return code
}

func getLinkShare(config Config, result ClusterResult) float64 {
	return (result.CopyRepairBytes + result.FragmentRepairBytes) / result.Duration / float64(config.PeerCount) / config.LinkRate
}

func formatLossRate(rate Estimate) string {
	return fmt.Sprintf("%.2g years ±%.0f%%", 1/rate.Mean/year, 100*rate.StandardError/rate.Mean)
}

func TestCompareLayouts(t *testing.T) {
	if !*comparesLayouts {
		t.Skip("it only prints: go test ./test/durability -v -run CompareLayouts -layouts -days 100 -trajectories 100000")
	}
	decoding := stripeWithinBlock(16, 32, 4)
	decoding.RepairReadShare = 1
	for name, code := range map[string]Code{
		"three copies alone":  {},
		"4 of 8, repair at 1": stripeWithinBlock(4, 8, 1), "8 of 12, repair at 2": stripeWithinBlock(8, 12, 2), "8 of 16, repair at 4": stripeWithinBlock(8, 16, 4),
		"16 of 32, repair at 2": stripeWithinBlock(16, 32, 2), "16 of 32, repair at 8": stripeWithinBlock(16, 32, 8), "16 of 32, repair at 12": stripeWithinBlock(16, 32, 12),
		"16 of 32, repair at 4 from fragments": decoding, "22 of 40, repair at 4": stripeWithinBlock(22, 40, 4),
		"16 blocks and 4 parities, repair at 1": addParityAcrossBlocks(16, 4, 1), "16 blocks and 8 parities, repair at 3": addParityAcrossBlocks(16, 8, 3),
		"8 blocks and 8 parities, repair at 3": addParityAcrossBlocks(8, 8, 3),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config := studio
			config.Code = code
			result := SimulateCluster(config, *simulatedDays*day, *seed)
			t.Logf("%s: %.2fx stored; repair takes %.1f%% of a link; no whole copy every %.1f hours; a lost bucket every %s (%d directly)",
				name, code.GetStorageFactor(), 100*getLinkShare(config, result), result.Duration/hour/float64(result.NoCopyCount),
				formatLossRate(EstimateArchivedLossRate(config, result, *trajectoryCount, *seed)), result.LostBucketCount)
		})
	}
	for _, copies := range []int{3, 4, 5} {
		for _, delay := range []float64{1, 2, 10, 30, minute, 5 * minute} {
			window := Window{CopyCount: copies, BlockRate: 2500, ArchiveDelay: delay}
			t.Logf("%d copies for %g s: a loss every %s", copies, delay, formatLossRate(EstimateUnarchivedLossRate(studio, window, 1e5, *seed)))
		}
	}
	for _, interval := range []float64{0.5, 1, 5} {
		window := Window{CopyCount: 3, BlockRate: 2500, ArchiveDelay: 5 * minute, DrawReactionTime: func(random *rand.Rand) float64 { return interval*random.Float64() + min(interval, 3) + 0.2 }}
		t.Logf("3 copies, archived when a probe every %g s fails: a loss every %s", interval, formatLossRate(EstimateUnarchivedLossRate(studio, window, 1e5, *seed)))
	}
}
