package production

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/pumalo/pumalo/internal/bench"
	"github.com/pumalo/pumalo/internal/bench/usage"
)

const (
	maxNoteCount = 8
	// A timeline has intervals of a multiple of minTimelineInterval, and at most maxTimelineLength of them.
	minTimelineInterval = 5 * time.Second
	maxTimelineLength   = 40
)

// mountResult is what a mount sends to mount 0 at the end.
type mountResult struct {
	Records   records
	Notes     []string
	RoundTrip time.Duration
	// OwnUsage covers this mount's traffic, TotalUsage lasts until that of all mounts has ended, and WriterUsages cover
	// the shots that it wrote.
	OwnUsage, TotalUsage usage.Usage
	WriterUsages         []usage.Usage
	// FrameUsages cover each load of a FeatureShot.
	FrameUsages []usage.Usage
	// These are the values of loadCounters.
	ThreadTime, ReadTime, PathTime, ReadBytes int64
}

// Report is the merged result of a run. A failed or unfinished operation has the timeout as its latency.
type Report struct {
	*bench.Report
	// Limits holds the least time that the hardware allows for a series.
	Limits map[string]Limit `json:"limits,omitempty"`
	// Shares tells where the time went: first for the fastest 90% of the mounts together, then for each of the last 1%.
	Shares []Shares `json:"shares,omitempty"`
	// Timelines holds the course of the saves or of the closed loop's frames.
	Timelines map[string][]Interval `json:"timelines,omitempty"`
	// Calls and Counters are the means over the peers that have metrics.
	Calls    []Calls            `json:"calls,omitempty"`
	Counters map[string]float64 `json:"counters,omitempty"`
	// ErrorCounts counts the failed operations by series and cause, and MountErrorCounts by mount index.
	ErrorCounts      map[string]int `json:"error_counts,omitempty"`
	MountErrorCounts map[int]int    `json:"mount_error_counts,omitempty"`
	// SlowestSeconds holds, by mount index, the slowest operation of RankedSeries, or 0 if there is none.
	RankedSeries   string    `json:"ranked_series"`
	SlowestSeconds []float64 `json:"slowest_seconds"`
	// MissingMounts are the indexes of those that did not report. Each counts as one error, unless it is excluded.
	MissingMounts []int    `json:"missing_mounts,omitempty"`
	Notes         []string `json:"notes,omitempty"`
}

// Limit is a lower bound of a latency, and how it was counted.
type Limit struct {
	Seconds float64 `json:"seconds"`
	Method  string  `json:"method"`
}

// Interval summarizes the operations that were due in one period, and counts those that succeeded in it.
type Interval struct {
	StartSeconds       float64 `json:"start_seconds"`
	DuePerSecond       float64 `json:"due_per_second"`
	CompletedPerSecond float64 `json:"completed_per_second"`
	P50Seconds         float64 `json:"p50_seconds"`
	P99Seconds         float64 `json:"p99_seconds"`
}

var seriesOrder = []string{
	writeShotSeries, layersSeries, texturesSeries, LoadSeries, ColdPrefix + layersSeries, ColdPrefix + texturesSeries, ColdPrefix + LoadSeries,
	nextPrefix + layersSeries, nextPrefix + texturesSeries, nextPrefix + LoadSeries,
	tcpSeries, frameSeries, saveSeries, lockFileSeries, readBackSeries, finalReadBackSeries,
}

