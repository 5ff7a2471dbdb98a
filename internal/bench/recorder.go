package bench

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"time"
)

// Failure is a kind of wrong answer or error.
type Failure string

const (
	// Stale is an answer older than a save that was acknowledged before the call.
	Stale Failure = "stale"
	// Mixed is a read that combines two versions.
	Mixed Failure = "mixed"
	// Corrupt is an answer that no save explains.
	Corrupt Failure = "corrupt"
	// RemoteOverlap is a half-written file, seen during an in-place save on another mount. It is a
	// wrong answer only on a file system that promises atomic saves.
	RemoteOverlap Failure = "overlap_remote"
	// LocalOverlap is a half-written file, seen on the mount that is saving it, as POSIX requires.
	LocalOverlap Failure = "overlap_local"
	// CallFailed is an unexpected error from the file system.
	CallFailed Failure = "call_failed"
	// TimedOut is an operation that exceeded the benchmark's timeout.
	TimedOut Failure = "timed_out"
)

const maxExamplesPerFailure = 3

// Recorder collects latencies and failures. The zero value is ready, and it is safe for concurrent
// use. Its exported fields exist to be serialized, once recording has ended.
type Recorder struct {
	mutex    sync.Mutex
	Series   []*Series
	Failures map[Failure]int
	Examples []string
	// Counters holds the increase of each counter on each peer.
	Counters map[CounterKey][]float64
}

// CounterKey names a counter during one call of Run.MeasureCounters.
type CounterKey struct {
	Name        string
	PeriodIndex int
}

// Series is the latencies of one class of operations.
type Series struct {
	Name      string
	Latencies []time.Duration
	// Elapsed and ByteCount give the class's rates, if they are set.
	Elapsed   time.Duration
	ByteCount int64
}

func (r *Recorder) getSeriesLocked(name string) *Series {
	for _, series := range r.Series {
		if series.Name == name {
			return series
		}
	}
	r.Series = append(r.Series, &Series{Name: name})
	return r.Series[len(r.Series)-1]
}

// AddLatencies appends to the named series. Series are reported in the order of their first use.
func (r *Recorder) AddLatencies(name string, latencies ...time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	series := r.getSeriesLocked(name)
	series.Latencies = append(series.Latencies, latencies...)
}

// SetElapsed records how long the named series' phase took (the longest of several calls), and the
// bytes that it transferred.
func (r *Recorder) SetElapsed(name string, elapsed time.Duration, byteCount int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	series := r.getSeriesLocked(name)
	series.Elapsed, series.ByteCount = max(series.Elapsed, elapsed), byteCount
}

// AddFailure counts one failure and keeps its description if it is among the first of its kind.
func (r *Recorder) AddFailure(failure Failure, format string, arguments ...any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.addFailuresLocked(failure, 1) <= maxExamplesPerFailure && failure != LocalOverlap {
		r.Examples = append(r.Examples, string(failure)+": "+fmt.Sprintf(format, arguments...))
	}
}

func (r *Recorder) addFailuresLocked(failure Failure, count int) (total int) {
	if r.Failures == nil {
		r.Failures = map[Failure]int{}
	}
	r.Failures[failure] += count
	return r.Failures[failure]
}

// Merge adds what other has recorded so far, with as many examples as AddFailure would have kept.
func (r *Recorder) Merge(other *Recorder) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	other.mutex.Lock()
	defer other.mutex.Unlock()
	for _, source := range other.Series {
		series := r.getSeriesLocked(source.Name)
		series.Latencies = append(series.Latencies, source.Latencies...)
		series.Elapsed = max(series.Elapsed, source.Elapsed)
		series.ByteCount += source.ByteCount
	}
	exampleCounts := map[Failure]int{}
	for _, example := range other.Examples {
		prefix, _, _ := strings.Cut(example, ":")
		failure := Failure(prefix)
		if exampleCounts[failure]++; r.Failures[failure]+exampleCounts[failure] <= maxExamplesPerFailure {
			r.Examples = append(r.Examples, example)
		}
	}
	for failure, count := range other.Failures {
		r.addFailuresLocked(failure, count)
	}
	r.addCountersLocked(other.Counters)
}

func (r *Recorder) addCountersLocked(counters map[CounterKey][]float64) {
	if r.Counters == nil {
		r.Counters = map[CounterKey][]float64{}
	}
	for key, increases := range counters {
		r.Counters[key] = append(r.Counters[key], increases...)
	}
}

// Summarize returns the Measurement of the named series.
func (r *Recorder) Summarize(name string) Measurement {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.getSeriesLocked(name).summarize()
}

// GetQuantile returns a positive quantile of sortedValues by nearest rank, or zero if there are none.
func GetQuantile[Value any](sortedValues []Value, quantile float64) (value Value) {
	if len(sortedValues) > 0 {
		value = sortedValues[int(math.Ceil(quantile*float64(len(sortedValues))))-1]
	}
	return value
}

func (s *Series) summarize() Measurement {
	measurement := Measurement{Name: s.Name, Count: len(s.Latencies)}
	if measurement.Count == 0 {
		return measurement
	}
	slices.Sort(s.Latencies)
	getMilliseconds := func(quantile float64) float64 {
		return float64(GetQuantile(s.Latencies, quantile)) / float64(time.Millisecond)
	}
	measurement.P50Milliseconds, measurement.P90Milliseconds = getMilliseconds(0.5), getMilliseconds(0.9)
	measurement.P99Milliseconds, measurement.MaxMilliseconds = getMilliseconds(0.99), getMilliseconds(1)
	if s.Elapsed > 0 {
		measurement.PerSecond = float64(measurement.Count) / s.Elapsed.Seconds()
		measurement.BytesPerSecond = float64(s.ByteCount) / s.Elapsed.Seconds()
	}
	return measurement
}

// BuildReport summarizes everything recorded for a run with the given options.
func (r *Recorder) BuildReport(workload string, options Options, mountCount int) *Report {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	failures := map[Failure]int{Stale: 0, Mixed: 0, Corrupt: 0, RemoteOverlap: 0, LocalOverlap: 0, CallFailed: 0, TimedOut: 0}
	maps.Copy(failures, r.Failures)
	report := &Report{
		Workload: workload, Seed: options.Seed, MountCount: mountCount, Values: map[string]float64{}, Failures: failures, Examples: r.Examples,
		WrongAnswerCount: failures[Stale] + failures[Mixed] + failures[Corrupt],
		ErrorCount:       failures[CallFailed] + failures[TimedOut],
	}
	for key, increases := range r.Counters {
		total := 0.0
		for _, increase := range increases {
			total += increase
		}
		report.Values[key.Name] += total
		// Each period has another busiest peer, which a ratio of the sums would hide.
		if key.Name == servedBytesCounter && total > 0 {
			report.Values[servedBytesRatio] = max(report.Values[servedBytesRatio], slices.Max(increases)*float64(len(increases))/total)
		}
	}
	if options.RequireAtomicSaves {
		report.WrongAnswerCount += failures[RemoteOverlap]
	}
	for _, series := range r.Series {
		if len(series.Latencies) > 0 {
			report.Measurements = append(report.Measurements, series.summarize())
		}
	}
	return report
}
