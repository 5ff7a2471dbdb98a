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
