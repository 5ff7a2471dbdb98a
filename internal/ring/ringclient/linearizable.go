package ringclient

import (
	"context"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/ring/relay"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
	"github.com/pumalo/pumalo/internal/rpc"
)

const (
	// minFollowerDelay is the least time that a read waits for its followers after the leader has answered.
	minFollowerDelay = 3 * time.Millisecond

	// One read in readsPerConfirmation, with a burst of maxConfirmationBurst, then asks the leader to confirm its term.
	// Beyond that budget the followers are taken to be slow rather than absent, and a read waits for slowCallDelay.
	readsPerConfirmation = 20
	maxConfirmationBurst = 8
)

// queryLeader returns a linearizable answer in one round trip (journal/ring-reads.md). While the leader answers from
// its applied state, the client asks enough followers for their terms to make a majority with the leader. If none of
// these followers has left the leader's term, no later leader had been elected when the read began.
// It follows the pointer.OutagePolicy of ctx.
func (c *Client) queryLeader(ctx context.Context, method *rpc.Method, query *ringpb.Query) (answer *ringpb.Answer, err error) {
	minimumIndex := c.commitIndex.Load()
	attempt := func(ctx context.Context, target *leader) (err error) {
		answer, err = c.askLeader(ctx, target, method, query, minimumIndex)
		return err
	}
	for err = c.callLeader(ctx, attempt); err != nil; err = c.callLeader(ctx, attempt) {
		if c.lifetime.Err() != nil || c.isOutageExpired() && pointer.GetOutagePolicy(ctx) != pointer.WaitInAnyOutage {
			return nil, err
		}
		if err := pointer.WaitToRetry(ctx, err); err != nil {
			return nil, err
		}
	}
	c.observeAnswer(answer)
	c.discardEarlierIndex()
	return answer, nil
}

// discardEarlierIndex must follow a linearizable read from the leader, which has observed every earlier commit of this ring.
func (c *Client) discardEarlierIndex() {
	if c.earlierIndex.Load() != 0 && c.earlierIndex.Swap(0) > c.commitIndex.Load() && c.config.OnEarlierIndexMissing != nil {
		c.config.OnEarlierIndexMissing(c.GetObservedIndex())
	}
}

func (c *Client) observeAnswer(answer *ringpb.Answer) {
	c.observeHeader(answer.Header)
	storeMaximum(&c.commitIndex, answer.Index)
}

// askLeader is one attempt of queryLeader.
func (c *Client) askLeader(ctx context.Context, target *leader, method *rpc.Method, query *ringpb.Query, minimumIndex uint64) (*ringpb.Answer, error) {
	query.RequiresLeader, query.MinimumIndex = true, minimumIndex
	membership, startTime := c.discovery.membership.Load(), time.Now()
	if route := c.relays.FindRoute(membership, target.memberID, method, query); route != nil {
		return c.askThroughRelay(ctx, route, membership, target)
	}
	followers := c.selectFollowers(membership, target)
	verdicts := make(chan followerVerdict, len(followers))
	for _, follower := range followers {
		go func() {
			header, _ := c.probeMember(ctx, follower.Address)
			verdicts <- followerVerdict{follower, confirmsLeader(header, follower, membership, target)}
		}()
	}
	answer := &ringpb.Answer{}
	if err := c.config.Transport.Call(ctx, target.address, method, query, answer); err != nil {
		return nil, err
	}
	if err := checkLeaderHeader(answer.Header, membership, target); err != nil {
		return nil, err
	}
	if c.waitForFollowers(followers, verdicts, max(c.reads.getFollowerDelay(), time.Since(startTime))) {
		return answer, nil
	}
	return answer, c.confirmThroughLeader(ctx, target)
}

// askThroughRelay is askLeader, with the followers' terms from the relay.
func (c *Client) askThroughRelay(ctx context.Context, route *relay.Route, membership *ringpb.Membership, target *leader) (*ringpb.Answer, error) {
	answer := &ringpb.Answer{}
	headers, err := route.Call(ctx, answer)
	if err == nil {
		err = checkLeaderHeader(answer.Header, membership, target)
	}
	if err != nil {
		return nil, err
	}
	confirmedCount := 1
	for _, member := range membership.Members {
		isConfirmation := func(header *ringpb.Header) bool { return confirmsLeader(header, member, membership, target) }
		if !member.IsLearner && member.Id != target.memberID && slices.ContainsFunc(headers, isConfirmation) {
			confirmedCount++
		}
	}
	if confirmedCount >= membership.GetMajority() {
		return answer, nil
	}
	return answer, c.confirmThroughLeader(ctx, target)
}

