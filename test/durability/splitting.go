package durability

import (
	"math"
	"math/rand/v2"
	"slices"
)

// Estimate is the mean of independent samples, with its standard error.
type Estimate struct{ Mean, StandardError float64 }

func estimateMean(sampleCount int, drawSample func() float64) Estimate {
	var sum, squareSum float64
	for range sampleCount {
		sample := drawSample()
		sum, squareSum = sum+sample, squareSum+sample*sample
	}
	count := float64(sampleCount)
	return Estimate{sum / count, math.Sqrt(max(squareSum-sum*sum/count, 0) / (count - 1) / count)}
}

// bucketState is one bucket of a cluster, which is otherwise represented by its recorded repair times.
type bucketState struct {
	now                              float64
	missingCopies, missingFragments  int
	copyRepairEnd, fragmentRepairEnd float64 // infinite while there is no such repair
	fragmentsInRepair                int
}

var completeBucket = bucketState{copyRepairEnd: math.Inf(1), fragmentRepairEnd: math.Inf(1)}

type bucketModel struct {
	*Config
	copyRepairTimes     [copyCount]repairTimes // by number of whole copies
	fragmentRepairTimes repairTimes
	random              *rand.Rand
}

// repairTimes is a distribution of recorded repair times.
type repairTimes struct{ times, cumulativeWeights []float64 }

// newRepairTimes takes the times of the repairs that no departure interrupted. A long repair is less often among them,
// so each is weighted by the inverse of that probability.
func newRepairTimes(times []float64, interruptionRate float64) repairTimes {
	weights, sum := make([]float64, len(times)), 0.0
	for index, time := range times {
		sum += math.Exp(interruptionRate * time)
		weights[index] = sum
	}
	return repairTimes{times, weights}
}

func (r *repairTimes) draw(random *rand.Rand) float64 {
	index, _ := slices.BinarySearch(r.cumulativeWeights, random.Float64()*r.cumulativeWeights[len(r.times)-1])
	return r.times[index]
}

// advance applies the next departure or the end of the next repair.
func (m *bucketModel) advance(s *bucketState) {
	copies := copyCount - s.missingCopies
	holderCount := copies + m.Code.FragmentCount - s.missingFragments + s.fragmentsInRepair
	departureTime := s.now + m.random.ExpFloat64()/m.DepartureRate/float64(holderCount)
	s.now = min(departureTime, s.copyRepairEnd, s.fragmentRepairEnd)
	switch holder := m.random.IntN(holderCount); {
	case s.now == s.copyRepairEnd:
		s.missingCopies--
	case s.now == s.fragmentRepairEnd:
		s.missingFragments -= s.fragmentsInRepair
		s.fragmentsInRepair, s.fragmentRepairEnd = 0, math.Inf(1)
	case holder < copies:
		s.missingCopies++
		if holder == 0 { // the encoder
			s.fragmentsInRepair, s.fragmentRepairEnd = 0, math.Inf(1)
		}
	case holder < copies+s.fragmentsInRepair: // a recipient
		s.fragmentsInRepair--
	default:
		s.missingFragments++
	}
	if s.missingCopies == 0 {
		s.copyRepairEnd = math.Inf(1)
	} else if remaining := copyCount - s.missingCopies; remaining != copies {
		s.copyRepairEnd = s.now + m.copyRepairTimes[remaining].draw(m.random)
	}
	if s.missingFragments >= max(m.Code.RepairThreshold, 1) && math.IsInf(s.fragmentRepairEnd, 1) && s.missingCopies < copyCount {
		s.fragmentsInRepair = s.missingFragments
		s.fragmentRepairEnd = s.now + 2*m.DetectionTime + m.Code.RepairDelay + m.fragmentRepairTimes.draw(m.random)
	}
}

// getLevel grows by at most one in each step, and reaches getLossLevel when the bucket is lost.
func (m *bucketModel) getLevel(s *bucketState) int {
	return s.missingCopies + min(s.missingFragments, m.getLossLevel()-copyCount)
}

func (m *bucketModel) getLossLevel() int {
	return copyCount + min(m.Code.FragmentCount, m.Code.FragmentCount-m.Code.RequiredCount+1)
}

// advanceToLevel reports false if the bucket becomes complete first.
func (m *bucketModel) advanceToLevel(s *bucketState, level int) bool {
	for {
		m.advance(s)
		if current := m.getLevel(s); current == 0 || current == level {
			return current == level
		}
	}
}

// drawLossProbability returns an unbiased estimate of the probability that a complete bucket is lost before it is
// complete again, by fixed-effort splitting: the trajectories that reach one level are the starting points for the next.
func (m *bucketModel) drawLossProbability(trajectoryCount int) float64 {
	probability, starts := 1.0, []bucketState{completeBucket}
	for level := 1; level <= m.getLossLevel() && len(starts) > 0; level++ {
		var reached []bucketState
		for range trajectoryCount {
			if s := starts[m.random.IntN(len(starts))]; m.advanceToLevel(&s, level) {
				reached = append(reached, s)
			}
		}
		probability, starts = probability*float64(len(reached))/float64(trajectoryCount), reached
	}
	return probability
}

// EstimateArchivedLossRate returns the rate at which buckets are lost. Buckets that are lost together count separately,
// so it exceeds the rate of losses. recorded must be a simulation of config in which some bucket lost all copies.
func EstimateArchivedLossRate(config Config, recorded ClusterResult, trajectoryCount int, seed uint64) Estimate {
	const replicationCount = 10
	m := &bucketModel{Config: &config, fragmentRepairTimes: newRepairTimes(recorded.fragmentRepairTimes, config.DepartureRate), random: rand.New(rand.NewPCG(seed, 1))}
	for copies, times := range recorded.copyRepairTimes {
		m.copyRepairTimes[copies] = newRepairTimes(times, float64(copies)*config.DepartureRate)
	}
	cycleDuration := estimateMean(trajectoryCount, func() float64 {
		s := completeBucket
		m.advanceToLevel(&s, m.getLossLevel())
		return s.now
	})
	return estimateMean(replicationCount, func() float64 {
		return float64(config.BucketCount) * m.drawLossProbability(trajectoryCount) / cycleDuration.Mean
	})
}
