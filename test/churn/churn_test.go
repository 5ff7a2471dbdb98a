// Package churn checks on real processes that files stay readable when peers leave, one by one or many at once.
package churn

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/internal/node"
	"github.com/pumalo/pumalo/internal/testcluster"
	"github.com/pumalo/pumalo/internal/testenv"
)

var (
	peerCount       = flag.Int("peers", 0, "number of peers; 0 selects the short form of a test, or skips one that has none")
	failureInterval = flag.Duration("failure-interval", 18*time.Second, "time between two replacements")
)

const (
	fileSize          = 32 << 10
	filesPerPeer      = 10
	trackedFileCount  = 300
	operationInterval = 500 * time.Millisecond
)

// churnRun is the state of the test. Its client is on the newest peer, whose cache is empty.
type churnRun struct {
	t         *testing.T
	cluster   *testcluster.Cluster
	client    *client.Client
	fileCount int

	deficitStartTimes map[[2]int]time.Time // by file and block index
	longestDeficit    time.Duration
}

func getPath(index int) string { return fmt.Sprintf("/file-%d", index) }

func getContent(index int) []byte { return generateContent(uint64(index), fileSize) }

func (r *churnRun) saveFile() {
	_, err := r.client.Put(r.t.Context(), getPath(r.fileCount), bytes.NewReader(getContent(r.fileCount)), client.PutOptions{})
	require.NoError(r.t, err)
	r.fileCount++
}

func (r *churnRun) checkFile(index int) {
	content, _, err := r.client.ReadFile(r.t.Context(), getPath(index))
	require.NoError(r.t, err)
	require.True(r.t, bytes.Equal(getContent(index), content), "%s has the wrong content", getPath(index))
}

// trackDeficits measures how long the blocks of the first files have fewer than three confirmed copies.
func (r *churnRun) trackDeficits() {
	for fileIndex := range min(r.fileCount, trackedFileCount) {
		_, blocks, err := r.client.Locate(r.t.Context(), getPath(fileIndex))
		require.NoError(r.t, err)
		for blockIndex, block := range blocks {
			key := [2]int{fileIndex, blockIndex}
			startTime, isKnown := r.deficitStartTimes[key]
			if isKnown {
				r.longestDeficit = max(r.longestDeficit, time.Since(startTime))
			}
			if len(block.Holders) >= 3 {
				delete(r.deficitStartTimes, key)
			} else if !isKnown {
				r.deficitStartTimes[key] = time.Now()
			}
		}
	}
}

func (r *churnRun) getCopiedBytes(names ...string) (total float64) {
	for _, name := range names {
		metrics := r.cluster.GetMetrics(name)
		total += metrics["pumalo_replication_pulled_bytes_total"] + metrics["pumalo_replication_handed_over_bytes_total"]
	}
	return total
}

func TestEveryPeerIsReplaced(t *testing.T) {
	if *peerCount == 0 {
		testenv.SkipOptional(t, "the test takes an hour: go test ./test/churn -v -timeout 2h -peers 200")
	}
	c := testcluster.Start(t, testcluster.Options{Ring: 5, Peers: *peerCount, Configure: func(_ string, config *node.Config) {
		if config.Peer != nil {
			config.Peer.MemoryCache, config.Peer.DiskCache = 4<<20, 4<<20
		}
	}})
	r := &churnRun{t: t, cluster: c, client: c.Connect("peer1"), deficitStartTimes: map[[2]int]time.Time{}}
	for range filesPerPeer * *peerCount {
		r.saveFile()
	}
	var lostBytes, copiedBytes float64
	var replacements []string
	nextFailureTime := time.Now()
	for _, index := range rand.Perm(*peerCount) {
		victim, replacement := fmt.Sprint("peer", index+1), c.AddPeer().Name
		require.NoError(t, r.client.Close())
		r.client, replacements = c.Connect(replacement), append(replacements, replacement)
		r.trackDeficits()
		storedBytes, err := c.Connect(victim).GetStoredBytes(t.Context())
		require.NoError(t, err)
		lostBytes, copiedBytes = lostBytes+float64(storedBytes), copiedBytes+r.getCopiedBytes(victim)
		c.Wipe(victim)
		r.trackDeficits()
		t.Logf("replaced %d peers; %d files; longest deficit %s", len(replacements), r.fileCount, r.longestDeficit.Round(time.Second))
		for nextFailureTime = nextFailureTime.Add(*failureInterval); time.Now().Before(nextFailureTime); time.Sleep(operationInterval) {
			r.saveFile()
			for range 5 {
				r.checkFile(rand.IntN(r.fileCount))
			}
		}
	}
	for len(r.deficitStartTimes) > 0 && r.longestDeficit < 10*time.Minute {
		time.Sleep(5 * time.Second)
		r.trackDeficits()
	}
	for index := range r.fileCount {
		r.checkFile(index)
	}
	require.Empty(t, r.deficitStartTimes)
	t.Logf("%d files intact; three copies again within %s; repair and rebalancing copied %.2f times the %.0f lost bytes",
		r.fileCount, r.longestDeficit.Round(time.Second), (copiedBytes+r.getCopiedBytes(replacements...))/lostBytes, lostBytes)
}
