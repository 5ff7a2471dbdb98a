// Package relay spreads the requests of many clients over the ring's followers. A leader's first limit is its rate of packets.
// So while it is loaded, a client sends each small commit or read to one follower, the relay, which passes the requests of all its
// clients on in batches. Each request still gets its own result as soon as that is known. See journal/leader-request-rate.md.
//
// A relay keeps no state that outlives a request, and decides nothing. Its failure costs a client one repetition at the leader.
package relay

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
	"github.com/pumalo/pumalo/internal/rpc"
)

const (
	// batchInterval is the least time between two batches from one member to another. A relay also waits for its reads' latency
	// over readLatencyDivisor, because each batch costs it and the leader several messages.
	batchInterval, readLatencyDivisor = 2 * time.Millisecond, 4
	maxBatchInterval                  = 16 * time.Millisecond
	// resultDelay collects the results of one batch of reads, or of one log entry.
	resultDelay = 100 * time.Microsecond

	// A relay gives up on a request once no batch has come from the leader for leaderSilenceTimeout, which is longer than a
	// commit waits for a lease holder, or after resultTimeout. Clients that left the relays of a leader that is only slow would swamp it.
	leaderSilenceTimeout, resultTimeout = 500 * time.Millisecond, 3 * time.Second
	// A probe is hedged after probeHedgeDelay and twice the reads' latency.
	probeHedgeDelay = 50 * time.Millisecond

	// usePeriod is how long after a relayed request IsInUse reports true.
	usePeriod = 100 * time.Millisecond
)

// Member is the ring member on which a Service runs.
type Member interface {
	GetHeader() *ringpb.Header
	GetMembership() *ringpb.Membership
	// GetLeaderID returns zero if the member knows no leader.
	GetLeaderID() uint64
	// Execute answers request as the method's own handler does. It blocks only for a commit.
	Execute(ctx context.Context, request *ringpb.RelayRequest) (rpc.Message, error)
}

// Service is a member's part in relaying, as a follower and as the leader. It is safe for concurrent use.
type Service struct {
	lifetime  context.Context
	transport rpc.Transport
	member    Member

	// probeOffset selects the followers that confirm reads, and advances when one fails.
	probeOffset     atomic.Uint32
	readLatency     atomic.Int64              // smoothed, from the sending of a batch
	lastRequestTime atomic.Pointer[time.Time] // as the leader
	resultCount     atomic.Uint64             // as a relay

	mutex      sync.Mutex
	lastNumber uint64
	results    map[uint64]chan *ringpb.RelayResult // by the number of a request in flight
	outboxes   map[uint64]*outbox                  // by member ID
}

// confirmation has the headers of other followers, from after all requests of a batch arrived.
type confirmation struct {
	done     chan struct{}
	headers  []*ringpb.Header
	sendTime time.Time
}

// New returns a service that ends with lifetime. The caller registers HandleRequest and HandleBatch.
func New(lifetime context.Context, transport rpc.Transport, member Member) *Service {
	return &Service{
		lifetime: lifetime, transport: transport, member: member,
		lastNumber: rand.Uint64(), // The results for an earlier run may still arrive.
		results:    map[uint64]chan *ringpb.RelayResult{}, outboxes: map[uint64]*outbox{},
	}
}

// IsInUse reports whether this member, as the leader, has just had a relayed request.
func (s *Service) IsInUse() bool {
	lastTime := s.lastRequestTime.Load()
	return lastTime != nil && time.Since(*lastTime) < usePeriod
}

func (s *Service) getOutbox(memberID uint64) *outbox {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.outboxes[memberID] == nil {
		s.outboxes[memberID] = &outbox{getInterval: s.getBatchInterval, send: func(batch *outgoingBatch) { s.sendBatch(memberID, batch) }}
	}
	return s.outboxes[memberID]
}

func (s *Service) getBatchInterval() time.Duration {
	if s.IsInUse() {
		return batchInterval
	}
	return min(max(batchInterval, time.Duration(s.readLatency.Load())/readLatencyDivisor), maxBatchInterval)
}