// buildReport merges results, which are by mount index. It removes those of excluded machines.
func (w *workstation) buildReport(results map[int]mountResult) *Report {
	r := &Report{ErrorCounts: map[string]int{}, MountErrorCounts: map[int]int{}, SlowestSeconds: make([]float64, w.group.Count)}
	r.RankedSeries = map[Workload]string{Crowd: LoadSeries, FeatureShot: LoadSeries, Farm: LoadSeries, Frames: frameSeries, Overwrites: saveSeries}[w.Workload]
	var merged bench.Recorder
	samples := map[string][]sample{}
	var mountNotes []string
	for index := range w.group.Count {
		result, hasReported := results[index]
		isExcluded := slices.Contains(w.config.ExcludedMachines, index%w.config.MachineCount)
		if !hasReported {
			if r.MissingMounts = append(r.MissingMounts, index); !isExcluded {
				merged.AddFailure(bench.TimedOut, "%s is missing: %s", cmp.Or(w.group.Members[index].Name, fmt.Sprint("mount ", index)), w.group.DropReasons[index])
			}
			continue
		}
		merged.Merge(cmp.Or(result.Records.WrongAnswers, &bench.Recorder{}))
		for _, s := range result.Records.Samples[r.RankedSeries] {
			r.SlowestSeconds[index] = max(r.SlowestSeconds[index], roundFigure(s.Latency.Seconds()))
		}
		if isExcluded {
			delete(results, index)
			continue
		}
		merged.Merge(cmp.Or(result.Records.Errors, &bench.Recorder{}))
		for cause, count := range result.Records.ErrorCounts {
			r.ErrorCounts[cause] += count
			r.MountErrorCounts[index] += count
		}
		for series, mountSamples := range result.Records.Samples {
			samples[series] = append(samples[series], mountSamples...)
		}
		mountNotes = append(mountNotes, result.Notes...)
	}
	for _, series := range seriesOrder {
		// All tasks that load a shot whole are cold, or none.
		if !w.loadsWholeShot() || !strings.HasPrefix(series, ColdPrefix) {
			merged.AddLatencies(series, getSortedLatencies(samples[series])...)
		}
	}
	options := w.config.Options
	options.RequireAtomicSaves = options.RequireAtomicSaves || w.plan.RequiresAtomicSaves
	r.Report = merged.BuildReport(string(w.Workload), options, w.group.Count)
	w.addLoadValues(r, samples)
	w.addRates(r, samples)
	linkRate := w.addLimits(r, results)
	w.addUsage(r, results, linkRate)
	r.Notes = append(r.Notes, mountNotes[:min(len(mountNotes), maxNoteCount)]...)
	if len(mountNotes) > maxNoteCount {
		r.Notes = append(r.Notes, fmt.Sprintf("%d more notes are left out", len(mountNotes)-maxNoteCount))
	}
	return r
}

func getSortedLatencies(samples []sample) []time.Duration {
	latencies := make([]time.Duration, len(samples))
	for index, s := range samples {
		latencies[index] = s.Latency
	}
	slices.Sort(latencies)
	return latencies
}

// roundFigure keeps four decimals, which bounds the size of a report.
func roundFigure(value float64) float64 { return math.Round(value*1e4) / 1e4 }

func (w *workstation) addLoadValues(r *Report, samples map[string][]sample) {
	taskCount, coldCount := len(samples[LoadSeries]), len(samples[ColdPrefix+LoadSeries])
	if taskCount == 0 {
		return
	}
	r.Values["cold_task_fraction"] = float64(coldCount) / float64(taskCount)
	if coldCount*coldTaskInterval < taskCount {
		r.Notes = append(r.Notes, fmt.Sprintf("only %d of %d tasks had a shot that was new to their mount, expected at least a third", coldCount, taskCount))
	}
	if load, tcp := r.GetMeasurement(LoadSeries), r.GetMeasurement(tcpSeries); w.loadsWholeShot() && tcp.Count > 0 {
		r.Values["load_over_tcp_p50"], r.Values["load_over_tcp_p99"] = load.P50Milliseconds/tcp.P50Milliseconds, load.P99Milliseconds/tcp.P99Milliseconds
	}
}

// addRates adds the rate at which saves and frames succeeded while they were offered, and their timelines.
func (w *workstation) addRates(r *Report, samples map[string][]sample) {
	series, duration := saveSeries, w.getSaveDuration()
	if w.Workload == Frames {
		series = frameSeries
	}
	if w.Workload == Crowd || len(samples[series]) == 0 {
		return
	}
	var end time.Duration
	completedCount := 0
	for _, s := range samples[series] {
		if end = max(end, s.Start); !s.HasFailed {
			if end = max(end, s.Start+s.Latency); s.Start+s.Latency <= duration {
				completedCount++
			}
		}
	}
	r.Values[series+"s_per_second"] = float64(completedCount) / duration.Seconds()
	length := (end/(maxTimelineLength*minTimelineInterval) + 1) * minTimelineInterval
	timeline, dueSamples := make([]Interval, end/length+1), map[int][]sample{}
	for _, s := range samples[series] {
		dueSamples[int(s.Start/length)] = append(dueSamples[int(s.Start/length)], s)
		if !s.HasFailed {
			timeline[(s.Start+s.Latency)/length].CompletedPerSecond++
		}
	}
	for index, interval := range timeline {
		start, latencies := time.Duration(index)*length, getSortedLatencies(dueSamples[index])
		// The last interval is shorter if the traffic has left no backlog.
		seconds := length.Seconds()
		if start < duration {
			seconds = min(length, max(end, duration)-start).Seconds()
		}
		timeline[index] = Interval{
			start.Seconds(), math.Round(float64(len(latencies)) / seconds), math.Round(interval.CompletedPerSecond / seconds),
			roundFigure(bench.GetQuantile(latencies, 0.5).Seconds()), roundFigure(bench.GetQuantile(latencies, 0.99).Seconds()),
		}
	}
	r.Timelines = map[string][]Interval{series: timeline}
}

