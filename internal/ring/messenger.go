package ring

import (
	"context"
	"strings"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/ring/recovery"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
	"github.com/pumalo/pumalo/internal/rpc"
)

// maxUnappliedEntries is the backlog of committed entries at which a follower stops accepting more.
const maxUnappliedEntries = 8192

// remoteMember is what a replica knows of another member from its messages.
type remoteMember struct {
	memberID     uint64
	address      string
	outbox       []*raftpb.Message
	isRecipient  bool
	disconnected <-chan struct{} // of the connection that carried its last message; nil once that has closed

	clockSample clockSample
	backlog     backlog
	synced      recovery.Position // the last entry that it has reported synced as a leader
}

// messenger orders outgoing messages. One goroutine at a time sends, without the replica's mutex.
type messenger struct {
	remotes    map[uint64]*remoteMember // by Raft ID
	recipients []*remoteMember          // those to which an envelope is due
	isSending  bool

	lastLeaderID    uint64 // other than this member
	hasLostMajority bool   // the connections of so many voters have closed that the rest are no majority

	// replicatedIndex is a log index that every member has reached, according to the leader.
	replicatedIndex uint64
	isDownloading   bool
}

func (r *replica) getRemoteLocked(memberID uint64) *remoteMember {
	remote := r.messenger.remotes[memberID]
	if remote == nil {
		remote = &remoteMember{memberID: memberID, address: r.store.GetMembership().FindByID(memberID).GetAddress()}
		r.messenger.remotes[memberID] = remote
	}
	return remote
}

func (r *replica) enqueueOutgoingLocked(message *raftpb.Message) {
	if message.GetType() == raftpb.MsgSnap {
		// The follower downloads by itself. Until it has, the leader repeats this message after each heartbeat.
		r.node.ReportSnapshot(message.GetTo(), raft.SnapshotFailure)
	}
	remote := r.getRemoteLocked(message.GetTo())
	r.recordBacklogLocked(remote, message)
	if count := len(remote.outbox); count > 0 && isSuperseded(remote.outbox[count-1], message) {
		remote.outbox = remote.outbox[:count-1]
	}
	remote.outbox = append(remote.outbox, message)
	r.scheduleEnvelopeLocked(remote)
}

// scheduleEnvelopeLocked sends remote an envelope, even if that has no Raft message.
func (r *replica) scheduleEnvelopeLocked(remote *remoteMember) {
	if !remote.isRecipient {
		remote.isRecipient, r.messenger.recipients = true, append(r.messenger.recipients, remote)
	}
}

// isSuperseded reports whether next tells its recipient everything that previous does.
func isSuperseded(previous, next *raftpb.Message) bool {
	isCumulative := previous.GetType() == raftpb.MsgApp && len(previous.Entries) == 0 ||
		previous.GetType() == raftpb.MsgAppResp && !previous.GetReject() && !next.GetReject()
	return isCumulative && next.GetType() == previous.GetType() && next.GetTerm() == previous.GetTerm() && next.GetIndex() >= previous.GetIndex()
}

func (r *replica) sendOutboxAndUnlock() {
	defer r.mutex.Unlock()
	if r.messenger.isSending {
		return
	}
	r.messenger.isSending = true
	for len(r.messenger.recipients) > 0 && r.lifetime.Err() == nil {
		remote := r.messenger.recipients[0]
		address, messages, envelope := remote.address, remote.outbox, r.newEnvelopeLocked()
		r.messenger.recipients, remote.outbox, remote.isRecipient = r.messenger.recipients[1:], nil, false
		r.mutex.Unlock()
		err := r.sendMessages(address, envelope, messages)
		r.mutex.Lock()
		if err != nil {
			r.node.ReportUnreachable(remote.memberID)
		}
	}
	r.messenger.isSending = false
}

func (r *replica) newEnvelopeLocked() *ringpb.RaftEnvelope {
	confirmed := r.tail.GetConfirmed()
	envelope := &ringpb.RaftEnvelope{
		ClusterId: r.clusterID, SenderId: r.memberID, SenderAddress: r.config.Transport.Address(),
		UnixNano: r.config.Now().UnixNano(), ReplicatedLogIndex: r.messenger.replicatedIndex,
		Incarnation: r.getIncarnationLocked(), ConfirmedTerm: confirmed.Term, ConfirmedIndex: confirmed.Index,
	}
	if synced := r.appender.synced; r.gate != nil && synced.Term == r.gate.Term {
		envelope.SyncedTerm, envelope.SyncedIndex = synced.Term, synced.Index
	}
	r.describeComparisonLocked(envelope)
	return envelope
}

