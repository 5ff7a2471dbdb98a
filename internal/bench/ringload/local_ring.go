package ringload

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/localcluster"
	"github.com/pumalo/pumalo/internal/node"
	"github.com/pumalo/pumalo/internal/ring/ringclient"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
)

// LocalRing is the System of a local cluster's ring members.
type LocalRing struct {
	cluster      *localcluster.Cluster
	clients      []*node.Administrator
	hasWitnesses bool
}

// NewLocalRing returns the System of cluster, which is not running yet.
func NewLocalRing(cluster *localcluster.Cluster) *LocalRing { return &LocalRing{cluster: cluster} }

// Start starts the members, and witnessCount idle peers. It returns once every member is in sync, if there are any.
func (l *LocalRing) Start(ctx context.Context, witnessCount int) error {
	peers := l.cluster.GetPeers()[:witnessCount]
	l.hasWitnesses = witnessCount > 0
	for _, stage := range [][]*localcluster.Node{l.cluster.GetRingMembers(), peers[:min(1, witnessCount)], peers} {
		if err := l.cluster.Start(ctx, stage...); err != nil {
			return err
		}
	}
	if _, err := l.Connect(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	_, err := l.WaitUntilHealthy(ctx)
	return err
}

// Close closes the clients.
func (l *LocalRing) Close() (err error) {
	for _, client := range l.clients {
		err = errors.Join(err, client.Close())
	}
	return err
}

func (l *LocalRing) getMember(memberIndex int) *localcluster.Node {
	return l.cluster.GetRingMembers()[memberIndex]
}

// Connect implements System.
func (l *LocalRing) Connect() (Client, error) {
	config, err := node.LoadConfig(l.getMember(0).ConfigPath)
	if err != nil {
		return nil, err
	}
	client, err := node.NewAdministrator(config)
	if err != nil {
		return nil, err
	}
	l.clients = append(l.clients, client)
	return client.Ring, nil
}

// WaitUntilHealthy implements System.
func (l *LocalRing) WaitUntilHealthy(ctx context.Context) (leaderIndex int, err error) {
	var targetIndex id.CommitIndex
	for {
		status, _ := l.clients[0].Ring.GetStatus(ctx) // without an answer it has no leader
		if targetIndex == 0 {
			targetIndex = status.CommitIndex
		}
		leaderIndex = slices.IndexFunc(l.cluster.GetRingMembers(), func(member *localcluster.Node) bool { return member.Name == status.Leader })
		if leaderIndex >= 0 && !slices.ContainsFunc(status.Members, func(member ringclient.MemberStatus) bool {
			isJoining := l.hasWitnesses && !member.IsInSync && !member.IsSlow // A slow member is not in sync until the load ends.
			return member.CommitIndex < targetIndex || isJoining || member.State != ringpb.StateLeader && member.State != ringpb.StateFollower
		}) {
			return leaderIndex, nil
		}
		if err := newSleepAction(50 * time.Millisecond)(ctx); err != nil {
			return 0, fmt.Errorf("wait for the members %+v: %w", status.Members, err)
		}
	}
}

// GetPID implements System.
func (l *LocalRing) GetPID(memberIndex int) int { return l.getMember(memberIndex).PID }

// GetDataDirectory implements System.
func (l *LocalRing) GetDataDirectory(memberIndex int) string {
	return l.getMember(memberIndex).DataDirectory
}

// KillMember implements System.
func (l *LocalRing) KillMember(ctx context.Context, memberIndex int) error {
	return l.cluster.Kill(ctx, l.getMember(memberIndex))
}

// StartMember implements System.
func (l *LocalRing) StartMember(ctx context.Context, memberIndex int) error {
	return l.cluster.Start(ctx, l.getMember(memberIndex))
}
