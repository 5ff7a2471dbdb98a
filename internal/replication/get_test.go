package replication_test

import (
	"context"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/blockslice"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/replication/replicationpb"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/sliceutil"
)

func TestConcurrentReadersShareOneFetchAndSurviveItsOwner(t *testing.T) {
	runCluster(t, options{PeerCount: 6}, func(t *testing.T, c *cluster) {
		const size = 1000
		hash := uploadBlocks(t, c.Peers[0], 1, size)[0]
		reader := findNonHolder(c, hash)
		ownerCtx, cancel := context.WithTimeout(t.Context(), oneWayDelay/2)
		defer cancel()
		var readers sync.WaitGroup
		for range 20 {
			readers.Go(func() {
				time.Sleep(oneWayDelay / 4)
				data, err := reader.Service.Get(t.Context(), hash)
				assert.NoError(t, err)
				assert.Equal(t, hash, id.HashBlock(data))
			})
		}
		_, err := reader.Service.Get(ownerCtx, hash)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		readers.Wait()
		require.Contains(t, []float64{size, 2 * size}, sumMetric(t, "served_bytes_total", c.Peers...), "at most one request of the owner, and one for all others")
	})
}

// TestReadTailWithAFailedHolder checks T6 for the block layer.
func TestReadTailWithAFailedHolder(t *testing.T) {
	for name, setFault := range holderFaults {
		t.Run(name, func(t *testing.T) {
			runCluster(t, options{PeerCount: 8}, func(t *testing.T, c *cluster) {
				time.Sleep(time.Minute)
				require.NoError(t, c.Peers[0].Service.LoadLocations(t.Context()))
				hashes := uploadBlocks(t, c.Peers[0], 6000, 100)
				measureLoad(t, c.Peers[1], hashes[:300], 1)
				healthy := measureLoad(t, c.Peers[1], hashes[300:400], 1)
				setFault(c, c.Peers[7], true)
				var slowest time.Duration
				for load := range slices.Chunk(hashes[400:], 100) {
					slowest = max(slowest, measureLoad(t, c.Peers[1], load, 1))
				}
				t.Logf("100 sequential reads took at most %s, and %s without the fault", slowest, healthy)
				require.Less(t, slowest, 2*healthy)
			})
		})
	}
}

func TestMulticastFindsAnUnpublishedCopy(t *testing.T) {
	runCluster(t, options{PeerCount: 20}, func(t *testing.T, c *cluster) {
		data := newRandomBlock(100)
		hash := id.HashBlock(data)
		_, err := c.Peers[1].Service.Get(t.Context(), hash)
		require.ErrorIs(t, err, errkind.NotFound)
		c.AddPeer().Cache.Put(hash, blockslice.NewWhole(data))
		requireReadable(t, c.Peers[1], []id.Hash{hash})
		holders, err := c.Peers[1].Service.FindHolders(t.Context(), []id.Hash{hash, uploadBlocks(t, c.Peers[0], 1, 100)[0]})
		require.NoError(t, err)
		require.Empty(t, holders[0], "a cached copy is no replica")
		require.Len(t, holders[1], 3)
	})
}

func TestBlockWithUnreachableHoldersIsUnavailableRatherThanNotFound(t *testing.T) {
	runCluster(t, options{PeerCount: 8}, func(t *testing.T, c *cluster) {
		hash := uploadBlocks(t, c.Peers[0], 1, 100)[0]
		c.Peers[0].Kill() // empties its cache
		c.Peers[0].Start()
		holders := listHolders(c, hash)
		for _, holder := range holders {
			holder.Kill()
		}
		reader := c.ListRunning()[0]
		for _, absence := range []time.Duration{0, 20 * time.Minute} {
			time.Sleep(absence)
			_, err := reader.Service.Get(t.Context(), hash)
			require.ErrorIs(t, err, errkind.Unavailable)
		}
		require.Positive(t, getStatus(t, c).UnreachableBucketCount)
		holders[0].Start()
		requireReadable(t, reader, []id.Hash{hash})
	})
}

