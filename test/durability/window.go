package durability

import (
	"math"
	"math/rand/v2"
)

// Window describes what protects a block between its acknowledgement and its archiving.
type Window struct {
	CopyCount int
	// BlockRate is the rate of new blocks in the whole cluster.
	BlockRate float64
	// ArchiveDelay is how long a block waits.
	ArchiveDelay float64
	// DrawReactionTime, unless nil, draws the time from a holder's departure until the others have archived all that waits.
	DrawReactionTime func(*rand.Rand) float64
}

// DrawProductReactionTime is Window.DrawReactionTime for small buckets: the wait for the next probe, its timeout, and up to
// 0.5 s for sending.
func DrawProductReactionTime(random *rand.Rand) float64 {
	return 0.5*random.Float64() + 0.5 + 0.5*random.Float64()
}

// EstimateUnarchivedLossRate returns the rate at which all holders of some block leave before it is archived. It draws
// only how long the newest block of a holder set stays exposed after the first departure, and uses the exact
// probability that the other holders leave within that time.
func EstimateUnarchivedLossRate(config Config, window Window, sampleCount int, seed uint64) Estimate {
	random, setCount := rand.New(rand.NewPCG(seed, 2)), float64(config.HolderSetCount)
	return estimateMean(sampleCount, func() float64 {
		exposure := max(window.ArchiveDelay-random.ExpFloat64()*setCount/window.BlockRate, 0)
		if window.DrawReactionTime != nil {
			exposure = min(exposure, window.DrawReactionTime(random))
		}
		firstDepartureRate := setCount * float64(window.CopyCount) * config.DepartureRate
		return firstDepartureRate * math.Pow(-math.Expm1(-config.DepartureRate*exposure), float64(window.CopyCount-1))
	})
}

// GetSubstituteLossRate returns the rate of losses among blocks that a writer gives to two members and a substitute, at
// blockRate. Nobody notices if the substitute leaves within archivingTime, before it has archived the block, and the
// block then depends on the two members for exposure.
func GetSubstituteLossRate(config Config, blockRate, archivingTime, exposure float64) float64 {
	memberLossProbability := config.DepartureRate * exposure
	return blockRate * config.DepartureRate * archivingTime * memberLossProbability * memberLossProbability
}
