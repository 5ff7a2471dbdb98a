package crowd

import (
	"cmp"
	"context"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/replication"
	"github.com/pumalo/pumalo/internal/replication/replicationpb"
	"github.com/pumalo/pumalo/internal/replication/replicationtest"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/simnet"
)

const (
	bytesPerMegabit = 1e6 / 8
	farmShotCount   = 8
	faultShare      = 0.05

	proberCount   = 16
	probeInterval = 20 * time.Millisecond
)

var probeMethod = &rpc.Method{ID: 999, Name: "crowd.Probe", Callers: rpc.RolePeer}

// model is a cluster on links with rates. Peer 0 uploads the shots, and the next readerCount peers read.
type model struct {
	*settings
	random  *rand.Rand
	cluster *replicationtest.Cluster
	links   []simnet.Links // by peer index
	// isFault and isSlow are by peer index. The report omits these peers.
	isFault, isSlow []bool

	locations     locationCache
	textureBlocks []textureBlock
}

func newModel(s settings) *model {
	return &model{
		settings: &s, random: rand.New(rand.NewPCG(s.seed, 0)), isFault: make([]bool, s.peerCount), isSlow: make([]bool, s.peerCount),
	}
}

func (m *model) isReported(peerIndex int) bool { return !m.isFault[peerIndex] && !m.isSlow[peerIndex] }

// runModel runs one scenario on a fake clock.
func runModel(t *testing.T, s settings) (result report) {
	require.Contains(t, []string{"crowd", "farm", "halves", "random", "killed", "paused", "slowed"}, s.scenario, "-scenario")
	require.Contains(t, []string{"file", "subtree"}, s.readerName, "-reader")
	require.Positive(t, s.uplinkMbit, "-uplink-mbit")
	s.readerCount = cmp.Or(s.readerCount, s.peerCount-1)
	require.Less(t, s.readerCount, s.peerCount, "-readers")
	synctest.Test(t, func(t *testing.T) {
		m := newModel(s)
		m.startCluster(t)
		shots := [][]*file{m.uploadShot(t, m.cluster.Peers[0].Service)}
		for s.scenario == "farm" && len(shots) < farmShotCount {
			shots = append(shots, m.uploadShot(t, m.cluster.Peers[0].Service))
		}
		m.uploadTextureBlocks(t)
		result = m.measureLoads(t, shots)
	})
	return result
}

func getZoneName(index int) string { return fmt.Sprintf("zone-%d", index) }

func (m *model) configurePeer(index int, config *replicationtest.PeerConfig) {
	if m.zoneCount > 1 {
		config.Overlay.Self.Zone = getZoneName(index % m.zoneCount)
	}
	config.Replication.BucketBits = cmp.Or(m.bucketBits, min(max(bits.Len(uint(m.peerCount)), 8), replication.DefaultBucketBits))
	config.Overlay.Transport = &cachingTransport{config.Overlay.Transport, &m.locations, m.roundTrip}
	config.Overlay.IsLeaf = index >= m.peerCount-m.storagelessCount
	config.Store.Capacity = 1 << 40
	// The memory tier charges an entry 256 bytes more than its data, and at least 2 KiB.
	config.Cache.MemoryBytes = m.memoryCacheMiB << 20 / blockSize * int64(max(blockSize/m.blockWeight+256, 2<<10))
	config.Cache.DiskBytes = max(m.diskCacheMiB<<20/int64(m.blockWeight), 16<<20)
}

