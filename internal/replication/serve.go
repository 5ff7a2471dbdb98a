package replication

import (
	"context"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/replication/replicationpb"
	"github.com/pumalo/pumalo/internal/rpc"
)

func (s *Service) handleFetch(_ context.Context, _ *rpc.Caller, request *replicationpb.FetchRequest) (*replicationpb.FetchResponse, error) {
	hashes, err := decodeHashes(request.Hashes)
	if err != nil {
		return nil, err
	}
	results := make([]replicationpb.FetchResult, len(hashes))
	response := &replicationpb.FetchResponse{Results: make([]*replicationpb.FetchResult, 0, len(hashes))}
	size := 0
	for index := 0; index < len(hashes) && size < maxBatchBytes; index++ {
		result := &results[index]
		if result.Data, result.IsFound = s.readForPeer(hashes[index]); !result.IsFound {
			result.IsBucketComplete = s.holdings.getState(s.layout.getBucket(hashes[index])).isComplete()
		}
		size += len(result.Data)
		response.Results = append(response.Results, result)
	}
	if fetchPurpose(request.Purpose) == forReader {
		s.metrics.servedBytes.Add(float64(size))
	}
	return response, nil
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
