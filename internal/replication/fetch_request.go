package replication

import (
	"context"
	"slices"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/replication/replicationpb"
)

// fetchMode tells a peer how to answer a request for blocks. The numbers are sent: never renumber.
type fetchMode uint32

const (
	modeDeclineHot fetchMode = iota // send a block unless it is hot
	modeInsist                      // send a block even if it is hot
	modeRepair                      // like modeInsist, but not counted as serving a reader
	modeRelay                       // fetch a block that is not cached
	modeUpstream                    // send only a block that is in memory or being fetched
)

// isForReader reports whether the request goes to a peer that need not have the block.
func (m fetchMode) isForReader() bool { return m == modeRelay || m == modeUpstream }

// requestBlocks makes one request, and finishes the fetches whose blocks arrive intact. It returns those that must be
// requested again.
func (s *Service) requestBlocks(ctx context.Context, target fetchTarget, fetches []*fetch) (deferred []*fetch, err error) {
	request := &replicationpb.FetchRequest{Hashes: encodeHashes(listHashes(fetches)), Mode: uint32(target.mode)}
	usesUpstreams := s.config.HotBlockPolicy == RelayByUpstreams
	if usesUpstreams || s.config.HotBlockPolicy == RelayByReaders {
		request.Reader = s.self.encoded
	}
	results, err := s.callFetch(ctx, target.source, request)
	if usesUpstreams {
		s.updateUpstreams(target, results)
	}
	for index, f := range fetches {
		switch {
		case err != nil:
			s.recordFetchFailure(ctx, target, f)
		case results[index].IsDeferred:
			deferred = append(deferred, f)
		default:
			s.applyFetchResult(ctx, target, f, results[index])
		}
	}
	return deferred, err
}

func (s *Service) applyFetchResult(ctx context.Context, target fetchTarget, f *fetch, result *replicationpb.FetchResult) {
	switch {
	case !result.IsFound && target.mode == modeUpstream:
		s.metrics.upstreamMisses.Inc()
	case result.IsHot && target.mode == modeDeclineHot:
		s.divertFetch(f, s.decodeOptionalPeer(result.Relay))
		f.allowRetry(target.source)
	case result.IsBucketComplete:
		f.mu.Lock()
		f.isDeniedByMember = true
		f.isDeniedByContinuousMember = f.isDeniedByContinuousMember || !result.IsBucketRecreated
		f.mu.Unlock()
	case !result.IsFound:
		s.hints.markStale(s.layout.getBucket(f.hash))
	case !s.verifyBlock(target.source, f.hash, result.Data):
		s.recordFetchFailure(ctx, target, f)
	default:
		if !f.isScan {
			s.metrics.peerReadBytes.Add(float64(len(result.Data)))
			s.config.Cache.Put(f.hash, result.Data)
		}
		if target.mode == modeUpstream {
			s.metrics.upstreamHits.Inc()
		}
		s.fetches.finishFetch(f, result.Data, nil)
	}
}

func (s *Service) recordFetchFailure(ctx context.Context, target fetchTarget, f *fetch) {
	if target.mode.isForReader() {
		return
	}
	if ctx.Err() == nil {
		s.hints.markStale(s.layout.getBucket(f.hash))
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.failureCount++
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

// callFetch returns a result for each of the request's hashes. At least one is not deferred.
func (s *Service) callFetch(ctx context.Context, source *peer, request *replicationpb.FetchRequest) (_ []*replicationpb.FetchResult, err error) {
	response := &replicationpb.FetchResponse{}
	if source == s.self {
		response, err = s.handleFetch(ctx, nil, request)
	} else {
		err = s.callPeer(ctx, source, fetchMethod, request, response)
	}
	if err != nil {
		return nil, err
	}
	isAnswered := func(result *replicationpb.FetchResult) bool { return !result.IsDeferred }
	if count, hashCount := len(response.Results), len(request.Hashes)/hashSize; count != hashCount || !slices.ContainsFunc(response.Results, isAnswered) {
		return nil, errkind.Invalid.Errorf("peer %s returned %d results for %d hashes, or deferred all", source.Name, count, hashCount)
	}
	return response.Results, nil
}
