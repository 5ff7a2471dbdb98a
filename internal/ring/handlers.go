package ring

import (
	"context"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/receipt"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
	"github.com/pumalo/pumalo/internal/rpc"
)

func (s *Server) registerHandlers() {
	s.setProblem("is starting")
	s.registerRawHandler(ringpb.MethodRaft, (*replica).receiveMessages)
	s.registerRawHandler(ringpb.MethodCommit, (*replica).commitBatch)
	s.registerRawHandler(ringpb.MethodCommitBulk, (*replica).commitBatch)
	s.receipts = receipt.NewTable(s.config.Transport)
	s.registerRawHandler(ringpb.MethodCommitAfterReceipts, (*replica).commitAfterReceipts)

	for method, handle := range map[*rpc.Method]queryHandler{
		ringpb.MethodRead:           (*replica).readCurrent,
		ringpb.MethodReadStandby:    (*replica).readStandby,
		ringpb.MethodReadAt:         (*replica).readAt,
		ringpb.MethodReadHistory:    (*replica).readHistory,
		ringpb.MethodResolveTime:    (*replica).resolveTime,
		ringpb.MethodReadRecords:    (*replica).readRecords,
		ringpb.MethodListRecords:    (*replica).listRecords,
		ringpb.MethodScanRetained:   (*replica).scanRetained,
		ringpb.MethodScanIdentities: (*replica).scanIdentities,
	} {
		registerHandler(s, method, handle.answerQuery)
	}
	registerHandler(s, ringpb.MethodReadFeed, (*replica).readFeed)
	registerHandler(s, ringpb.MethodRelay, (*replica).relayRequest)
	registerHandler(s, ringpb.MethodRelayBatch, (*replica).receiveRelayBatch)
	registerHandler(s, ringpb.MethodEndReservation, (*replica).endReservation)
	registerHandler(s, ringpb.MethodClaimDirectory, (*replica).claimDirectory)
	registerHandler(s, ringpb.MethodKeepAlive, (*replica).answerKeepAlive)
	registerHandler(s, ringpb.MethodPoll, (*replica).answerPoll)
	registerHandler(s, ringpb.MethodConfirmLeadership, (*replica).confirmLeadership)
	registerHandler(s, ringpb.MethodAddMember, (*replica).addMember)
	registerHandler(s, ringpb.MethodRemoveMember, (*replica).removeMember)
	registerHandler(s, ringpb.MethodTrustDisk, (*replica).trustDisk)
	registerHandler(s, ringpb.MethodConfirmStopped, (*replica).confirmStopped)
	registerHandler(s, ringpb.MethodWithdrawWitness, (*replica).withdrawWitness)
	registerHandler(s, ringpb.MethodOpenCheckpoint, (*replica).openCheckpoint)
	registerHandler(s, ringpb.MethodReadCheckpoint, (*replica).readCheckpoint)
	registerHandler(s, ringpb.MethodReadLog, (*replica).readLog)
	registerHandler(s, ringpb.MethodCloseCheckpoint, (*replica).closeCheckpoint)

	// These two are answered without a replica too.
	rpc.Handle(s.config.Transport, ringpb.MethodProbe, s.answerProbe)
	rpc.Handle(s.config.Transport, ringpb.MethodGetStatus, s.getStatus)
}

func (s *Server) newNoReplicaError() error {
	return errkind.Unavailable.Errorf("ring member %s is not serving: it %s", s.config.Name, *s.problem.Load())
}

// registerRawHandler installs a handler that decodes its own request and uses no file.
func (s *Server) registerRawHandler(method *rpc.Method, handle func(*replica, context.Context, *rpc.Caller, []byte) (rpc.Message, error)) {
	s.config.Transport.Register(method, func(ctx context.Context, caller *rpc.Caller, request []byte) (rpc.Message, error) {
		current := s.replica.Load()
		if current == nil {
			return nil, s.newNoReplicaError()
		}
		return handle(current, ctx, caller, request)
	})
}

// registerHandler installs a typed handler. Unless method is inline, the replica's files stay open while it runs.
func registerHandler[Request any, RequestPointer interface {
	*Request
	rpc.Message
}, Response rpc.Message](s *Server, method *rpc.Method, handle func(*replica, context.Context, RequestPointer) (Response, error)) {
	rpc.Handle(s.config.Transport, method, func(ctx context.Context, _ *rpc.Caller, request RequestPointer) (response Response, err error) {
		current := s.replica.Load()
		if current == nil || !method.Inline && !current.beginTask() {
			return response, s.newNoReplicaError()
		}
		if !method.Inline {
			defer current.tasks.Done()
		}
		return handle(current, ctx, request)
	})
}

func (s *Server) answerProbe(_ context.Context, _ *rpc.Caller, request *ringpb.ProbeRequest) (*ringpb.ProbeResponse, error) {
	if current := s.replica.Load(); current != nil {
		return current.answerProbe(request), nil
	}
	return &ringpb.ProbeResponse{Header: &ringpb.Header{}}, context.Cause(s.lifetime)
}

func (s *Server) getStatus(context.Context, *rpc.Caller, *ringpb.Empty) (*ringpb.MemberStatus, error) {
	if current := s.replica.Load(); current != nil && current.beginTask() {
		defer current.tasks.Done()
		return current.getStatus(), nil
	}
	return &ringpb.MemberStatus{State: ringpb.StateStarting, Problem: *s.problem.Load()}, context.Cause(s.lifetime)
}
