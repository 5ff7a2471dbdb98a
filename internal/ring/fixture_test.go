package ring_test

import (
	"context"
	"encoding/binary"
	"flag"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/ring/ringclient"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
	"github.com/pumalo/pumalo/internal/ring/ringtest"
	"github.com/pumalo/pumalo/internal/simnet"
)

const (
	callTimeout   = 30 * time.Second
	clientAddress = "ring-client1"
	oneWayDelay   = 200 * time.Microsecond
)

var shouldLog = flag.Bool("ring.log", false, "print the members' logs")

// fixture is a ring on a fake clock, with one client and one identity whose versions count upward.
type fixture struct {
	*ringtest.Cluster
	t        *testing.T
	client   *ringclient.Client
	identity id.Identity
	counter  uint64
}

func runWithRing(t *testing.T, options ringtest.Options, test func(*fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		options.Network = simnet.New(1)
		options.Network.SetConditions(simnet.Conditions{MinimumDelay: oneWayDelay, MaximumDelay: oneWayDelay})
		if *shouldLog && options.Logger == nil {
			options.Logger = slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelDebug}))
		}
		cluster := ringtest.Start(t, options)
		test(&fixture{Cluster: cluster, t: t, client: cluster.NewClient(nil), identity: id.NewIdentity()})
	})
}

func newVersion(counter uint64) (version id.Version) {
	binary.LittleEndian.PutUint64(version[:], counter)
	return version
}

func newSwap(identity id.Identity, expected, next uint64) *pointer.Transaction {
	return &pointer.Transaction{Swaps: []pointer.Swap{{Identity: identity, Expected: newVersion(expected), New: newVersion(next)}}}
}

func (f *fixture) newContext() context.Context {
	ctx, cancel := context.WithTimeout(f.t.Context(), callTimeout)
	f.t.Cleanup(cancel)
	return ctx
}

func (f *fixture) tryCommit(transaction *pointer.Transaction) error {
	_, err := f.client.Commit(f.newContext(), transaction)
	return err
}

func (f *fixture) mustCommit(transaction *pointer.Transaction) pointer.Commit {
	f.t.Helper()
	commit, err := f.client.Commit(f.newContext(), transaction)
	require.NoError(f.t, err)
	return commit
}

// incrementCounter fails if any earlier increment was lost.
func (f *fixture) incrementCounter() pointer.Commit {
	f.t.Helper()
	f.counter++
	return f.mustCommit(newSwap(f.identity, f.counter-1, f.counter))
}

func (f *fixture) readPointer(identity id.Identity) pointer.Pointer {
	f.t.Helper()
	pointers, _, err := f.client.Read(f.newContext(), []id.Identity{identity})
	require.NoError(f.t, err)
	return pointers[0]
}

func (f *fixture) waitForStatus(description string, isReached func(ringclient.Status) bool) ringclient.Status {
	f.t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(20 * time.Millisecond) {
		status, _ := f.client.GetStatus(f.t.Context())
		if isReached(status) {
			return status
		}
		require.True(f.t, time.Now().Before(deadline), "timeout waiting until %s: %+v", description, status)
	}
}

func (f *fixture) waitForLeader() *ringtest.Member {
	f.t.Helper()
	status := f.waitForStatus("there is a leader", func(status ringclient.Status) bool { return status.Leader != "" })
	return f.Members[slices.Index(f.GetAddresses(), status.Leader)]
}

func (f *fixture) listFollowers() []*ringtest.Member {
	f.t.Helper()
	leader := f.waitForLeader()
	return slices.DeleteFunc(slices.Clone(f.Members), func(member *ringtest.Member) bool { return member == leader })
}

// waitUntilHealthy waits for exactly voterCount members, all of them voters that have applied every commit.
func (f *fixture) waitUntilHealthy(voterCount int) ringclient.Status {
	f.t.Helper()
	status := f.waitForStatus("every member is healthy", func(status ringclient.Status) bool {
		return status.Leader != "" && len(status.Members) == voterCount && !slices.ContainsFunc(status.Members, func(member ringclient.MemberStatus) bool {
			isServing := member.State == ringpb.StateLeader || member.State == ringpb.StateFollower
			return !isServing || !member.IsVoter || member.Problem != "" || member.CommitIndex != status.CommitIndex
		})
	})
	time.Sleep(time.Second) // the client notices the end of an outage
	return status
}

// partition cuts the given addresses off from the other members and from the client, unless that is among them.
func (f *fixture) partition(side ...string) {
	for _, inside := range side {
		for _, outside := range append(f.GetAddresses(), clientAddress) {
			if !slices.Contains(side, outside) {
				f.Network.SetReachable(inside, outside, false)
				f.Network.SetReachable(outside, inside, false)
			}
		}
	}
}

// measureDuration returns the time that action takes on the fake clock.
func measureDuration(action func()) time.Duration {
	startTime := time.Now()
	action()
	return time.Since(startTime)
}
