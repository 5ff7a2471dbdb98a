package replication

import (
	"context"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/replication/replicationpb"
	"github.com/pumalo/pumalo/internal/rpc"
)

// maxServingCount limits the requests of other peers that read this peer's disk or hold a response at once.
const maxServingCount = 32

func (s *Service) handleFetch(ctx context.Context, _ *rpc.Caller, request *replicationpb.FetchRequest) (*replicationpb.FetchResponse, error) {
	hashes, err := decodeHashes(request.Hashes)
	if err != nil {
		return nil, err
	}
	results := make([]replicationpb.FetchResult, len(hashes))
	mode, reader := fetchMode(request.Mode), s.decodeOptionalPeer(request.Reader)
	var awaited []*fetch
	switch mode {
	case modeDeclineHot:
		s.declineHotBlocks(hashes, reader, results)
	case modeRelay:
		awaited = s.fetchForRelay(ctx, hashes)
	case modeUpstream:
		awaited = s.waitForOwnFetches(ctx, hashes, reader)
	}
	for index, f := range awaited {
		results[index].IsDeferred = f != nil && !f.isFinished.Load()
	}

	if s.servingSlots.Acquire(ctx, 1) != nil {
		return nil, newContextError(ctx, "wait to serve blocks")
	}
	defer s.servingSlots.Release(1)
	response := &replicationpb.FetchResponse{Results: make([]*replicationpb.FetchResult, len(hashes))}
	size, now := 0, s.getUptime()
	for index, hash := range hashes {
		result := &results[index]
		switch response.Results[index] = result; {
		case result.IsHot || result.IsDeferred:
		case size >= maxBatchBytes:
			result.IsDeferred = true
		case mode == modeUpstream:
			if data, isCached := s.config.Cache.GetFromMemory(hash); isCached && s.upstreamQuota.admitRequest(hash, len(data), mode, now) {
				result.Data, result.IsFound = data, true
			}
		default:
			if result.Data, result.IsFound = s.readForPeer(hash); !result.IsFound {
				result.IsBucketComplete, result.IsBucketRecreated = s.holdings.getCompleteness(s.layout.getBucket(hash))
			}
			if mode == modeRelay {
				s.upstreamQuota.admitRequest(hash, len(result.Data), mode, now)
			}
		}
		size += len(result.Data)
	}
	if !waitForTokens(ctx, s.serveLimiter, size) {
		return nil, newContextError(ctx, "wait for the serving rate limit")
	}
	if mode != modeRepair {
		s.metrics.servedBytes.Add(float64(size))
	}
	return response, nil
}

func (s *Service) declineHotBlocks(hashes []id.Hash, reader *peer, results []replicationpb.FetchResult) {
	now := s.getUptime()
	for index, hash := range hashes {
		entry, _ := s.config.Store.Stat(hash)
		cached, _ := s.config.Cache.GetFromMemory(hash) // stale hints also send readers to a former holder
		size := max(int(entry.Size), len(cached))
		if size == 0 {
			continue
		}
		isHot, earlierReader := s.popularity.recordRequest(hash, size, reader, now)
		if results[index].IsHot = isHot; isHot {
			s.metrics.declinedHotBlocks.Inc()
		}
		if earlierReader != nil {
			results[index].Relay = earlierReader.encoded
		}
	}
}

func (s *Service) readForPeer(hash id.Hash) ([]byte, bool) {
	if data, isCached := s.config.Cache.GetFromMemory(hash); isCached {
		return data, true
	}
	if data, err := s.config.Store.Get(hash); err == nil {
		return data, true
	}
	return s.config.Cache.Get(hash)
}
