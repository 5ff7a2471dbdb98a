package churn

import (
	"flag"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/internal/node"
	"github.com/pumalo/pumalo/internal/testcluster"
	"github.com/pumalo/pumalo/internal/testenv"
	"github.com/pumalo/pumalo/test/durability"
)

var (
	departureCount = flag.Int("departures", 0, "number of departures in a calibration; 0 skips it")
	meanLifetime   = flag.Duration("lifetime", 250*time.Second, "mean time until a peer of TestModelPredictsRepair leaves")
)

const calibrationBucketBits = 9

// TestModelPredictsRepair compares the durability model with real peers that leave so often, and repair so slowly, that
// buckets lose all their copies. Each peer has as many buckets as in the studio.
func TestModelPredictsRepair(t *testing.T) {
	if *departureCount == 0 {
		testenv.SkipOptional(t, "the test takes 15 minutes: go test ./test/churn -v -timeout 1h -run ModelPredictsRepair -departures 240 -archive-delay 5s")
	}
	config := durability.Config{
		PeerCount: 75, BucketCount: 1 << calibrationBucketBits, DataBytes: 512 << 20,
		LinkRate: 1e9, RepairRate: 1 << 20, UrgentRateFactor: 8, MaxActiveTransfers: 4, DetectionTime: 0.25, GracePeriod: 1, UrgentDelay: 1, RestoreDelay: 10,
	}
	config.Code = durability.NewProductCode(config, archiveDelay.Seconds())
	c := testcluster.Start(t, testcluster.Options{Peers: config.PeerCount, Configure: func(_ string, settings *node.Config) {
		if settings.Cluster.BucketBits = calibrationBucketBits; settings.Peer != nil {
			settings.Peer.RepairRate, settings.Peer.ArchiveDelay = node.ByteRate(config.RepairRate), node.Duration(*archiveDelay)
			settings.Peer.RepairGracePeriod = node.Duration(config.GracePeriod * float64(time.Second))
		}
	}})
	file := &datasetFile{path: "/file", size: int(config.DataBytes)}
	r := &trial{Cluster: c, t: t, random: rand.New(rand.NewPCG(*firstSeed, 0)), dataset: &dataset{files: []*datasetFile{file}}}
	require.NoError(t, file.save(t.Context(), c.Connect("peer1"), client.VersionID{}))
	r.waitForArchive("peer1")
	config.HolderSetCount = countHolderSets(r.locateLargestFile("peer1"))
	observed := r.observeDepartures()
	config.DepartureRate = float64(observed.DepartureCount) / observed.Duration / float64(config.PeerCount)
	t.Logf("%d departures in %.0f s, from %d holder sets", observed.DepartureCount, observed.Duration, config.HolderSetCount)

	const repetitionCount = 100
	predicted := durability.SimulateCluster(config, repetitionCount*observed.Duration, 1)
	compare := func(name string, observedValue, predictedValue, tolerance float64) {
		t.Logf("%s: %.3g observed, %.3g predicted", name, observedValue, predictedValue)
		assert.InDelta(t, predictedValue, observedValue, tolerance+predictedValue/4, name)
	}
	compareCounts := func(name string, observedCount, predictedTotal int) {
		predictedCount := float64(predictedTotal) / repetitionCount
		compare(name, float64(observedCount), predictedCount, 3*math.Sqrt(predictedCount))
	}
	compareCounts("departures that left one copy", observed.SingleCopyCount, predicted.SingleCopyCount)
	compareCounts("departures that left no copy", observed.NoCopyCount, predicted.NoCopyCount)
	rebalancingFactor := observed.CopyRepairBytes / (predicted.CopyRepairBytes / repetitionCount)
	t.Logf("bytes of copies: %.3g observed, %.2f times the prediction without rebalancing", observed.CopyRepairBytes, rebalancingFactor)
	assert.Greater(t, rebalancingFactor, 0.9)
	assert.Less(t, rebalancingFactor, durability.MaxRebalancingFactor)
	compare("bytes of fragments", observed.FragmentRepairBytes, predicted.FragmentRepairBytes/repetitionCount, 0)
	compare("share of missing fragments", observed.MissingFragmentShare, predicted.MissingFragmentShare, 0)
	t.Logf("losses: %.3g predicted", float64(predicted.LossCount)/repetitionCount)
	r.Kill("peer1") // its cache has the file
	r.dataset.requireReadable(t, r.Connect(r.AddPeer().Name))
}

// observeDepartures replaces random peers other than peer1 at random times.
func (r *trial) observeDepartures() (observed durability.ClusterResult) {
	addRepairBytes := func(sign float64, peerNames []string) {
		observed.CopyRepairBytes += sign * r.sumMetrics(peerNames, "pumalo_replication_pulled_bytes_total")
		observed.FragmentRepairBytes += sign * r.sumMetrics(peerNames, "pumalo_archive_sent_bytes_total")
	}
	running, completeFragmentBytes := r.listPeerNames(), r.getStatus("peer1").Archive.FragmentBytes
	addRepairBytes(-1, running)
	startTime := time.Now()
	for departureTime := startTime; observed.DepartureCount < *departureCount; {
		departureTime = departureTime.Add(time.Duration(r.random.ExpFloat64() * float64(*meanLifetime) / float64(len(running))))
		time.Sleep(time.Until(departureTime))
		observed.MissingFragmentShare += (1 - float64(r.getStatus("peer1").Archive.FragmentBytes)/float64(completeFragmentBytes)) / float64(*departureCount)
		index, fewestCopies := 1+r.random.IntN(len(running)-1), 3
		for _, block := range r.locateLargestFile("peer1") {
			if slices.Contains(block.Holders, running[index]) {
				fewestCopies = min(fewestCopies, len(block.Holders)-1)
			}
		}
		observed.CountDeparture(fewestCopies)
		addRepairBytes(1, running[index:index+1])
		r.Wipe(running[index])
		running[index] = r.AddPeer().Name
	}
	observed.Duration = time.Since(startTime).Seconds()
	addRepairBytes(1, running)
	return observed
}

func countHolderSets(blocks []client.BlockLocation) int {
	isHolderSet := map[string]bool{}
	for _, block := range blocks {
		isHolderSet[strings.Join(slices.Sorted(slices.Values(block.Holders)), " ")] = true
	}
	return len(isHolderSet)
}
