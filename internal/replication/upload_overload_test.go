package replication_test

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/replication/replicationpb"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/simnet"
)

// prepareWriter returns the first peer, once the cluster has settled and that peer knows all locations.
func prepareWriter(t *testing.T, c *cluster) *testPeer {
	time.Sleep(time.Minute)
	require.NoError(t, c.Peers[0].Service.LoadLocations(t.Context()))
	return c.Peers[0]
}

func countSentCopies(writer *testPeer, uploadedBytes int) float64 {
	return float64(writer.Endpoint.GetTrafficByMethod()[replicationpb.StoreMethod.Name].SentBytes) / float64(uploadedBytes)
}

func TestSlowLinksCauseFewFurtherCopies(t *testing.T) {
	const blockCount = 64
	for name, getLinks := range map[string]func(index int) simnet.Links{
		"writer": func(int) simnet.Links { return simnet.Links{UplinkBytesPerSecond: 2 << 20} },
		"holders": func(index int) simnet.Links {
			return simnet.Links{DownlinkBytesPerSecond: float64(1+index%4) * (256 << 10)}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, options{PeerCount: 12}, func(t *testing.T, c *cluster) {
				writer := prepareWriter(t, c)
				c.Network.EnableLinkRates(simnet.RateOptions{SegmentBytes: 16 << 10, WindowBytes: 64 << 10})
				for index, peer := range c.Peers {
					peer.Endpoint.SetLinks(getLinks(index))
				}
				startTime := time.Now()
				hashes := uploadBlocks(t, writer, blockCount, largeBlockSize)
				t.Logf("%.2f copies sent in %s", countSentCopies(writer, blockCount*largeBlockSize), time.Since(startTime))
				hedgedCount := sumMetric(t, "hedged_copies_total", writer)
				t.Logf("%.0f copies hedged", hedgedCount)
				require.Less(t, hedgedCount, 3.0*blockCount/6)
				fewest, _ := getCopyCountRange(c, hashes)
				require.Equal(t, 3, fewest)
			})
		})
	}
}

func TestShortSavesOvertakeALongOne(t *testing.T) {
	runCluster(t, options{PeerCount: 12}, func(t *testing.T, c *cluster) {
		writer := prepareWriter(t, c)
		c.Network.EnableLinkRates(simnet.RateOptions{WindowBytes: 64 << 10})
		writer.Endpoint.SetLinks(simnet.Links{UplinkBytesPerSecond: 60 << 20})
		var longSave sync.WaitGroup
		longSave.Go(func() { uploadBlocks(t, writer, 400, largeBlockSize) }) // for about 5 s
		time.Sleep(300 * time.Millisecond)
		for _, save := range []struct {
			blockCount, blockSize int
			limit                 time.Duration
		}{{3, 4096, 100 * time.Millisecond}, {8, largeBlockSize, time.Second}} {
			startTime := time.Now()
			uploadBlocks(t, writer, save.blockCount, save.blockSize)
			t.Logf("%d blocks of %d bytes took %s", save.blockCount, save.blockSize, time.Since(startTime))
			assert.Less(t, time.Since(startTime), save.limit, "on the fake clock")
		}
		longSave.Wait()
	})
}

// delayingTransport delays the handlers of one method, as a slow disk does.
type delayingTransport struct {
	rpc.Transport
	method   *rpc.Method
	getDelay func(request []byte) time.Duration
}

func (d delayingTransport) Register(method *rpc.Method, handler rpc.Handler) {
	d.Transport.Register(method, func(ctx context.Context, caller *rpc.Caller, request []byte) (rpc.Message, error) {
		if method == d.method {
			select {
			case <-time.After(d.getDelay(request)):
			case <-ctx.Done():
			}
		}
		return handler(ctx, caller, request)
	})
}

func TestLateHoldersCauseFewFurtherCopies(t *testing.T) {
	const saveCount = 200
	var delay atomic.Int64
	runCluster(t, options{PeerCount: 60, Configure: func(_ int, config *peerConfig) {
		config.Replication.Transport = delayingTransport{config.Replication.Transport, replicationpb.StoreMethod, func([]byte) time.Duration { return time.Duration(delay.Load()) }}
	}}, func(t *testing.T, c *cluster) {
		writer := prepareWriter(t, c)
		delay.Store(int64(1500 * time.Millisecond))
		var saves sync.WaitGroup
		for range saveCount {
			saves.Go(func() { uploadBlocks(t, writer, 1, 16<<10) })
			time.Sleep(time.Millisecond)
		}
		saves.Wait()
		copyCount := countSentCopies(writer, saveCount*16<<10)
		t.Logf("%.2f copies sent", copyCount)
		require.Less(t, copyCount, 4.5, "without a budget it is over 7")
	})
}

