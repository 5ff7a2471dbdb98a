package ringload

import (
	"context"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pumalo/pumalo/internal/bench"
	"github.com/pumalo/pumalo/internal/goroutine"
)

const bucketsPerDoubling = 64

// histogram counts latencies with a precision of 1%. A run has too many calls to keep each one's latency.
type histogram [42 * bucketsPerDoubling]atomic.Int64

func (h *histogram) addLatency(latency time.Duration) {
	h[min(len(h)-1, int(math.Ceil(math.Log2(float64(max(1, latency)))*bucketsPerDoubling)))].Add(1)
}

func summarizeHistograms(name string, histograms []histogram, elapsed time.Duration) bench.Measurement {
	measurement := bench.Measurement{Name: name}
	var cumulativeCounts [len(histogram{})]int
	for bucket := range cumulativeCounts {
		for i := range histograms {
			measurement.Count += int(histograms[i][bucket].Load())
		}
		cumulativeCounts[bucket] = measurement.Count
	}
	getQuantile := func(quantile float64) (milliseconds float64) {
		bucket := 0
		for float64(cumulativeCounts[bucket]) < quantile*float64(measurement.Count) {
			bucket++
		}
		return math.Exp2(float64(bucket)/bucketsPerDoubling) / float64(time.Millisecond)
	}
	measurement.P50Milliseconds, measurement.P99Milliseconds, measurement.MaxMilliseconds = getQuantile(0.5), getQuantile(0.99), getQuantile(1)
	measurement.PerSecond = float64(measurement.Count) / elapsed.Seconds()
	return measurement
}

// load is a set of callers that repeat one kind of call.
type load struct {
	name        string
	call        func(context.Context, Client, *rand.Rand) error
	callerCount int
	rate        float64 // as Options.Rate
}

// runLoad keeps the load up while action runs, and records its measurement. A failed call ends both.
func (r *runner) runLoad(ctx context.Context, offered load, action func(context.Context) error) (bench.Measurement, error) {
	histograms := make([]histogram, len(r.clients))
	var isStopped atomic.Bool
	callers, ctx := errgroup.WithContext(ctx)
	startTime := time.Now()
	for i := range offered.callerCount {
		callers.Go(func() error {
			ctx, cancel := context.WithCancel(ctx) // a Done channel that every caller shared would limit the rate
			defer cancel()
			random, intendedTime := rand.New(rand.NewPCG(rand.Uint64(), 0)), startTime
			for {
				if offered.rate > 0 {
					intendedTime = intendedTime.Add(time.Duration((0.5 + random.Float64()) * float64(offered.callerCount) / offered.rate * float64(time.Second)))
					time.Sleep(time.Until(intendedTime))
				} else {
					intendedTime = time.Now()
				}
				if isStopped.Load() {
					return nil
				}
				if err := offered.call(ctx, r.clients[i%len(r.clients)], random); err != nil {
					return err
				}
				histograms[i%len(r.clients)].addLatency(time.Since(intendedTime))
			}
		})
	}
	callers.Go(func() error {
		defer isStopped.Store(true)
		return action(ctx)
	})
	err := callers.Wait()
	measurement := summarizeHistograms(offered.name, histograms, time.Since(startTime))
	r.measurements = append(r.measurements, measurement)
	return measurement, err
}

// newSleepAction returns an action for runLoad that only waits.
func newSleepAction(duration time.Duration) func(context.Context) error {
	return func(ctx context.Context) error {
		goroutine.Sleep(ctx, duration)
		return ctx.Err()
	}
}