func (s *Service) sendBatch(memberID uint64, batch *outgoingBatch) {
	header, membership := s.member.GetHeader(), s.member.GetMembership()
	batch.ClusterId, batch.SenderId = header.ClusterId, header.MemberId
	if err := s.transport.Send(membership.FindByID(memberID).GetAddress(), ringpb.MethodRelayBatch, &batch.RelayBatch); err != nil {
		for _, request := range batch.Requests {
			s.deliverResult(newErrorResult(request.Number, errkind.Unavailable.Errorf("relay a request to the ring leader: %w", err)))
		}
	}
	if batch.confirmation != nil {
		batch.confirmation.sendTime = time.Now()
		batch.confirmation.headers = s.probeFollowers(membership, header, memberID)
		close(batch.confirmation.done)
	} else { // Otherwise the latency of the last reads would delay commits for ever.
		s.readLatency.Add(-s.readLatency.Load() / 64)
	}
}

// probeFollowers returns the headers of the further followers that make a majority with this member and the leader. It asks all
// others, and takes the first answers, if that needs a slow one or a probe fails or is late. Without them every reader would ask the leader.
func (s *Service) probeFollowers(membership *ringpb.Membership, own *ringpb.Header, leaderID uint64) (headers []*ringpb.Header) {
	others := slices.DeleteFunc(membership.ListVoters(), func(memberID uint64) bool { return memberID == own.MemberId || memberID == leaderID })
	requiredCount, offset := min(max(membership.GetMajority()-2, 0), len(others)), s.probeOffset.Load()
	var fast, slow []uint64
	for index := range others {
		if memberID := others[(uint64(offset)+own.MemberId+uint64(index))%uint64(len(others))]; slices.Contains(own.SlowMemberIds, memberID) {
			slow = append(slow, memberID)
		} else {
			fast = append(fast, memberID)
		}
	}
	others = slices.Concat(fast, slow)
	answers, probeCount := make(chan *ringpb.Header, len(others)), 0
	startProbes := func(count int) {
		for ; probeCount < count; probeCount++ {
			go func(address string) { answers <- s.probeMember(address, membership.Version) }(membership.FindByID(others[probeCount]).Address)
		}
	}
	if startProbes(requiredCount); len(fast) < requiredCount {
		startProbes(len(others))
	}
	hedge := time.NewTimer(probeHedgeDelay + 2*time.Duration(s.readLatency.Load()))
	defer hedge.Stop()
	for answerCount := 0; answerCount < probeCount && len(headers) < requiredCount; {
		select {
		case header := <-answers:
			if answerCount++; header.GetIsCurrent() {
				headers = append(headers, header)
				continue
			}
		case <-hedge.C:
		}
		s.probeOffset.CompareAndSwap(offset, offset+1)
		startProbes(len(others))
	}
	return headers
}

// probeMember returns nil if the member does not answer.
func (s *Service) probeMember(address string, membershipVersion uint64) *ringpb.Header {
	ctx, cancel := context.WithTimeout(s.lifetime, leaderSilenceTimeout)
	defer cancel()
	var response ringpb.ProbeResponse
	if s.transport.Call(ctx, address, ringpb.MethodProbe, &ringpb.ProbeRequest{MembershipVersion: membershipVersion}, &response) != nil {
		return nil
	}
	return response.Header
}

// HandleRequest serves ringpb.MethodRelay. Every error except errkind.OutcomeUnknown means that the leader has not got request.
func (s *Service) HandleRequest(ctx context.Context, request *ringpb.RelayRequest) (*ringpb.RelayResult, error) {
	if leaderID := s.member.GetLeaderID(); leaderID == 0 || leaderID != request.LeaderId {
		return nil, errkind.Unavailable.Errorf("the relay's leader is member %d, expected %d", leaderID, request.LeaderId)
	}
	results := make(chan *ringpb.RelayResult, 1)
	s.mutex.Lock()
	s.lastNumber++
	request.Number, s.results[s.lastNumber] = s.lastNumber, results
	s.mutex.Unlock()
	defer s.takeResultChannel(request.Number)

	var confirmed *confirmation
	s.getOutbox(request.LeaderId).add(len(request.Payload), 0, func(batch *outgoingBatch) {
		batch.Requests = append(batch.Requests, request)
		if !isCommit(request) {
			if batch.confirmation == nil {
				batch.confirmation = &confirmation{done: make(chan struct{})}
			}
			confirmed = batch.confirmation
		}
	})
	result, err := s.waitForResult(ctx, results)
	if err == nil && confirmed != nil && result.ErrorKind == 0 {
		<-confirmed.done
		latency := s.readLatency.Load()
		s.readLatency.Store(latency + (int64(time.Since(confirmed.sendTime))-latency)/16)
		result.FollowerHeaders = append(slices.Clip(confirmed.headers), s.member.GetHeader())
	}
	return result, err
}

