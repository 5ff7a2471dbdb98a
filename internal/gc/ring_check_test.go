package gc_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/gc"
	"github.com/pumalo/pumalo/internal/gc/gcpb"
	"github.com/pumalo/pumalo/internal/rpc"
)

func TestNoCycleRunsWhileAPeerUsesAnotherRing(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		garbage, current := f.saveGarbageAndCurrent()
		f.hasOtherRing.Store(true)
		_, err := f.collectors[0].Collect(t.Context(), gc.Options{})
		require.ErrorContains(t, err, f.Peers[5].Name+" uses another ring")
		_, err = f.collectors[5].Collect(t.Context(), gc.Options{})
		require.ErrorContains(t, err, "uses another ring")
		f.requireStored(garbage.hashes)

		markMethod := &rpc.Method{ID: 500, Name: "gc.Mark", Callers: rpc.RolePeer}
		request := &gcpb.MarkRequest{PartitionCount: 1, RingId: f.tree.Ring.GetRingID()}
		require.ErrorContains(t, f.Peers[0].Endpoint.Call(t.Context(), f.Peers[5].Name, markMethod, request, &gcpb.MarkResponse{}), "uses another ring")

		f.hasOtherRing.Store(false)
		f.collectGarbage()
		f.requireDeleted(garbage.hashes)
		f.requireStored(current.hashes)
	})
}

func TestNoPeerJoinsTheCycleOfAnEarlierReleaseOnARestoredRing(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.saveGarbageAndCurrent()
		// The other peers have not heard of this epoch yet.
		epoch := f.tree.Ring.GetEpoch()
		for ; epoch < 10; epoch++ {
			_, err := f.tree.Ring.AdvanceEpoch(t.Context(), epoch)
			require.NoError(t, err)
		}
		for _, isOtherRing := range []bool{false, true} {
			request := &gcpb.BeginRequest{Cycle: uint64(epoch), EpochLimit: uint32(epoch) - 1, IsErasing: true, AppliesEpochHolds: true}
			if isOtherRing {
				request.Cycle, request.EpochLimit = request.Cycle+1, request.EpochLimit+1<<16
			}
			payload, err := request.MarshalVT()
			require.NoError(t, err)
			result, err := f.Peers[0].Overlay.Multicast(t.Context(), "gc.Begin", payload)
			require.NoError(t, err)
			require.GreaterOrEqual(t, len(result.Replies), len(f.Peers))
			for _, reply := range result.Replies {
				var response gcpb.BeginResponse
				require.NoError(t, response.UnmarshalVT(reply.Payload))
				require.Equal(t, isOtherRing, response.Subscription == nil, "expected a subscription only for this peer's ring")
				require.Equal(t, isOtherRing, response.OldestUploadEpoch != nil, "expected an upload epoch that stops the erasure")
			}
		}
	})
}
