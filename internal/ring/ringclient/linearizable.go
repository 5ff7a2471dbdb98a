package ringclient

import (
	"context"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
	"github.com/pumalo/pumalo/internal/rpc"
)

// minWitnessDelay is the least time that a read waits for its witnesses after the leader has answered.
const minWitnessDelay = 3 * time.Millisecond

// queryLeader returns a linearizable answer in one round trip (journal/ring-reads.md). While the leader answers from
// its applied state, the client asks enough followers for their terms to make a majority with the leader. If none of
// these witnesses has left the leader's term, no later leader had been elected when the read began.
func (c *Client) queryLeader(ctx context.Context, method *rpc.Method, query *ringpb.Query) (answer *ringpb.Answer, err error) {
	query.RequiresLeader, query.MinimumIndex = true, c.commitIndex.Load()
	err = c.callLeader(ctx, func(ctx context.Context, target *leader) error {
		membership, startTime := c.discovery.membership.Load(), time.Now()
		witnesses := c.selectWitnesses(membership, target)
		verdicts := make(chan witnessVerdict, len(witnesses))
		for _, witness := range witnesses {
			go func() {
				header, _ := c.probeMember(ctx, witness.Address)
				verdicts <- witnessVerdict{witness, header.GetIsCurrent() && header.Term <= target.term &&
					header.MemberId == witness.Id && header.ClusterId == membership.ClusterId}
			}()
		}
		answer = &ringpb.Answer{}
		if err := c.config.Transport.Call(ctx, target.address, method, query, answer); err != nil {
			return err
		}
		if header := answer.Header; header.GetTerm() != target.term || header.MembershipVersion != membership.Version || header.ClusterId != membership.ClusterId {
			return errkind.Unavailable.Errorf("the ring's term or membership changed during %s", method.Name)
		}
		if c.waitForWitnesses(witnesses, verdicts, max(minWitnessDelay, time.Since(startTime))) {
			return nil
		}
		return c.confirmThroughLeader(ctx, target)
	})
	if err != nil {
		return nil, err
	}
	c.observeHeader(answer.Header)
	storeMaximum(&c.commitIndex, answer.Index)
	return answer, nil
}

type witnessVerdict struct {
	witness     *ringpb.Member
	isConfirmed bool
}

// selectWitnesses returns the followers that failed least recently. Ties are broken differently by each client.
func (c *Client) selectWitnesses(membership *ringpb.Membership, target *leader) []*ringpb.Member {
	followers := make([]*ringpb.Member, 0, len(membership.Members))
	for i := range membership.Members {
		if member := membership.Members[(i+c.reads.witnessOffset)%len(membership.Members)]; !member.IsLearner && member.Id != target.memberID {
			followers = append(followers, member)
		}
	}
	c.reads.mutex.Lock()
	defer c.reads.mutex.Unlock()
	slices.SortStableFunc(followers, func(first, second *ringpb.Member) int {
		return slices.Index(c.reads.failedWitnessIDs, first.Id) - slices.Index(c.reads.failedWitnessIDs, second.Id)
	})
	return followers[:(len(followers)+1)/2]
}

// waitForWitnesses reports whether every witness confirms the leader's term within timeout.
func (c *Client) waitForWitnesses(witnesses []*ringpb.Member, verdicts <-chan witnessVerdict, timeout time.Duration) bool {
	var expiry <-chan time.Time
	if len(verdicts) < len(witnesses) {
		timer := time.NewTimer(timeout)
		defer timer.Stop()
		expiry = timer.C
	}
	for len(witnesses) > 0 {
		verdict := witnessVerdict{witness: witnesses[0]}
		select {
		case verdict = <-verdicts:
		case <-expiry:
		}
		if !verdict.isConfirmed {
			c.noteFailedWitness(verdict.witness.Id)
			return false
		}
		witnesses = slices.DeleteFunc(witnesses, func(witness *ringpb.Member) bool { return witness == verdict.witness })
	}
	return true
}

func (c *Client) noteFailedWitness(failedID uint64) {
	c.reads.mutex.Lock()
	defer c.reads.mutex.Unlock()
	others := slices.DeleteFunc(c.reads.failedWitnessIDs, func(memberID uint64) bool { return memberID == failedID })
	c.reads.failedWitnessIDs = append(others, failedID) //nolint:gocritic // others is the same slice
}

// confirmThroughLeader has the leader check its term with a majority, which costs two more round trips.
func (c *Client) confirmThroughLeader(ctx context.Context, target *leader) error {
	c.leaderConfirmations.Inc()
	var header ringpb.Header
	if err := c.config.Transport.Call(ctx, target.address, ringpb.MethodConfirmLeadership, &ringpb.Empty{}, &header); err != nil {
		return err
	}
	if header.Term != target.term {
		return errkind.Unavailable.Errorf("the ring's term changed from %d to %d during a read", target.term, header.Term)
	}
	return nil
}
