package crowd

import (
	"bytes"
	"flag"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/archive/archivetest"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/replication/replicationtest"
	"github.com/pumalo/pumalo/internal/simnet"
	"github.com/pumalo/pumalo/internal/testenv"
)

var backgroundKinds = flag.String("background", "", "comma-separated list of none, archive, repair and repair-to-idle for TestBackgroundCost")

// backlogMiB lasts for longer than the load, at each default rate.
const backlogMiB = 512

// TestBackgroundCost reports on a crowd during each kind of background transfer. It uses real block sizes, because the
// rate limits count real bytes, and so needs about 10 GB of memory.
func TestBackgroundCost(t *testing.T) {
	if *backgroundKinds == "" {
		testenv.SkipOptional(t, "-background is not set")
	}
	for kind := range strings.SplitSeq(*backgroundKinds, ",") {
		t.Run(kind, func(t *testing.T) {
			s := flagSettings
			s.scenario, s.peerCount, s.readerCount, s.blockWeight, s.shotMiB, s.bucketBits, s.memoryCacheMiB = "crowd", 10, 9, 1, 256, 6, 64
			synctest.Test(t, func(t *testing.T) {
				m := newModel(s)
				m.startCluster(t)
				shot := m.uploadShot(t, m.cluster.Peers[0].Service)
				countBytes := m.startBacklog(t, kind)
				previousBytes, startTime := countBytes(), time.Now()
				result := m.measureLoads(t, [][]*file{shot})
				t.Logf("%s: %.1f MiB/s; %s", kind, float64(countBytes()-previousBytes)/(1<<20)/time.Since(startTime).Seconds(), result.String())
			})
		})
	}
}

// startBacklog returns once background transfers are running. countBytes returns their progress, for one peer.
func (m *model) startBacklog(t *testing.T, kind string) (countBytes func() int64) {
	peers := m.cluster.Peers
	switch kind {
	case "none":
		return func() int64 { return 0 }
	case "archive":
		for _, peer := range peers {
			archivetest.Attach(t, peer, nil).Start()
		}
		countSentBytes := func(peer *replicationtest.Peer) int64 {
			return int64(peer.Endpoint.GetTrafficByMethod()["archive.Add"].SentBytes)
		}
		m.uploadBacklog(t)
		sleepUntil(t, func() bool {
			return !slices.ContainsFunc(peers, func(peer *replicationtest.Peer) bool { return countSentBytes(peer) < 1<<20 })
		})
		return func() int64 { return countSentBytes(peers[1]) }
	}
	require.Contains(t, []string{"repair", "repair-to-idle"}, kind, "-background")
	recipient := peers[1]
	if kind == "repair-to-idle" {
		recipient = peers[0]
	}
	hashes := m.uploadBacklog(t)
	time.Sleep(30 * time.Second) // no bucket differs any more, so that all are repaired in the same round
	_, err := recipient.Store.Delete(t.Context(), hashes, nil)
	require.NoError(t, err)
	countBytes = func() int64 { return recipient.Store.GetUsage().LiveBytes }
	initialBytes := countBytes()
	sleepUntil(t, func() bool { return countBytes() > initialBytes })
	return countBytes
}

func (m *model) uploadBacklog(t *testing.T) (hashes []id.Hash) {
	upload := m.cluster.Peers[0].Service.NewUpload(1)
	defer upload.Close()
	for range backlogMiB << 20 / blockSize {
		hash, err := upload.Put(t.Context(), newBlock(blockSize, 1, m.random))
		require.NoError(t, err)
		hashes = append(hashes, hash)
	}
	require.NoError(t, upload.Wait(t.Context()))
	return hashes
}

func sleepUntil(t *testing.T, isMet func() bool) {
	for startTime := time.Now(); !isMet(); time.Sleep(10 * time.Millisecond) {
		require.Less(t, time.Since(startTime), 5*time.Minute, "the background transfers have not started")
	}
}

// recruitmentCounter is a log destination that counts the recruitments of repair. Rebalancing logs none.
type recruitmentCounter struct{ atomic.Int64 }

func (c *recruitmentCounter) Write(record []byte) (int, error) {
	c.Add(int64(bytes.Count(record, []byte("recruited bucket members"))))
	return len(record), nil
}

// TestBusyLinksRecruitNoHolder runs a crowd, and then two repair grace periods, with the round trip of saturated links
// and every connection attempt delayed as by a lost SYN. The killed peer shows that the check detects a recruitment.
func TestBusyLinksRecruitNoHolder(t *testing.T) {
	t.Run("production shot", func(t *testing.T) { checkBusyLinks(t, flagSettings.uplinkMbit, 512) })
	t.Run("slow links", func(t *testing.T) { checkBusyLinks(t, 30, 64) })
}

func checkBusyLinks(t *testing.T, linkMbit float64, shotMiB int64) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := flagSettings
		s.scenario, s.peerCount, s.readerCount, s.shotMiB, s.bucketBits, s.uplinkMbit = "crowd", 16, 15, shotMiB, 6, linkMbit
		m, network, recruitments := newModel(s), simnet.New(s.seed), new(recruitmentCounter)
		t.Cleanup(func() { time.Sleep(time.Minute) }) // messages in flight arrive after the peers have stopped
		m.cluster = replicationtest.Start(t, replicationtest.Options{PeerCount: s.peerCount, Network: network, Configure: func(index int, config *replicationtest.PeerConfig) {
			m.configurePeer(index, config)
			config.Replication.Logger = slog.New(slog.NewTextHandler(recruitments, nil))
		}})
		shot := m.uploadShot(t, m.cluster.Peers[0].Service)
		time.Sleep(time.Minute)
		for _, peer := range m.cluster.Peers {
			peer.Endpoint.SetLinks(simnet.Links{UplinkBytesPerSecond: s.uplinkMbit * bytesPerMegabit, DownlinkBytesPerSecond: s.uplinkMbit * bytesPerMegabit})
		}
		network.SetConditions(simnet.Conditions{MinimumDelay: 50 * time.Millisecond, MaximumDelay: 50 * time.Millisecond})
		network.EnableLinkRates(simnet.RateOptions{DialDelay: 1300 * time.Millisecond, Resolution: time.Millisecond})
		previousCount := recruitments.Load()
		result := m.measureLoads(t, [][]*file{shot})
		t.Log(result.String())
		time.Sleep(2 * time.Minute)
		require.Equal(t, previousCount, recruitments.Load())
		m.cluster.Peers[1].Kill()
		time.Sleep(2 * time.Minute)
		require.Greater(t, recruitments.Load(), previousCount)
	})
}