// sendMessages sends envelope at least once, and as often as the size of messages requires.
func (r *replica) sendMessages(address string, envelope *ringpb.RaftEnvelope, messages []*raftpb.Message) error {
	size := 0
	for _, message := range messages {
		if size >= maxMessageSize {
			if err := r.config.Transport.Send(address, ringpb.MethodRaft, envelope); err != nil {
				return err
			}
			envelope.Messages, size = nil, 0
		}
		data, err := proto.Marshal(message)
		if err != nil {
			return err
		}
		envelope.Messages, size = append(envelope.Messages, data), size+len(data)
	}
	return r.config.Transport.Send(address, ringpb.MethodRaft, envelope)
}

func (r *replica) receiveMessages(_ context.Context, caller *rpc.Caller, data []byte) (rpc.Message, error) {
	var envelope ringpb.RaftEnvelope
	if err := envelope.UnmarshalVTUnsafe(data); err != nil || envelope.ClusterId != r.clusterID {
		return nil, errkind.Invalid.Errorf("the Raft message is malformed or belongs to ring %x, expected %x", envelope.ClusterId, r.clusterID)
	}
	messages := make([]*raftpb.Message, len(envelope.Messages))
	for i, encoded := range envelope.Messages {
		messages[i] = &raftpb.Message{}
		if err := proto.Unmarshal(encoded, messages[i]); err != nil || messages[i].GetTo() != r.memberID {
			return nil, errkind.Invalid.Errorf("the Raft message is malformed or addressed to member %d, expected %d", messages[i].GetTo(), r.memberID)
		}
	}

	r.mutex.Lock()
	defer r.unlockAndSend()
	remote := r.getRemoteLocked(envelope.SenderId)
	remote.clockSample = clockSample{unixNano: envelope.UnixNano, arrivalTime: time.Now()}
	if remote.disconnected != caller.Disconnected {
		remote.address = strings.Clone(envelope.SenderAddress) // the field aliases data
		r.watchConnectionLocked(remote, caller.Disconnected)
	}
	if envelope.SenderId == r.status.leaderID {
		r.messenger.replicatedIndex = envelope.ReplicatedLogIndex
	}
	r.receiveComparisonLocked(&envelope)
	remote.synced = recovery.SelectLater(remote.synced, recovery.Position{Term: envelope.SyncedTerm, Index: envelope.SyncedIndex})
	if r.gate != nil {
		if envelope.ConfirmedTerm != r.gate.Term {
			envelope.ConfirmedIndex = 0
		}
		r.recordConfirmationLocked(envelope.SenderId, envelope.Incarnation, envelope.ConfirmedIndex)
	}
	for _, message := range messages {
		if r.isVerified && r.prepareMessageLocked(message) {
			r.stepLocked(message)
		}
	}
	return nil, nil
}

// prepareMessageLocked applies the rules that the Raft library lacks, and reports whether to step message.
func (r *replica) prepareMessageLocked(message *raftpb.Message) bool {
	switch message.GetType() {
	case raftpb.MsgPreVote, raftpb.MsgVote:
		return r.prepareVoteLocked(message)
	case raftpb.MsgTimeoutNow:
		return r.election.MayCampaign(r.getElectionViewLocked())
	case raftpb.MsgAppResp:
		if message.GetReject() && message.GetTerm() == r.status.term {
			r.detectLostEntriesLocked(message)
		}
	case raftpb.MsgHeartbeat:
		r.noteLeaderContactLocked(message)
		// The leader may count on entries that this member has lost. Only a log that ends in the leader's term is
		// certainly a prefix of the leader's.
		if r.status.last.Term != message.GetTerm() {
			message.Commit = nil
		} else if message.GetCommit() > r.status.last.Index {
			message.Commit = new(r.status.last.Index)
		}
	case raftpb.MsgApp:
		r.noteLeaderContactLocked(message)
		return r.status.commit-r.applier.applied.Index < maxUnappliedEntries
	case raftpb.MsgSnap:
		if message.GetSnapshot().GetMetadata().GetIndex() > r.status.commit {
			r.startDownloadLocked(r.getRemoteLocked(message.GetFrom()).address)
			return false
		}
	}
	return true
}

// startDownloadLocked fetches the state of the member at address, and then ends the replica to install it.
func (r *replica) startDownloadLocked(address string) {
	if r.messenger.isDownloading || !r.beginTaskLocked() {
		return
	}
	r.messenger.isDownloading = true
	go func() {
		defer r.tasks.Done()
		err := r.server.downloadState(r.lifetime, address)
		if err == nil {
			r.stop(errStateReceived)
			return
		}
		r.server.reportAndWait("is behind and cannot fetch the state", err)
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.messenger.isDownloading = false
	}()
}
