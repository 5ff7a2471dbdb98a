package replication

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/pumalo/pumalo/internal/goroutine"
)

const (
	maxHashesPerFetch = 128

	// consolidationThreshold is the size from which a batch goes to as few holders as possible. Smaller batches are
	// mostly read-ahead of large blocks, which gains from using many.
	consolidationThreshold = 64
)

// fetchProgress is what a fetch has tried in its current round.
type fetchProgress struct {
	hasAskedHolder atomic.Bool // in any round

	mu               sync.Mutex
	locations        []location // the peers that may have the block
	isLocatedAtRoots bool
	tried            []*peer
	isHot            bool
	upstream, relay  *peer // if not nil, the next peer to ask
	failureCount     int   // holders that gave no answer
	isDeniedByMember bool  // a complete member lacks the block

	isDeniedByContinuousMember bool
}

// startRound forgets earlier attempts.
func (p *fetchProgress) startRound(locations []location, isLocatedAtRoots bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.locations, p.isLocatedAtRoots, p.tried, p.failureCount = locations, isLocatedAtRoots, nil, 0
	p.isDeniedByMember, p.isDeniedByContinuousMember = false, false
}

func (p *fetchProgress) allowRetry(source *peer) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.tried = slices.DeleteFunc(p.tried, func(tried *peer) bool { return tried == source })
}

type fetchTarget struct {
	source *peer // nil for blocks that have no untried location
	mode   fetchMode
}

// fetchBatch is the blocks of one request.
type fetchBatch struct {
	fetchTarget
	fetches []*fetch
}

// fetchFromHolders asks the hinted holders, and then those that the roots know. It leaves the fetches that it cannot
// satisfy unfinished.
func (s *Service) fetchFromHolders(ctx context.Context, fetches []*fetch) {
	unhinted := filterSlice(fetches, func(f *fetch) bool { return s.hints.getLocations(s.layout.getBucket(f.hash)) == nil })
	if len(unhinted) > 0 {
		// After a failure the blocks have no location, so the roots are asked next.
		_, _ = s.locateBuckets(ctx, s.listDistinctBuckets(listHashes(unhinted)), s.config.Overlay.Locate)
		defer s.hints.recordMisses(len(unhinted))
	}
	for _, f := range fetches {
		f.startRound(s.hints.getLocations(s.layout.getBucket(f.hash)), false)
	}
	s.upstreams.assignFetches(fetches, s.getUptime())
	s.fetchFromUntried(ctx, fetches, 0)
}

// fetchFromUntried tries the remaining locations of fetches. hedgeCount earlier requests for them are in flight.
func (s *Service) fetchFromUntried(ctx context.Context, fetches []*fetch, hedgeCount int) {
	if len(fetches) == 0 || ctx.Err() != nil {
		return
	}
	goroutine.RunInParallel(s.planBatches(fetches), func(batch *fetchBatch) {
		if batch.source == nil {
			s.fetchFromUntried(ctx, s.relocateFetches(ctx, batch.fetches), hedgeCount)
		} else {
			s.fetchWithHedge(ctx, batch, hedgeCount)
		}
	})
}

// planBatches chooses the next source of each fetch.
func (s *Service) planBatches(fetches []*fetch) []*fetchBatch {
	var batches []*fetchBatch
	openBatches := map[fetchTarget]*fetchBatch{}
	now := s.getUptime()
	for _, f := range fetches {
		mode := modeDeclineHot
		if f.isScan || s.config.HotBlockPolicy == NeverRelay {
			mode = modeInsist
		}
		target := f.takeNextTarget(mode, func(holder location) (rank int) {
			if holder.readBackoff.isActive(now) {
				rank += 8
			}
			if holder.peer == s.self {
				rank += 4 // the block was not here a moment ago
			}
			if !holder.state.isComplete() {
				rank += 2
			}
			if len(fetches) >= consolidationThreshold && openBatches[fetchTarget{holder.peer, mode}] == nil {
				rank++
			}
			return rank
		})
		batch := openBatches[target]
		if batch == nil || len(batch.fetches) == maxHashesPerFetch {
			batch = &fetchBatch{fetchTarget: target}
			openBatches[target], batches = batch, append(batches, batch)
		}
		batch.fetches = append(batch.fetches, f)
	}
	return batches
}

// takeNextTarget returns the upstream or relay, else a random one of the untried locations with the lowest rank, if any.
func (p *fetchProgress) takeNextTarget(mode fetchMode, getRank func(location) int) fetchTarget {
	p.mu.Lock()
	defer p.mu.Unlock()
	if source := p.upstream; source != nil {
		p.upstream = nil
		return fetchTarget{source, modeUpstream}
	}
	p.hasAskedHolder.Store(true)
	if relay := p.relay; relay != nil {
		p.relay = nil
		return fetchTarget{relay, modeRelay}
	}
	if p.isHot {
		mode = modeInsist
	}
	var best *peer
	bestRank, tieCount := 0, 0
	for _, holder := range p.locations {
		if slices.Contains(p.tried, holder.peer) {
			continue
		}
		if rank := getRank(holder); best == nil || rank < bestRank {
			best, bestRank, tieCount = holder.peer, rank, 1
		} else if rank == bestRank {
			if tieCount++; rand.IntN(tieCount) == 0 {
				best = holder.peer
			}
		}
	}
	if best != nil {
		p.tried = append(p.tried, best)
	}
	return fetchTarget{best, mode}
}

// relocateFetches gives the roots' locations to those of fetches that have only used hints, and returns them.
func (s *Service) relocateFetches(ctx context.Context, fetches []*fetch) []*fetch {
	fetches = filterSlice(fetches, func(f *fetch) bool {
		f.mu.Lock()
		defer f.mu.Unlock()
		return !f.isLocatedAtRoots
	})
	buckets := s.listDistinctBuckets(listHashes(fetches))
	located, err := s.locateBuckets(ctx, buckets, s.config.Overlay.LocateManyAtRoots)
	if err != nil {
		return nil
	}
	for _, f := range fetches {
		index, _ := slices.BinarySearch(buckets, s.layout.getBucket(f.hash))
		f.mu.Lock()
		f.locations, f.isLocatedAtRoots = located[index], true
		f.mu.Unlock()
	}
	return selectUnfinished(fetches)
}
