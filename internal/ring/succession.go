package ring

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/pumalo/pumalo/internal/atomicfile"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
	"github.com/pumalo/pumalo/internal/rpc"
)

// A restore or recovery forms a new ring, which peers prefer. The old one must not serve beside it. So the command
// refuses while an old member runs, the new ring yields before its first save if the old one has a leader or later commits, and
// otherwise an old member yields once it meets the new ring.

const (
	probeTimeout           = 2 * time.Second
	successorProbeInterval = 500 * time.Millisecond

	supersededProblem = "has stopped serving, because it met another ring of this cluster after a restore or recovery. Move its data directory away " +
		"to add it to that ring. To use its own state instead, stop that ring and run `pumalo ring recover` on it"
)

var errSuperseded = errors.New("another ring of the cluster takes precedence")

// probeAddress returns nil if no member answers. The response has a membership if the member has a state.
func probeAddress(ctx context.Context, transport rpc.Transport, address string) *ringpb.ProbeResponse {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	response := &ringpb.ProbeResponse{}
	if transport.Call(ctx, address, ringpb.MethodProbe, &ringpb.ProbeRequest{}, response) != nil {
		return nil
	}
	return response
}

// probeAddresses returns the response of each of addresses at which a member with a state answers.
func probeAddresses(ctx context.Context, transport rpc.Transport, addresses []string) map[string]*ringpb.ProbeResponse {
	var mutex sync.Mutex
	responses := map[string]*ringpb.ProbeResponse{}
	goroutine.RunInParallel(slices.Compact(slices.Sorted(slices.Values(addresses))), func(address string) {
		if response := probeAddress(ctx, transport, address); response.GetMembership() != nil {
			mutex.Lock()
			defer mutex.Unlock()
			responses[address] = response
		}
	})
	return responses
}

// checkMembersStopped fails if a member with a state answers at config.PreviousAddresses or at an address of previous.
func checkMembersStopped(config Config, previous *ringpb.Membership) error {
	if config.Transport == nil {
		return nil
	}
	if running := probeAddresses(context.Background(), config.Transport, slices.Concat(config.PreviousAddresses, previous.ListAddresses())); len(running) > 0 {
		return errkind.NotPermitted.Errorf("ring members are running at %v, and a new ring would lose their commits: stop them first. "+
			"To replace only this member's disk, start it with an empty data directory instead", slices.Sorted(maps.Keys(running)))
	}
	return nil
}

// checkPredecessorStopped fails if this member is a restored ring by itself that has committed no save, and the ring that it
// would replace is serving, or has committed since the restore.
// The verdict lasts, or the member would take over at that ring's next election.
func (r *replica) checkPredecessorStopped() error {
	membership := r.store.GetMembership()
	if membership.RestoredIndex == 0 || len(membership.Members) > 1 || r.mayHaveSaves(id.CommitIndex(membership.RestoredIndex)) {
		return nil
	}
	for address, found := range probeAddresses(r.lifetime, r.config.Transport, r.config.listInitialAddresses()) {
		if (found.Header.GetIsLeader() || hasCommitAfterRestore(found.Header, membership)) && membership.Supersedes(found.Membership) {
			r.config.Logger.Error("the ring that this member's restored data would replace has a leader or later commits", "address", address)
			return errors.Join(errSuperseded, r.server.directory.markSuperseded())
		}
	}
	return nil
}

// hasCommitAfterRestore reports whether the last commit in header is later than the restore that formed restored. A restore
// raises the membership's version to the Unix time in microseconds, unless it had no clock or was made by an earlier release.
func hasCommitAfterRestore(header *ringpb.Header, restored *ringpb.Membership) bool {
	restoreTime := time.UnixMicro(int64(restored.Version)).UTC()
	return restoreTime.Year() > 1970 && time.Unix(0, header.GetCommitUnixNano()).After(restoreTime)
}

// mayHaveSaves reports whether the state, or the log that is not applied yet, changes a pointer after restoredIndex.
func (r *replica) mayHaveSaves(restoredIndex id.CommitIndex) bool {
	var entries []*raftpb.Entry
	if appliedIndex, lastIndex := r.store.GetSummary().Applied.Index, r.log.GetLast().Index; appliedIndex < lastIndex {
		entries, _ = r.log.Entries.Entries(appliedIndex+1, lastIndex+1, math.MaxUint64) // alignLog has made the log continue the state
	}
	for _, entry := range entries {
		var decoded ringpb.Entry
		if entry.GetType() != raftpb.EntryNormal || decoded.UnmarshalVTUnsafe(entry.Data) != nil {
			continue
		}
		for _, encoded := range decoded.Batches {
			batch, _ := ringpb.DecodeBatch(encoded) // The leader has validated it.
			if slices.ContainsFunc(batch.GetTransactions(), func(transaction *ringpb.Transaction) bool { return len(transaction.Swaps) > 0 }) {
				return true
			}
		}
	}
	return r.store.HasSwapAfter(restoredIndex)
}

// watchForSuccessor probes the members that a leader, or a member without one, does not hear from.
func (r *replica) watchForSuccessor() {
	for goroutine.Sleep(r.lifetime, successorProbeInterval) {
		membership := r.store.GetMembership()
		r.mutex.Lock()
		isFollower := r.status.leaderID != r.memberID && r.status.leaderID != raft.None
		addresses := slices.DeleteFunc(membership.ListAddresses(), func(address string) bool {
			return isFollower ||
				slices.ContainsFunc(membership.Members, func(member *ringpb.Member) bool { return member.Address == address && r.isActiveLocked(member.Id) })
		})
		r.mutex.Unlock()
		for _, found := range probeAddresses(r.lifetime, r.config.Transport, addresses) {
			if found.Membership.Supersedes(membership) {
				r.stop(errSuperseded)
			}
		}
	}
}

// markSuperseded keeps the member from serving after a restart, when the new ring may be unreachable.
func (d *dataDirectory) markSuperseded() error {
	return errors.Join(atomicfile.WriteUnsynced(d.fs, d.getPath(supersededFileName), nil), atomicfile.SyncDirectory(d.fs, d.root))
}
