package relay

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
	"github.com/pumalo/pumalo/internal/rpc"
)

const (
	// A client uses a relay while the leader has loadedRequestRate requests a second, and minClientCount times its own.
	// Fewer clients share requests by themselves, and would only lose a round trip.
	loadedRequestRate = 4_000
	minClientCount    = 48

	// MaxPayloadSize limits a relayed request. The cost of a larger one is in its bytes.
	MaxPayloadSize = 8 << 10

	// silenceTimeout is how long a request waits for a relay from which nothing arrives, besides twice the latency of the last
	// answer. The client probes the relay halfway, because the leader may be the slow one.
	silenceTimeout = 150 * time.Millisecond
	// After a relay has failed, requests go to the leader for a pause, and then to another relay. The pause grows fourfold until
	// a relay answers, because all may be unreachable or of an earlier release.
	minFailurePause, maxFailurePause = 20 * time.Millisecond, 20 * time.Second
	// choiceLifetime is how long a client keeps its relay. A follower that has restarted thus regains its share.
	choiceLifetime = 30 * time.Second
)

// Client sends one ring client's requests through relays. It is safe for concurrent use.
type Client struct {
	transport rpc.Transport

	meter        Meter
	latency      atomic.Int64 // of the last answer
	isProbing    atomic.Bool
	ringRate     atomic.Uint32 // the highest rate of requests that members have recently reported
	leaderHeader atomic.Pointer[ringpb.Header]

	mutex                     sync.Mutex
	ringRateTime              time.Time
	offset                    uint32 // selects the relay
	choiceExpiry, pauseExpiry time.Time
	pause                     time.Duration // zero after an answer
}

// NewClient returns a client that uses no relay until ObserveHeader has shown a loaded leader.
func NewClient(transport rpc.Transport) *Client { return &Client{transport: transport} }

// ObserveHeader takes the header of any answer.
func (c *Client) ObserveHeader(header *ringpb.Header) {
	if header.GetIsLeader() && !slices.Equal(header.SlowMemberIds, c.GetSlowMemberIDs()) {
		c.leaderHeader.Store(header)
	}
	// The rate falls gradually, because a new leader has not measured the load yet, and a follower has only a part of it.
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	c.ringRate.Store(max(header.GetRequestRate(), uint32(decayRate(float64(c.ringRate.Load()), now.Sub(c.ringRateTime)))))
	c.ringRateTime = now
}

// HasManyClients reports whether the ring is loaded, by many clients of which this one sends a small share. Whatever this client
// sends in reaction to a delay or failure is then multiplied by their number.
func (c *Client) HasManyClients() bool {
	return c.ringRate.Load() >= max(loadedRequestRate, minClientCount*c.meter.GetRate())
}

// GetSlowMemberIDs returns the members that the leader has last found slow. The caller must not change them.
func (c *Client) GetSlowMemberIDs() []uint64 { return c.leaderHeader.Load().GetSlowMemberIds() }

// Route is the way of one request through a relay.
type Route struct {
	client     *Client
	address    string
	offset     uint32
	relayCount int
	leaderID   uint64
	method     *rpc.Method
	request    rpc.Message
}

