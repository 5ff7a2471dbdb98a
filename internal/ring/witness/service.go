// Package witness has the peers' part in current reads without a ring majority, and the members' calls to them. A
// witness grants leases to a standby, or promises a leader to grant no more; package insync has the rules.
//
// A witness stores nothing. Each run of it has a random incarnation, and grants leases only under the in-sync sets
// that list that one. So a restart, with whatever disk, cannot make it forget a promise.
package witness

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/ring/recovery"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
	"github.com/pumalo/pumalo/internal/rpc"
)

const (
	// LeaseDuration is how long a standby uses a lease, from when it sent the request. It is part of the wire protocol.
	LeaseDuration = 800 * time.Millisecond
	// MaxWait is how long a witness honors a lease. The excess allows for the drift of both clocks.
	MaxWait = LeaseDuration + LeaseDuration/10
)

// NewIncarnation returns a random number that is not zero.
func NewIncarnation() uint64 { return rand.Uint64() | 1 }

// Service is one run of a witness. It is safe for concurrent use.
type Service struct {
	name         string
	incarnation  uint64
	startTime    time.Time
	transport    rpc.Transport
	hasWithdrawn atomic.Bool

	mutex   sync.Mutex
	members map[memberKey]memberState
}

type memberKey struct{ clusterID, memberID uint64 }

type memberState struct {
	excludedSet recovery.Position // the member gets no lease under this set or an earlier one
	leaseExpiry time.Time
}

// NewService registers the handlers on transport. Every earlier run with this name and address must have ended.
func NewService(name string, transport rpc.Transport) *Service {
	s := &Service{name: name, incarnation: NewIncarnation(), startTime: time.Now(), transport: transport, members: map[memberKey]memberState{}}
	rpc.Handle(transport, ringpb.MethodProbeWitness, s.handleProbe)
	rpc.Handle(transport, ringpb.MethodGrantStandby, s.handleGrant)
	rpc.Handle(transport, ringpb.MethodExcludeMember, s.handleExclusion)
	return s
}

// GetIncarnation returns the number with which this run of the witness answers probes.
func (s *Service) GetIncarnation() uint64 { return s.incarnation }

// checkName keeps a node that took over a witness's address from answering for it.
func (s *Service) checkName(request *ringpb.WitnessRequest) error {
	if request.Name != s.name {
		return errkind.NotFound.Errorf("the request is for witness %q, and this is %q", request.Name, s.name)
	}
	return nil
}

func (s *Service) handleProbe(_ context.Context, _ *rpc.Caller, request *ringpb.WitnessRequest) (*ringpb.Participant, error) {
	if s.hasWithdrawn.Load() {
		return nil, errkind.NotFound.Errorf("witness %s is stopping", s.name)
	}
	return &ringpb.Participant{Incarnation: s.incarnation}, s.checkName(request)
}

func (s *Service) handleGrant(_ context.Context, _ *rpc.Caller, request *ringpb.WitnessRequest) (*ringpb.Empty, error) {
	if request.Incarnation != s.incarnation {
		return nil, errkind.NotFound.Errorf("witness %s has restarted since the in-sync set listed it", s.name)
	}
	return &ringpb.Empty{}, s.grantLease(request)
}

func getSetPosition(request *ringpb.WitnessRequest) recovery.Position {
	return recovery.Position{Term: request.LogTerm, Index: request.LogIndex}
}

func (s *Service) grantLease(request *ringpb.WitnessRequest) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	key := memberKey{request.ClusterId, request.MemberId}
	member := s.members[key]
	if !member.excludedSet.IsBefore(getSetPosition(request)) {
		return errkind.Stale.Errorf("witness %s has excluded member %d", s.name, request.MemberId)
	}
	member.leaseExpiry = time.Now().Add(MaxWait)
	s.members[key] = member
	return nil
}

// handleExclusion answers once the member has no lease from this witness under the request's set.
func (s *Service) handleExclusion(ctx context.Context, _ *rpc.Caller, request *ringpb.WitnessRequest) (*ringpb.Empty, error) {
	if err := s.checkName(request); err != nil {
		return nil, err
	}
	s.mutex.Lock()
	key := memberKey{request.ClusterId, request.MemberId}
	member := s.members[key]
	member.excludedSet = recovery.SelectLater(member.excludedSet, getSetPosition(request))
	s.members[key] = member
	s.mutex.Unlock()

	delay := time.Until(member.leaseExpiry)
	if request.Incarnation != s.incarnation { // an earlier run may have granted a lease just before it ended
		delay = max(delay, MaxWait-time.Since(s.startTime))
	}
	if delay > 0 && !goroutine.Sleep(ctx, delay) {
		return nil, errkind.NewContextError(ctx, "wait for a standby's lease")
	}
	return &ringpb.Empty{}, nil
}
