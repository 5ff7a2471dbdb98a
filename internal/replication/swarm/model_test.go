package swarm_test

import (
	"cmp"
	"crypto/sha256"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/replication/peers"
	"github.com/pumalo/pumalo/internal/replication/swarm"
	"github.com/pumalo/pumalo/internal/sliceutil"
	"github.com/pumalo/pumalo/internal/testenv"
)

// The event model runs only the schedulers of a cluster, and charges processor time. It is deterministic, and much faster
// than test/crowd, which runs all of replication. journal/crowd-model.md describes both.

const (
	farmShotCount     = 8
	defaultWindowMiB  = 64
	farmInterval      = 15 * time.Second
	meanPauseDuration = 15 * time.Millisecond
)

var (
	flagSettings   modelSettings
	limitsDownlink = flag.Bool("limit-downlink", false, "limit what a peer receives, and not only what it sends")
	linkRate       = flag.Float64("link-rate", linkBytesPerSecond, "bytes that a peer sends in a second")
	zoneRate       = flag.Float64("zone-rate", 4*linkBytesPerSecond, "bytes that a zone sends to the others in a second")
	messageCost    = flag.Duration("message-cost", 200*time.Microsecond, "processor time of a message, at each end")
	handshakeCost  = flag.Duration("handshake-cost", 3*time.Millisecond, "processor time of a new connection, at each end")
	gibibyteCost   = flag.Duration("gibibyte-cost", 9*time.Second, "processor time of a GiB, at each end")
	readCost       = flag.Duration("read-cost", 7*time.Second, "processor time in which a task reads a GiB through the mount")
	fileCost       = flag.Duration("file-cost", time.Millisecond, "processor time in which a task opens a file")
	predictsCaches = flag.Bool("predict-caches", false, "a task of the farm prefetches its caches while it reads tiles")
)

type modelSettings struct {
	seed                                                        uint64
	peerCount, readerCount, zoneCount, shotMiB                  int
	farmRoundCount, storagelessCount, windowMiB                 int
	hasStoragelessZone                                          bool
	stolenShare, stolenSigma, slowProcessorShare, slowLinkShare float64
}

func init() {
	s := &flagSettings
	flag.Uint64Var(&s.seed, "seed", 1, "seed of the model")
	flag.IntVar(&s.peerCount, "peers", 0, "number of peers in TestEventModel; 0 skips that test")
	flag.IntVar(&s.readerCount, "readers", 0, "number of peers that read; 0 is all")
	flag.IntVar(&s.storagelessCount, "no-storage", 0, "number of the first peers that hold no blocks")
	flag.BoolVar(&s.hasStoragelessZone, "no-storage-zone", false, "the peers that hold no blocks have a zone of their own")
	flag.IntVar(&s.zoneCount, "zones", 1, "number of zones")
	flag.IntVar(&s.shotMiB, "shot-mib", 1024, "size of a shot's textures and caches")
	flag.IntVar(&s.windowMiB, "window-mib", defaultWindowMiB, "the most that a task predicts")
	flag.IntVar(&s.farmRoundCount, "farm-rounds", 0, "sparse tasks that each reader starts, 15 s apart; 0 runs a crowd")
	flag.Float64Var(&s.stolenShare, "stolen", 0.1, "share of the processor time that the hosts steal")
	flag.Float64Var(&s.stolenSigma, "stolen-sigma", 0, "sigma of a log-normal factor of each peer's stolen share, which stays below 60%")
	flag.Float64Var(&s.slowProcessorShare, "slow-processors", 0, "share of the peers whose hosts steal 60% of the processor time")
	flag.Float64Var(&s.slowLinkShare, "slow-links", 0, "share of the peers with a tenth of the link rate; the report omits them")
}

type model struct {
	modelSettings
	eventQueue
	random  *rand.Rand
	peers   []*modelPeer
	buckets [][]*modelPeer
	byPeer  map[*peers.Peer]*modelPeer
	byKey   map[swarm.Key]*block
	tasks   []*task // those that are reported
	// queueDelays are samples of the time that a small message would wait on a peer's uplink.
	queueDelays []time.Duration
}

