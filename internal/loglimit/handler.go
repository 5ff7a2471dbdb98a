// Package loglimit limits the rate of warnings and errors, so that a failure that repeats cannot fill a disk.
package loglimit

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	// burstSize records of one logging call pass at once, and then one for each interval.
	burstSize = 20
	interval  = 5 * time.Second
)

// NewHandler returns a handler that limits the warnings and errors of each logging call in the source. Of the records
// over the limit, it passes on the last after a delay, with the number of the others as suppressed_count.
func NewHandler(next slog.Handler) slog.Handler { return handler{next, new(sync.Map)} }

type handler struct {
	slog.Handler
	callSites *sync.Map // program counter to *callSite
}

type callSite struct {
	limiter *rate.Limiter

	mu sync.Mutex
	// pendingCount records are over the limit. The last is pending, which pendingHandler will get.
	pendingCount   int
	pending        slog.Record
	pendingHandler slog.Handler
}

func (h handler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return handler{h.Handler.WithAttrs(attributes), h.callSites}
}

func (h handler) WithGroup(name string) slog.Handler {
	return handler{h.Handler.WithGroup(name), h.callSites}
}

func (h handler) Handle(ctx context.Context, record slog.Record) error {
	if record.Level >= slog.LevelWarn {
		site, isKnown := h.callSites.Load(record.PC)
		if !isKnown {
			site, _ = h.callSites.LoadOrStore(record.PC, &callSite{limiter: rate.NewLimiter(rate.Every(interval), burstSize)})
		}
		if site.(*callSite).deferRecord(record, h.Handler) {
			return nil
		}
	}
	return h.Handler.Handle(ctx, record)
}

// deferRecord reports whether record is over the limit.
func (s *callSite) deferRecord(record slog.Record, next slog.Handler) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.pendingCount == 0 {
		delay := s.limiter.Reserve().Delay()
		if delay == 0 {
			return false
		}
		time.AfterFunc(delay, s.writePending)
	}
	s.pending, s.pendingHandler = record.Clone(), next
	s.pendingCount++
	return true
}

func (s *callSite) writePending() {
	s.mu.Lock()
	record, next, suppressedCount := s.pending, s.pendingHandler, s.pendingCount-1
	s.pending, s.pendingCount = slog.Record{}, 0
	s.mu.Unlock()
	record.AddAttrs(slog.Int("suppressed_count", suppressedCount))
	_ = next.Handle(context.Background(), record) // slog.Logger ignores this error too.
}
