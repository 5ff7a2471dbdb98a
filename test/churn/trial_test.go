package churn

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/internal/node"
	"github.com/pumalo/pumalo/internal/testcluster"
)

var (
	firstSeed    = flag.Uint64("seed", 1, "seed of the first trial's data and victims")
	trialCount   = flag.Int("trials", 1, "number of trials, each on a new cluster")
	archiveDelay = flag.Duration("archive-delay", time.Second, "the peers' archive_delay")
	isSilent     = flag.Bool("silent", false, "stop the victims with SIGSTOP, so that they refuse no connection, as a machine without power")
)

// trial is a cluster whose first peer has written a dataset.
type trial struct {
	*testcluster.Cluster
	t       *testing.T
	random  *rand.Rand
	dataset *dataset
}

// getTrialPeerCount returns -peers, or the size of the short form.
func getTrialPeerCount() int { return cmp.Or(*peerCount, 20) }

// runTrials runs check on a new trial for each seed. configure may change the settings of the peer with the given index.
func runTrials(t *testing.T, configure func(index int, config *node.PeerConfig), check func(*testing.T, *trial)) {
	if *peerCount == 0 {
		t.Parallel()
	}
	for seed := *firstSeed; seed < *firstSeed+uint64(*trialCount); seed++ {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			peerIndex := 0
			cluster := testcluster.Start(t, testcluster.Options{Peers: getTrialPeerCount(), Configure: func(_ string, config *node.Config) {
				if config.Peer != nil {
					config.Peer.ArchiveDelay = node.Duration(*archiveDelay)
					configure(peerIndex, config.Peer)
					peerIndex++
				}
			}})
			r := newTrial(t, cluster, seed)
			r.waitForArchive("peer1")
			t.Logf("%d versions with %d bytes take %.2f times that", len(r.dataset.listVersions()), r.dataset.getByteCount(),
				float64(getStoredBytes(r.getStatus("peer1")))/float64(r.dataset.getByteCount()))
			r.emptyCaches()
			check(t, r)
		})
	}
}

func keepDefaults(int, *node.PeerConfig) {}

func newTrial(t *testing.T, cluster *testcluster.Cluster, seed uint64) *trial {
	r := &trial{Cluster: cluster, t: t, random: rand.New(rand.NewPCG(seed, 0))}
	if *peerCount == 0 {
		r.dataset = generateDataset(r.random, "/dataset", 150, 4<<20)
	} else {
		r.dataset = generateDataset(r.random, "/dataset", 2000, 48<<20)
	}
	r.dataset.save(t, cluster.Connect("peer1"))
	return r
}

func (r *trial) listPeerNames() (names []string) {
	for _, peer := range r.GetPeers() {
		names = append(names, peer.Name)
	}
	return names
}

func (r *trial) shuffleNames(names []string) []string {
	r.random.Shuffle(len(names), func(a, b int) { names[a], names[b] = names[b], names[a] })
	return names
}

func (r *trial) listOtherPeers(names []string) []string {
	return r.shuffleNames(slices.DeleteFunc(r.listPeerNames(), func(name string) bool { return slices.Contains(names, name) }))
}

func (r *trial) getStatus(peerName string) *client.Status {
	r.t.Helper()
	connection, err := client.Dial(r.t.Context(), r.GetNode(peerName).Socket)
	require.NoError(r.t, err)
	defer connection.Close()
	status, err := connection.GetStatus(r.t.Context())
	require.NoError(r.t, err)
	return status
}

// waitUntil polls check until it returns nil, and fails the test with its last error after three minutes and the archive delay.
func (r *trial) waitUntil(description string, check func() error) {
	r.t.Helper()
	startTime := time.Now()
	for err := check(); err != nil; err = check() {
		require.Less(r.t, time.Since(startTime), 3*time.Minute+*archiveDelay, "timeout waiting until %s: %v", description, err)
		time.Sleep(time.Second)
	}
	r.t.Logf("%s after %s", description, time.Since(startTime).Round(time.Second))
}

// waitForArchive waits until the status on a peer shows all peers, no unarchived bytes and no problem.
func (r *trial) waitForArchive(peerName string) {
	r.t.Helper()
	r.waitUntil("everything is archived", func() error {
		status := r.getStatus(peerName)
		unarchivedBytes := status.UnarchivedBytes
		if status.PeerCount < len(r.GetPeers()) || unarchivedBytes > 0 || len(status.Problems) > 0 {
			return fmt.Errorf("%d peers answer, %d bytes are not archived, and the problems are %+v", status.PeerCount, unarchivedBytes, status.Problems)
		}
		return nil
	})
}

func (r *trial) removeCache(peerName string) {
	r.t.Helper()
	directory := filepath.Join(r.GetNode(peerName).DataDirectory, "cache")
	require.DirExists(r.t, directory)
	require.NoError(r.t, os.RemoveAll(directory))
}

// emptyCaches restarts the writer without its cache, and checks that no other peer has read a block into its own.
func (r *trial) emptyCaches() {
	r.t.Helper()
	r.Stop("peer1")
	r.removeCache("peer1")
	r.Restart("peer1")
	r.waitForArchive("peer2")
	require.Zero(r.t, r.sumMetrics(r.listPeerNames(), "pumalo_replication_read_bytes_total"), "bytes that the peers have read, and so cached")
}

// sumMetrics adds up metrics over peers. Each must exist.
func (r *trial) sumMetrics(peerNames []string, metricNames ...string) (sum float64) {
	r.t.Helper()
	for _, peerName := range peerNames {
		metrics := r.GetMetrics(peerName)
		for _, metricName := range metricNames {
			require.Contains(r.t, metrics, metricName)
			sum += metrics[metricName]
		}
	}
	return sum
}

// failPeers makes peers fail at one instant.
func (r *trial) failPeers(names []string) {
	if r.Pause(names...); !*isSilent {
		r.Kill(names...)
	}
}

// requireSavesSucceed writes a new tree on one peer, and reads it on another.
func (r *trial) requireSavesSucceed(writerName, readerName string) *dataset {
	r.t.Helper()
	added := generateDataset(r.random, "/added", 40, 2<<20)
	added.save(r.t, r.Connect(writerName))
	added.requireReadable(r.t, r.Connect(readerName))
	return added
}

// getStoredBytes returns the size of the whole copies and fragments on the peers that answered.
func getStoredBytes(status *client.Status) int64 {
	return status.UsedBytes + status.Archive.FragmentBytes
}
