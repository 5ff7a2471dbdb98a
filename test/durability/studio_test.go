package durability

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/archive"
	"github.com/pumalo/pumalo/internal/archive/fragment"
	"github.com/pumalo/pumalo/internal/archive/fragmentstore"
	"github.com/pumalo/pumalo/internal/testenv"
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
	churnFactor     = flag.Float64("churn-factor", 0, "multiplies the rate of departures in TestScaledChurn; 0 skips that test")
	repairFactor    = flag.Float64("repair-factor", 1, "divides repair_grace_period in TestScaledChurn, and multiplies repair_rate up to the link's")
	comparesLayouts = flag.Bool("layouts", false, "run TestCompareLayouts")
)

// studioBlockRate is two blocks for each of 108 million commits a day.
const studioBlockRate = 2500

// studio is the cluster that Pumalo is designed for, with default settings and no archive.
var studio = Config{
	PeerCount: 600, HolderSetCount: 861, BucketCount: 4096, DataBytes: 40e12, DepartureRate: 0.05 / hour,
	LinkRate: 125e6, RepairRate: 50 << 20, UrgentRateFactor: 8, MaxActiveTransfers: 4,
	DetectionTime: 5.5, GracePeriod: minute, UrgentDelay: 5,
	RestoreDelay: 40 * minute, // includes the download of twice the 48 GB of a holder set by one peer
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
	return (MaxRebalancingFactor*result.CopyRepairBytes + result.FragmentRepairBytes) / result.Duration / float64(config.PeerCount) / config.LinkRate
}

// getStudioStorageFactor counts every header, while no fragment is missing.
func getStudioStorageFactor() float64 {
	const recordHeaderSize, rootSize = 48, 256
	code := fragment.ChooseCode(studio.PeerCount)
	var dataBytes, storedBytes float64
	for _, class := range []struct {
		count                          float64
		dataSize, blockSize, dataCount int
	}{
		{studio.DataBytes / (256 << 10), 256 << 10, 256 << 10, code.DataCount},
		{6e6, 0, 1 << 10, code.SmallDataCount},                  // the roots and indexes of larger files
		{14e6, 8 << 10, 8<<10 + rootSize, code.SmallDataCount},  // small files
		{216e6, 4 << 10, 4<<10 + rootSize, code.SmallDataCount}, // two days of saves
	} {
		fragmentBytes := fragmentstore.GetFragmentDiskBytes(fragment.Header{BlockSize: uint32(class.blockSize), DataCount: uint8(class.dataCount)})
		dataBytes += class.count * float64(class.dataSize)
		storedBytes += class.count * (copyCount*float64(recordHeaderSize+class.blockSize) + float64(code.Width)*float64(fragmentBytes))
	}
	return storedBytes / dataBytes
}

func formatLossRate(rate Estimate) string {
	return fmt.Sprintf("%.2g years ±%.0f%%", 1/rate.Mean/year, 100*rate.StandardError/rate.Mean)
}

// TestStudioMeetsTargets models the product's defaults.
func TestStudioMeetsTargets(t *testing.T) {
	for _, alwaysOnCount := range []int{0, 60, 240} {
		t.Run(fmt.Sprint(alwaysOnCount, " always-on peers"), func(t *testing.T) {
			t.Parallel()
			config := studio
			config.AlwaysOnCount = alwaysOnCount
			requireStudioTargets(t, config)
		})
	}
}

func requireStudioTargets(t *testing.T, config Config) {
	archived, lossRate, linkShare := estimateLosses(t, config)
	require.Positive(t, archived.Mean, "the splitting did not reach a loss")
	require.Greater(t, 1/lossRate, 1000*year)
	require.LessOrEqual(t, getStudioStorageFactor(), 5.0)
	require.Less(t, linkShare, 0.1)
}