// FindRoute counts a request, and returns nil if it is to go to the leader itself.
func (c *Client) FindRoute(membership *ringpb.Membership, leaderID uint64, method *rpc.Method, request rpc.Message) *Route {
	c.meter.RecordRequest()
	isRelayable := method == ringpb.MethodCommit || method == ringpb.MethodRead || method == ringpb.MethodReadRecords
	if !isRelayable || !c.HasManyClients() || request.SizeVT() > MaxPayloadSize {
		return nil
	}
	slowIDs := c.GetSlowMemberIDs()
	followers := slices.DeleteFunc(membership.ListVoters(), func(memberID uint64) bool { return memberID == leaderID || slices.Contains(slowIDs, memberID) })
	if len(followers) == 1 && len(slowIDs) > 0 && method == ringpb.MethodCommit { // One relay takes no more packets than the leader, so they share them.
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	if len(followers) == 0 || now.Before(c.pauseExpiry) {
		return nil
	}
	if now.After(c.choiceExpiry) {
		c.offset, c.choiceExpiry = rand.Uint32(), now.Add(choiceLifetime)
	}
	return &Route{c, membership.FindByID(followers[c.offset%uint32(len(followers))]).Address, c.offset, len(followers), leaderID, method, request}
}

// recordOutcome counts the failures of concurrent calls once.
func (r *Route) recordOutcome(isAnswered bool) {
	c := r.client
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if isAnswered {
		c.pause = 0
	} else if c.offset == r.offset {
		c.offset += 1 + rand.Uint32N(uint32(max(r.relayCount-1, 1))) // The clients of a failed relay spread over all others.
		c.pause = min(max(4*c.pause, minFailurePause), maxFailurePause)
		c.pauseExpiry = time.Now().Add(c.pause)
	}
}

// watchRelay starts one interval after startTime. It returns once ctx has ended, or the relay has been silent for two intervals.
func (r *Route) watchRelay(ctx context.Context, startTime time.Time, interval time.Duration) {
	c := r.client
	for silenceStart := startTime; ; {
		if receiveTime := c.transport.GetLastReceiveTime(r.address); receiveTime.After(silenceStart) {
			silenceStart = receiveTime
		}
		delay := interval - time.Since(silenceStart)
		if delay <= -interval {
			return
		} else if delay <= 0 {
			delay += interval
			go c.probeRelay(r.address, interval)
		}
		if !goroutine.Sleep(ctx, delay) {
			return
		}
	}
}

// probeRelay only makes a live relay send something.
func (c *Client) probeRelay(address string, timeout time.Duration) {
	if c.isProbing.CompareAndSwap(false, true) {
		defer c.isProbing.Store(false)
		ctx, cancel := context.WithTimeout(context.Background(), timeout)
		defer cancel()
		_ = c.transport.Call(ctx, address, ringpb.MethodProbe, &ringpb.ProbeRequest{MembershipVersion: math.MaxUint64}, &ringpb.ProbeResponse{})
	}
}

// Call is rpc.Transport.Call at the leader. For a read it also returns the headers of followers, each from during the call.
func (r *Route) Call(ctx context.Context, response rpc.Message) (followerHeaders []*ringpb.Header, err error) {
	c := r.client
	callCtx, cancel := context.WithTimeout(ctx, resultTimeout+silenceTimeout)
	defer cancel()
	startTime := time.Now()
	interval := (silenceTimeout + min(2*time.Duration(c.latency.Load()), leaderSilenceTimeout)) / 2
	defer time.AfterFunc(interval, func() { r.watchRelay(callCtx, startTime, interval); cancel() }).Stop()
	var result ringpb.RelayResult
	request := &ringpb.RelayRequest{LeaderId: r.leaderID, MethodId: uint32(r.method.ID), Payload: encodeMessage(r.request)}
	if err = c.transport.Call(callCtx, r.address, ringpb.MethodRelay, request, &result); err == nil && result.ErrorKind == 0 {
		r.recordOutcome(true)
		c.latency.Store(int64(time.Since(startTime)))
		return result.FollowerHeaders, rpc.Decode(r.method, result.Payload, response)
	}
	if err == nil {
		err = errkind.Kind(result.ErrorKind).Errorf("%s", result.Payload)
	} else if ctx.Err() == nil && callCtx.Err() != nil {
		err = errkind.OutcomeUnknown.Errorf("ring member %s has not answered a relayed %s in %s", r.address, r.method.Name, time.Since(startTime))
	}
	if kind := errkind.Of(err); ctx.Err() == nil && (kind == errkind.Unavailable || kind == errkind.OutcomeUnknown) {
		r.recordOutcome(false)
	}
	return nil, err
}
