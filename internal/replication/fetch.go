package replication

import (
	"context"
	"math/bits"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/replication/replicationpb"
)

const (
	maxHashesPerFetch = 128

	// Latencies are estimated separately for requests of 1, up to 7, up to 31, and more blocks.
	fetchClassCount = 4

	// A request is repeated at another holder after the estimated upper bound of its latency, within these limits.
	minimumFetchHedgeDelay = 5 * time.Millisecond
	maximumFetchHedgeDelay = time.Second

	fetchTimeout = 20 * time.Second

	// consolidationThreshold is the size from which a batch goes to as few holders as possible. Smaller batches are
	// mostly read-ahead of large blocks, which gains from using many.
	consolidationThreshold = 64
)

// fetchProgress is what a fetch has tried in its current round.
type fetchProgress struct {
	mu               sync.Mutex
	locations        []location // the peers that may have the block
	isLocatedAtRoots bool
	tried            []*peer
	failureCount     int  // holders that gave no answer
	isDeniedByMember bool // a complete member lacks the block
}

// startRound forgets earlier attempts.
func (p *fetchProgress) startRound(locations []location, isLocatedAtRoots bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.locations, p.isLocatedAtRoots, p.tried, p.failureCount, p.isDeniedByMember = locations, isLocatedAtRoots, nil, 0, false
}

// fetchBatch is the blocks of one request.
type fetchBatch struct {
	source  *peer // nil for blocks that have no untried location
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
	s.fetchFromUntried(ctx, fetches, 0)
}

// fetchFromUntried tries the remaining locations of fetches. hedgeCount earlier requests for them are in flight.
func (s *Service) fetchFromUntried(ctx context.Context, fetches []*fetch, hedgeCount int) {
	if len(fetches) == 0 || ctx.Err() != nil {
		return
	}
	runInParallel(s.planBatches(fetches), func(batch *fetchBatch) {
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
	openBatches := map[*peer]*fetchBatch{}
	now := s.getUptime()
	for _, f := range fetches {
		source := f.takeBestLocation(func(holder location) (rank int) {
			if holder.readBackoff.isActive(now) {
				rank += 8
			}
			if holder.peer == s.self {
				rank += 4 // the block was not here a moment ago
			}
			if !holder.state.isComplete() {
				rank += 2
			}
			if len(fetches) >= consolidationThreshold && openBatches[holder.peer] == nil {
				rank++
			}
			return rank
		})
		batch := openBatches[source]
		if batch == nil || len(batch.fetches) == maxHashesPerFetch {
			batch = &fetchBatch{source: source}
			openBatches[source], batches = batch, append(batches, batch)
		}
		batch.fetches = append(batch.fetches, f)
	}
	return batches
}

// takeBestLocation marks as tried and returns a random one of the untried locations with the lowest rank, or nil.
func (p *fetchProgress) takeBestLocation(getRank func(location) int) (best *peer) {
	p.mu.Lock()
	defer p.mu.Unlock()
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
	return best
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

// fetchWithHedge requests batch on the caller's goroutine. It continues with other locations after a miss or a
// failure, and concurrently if the answer is late.
func (s *Service) fetchWithHedge(ctx context.Context, batch *fetchBatch, hedgeCount int) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	estimator := &s.fetchLatencies[min(bits.Len(uint(len(batch.fetches)))/2, fetchClassCount-1)]
	delay := min(max(estimator.getUpperBound(), minimumFetchHedgeDelay)<<min(hedgeCount, 8), maximumFetchHedgeDelay)
	hedgeDone := make(chan struct{})
	hedge := time.AfterFunc(delay, func() {
		defer close(hedgeDone)
		s.metrics.hedgedFetches.Inc()
		s.fetchFromUntried(ctx, selectUnfinished(batch.fetches), hedgeCount+1)
		if len(selectUnfinished(batch.fetches)) == 0 && ctx.Err() == nil {
			batch.source.readBackoff.recordFailure(s.getUptime())
			cancel()
		}
	})
	isHedged := false
	for remaining := batch.fetches; len(remaining) > 0; {
		startTime := s.getUptime()
		answeredCount, err := s.requestBlocks(ctx, batch.source, remaining)
		if isHedged = isHedged || !hedge.Stop(); err == nil || isHedged {
			estimator.addSample(min(s.getUptime()-startTime, delay))
		}
		if err != nil {
			s.recordFetchFailure(ctx, remaining)
			break
		}
		if remaining = selectUnfinished(remaining[answeredCount:]); !isHedged {
			if batch.source.readBackoff.recordSuccess(); len(remaining) > 0 {
				hedge.Reset(delay)
			}
		}
	}
	if unfinished := selectUnfinished(batch.fetches); !isHedged {
		s.fetchFromUntried(ctx, unfinished, hedgeCount)
	} else if len(unfinished) > 0 {
		<-hedgeDone
	}
}

func (s *Service) recordFetchFailure(ctx context.Context, fetches []*fetch) {
	for _, f := range fetches {
		f.mu.Lock()
		f.failureCount++
		f.mu.Unlock()
		if ctx.Err() == nil {
			s.hints.markStale(s.layout.getBucket(f.hash))
		}
	}
}

// requestBlocks makes one request, and finishes the fetches whose blocks arrive intact. The source answers only the
// first answeredCount of them if the response would be too large.
func (s *Service) requestBlocks(ctx context.Context, source *peer, fetches []*fetch) (answeredCount int, err error) {
	results, err := s.callFetch(ctx, source, &replicationpb.FetchRequest{Hashes: encodeHashes(listHashes(fetches))})
	for index, result := range results {
		f := fetches[index]
		switch {
		case !result.IsFound:
			f.mu.Lock()
			f.isDeniedByMember = f.isDeniedByMember || result.IsBucketComplete
			f.mu.Unlock()
			if !result.IsBucketComplete {
				s.hints.markStale(s.layout.getBucket(f.hash))
			}
		case !s.verifyBlock(source, f.hash, result.Data):
			s.recordFetchFailure(ctx, fetches[index:index+1])
		default:
			if f.purpose == forReader {
				s.metrics.peerReadBytes.Add(float64(len(result.Data)))
				s.config.Cache.Put(f.hash, result.Data)
			}
			s.fetches.finishFetch(f, result.Data, nil)
		}
	}
	return len(results), err
}

// verifyBlock reports whether data, which source has sent, matches hash.
func (s *Service) verifyBlock(source *peer, hash id.Hash, data []byte) bool {
	isIntact := id.HashBlock(data) == hash
	if !isIntact {
		s.metrics.corruptFetches.Inc()
		s.config.Logger.Warn("a peer sent a block that does not match its hash", "peer", source.Name, "block", hash)
	}
	return isIntact
}

// callFetch returns the results for a prefix of the request's hashes, of at least one.
func (s *Service) callFetch(ctx context.Context, source *peer, request *replicationpb.FetchRequest) (_ []*replicationpb.FetchResult, err error) {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	response := &replicationpb.FetchResponse{}
	if source == s.self {
		response, err = s.handleFetch(ctx, nil, request)
	} else {
		err = s.callPeer(ctx, source, fetchMethod, request, response)
	}
	if err != nil {
		return nil, err
	}
	if count, hashCount := len(response.Results), len(request.Hashes)/hashSize; count == 0 || count > hashCount {
		return nil, errkind.Invalid.Errorf("peer %s returned %d results for %d hashes", source.Name, count, hashCount)
	}
	return response.Results, nil
}
