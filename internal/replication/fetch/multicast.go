package fetch

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/replication/bucket"
	"github.com/pumalo/pumalo/internal/replication/locator"
	"github.com/pumalo/pumalo/internal/replication/replicationpb"
)

// A multicast costs every peer a call. So the searches and surveys of one peer may cause searchCallsPerSecond calls in the
// cluster, after a burst of searchCallBurst, within the other limits.
const (
	searchCallsPerSecond, searchCallBurst = 320, 2000
	maxSearchesPerSecond                  = 10
	minSearchBurst, maxSearchBurst        = 2, 10
)

// searchTerminator ends each reply to a search, because the overlay drops an empty reply. A peer of an earlier release
// omits it, and so counts as absent unless it has one of the blocks.
var searchTerminator id.Hash

// search is one multicast, which the fetches that wait for the rate limit share.
type search struct {
	hashes      []id.Hash
	waiterCount atomic.Int32
	done        chan struct{}

	// The results are immutable, and valid once done is closed.
	locations      map[id.Hash][]locator.Location
	hasAnswered    map[string]bool          // by peer name
	getAbsentPeers func() ([]string, error) // reads the registry at its first call
}

// searchQueue has the searches that have not been sent, and so can take further hashes.
type searchQueue struct {
	mu        sync.Mutex
	byTimeout map[time.Duration]*search
}

// searchBlocks returns the replies that a multicast for the blocks gets within timeout, or nil once ctx has ended. The
// multicast starts after the call.
func (c *Client) searchBlocks(ctx context.Context, fetches []*fetch, timeout time.Duration) *search {
	if ctx.Err() != nil {
		return nil
	}
	q := &c.searches
	q.mu.Lock()
	s := q.byTimeout[timeout]
	if s == nil || len(s.hashes)+len(fetches) > replicationpb.MaxHashesPerRequest {
		s = &search{done: make(chan struct{}), locations: map[id.Hash][]locator.Location{}, hasAnswered: map[string]bool{}}
		q.byTimeout[timeout] = s
		go c.runSearch(s, timeout)
	}
	s.hashes = append(s.hashes, listHashes(fetches)...)
	s.waiterCount.Add(1)
	defer s.waiterCount.Add(-1)
	q.mu.Unlock()
	for _, f := range fetches {
		f.hasQueuedSearch.Store(true)
	}
	select {
	case <-s.done:
		for _, f := range fetches {
			f.hasEndedSearch.Store(true)
		}
		return s
	case <-ctx.Done():
		return nil
	}
}

// updateSearchLimiter adjusts the budget of multicasts to the size of the cluster, and returns it.
func (c *Client) updateSearchLimiter() *rate.Limiter {
	peerCount := c.Overlay.EstimateNodeCount()
	c.searchLimiter.SetLimit(min(searchCallsPerSecond/rate.Limit(peerCount), maxSearchesPerSecond))
	c.searchLimiter.SetBurst(min(max(searchCallBurst/peerCount, minSearchBurst), maxSearchBurst))
	return c.searchLimiter
}

func (c *Client) runSearch(s *search, timeout time.Duration) {
	defer close(s.done)
	s.getAbsentPeers = sync.OnceValues(func() ([]string, error) {
		ctx, cancel := context.WithTimeout(c.Lifetime, registryTimeout)
		defer cancel()
		return c.listAbsentPeers(ctx, s)
	})
	isRunning := goroutine.WaitForTokens(c.Lifetime, c.updateSearchLimiter(), 1)
	c.searches.mu.Lock()
	if c.searches.byTimeout[timeout] == s {
		delete(c.searches.byTimeout, timeout)
	}
	c.searches.mu.Unlock()
	if !isRunning || s.waiterCount.Load() == 0 {
		return
	}
	c.metrics.searches.Inc()
	ctx, cancel := context.WithTimeout(c.Lifetime, timeout)
	defer cancel()
	result, err := c.Overlay.Multicast(ctx, replicationpb.SearchTopic, replicationpb.EncodeHashes(s.hashes))
	if err != nil {
		c.Logger.Debug("cannot search for blocks", "error", err)
	}
	for _, reply := range result.Replies {
		hashes, err := replicationpb.DecodeHashes(reply.Payload)
		s.hasAnswered[reply.Contact.Name] = err == nil
		for _, hash := range slices.DeleteFunc(hashes, func(hash id.Hash) bool { return hash == searchTerminator }) {
			holder := c.Peers.GetPeer(reply.Contact)
			holder.LostExpiryTime.Store(0)
			s.locations[hash] = append(s.locations[hash], locator.Location{Peer: holder, State: bucket.Partial})
		}
	}
}
