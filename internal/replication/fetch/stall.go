package fetch

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/pumalo/pumalo/internal/blockslice"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/id"
)

const (
	// A group of fetches is stalled once none of them has finished for stallDelay. The archive is then asked.
	stallDelay        = time.Second
	stallPollInterval = 250 * time.Millisecond

	// readTimeout is how long a stalled read is retried. The kernel repeats a failed read at once, so a block that has
	// failed within failureLifetime gets only repeatedReadTimeout.
	readTimeout         = 8 * time.Second
	repeatedReadTimeout = time.Second
	failureLifetime     = 2 * time.Second

	// A request that is older than liveRequestAge has outlasted the transport's timeouts, so its peer is slow but alive.
	liveRequestAge = 6 * time.Second
)

// fetchGroup is fetches that start together, and share a timeout.
type fetchGroup struct {
	client    *Client
	fetches   []*fetch
	startTime time.Duration
	cancel    context.CancelFunc

	reconstructLock    *semaphore.Weighted
	reconstructEndTime time.Time
}

// reconstructBlocks finishes the fetches whose blocks the archive has, unless it was asked just now. The caller holds
// reconstructLock, which it releases.
func (g *fetchGroup) reconstructBlocks(ctx context.Context) {
	defer g.reconstructLock.Release(1)
	fetches := selectUnfinished(g.fetches)
	if len(fetches) == 0 || time.Since(g.reconstructEndTime) < stallDelay {
		return
	}
	for index, data := range g.client.Reconstruct(ctx, listHashes(fetches)) {
		if data != nil {
			g.client.finishFromPeers(fetches[index], blockslice.NewWhole(data))
		}
	}
	g.reconstructEndTime = time.Now()
}

// monitorStall runs beside the requests of a group that is late. It asks the archive, fails the reads that time out,
// and cancels the requests once every fetch has a result.
func (g *fetchGroup) monitorStall(ctx context.Context) {
	c := g.client
	progressTime, previousCount, isSearching := g.startTime, len(g.fetches), false
	for {
		now, fetches := c.Peers.GetUptime(), selectUnfinished(g.fetches)
		if len(fetches) == 0 {
			g.cancel()
			return
		}
		if len(fetches) < previousCount {
			progressTime = now
		}
		stalledFor := now - progressTime
		if stalledFor >= stallDelay && g.reconstructLock.TryAcquire(1) {
			go func(shouldSearch bool) {
				if g.reconstructBlocks(ctx); shouldSearch {
					c.searchPastSilentPeers(ctx, fetches)
				}
			}(!isSearching)
			isSearching = true
		}
		previousCount = len(fetches)
		for _, f := range fetches {
			isRepeated := c.recentFailures.contains(f.Hash, g.startTime)
			if !f.isScan && !f.hasLiveRequest(now) && (stalledFor >= readTimeout || isRepeated && stalledFor >= repeatedReadTimeout) {
				c.failAtTimeout(f)
				previousCount--
			}
		}
		if previousCount > 0 && !goroutine.Sleep(ctx, stallPollInterval) {
			return
		}
	}
}

// failureSet has the blocks whose reads have recently timed out. Times are uptimes.
type failureSet struct {
	mu         sync.Mutex
	endTimes   map[id.Hash]time.Duration
	latestTime time.Duration
}

func (s *failureSet) addFailure(hash id.Hash, now time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.endTimes == nil || now > s.latestTime+readTimeout || len(s.endTimes) >= maxPrefetchCount {
		s.endTimes = map[id.Hash]time.Duration{}
	}
	s.endTimes[hash], s.latestTime = now+failureLifetime, now
}

func (s *failureSet) contains(hash id.Hash, at time.Duration) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return at < s.endTimes[hash]
}
