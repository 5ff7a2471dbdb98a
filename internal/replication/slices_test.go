package replication_test

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/blockslice"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/replication/replicationpb"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/version"
)

const (
	roundTrip = 2 * oneWayDelay
	tileSize  = 20_000
)

// testFile is a stored file with its expected bytes.
type testFile struct {
	content version.Content
	data    []byte
}

// writeAt returns the version of f with data at offset.
func (f testFile) writeAt(t *testing.T, writer *testPeer, data []byte, offset int) testFile {
	upload, store := writer.Service.NewUpload(1), version.NewStore(writer.Service, 1<<20)
	defer upload.Close()
	store.AllowPatchesIf(func() bool { return true })
	editor := store.NewFileEditor(f.content, upload)
	defer editor.Close()
	require.NoError(t, editor.WriteAt(t.Context(), data, int64(offset)))
	content, err := editor.Flush(t.Context())
	require.NoError(t, err)
	require.NoError(t, upload.Wait(t.Context()))
	expected := make([]byte, max(len(f.data), offset+len(data)))
	copy(expected, f.data)
	copy(expected[offset:], data)
	return testFile{content, expected}
}

// writeFile writes random blocks that do not end with a zero byte, which would not be stored.
func writeFile(t *testing.T, writer *testPeer, size int) testFile {
	data := newRandomBlock(size)
	for block := range slices.Chunk(data, version.BlockSize) {
		block[len(block)-1] |= 1
	}
	return testFile{}.writeAt(t, writer, data, 0)
}

// fileReader is a new peer, which holds no block and knows all locations.
type fileReader struct {
	*testPeer
	*version.Store
}

func addFileReader(t *testing.T, c *cluster) fileReader {
	peer := c.AddPeer()
	require.NoError(t, peer.Service.LoadLocations(t.Context()))
	return fileReader{peer, version.NewStore(peer.Service, 1<<20)}
}

// checkRange reads a range of f, and returns how long that took.
func (r fileReader) checkRange(t *testing.T, f testFile, offset, length int) time.Duration {
	startTime, buffer := time.Now(), make([]byte, length)
	count, err := r.ReadAt(t.Context(), f.content, buffer, int64(offset))
	assert.NoError(t, err)
	assert.True(t, bytes.Equal(f.data[offset:min(offset+length, len(f.data))], buffer[:count]), "%d bytes at offset %d", length, offset)
	return time.Since(startTime)
}

// interceptingTransport passes each fetch request and its response through functions, which may be nil.
type interceptingTransport struct {
	rpc.Transport
	editRequest  func(*replicationpb.FetchRequest)
	editResponse func(address string, response *replicationpb.FetchResponse)
}

func (i interceptingTransport) Call(ctx context.Context, address string, method *rpc.Method, request, response rpc.Message) error {
	if method == replicationpb.FetchMethod && i.editRequest != nil {
		i.editRequest(request.(*replicationpb.FetchRequest))
	}
	err := i.Transport.Call(ctx, address, method, request, response)
	if method == replicationpb.FetchMethod && i.editResponse != nil && err == nil {
		i.editResponse(address, response.(*replicationpb.FetchResponse))
	}
	return err
}

func interceptFetches(transport interceptingTransport) options {
	return options{PeerCount: 6, Configure: func(_ int, config *peerConfig) {
		transport.Transport = config.Replication.Transport
		config.Replication.Transport = transport
	}}
}

func TestSparseReadFetchesItsLeavesInOneRoundTrip(t *testing.T) {
	runCluster(t, options{PeerCount: 6}, func(t *testing.T, c *cluster) {
		const blockCount = 16
		f := writeFile(t, c.Peers[0], blockCount*version.BlockSize)
		for _, reader := range []fileReader{addFileReader(t, c), addFileReader(t, c)} {
			for blockIndex := 1; blockIndex < blockCount; blockIndex++ {
				offset := blockIndex*version.BlockSize - tileSize/2
				require.LessOrEqual(t, reader.checkRange(t, f, offset, tileSize), roundTrip)
				require.Zero(t, reader.checkRange(t, f, offset+1, tileSize-1))
			}
			require.Less(t, sumMetric(t, "read_bytes_total", reader.testPeer)/2, 1.3*(blockCount-1)*tileSize)
		}
		require.Less(t, sumMetric(t, "served_bytes_total", c.Peers...), 2*1.3*(blockCount-1)*tileSize)
	})
}

