package ring

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/ring/election"
	"github.com/pumalo/pumalo/internal/ring/insync"
	"github.com/pumalo/pumalo/internal/ring/lease"
	"github.com/pumalo/pumalo/internal/ring/namechange"
	"github.com/pumalo/pumalo/internal/ring/owner"
	"github.com/pumalo/pumalo/internal/ring/recovery"
	"github.com/pumalo/pumalo/internal/ring/relay"
	"github.com/pumalo/pumalo/internal/ring/reservation"
	"github.com/pumalo/pumalo/internal/ring/witness"
)

// role is the part of a replica's Raft state that requests read without a lock.
type role struct {
	term, leaderID uint64
	isLeader       bool // and able to answer: it has applied an entry of its term, and a majority is connected
	isVerified     bool // its term and fence cover everything that it ever promised
	isDamaged      bool // see raftlog.State

	isStandby, hasUndecided bool        // see ringpb.Header
	gate                    *commitGate // of a leader
}

func (r *role) isCurrent() bool { return r.isVerified && !r.isDamaged }

// replica is one run of a member, from opening its storage until closing it.
type replica struct {
	*storage
	server              *Server
	config              Config
	metrics             *metrics
	clusterID, memberID uint64
	incarnation         uint64
	poller              poller

	lifetime context.Context
	stop     context.CancelCauseFunc
	tasks    sync.WaitGroup // every user of storage's files

	role          atomic.Pointer[role]
	leases        atomic.Pointer[lease.Table] // of leadership, for use without the mutex
	slowMemberIDs atomic.Pointer[[]uint64]
	checkpoints   checkpointTable
	reservations  reservation.Table
	owners        owner.Table
	nameChanges   namechange.Table
	pacer         pacer
	requestMeter  relay.Meter
	relay         *relay.Service
	lastMark      mark // owned by the appender

	mutex      sync.Mutex // release it with unlockAndSend
	node       *raft.RawNode
	status     raftStatus
	isVerified bool
	isDamaged  bool
	fence      recovery.Fence
	problem    string // why the member is not verified
	seal       sealState
	appender   appender
	applier    applier
	messenger  messenger
	tail       *insync.Tail
	standby    standby
	comparison comparison
	gate       *commitGate // nil unless the replica is the leader
	leadership *leadership // nil unless the replica is the leader and has applied an entry of its term

	election      *election.Machine
	electionTimer *time.Timer
}

// raftStatus is what the Raft library last reported.
type raftStatus struct {
	term, commit, leaderID uint64
	last                   recovery.Position // synced or not
	membershipChangeIndex  uint64            // of the last such entry that was appended
}

func openReplica(server *Server, onOpenWait func(error)) (*replica, error) {
	r := &replica{server: server, config: server.config, metrics: server.metrics, incarnation: witness.NewIncarnation()}
	r.lifetime, r.stop = context.WithCancelCause(server.lifetime)
	r.relay = relay.New(r.lifetime, r.config.Transport, relayMember{r})
	spool := server.spool.Swap(nil)
	defer spool.close()
	var err error
	if r.storage, err = openStorage(r.config, server.directory, spool, r.stop, onOpenWait); err != nil {
		r.stop(err)
		return nil, err
	}
	if err = r.checkPredecessorStopped(); err == nil {
		err = r.initialize()
	}
	if err != nil {
		r.stop(err)
		return nil, errors.Join(err, r.storage.close())
	}
	for _, task := range []func(){
		r.appendEntries, r.applyEntries, r.runTicks, r.verifyByPolling, r.reviseFloor, r.writeState, r.truncateLog, r.pruneHistory, r.maintainLeases,
		r.maintainWitnesses, r.renewStandbyLeases, r.decideEntries, r.maintainSeal, r.watchForSuccessor, r.compareMembers,
	} {
		r.tasks.Go(task)
	}
	return r, nil
}

func (r *replica) initialize() (err error) {
	highWater := r.server.lastMark
	if !highWater.describes(newMark(r.log)) {
		highWater = r.markFile.read()
	}
	if r.isVerified, err = r.verifyWithMark(highWater); err != nil {
		return err
	}
	if err := r.openSeal(); err != nil {
		return err
	}
	if r.isVerified {
		r.lastMark = newMark(r.log)
		if err := r.markFile.write(r.lastMark); err != nil {
			return err
		}
	}
	if err := r.config.FS.RemoveAll(r.server.directory.getPath(checkpointsDirectory)); err != nil {
		return err
	}
	logState, applied := r.log.GetState(), r.store.GetSummary().Applied
	r.clusterID, r.memberID, r.fence, r.isDamaged = logState.ClusterID, logState.MemberID, logState.Fence, logState.IsDamaged
	r.poller = poller{transport: r.config.Transport, clusterID: r.clusterID, memberID: r.memberID, answerLocally: r.answerPoll}
	r.status = raftStatus{
		term: logState.Term, commit: max(logState.Commit, applied.Index), last: r.log.GetLast(),
		membershipChangeIndex: r.log.GetMembershipChangeIndex(),
	}
	r.tail = insync.NewTail(applied, r.store.GetInSyncSet())
	r.standby.Standby = insync.NewStandby(r.memberID, r.incarnation, r.tail, r.config.LeaseClock)
	if applied.Index < r.status.last.Index {
		entries, err := r.log.Entries.Entries(applied.Index+1, r.status.last.Index+1, math.MaxUint64)
		if err != nil {
			return err
		}
		r.tail.Append(entries)
	}
	r.appender = appender{wakeup: goroutine.NewSignal()}
	r.applier = applier{wakeup: goroutine.NewSignal(), applied: applied}
	r.messenger.remotes = map[uint64]*remoteMember{}
	r.node, err = raft.NewRawNode(&raft.Config{
		ID: r.memberID, Storage: raftStorage{r.log.Entries, r.storage}, Applied: applied.Index,
		ElectionTick: electionTicks, HeartbeatTick: 1,
		MaxSizePerMsg: maxMessageSize, MaxCommittedSizePerReady: 16 << 20, MaxInflightMsgs: 512, MaxInflightBytes: 16 << 20,
		AsyncStorageWrites: true, CheckQuorum: true, PreVote: true, DisableProposalForwarding: true, StepDownOnRemoval: true,
		Logger: &raft.DefaultLogger{Logger: slog.NewLogLogger(r.config.Logger.Handler(), slog.LevelDebug)},
	})
	if err != nil {
		return err
	}
	r.role.Store(&role{})
	r.mutex.Lock()
	defer r.unlockAndSend()
	r.startElectionLocked()
	return nil
}

