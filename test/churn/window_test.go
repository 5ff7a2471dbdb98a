package churn

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/internal/testcluster"
	"github.com/pumalo/pumalo/internal/testenv"
	"github.com/pumalo/pumalo/test/durability"
)

// TestExposureOfNewBlocks measures the time W from the silent departure of a holder until the blocks that wait for the
// archive no longer need the other two. With default settings, it saves a file, stops one holder, stops the others at
// uniform times within maxDelay, and reads the file. The share of failed reads is then E[W²] / maxDelay².
func TestExposureOfNewBlocks(t *testing.T) {
	if *departureCount == 0 {
		testenv.SkipOptional(t, "the test takes 10 minutes: go test ./test/churn -v -timeout 1h -run Exposure -peers 64 -departures 60")
	}
	const maxDelay = 2 * time.Second
	c := testcluster.Start(t, testcluster.Options{Peers: getTrialPeerCount()})
	r := &trial{Cluster: c, t: t, random: rand.New(rand.NewPCG(*firstSeed, 0))}
	r.waitForArchive("peer1")
	var lossDelays, survivalDelays []time.Duration
	for len(lossDelays)+len(survivalDelays) < *departureCount {
		file, holders := r.saveFileElsewhere()
		time.Sleep(time.Second + time.Duration(r.random.Int64N(int64(time.Second))))
		delays := []time.Duration{0, time.Duration(r.random.Int64N(int64(maxDelay))), time.Duration(r.random.Int64N(int64(maxDelay)))}
		slices.Sort(delays)
		startTime := time.Now()
		for index, holder := range holders {
			time.Sleep(delays[index] - time.Since(startTime))
			r.Pause(holder)
		}
		lastDelay := time.Since(startTime).Round(time.Millisecond)
		r.Kill("peer1") // its cache has the file
		reader := r.Connect(r.listOtherPeers(append(holders, "peer1"))[0], client.WithTimeout(15*time.Second))
		report := newDatasetReader(t, reader).readVersions([]*datasetFile{file}).waitForReport()
		t.Logf("the holders left after %v: %s", delays, report)
		if report.getFailureCount() > 0 {
			lossDelays = append(lossDelays, lastDelay)
		} else {
			survivalDelays = append(survivalDelays, lastDelay)
		}
		r.Resume(holders...)
		r.Restart("peer1")
		r.waitUntil("all peers are back", func() error {
			if status := r.getStatus(holders[0]); status.PeerCount < getTrialPeerCount() || status.UnderReplicatedBuckets+status.MovingBuckets > 0 {
				return fmt.Errorf("%d peers answer, and the problems are %+v", status.PeerCount, status.Problems)
			}
			return nil
		})
	}
	slices.Sort(lossDelays)
	slices.Sort(survivalDelays)
	meanSquare := maxDelay.Seconds() * maxDelay.Seconds() * float64(len(lossDelays)) / float64(*departureCount)
	t.Logf("E[W²] is %.2f s²; unreadable when the last holder left after %v; readable after %v", meanSquare, lossDelays, survivalDelays)
	require.NotEmpty(t, lossDelays, "the test never observed a loss, so something hides it")
	const sampleCount = 100_000
	var predictedShare float64
	for range sampleCount {
		predictedShare += math.Pow(durability.DrawProductReactionTime(r.random)/maxDelay.Seconds(), 2) / sampleCount
	}
	predictedCount := predictedShare * float64(*departureCount)
	require.Less(t, float64(len(lossDelays)), predictedCount+2*math.Sqrt(predictedCount*(1-predictedShare)),
		"unreadable blocks, against the model's %.1f and two standard deviations", predictedCount)
}

// saveFileElsewhere saves a file of one block on peer1, which is not among the three holders that it returns.
func (r *trial) saveFileElsewhere() (*datasetFile, []string) {
	writer := r.Connect("peer1")
	for {
		file := &datasetFile{size: 1000, seed: r.random.Uint64()}
		file.path = fmt.Sprint("/file-", file.seed)
		require.NoError(r.t, file.save(r.t.Context(), writer, client.VersionID{}))
		_, blocks, err := writer.Locate(r.t.Context(), file.path)
		require.NoError(r.t, err)
		if holders := blocks[0].Holders; len(holders) == 3 && !slices.Contains(holders, "peer1") {
			return file, r.shuffleNames(holders)
		}
	}
}