// TestScaledChurn prints the estimates for the studio with another rate of departures.
func TestScaledChurn(t *testing.T) {
	if *churnFactor == 0 {
		testenv.SkipOptional(t, "it only prints: go test ./test/durability -v -run ScaledChurn -churn-factor 10")
	}
	config := studio
	config.DepartureRate *= *churnFactor
	config.GracePeriod, config.RepairRate = config.GracePeriod / *repairFactor, min(config.RepairRate**repairFactor, config.LinkRate)
	estimateLosses(t, config)
}

// estimateLosses logs its results. lossRate includes archived.
func estimateLosses(t *testing.T, config Config) (archived Estimate, lossRate, linkShare float64) {
	config.Code = NewProductCode(config, archive.DefaultDelay.Seconds())
	result := SimulateCluster(config, *simulatedDays*day, *seed)
	archived = EstimateArchivedLossRate(config, result, *trajectoryCount, *seed)
	// A survivor needs another 0.5 s for the listings and the waiting blocks of the studio's large buckets.
	window := Window{CopyCount: copyCount, BlockRate: studioBlockRate, ArchiveDelay: archive.DefaultDelay.Seconds(),
		DrawReactionTime: func(random *rand.Rand) float64 { return DrawProductReactionTime(random) + 0.5 }}
	unarchived := EstimateUnarchivedLossRate(config, window, 1e5, *seed)
	// After a holder has left, each writer uses a substitute once for each bucket, whose third member copies the block within
	// two surveys. During the grace period every block has a substitute, and waits for the third member.
	holderDepartureRate := copyCount * config.DepartureRate
	substituted := GetSubstituteLossRate(config, float64(config.PeerCount*config.BucketCount)*holderDepartureRate, 0.1, 8) +
		GetSubstituteLossRate(config, studioBlockRate*holderDepartureRate*(config.DetectionTime+config.GracePeriod), 0.1, 40)
	lossRate, linkShare = archived.Mean+unarchived.Mean+substituted, getLinkShare(config, result)
	t.Logf("a bucket has no whole copy every %.3g hours; %.1f%% of the fragments are missing; %d buckets were lost",
		result.Duration/hour/float64(result.NoCopyCount), 100*result.MissingFragmentShare, result.LostBucketCount)
	t.Logf("a loss every %.4g years: of archived data every %s, of unarchived data every %s, and at a substitute every %.2g years",
		1/lossRate/year, formatLossRate(archived), formatLossRate(unarchived), 1/substituted/year)
	t.Logf("the data and its history take %.3f times their size, and repair %.1f%% of a link", getStudioStorageFactor(), 100*linkShare)
	return archived, lossRate, linkShare
}

func TestCompareLayouts(t *testing.T) {
	if !*comparesLayouts {
		testenv.SkipOptional(t, "it only prints: go test ./test/durability -v -run CompareLayouts -layouts -days 100 -trajectories 100000")
	}
	decoding := stripeWithinBlock(16, 32, 4)
	decoding.RepairReadShare = 1
	for name, code := range map[string]Code{
		"the product's code and policy": NewProductCode(studio, archive.DefaultDelay.Seconds()),
		"three copies alone":            {},
		"4 of 8, repair at 1":           stripeWithinBlock(4, 8, 1), "8 of 12, repair at 2": stripeWithinBlock(8, 12, 2), "8 of 16, repair at 4": stripeWithinBlock(8, 16, 4),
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
			window := Window{CopyCount: copies, BlockRate: studioBlockRate, ArchiveDelay: delay}
			t.Logf("%d copies for %g s: a loss every %s", copies, delay, formatLossRate(EstimateUnarchivedLossRate(studio, window, 1e5, *seed)))
		}
	}
	for _, interval := range []float64{0.5, 1, 5} {
		window := Window{CopyCount: 3, BlockRate: studioBlockRate, ArchiveDelay: 5 * minute, DrawReactionTime: func(random *rand.Rand) float64 { return interval*random.Float64() + min(interval, 3) + 0.2 }}
		t.Logf("3 copies, archived when a probe every %g s fails: a loss every %s", interval, formatLossRate(EstimateUnarchivedLossRate(studio, window, 1e5, *seed)))
	}
}