func (s *Service) waitForResult(ctx context.Context, results <-chan *ringpb.RelayResult) (*ringpb.RelayResult, error) {
	startTime, ticker := time.Now(), time.NewTicker(leaderSilenceTimeout)
	defer ticker.Stop()
	for isAdvancing := true; isAdvancing; {
		resultCount := s.resultCount.Load()
		select {
		case result := <-results:
			return result, nil
		case <-ticker.C:
			isAdvancing = s.resultCount.Load() != resultCount && time.Since(startTime) < resultTimeout
		case <-ctx.Done():
			isAdvancing = false
		case <-s.lifetime.Done():
			isAdvancing = false
		}
	}
	return nil, errkind.OutcomeUnknown.Errorf("the ring leader has not answered a relayed request within %s", time.Since(startTime))
}

func isCommit(request *ringpb.RelayRequest) bool {
	return request.MethodId == uint32(ringpb.MethodCommit.ID)
}

func (s *Service) takeResultChannel(number uint64) chan<- *ringpb.RelayResult {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	results := s.results[number]
	delete(s.results, number)
	return results
}

func (s *Service) deliverResult(result *ringpb.RelayResult) {
	if results := s.takeResultChannel(result.Number); results != nil {
		results <- result
	}
}

// AbandonRequests ends the requests in flight, after this member has lost or changed its leader.
func (s *Service) AbandonRequests() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for number, results := range s.results {
		results <- newErrorResult(number, errkind.OutcomeUnknown.Errorf("the ring's leader changed during a relayed request"))
	}
	clear(s.results)
}

func newErrorResult(number uint64, err error) *ringpb.RelayResult {
	return &ringpb.RelayResult{Number: number, ErrorKind: uint32(errkind.Of(err)), Payload: []byte(err.Error())}
}

// HandleBatch serves ringpb.MethodRelayBatch.
func (s *Service) HandleBatch(_ context.Context, batch *ringpb.RelayBatch) (*ringpb.Empty, error) {
	if membership := s.member.GetMembership(); batch.ClusterId != membership.ClusterId || membership.FindByID(batch.SenderId) == nil {
		return nil, errkind.Invalid.Errorf("the batch is from member %d of ring %x, expected a member of ring %x", batch.SenderId, batch.ClusterId, membership.ClusterId)
	}
	s.resultCount.Add(uint64(len(batch.Results)))
	for _, result := range batch.Results {
		s.deliverResult(result)
	}
	if len(batch.Requests) == 0 {
		return &ringpb.Empty{}, nil
	}
	s.lastRequestTime.Store(new(time.Now()))
	relay := s.getOutbox(batch.SenderId)
	for _, request := range batch.Requests {
		if !isCommit(request) {
			s.executeRequest(s.lifetime, request, relay)
			continue
		}
		go func() {
			ctx, cancel := context.WithTimeout(s.lifetime, resultTimeout)
			defer cancel()
			s.executeRequest(ctx, request, relay)
		}()
	}
	return &ringpb.Empty{}, nil
}

func (s *Service) executeRequest(ctx context.Context, request *ringpb.RelayRequest, relay *outbox) {
	result := &ringpb.RelayResult{Number: request.Number}
	if response, err := s.member.Execute(ctx, request); err != nil {
		result = newErrorResult(request.Number, err)
	} else {
		result.Payload = encodeMessage(response)
	}
	relay.add(len(result.Payload), resultDelay, func(batch *outgoingBatch) { batch.Results = append(batch.Results, result) })
}

func encodeMessage(message rpc.Message) []byte {
	encoded := make([]byte, message.SizeVT())
	_, _ = message.MarshalToSizedBufferVT(encoded) // generated marshalers do not fail
	return encoded
}