func TestHolderWithAHungDiskIsReplacedAlthoughItSendsBlocks(t *testing.T) {
	var delay atomic.Int64
	runCluster(t, options{PeerCount: 8, Configure: func(index int, config *peerConfig) {
		useOneBucketBit(index, config)
		if index > 0 {
			config.Replication.Transport = delayingTransport{config.Replication.Transport, replicationpb.StoreMethod, func([]byte) time.Duration {
				return time.Duration(delay.Swap(0))
			}}
		}
	}}, func(t *testing.T, c *cluster) {
		writer := prepareWriter(t, c)
		hashes := uploadBlocks(t, c.Peers[1], 1000, 1000)
		var reads sync.WaitGroup
		reads.Go(func() {
			for index := range hashes {
				requireReadable(t, writer, hashes[index:index+1])
				time.Sleep(time.Millisecond)
			}
		})
		for _, size := range []int{1000, largeBlockSize} {
			delay.Store(int64(20 * time.Second))
			startTime := time.Now()
			uploadBlocks(t, writer, 1, size)
			assert.Zero(t, delay.Load())
			assert.Less(t, time.Since(startTime), 150*time.Millisecond, "on the fake clock")
		}
		reads.Wait()
	})
}

// A tenth of the machines are short of CPU time, so their latency is high and has a long tail.
func TestSlowMachinesCauseFewSubstitutions(t *testing.T) {
	const saveCount, saveInterval = 3000, 20 * time.Millisecond
	var isLoaded atomic.Bool
	runCluster(t, options{PeerCount: 60, Configure: func(index int, config *peerConfig) {
		meanDelay := 2 * time.Millisecond
		if index%10 == 9 {
			meanDelay = 80 * time.Millisecond
		}
		config.Replication.BucketBits = 8
		config.Replication.Transport = delayingTransport{config.Replication.Transport, replicationpb.StoreMethod, func([]byte) time.Duration {
			if !isLoaded.Load() {
				return 0
			}
			return time.Duration(rand.ExpFloat64() * float64(meanDelay))
		}}
	}}, func(t *testing.T, c *cluster) {
		writer := prepareWriter(t, c)
		isLoaded.Store(true)
		locatedCount := sumMetric(t, "located_buckets_total", writer)
		durations := make([]time.Duration, saveCount)
		var saves sync.WaitGroup
		for index := range durations {
			saves.Go(func() {
				startTime := time.Now()
				uploadBlocks(t, writer, 1, 1000)
				durations[index] = time.Since(startTime)
			})
			time.Sleep(saveInterval)
		}
		saves.Wait()
		slices.Sort(durations)
		substitutionCount := sumMetric(t, "substitute_writes_total", c.Peers...)
		t.Logf("%.0f hedges, %.0f substitutions and %.0f located buckets; saves took %s/%s", sumMetric(t, "hedged_copies_total", writer), substitutionCount,
			sumMetric(t, "located_buckets_total", writer)-locatedCount, durations[saveCount/2], durations[saveCount*99/100])
		require.Less(t, substitutionCount, saveCount/20.0)

		// Once the load has ended, a paused holder is left as soon as before.
		isLoaded.Store(false)
		time.Sleep(4 * time.Minute)
		setIsolated(c, c.Peers[1], true)
		for range 200 {
			startTime := time.Now()
			uploadBlocks(t, writer, 1, 1000)
			require.Less(t, time.Since(startTime), 500*time.Millisecond, "on the fake clock")
		}
	})
}

func TestWriterThatHasJustLoadedWaitsLongerForALateCopy(t *testing.T) {
	var delay atomic.Int64
	runCluster(t, options{PeerCount: 8, Configure: func(_ int, config *peerConfig) {
		config.Replication.Transport = delayingTransport{config.Replication.Transport, replicationpb.StoreMethod, func([]byte) time.Duration { return time.Duration(delay.Swap(0)) }}
	}}, func(t *testing.T, c *cluster) {
		writer := prepareWriter(t, c)
		writer.Service.GetThrottle().RecordForeground(64 << 20)
		for _, expectedCount := range []float64{0, 1} {
			delay.Store(int64(200 * time.Millisecond))
			uploadBlocks(t, writer, 1, 1000)
			require.Equal(t, expectedCount, sumMetric(t, "hedged_copies_total", writer))
			time.Sleep(time.Minute)
		}
	})
}
