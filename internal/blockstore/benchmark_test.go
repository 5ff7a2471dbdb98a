package blockstore

import (
	"encoding/binary"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/id"
)

// getSerialHash returns a distinct hash for each serial. Put trusts hashes, so the benchmarks exclude hashing the data.
func getSerialHash(serial uint64) id.Hash {
	return id.HashBlock(binary.LittleEndian.AppendUint64(nil, serial))
}

func BenchmarkPut(b *testing.B) {
	for _, load := range []struct{ size, writerCount int }{{4 << 10, 1}, {4 << 10, 64}, {256 << 10, 1}, {256 << 10, 32}} {
		b.Run(fmt.Sprintf("size=%d/writers=%d", load.size, load.writerCount), func(b *testing.B) {
			store := openStore(b, Config{Directory: b.TempDir()})
			data := newBlock(0, load.size).Data
			b.SetBytes(int64(load.size))
			b.ResetTimer()
			var counter atomic.Uint64
			var writers sync.WaitGroup
			for range load.writerCount {
				writers.Go(func() {
					for serial := counter.Add(1); serial <= uint64(b.N); serial = counter.Add(1) {
						assert.NoError(b, store.Put(b.Context(), []Block{{Hash: getSerialHash(serial), Data: data}}))
					}
				})
			}
			writers.Wait()
		})
	}
}

// BenchmarkSyncLimit is the floor of a small Put: a write and a sync in space that was written in advance.
func BenchmarkSyncLimit(b *testing.B) {
	const size = 4<<10 + recordHeaderSize
	file, err := vfs.Default.Create(b.TempDir()+"/file", vfs.WriteCategoryUnspecified)
	require.NoError(b, err)
	defer file.Close()
	data := newBlock(0, size).Data
	for range b.N {
		_, err = file.Write(zeros[:size])
		require.NoError(b, err)
	}
	require.NoError(b, file.Sync())
	b.ResetTimer()
	for i := range b.N {
		_, err = file.WriteAt(data, int64(i)*size)
		require.NoError(b, err)
		require.NoError(b, file.SyncData())
	}
}

// BenchmarkOpen restarts a store of b.N blocks in 20 buckets, and reports the index's memory.
func BenchmarkOpen(b *testing.B) {
	directory := b.TempDir()
	store, err := Open(Config{Directory: directory})
	require.NoError(b, err)
	var writers sync.WaitGroup
	const writerCount = 16
	for writer := range writerCount {
		writers.Go(func() {
			var blocks []Block
			for serial := writer; serial < b.N; serial += writerCount {
				hash := getSerialHash(uint64(serial))
				hash[0], hash[1] = byte(serial%20*13), hash[1]&0x0f
				if blocks = append(blocks, Block{Hash: hash}); len(blocks) == maxBlocksPerChange || serial+writerCount >= b.N {
					assert.NoError(b, store.Put(b.Context(), blocks))
					blocks = blocks[:0]
				}
			}
		})
	}
	writers.Wait()
	require.NoError(b, store.Close())
	b.ResetTimer()
	reopened := openStore(b, Config{Directory: directory})
	b.StopTimer()
	require.EqualValues(b, b.N, reopened.GetUsage().BlockCount)
	runtime.GC()
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapAlloc)/float64(b.N), "heap-B/block")
}
