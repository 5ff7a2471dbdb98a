package namespace_test

import (
	"bytes"
	"cmp"
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/namespace/namespacetest"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/replication/replicationtest"
	"github.com/pumalo/pumalo/internal/simnet"
	"github.com/pumalo/pumalo/internal/testenv"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// The model counts the frames that end after modelWarmUp, in which the writers find an owner.
const modelWarmUp = 1500 * time.Millisecond

// modelInterval is the resolution of the model's timeline, and modelFaultDuration how long a fault of the owner lasts.
const modelInterval, modelFaultDuration = 250 * time.Millisecond, 3 * time.Second

const modelNameFormat = "shot-0420-beauty.%04d.%06d.exr"

var (
	modelPeerCount    = flag.Int("frames.peers", 0, "run TestFrameModel with this many peers")
	modelWriterCount  = flag.Int("frames.writers", 0, "the peers that save frames; 0 means all")
	modelDuration     = flag.Duration("frames.duration", 5*time.Second, "the simulated time for which frames are started")
	modelPause        = flag.Duration("frames.pause", 0, "the mean pause before each frame of a writer")
	modelStutterDelay = flag.Duration("frames.stutter", 0, "the delay that each message of a changing 2% of the peers gets")
	modelSlowShare    = flag.Float64("frames.slow", 0, "the share of the peers whose messages always get a random delay of up to 20 ms")
	modelLinkRate     = flag.Float64("frames.mbit", 0, "the rate of each peer's link in Mbit/s, with a handshake for each connection; 0 means no limit")
	modelOwnerFault   = flag.String("frames.fault", "", "what happens to the owner one second after the warm-up: pause, kill or starve")
	modelEarlierCount = flag.Int("frames.earlier", 0, "the names that each writer has in the directory at the start")
)

// lookUp reads name as the mount does, and returns its node.
func lookUp(ctx context.Context, peer *namespace.Namespace, directory id.Identity, name string) (node tree.Node, err error) {
	return node, peer.Tree.Read(ctx, func(snapshot *tree.Snapshot) error {
		parent, err := snapshot.Load(ctx, directory)
		if err == nil {
			node, err = snapshot.Lookup(ctx, parent, name)
			peer.LimitToLookup(snapshot, parent, name)
		}
		return err
	})
}

// saveFrame creates a temporary file, saves it, renames it, and creates a sidecar. It calls endStep with the name of each step.
func saveFrame(ctx context.Context, peer *namespace.Namespace, directory id.Identity, name string, endStep func(string)) error {
	create := func(name string, size int) (tree.Node, error) {
		if isExclusive := size == 0; !isExclusive || !peer.IsProbablyUnused(ctx, superuser, namespace.Entry{Directory: directory, Name: name}) {
			if _, err := lookUp(ctx, peer, directory, name); err != nil {
				return tree.Node{}, err
			}
			endStep("lookups")
		}
		defer endStep("creates")
		node := newFile
		node.Content = version.NewInlineContent(make([]byte, size))
		return peer.Create(ctx, superuser, namespace.Entry{Directory: directory, Name: name}, node)
	}
	file, err := create(name+".tmp", 0)
	if err != nil {
		return err
	}
	upload := peer.Tree.NewUpload()
	defer upload.Close()
	editor := peer.Tree.Versions.NewFileEditor(version.Content{}, upload)
	defer editor.Close()
	if err = editor.WriteAt(ctx, bytes.Repeat([]byte(name), version.MaxInlineSize/len(name)+1), 0); err != nil { // The root of a real frame has no content.
		return err
	}
	content, err := editor.Flush(ctx)
	if err != nil {
		return err
	}
	if file, err = peer.Save(ctx, superuser, namespace.SaveRequest{Replaces: file, Directory: directory, Content: content, Upload: upload}); err != nil {
		return err
	}
	endStep("save")
	if _, _, err = peer.LookUpRename(ctx, directory, name+".tmp", name); err != nil {
		return err
	}
	endStep("lookups")
	source := namespace.Entry{Directory: directory, Name: name + ".tmp", Base: namespace.GetBase(file)}
	if _, err = peer.Rename(ctx, superuser, source, namespace.Entry{Directory: directory, Name: name}, namespace.RenameReplace); err != nil {
		return err
	}
	endStep("rename")
	_, err = create(name+".json", 4096)
	return err
}

// loadLocations lets the buckets settle, and has every peer cache their holders.
func loadLocations(t *testing.T, cluster *namespacetest.Cluster) {
	require.NoError(t, cluster.Peers[0].Service.LoadLocations(t.Context()))
	time.Sleep(time.Minute)
	for _, peer := range cluster.Peers {
		require.NoError(t, peer.Service.LoadLocations(t.Context()))
	}
}

// addEarlierNames adds nameCount names for each of writerCount writers. They lead to no file.
func addEarlierNames(t *testing.T, peer *namespace.Namespace, directory id.Identity, writerCount, nameCount int) {
	_, _, err := peer.Tree.Update(t.Context(), func(change *tree.Change) error {
		node, err := change.Load(t.Context(), directory)
		for index := 0; index < nameCount*writerCount && err == nil; index++ {
			name := fmt.Sprintf(modelNameFormat, index%writerCount, index/writerCount)
			change.SetEntry(node, version.Entry{Name: name, Identity: id.NewIdentity(), Kind: version.KindFile})
		}
		return err
	})
	require.NoError(t, err)
}

// sumCounters returns the sums over all peers of the counters whose names have prefix, by the rest of the name or the first label.
func sumCounters(t *testing.T, cluster *namespacetest.Cluster, prefix string) map[string]float32 {
	sums := map[string]float32{}
	for _, registry := range cluster.Metrics {
		families, err := registry.Gather()
		require.NoError(t, err)
		for _, family := range families {
			for _, metric := range family.Metric {
				key, hasPrefix := strings.CutPrefix(family.GetName(), prefix)
				if len(metric.Label) > 0 {
					key = metric.Label[0].GetValue()
				}
				if hasPrefix {
					sums[key] += float32(metric.GetCounter().GetValue())
				}
			}
		}
	}
	return sums
}

// countCalls returns the messages that peers have sent, by method. Requests and responses both count.
func countCalls(cluster *namespacetest.Cluster) map[string]uint64 {
	counts := map[string]uint64{}
	for _, peer := range cluster.Peers {
		for method, traffic := range peer.Endpoint.GetTrafficByMethod() {
			counts[method] += traffic.SentMessages
		}
	}
	return counts
}

// injectOwnerFault applies modelOwnerFault to the owner of directory.
func injectOwnerFault(ctx context.Context, cluster *namespacetest.Cluster, directory id.Identity) {
	if *modelOwnerFault == "" || !goroutine.Sleep(ctx, modelWarmUp+time.Second) {
		return
	}
	address := cluster.Namespaces[0].Tree.Ring.GetOwner(directory)
	owner := cluster.Peers[slices.IndexFunc(cluster.Peers, func(peer *replicationtest.Peer) bool { return peer.Endpoint.Address() == address })].Endpoint
	switch *modelOwnerFault {
	case "pause":
		owner.SetDelay(modelFaultDuration)
	case "kill":
		owner.SetIsolated(true)
	case "starve":
		owner.SetDelay(60 * time.Millisecond)
	}
	goroutine.Sleep(ctx, modelFaultDuration)
	owner.SetDelay(0)
	owner.SetIsolated(false)
}

// TestFrameModel prints the rate of frames in one directory, on the fake clock and without a cost for CPU time or syncs. See
// journal/busy-directories.md.
func TestFrameModel(t *testing.T) {
	if *modelPeerCount == 0 {
		testenv.SkipOptional(t, "the model needs -frames.peers")
	}
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) }) // The links deliver their last messages.
		cluster := namespacetest.Start(t, namespacetest.Options{PeerCount: *modelPeerCount, MemberCount: 5})
		directory := createNode(t, cluster.Namespaces[0], "frames", newDirectory).Identity
		addEarlierNames(t, cluster.Namespaces[0], directory, *modelPeerCount, *modelEarlierCount)
		loadLocations(t, cluster)
		if bytesPerSecond := *modelLinkRate * 1e6 / 8; bytesPerSecond > 0 {
			cluster.Network.EnableLinkRates(simnet.RateOptions{DialDelay: 8 * time.Millisecond, Resolution: 250 * time.Microsecond})
			for _, peer := range cluster.Peers {
				peer.Endpoint.SetLinks(simnet.Links{UplinkBytesPerSecond: bytesPerSecond, DownlinkBytesPerSecond: bytesPerSecond})
			}
		}
		cluster.Network.SetConditions(simnet.Conditions{MinimumDelay: 1500 * time.Microsecond, MaximumDelay: 2500 * time.Microsecond})
		ctx, cancel := context.WithCancel(t.Context())
		var stutter, writers sync.WaitGroup
		stutter.Go(func() {
			for isRunning := *modelStutterDelay > 0; isRunning; isRunning = goroutine.Sleep(ctx, 200*time.Millisecond) {
				for _, peer := range cluster.Peers {
					peer.Endpoint.SetDelay(*modelStutterDelay * time.Duration(rand.N(50)/49))
				}
			}
		})
		stutter.Go(func() {
			for isRunning := *modelSlowShare > 0; isRunning; isRunning = goroutine.Sleep(ctx, 20*time.Millisecond) {
				for _, peer := range cluster.Peers[len(cluster.Peers)-int(*modelSlowShare*float64(len(cluster.Peers))):] {
					peer.Endpoint.SetDelay(rand.N(20 * time.Millisecond))
				}
			}
		})
		stutter.Go(func() { injectOwnerFault(ctx, cluster, directory) })
		frameCtx := context.WithValue(t.Context(), pointer.OutagePolicyKey{}, pointer.WaitInAnyOutage)
		var mutex sync.Mutex
		var frameCount int
		var latencies []time.Duration
		stepSeconds := map[string]float32{}
		intervalCounts := make([]int, *modelDuration/modelInterval)
		startTime, startCounts := time.Now(), countCalls(cluster)
		for peerIndex, peer := range cluster.Namespaces {
			if *modelWriterCount > 0 && peerIndex >= *modelWriterCount {
				break
			}
			writers.Go(func() {
				for index := 0; ; index++ {
					pause := time.Duration(rand.ExpFloat64() * float64(*modelPause))
					if time.Since(startTime)+pause > *modelDuration {
						return
					}
					time.Sleep(pause)
					frameTime, stepTime := time.Now(), time.Now()
					endStep := func(step string) {
						mutex.Lock()
						defer mutex.Unlock()
						stepSeconds[step], stepTime = stepSeconds[step]+float32(time.Since(stepTime).Seconds()), time.Now()
					}
					assert.NoError(t, saveFrame(frameCtx, peer, directory, fmt.Sprintf(modelNameFormat, peerIndex, *modelEarlierCount+index), endStep))
					mutex.Lock()
					if interval := int(time.Since(startTime) / modelInterval); interval < len(intervalCounts) {
						intervalCounts[interval]++
					}
					if frameCount++; time.Since(startTime) > modelWarmUp && time.Since(startTime) <= *modelDuration {
						latencies = append(latencies, time.Since(frameTime))
					}
					mutex.Unlock()
				}
			})
		}
		writers.Wait()
		counts := countCalls(cluster)
		cancel()
		stutter.Wait()
		require.EqualValues(t, 2*frameCount+*modelEarlierCount**modelPeerCount, resolveNode(t, cluster.Namespaces[0], "frames").Root.Content.Size)
		slices.Sort(latencies)
		report := fmt.Sprintf("%.0f frames/s, p50 %v, p99 %v; messages for each frame:", float64(len(latencies))/(*modelDuration-modelWarmUp).Seconds(),
			latencies[len(latencies)/2].Round(time.Millisecond), latencies[len(latencies)*99/100].Round(time.Millisecond))
		for _, method := range slices.Sorted(maps.Keys(counts)) {
			if share := float64(counts[method]-startCounts[method]) / float64(frameCount); share >= 0.5 {
				report += fmt.Sprintf(" %s %.1f", method, share)
			}
		}
		busiest := slices.MaxFunc(cluster.Peers, func(first, second *replicationtest.Peer) int {
			return cmp.Compare(first.Endpoint.GetTraffic().SentMessages, second.Endpoint.GetTraffic().SentMessages)
		}).Endpoint.GetTraffic()
		t.Logf("%s; the busiest peer sent %.1f messages and %d bytes for each", report, float64(busiest.SentMessages)/float64(frameCount), busiest.SentBytes/uint64(frameCount))
		t.Logf("frames/s: the frames that ended in each %v: %v", modelInterval, intervalCounts)
		t.Logf("frames/s: the seconds of the steps of all %d frames: %v", frameCount, stepSeconds)
		t.Logf("frames/s: the sums of the batches' seconds and attempts: %v", sumCounters(t, cluster, "pumalo_directory_batch_"))
	})
}
