package ring

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/pumalo/pumalo/internal/atomicfile"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
	"github.com/pumalo/pumalo/internal/rpc"
)

// A restore or recovery forms a new ring, which peers prefer. The old one must not serve beside it. So the command
// refuses while an old member runs, and an old member that starts later stops for good once it meets the new ring.

const (
	probeTimeout           = 2 * time.Second
	successorProbeInterval = 500 * time.Millisecond

	supersededProblem = "belongs to a ring that a restore or recovery has replaced. Move its data directory away to add it to the new ring, " +
		"or run `pumalo ring recover` on it to return to its state"
)

var errSuperseded = errors.New("a restore or recovery has replaced the ring")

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

// collectMemberships returns the membership of each of addresses at which a member with a state answers.
func collectMemberships(ctx context.Context, transport rpc.Transport, addresses []string) map[string]*ringpb.Membership {
	var mutex sync.Mutex
	memberships := map[string]*ringpb.Membership{}
	goroutine.RunInParallel(slices.Compact(slices.Sorted(slices.Values(addresses))), func(address string) {
		if membership := probeAddress(ctx, transport, address).GetMembership(); membership != nil {
			mutex.Lock()
			defer mutex.Unlock()
			memberships[address] = membership
		}
	})
	return memberships
}

// checkMembersStopped fails if a member with a state answers at config.PreviousAddresses or at an address of previous.
func checkMembersStopped(config Config, previous *ringpb.Membership) error {
	if config.Transport == nil {
		return nil
	}
	if running := collectMemberships(context.Background(), config.Transport, slices.Concat(config.PreviousAddresses, previous.ListAddresses())); len(running) > 0 {
		return errkind.NotPermitted.Errorf("ring members are running at %v, and a new ring would lose their commits: stop them first. "+
			"To replace only this member's disk, start it with an empty data directory instead", slices.Sorted(maps.Keys(running)))
	}
	return nil
}

// watchForSuccessor probes the members that a leader, or a member without one, does not hear from.
func (r *replica) watchForSuccessor() {
	for goroutine.Sleep(r.lifetime, successorProbeInterval) {
		membership := r.store.GetMembership()
		r.mutex.Lock()
		isFollower := r.status.leaderID != r.memberID && r.status.leaderID != raft.None
		addresses := slices.DeleteFunc(slices.Concat(r.config.listInitialAddresses(), membership.ListAddresses()), func(address string) bool {
			return isFollower ||
				slices.ContainsFunc(membership.Members, func(member *ringpb.Member) bool { return member.Address == address && r.isActiveLocked(member.Id) })
		})
		r.mutex.Unlock()
		for _, found := range collectMemberships(r.lifetime, r.config.Transport, addresses) {
			if found.Supersedes(membership) {
				r.stop(errSuperseded)
			}
		}
	}
}

// markSuperseded keeps the member from serving after a restart, when the new ring may be unreachable.
func (d *dataDirectory) markSuperseded() error {
	return errors.Join(atomicfile.WriteUnsynced(d.fs, d.getPath(supersededFileName), nil), atomicfile.SyncDirectory(d.fs, d.root))
}
