package production

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/pumalo/pumalo/internal/bench"
	"github.com/pumalo/pumalo/internal/bench/usage"
)

const (
	mebibyte, gibibyte = 1 << 20, 1 << 30
	maxCallCount       = 20
	maxCounterCount    = 200
	// The first and the last group of Report.Shares have these fractions of the mounts.
	fastFraction, slowFraction = 0.9, 0.01
)

// Shares is the mean use of resources by some mounts, while their own traffic ran.
type Shares struct {
	Name string `json:"name"`
	// SlowestSeconds is the slowest operation of Report.RankedSeries on those mounts.
	SlowestSeconds float64 `json:"slowest_seconds"`
	// Figures holds the values that shareDefinitions name.
	Figures map[string]float64 `json:"figures"`
}

// Calls describes the calls that a peer made with one RPC method.
type Calls struct {
	Method           string  `json:"method"`
	Count            float64 `json:"count"`
	MeanMilliseconds float64 `json:"mean_ms"`
}

// mountUsage is a mount's result with what is needed to express it in shares.
type mountUsage struct {
	mountResult
	linkRate, mountsPerMachine float64
}

func (m mountUsage) getCorePercent(seconds float64) float64 {
	return 100 * seconds / m.OwnUsage[usage.CoreSeconds]
}

func (m mountUsage) getTaskSeconds() float64 {
	return m.OwnUsage[usage.ProcessSeconds] / m.mountsPerMachine
}

// getLinkPercent prefers the interface's counter, which loopback lacks.
func (m mountUsage) getLinkPercent(interfaceCounter, peerCounter string) float64 {
	return 100 * cmp.Or(m.OwnUsage[interfaceCounter], m.OwnUsage[peerCounter], math.NaN()) / m.OwnUsage[usage.ElapsedSeconds] / m.linkRate
}

var shareDefinitions = []struct {
	name, description string
	getValue          func(mountUsage) float64
}{
	{"peer_cpu_percent", "cores, %: the peer", func(m mountUsage) float64 {
		if seconds, hasPeer := m.OwnUsage[usage.PeerSeconds]; hasPeer {
			return m.getCorePercent(seconds)
		}
		return math.NaN()
	}},
	{"task_cpu_percent", "  the task", func(m mountUsage) float64 { return m.getCorePercent(m.getTaskSeconds()) }},
	{"other_cpu_percent", "  the kernel and others", func(m mountUsage) float64 {
		return m.getCorePercent(max(0, m.OwnUsage[usage.BusySeconds]-m.OwnUsage[usage.PeerSeconds]-m.getTaskSeconds()))
	}},
	{"stolen_percent", "  stolen", func(m mountUsage) float64 { return m.getCorePercent(m.OwnUsage[usage.StolenSeconds]) }},
	{"iowait_percent", "  idle while a read waits", func(m mountUsage) float64 { return m.getCorePercent(m.OwnUsage[usage.IOWaitSeconds]) }},
	{"idle_percent", "  idle", func(m mountUsage) float64 { return m.getCorePercent(m.OwnUsage[usage.IdleSeconds]) }},
	{"receiving_percent", "link, %: receiving", func(m mountUsage) float64 {
		return m.getLinkPercent(usage.InterfaceReceivedBytes, usage.PeerReceivedBytes)
	}},
	{"sending_percent", "  sending", func(m mountUsage) float64 { return m.getLinkPercent(usage.InterfaceSentBytes, usage.PeerSentBytes) }},
	{"disk_busy_percent", "disk busy, %", func(m mountUsage) float64 {
		return 100 * m.OwnUsage.GetBusiestDiskSeconds() / m.OwnUsage[usage.ElapsedSeconds]
	}},
	{"read_calls_percent", "task's threads, %: in read", func(m mountUsage) float64 { return 100 * float64(m.ReadTime) / float64(m.ThreadTime) }},
	{"path_calls_percent", "  in path calls", func(m mountUsage) float64 { return 100 * float64(m.PathTime) / float64(m.ThreadTime) }},
	{"read_mib", "MiB read by tasks", func(m mountUsage) float64 { return float64(m.ReadBytes) / mebibyte }},
	{"cold_task_count", "cold tasks", func(m mountUsage) float64 { return float64(len(m.Records.Samples[ColdPrefix+LoadSeries])) }},
	{"error_count", "errors", func(m mountUsage) (count float64) {
		for _, causeCount := range m.Records.ErrorCounts {
			count += float64(causeCount)
		}
		return count
	}},
}

// buildShares leaves out a figure that no mount has the counters for.
func buildShares(name string, slowestSeconds float64, mounts []mountUsage) Shares {
	shares := Shares{name, slowestSeconds, map[string]float64{}}
	for _, definition := range shareDefinitions {
		sum, count := 0.0, 0.0
		for _, m := range mounts {
			if value := definition.getValue(m); !math.IsNaN(value) && !math.IsInf(value, 0) {
				sum, count = sum+value, count+1
			}
		}
		if count > 0 {
			shares.Figures[definition.name] = roundFigure(sum / count)
		}
	}
	return shares
}

