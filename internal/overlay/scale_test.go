package overlay

import (
	"context"
	"flag"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var (
	scaleNodeCount = flag.Int("scale-nodes", 100, "node count of TestScale")
	scaleKeyCount  = flag.Int("scale-keys", 256, "key count of TestScale; each key has three publishers")
)

// logDistribution logs the mean, 99th percentile and maximum of values, and returns the percentile.
func (c *testCluster) logDistribution(name string, values []float64) float64 {
	c.t.Helper()
	slices.Sort(values)
	total := 0.0
	for _, value := range values {
		total += value
	}
	percentile := values[len(values)*99/100]
	c.t.Logf("%-48s mean %10.2f  p99 %10.2f  max %10.2f", name, total/float64(len(values)), percentile, values[len(values)-1])
	return percentile
}

// measureTraffic logs what each node sends during run, and to how many addresses.
func (c *testCluster) measureTraffic(name string, run func()) {
	c.t.Helper()
	sentBytes, sentMessages, addressCounts := make([]float64, len(c.nodes)), make([]float64, len(c.nodes)), make([]float64, len(c.nodes))
	addTraffic := func(sign float64) {
		for index, node := range c.nodes {
			traffic := node.endpoint.GetTraffic()
			sentBytes[index] += sign * float64(traffic.SentBytes)
			sentMessages[index] += sign * float64(traffic.SentMessages)
			addressCounts[index] = 0
			for range node.endpoint.addresses.Range {
				addressCounts[index]++
			}
			node.endpoint.addresses.Clear()
		}
	}
	addTraffic(-1)
	run()
	addTraffic(1)
	c.logDistribution(name+": bytes sent", sentBytes)
	c.logDistribution(name+": messages sent", sentMessages)
	c.logDistribution(name+": addresses called", addressCounts)
}

func getHeapSize() int {
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

// TestScale logs the costs of an overlay for each node. Its durations are simulated time.
func TestScale(t *testing.T) {
	runWithSeeds(t, 1, func(t *testing.T, cluster *testCluster) {
		startTime := time.Now()
		cluster.addNodes(cluster.drawIDs(*scaleNodeCount))
		t.Logf("%d concurrent joins took %v", *scaleNodeCount, time.Since(startTime))
		require.NoError(t, checkTables(cluster.nodes))
		cluster.measureTraffic("first 5 minutes", func() { time.Sleep(5 * time.Minute) })
		cluster.measureTraffic("idle, 5 minutes", func() { time.Sleep(5 * time.Minute) })

		hopCounts := mapSlice(cluster.drawIDs(10**scaleNodeCount), func(key ID) float64 {
			return float64(cluster.drawNodes(1)[0].routeFindRoot(t.Context(), key, nil).HopCount)
		})
		require.LessOrEqual(t, cluster.logDistribution("hops", hopCounts), 4.0)
		requireRecordedHops(t, cluster.nodes[0], cluster.drawIDs(100))

		cluster.measureTraffic("publish", func() { cluster.publishKeys(*scaleKeyCount, 3) })
		cluster.logDistribution("pointers", mapSlice(cluster.nodes, func(node *testNode) float64 { return float64(node.pointers.getCount()) }))

		cluster.pauseNodes(cluster.drawNodes(*scaleNodeCount / 20)...)
		cluster.measureTraffic("repair after 5% fail silently", func() { cluster.waitForTables(5 * time.Minute) })
		cluster.waitUntilValid(5*time.Second, cluster.checkPointers)

		pointerCount, heapSize := 0, getHeapSize()
		for _, node := range cluster.nodes {
			pointerCount += node.pointers.getCount()
		}
		cluster.runOnNodes(cluster.nodes, func(_ context.Context, node *testNode) error {
			node.pointers.mu.Lock()
			defer node.pointers.mu.Unlock()
			node.pointers.byKey = map[ID][]storedPointer{}
			return nil
		})
		t.Logf("%d heap bytes for each pointer", (heapSize-getHeapSize())/pointerCount)
	})
}

// requireRecordedHops checks that lookups at the roots of keys record the hops that routes to those roots take.
func requireRecordedHops(t *testing.T, node *testNode, keys []ID) {
	var expectedSum uint32
	var recordedSum atomic.Uint32
	state := newLookup(keys, true)
	state.recordHops = func(_ int, hopCount uint32) { recordedSum.Add(hopCount) }
	node.routeLookup(t.Context(), state, listIndexes(len(keys)), 0, nil)
	for _, key := range keys {
		expectedSum += node.routeFindRoot(t.Context(), key.addSalt(0), nil).HopCount
	}
	require.Equal(t, expectedSum, recordedSum.Load())
}
