package replication_test

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/blockcache"
	"github.com/pumalo/pumalo/internal/blockslice"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/replication/replicationpb"
	"github.com/pumalo/pumalo/internal/replication/replicationtest"
	"github.com/pumalo/pumalo/internal/rpc"
)

// addSourceAndReader adds two peers that hold no block. The source has read hashes, and the reader has not.
func addSourceAndReader(t *testing.T, c *cluster, hashes []id.Hash) (source, reader *testPeer) {
	source, reader = addFileReader(t, c).testPeer, addFileReader(t, c).testPeer
	requireReadable(t, source, hashes)
	makeSource(t, c, source, reader)
	return source, reader
}

func TestReadsSurviveASourceThatFailsAfterItsOffer(t *testing.T) {
	faults := map[string]func(*testing.T, *cluster, *testPeer){
		"evicted": func(t *testing.T, _ *cluster, source *testPeer) { require.NoError(t, source.Cache.Clear(t.Context())) },
		"corrupt": func(_ *testing.T, _ *cluster, source *testPeer) {
			rpc.Handle(source.Endpoint, replicationpb.FetchMethod, func(_ context.Context, _ *rpc.Caller, request *replicationpb.FetchRequest) (*replicationpb.FetchResponse, error) {
				result := &replicationpb.FetchResult{IsFound: true, Data: []byte("corrupt")}
				return &replicationpb.FetchResponse{Results: slices.Repeat([]*replicationpb.FetchResult{result}, len(request.Hashes)/replicationpb.HashSize)}, nil
			})
		},
	}
	for name, setFault := range holderFaults {
		faults[name] = func(_ *testing.T, c *cluster, source *testPeer) { setFault(c, source, true) }
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			var onNeighborRequest atomic.Pointer[func()]
			runCluster(t, interceptFetches(interceptingTransport{editRequest: func(request *replicationpb.FetchRequest) {
				if run := onNeighborRequest.Load(); run != nil && replicationpb.FetchMode(request.Mode) == replicationpb.ModeNeighbor {
					(*run)()
				}
			}}), func(t *testing.T, c *cluster) {
				hashes := uploadBlocks(t, c.Peers[0], 60, 4<<10)
				source, reader := addSourceAndReader(t, c, hashes)
				requested, setRequested := context.WithTimeout(t.Context(), time.Minute)
				injected, duration := make(chan struct{}), make(chan time.Duration)
				onNeighborRequest.Store(new(func() { setRequested(); <-injected }))
				go func() { duration <- measureLoad(t, reader, hashes, len(hashes)) }()
				<-requested.Done()
				injectFault(t, c, source)
				close(injected)
				elapsed := <-duration
				t.Logf("the read took %s", elapsed)
				require.ErrorIs(t, requested.Err(), context.Canceled, "the source was asked")
				require.Less(t, elapsed, time.Second)
				requireReadable(t, reader, hashes)
			})
		})
	}
}

func TestErrorsOfABatchWithASource(t *testing.T) {
	runCluster(t, options{PeerCount: 8}, func(t *testing.T, c *cluster) {
		hashes, absent := uploadBlocks(t, c.Peers[0], 40, 4<<10), id.HashBlock(newRandomBlock(1))
		_, reader := addSourceAndReader(t, c, hashes)
		isLost, err := reader.Service.FindLost(t.Context(), append([]id.Hash{absent}, hashes...))
		require.NoError(t, err)
		require.Equal(t, append([]bool{true}, make([]bool, len(hashes))...), isLost)
		require.EqualValues(t, len(hashes), sumMetric(t, "neighbor_hits_total", reader))

		hashes = uploadBlocks(t, c.Peers[0], 40, 4<<10)
		require.NoError(t, c.Peers[0].Cache.Clear(t.Context()))
		for _, holder := range listHolders(c, hashes[0]) {
			holder.Kill()
		}
		startTime := time.Now()
		_, err = reader.Service.GetMany(t.Context(), hashes)
		require.ErrorIs(t, err, errkind.Unavailable)
		require.Less(t, time.Since(startTime), 10*time.Second)
	})
}

func TestClosingAPeerEndsTheReadsInItsScheduler(t *testing.T) {
	runCluster(t, options{PeerCount: 6}, func(t *testing.T, c *cluster) {
		hashes := uploadBlocks(t, c.Peers[0], 40, 4<<10)
		_, reader := addSourceAndReader(t, c, hashes)
		var readers sync.WaitGroup
		readers.Go(func() {
			_, err := reader.Service.GetMany(t.Context(), hashes)
			assert.ErrorIs(t, err, errkind.Unavailable)
		})
		time.Sleep(oneWayDelay)
		reader.Kill()
		readers.Wait()
	})
}