func (m *model) startCluster(t *testing.T) {
	network := simnet.New(m.seed)
	network.SetConditions(simnet.Conditions{MinimumDelay: m.roundTrip / 2, MaximumDelay: m.roundTrip / 2})
	t.Cleanup(func() { time.Sleep(time.Minute) }) // messages in flight arrive after the peers have stopped
	m.cluster = replicationtest.Start(t, replicationtest.Options{PeerCount: m.peerCount, Network: network, Configure: m.configurePeer})
	for index, peer := range m.cluster.Peers {
		factor := 1.0
		if draw := m.random.Float64(); draw < m.slowShare {
			factor, m.isSlow[index] = m.slowFactor, true
		} else if draw < m.slowShare+m.fastShare {
			factor = m.fastFactor
		}
		m.links = append(m.links, simnet.Links{
			Zone:                 getZoneName(index % m.zoneCount),
			UplinkBytesPerSecond: m.uplinkMbit * bytesPerMegabit * factor, DownlinkBytesPerSecond: m.downlinkMbit * bytesPerMegabit * factor,
		})
		peer.Endpoint.SetLinks(m.links[index])
		rpc.Handle(peer.Endpoint, probeMethod, func(context.Context, *rpc.Caller, *replicationpb.ConfirmRequest) (*replicationpb.ConfirmResponse, error) {
			return &replicationpb.ConfirmResponse{}, nil
		})
	}
	network.EnableLinkRates(simnet.RateOptions{
		SegmentBytes: m.segmentKiB << 10, WindowBytes: m.tcpWindowKiB << 10, DialDelay: m.dialDelay, Resolution: m.resolution,
	})
	for from := range m.zoneCount {
		for to := range m.zoneCount {
			network.SetZoneRate(getZoneName(from), getZoneName(to), m.zoneMbit*bytesPerMegabit)
		}
	}
	m.preloadLocations(t)
	time.Sleep(m.warmupDuration)
}

// getLinkDuration returns the time in which size bytes cross the slower direction of an ordinary peer's link.
func (s *settings) getLinkDuration(size int64) time.Duration {
	megabits := s.uplinkMbit
	if s.downlinkMbit > 0 {
		megabits = min(megabits, s.downlinkMbit)
	}
	return time.Duration(float64(size) / (megabits * bytesPerMegabit) * float64(time.Second))
}

type plannedTask struct {
	*task
	startOffset time.Duration
}

// planTasks returns the tasks of one peer, in order.
func (m *model) planTasks(peerIndex int, shots [][]*file) (tasks []plannedTask) {
	addTask := func(files, predictedFiles []*file, startOffset time.Duration) {
		k := &task{settings: m.settings, service: m.cluster.Peers[peerIndex].Service, files: files, predictedFiles: predictedFiles}
		k.tiles = m.drawTiles()
		if m.hasProfile {
			k.predictedFiles = files
		}
		tasks = append(tasks, plannedTask{k, startOffset.Truncate(blockReadDuration)})
	}
	files := shots[0]
	switch m.scenario {
	case "farm": // Poisson arrivals at half of the link's capacity. A peer loads a shot at most once.
		var startOffset time.Duration
		zipf, isLoaded := rand.NewZipf(m.random, 1.1, 1, farmShotCount-1), map[uint64]bool{}
		for len(tasks) < min(m.farmTaskCount, farmShotCount) {
			if index := zipf.Uint64(); !isLoaded[index] {
				isLoaded[index] = true
				startOffset += time.Duration(m.random.ExpFloat64() * 2 * float64(m.getLinkDuration(m.shotMiB<<20)))
				addTask(shots[index], shots[index], startOffset)
			}
		}
	case "halves":
		middle := 1
		for sumFileSizes(files[:middle+1]) < m.shotMiB<<19 {
			middle++
		}
		half := [][]*file{files[:middle], files[middle:]}[m.random.IntN(2)]
		addTask(half, half, 0)
	case "random":
		shuffled := slices.Clone(files)
		m.random.Shuffle(len(shuffled), func(i, j int) { shuffled[i], shuffled[j] = shuffled[j], shuffled[i] })
		addTask(shuffled, files, 0)
	default:
		addTask(files, files, time.Duration(m.random.Float64()*float64(m.startSpread)))
	}
	return tasks
}

