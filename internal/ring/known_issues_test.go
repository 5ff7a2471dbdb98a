package ring_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/ring/ringclient"
	"github.com/pumalo/pumalo/internal/ring/ringtest"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/testenv"
)

func (f *fixture) checkCounterIsReadable(ctx context.Context, client *ringclient.Client) error {
	pointers, _, err := client.ReadLeased(ctx, []id.Identity{f.identity})
	if err == nil && pointers[0].Version != newVersion(f.counter) {
		return fmt.Errorf("read version %s, expected %s", pointers[0].Version, newVersion(f.counter))
	}
	return err
}

func TestMajorityCommitsAfterAMemberAndMostWitnessesFail(t *testing.T) {
	runInSync(t, withWitnesses, func(f *fixture) {
		follower := f.listFollowers()[0]
		for _, witness := range f.Witnesses[:3] {
			witness.Kill()
		}
		follower.Kill()
		testenv.ExpectFailure(f.t, "member-and-witnesses-block-majority", callTimeout, func(ctx context.Context) error {
			_, err := f.client.Commit(ctx, newSwap(f.identity, 1, 2))
			return err
		})
	})
}

func TestUnusedRestoreThatStartsFirstLosesNoCommit(t *testing.T) {
	runWithRing(t, ringtest.Options{}, func(f *fixture) {
		restored, oldMembers := restoreBesideLaterCommits(f)
		restored.Start()
		time.Sleep(5 * time.Second)
		for _, member := range oldMembers {
			member.Start()
		}
		time.Sleep(5 * time.Second)
		client := f.NewClient(nil)
		testenv.ExpectFailure(f.t, "unused-restore-that-starts-first-replaces-the-ring", callTimeout, func(ctx context.Context) error {
			return f.checkCounterIsReadable(ctx, client)
		})
	})
}

func TestRestartedMinorityAnswersCurrentReads(t *testing.T) {
	runInSync(t, withWitnesses, func(f *fixture) {
		for _, member := range f.Members {
			member.Kill()
		}
		f.Members[0].Start()
		testenv.ExpectFailure(f.t, "minority-cannot-prove-current-reads", callTimeout, func(ctx context.Context) error {
			return f.checkCounterIsReadable(ctx, f.client)
		})
	})
}

func TestPeerWhoseClockHasStoppedReadsTheCurrentVersion(t *testing.T) {
	runInSync(t, withWitnesses, func(f *fixture) {
		endpoint := f.Network.NewEndpoint(holderAddress, rpc.RolePeer)
		defer endpoint.Close()
		reader := ringclient.New(ringclient.Config{Transport: endpoint, Addresses: f.GetAddresses(), LeaseClock: func() time.Duration { return time.Hour }})
		defer reader.Close()
		for range 3 {
			require.NoError(f.t, f.checkCounterIsReadable(f.newContext(), reader))
			time.Sleep(10 * oneWayDelay)
		}
		f.separate([]string{holderAddress}, f.GetAddresses())
		f.incrementCounter()
		f.Network.Heal()
		testenv.ExpectFailure(f.t, "lease-on-stopped-clock", callTimeout, func(ctx context.Context) error { return f.checkCounterIsReadable(ctx, reader) })
	})
}
