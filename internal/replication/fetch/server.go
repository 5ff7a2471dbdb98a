package fetch

import (
	"cmp"
	"context"
	"time"

	"github.com/pumalo/pumalo/internal/blockbuffer"
	"github.com/pumalo/pumalo/internal/blockslice"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/replication/peers"
	"github.com/pumalo/pumalo/internal/replication/replicationpb"
	"github.com/pumalo/pumalo/internal/replication/swarm"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/sliceutil"
)

// maxThrottleDelay limits the wait of a repair request, so that it does not time out however many peers share the throttle.
const maxThrottleDelay = 5 * time.Second

// server answers requests for blocks.
type server struct {
	*Config
	client  *Client
	metrics *metrics

	popularity *swarm.Popularity
	queue      *servingQueue
}

func startServer(client *Client) *server {
	s := &server{
		Config: &client.Config, client: client, metrics: client.metrics, queue: newServingQueue(client.Peers, client.ServeBytesPerSecond),
		popularity: swarm.NewPopularity(client.Peers.Self.Zone, newRandom()),
	}
	rpc.Handle(s.Transport, replicationpb.FetchMethod, s.handleFetch)
	s.Overlay.HandleMulticast(replicationpb.SearchTopic, s.handleSearch)
	return s
}

func (s *server) handleFetch(ctx context.Context, _ *rpc.Caller, message *replicationpb.FetchRequest) (*replicationpb.FetchResponse, error) {
	if rpc.IsInlineAttempt(ctx) {
		return s.answerFromMemory(message, rpc.GetHandlerScope(ctx))
	}
	return s.answerFetch(ctx, message, rpc.GetHandlerScope(ctx))
}

// answerFromMemory is answerFetch for a neighbor's request of whole blocks that are all in memory, as most are in a crowd.
// Otherwise it returns rpc.ErrWouldBlock.
func (s *server) answerFromMemory(message *replicationpb.FetchRequest, scope *blockbuffer.Scope) (*replicationpb.FetchResponse, error) {
	if replicationpb.FetchMode(message.Mode) != replicationpb.ModeNeighbor || len(message.LeafSets) > 0 || message.IgnoresCache || s.Fence.HasReadBarrier() {
		return nil, rpc.ErrWouldBlock
	}
	hashes, err := replicationpb.DecodeHashes(message.Hashes)
	if err != nil {
		return nil, err
	}
	response, size := &replicationpb.FetchResponse{PurgeToken: s.Fence.GetToken().Encode()}, 0
	for _, hash := range hashes {
		cached, isCached := s.Cache.GetFromMemory(hash, scope)
		if !isCached || !cached.IsWhole() || size >= replicationpb.MaxBatchBytes {
			return nil, rpc.ErrWouldBlock
		}
		response.Results, size = append(response.Results, &replicationpb.FetchResult{IsFound: true, Data: cached.Data}), size+len(cached.Data)
	}
	if !s.queue.limiter.AllowN(time.Now(), size) {
		return nil, rpc.ErrWouldBlock
	}
	s.recordServedBytes(size)
	response.SwarmMessage = s.client.swarm.exchangeMessages(s.Peers.DecodeOptionalPeer(message.Reader), message.SwarmMessage)
	return response, nil
}

func (s *server) recordServedBytes(size int) {
	s.Throttle.RecordForeground(size)
	s.metrics.servedBytes.Add(float64(size))
}