func TestConcurrentReadsOfPatchedAndEscapedBlocks(t *testing.T) {
	runCluster(t, options{PeerCount: 6}, func(t *testing.T, c *cluster) {
		f := writeFile(t, c.Peers[0], 3*version.BlockSize+100_000)
		f = f.writeAt(t, c.Peers[0], append([]byte("PMLB"), newRandomBlock(version.BlockSize-4)...), version.BlockSize)
		f = f.writeAt(t, c.Peers[0], append([]byte("PMLR"), newRandomBlock(110_000)...), 3*version.BlockSize)
		for _, offset := range []int{5, 70_001, version.BlockSize - 100, 2*version.BlockSize + 9000} {
			f = f.writeAt(t, c.Peers[0], newRandomBlock(tileSize), offset)
		}
		var threads sync.WaitGroup
		for readerIndex := range uint64(4) {
			reader := addFileReader(t, c)
			for threadIndex := range uint64(4) {
				random := rand.New(rand.NewPCG(readerIndex, threadIndex))
				threads.Go(func() {
					for range 50 {
						reader.PrefetchRange(t.Context(), f.content, random.Int64N(int64(len(f.data))), tileSize, 0)
						reader.checkRange(t, f, random.IntN(len(f.data)), 1+random.IntN(tileSize))
					}
				})
			}
		}
		threads.Wait()
		require.Zero(t, sumMetric(t, "corrupt_fetches_total", c.Peers...))
	})
}

func TestPrefetchesAreBatchedAndJoined(t *testing.T) {
	runCluster(t, options{PeerCount: 6}, func(t *testing.T, c *cluster) {
		const rangeCount, stride, length = 400, 32 << 10, 8 << 10
		f, reader := writeFile(t, c.Peers[0], rangeCount*stride), addFileReader(t, c)
		startTime := time.Now()
		for index := range rangeCount {
			reader.PrefetchRange(t.Context(), f.content, int64(index*stride), length, 0)
			time.Sleep(2 * time.Microsecond)
		}
		require.Equal(t, rangeCount*2*time.Microsecond, time.Since(startTime))
		require.Equal(t, roundTrip, reader.checkRange(t, f, (rangeCount-1)*stride, length), "a read does not wait for the queue")
		for index := range rangeCount {
			reader.checkRange(t, f, index*stride, length)
		}
		require.LessOrEqual(t, countFetchRequests(reader.testPeer), uint64(2*len(c.Peers)))
		require.Less(t, sumMetric(t, "served_bytes_total", c.Peers...), 1.05*rangeCount*length)
	})
}

func TestPrefetchDoesNotWaitForTreeNodes(t *testing.T) {
	runCluster(t, options{PeerCount: 6}, func(t *testing.T, c *cluster) {
		const offset = 300 * version.BlockSize
		f, reader := testFile{}.writeAt(t, c.Peers[0], newRandomBlock(version.BlockSize), offset), addFileReader(t, c)
		startTime := time.Now()
		reader.PrefetchRange(t.Context(), f.content, offset, tileSize, 0)
		require.Zero(t, time.Since(startTime))
		time.Sleep(10 * roundTrip)
		require.Zero(t, reader.checkRange(t, f, offset, tileSize))
	})
}

func TestHolderThatIgnoresLeafSetsAnswersWithWholeBlocks(t *testing.T) {
	removeLeafSets := func(request *replicationpb.FetchRequest) { request.LeafSets, request.BlockSizes = nil, nil }
	runCluster(t, interceptFetches(interceptingTransport{editRequest: removeLeafSets}), func(t *testing.T, c *cluster) {
		f, reader := writeFile(t, c.Peers[0], version.BlockSize), addFileReader(t, c)
		require.Equal(t, roundTrip, reader.checkRange(t, f, 100_000, tileSize))
		require.Zero(t, reader.checkRange(t, f, 0, version.BlockSize))
	})
}

func TestSliceThatIsCorruptedInTransitIsRejected(t *testing.T) {
	var corruptField atomic.Pointer[func(*replicationpb.FetchResult)]
	corruptOnce := func(_ string, response *replicationpb.FetchResponse) {
		if corrupt := corruptField.Swap(nil); corrupt != nil {
			(*corrupt)(response.Results[0])
		}
	}
	runCluster(t, interceptFetches(interceptingTransport{editResponse: corruptOnce}), func(t *testing.T, c *cluster) {
		f, reader := writeFile(t, c.Peers[0], 4*version.BlockSize), addFileReader(t, c)
		for index, corrupt := range []func(*replicationpb.FetchResult){
			func(result *replicationpb.FetchResult) { result.Data[5000]++ },
			func(result *replicationpb.FetchResult) { result.Data = result.Data[1:] },
			func(result *replicationpb.FetchResult) { result.Proof[0]++ },
			func(result *replicationpb.FetchResult) { result.Proof = nil },
		} {
			corruptField.Store(&corrupt)
			reader.checkRange(t, f, index*version.BlockSize+100_000, tileSize)
			require.EqualValues(t, index+1, sumMetric(t, "corrupt_fetches_total", reader.testPeer))
		}
	})
}

