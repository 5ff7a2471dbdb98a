package ringclient

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/ring/recovery"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
)

const statusTimeout = 2 * time.Second

// Status is the ring as its reachable members describe it.
type Status struct {
	Leader              string // a member's name; empty if there is none
	NewestLogMember     string // the name of the member from which a recovery loses least; empty if none reports an intact log
	CommitIndex         id.CommitIndex
	OldestRetainedIndex id.CommitIndex
	Retention           time.Duration
	Epoch               id.Epoch
	PointerCount        uint64 // identities, with deleted ones within the retention period
	Members             []MemberStatus
	Witnesses           []WitnessStatus // as the leader sees them, or else a member that is in sync
}

// WitnessStatus describes one witness.
type WitnessStatus struct {
	Name, Address string
	IsReachable   bool
}

// MemberStatus describes one member.
type MemberStatus struct {
	Name, Address string // Name is empty if no member answered
	State         string // one of ringpb's State constants
	Problem       string // a clause whose subject is the member, such as "knows no leader"; empty if it is healthy
	IsVoter       bool
	Term          uint64
	CommitIndex   id.CommitIndex
	DiskBytes     uint64

	IsInSync                bool
	IsSlow                  bool // the leader keeps it out of the in-sync set while the ring is loaded
	IsStandby, HasUndecided bool
	StandbyProblem          string // a clause like Problem: why it is no standby although it has no leader
}

// GetStatus asks every member, and needs neither a leader nor a majority. If no member answers, it returns their
// addresses and an errkind.Unavailable error.
func (c *Client) GetStatus(ctx context.Context) (Status, error) {
	for {
		membership := c.discovery.membership.Load()
		members := membership.GetMembers()
		if membership == nil {
			for _, address := range c.config.Addresses {
				members = append(members, &ringpb.Member{Address: address})
			}
		}
		answers := c.collectStatuses(ctx, members)
		if c.discovery.membership.Load() == membership {
			return summarizeStatuses(members, answers)
		}
	}
}

func (c *Client) collectStatuses(ctx context.Context, members []*ringpb.Member) []*ringpb.MemberStatus {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	answers := make([]*ringpb.MemberStatus, len(members))
	var calls sync.WaitGroup
	for i, member := range members {
		calls.Go(func() {
			answers[i] = &ringpb.MemberStatus{}
			if err := c.config.Transport.Call(ctx, member.Address, ringpb.MethodGetStatus, &ringpb.Empty{}, answers[i]); err != nil {
				answers[i] = &ringpb.MemberStatus{State: ringpb.StateUnreachable, Problem: "does not answer: " + err.Error()}
			} else if membership := answers[i].Membership; membership != nil && c.config.KnownRing.Supersedes(membership) {
				answers[i] = &ringpb.MemberStatus{State: ringpb.StateUnreachable, Problem: "belongs to a ring that is older than the restored one which this peer has " +
					"used. To use it anyway, stop the peer and delete addresses.json from its credentials"}
			}
			c.observeMembership(answers[i].Membership)
		})
	}
	calls.Wait()
	return answers
}

func summarizeStatuses(members []*ringpb.Member, answers []*ringpb.MemberStatus) (Status, error) {
	var status Status
	var leaderTerm uint64
	var newestLogEnd recovery.Position
	err := errkind.Unavailable.Errorf("none of the %d known ring members answers", len(members))
	for i, answer := range answers {
		header := answer.Header
		status.Members = append(status.Members, MemberStatus{
			Name: members[i].Name, Address: members[i].Address, State: answer.State, Problem: answer.Problem, IsVoter: !members[i].IsLearner,
			Term: header.GetTerm(), CommitIndex: id.CommitIndex(header.GetCommitIndex()), DiskBytes: answer.DiskBytes,
			IsInSync: answer.IsInSync, IsStandby: header.GetIsStandby(), HasUndecided: header.GetHasUndecided(), StandbyProblem: answer.StandbyProblem,
			IsSlow: slices.Contains(header.GetSlowMemberIds(), members[i].Id),
		})
		if answer.State != ringpb.StateUnreachable {
			err = nil
		}
		if logEnd := (recovery.Position{Term: answer.LogTerm, Index: answer.LogIndex}); newestLogEnd.IsBefore(logEnd) {
			status.NewestLogMember, newestLogEnd = members[i].Name, logEnd
		}
		if header.GetIsLeader() && header.Term > leaderTerm {
			status.Leader, leaderTerm = members[i].Name, header.Term
		}
		if header != nil && id.CommitIndex(header.CommitIndex) >= status.CommitIndex {
			status.CommitIndex, status.OldestRetainedIndex = id.CommitIndex(header.CommitIndex), id.CommitIndex(answer.OldestRetainedIndex)
			status.Retention, status.Epoch, status.PointerCount = time.Duration(header.RetentionNanoseconds), id.Epoch(header.Epoch), answer.PointerCount
		}
	}
	status.Witnesses = listWitnesses(answers)
	return status, err
}

