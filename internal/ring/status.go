package ring

import (
	"cmp"

	"go.etcd.io/raft/v3"

	"github.com/pumalo/pumalo/internal/ring/ringpb"
)

const removedProblem = "was removed from the ring. Stop it, or restart it with an empty data directory to add it again"

func (r *replica) getStatus() *ringpb.MemberStatus {
	status := &ringpb.MemberStatus{
		Header: r.newHeader(), Membership: r.store.GetMembership(), PointerCount: uint64(r.store.CountPointers()),
		OldestRetainedIndex: uint64(r.store.GetSummary().Horizon), DiskBytes: r.measureDiskSize(),
	}
	self := status.Membership.FindByID(r.memberID)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch {
	case self == nil || r.problem == removedProblem:
		status.State, status.Problem = ringpb.StateRemoved, removedProblem
	case !r.isVerified:
		status.State, status.Problem = ringpb.StateVerifying, r.problem
	case r.isDamaged && !self.IsLearner:
		status.State, status.Problem = ringpb.StateCatchingUp, "has lost data, and does not vote until a leader has sent it again"
	case self.IsLearner:
		status.State = ringpb.StateLearner
	case status.Header.IsLeader:
		status.State = ringpb.StateLeader
	default:
		status.State = ringpb.StateFollower
	}
	if !r.isDamaged {
		status.LogTerm, status.LogIndex = r.status.last.Term, r.status.last.Index
	}
	r.describeStandbyLocked(status)
	switch status.Problem = cmp.Or(status.Problem, r.describeBlockedGateLocked()); {
	case status.Problem != "":
	case r.messenger.isDownloading:
		status.Problem = "is far behind, and downloads the leader's state"
	case r.appender.writingTicks >= stalledWriteTicks:
		status.Problem = "has a slow disk: one write of its log takes more than a second"
	case r.isWaitingForFloorLocked():
		status.Problem = "votes only for a member with a newer log than its own. Start the stopped members. " + r.describeTrustRemedy()
	case r.status.leaderID == raft.None:
		status.Problem = "knows no leader"
	}
	return status
}

// measureDiskSize returns the size of the data directory, without the checkpoints, which are hard links to the state.
func (r *replica) measureDiskSize() uint64 {
	size := r.store.GetDiskSize() // saves listing thousands of files
	for _, name := range []string{logDirectory, incomingDirectory, spoolDirectory, logDirectory + damagedSuffix, stateDirectory + damagedSuffix} {
		size += r.server.directory.sumFileSizes(name)
	}
	return size
}
