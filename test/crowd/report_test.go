package crowd

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/pumalo/pumalo/internal/simnet"
)

// getWallTime reads the real clock, also inside testing/synctest.
func getWallTime() time.Duration {
	var now syscall.Timeval
	_ = syscall.Gettimeofday(&now) // It fails only for an invalid pointer.
	return time.Duration(now.Nano())
}

// counters is a snapshot of the network's totals.
type counters struct {
	traffic                   []simnet.Traffic // by peer index
	connectionCounts          []int
	zoneBytes                 []uint64          // by ordered pair of zones
	messageCounts, dialCounts map[string]uint64 // by method
}

func (m *model) getCounters() counters {
	c := counters{messageCounts: map[string]uint64{}, dialCounts: map[string]uint64{}}
	for _, peer := range m.cluster.Peers {
		c.traffic, c.connectionCounts = append(c.traffic, peer.Endpoint.GetTraffic()), append(c.connectionCounts, peer.Endpoint.CountConnections())
		for name, traffic := range peer.Endpoint.GetTrafficByMethod() {
			c.messageCounts[name] += traffic.SentMessages
			c.dialCounts[name] += traffic.DialCount
		}
	}
	for index := range m.zoneCount * m.zoneCount {
		c.zoneBytes = append(c.zoneBytes, m.cluster.Network.GetZoneBytes(getZoneName(index/m.zoneCount), getZoneName(index%m.zoneCount)))
	}
	return c
}

// report has the measurements of the readers that are neither slow nor faulty.
type report struct {
	*settings
	loads, queuedLoads       []time.Duration // the second include the wait behind the peer's earlier task
	idleProbes, loadedProbes []time.Duration
	readBytes                int64 // by all tasks

	receivedRatios, sentRatios                []float64 // over the mean bytes that a peer has read
	zoneRatio                                 float64   // the busiest direction's bytes over the shot's size
	messageCounts, dialCounts                 []int
	messageCountsByMethod, dialCountsByMethod map[string]uint64

	loadStartWallTime, loadEndWallTime time.Duration
}

func (r *report) recordCounters(before, after counters, isReported func(peerIndex int) bool) {
	for index := 1; index <= r.readerCount; index++ {
		if start, end := before.traffic[index], after.traffic[index]; isReported(index) {
			r.receivedRatios = append(r.receivedRatios, float64(end.ReceivedBytes-start.ReceivedBytes))
			r.sentRatios = append(r.sentRatios, float64(end.SentBytes-start.SentBytes))
			r.messageCounts = append(r.messageCounts, int(end.SentMessages-start.SentMessages))
			r.dialCounts = append(r.dialCounts, after.connectionCounts[index]-before.connectionCounts[index])
		}
	}
	meanBytes := float64(r.readBytes) / float64(len(r.sentRatios))
	for index := range r.sentRatios {
		r.receivedRatios[index] /= meanBytes
		r.sentRatios[index] /= meanBytes
	}
	for index := range after.zoneBytes {
		r.zoneRatio = max(r.zoneRatio, float64(after.zoneBytes[index]-before.zoneBytes[index])/float64(r.shotMiB<<20))
	}
	r.messageCountsByMethod, r.dialCountsByMethod = after.messageCounts, after.dialCounts
	for name, count := range before.messageCounts {
		r.messageCountsByMethod[name] -= count
		r.dialCountsByMethod[name] -= before.dialCounts[name]
	}
}

// getPercentile returns the zero value if values is empty.
func getPercentile[T cmp.Ordered](values []T, percent int) (result T) {
	if len(values) == 0 {
		return result
	}
	return slices.Sorted(slices.Values(values))[min(len(values)*percent/100, len(values)-1)]
}

// getLoadRatio returns a percentile of the load times, over the time that a task's mean size takes on a link.
func (r *report) getLoadRatio(percent int) float64 {
	return float64(getPercentile(r.loads, percent)) / float64(r.getLinkDuration(r.readBytes/int64(len(r.loads))))
}

func (r *report) String() string {
	var line strings.Builder
	fmt.Fprintf(&line, "%s/%s %d peers %d MiB: load median/p99/max %.2f/%.2f/%.2f s = %.2f/%.2f/%.2fx link", r.scenario, r.readerName, r.peerCount, r.shotMiB,
		getPercentile(r.loads, 50).Seconds(), getPercentile(r.loads, 99).Seconds(), getPercentile(r.loads, 100).Seconds(),
		r.getLoadRatio(50), r.getLoadRatio(99), r.getLoadRatio(100))
	if r.scenario == "farm" {
		fmt.Fprintf(&line, ", with queueing median/p99 %.2f/%.2f s", getPercentile(r.queuedLoads, 50).Seconds(), getPercentile(r.queuedLoads, 99).Seconds())
	}
	fmt.Fprintf(&line, "; received median/max %.2f/%.2f; sent min/max %.2f/%.2f; across zones %.2f",
		getPercentile(r.receivedRatios, 50), slices.Max(r.receivedRatios), slices.Min(r.sentRatios), slices.Max(r.sentRatios), r.zoneRatio)
	fmt.Fprintf(&line, "; messages median/max %d/%d; new connections median/max %d/%d; probe %s, idle %s",
		getPercentile(r.messageCounts, 50), slices.Max(r.messageCounts), getPercentile(r.dialCounts, 50), slices.Max(r.dialCounts),
		getPercentile(r.loadedProbes, 50), getPercentile(r.idleProbes, 50))
	return line.String()
}

// formatMethods lists the mean messages and dials of the methods with at least one message for each peer.
func (r *report) formatMethods() string {
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(r.messageCountsByMethod)) {
		if count := r.messageCountsByMethod[name] / uint64(r.peerCount); count > 0 {
			parts = append(parts, fmt.Sprintf("%s %d (%d)", name, count, r.dialCountsByMethod[name]/uint64(r.peerCount)))
		}
	}
	return strings.Join(parts, ", ")
}
