package witness

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/ring/insync"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/simnet"
)

func TestAlwaysOnWitnessesAloneCanExcludeAMember(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const alwaysOnCount, peerCount = 10, 30
		network := simnet.New(1)
		member := network.NewEndpoint("member", rpc.RoleRing)
		defer member.Close()
		selector := NewSelector(member)
		var peers []*simnet.Endpoint
		for index := range peerCount {
			name := fmt.Sprint("peer", index)
			peers = append(peers, network.NewEndpoint(name, rpc.RolePeer))
			defer peers[index].Close()
			go NewService(name, peers[index]).RunAnnouncements(t.Context(), Candidacy{
				IsAlwaysOn: func() bool { return index < alwaysOnCount }, GetRingAddresses: func() []string { return []string{"member"} },
			})
		}
		var witnesses []*ringpb.Participant
		selectRepeatedly := func(count int, interval time.Duration) {
			for range count {
				time.Sleep(interval)
				selector.ProbePeers(t.Context(), witnesses)
				witnesses = selector.SelectWitnesses(t.Context(), witnesses)
			}
		}
		for index, expectedCount := range []int{15, 15, 14, 12, 10, 8, 6, 4, 4, 2} {
			selectRepeatedly(3, time.Second)
			require.Len(t, witnesses, expectedCount)
			require.Equal(t, alwaysOnCount-index, CountAlwaysOn(witnesses))
			require.GreaterOrEqual(t, CountAlwaysOn(witnesses), insync.GetExclusionQuorum(len(witnesses)))
			require.NoError(t, peers[index].Close())
		}
		selectRepeatedly(50, time.Minute)
		require.Len(t, witnesses, 2)
		require.True(t, slices.ContainsFunc(witnesses, func(witness *ringpb.Participant) bool { return witness.Name == "peer9" }))
		selectRepeatedly(20, time.Minute)
		require.Len(t, witnesses, MaxCount)
	})
}