func (m *model) measureLoads(t *testing.T, shots [][]*file) report {
	if slices.Contains([]string{"killed", "paused", "slowed"}, m.scenario) {
		for _, index := range m.random.Perm(m.peerCount - 1)[:max(1, int(faultShare*float64(m.peerCount-1)+0.5))] {
			m.isFault[index+1] = true
		}
	}
	m.cluster.Network.SetSizeHook(getNominalSize)
	if m.faultTime < 0 {
		m.injectFaults(func() {})
		time.Sleep(-m.faultTime)
	}
	stopProbes := m.startProbes(t)
	time.Sleep(10 * probeInterval)
	result := report{settings: m.settings, idleProbes: stopProbes()}

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute+m.startSpread+200*m.getLinkDuration(m.shotMiB<<20))
	defer cancel()
	faultCtx, cancelFaultLoads := context.WithCancel(ctx)
	defer cancelFaultLoads()
	var mu sync.Mutex
	var loads, faultLoads sync.WaitGroup
	before, startTime := m.getCounters(), time.Now()
	result.loadStartWallTime = getWallTime()
	stopProbes = m.startProbes(t)
	if m.progressInterval > 0 {
		faultLoads.Go(func() { m.logProgress(faultCtx, t) })
	}
	for index := 1; index <= m.readerCount; index++ {
		tasks := m.planTasks(index, shots)
		if m.isFault[index] && m.faultTime < 0 {
			continue
		} else if !m.isReported(index) {
			faultLoads.Go(func() {
				if err := tasks[0].readFiles(faultCtx); faultCtx.Err() == nil {
					assert.NoError(t, err, "peer %d", index)
				}
			})
			continue
		}
		loads.Go(func() {
			for _, k := range tasks {
				time.Sleep(k.startOffset - time.Since(startTime))
				taskStartTime := time.Now()
				assert.NoError(t, k.readFiles(ctx), "peer %d", index)
				mu.Lock()
				result.loads = append(result.loads, time.Since(taskStartTime))
				result.queuedLoads = append(result.queuedLoads, time.Since(startTime)-k.startOffset)
				result.readBytes += sumFileSizes(k.files) + sumTileSizes(k.tiles)
				mu.Unlock()
			}
		})
	}
	if slices.Contains(m.isFault, true) && m.faultTime >= 0 {
		time.Sleep(cmp.Or(m.faultTime, m.getLinkDuration(m.shotMiB<<20)/3).Truncate(blockReadDuration))
		m.injectFaults(cancelFaultLoads)
	}
	loads.Wait()
	result.loadedProbes = stopProbes()
	result.recordCounters(before, m.getCounters(), m.isReported)
	result.loadEndWallTime = getWallTime()
	cancelFaultLoads()
	faultLoads.Wait()
	return result
}

// injectFaults applies the scenario's fault for the rest of the run. A paused peer is one that is silent.
func (m *model) injectFaults(cancelFaultLoads func()) {
	for index, peer := range m.cluster.Peers {
		switch links := m.links[index]; {
		case !m.isFault[index]:
		case m.scenario == "slowed":
			if links.DownlinkBytesPerSecond == 0 {
				links.DownlinkBytesPerSecond = links.UplinkBytesPerSecond
			}
			links.UplinkBytesPerSecond /= 10
			links.DownlinkBytesPerSecond /= 10
			peer.Endpoint.SetLinks(links)
		case m.scenario == "paused":
			cancelFaultLoads()
			peer.Endpoint.SetIsolated(true)
		default:
			cancelFaultLoads()
			peer.Kill()
		}
	}
}

// startProbes has some readers make small calls to their successors. stop returns the calls' durations.
func (m *model) startProbes(t *testing.T) (stop func() []time.Duration) {
	ctx, cancel := context.WithCancel(t.Context())
	var probers sync.WaitGroup
	durations := make([][]time.Duration, min(proberCount, m.peerCount-2))
	for index := range durations {
		if !m.isReported(index+1) || !m.isReported(index+2) {
			continue
		}
		source, target := m.cluster.Peers[index+1], m.cluster.Peers[index+2]
		probers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(probeInterval) {
				startTime := time.Now()
				if source.Endpoint.Call(ctx, target.Name, probeMethod, &replicationpb.ConfirmRequest{}, &replicationpb.ConfirmResponse{}) == nil {
					durations[index] = append(durations[index], time.Since(startTime))
				}
			}
		})
	}
	return func() []time.Duration {
		cancel()
		probers.Wait()
		return slices.Concat(durations...)
	}
}
