package replication_test

import (
	"encoding/binary"
	"flag"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/blockcache"
	"github.com/pumalo/pumalo/internal/blockslice"
	"github.com/pumalo/pumalo/internal/blockstore"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pki"
	"github.com/pumalo/pumalo/internal/replication"
	"github.com/pumalo/pumalo/internal/replication/replicationtest"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/sliceutil"
)

var benchmarkPeerCount = flag.Int("benchmark-peers", 16, "number of peers in the benchmarks")

const largeBlockSize = 256 << 10

// startTLSCluster starts peers in this process, with TLS on loopback and files in the temporary directory.
func startTLSCluster(b *testing.B) *cluster { return startSizedTLSCluster(b, *benchmarkPeerCount, 0) }

// startSizedTLSCluster takes the size of each peer's memory tier, or zero for the default.
func startSizedTLSCluster(b testing.TB, peerCount int, memoryBytes int64) *cluster {
	authority, directory := pki.NewAuthority(), b.TempDir()
	return replicationtest.Start(b, options{PeerCount: peerCount, Configure: func(_ int, config *peerConfig) {
		name := config.Overlay.Self.Name
		credentials, err := authority.IssueCredentials(name, rpc.RolePeer, time.Now().Add(time.Hour))
		require.NoError(b, err)
		endpoint, err := rpc.Listen(rpc.Config{ListenAddress: "127.0.0.1:0", Credentials: credentials})
		require.NoError(b, err)
		b.Cleanup(func() { require.NoError(b, endpoint.Close()) })
		config.Overlay.Self.Address, config.Overlay.Transport, config.Replication.Transport = endpoint.Address(), endpoint, endpoint
		config.Replication.BucketBits = replication.DefaultBucketBits
		config.Store = blockstore.Config{Directory: filepath.Join(directory, name+"-store")}
		config.Cache = blockcache.Config{Directory: filepath.Join(directory, name+"-cache"), MemoryBytes: memoryBytes, DiskBytes: 512 << 20}
	}})
}

var (
	blockTemplate = newRandomBlock(largeBlockSize)
	blockSequence atomic.Uint64
)

// uploadDistinctBlocks is uploadBlocks without the cost of random bytes.
func uploadDistinctBlocks(b *testing.B, writer *testPeer, count, size int) []id.Hash {
	upload := writer.Service.NewUpload(1)
	defer upload.Close()
	hashes := make([]id.Hash, count)
	for index := range hashes {
		data := slices.Clone(blockTemplate[:size])
		binary.BigEndian.PutUint64(data, blockSequence.Add(1))
		hashes[index], _ = upload.Put(b.Context(), data) // Wait repeats any error
	}
	if err := upload.Wait(b.Context()); err != nil {
		b.Error(err)
	}
	return hashes
}

// measureRun times run, and reports the CPU time of all peers.
func measureRun(b *testing.B, c *cluster, run func()) {
	getCPUTime := func() int64 {
		var usage syscall.Rusage
		require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return usage.Utime.Nano() + usage.Stime.Nano()
	}
	for isMoving := true; isMoving; {
		time.Sleep(3 * time.Second) // a new cluster rebalances, and substitutes hand over
		status, err := c.Peers[0].Service.GetClusterStatus(b.Context())
		require.NoError(b, err)
		isMoving = status.MovingBucketCount > 0
	}
	for _, peer := range c.Peers {
		require.NoError(b, peer.Service.LoadLocations(b.Context()))
	}
	startCPUTime := getCPUTime()
	b.ReportAllocs()
	b.ResetTimer()
	run()
	b.StopTimer()
	b.ReportMetric(float64(getCPUTime()-startCPUTime)/float64(b.N), "cpu-ns/op")
	b.ReportMetric(sumMetric(b, "hedged_fetches_total", c.Peers...), "hedges")
	b.ReportMetric(sumMetric(b, "substitute_writes_total", c.Peers...), "substitutions")
}

func BenchmarkSmallSave(b *testing.B) {
	c := startTLSCluster(b)
	measureRun(b, c, func() {
		for range b.N {
			uploadDistinctBlocks(b, c.Peers[0], 1, 4096)
		}
	})
}

func BenchmarkParallelSmallSaves(b *testing.B) {
	c := startTLSCluster(b)
	b.SetParallelism(8)
	measureRun(b, c, func() {
		b.RunParallel(func(iterations *testing.PB) {
			for iterations.Next() {
				uploadDistinctBlocks(b, c.Peers[0], 1, 4096)
			}
		})
	})
}

func BenchmarkSequentialWrite(b *testing.B) {
	c := startTLSCluster(b)
	b.SetBytes(largeBlockSize)
	measureRun(b, c, func() { uploadDistinctBlocks(b, c.Peers[0], b.N, largeBlockSize) })
}

func BenchmarkColdRead(b *testing.B) {
	for _, workload := range []struct {
		name                                 string
		blockSize, batchSize, readAheadCount int
	}{
		{"small", 4096, 1, 0},
		{"small-batched", 4096, 256, 0},
		{"large", largeBlockSize, 1, 0},
		{"sequential", largeBlockSize, 4, 64},
	} {
		b.Run(workload.name, func(b *testing.B) {
			c := startTLSCluster(b)
			hashes, reader := uploadDistinctBlocks(b, c.Peers[0], b.N, workload.blockSize), c.Peers[1].Service
			b.SetBytes(int64(workload.blockSize))
			measureRun(b, c, func() {
				for first := 0; first < len(hashes); first += workload.batchSize {
					end := min(first+workload.batchSize, len(hashes))
					reader.Prefetch(sliceutil.Map(hashes[end:min(end+workload.readAheadCount, len(hashes))], blockslice.NewWholeRequest), 0)
					if _, err := reader.GetMany(b.Context(), hashes[first:end]); err != nil {
						b.Fatal(err)
					}
				}
			})
		})
	}
}

// BenchmarkCrowd shows what relaying costs when processors, not links, are the limit.
func BenchmarkCrowd(b *testing.B) {
	for _, workload := range crowdWorkloads[1:] {
		b.Run(workload.name, func(b *testing.B) {
			c := startTLSCluster(b)
			hashes := uploadDistinctBlocks(b, c.Peers[0], b.N*workload.blockCount, workload.blockSize)
			measureRun(b, c, func() {
				for shot := range slices.Chunk(hashes, workload.blockCount) {
					var readers sync.WaitGroup
					for _, peer := range c.Peers {
						readers.Go(func() { measureLoad(b, peer, shot, workload.batchSize) })
					}
					readers.Wait()
				}
			})
		})
	}
}
