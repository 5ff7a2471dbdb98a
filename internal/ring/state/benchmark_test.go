package state

import (
	"encoding/binary"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/bench"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
)

func derivePseudorandom(key int, variant uint32) (data [32]byte) {
	random := rand.NewPCG(uint64(key), uint64(variant))
	for offset := 0; offset < len(data) && variant > 0; offset += 8 {
		binary.LittleEndian.PutUint64(data[offset:], random.Uint64())
	}
	return data
}

func deriveIdentity(key int) id.Identity {
	data := derivePseudorandom(key, 1<<31)
	return id.Identity(data[:])
}

func deriveSwap(key int, variant uint32) pointer.Swap {
	return pointer.Swap{Identity: deriveIdentity(key), Expected: derivePseudorandom(key, variant-1), New: derivePseudorandom(key, variant)}
}

// BenchmarkHistory applies b.N swaps to a store on disk. The first fifth create the identities, and the others have
// Zipf popularity. It then reads the past, restarts, and prunes. Run it with -benchtime 50000000x or similar.
func BenchmarkHistory(b *testing.B) {
	const entrySize, entriesPerWrite, readCount = 256, 128, 2000
	config := Config{FS: vfs.Default, Directory: b.TempDir(), Logger: slog.New(slog.DiscardHandler)}
	s := createTestStore(b, config)
	defer func() { require.NoError(b, s.Close()) }()
	swapCounts, random := make([]uint32, b.N/5+1), rand.New(rand.NewPCG(1, 1))
	var transactions []*pointer.Transaction
	for i := range b.N {
		key := i
		if key >= len(swapCounts) {
			key = bench.DrawZipf(random, len(swapCounts))
		}
		swapCounts[key]++
		swap := deriveSwap(key, swapCounts[key])
		if transactions = append(transactions, &pointer.Transaction{Swaps: []pointer.Swap{swap}}); len(transactions) == entrySize || i == b.N-1 {
			require.Empty(b, s.applyBatch(s.newBatch(transactions...)).Refusals)
			transactions = transactions[:0]
		}
		if i%(entrySize*entriesPerWrite) == 0 {
			require.NoError(b, s.WritePending())
		}
	}
	b.StopTimer()
	metrics := s.database.Metrics()
	total := metrics.Total()
	b.ReportMetric(float64(metrics.Levels[0].TableBytesFlushed+total.TableBytesCompacted)/float64(b.N), "written-B/op")
	b.ReportMetric(float64(s.GetDiskSize())/float64(b.N), "stored-B/op")

	reportDuration := func(unit string, divisor time.Duration, action func()) {
		startTime := time.Now()
		action()
		b.ReportMetric(float64(time.Since(startTime))/float64(divisor), unit)
	}
	reportDuration("µs/past-read", readCount*time.Microsecond, func() {
		for i := range readCount {
			_, err := s.ReadAt(id.CommitIndex(random.IntN(b.N)), []id.Identity{deriveIdentity(i)})
			require.NoError(b, err)
		}
	})
	reportDuration("s/restart", time.Second, s.reopen)
	s.expireHistory()
	reportDuration("s/prune", time.Second, func() {
		_, err := s.Prune(b.Context())
		require.NoError(b, err)
	})
}

// BenchmarkApply reports the time of one entry of 300 transactions, for which every later commit waits.
func BenchmarkApply(b *testing.B) {
	for _, hasFeed := range []bool{false, true} {
		b.Run(fmt.Sprint("feed=", hasFeed), func(b *testing.B) {
			s := newTestStore(b)
			if hasFeed {
				s.startFeed()
			}
			const keyCount, entrySize = 210_000, 300
			transactions := make([]*pointer.Transaction, entrySize)
			var durations []time.Duration
			for count := 0; b.Loop(); {
				for index := range transactions {
					transactions[index] = &pointer.Transaction{Swaps: []pointer.Swap{deriveSwap(count%keyCount, uint32(1+count/keyCount))}}
					count++
				}
				batch, startTime := s.newBatch(transactions...), time.Now()
				require.Empty(b, s.applyBatch(batch).Refusals)
				if durations = append(durations, time.Since(startTime)); len(durations)%140 == 0 {
					require.NoError(b, s.WritePending())
				}
			}
			slices.Sort(durations)
			for name, quantile := range map[string]float64{"p50-µs": 0.5, "p99-µs": 0.99, "p99.8-µs": 0.998} {
				b.ReportMetric(float64(durations[int(quantile*float64(len(durations)))].Microseconds()), name)
			}
		})
	}
}
