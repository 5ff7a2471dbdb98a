package ring

import (
	"context"
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/ring/recovery"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
	"github.com/pumalo/pumalo/internal/rpc"
)

// poller asks every voter, its own member included, for its durable term and log position.
type poller struct {
	transport           rpc.Transport
	clusterID, memberID uint64
	answerLocally       func(context.Context, *ringpb.PollRequest) (*ringpb.PollResponse, error)
}

// collectResponses returns the responses of the other voters that arrive within timeout, and its own member's unless
// ctx ends.
func (p poller) collectResponses(ctx context.Context, membership *ringpb.Membership, minimumTerm uint64, timeout time.Duration) (responses []*ringpb.PollResponse) {
	callContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	request := &ringpb.PollRequest{ClusterId: p.clusterID, MinimumTerm: minimumTerm}
	slots := make([]*ringpb.PollResponse, len(membership.Members))
	var calls sync.WaitGroup
	for i, member := range membership.Members {
		if member.Id != p.memberID && !member.IsLearner {
			calls.Go(func() {
				response := &ringpb.PollResponse{}
				if p.transport.Call(callContext, member.Address, ringpb.MethodPoll, request, response) == nil && response.MemberId == member.Id {
					slots[i] = response
				}
			})
		}
	}
	own, err := p.answerLocally(ctx, request)
	for err != nil && goroutine.Sleep(ctx, verificationLimits.RetryDelay) {
		own, err = p.answerLocally(ctx, request)
	}
	calls.Wait()
	for _, response := range append(slots, own) {
		if response != nil {
			responses = append(responses, response)
		}
	}
	return responses
}

// runRound also returns the newest membership that any response had.
func (p poller) runRound(ctx context.Context, membership *ringpb.Membership, minimumTerm uint64, timeout time.Duration) (recovery.Round, *ringpb.Membership) {
	round := recovery.Round{Voters: membership.ListVoters()}
	for _, response := range p.collectResponses(ctx, membership, minimumTerm, timeout) {
		logEnd := recovery.Position{Term: response.LogTerm, Index: response.LogIndex}
		report := recovery.Report{
			MemberID: response.MemberId, Term: response.Term,
			LogEnd: logEnd, Last: recovery.SelectLater(logEnd, recovery.Position{Term: response.FloorTerm, Index: response.FloorIndex}),
			IsLeader: response.IsLeader, IsVerified: response.IsVerified, IsDamaged: response.IsDamaged,
			HasPendingMembershipChange: response.HasPendingMembershipChange,
		}
		if report.MemberID == p.memberID {
			round.Own = report
		} else {
			round.Others = append(round.Others, report)
		}
		if response.Membership.GetVersion() > membership.Version {
			membership = response.Membership
		}
	}
	return round, membership
}
