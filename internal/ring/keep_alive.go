package ring

import (
	"context"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
)

// On a slow link, heartbeats wait behind large entries for longer than an election timeout. Meanwhile the leader and the
// follower confirm each other over a second connection. Raft's own heartbeat would not do there: each response makes the
// library send the entries again to a follower that it is probing.

const (
	// minBacklogSize is the size of unacknowledged entries from which a follower's silence needs no other explanation.
	minBacklogSize    = 64 << 10
	keepAliveInterval = 3 * tickInterval
)

// backlog is what a leader has sent to a follower since that last had acknowledged everything.
type backlog struct {
	term, lastIndex uint64
	size            int
	keepAliveTime   time.Time
}

func (r *replica) recordBacklogLocked(remote *remoteMember, message *raftpb.Message) {
	if r.gate == nil || len(message.Entries) == 0 {
		return
	}
	if remote.backlog.term != r.gate.Term || r.gate.GetAcknowledgedIndex(remote.memberID) >= remote.backlog.lastIndex {
		remote.backlog = backlog{term: r.gate.Term}
	}
	for _, entry := range message.Entries {
		remote.backlog.lastIndex, remote.backlog.size = entry.GetIndex(), remote.backlog.size+len(entry.Data)
	}
}

// sendKeepAlivesLocked runs at each tick of a leader.
func (r *replica) sendKeepAlivesLocked() {
	for _, member := range r.store.GetMembership().Members {
		remote := r.getRemoteLocked(member.Id)
		sent := &remote.backlog
		if sent.term != r.gate.Term || sent.size < minBacklogSize || r.gate.GetAcknowledgedIndex(member.Id) >= sent.lastIndex ||
			remote.disconnected == nil || min(time.Since(remote.clockSample.arrivalTime), time.Since(sent.keepAliveTime)) < keepAliveInterval {
			continue
		}
		sent.keepAliveTime = time.Now()
		go r.sendKeepAlive(member.Id, remote.address, sent.term)
	}
}

func (r *replica) sendKeepAlive(memberID uint64, address string, term uint64) {
	ctx, cancel := context.WithTimeout(r.lifetime, electionTicks*tickInterval)
	defer cancel()
	var follower ringpb.Header
	err := r.config.Transport.Call(ctx, address, ringpb.MethodKeepAlive, &ringpb.Header{ClusterId: r.clusterID, MemberId: r.memberID, Term: term}, &follower)
	if err != nil || follower.MemberId != memberID {
		return
	}
	r.mutex.Lock()
	defer r.unlockAndSend()
	if r.gate != nil && r.gate.Term == term && r.lifetime.Err() == nil {
		r.getRemoteLocked(memberID).clockSample = clockSample{unixNano: follower.UnixNano, arrivalTime: time.Now()}
		// The library counts the sender of an outdated refusal as active, and does nothing else.
		_ = r.node.Step(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: &memberID, To: &r.memberID, Term: &term, Reject: new(true)})
	}
}

func (r *replica) answerKeepAlive(_ context.Context, leader *ringpb.Header) (*ringpb.Header, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if leader.ClusterId != r.clusterID || leader.Term != r.status.term || leader.MemberId != r.status.leaderID {
		return nil, errkind.Unavailable.Errorf("ring member %s does not follow member %d in term %d", r.config.Name, leader.MemberId, leader.Term)
	}
	r.election.HandleLeaderMessage()
	return &ringpb.Header{MemberId: r.memberID, UnixNano: r.config.Now().UnixNano()}, nil
}