func TestHolderQuarantinesTheBlockOfACorruptSlice(t *testing.T) {
	for name, hasOutboard := range map[string]bool{"first slice": false, "later slice": true} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, options{PeerCount: 6}, func(t *testing.T, c *cluster) {
				writer := c.AddPeer()
				f, reader := writeFile(t, writer, version.BlockSize), addFileReader(t, c)
				hash := id.HashBlock(f.data)
				holder := listHolders(c, hash)[0]
				askHolder := func() *replicationpb.FetchResult {
					request := blockslice.Request{Hash: hash, BlockSize: len(f.data), Leaves: blockslice.GetLeaves(0, tileSize)}
					response := &replicationpb.FetchResponse{}
					require.NoError(t, reader.Endpoint.Call(t.Context(), holder.Overlay.Self().Address, replicationpb.FetchMethod,
						replicationpb.NewFetchRequest([]blockslice.Request{request}, replicationpb.ModeServe), response))
					return response.Results[0]
				}
				if hasOutboard {
					require.NotEmpty(t, askHolder().Proof)
				}
				corruptBlock(t, holder, hash)
				require.False(t, askHolder().IsFound)
				reader.checkRange(t, f, 0, tileSize)
				waitUntil(t, 10*time.Minute, "the copy is repaired", func() bool { return holder.Store.Contains(hash) })
			})
		})
	}
}

// Each holder sends a small slice to 32 readers before it declines one, so only a larger crowd shares it.
func TestReadersServeTheirSmallSlicesToACrowd(t *testing.T) { checkSliceCrowd(t, 256, 60_000) }

func TestReadersServeTheirLargeSlicesToACrowd(t *testing.T) { checkSliceCrowd(t, 60, 200_000) }

// checkSliceCrowd has peerCount peers read length bytes of one block at once, and requires that its holders serve under half.
func checkSliceCrowd(t *testing.T, peerCount, length int) {
	runCluster(t, options{PeerCount: peerCount}, func(t *testing.T, c *cluster) {
		const offset = 50_000
		f := writeFile(t, c.Peers[0], version.BlockSize)
		var readers sync.WaitGroup
		for _, peer := range c.Peers {
			readers.Go(func() { fileReader{peer, version.NewStore(peer.Service, 1<<20)}.checkRange(t, f, offset, length) })
		}
		readers.Wait()
		servedBytes := sumMetric(t, "served_bytes_total", c.Peers...)
		require.Less(t, servedBytes, 1.1*float64(length*peerCount))
		require.Less(t, sumMetric(t, "served_bytes_total", listHolders(c, id.HashBlock(f.data))...), servedBytes/2)
	})
}

func TestNeighborServesAPartOfItsSlices(t *testing.T) {
	runCluster(t, options{PeerCount: 6}, func(t *testing.T, c *cluster) {
		const blockCount = 32
		hashes, source, reader := uploadBlocks(t, c.Peers[0], blockCount, largeBlockSize), addFileReader(t, c), addFileReader(t, c)
		makeSource(t, c, source.testPeer, reader.testPeer)
		readTiles := func(peer fileReader, offset int) {
			var requests []blockslice.Request
			for _, hash := range hashes {
				requests = append(requests, blockslice.Request{Hash: hash, BlockSize: largeBlockSize, Leaves: blockslice.GetLeaves(offset, tileSize)})
			}
			results, err := peer.Service.GetSlices(t.Context(), requests, nil)
			require.NoError(t, err)
			for index, result := range results {
				block, err := listHolders(c, hashes[index])[0].Store.Get(hashes[index])
				require.NoError(t, err)
				require.Equal(t, block[offset:][:tileSize], result.GetBytes(offset, tileSize))
			}
		}
		readTiles(source, 50_000)
		readTiles(source, 50_000+tileSize)
		readTiles(reader, 60_000)
		readTiles(reader, 80_000)
		require.EqualValues(t, blockCount, sumMetric(t, "neighbor_hits_total", reader.testPeer))
		require.Positive(t, sumMetric(t, "neighbor_misses_total", reader.testPeer))
	})
}
