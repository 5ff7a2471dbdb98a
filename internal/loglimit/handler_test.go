package loglimit

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// countingHandler counts, by message, the records that it gets and the calls that they stand for.
type countingHandler struct {
	slog.Handler
	mu                       sync.Mutex
	recordCounts, callCounts map[string]int
}

func (h *countingHandler) Enabled(context.Context, slog.Level) bool { return true }

func (h *countingHandler) WithAttrs([]slog.Attr) slog.Handler { return h }

func (h *countingHandler) Handle(_ context.Context, record slog.Record) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.recordCounts[record.Message]++
	h.callCounts[record.Message]++
	record.Attrs(func(suppressedCount slog.Attr) bool {
		h.callCounts[record.Message] += int(suppressedCount.Value.Int64())
		return true
	})
	return nil
}

func TestRepeatedFailureIsLimitedAndCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		counts := &countingHandler{recordCounts: map[string]int{}, callCounts: map[string]int{}}
		logger := slog.New(NewHandler(counts))
		const callCount = 60_000
		for index := range callCount {
			logger.With("index", index).Warn("frequent")
			logger.Info("progress")
			if index%10_000 == 0 {
				logger.Error("rare")
			}
			time.Sleep(time.Millisecond)
		}
		time.Sleep(interval)
		synctest.Wait()
		require.Equal(t, map[string]int{"frequent": callCount, "progress": callCount, "rare": 6}, counts.callCounts)
		require.InDelta(t, burstSize+int(time.Minute/interval), counts.recordCounts["frequent"], 1)
		require.Equal(t, 6, counts.recordCounts["rare"])
		require.Equal(t, callCount, counts.recordCounts["progress"])
	})
}
