package fetch

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/pumalo/pumalo/internal/blockslice"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/replication/peers"
	"github.com/pumalo/pumalo/internal/replication/replicationpb"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/sliceutil"
)

// maxServingCount limits the requests of other peers that read this peer's disk or hold a response at once.
const maxServingCount = 32

// server answers requests for blocks. As a relay it reads them through client.
type server struct {
	*Config
	client  *Client
	metrics *metrics

	popularity    popularityTable
	upstreamQuota upstreamQuota
	servingSlots  *semaphore.Weighted
	serveLimiter  *rate.Limiter
}

func startServer(client *Client) *server {
	s := &server{
		Config: &client.Config, client: client, metrics: client.metrics, servingSlots: semaphore.NewWeighted(maxServingCount),
		serveLimiter: rate.NewLimiter(rate.Limit(client.ServeBytesPerSecond), replicationpb.MaxBatchBytes),
	}
	rpc.Handle(s.Transport, replicationpb.FetchMethod, s.handleFetch)
	s.Overlay.HandleMulticast(replicationpb.SearchTopic, s.handleSearch)
	return s
}

func (s *server) handleFetch(ctx context.Context, _ *rpc.Caller, message *replicationpb.FetchRequest) (*replicationpb.FetchResponse, error) {
	requests, err := message.DecodeRequests()
	if err != nil {
		return nil, err
	}
	results := make([]replicationpb.FetchResult, len(requests))
	mode, reader := replicationpb.FetchMode(message.Mode), s.Peers.DecodeOptionalPeer(message.Reader)
	var awaited []*fetch
	switch mode {
	case replicationpb.ModeDeclineHot:
		s.declineHotBlocks(requests, reader, results)
	case replicationpb.ModeRelay:
		awaited = s.fetchForRelay(ctx, requests)
	case replicationpb.ModeUpstream:
		awaited = s.waitForOwnFetches(ctx, requests, reader)
	}
	for index, f := range awaited {
		results[index].IsDeferred = f != nil && !f.isFinished.Load()
	}

	if s.servingSlots.Acquire(ctx, 1) != nil {
		return nil, errkind.NewContextError(ctx, "wait to serve blocks")
	}
	defer s.servingSlots.Release(1)
	response := &replicationpb.FetchResponse{Results: make([]*replicationpb.FetchResult, len(requests)), PurgeToken: s.Fence.GetToken().Encode()}
	size, now := 0, s.Peers.GetUptime()
	for index, request := range requests {
		result := &results[index]
		switch response.Results[index] = result; {
		case result.IsHot || result.IsDeferred:
		case size >= replicationpb.MaxBatchBytes:
			result.IsDeferred = true
		case message.IgnoresCache && !s.Store.Contains(request.Hash):
			result.IsBucketComplete, result.IsBucketRecreated = s.GetCompleteness(s.Layout.GetBucket(request.Hash))
		default:
			s.answerRequest(request, mode, now, result)
		}
		size += len(result.Data) + len(result.Proof)
	}
	if !goroutine.WaitForTokens(ctx, s.serveLimiter, size) {
		return nil, errkind.NewContextError(ctx, "wait for the serving rate limit")
	}
	if mode != replicationpb.ModeRepair {
		s.metrics.servedBytes.Add(float64(size))
	}
	return response, nil
}

func (s *server) answerRequest(request blockslice.Request, mode replicationpb.FetchMode, now time.Duration, result *replicationpb.FetchResult) {
	answer, isFound := s.readForPeer(request, mode)
	if isFound && mode.IsForReader() {
		isFound = s.upstreamQuota.admitRequest(request, len(answer.Data), mode, now)
	}
	if isFound {
		result.IsFound, result.Data, result.Proof = true, answer.Data, answer.Proof
	} else if mode != replicationpb.ModeUpstream {
		result.IsBucketComplete, result.IsBucketRecreated = s.GetCompleteness(s.Layout.GetBucket(request.Hash))
	}
}