// taskEstimate holds the mean bytes and spans of each phase of a task.
type taskEstimate [phaseCount]struct{ byteCount, spanCount float64 }

// estimateTask returns the same result on every mount.
func (w *workstation) estimateTask() (estimate taskEstimate) {
	sampleCount := 64
	if w.loadsWholeShot() {
		sampleCount = 1
	}
	random := rand.New(rand.NewPCG(0, 0))
	for index := range sampleCount {
		for phase, reads := range w.shots[index%len(w.shots)].drawTask(w.Traffic, random) {
			byteCount, spanCount := countBytes(reads)
			estimate[phase].byteCount += float64(byteCount) / float64(sampleCount)
			estimate[phase].spanCount += float64(spanCount) / float64(sampleCount)
		}
	}
	return estimate
}

func (e taskEstimate) getByteCount() int64 {
	return int64(e[layerPhase].byteCount + e[texturePhase].byteCount + e[cachePhase].byteCount)
}

// addLimits adds the limits that the link and the round trip set. It returns the link's bytes per second, or 0.
func (w *workstation) addLimits(r *Report, results map[int]mountResult) (linkRate float64) {
	roundTrip := getMedian(slices.Collect(maps.Values(results)), func(result mountResult) float64 { return result.RoundTrip.Seconds() })
	linkRate = float64(w.config.LinkRate)
	if tcp := r.GetMeasurement(tcpSeries); linkRate == 0 && tcp.Count > 0 {
		linkRate = float64(w.estimateTask().getByteCount()) / tcp.P50Milliseconds * 1000
		r.Notes = append(r.Notes, "the link's rate is taken to be plain TCP's median")
	}
	if roundTrip > 0 {
		r.Values["round_trip_ms"] = roundTrip * 1000
	}
	r.Limits = map[string]Limit{saveSeries: {2 * roundTrip, "2 round trips, without the syncs"}, frameSeries: {8 * roundTrip, "4 changes of 2 round trips, without the syncs"}}
	if linkRate == 0 {
		return 0
	}
	r.Values["link_mib_per_second"] = linkRate / mebibyte
	r.Limits[frameSeries] = Limit{r.Limits[frameSeries].Seconds + float64(w.FrameSize)/linkRate, "its bytes over the link, and " + r.Limits[frameSeries].Method}
	if !w.loadsShots() {
		return linkRate
	}
	seconds, prefix := 0.0, ""
	if w.Workload == Farm {
		prefix = ColdPrefix
	}
	for phase, estimate := range w.estimateTask() {
		limit := Limit{estimate.byteCount / linkRate, fmt.Sprintf("%.1f MiB of %ss over the link", estimate.byteCount/mebibyte, fileKinds[phase].name)}
		if readSeconds := estimate.spanCount / float64(w.ThreadCount) * roundTrip; w.Workload == Farm && phase == texturePhase && readSeconds > limit.Seconds {
			limit = Limit{readSeconds, fmt.Sprintf("%.0f dependent reads of one round trip, on %d threads", estimate.spanCount, w.ThreadCount)}
		}
		if seconds += limit.Seconds; phase > 0 {
			limit.Method = "then " + limit.Method
		}
		r.Limits[prefix+phaseSeries[phase]] = Limit{seconds, limit.Method}
	}
	return linkRate
}

// getSortedValues returns the positive values of items, in ascending order.
func getSortedValues[Item any](items []Item, getValue func(Item) float64) (values []float64) {
	for _, item := range items {
		if value := getValue(item); value > 0 && !math.IsInf(value, 1) {
			values = append(values, value)
		}
	}
	slices.Sort(values)
	return values
}

func getMedian[Item any](items []Item, getValue func(Item) float64) float64 {
	return bench.GetQuantile(getSortedValues(items, getValue), 0.5)
}