// Requests without sizes exceed one response.
func TestSourceServesLargeBlocksOfUnknownSize(t *testing.T) {
	runCluster(t, options{PeerCount: 6}, func(t *testing.T, c *cluster) {
		hashes := uploadBlocks(t, c.Peers[0], 32, largeBlockSize)
		_, reader := addSourceAndReader(t, c, hashes)
		require.NoError(t, reader.Service.Warm(t.Context(), hashes))
		require.EqualValues(t, len(hashes), sumMetric(t, "neighbor_hits_total", reader))
	})
}

func TestHolderNamesNoReaderOfAnEarlierRelease(t *testing.T) {
	runCluster(t, options{PeerCount: 8}, func(t *testing.T, c *cluster) {
		hash := uploadBlocks(t, c.Peers[0], 1, largeBlockSize)[0]
		askHolder := func(reader *testPeer, mode replicationpb.FetchMode) *replicationpb.FetchResponse {
			return reader.RequestAsReader(t, listHolders(c, hash)[0], hash, mode)
		}
		for index, mode := range []replicationpb.FetchMode{0, 0, 0, 3, 4} {
			askHolder(c.Peers[index], mode)
		}
		require.Empty(t, askHolder(c.Peers[6], replicationpb.ModeSeed).Readers)
		require.Len(t, askHolder(c.Peers[7], replicationpb.ModeServe).Readers, 1)
	})
}

// hangingFS creates no file until resumed is closed.
type hangingFS struct {
	vfs.FS
	resumed chan struct{}
}

func (h hangingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	<-h.resumed
	return h.FS.Create(name, category)
}

func TestHangingDiskCacheStopsNoRead(t *testing.T) {
	const peerCount = 6
	var disk hangingFS
	runCluster(t, options{PeerCount: peerCount, Configure: func(index int, config *peerConfig) {
		if index == peerCount+1 {
			disk = hangingFS{config.Cache.FS, make(chan struct{})}
			config.Cache.FS = disk
		}
	}}, func(t *testing.T, c *cluster) {
		hashes := uploadBlocks(t, c.Peers[0], 120, 4<<10)
		_, reader := addSourceAndReader(t, c, hashes[:40])
		defer close(disk.resumed)
		filler := blockslice.NewWhole(make([]byte, largeBlockSize))
		for range 2 * blockcache.MinQueueCapacity / largeBlockSize {
			reader.Cache.Put(id.HashBlock(newRandomBlock(32)), filler)
		}
		require.Less(t, measureLoad(t, reader, hashes[:80], 40)+measureLoad(t, reader, hashes[80:100], 1), slowPeerDelay)
		require.EqualValues(t, 40, sumMetric(t, "neighbor_hits_total", reader))
	})
}

func FuzzSwarmMessage(f *testing.F) {
	c := replicationtest.Start(f, options{PeerCount: 3})
	sender, receiver := c.Peers[0], c.Peers[1]
	cached := blockslice.NewWhole(newRandomBlock(8 << 10))
	hash, senderID := id.HashBlock(cached.Data), sender.Overlay.Self().ID
	receiver.Cache.Put(hash, cached)
	for _, edit := range []func(*replicationpb.SwarmMessage){
		func(*replicationpb.SwarmMessage) {},
		func(message *replicationpb.SwarmMessage) { message.Wants = nil },
		func(message *replicationpb.SwarmMessage) { message.Wants.Reader = nil },
		func(message *replicationpb.SwarmMessage) { message.Wants.Hashes = message.Wants.Hashes[1:] },
		func(message *replicationpb.SwarmMessage) { message.Wants.LeafSets = message.Wants.LeafSets[1:] },
		func(message *replicationpb.SwarmMessage) {
			message.Wants.BlockSizes[1], message.UrgentCount = 1<<32-1, 1<<32-1
		},
	} {
		message := &replicationpb.SwarmMessage{UrgentCount: 1, Offers: []uint64{1}, Wants: replicationpb.NewFetchRequest(
			[]blockslice.Request{{Hash: id.Hash{1}}, {Hash: hash, BlockSize: len(cached.Data), Leaves: 1}}, 0)}
		message.Wants.Reader = &replicationpb.Contact{Id: senderID[:], Name: sender.Name, Address: sender.Name}
		edit(message)
		encoded, err := message.MarshalVT()
		require.NoError(f, err)
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		message := &replicationpb.SwarmMessage{}
		if message.UnmarshalVTUnsafe(encoded) != nil || message.SizeVT() > replicationpb.SwarmMethod.MaxRequestSize {
			return
		}
		err := sender.Endpoint.Call(t.Context(), receiver.Name, replicationpb.SwarmMethod, message, &replicationpb.Empty{})
		require.Contains(t, []errkind.Kind{errkind.None, errkind.Invalid}, errkind.Of(err), "%v", err)
	})
}