func listWitnesses(answers []*ringpb.MemberStatus) (witnesses []WitnessStatus) {
	for _, isSource := range []func(*ringpb.MemberStatus) bool{
		func(answer *ringpb.MemberStatus) bool { return answer.Header.GetIsLeader() },
		(*ringpb.MemberStatus).GetIsInSync,
		func(answer *ringpb.MemberStatus) bool { return len(answer.Witnesses) > 0 },
	} {
		if i := slices.IndexFunc(answers, isSource); i >= 0 {
			for _, witness := range answers[i].Witnesses {
				witnesses = append(witnesses, WitnessStatus{witness.Name, witness.Address, witness.IsReachable})
			}
			break
		}
	}
	return witnesses
}

// SetRetention changes how long replaced versions stay readable. A longer period does not bring expired ones back.
func (c *Client) SetRetention(ctx context.Context, retention time.Duration) error {
	if retention <= 0 {
		return errkind.Invalid.Errorf("retention %s is not positive", retention)
	}
	_, err := c.commitPending(ctx, newPendingCommit(&ringpb.Transaction{NewRetentionNanoseconds: int64(retention)}), nil)
	return err
}

// AddMember admits a node to the ring, unless it is a member, and returns the address of a leader that has applied the
// admission. A member calls it for itself when it starts with an empty directory.
func (c *Client) AddMember(ctx context.Context, name, address string) (leaderAddress string, err error) {
	err = c.callLeader(ctx, func(ctx context.Context, target *leader) error {
		leaderAddress = target.address
		return c.config.Transport.Call(ctx, target.address, ringpb.MethodAddMember, &ringpb.Member{Name: name, Address: address}, &ringpb.Empty{})
	})
	return leaderAddress, err
}

// RemoveMember takes a member out of the ring. It fails with errkind.NotPermitted if the running members that remain
// would be no majority.
func (c *Client) RemoveMember(ctx context.Context, name string) error {
	if err := c.CheckMajority(ctx); err != nil { // learns the current membership
		return err
	}
	member, err := c.findMember(name)
	if err != nil {
		return err
	}
	err = c.callLeader(ctx, func(ctx context.Context, target *leader) error {
		return c.config.Transport.Call(ctx, target.address, ringpb.MethodRemoveMember, member, &ringpb.Empty{})
	})
	if isRetryable(err) {
		return errkind.OutcomeUnknown.Errorf("ring member %s may or may not be removed: %w", name, err)
	}
	return err
}

// TrustDisk tells a member in state ringpb.StateVerifying that its disk has lost nothing, so that it votes without a
// proof. If the disk was in fact restored from a copy, acknowledged commits can be lost.
func (c *Client) TrustDisk(ctx context.Context, name string) error {
	if _, err := c.GetStatus(ctx); err != nil { // learns the membership without a majority
		return err
	}
	member, err := c.findMember(name)
	if err != nil {
		return err
	}
	return c.config.Transport.Call(ctx, member.Address, ringpb.MethodTrustDisk, &ringpb.Empty{}, &ringpb.Empty{})
}

// ConfirmStopped tells the leader that a member is not running, so that it commits without that member although too few
// witnesses answer. If the member is in fact running, it can answer reads with outdated pointers.
func (c *Client) ConfirmStopped(ctx context.Context, name string) error {
	status, err := c.GetStatus(ctx)
	if err != nil {
		return err
	}
	reachable := slices.DeleteFunc(status.Members, func(member MemberStatus) bool { return member.State == ringpb.StateUnreachable })
	if slices.ContainsFunc(reachable, func(member MemberStatus) bool { return member.Name == name }) {
		return errkind.NotPermitted.Errorf("ring member %s is running", name)
	}
	for _, member := range reachable { // A leader that has committed nothing yet does not report itself as one.
		if err := c.config.Transport.Call(ctx, member.Address, ringpb.MethodConfirmStopped, &ringpb.Member{Name: name}, &ringpb.Empty{}); !isRetryable(err) {
			return err
		}
	}
	return errkind.Unavailable.Errorf("the ring has no leader; start a majority of its members")
}

func (c *Client) findMember(name string) (*ringpb.Member, error) {
	if member := c.discovery.membership.Load().FindByName(name); member != nil {
		return member, nil
	}
	return nil, errkind.NotFound.Errorf("the ring has no member named %q", name)
}