// addUsage adds the shares, the bytes and CPU time for the bytes read or written, and the peers' counters.
func (w *workstation) addUsage(r *Report, results map[int]mountResult, linkRate float64) {
	var all, ranked []mountUsage
	var rankedIndexes []int
	var writerUsages []usage.Usage
	var readBytes, readerCount float64
	for _, index := range slices.SortedFunc(maps.Keys(results), func(a, b int) int { return cmp.Compare(r.SlowestSeconds[a], r.SlowestSeconds[b]) }) {
		m := mountUsage{results[index], linkRate, float64(w.group.Count / w.config.MachineCount)}
		all, writerUsages = append(all, m), append(writerUsages, m.WriterUsages...)
		if len(m.Records.Samples[r.RankedSeries]) > 0 {
			ranked, rankedIndexes = append(ranked, m), append(rankedIndexes, index)
		}
		if m.ReadBytes > 0 {
			readBytes, readerCount = readBytes+float64(m.ReadBytes), readerCount+1
		}
	}
	if fastCount := int(math.Ceil(fastFraction * float64(len(ranked)))); fastCount > 0 {
		r.Shares = append(r.Shares, buildShares(fmt.Sprint("first ", fastCount), r.SlowestSeconds[rankedIndexes[fastCount-1]], ranked[:fastCount]))
	}
	for rank := len(ranked) - int(math.Ceil(slowFraction*float64(len(ranked)))); rank < len(ranked); rank++ {
		r.Shares = append(r.Shares, buildShares(w.group.Members[rankedIndexes[rank]].Name, r.SlowestSeconds[rankedIndexes[rank]], ranked[rank:rank+1]))
	}
	addValues := func(name string, sortedValues []float64) {
		if len(sortedValues) > 0 {
			r.Values[name+"_median"], r.Values[name+"_max"] = bench.GetQuantile(sortedValues, 0.5), bench.GetQuantile(sortedValues, 1)
		}
	}
	for source, counters := range map[string]struct{ sent, received string }{
		"interface": {usage.InterfaceSentBytes, usage.InterfaceReceivedBytes}, "peer": {usage.PeerSentBytes, usage.PeerReceivedBytes},
	} {
		addValues("writer_"+source+"_sent_over_shot", getSortedValues(writerUsages, func(u usage.Usage) float64 { return u[counters.sent] / float64(w.ShotSize) }))
		addValues(source+"_sent_over_read", getSortedValues(all, func(m mountUsage) float64 { return m.TotalUsage[counters.sent] / (readBytes / readerCount) }))
		addValues(source+"_received_over_read", getSortedValues(all, func(m mountUsage) float64 { return m.TotalUsage[counters.received] / float64(m.ReadBytes) }))
	}
	addValues("peer_cpu_seconds_per_gib", getSortedValues(all, func(m mountUsage) float64 { return m.TotalUsage[usage.PeerSeconds] / float64(m.ReadBytes) * gibibyte }))
	addValues("task_cpu_seconds_per_gib", getSortedValues(all, func(m mountUsage) float64 { return m.getTaskSeconds() / float64(m.ReadBytes) * gibibyte }))
	for frame := range w.FrameCount {
		addFrameValues := func(name, counter string, divisor float64) {
			addValues(fmt.Sprintf("frame%d_%s", frame+1, name), getSortedValues(all, func(m mountUsage) float64 {
				if frame >= len(m.FrameUsages) {
					return 0
				}
				return m.FrameUsages[frame][counter] / divisor
			}))
		}
		addFrameValues("peer_received_over_shot", usage.PeerReceivedBytes, float64(w.plan.Shots[0].Size))
		addFrameValues("peer_cpu_seconds", usage.PeerSeconds, 1)
	}
	addPeerCounters(r, all)
}

func addPeerCounters(r *Report, mounts []mountUsage) {
	sums, peerCount := map[string]float64{}, 0.0
	for _, m := range mounts {
		for name, increase := range m.TotalUsage {
			if strings.HasPrefix(name, usage.PeerPrefix) {
				sums[name] += increase
			}
		}
		if _, hasPeer := m.TotalUsage[usage.PeerSeconds]; hasPeer {
			peerCount++
		}
	}
	r.Counters = map[string]float64{}
	for _, name := range slices.SortedFunc(maps.Keys(sums), func(a, b string) int { return cmp.Compare(sums[b], sums[a]) }) {
		label, isCall := strings.CutPrefix(name, usage.PeerCalls)
		if isCall && len(r.Calls) < maxCallCount {
			method := strings.TrimSuffix(strings.TrimPrefix(label, `{method="`), `"}`)
			r.Calls = append(r.Calls, Calls{method, roundFigure(sums[name] / peerCount), roundFigure(1000 * sums[usage.PeerCallSeconds+label] / sums[name])})
		} else if !isCall && !strings.HasPrefix(name, usage.PeerCallSeconds) && len(r.Counters) < maxCounterCount {
			r.Counters[name] = roundFigure(sums[name] / peerCount)
		}
	}
}