// close waits for the replica's tasks, after its lifetime has ended.
func (r *replica) close() error {
	r.mutex.Lock() // orders the end of the lifetime with beginTask
	r.electionTimer.Stop()
	r.mutex.Unlock()
	r.tasks.Wait()
	return r.storage.close()
}

// beginTask keeps the storage open until r.tasks.Done is called. It reports false if the replica has ended.
func (r *replica) beginTask() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.beginTaskLocked()
}

func (r *replica) beginTaskLocked() bool {
	if r.lifetime.Err() != nil {
		return false
	}
	r.tasks.Add(1)
	return true
}

// unlockAndSend does the work that the Raft library has ready, releases r.mutex, and sends the outgoing messages.
func (r *replica) unlockAndSend() {
	for {
		for r.node.HasReady() {
			r.handleReadyLocked(r.node.Ready())
		}
		r.updateLeadershipLocked()
		if !r.updateGateLocked() && !r.proposeLocked() {
			break
		}
	}
	r.confirmEntriesLocked()
	r.publishRoleLocked()
	r.sendOutboxAndUnlock()
}

func (r *replica) handleReadyLocked(ready raft.Ready) {
	if ready.SoftState != nil {
		if r.status.leaderID = ready.Lead; ready.Lead != raft.None && ready.Lead != r.memberID {
			r.messenger.lastLeaderID = ready.Lead
		}
	}
	if !raft.IsEmptyHardState(ready.HardState) {
		r.status.term, r.status.commit = ready.GetTerm(), ready.GetCommit()
		r.recordCommitTimesLocked()
	}
	r.tail.Append(ready.Entries)
	for _, entry := range ready.Entries {
		r.status.last = getPosition(entry)
		if entry.GetType() != raftpb.EntryNormal {
			r.status.membershipChangeIndex = entry.GetIndex()
		}
	}
	for _, readState := range ready.ReadStates {
		r.finishConfirmationLocked(readState)
	}
	for _, message := range ready.Messages {
		switch message.GetTo() {
		case raft.LocalAppendThread:
			r.appender.enqueue(message)
		case raft.LocalApplyThread:
			r.applier.enqueue(message)
		default:
			r.enqueueOutgoingLocked(message)
		}
	}
}

func (r *replica) publishRoleLocked() {
	next := role{
		term: r.status.term, leaderID: r.status.leaderID, isVerified: r.isVerified, isDamaged: r.isDamaged,
		isLeader:  r.leadership != nil && !r.messenger.hasLostMajority,
		isStandby: r.standby.isActive && r.status.leaderID == raft.None, hasUndecided: r.standby.hasUndecided, gate: r.gate,
	}
	previous := r.role.Load()
	if next == *previous {
		return
	}
	r.role.Store(new(next))
	setFlag(r.metrics.isLeader, next.isLeader)
	setFlag(r.metrics.hasLeader, next.leaderID != raft.None)
	setFlag(r.metrics.isCurrent, next.isCurrent())
	setFlag(r.metrics.isStandby, next.isStandby)
	r.metrics.term.Set(float64(next.term))
	if next.leaderID != previous.leaderID {
		r.relay.AbandonRequests()
		if next.leaderID != raft.None {
			r.comparison.backoff.RecordChange(time.Now())
		}
		r.config.Logger.Info("ring leader changed", "leader", r.store.GetMembership().FindByID(next.leaderID).GetName(), "term", next.term)
	}
}

// raiseTermLocked moves the replica to term, as a follower without a leader, unless it has reached that term.
func (r *replica) raiseTermLocked(term uint64) {
	if term > r.node.BasicStatus().GetTerm() {
		// The library adopts the term of any message, and a follower then ignores this type.
		_ = r.node.Step(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: new(raft.LocalAppendThread), Term: &term})
	}
}

// waitUntilClosed waits for done, the end of the request or the end of the replica.
func (r *replica) waitUntilClosed(ctx context.Context, done <-chan struct{}) error {
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-r.lifetime.Done():
		return context.Cause(r.lifetime)
	}
}
