package replication_test

import (
	"bytes"
	"math/rand/v2"
	"runtime"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/pumalo/pumalo/internal/blockbuffer"
	_ "github.com/pumalo/pumalo/internal/testenv" // poisons released buffers
	"github.com/pumalo/pumalo/internal/version"
)

// The memory tier holds four blocks, so that blocks are evicted, and their buffers reused, while readers and peers use them.
func TestReusedBuffersGiveNoWrongBytes(t *testing.T) {
	const fileSize, readerCount, threadCount, readCount = 24*version.BlockSize + 150_000, 4, 4, 60
	c := startSizedTLSCluster(t, 7, 4*version.BlockSize+4096)
	file := writeFile(t, c.Peers[0], fileSize)
	var threads sync.WaitGroup
	for _, peer := range c.Peers[1 : 1+readerCount] {
		store := version.NewStore(peer.Service, 1<<20)
		for threadIndex := range threadCount {
			threads.Go(func() {
				random := rand.New(rand.NewPCG(uint64(threadIndex/2), 0)) // Pairs of threads share their loads.
				var permanent [][]byte
				var expectedPermanent []byte
				for readIndex := range readCount {
					offset, length := random.IntN(fileSize), 1<<(12+random.IntN(9))
					expected, scope := file.data[offset:min(offset+length, fileSize)], &blockbuffer.Scope{FillsPageCache: readIndex%2 == 0}
					if readIndex%15 == threadIndex {
						scope = nil
					}
					store.PrefetchRange(t.Context(), file.content, int64(offset+length), 3*version.BlockSize, 0)
					parts, err := store.BorrowSlices(t.Context(), file.content, int64(offset), length, scope)
					assert.NoError(t, err)
					runtime.Gosched()
					assert.True(t, bytes.Equal(expected, bytes.Join(parts, nil)), "%d bytes at offset %d", length, offset)
					if scope.Close(); scope == nil {
						permanent, expectedPermanent = append(permanent, parts...), append(expectedPermanent, expected...)
					}
				}
				assert.True(t, bytes.Equal(expectedPermanent, bytes.Join(permanent, nil)), "bytes that were read without a scope have changed")
			})
		}
	}
	threads.Wait()
	assert.Zero(t, sumMetric(t, "corrupt_fetches_total", c.Peers...))
}