// The first two holders that the reader asks corrupt all of their answers. It might never ask two given ones.
func TestBlockThatIsCorruptedInTransitIsRejected(t *testing.T) {
	var mutex sync.Mutex
	var corruptAddresses []string
	corruptResponse := func(address string, response *replicationpb.FetchResponse) {
		mutex.Lock()
		defer mutex.Unlock()
		if len(corruptAddresses) < 2 && !slices.Contains(corruptAddresses, address) {
			corruptAddresses = append(corruptAddresses, address)
		}
		if slices.Contains(corruptAddresses, address) {
			response.Results = []*replicationpb.FetchResult{{IsFound: true, Data: []byte("corrupt")}}
		}
	}
	runCluster(t, options{PeerCount: 6, Configure: func(index int, config *peerConfig) {
		if index == 6 {
			config.Replication.Transport = interceptingTransport{Transport: config.Replication.Transport, editResponse: corruptResponse}
		}
	}}, func(t *testing.T, c *cluster) {
		hashes := uploadBlocks(t, c.Peers[0], 200, 100)
		reader := c.AddPeer()
		for hash := range slices.Chunk(hashes, 1) {
			requireReadable(t, reader, hash)
		}
		require.Positive(t, sumMetric(t, "corrupt_fetches_total", reader))
	})
}

func TestPrefetchAndWarmFillTheCacheAndAScanDoesNot(t *testing.T) {
	runCluster(t, options{PeerCount: 3}, func(t *testing.T, c *cluster) {
		hashes, reader := uploadBlocks(t, c.Peers[0], 60, 128<<10), c.AddPeer()
		reader.Service.Prefetch(sliceutil.Map(hashes[:20], blockslice.NewWholeRequest), 0)
		require.NoError(t, reader.Service.Warm(t.Context(), hashes[20:30]))
		blocks, err := reader.Service.FetchUncached(t.Context(), append([]id.Hash{{1}}, hashes[30:]...))
		require.NoError(t, err)
		require.Nil(t, blocks[0])
		for index, data := range blocks[1:] {
			require.Equal(t, hashes[30+index], id.HashBlock(data))
		}
		time.Sleep(100 * time.Millisecond)
		for index, hash := range hashes {
			require.Equal(t, index < 30, reader.Cache.Contains(blockslice.NewWholeRequest(hash)), "block %d", index)
		}
	})
}

// Three holders serve 33 MiB at 1 MiB/s each. Hedges go to random holders, so the time has a long tail, up to that in
// which each holder serves every block.
func TestServingIsRateLimited(t *testing.T) {
	t.Parallel()
	durations := make([]time.Duration, 3)
	t.Cleanup(func() { // after the parallel subtests
		slices.Sort(durations)
		assert.Less(t, durations[1], 25*time.Second, "median")
	})
	limitRate := func(_ int, config *peerConfig) { config.Replication.ServeBytesPerSecond = 1 << 20 }
	for index := range durations {
		t.Run(strconv.Itoa(index), func(t *testing.T) {
			runCluster(t, options{PeerCount: 3, Configure: limitRate}, func(t *testing.T, c *cluster) {
				hashes := uploadBlocks(t, c.Peers[0], 132, 256<<10)
				durations[index] = measureLoad(t, c.AddPeer(), hashes, 12)
				require.Greater(t, durations[index], 9*time.Second)
				require.Less(t, durations[index], 34*time.Second)
			})
		})
	}
}

func TestFindHoldersOutlastsOneLostRequest(t *testing.T) {
	var shouldFail atomic.Bool
	runCluster(t, options{PeerCount: 4, Configure: func(_ int, config *peerConfig) {
		config.Replication.Transport = confirmFailingTransport{config.Replication.Transport, &shouldFail}
	}}, func(t *testing.T, c *cluster) {
		hashes := uploadBlocks(t, c.Peers[0], 1, 100)
		waitUntilSettled(t, c, time.Minute, hashes)
		shouldFail.Store(true)
		holders, err := c.Peers[0].Service.FindHolders(t.Context(), hashes)
		require.NoError(t, err)
		require.False(t, shouldFail.Load())
		require.Len(t, holders[0], 3)
	})
}

// confirmFailingTransport fails one confirmation each time that shouldFail is set.
type confirmFailingTransport struct {
	rpc.Transport
	shouldFail *atomic.Bool
}

func (f confirmFailingTransport) Call(ctx context.Context, address string, method *rpc.Method, request, response rpc.Message) error {
	if _, isConfirm := request.(*replicationpb.ConfirmRequest); isConfirm && f.shouldFail.Swap(false) {
		return rpc.ErrTransport
	}
	return f.Transport.Call(ctx, address, method, request, response)
}
