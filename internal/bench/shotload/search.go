package shotload

import (
	"context"
	"fmt"
	"math"
	"time"

	"github.com/pumalo/pumalo/internal/bench"
)

const (
	minSearchRate = 0.5
	maxRate       = 100_000
	// searchPrecision is the ratio of the lowest failing to the highest passing rate at which a search ends.
	searchPrecision = 1.15
	// A step abandons a load at this multiple of the target, so that overload drains quickly.
	stepTimeoutFactor = 4
)

// searchHighestRate runs steps of traffic until it has the highest load rate that meets TargetP99.
// A timeout only fails its step. Wrong answers and errors count in every step.
func (j *job) searchHighestRate(ctx context.Context) error {
	j.values["target_p99_ms"] = float64(j.TargetP99) / float64(time.Millisecond)
	j.values["highest_loads_per_second"] = findHighestRate(j.LoadRate, func(rate float64) bool {
		step := phase{j, &bench.Recorder{}, min(j.Timeout, stepTimeoutFactor*j.TargetP99)}
		step.runTraffic(ctx, rate)
		p99 := step.latencies.Summarize(AllLoads).P99Milliseconds
		j.PrintProgress("%.1f loads/s: p99 %.1f ms", rate, p99)
		for _, series := range step.latencies.Series {
			if series.Name == AllLoads {
				j.run.Recorder.AddLatencies(fmt.Sprintf("%.1f loads/s", rate), series.Latencies...)
			}
		}
		return ctx.Err() == nil && p99 <= j.values["target_p99_ms"]
	})
	return ctx.Err()
}

// findHighestRate doubles or halves rate until the outcome changes, and then bisects. It returns
// zero if no rate down to minSearchRate is sustained.
func findHighestRate(rate float64, isSustained func(rate float64) bool) float64 {
	highestPassing, lowestFailing := 0.0, math.Inf(1)
	for rate >= minSearchRate && rate <= maxRate && lowestFailing > highestPassing*searchPrecision {
		if isSustained(rate) {
			highestPassing = rate
		} else {
			lowestFailing = rate
		}
		switch {
		case highestPassing == 0:
			rate /= 2
		case math.IsInf(lowestFailing, 1):
			rate *= 2
		default:
			rate = math.Sqrt(highestPassing * lowestFailing)
		}
	}
	return highestPassing
}