func (s *server) declineHotBlocks(requests []blockslice.Request, reader *peers.Peer, results []replicationpb.FetchResult) {
	now := s.Peers.GetUptime()
	for index, request := range requests {
		entry, _ := s.Store.Stat(request.Hash)
		cached, _ := s.Cache.GetFromMemory(request.Hash) // stale locations also send readers to a former holder
		size := max(int(entry.Size), cached.BlockSize)
		if size == 0 {
			continue
		}
		isHot, earlierReader := s.popularity.recordRequest(request, size, reader, now)
		if results[index].IsHot = isHot; isHot {
			s.metrics.declinedHotBlocks.Inc()
		}
		if earlierReader != nil {
			results[index].Relay = earlierReader.Encoded
		}
	}
}

func (s *server) readForPeer(request blockslice.Request, mode replicationpb.FetchMode) (blockslice.Slice, bool) {
	cached, isCached := s.Cache.GetFromMemory(request.Hash)
	if isCached = isCached && cached.Answers(request); !isCached && mode != replicationpb.ModeUpstream {
		if answer, isStored := s.client.cutter.readFromStore(request); isStored {
			return answer, true
		}
		cached, isCached = s.Cache.Get(request)
	}
	if !isCached {
		return blockslice.Slice{}, false
	}
	return s.client.cutter.cutFromMemory(cached, request), true
}

// handleSearch replies with those of the hashes whose whole blocks are in the store or the cache.
func (s *server) handleSearch(_ context.Context, payload []byte) []byte {
	hashes, _ := replicationpb.DecodeHashes(payload) // a malformed request names no block
	found := sliceutil.Filter(hashes, func(hash id.Hash) bool {
		return s.Store.Contains(hash) && !s.Store.IsLost(hash) || s.Cache.Contains(blockslice.NewWholeRequest(hash))
	})
	return replicationpb.EncodeHashes(append(found, searchTerminator))
}

// fetchForRelay starts to fetch what is not in memory, and waits until at least one answer is ready. It returns the last
// fetch of each request, or nil where it has none.
func (s *server) fetchForRelay(ctx context.Context, requests []blockslice.Request) []*fetch {
	var unclaimed []*fetch
	awaited := sliceutil.Map(requests, func(request blockslice.Request) (last *fetch) {
		for _, last = range s.client.joinBackgroundFetches(request) {
			if !last.isClaimed.Load() {
				s.client.divertFetch(last, nil)
				unclaimed = append(unclaimed, last)
			}
		}
		return last
	})
	if len(unclaimed) > 0 {
		go s.client.runBackgroundFetches(unclaimed)
	}
	waitForAnyFetch(ctx, awaited)
	return awaited
}

// waitForOwnFetches is fetchForRelay without starting any fetch. Until a fetch has asked a holder, only readers with a
// higher node ID wait for it, so that upstreams never wait for each other in a cycle.
func (s *server) waitForOwnFetches(ctx context.Context, requests []blockslice.Request, reader *peers.Peer) []*fetch {
	awaited := sliceutil.Map(requests, func(request blockslice.Request) *fetch {
		_, remainder, isAnswered := s.client.findInMemory(request)
		fetches := s.client.fetches.findFetches(remainder)
		if isAnswered || len(fetches) == 0 {
			return nil
		}
		if last := fetches[len(fetches)-1]; last.hasAskedHolder.Load() || reader != nil && peers.Compare(s.Peers.Self, reader) < 0 {
			return last
		}
		return nil
	})
	waitForAnyFetch(ctx, awaited)
	return awaited
}

// waitForAnyFetch returns once all fetches are finished, or soon after one is. A nil element counts as finished.
func waitForAnyFetch(ctx context.Context, fetches []*fetch) {
	isReady := func(f *fetch) bool { return f == nil || f.isFinished.Load() }
	for {
		batchCtx, cancel := context.WithTimeout(ctx, relayBatchDelay)
		for _, f := range fetches {
			if f != nil {
				select {
				case <-f.done:
				case <-batchCtx.Done():
				}
			}
		}
		cancel()
		if ctx.Err() != nil || len(fetches) == 0 || slices.ContainsFunc(fetches, isReady) {
			return
		}
	}
}
