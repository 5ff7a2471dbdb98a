package fetch

import (
	"context"
	"slices"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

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

func (s *server) handleFetch(ctx context.Context, _ *rpc.Caller, request *replicationpb.FetchRequest) (*replicationpb.FetchResponse, error) {
	hashes, err := replicationpb.DecodeHashes(request.Hashes)
	if err != nil {
		return nil, err
	}
	results := make([]replicationpb.FetchResult, len(hashes))
	mode, reader := replicationpb.FetchMode(request.Mode), s.Peers.DecodeOptionalPeer(request.Reader)
	var awaited []*fetch
	switch mode {
	case replicationpb.ModeDeclineHot:
		s.declineHotBlocks(hashes, reader, results)
	case replicationpb.ModeRelay:
		awaited = s.fetchForRelay(ctx, hashes)
	case replicationpb.ModeUpstream:
		awaited = s.waitForOwnFetches(ctx, hashes, reader)
	}
	for index, f := range awaited {
		results[index].IsDeferred = f != nil && !f.isFinished.Load()
	}

	if s.servingSlots.Acquire(ctx, 1) != nil {
		return nil, errkind.NewContextError(ctx, "wait to serve blocks")
	}
	defer s.servingSlots.Release(1)
	response := &replicationpb.FetchResponse{Results: make([]*replicationpb.FetchResult, len(hashes))}
	size, now := 0, s.Peers.GetUptime()
	for index, hash := range hashes {
		result := &results[index]
		switch response.Results[index] = result; {
		case result.IsHot || result.IsDeferred:
		case size >= replicationpb.MaxBatchBytes:
			result.IsDeferred = true
		case mode == replicationpb.ModeUpstream:
			if data, isCached := s.Cache.GetFromMemory(hash); isCached && s.upstreamQuota.admitRequest(hash, len(data), mode, now) {
				result.Data, result.IsFound = data, true
			}
		default:
			if result.Data, result.IsFound = s.readForPeer(hash); !result.IsFound {
				result.IsBucketComplete, result.IsBucketRecreated = s.GetCompleteness(s.Layout.GetBucket(hash))
			}
			if mode == replicationpb.ModeRelay {
				s.upstreamQuota.admitRequest(hash, len(result.Data), mode, now)
			}
		}
		size += len(result.Data)
	}
	if !goroutine.WaitForTokens(ctx, s.serveLimiter, size) {
		return nil, errkind.NewContextError(ctx, "wait for the serving rate limit")
	}
	if mode != replicationpb.ModeRepair {
		s.metrics.servedBytes.Add(float64(size))
	}
	return response, nil
}

func (s *server) declineHotBlocks(hashes []id.Hash, reader *peers.Peer, results []replicationpb.FetchResult) {
	now := s.Peers.GetUptime()
	for index, hash := range hashes {
		entry, _ := s.Store.Stat(hash)
		cached, _ := s.Cache.GetFromMemory(hash) // stale locations also send readers to a former holder
		size := max(int(entry.Size), len(cached))
		if size == 0 {
			continue
		}
		isHot, earlierReader := s.popularity.recordRequest(hash, size, reader, now)
		if results[index].IsHot = isHot; isHot {
			s.metrics.declinedHotBlocks.Inc()
		}
		if earlierReader != nil {
			results[index].Relay = earlierReader.Encoded
		}
	}
}

func (s *server) readForPeer(hash id.Hash) ([]byte, bool) {
	if data, isCached := s.Cache.GetFromMemory(hash); isCached {
		return data, true
	}
	if data, err := s.Store.Get(hash); err == nil {
		return data, true
	}
	return s.Cache.Get(hash)
}

// handleSearch replies with those of the hashes whose blocks are in the store or the cache.
func (s *server) handleSearch(_ context.Context, payload []byte) []byte {
	hashes, _ := replicationpb.DecodeHashes(payload) // a malformed request names no block
	return replicationpb.EncodeHashes(sliceutil.Filter(hashes, func(hash id.Hash) bool { return s.Store.Contains(hash) || s.Cache.Contains(hash) }))
}

// fetchForRelay starts to fetch those of hashes that are not in memory, and waits until at least one block is ready.
// It returns the fetch of each hash, or nil where none was started.
func (s *server) fetchForRelay(ctx context.Context, hashes []id.Hash) []*fetch {
	fetches, owned := s.client.joinBackgroundFetches(hashes)
	for _, f := range owned {
		s.client.divertFetch(f, nil)
	}
	s.client.startBackgroundFetches(owned)
	waitForAnyFetch(ctx, fetches)
	return fetches
}

// waitForOwnFetches is fetchForRelay without starting any fetch. Until a fetch has asked a holder, only readers with a
// higher node ID wait for it, so that upstreams never wait for each other in a cycle.
func (s *server) waitForOwnFetches(ctx context.Context, hashes []id.Hash, reader *peers.Peer) []*fetch {
	fetches := sliceutil.Map(hashes, func(hash id.Hash) *fetch {
		if f := s.client.fetches.findFetch(hash); f != nil && (f.hasAskedHolder.Load() || reader != nil && peers.Compare(s.Peers.Self, reader) < 0) {
			return f
		}
		return nil
	})
	waitForAnyFetch(ctx, fetches)
	return fetches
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