// answerFetch returns a response that is valid for the duration of scope.
func (s *server) answerFetch(ctx context.Context, message *replicationpb.FetchRequest, scope *blockbuffer.Scope) (*replicationpb.FetchResponse, error) {
	requests, err := message.DecodeRequests()
	if err != nil {
		return nil, err
	}
	results := make([]replicationpb.FetchResult, len(requests))
	response := &replicationpb.FetchResponse{Results: make([]*replicationpb.FetchResult, len(requests))}
	mode := replicationpb.FetchMode(message.Mode)
	// A reader that uses another mode runs an earlier release, which offers no blocks.
	reader := s.Peers.DecodeOptionalPeer(message.Reader)
	if reader != nil && (mode.MayDecline() || mode == replicationpb.ModeServe) {
		demand := s.recordReader(reader, requests, mode, results)
		response.Readers = sliceutil.Map(demand.Readers, func(named *peers.Peer) *replicationpb.Contact { return named.Encoded })
		response.RecentRequestCount = uint32(demand.RequestCount)
	}
	if message.SwarmMessage != nil {
		_, _ = s.client.swarm.handleMessage(ctx, nil, message.SwarmMessage) // It may be lost.
	}
	if mode == replicationpb.ModeThrottledRepair {
		s.waitForThrottle(ctx, requests)
	}

	if s.Fence.WaitUntilCurrent(ctx); !s.queue.acquireSlot(ctx) {
		return nil, errkind.NewContextError(ctx, "wait to serve blocks")
	}
	defer s.queue.releaseSlot()
	response.PurgeToken = s.Fence.GetToken().Encode()
	size := 0
	for index, request := range requests {
		result := &results[index]
		switch response.Results[index] = result; {
		case result.IsDeclined:
		case size >= replicationpb.MaxBatchBytes:
			result.IsDeferred = true
		case message.IgnoresCache && !s.Store.Contains(request.Hash):
			result.IsBucketComplete, result.IsBucketRecreated = s.GetCompleteness(s.Layout.GetBucket(request.Hash))
		default:
			s.answerRequest(request, result, scope)
		}
		size += len(result.Data) + len(result.Proof)
	}
	if !s.queue.waitForRate(ctx, size, mode == replicationpb.ModeAwaited) {
		return nil, errkind.NewContextError(ctx, "wait for the serving rate limit")
	}
	if mode != replicationpb.ModeRepair && mode != replicationpb.ModeThrottledRepair {
		s.recordServedBytes(size)
	}
	if mode == replicationpb.ModeNeighbor {
		response.SwarmMessage = s.client.swarm.exchangeMessages(reader, nil)
	}
	return response, nil
}

func (s *server) waitForThrottle(ctx context.Context, requests []blockslice.Request) {
	size := 0
	for _, request := range requests {
		entry, _ := s.Store.Stat(request.Hash)
		size += int(entry.Size)
	}
	ctx, cancel := context.WithTimeout(ctx, maxThrottleDelay)
	defer cancel()
	s.Throttle.WaitForBytes(ctx, size)
}

// recordReader declines hot blocks if mode allows it, and returns the demand for them.
func (s *server) recordReader(reader *peers.Peer, requests []blockslice.Request, mode replicationpb.FetchMode,
	results []replicationpb.FetchResult,
) (demand swarm.Demand) {
	for index, request := range requests {
		entry, _ := s.Store.Stat(request.Hash)
		cached, _ := s.Cache.DescribeInMemory(request.Hash) // stale locations also send readers to a former holder
		size := max(int(entry.Size), cached.BlockSize)
		if size == 0 {
			continue
		}
		size = cmp.Or(request.CountBytes(), size)
		isHot := s.popularity.RecordRequest(s.Peers.GetUptime(), swarm.GetKey(request), size, mode == replicationpb.ModeAwaited, reader, &demand)
		if results[index].IsDeclined = isHot && mode.MayDecline(); results[index].IsDeclined {
			s.metrics.declinedHotBlocks.Inc()
		}
	}
	return demand
}

func (s *server) answerRequest(request blockslice.Request, result *replicationpb.FetchResult, scope *blockbuffer.Scope) {
	if answer, isFound := s.readForPeer(request, scope); isFound {
		result.IsFound, result.Data, result.Proof = true, answer.Data, answer.Proof
	} else {
		result.IsBucketComplete, result.IsBucketRecreated = s.GetCompleteness(s.Layout.GetBucket(request.Hash))
	}
}

func (s *server) readForPeer(request blockslice.Request, scope *blockbuffer.Scope) (blockslice.Slice, bool) {
	cached, isCached := s.Cache.GetFromMemory(request.Hash, scope)
	if !isCached || !cached.Answers(request) {
		if answer, isStored := s.client.cutter.readFromStore(request, scope); isStored {
			return answer, true
		}
		if cached, isCached = s.Cache.GetForPeer(request, scope); !isCached {
			return blockslice.Slice{}, false
		}
	}
	return s.client.cutter.cutFromMemory(cached, request), true
}

// handleSearch replies with those of the hashes whose whole blocks are in the store or the cache, and then searchTerminator.
func (s *server) handleSearch(_ context.Context, payload []byte) []byte {
	hashes, _ := replicationpb.DecodeHashes(payload) // a malformed request names no block
	found := sliceutil.Filter(hashes, func(hash id.Hash) bool { return s.client.isLocal(blockslice.NewWholeRequest(hash)) })
	return replicationpb.EncodeHashes(append(found, searchTerminator))
}