func runModel(t *testing.T, s modelSettings) *model {
	s.windowMiB = cmp.Or(s.windowMiB, defaultWindowMiB)
	m := &model{modelSettings: s, random: rand.New(rand.NewPCG(s.seed, 0)), byPeer: map[*peers.Peer]*modelPeer{}, byKey: map[swarm.Key]*block{}}
	zoneUplinks := make([]resource, s.zoneCount+1)
	for index := range s.peerCount {
		zone := index % s.zoneCount
		if s.hasStoragelessZone && index < s.storagelessCount {
			zone = s.zoneCount
		}
		m.addPeer(zone, &zoneUplinks[zone])
	}
	for range 4096 {
		m.buckets = append(m.buckets, sliceutil.Map(m.random.Perm(s.peerCount - s.storagelessCount)[:3], func(index int) *modelPeer { return m.peers[s.storagelessCount+index] }))
	}
	shots, zipf, runningCount := [][]*file{m.newShot()}, rand.NewZipf(m.random, 1.1, 1, farmShotCount-1), 0
	for s.farmRoundCount > 0 && len(shots) < farmShotCount {
		shots = append(shots, m.newShot())
	}
	for index, p := range m.peers {
		startTime := time.Duration(m.random.Int64N(int64(10 * time.Millisecond)))
		if s.farmRoundCount > 0 {
			startTime = time.Duration(m.random.Int64N(int64(farmInterval)))
		}
		for round := 0; round < max(s.farmRoundCount, 1) && (s.readerCount == 0 || index < s.readerCount); round++ {
			shot, weight := shots[int(zipf.Uint64())%len(shots)], int(p.linkSpeed)
			runningCount += weight
			m.runAt(startTime+time.Duration(round)*farmInterval, func() {
				if k := p.startTask(shot, s.farmRoundCount > 0, func() { runningCount -= weight }); weight > 0 {
					m.tasks = append(m.tasks, k)
				}
			})
		}
	}
	for _, p := range m.peers {
		m.stealTime(p)
	}
	m.sampleQueues()
	m.runWhile(func() bool { return runningCount > 0 && m.now < 10*time.Minute })
	require.Zero(t, runningCount, "unfinished tasks")
	return m
}

// stealTime stops the processor of p at random times, as a busy host does.
func (m *model) stealTime(p *modelPeer) {
	if p.stolenShare > 0 {
		pause := time.Duration(m.random.ExpFloat64() * float64(meanPauseDuration))
		p.processor.reserve(m.now, pause)
		m.runAt(m.now+pause+time.Duration(m.random.ExpFloat64()*float64(meanPauseDuration)*(1/p.stolenShare-1)), func() { m.stealTime(p) })
	}
}

func (m *model) sampleQueues() {
	for _, p := range m.peers {
		if p.linkSpeed == 1 {
			m.queueDelays = append(m.queueDelays, max(p.uplink.idleTime-m.now, 0))
		}
	}
	m.runAt(m.now+20*time.Millisecond, m.sampleQueues)
}

func (m *model) addPeer(zone int, zoneUplink *resource) {
	p := &modelPeer{
		machine: machine{clock: &m.eventQueue, stolenShare: m.stolenShare, linkSpeed: 1, zone: zone, zoneUplink: zoneUplink, connectTimes: map[*machine]time.Duration{}},
		model:   m, peer: &peers.Peer{}, popularity: swarm.NewPopularity(fmt.Sprint(zone), m.random), wakeTime: swarm.Never,
		isCached: map[swarm.Key]bool{}, loads: map[swarm.Key]*modelLoad{}, pendingCounts: map[*modelPeer]int{}, latencies: map[*modelPeer]time.Duration{},
	}
	if m.stolenSigma > 0 {
		p.stolenShare = min(m.stolenShare*math.Exp(m.stolenSigma*m.random.NormFloat64()), 0.6)
	}
	if draw := m.random.Float64(); draw < m.slowProcessorShare {
		p.stolenShare = 0.6
	} else if draw < m.slowProcessorShare+m.slowLinkShare {
		p.linkSpeed = 0.1
	}
	nodeID := sha256.Sum256(fmt.Append(nil, len(m.peers)))
	copy(p.peer.ID[:], nodeID[:])
	p.peer.Zone, p.scheduler = fmt.Sprint(zone), swarm.NewScheduler[*modelLoad](p.peer, m.random)
	m.peers, m.byPeer[p.peer] = append(m.peers, p), p
}

// getPercentile returns a percentile of measure over the tasks.
func (m *model) getPercentile(percent int, measure func(*task) float64) float64 {
	values := slices.Sorted(slices.Values(sliceutil.Map(m.tasks, measure)))
	return values[min(len(values)*percent/100, len(values)-1)]
}

// getCrossingShare returns the bytes that enter a zone, over the size of a shot.
func (m *model) getCrossingShare() float64 {
	crossingBytes := 0
	for _, p := range m.peers {
		crossingBytes += p.crossingBytes
	}
	return float64(crossingBytes) / float64(m.zoneCount*m.shotMiB<<20)
}

