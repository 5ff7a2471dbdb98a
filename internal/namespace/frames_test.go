package namespace_test

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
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
	"github.com/pumalo/pumalo/internal/simnet"
	"github.com/pumalo/pumalo/internal/testenv"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

var (
	modelPeerCount    = flag.Int("frames.peers", 0, "run TestFrameModel with this many peers")
	modelWriterCount  = flag.Int("frames.writers", 0, "the peers that save frames; 0 means all")
	modelDuration     = flag.Duration("frames.duration", 5*time.Second, "the simulated time for which frames are started")
	modelPause        = flag.Duration("frames.pause", 0, "the mean pause before each frame of a writer")
	modelStutterDelay = flag.Duration("frames.stutter", 0, "the delay that each message of a changing 2% of the peers gets")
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

// saveFrame creates a temporary file, saves it, renames it, and creates a sidecar.
func saveFrame(ctx context.Context, peer *namespace.Namespace, directory id.Identity, name string) error {
	create := func(name string, size int) (tree.Node, error) {
		if _, err := lookUp(ctx, peer, directory, name); err != nil {
			return tree.Node{}, err
		}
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
	for _, renamed := range []string{name + ".tmp", name} {
		if _, err = lookUp(ctx, peer, directory, renamed); err != nil {
			return err
		}
	}
	source := namespace.Entry{Directory: directory, Name: name + ".tmp", Base: namespace.GetBase(file)}
	if _, err = peer.Rename(ctx, superuser, source, namespace.Entry{Directory: directory, Name: name}, namespace.RenameReplace); err != nil {
		return err
	}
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

// TestFrameModel prints the rate of frames in one directory, on the fake clock and without a cost for CPU time or syncs. See
// journal/busy-directories.md.
func TestFrameModel(t *testing.T) {
	if *modelPeerCount == 0 {
		testenv.SkipOptional(t, "the model needs -frames.peers")
	}
	synctest.Test(t, func(t *testing.T) {
		cluster := namespacetest.Start(t, namespacetest.Options{PeerCount: *modelPeerCount})
		directory := createNode(t, cluster.Namespaces[0], "frames", newDirectory).Identity
		loadLocations(t, cluster)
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
		var mutex sync.Mutex
		var latencies []time.Duration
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
					frameTime := time.Now()
					assert.NoError(t, saveFrame(t.Context(), peer, directory, fmt.Sprintf("beauty.%04d.%04d.exr", peerIndex, index)))
					mutex.Lock()
					latencies = append(latencies, time.Since(frameTime))
					mutex.Unlock()
				}
			})
		}
		writers.Wait()
		elapsed, counts, frameCount := time.Since(startTime), countCalls(cluster), len(latencies)
		cancel()
		stutter.Wait()
		require.EqualValues(t, 2*frameCount, resolveNode(t, cluster.Namespaces[0], "frames").Root.Content.Size)
		slices.Sort(latencies)
		report := fmt.Sprintf("%.0f frames/s, p50 %v, p99 %v; messages for each frame:", float64(frameCount)/elapsed.Seconds(),
			latencies[frameCount/2].Round(time.Millisecond), latencies[frameCount*99/100].Round(time.Millisecond))
		for _, method := range slices.Sorted(maps.Keys(counts)) {
			if share := float64(counts[method]-startCounts[method]) / float64(frameCount); share >= 0.5 {
				report += fmt.Sprintf(" %s %.1f", method, share)
			}
		}
		t.Log(report)
	})
}
