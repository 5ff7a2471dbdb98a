package enrollment

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/enrollment/enrollmentpb"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/pki"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/ring/ringtest"
	"github.com/pumalo/pumalo/internal/rpc"
)

func newPeerNode(name string, formatLevel uint32) Node {
	return Node{Name: name, Role: rpc.RolePeer, PublicKey: pki.GetPublicKey(pki.GenerateKey()), FormatLevel: formatLevel}
}

// checkInAtLevelOne sends every server the request of a release that has no format levels.
func checkInAtLevelOne(agent *Agent) (err error) {
	for _, address := range serverAddresses {
		err = agent.transport.Call(context.Background(), address, checkInMethod, &enrollmentpb.CheckInRequest{}, &enrollmentpb.CheckInResponse{})
	}
	time.Sleep(time.Second)
	return err
}

func TestPeerOfNewClusterLearnsAndSavesHighestFormatLevel(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		agent := newFixture(t).newAgent("peer1")
		agent.FindSeeds(t.Context())
		saved, err := pki.LoadCredentials(agent.identity.Directory)
		require.NoError(t, err)
		require.EqualValues(t, pki.MaxFormatLevel, saved.GetFormatLevel())
	})
}

func TestFormatLevelWaitsForEveryEnrolledNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, newPeerNode("retired", 1))
		upgraded, rolledBack := f.newAgent("upgraded"), f.newAgent("rolled-back")
		f.startTask(upgraded.Run)
		rolledBack.FindSeeds(t.Context())
		time.Sleep(time.Minute)
		require.EqualValues(t, 1, upgraded.identity.Credentials.GetFormatLevel(), "a stopped node holds the level back")

		require.NoError(t, checkInAtLevelOne(rolledBack))
		require.NoError(t, RevokeNode(t.Context(), f.ring.NewClient(nil), "retired"))
		time.Sleep(time.Minute)
		require.EqualValues(t, 1, upgraded.identity.Credentials.GetFormatLevel(), "a node that was rolled back holds the level back")

		rolledBack.FindSeeds(t.Context())
		time.Sleep(2*refreshInterval + checkInInterval)
		require.EqualValues(t, pki.MaxFormatLevel, upgraded.identity.Credentials.GetFormatLevel())
		require.ErrorIs(t, checkInAtLevelOne(rolledBack), errkind.Unsupported)
		require.ErrorIs(t, registerNode(t.Context(), f.ring.NewClient(nil), newPeerNode("late", 1), true), errkind.Unsupported)
	})
}

func TestNodeOfThePreviousReleaseHoldsTheFormatLevelBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ring, node := ringtest.Start(t, ringtest.Options{}).NewClient(nil), newPeerNode("previous", pki.MaxFormatLevel-1)
		require.NoError(t, registerNode(t.Context(), ring, node, true))
		level, outdatedNames, err := raiseClusterLevel(t.Context(), ring)
		require.NoError(t, err)
		require.Less(t, level, uint32(pki.MaxFormatLevel))
		require.Equal(t, []string{node.Name}, outdatedNames)

		node.FormatLevel = pki.MaxFormatLevel
		require.NoError(t, registerNode(t.Context(), ring, node, false))
		level, _, err = raiseClusterLevel(t.Context(), ring)
		require.NoError(t, err)
		require.EqualValues(t, pki.MaxFormatLevel, level)
	})
}

func TestDowngradedPeerCannotUseTheRing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		agent := f.newAgent("peer1")
		callRing := func(address string) error {
			return agent.transport.Call(t.Context(), address, gatedMethod, &enrollmentpb.FormatLevel{}, &enrollmentpb.FormatLevel{})
		}
		require.Error(t, checkInAtLevelOne(agent))
		require.ErrorContains(t, callRing(serverAddresses[0]), "upgrade pumalo")
		f.startTask(agent.Run)
		time.Sleep(time.Second)
		for _, address := range serverAddresses {
			require.NoError(t, callRing(address))
		}
	})
}

// interceptingRing calls beforeCommit before each commit.
type interceptingRing struct {
	pointer.Ring
	beforeCommit func()
}

func (r interceptingRing) Commit(ctx context.Context, transaction *pointer.Transaction) (pointer.Commit, error) {
	r.beforeCommit()
	return r.Ring.Commit(ctx, transaction)
}

func TestRaiseAndEnrollmentOfOutdatedNodeExcludeEachOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ring, node := ringtest.Start(t, ringtest.Options{}).NewClient(nil), newPeerNode("outdated", 1)
		level, _, err := raiseClusterLevel(t.Context(), interceptingRing{ring, func() { require.NoError(t, registerNode(t.Context(), ring, node, true)) }})
		require.ErrorIs(t, err, errkind.Stale)
		require.EqualValues(t, 1, level)

		require.NoError(t, RevokeNode(t.Context(), ring, node.Name))
		require.ErrorIs(t, registerNode(t.Context(), interceptingRing{ring, func() {
			_, _, err := raiseClusterLevel(t.Context(), ring)
			require.NoError(t, err)
		}}, newPeerNode("outdated", 1), true), errkind.Unsupported)
	})
}