func (m *model) String() string {
	var line strings.Builder
	for _, column := range []struct {
		format  string
		measure func(*task) float64
	}{
		{"layers %.2f/%.2f", func(k *task) float64 { return k.endTimes[layerPhase].Seconds() }},
		{" textures %.2f/%.2f", func(k *task) float64 { return k.endTimes[texturePhase].Seconds() }},
		{" load %.2f/%.2f s;", func(k *task) float64 { return slices.Max(k.endTimes[:]).Seconds() }},
		{" received %.2f/%.2f", func(k *task) float64 { return float64(k.peer.receivedBytes) / float64(k.readBytes) }},
		{" sent %.2f/%.2f", func(k *task) float64 { return float64(k.peer.sentBytes) / float64(k.readBytes) }},
		{" from holders %.2f/%.2f;", func(k *task) float64 { return float64(k.peer.holderBytes) / float64(k.readBytes) }},
		{" messages %.0f/%.0f", func(k *task) float64 { return float64(k.peer.messageCount) }},
		{" swarm %.0f/%.0f", func(k *task) float64 { return float64(k.peer.swarmMessageCount) }},
		{" declines %.0f/%.0f", func(k *task) float64 { return float64(k.peer.declineCount) }},
		{" dials %.0f/%.0f", func(k *task) float64 { return float64(len(k.peer.connectTimes)) }},
	} {
		fmt.Fprintf(&line, column.format, m.getPercentile(50, column.measure), m.getPercentile(99, column.measure))
	}
	slowest := slices.MaxFunc(m.tasks, func(a, b *task) int { return cmp.Compare(slices.Max(a.endTimes[:]), slices.Max(b.endTimes[:])) })
	fmt.Fprintf(&line, "; the slowest sent %.2f", float64(slowest.peer.sentBytes)/float64(slowest.readBytes))
	slices.Sort(m.queueDelays)
	fmt.Fprintf(&line, "; uplink queue p90 %s, p99 %s", m.queueDelays[len(m.queueDelays)*9/10].Round(time.Millisecond), m.queueDelays[len(m.queueDelays)*99/100].Round(time.Millisecond))
	if m.zoneCount > 1 || m.hasStoragelessZone {
		fmt.Fprintf(&line, "; %.2f shots enter a zone", m.getCrossingShare())
	}
	return line.String()
}

// TestEventModel prints medians and 99th percentiles.
func TestEventModel(t *testing.T) {
	if flagSettings.peerCount == 0 {
		testenv.SkipOptional(t, "-peers is not set")
	}
	t.Log(runModel(t, flagSettings))
}

func TestCrowdSharesItsLoadAndEachBlockEntersAZoneOnce(t *testing.T) {
	m := runModel(t, modelSettings{seed: 1, peerCount: 24, zoneCount: 2, shotMiB: 128})
	t.Log(m)
	require.Less(t, m.getPercentile(100, func(k *task) float64 { return float64(k.peer.sentBytes) / float64(k.readBytes) }), 1.35)
	require.Less(t, m.getPercentile(100, func(k *task) float64 { return float64(k.peer.receivedBytes) / float64(k.readBytes) }), 1.07)
	require.Less(t, m.getCrossingShare(), 0.25, "an eighth of the blocks have no holder in a zone")
}

func TestCrowdInAZoneWithoutHoldersKeepsItsReadAhead(t *testing.T) {
	settings := modelSettings{seed: 1, peerCount: 28, readerCount: 8, storagelessCount: 8, zoneCount: 1, shotMiB: 512}
	getLoadSeconds := func(k *task) float64 { return slices.Max(k.endTimes[:]).Seconds() }
	secondsWithoutZone := runModel(t, settings).getPercentile(100, getLoadSeconds)
	settings.hasStoragelessZone = true
	m := runModel(t, settings)
	t.Log(m)
	require.Less(t, m.getPercentile(100, getLoadSeconds), 2*secondsWithoutZone, "simulated seconds")
	require.Less(t, m.getCrossingShare(), 1.5)
}

func TestCrowdInAZoneWithoutHoldersFillsItsLinksWithAShortReadAhead(t *testing.T) {
	m := runModel(t, modelSettings{seed: 1, peerCount: 22, readerCount: 10, storagelessCount: 10, hasStoragelessZone: true, zoneCount: 1, shotMiB: 384, windowMiB: 24})
	t.Log(m)
	linkSeconds := float64(m.shotMiB<<20) / linkBytesPerSecond
	require.Less(t, m.getPercentile(100, func(k *task) float64 { return slices.Max(k.endTimes[:]).Seconds() }), 1.4*linkSeconds, "simulated seconds")
	require.Less(t, m.getCrossingShare(), 1.25)
}
