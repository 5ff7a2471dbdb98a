package replication_test

import (
	"bytes"
	"context"
	"encoding/hex"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/blockslice"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/replication/delta"
	"github.com/pumalo/pumalo/internal/replication/replicationpb"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/simnet"
)

const fileSize = 64 * blockslice.MaxBlockSize

// storedFile is content in blocks of the default size.
type storedFile struct {
	content  []byte
	requests []blockslice.Request
}

func uploadFile(t *testing.T, writer *testPeer, content []byte) storedFile {
	t.Helper()
	file, upload := storedFile{content: content}, writer.Service.NewUpload(1)
	defer upload.Close()
	for block := range slices.Chunk(content, blockslice.MaxBlockSize) {
		hash, err := upload.Put(t.Context(), block)
		require.NoError(t, err)
		file.requests = append(file.requests, blockslice.Request{Hash: hash, BlockSize: len(block), Leaves: blockslice.GetLeaves(0, len(block))})
	}
	require.NoError(t, upload.Wait(t.Context()))
	return file
}

// readFile has each of readers read file in order, at the same time. It returns the bytes that all peers have sent.
func readFile(t *testing.T, c *cluster, file storedFile, readers ...*testPeer) (sentBytes int) {
	t.Helper()
	before := sumMetric(t, "served_bytes_total", c.Peers...)
	goroutine.RunInParallel(readers, func(reader *testPeer) {
		reader.Service.Prefetch(file.requests, 0)
		for index, request := range file.requests {
			blocks, err := reader.Service.GetSlices(t.Context(), []blockslice.Request{request})
			if err != nil || !bytes.Equal(file.content[index*blockslice.MaxBlockSize:][:request.BlockSize], blocks[0].Data) {
				t.Errorf("%s read block %d wrong, with error %v", reader.Name, index, err)
			}
		}
	})
	time.Sleep(5 * time.Second)
	return int(sumMetric(t, "served_bytes_total", c.Peers...) - before)
}

// newText returns content that compresses to half.
func newText(size int) []byte { return hex.AppendEncode(nil, newRandomBlock(size/2)) }

func TestCrowdFetchesOnlyTheEditsOfAFile(t *testing.T) {
	runCluster(t, options{PeerCount: 10, Configure: enlargeCache}, func(t *testing.T, c *cluster) {
		old, readers := newRandomBlock(fileSize), c.Peers[1:]
		coldBytes := readFile(t, c, uploadFile(t, c.Peers[0], old), readers...)
		neighborHits := sumMetric(t, "neighbor_hits_total", readers...)
		edited := slices.Concat([]byte{1}, old[:5_000_000], newRandomBlock(70_001), old[5_000_000:9_000_000], old[9_100_000:])
		require.Less(t, readFile(t, c, uploadFile(t, c.Peers[0], edited), readers...), coldBytes/20)
		require.Greater(t, sumMetric(t, "neighbor_hits_total", readers...), neighborHits)
		require.Zero(t, sumMetric(t, "corrupt_fetches_total", c.Peers...))
	})
}

func TestWriterFetchesOnlyTheEditsOfItsFile(t *testing.T) {
	runCluster(t, options{PeerCount: 8, Configure: enlargeCache}, func(t *testing.T, c *cluster) {
		old, writer := newRandomBlock(fileSize), c.Peers[1]
		require.Zero(t, readFile(t, c, uploadFile(t, writer, old), writer))
		require.Less(t, readFile(t, c, uploadFile(t, c.Peers[0], old[1:]), writer), fileSize/20)
	})
}

func TestUnrelatedFileCostsFewFurtherRequests(t *testing.T) {
	runCluster(t, options{PeerCount: 10, Configure: enlargeCache}, func(t *testing.T, c *cluster) {
		reader := c.Peers[1]
		readFile(t, c, uploadFile(t, c.Peers[0], newRandomBlock(1<<20)), reader)
		file, before := uploadFile(t, c.Peers[0], newRandomBlock(4*fileSize)), countFetchRequests(reader)
		fetchedCount := readFile(t, c, file, reader) / blockslice.MaxBlockSize
		require.Less(t, int(countFetchRequests(reader)-before), fetchedCount+fetchedCount/6)
	})
}

func TestClearedCacheIsNoBase(t *testing.T) {
	runCluster(t, options{PeerCount: 8, Configure: enlargeCache}, func(t *testing.T, c *cluster) {
		old, reader := newRandomBlock(fileSize), c.Peers[1]
		readFile(t, c, uploadFile(t, c.Peers[0], old), reader)
		require.NoError(t, reader.Service.ClearCache(t.Context()))
		readFile(t, c, uploadFile(t, c.Peers[0], old[1:]), reader)
		require.Zero(t, sumMetric(t, "rebuilt_bytes_total", reader))
	})
}