func checkLeaderHeader(header *ringpb.Header, membership *ringpb.Membership, target *leader) error {
	if header.GetTerm() != target.term || header.MembershipVersion != membership.Version || header.ClusterId != membership.ClusterId {
		return errkind.Unavailable.Errorf("the ring's term or membership changed during a read")
	}
	return nil
}

// confirmsLeader reports whether header, which may be nil, shows that follower has not left the term of target.
func confirmsLeader(header *ringpb.Header, follower *ringpb.Member, membership *ringpb.Membership, target *leader) bool {
	return header.GetIsCurrent() && header.Term <= target.term && header.MemberId == follower.Id && header.ClusterId == membership.ClusterId
}

// CheckMajority implements pointer.Ring.
func (c *Client) CheckMajority(ctx context.Context) error {
	_, err := c.queryLeader(ctx, ringpb.MethodRead, &ringpb.Query{})
	return err
}

type followerVerdict struct {
	follower    *ringpb.Member
	isConfirmed bool
}

// selectFollowers returns the followers that are not slow, and failed least recently. Ties are broken differently by each client.
func (c *Client) selectFollowers(membership *ringpb.Membership, target *leader) []*ringpb.Member {
	followers := make([]*ringpb.Member, 0, len(membership.Members))
	for i := range membership.Members {
		if member := membership.Members[(i+c.reads.followerOffset)%len(membership.Members)]; !member.IsLearner && member.Id != target.memberID {
			followers = append(followers, member)
		}
	}
	c.reads.mutex.Lock()
	defer c.reads.mutex.Unlock()
	getRank := func(member *ringpb.Member) int {
		rank := slices.Index(c.reads.failedFollowerIDs, member.Id)
		if slices.Contains(c.relays.GetSlowMemberIDs(), member.Id) {
			rank += len(c.reads.failedFollowerIDs) + 1
		}
		return rank
	}
	slices.SortStableFunc(followers, func(first, second *ringpb.Member) int { return getRank(first) - getRank(second) })
	return followers[:(len(followers)+1)/2]
}

// getFollowerDelay counts one read, and returns the least time that it waits for its followers.
func (q *readQueue) getFollowerDelay() time.Duration {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.confirmationDebt = max(q.confirmationDebt-1, 0); q.confirmationDebt >= maxConfirmationBurst*readsPerConfirmation {
		return slowCallDelay
	}
	return minFollowerDelay
}

// waitForFollowers reports whether every follower confirms the leader's term within timeout.
func (c *Client) waitForFollowers(followers []*ringpb.Member, verdicts <-chan followerVerdict, timeout time.Duration) bool {
	var expiry <-chan time.Time
	if len(verdicts) < len(followers) {
		timer := time.NewTimer(timeout)
		defer timer.Stop()
		expiry = timer.C
	}
	for len(followers) > 0 {
		verdict := followerVerdict{follower: followers[0]}
		select {
		case verdict = <-verdicts:
		case <-expiry:
		}
		if !verdict.isConfirmed {
			c.noteFailedFollower(verdict.follower.Id)
			return false
		}
		followers = slices.DeleteFunc(followers, func(follower *ringpb.Member) bool { return follower == verdict.follower })
	}
	return true
}

func (c *Client) noteFailedFollower(failedID uint64) {
	c.reads.mutex.Lock()
	defer c.reads.mutex.Unlock()
	c.reads.confirmationDebt = min(c.reads.confirmationDebt, maxConfirmationBurst*readsPerConfirmation) + readsPerConfirmation
	others := slices.DeleteFunc(c.reads.failedFollowerIDs, func(memberID uint64) bool { return memberID == failedID })
	c.reads.failedFollowerIDs = append(others, failedID) //nolint:gocritic // others is the same slice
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