func TestRebuildsSurviveEvictedBasesAndLostMessages(t *testing.T) {
	runCluster(t, options{PeerCount: 8, Configure: enlargeCache}, func(t *testing.T, c *cluster) {
		old, readers := newText(fileSize), c.Peers[1:4]
		readFile(t, c, uploadFile(t, c.Peers[0], old), readers...)
		edited := uploadFile(t, c.Peers[0], bytes.Join(slices.Collect(slices.Chunk(old, 100_000)), []byte("edit")))
		require.NoError(t, readers[0].Cache.Clear(t.Context()))
		c.Network.SetConditions(simnet.Conditions{MinimumDelay: time.Millisecond, MaximumDelay: 5 * time.Millisecond, LossProbability: 0.02})
		readFile(t, c, edited, readers...)
		require.Positive(t, sumMetric(t, "rebuilt_bytes_total", readers[1]))
	})
}

func TestCrowdReceivesBlocksThatOnlyHoldersHaveCompressed(t *testing.T) {
	runCluster(t, options{PeerCount: 10, Configure: enlargeCache}, func(t *testing.T, c *cluster) {
		plainBytes := readFile(t, c, uploadFile(t, c.Peers[0], newRandomBlock(fileSize)), c.Peers[1:]...)
		require.Zero(t, sumMetric(t, "compressed_bytes_total", c.Peers...))
		require.Less(t, readFile(t, c, uploadFile(t, c.Peers[0], newText(fileSize)), c.Peers[1:]...), plainBytes*2/3)
		require.LessOrEqual(t, sumMetric(t, "compressed_bytes_total", c.Peers...), 3.5*fileSize)
	})
}

func TestFastLinkCarriesPlainBlocks(t *testing.T) {
	runCluster(t, options{PeerCount: 8, Configure: enlargeCache}, func(t *testing.T, c *cluster) {
		readFile(t, c, uploadFile(t, c.Peers[0], newRandomBlock(10*fileSize)), c.Peers[1])
		readFile(t, c, uploadFile(t, c.Peers[0], newText(fileSize)), c.Peers[1])
		require.Zero(t, sumMetric(t, "compressed_bytes_total", c.Peers...))
	})
}

func enlargeCache(_ int, config *peerConfig) {
	config.Cache.MemoryBytes, config.Cache.DiskBytes = 4*fileSize, 16*fileSize
}

// A source reads at most replicationpb.MaxBatchBytes of blocks for one request, and defers the others.
func TestDeferredRangesAreRequestedAgain(t *testing.T) {
	runCluster(t, options{PeerCount: 3, Configure: enlargeCache}, func(t *testing.T, c *cluster) {
		const blockCount = 7 // More would go through the swarm, which requests them one at a time.
		old := uploadFile(t, c.Peers[0], newRandomBlock(blockCount*blockslice.MaxBlockSize))
		content := slices.Clone(old.content)
		for block := range slices.Chunk(content, blockslice.MaxBlockSize) {
			block[len(block)/2]++
		}
		edited, holders, reader := uploadFile(t, c.Peers[0], content), slices.Clone(c.Peers), c.AddPeer()
		_, err := reader.Service.GetSlices(t.Context(), old.requests)
		require.NoError(t, err)
		synctest.Wait() // Blocks are indexed after their reader has them.
		var deferredCount atomic.Int64
		answerFirstRanges := func(_ context.Context, _ *rpc.Caller, message *replicationpb.FetchRequest) (*replicationpb.FetchResponse, error) {
			requests, err := message.DecodeRequests()
			response := &replicationpb.FetchResponse{}
			for index, request := range requests {
				blockIndex := slices.IndexFunc(edited.requests, func(other blockslice.Request) bool { return other.Hash == request.Hash })
				result := &replicationpb.FetchResult{IsFound: true, Data: content[blockIndex*blockslice.MaxBlockSize:][:blockslice.MaxBlockSize]}
				switch {
				case message.AcceptsChunkLists:
					result.Data, result.ChunkList = nil, delta.EncodeChunkList(result.Data)
				case len(message.Ranges) > 0 && index == 0:
					result.Data, err = delta.CutRanges(result.Data, message.Ranges[index])
				case len(message.Ranges) > 0:
					deferredCount.Add(1)
					result = &replicationpb.FetchResult{IsDeferred: true}
				}
				response.Results = append(response.Results, result)
			}
			return response, err
		}
		for _, holder := range holders {
			rpc.Handle(holder.Endpoint, replicationpb.FetchMethod, answerFirstRanges)
		}
		blocks, err := reader.Service.GetSlices(t.Context(), edited.requests)
		require.NoError(t, err)
		for index, block := range blocks {
			require.True(t, block.Verify(edited.requests[index].Hash))
		}
		require.Positive(t, deferredCount.Load())
		require.Equal(t, len(content), int(sumMetric(t, "rebuilt_bytes_total", reader)))
	})
}
