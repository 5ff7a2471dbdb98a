package replication

import (
	"context"
	"slices"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/replication/replicationpb"
)

// A member is continuous if it was one of its bucket's first members, or has caught up from a continuous member. A
// bucket whose reachable holders include no continuous member is recreated: it works, but may lack older blocks.
//
// A cluster is initialized once every bucket has had a member, so a vacant bucket has then lost its members. Peers
// pass that fact on in surveys and loads.

func (h *holdings) isClusterInitialized() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.isInitialized
}

// observeInitialization records that the cluster is initialized, if isInitialized is true.
func (h *holdings) observeInitialization(isInitialized bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if isInitialized && !h.isInitialized {
		h.isInitialized = true
		h.saveSignal.Notify()
		h.changeSignal.Notify()
	}
}

// markContinuous has no effect unless this peer is a member of b.
func (h *holdings) markContinuous(b bucket) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if held := &h.buckets[b]; held.state.isMember() && !held.isContinuous {
		held.isContinuous = true
		h.saveSignal.Notify()
	}
}

// getCompleteness tells what it proves that this peer lacks a block of b.
func (h *holdings) getCompleteness(b bucket) (isComplete, isRecreated bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	held := &h.buckets[b]
	return held.state.isComplete(), held.state.isComplete() && !held.isContinuous
}

func (v *bucketView) listContinuousMembers() []*peer {
	return v.selectMembers(func(member memberView) bool { return member.isContinuous })
}

// isOnlyContinuousMember reports whether this peer must stay a member until another has caught up from it.
func (v *bucketView) isOnlyContinuousMember() bool {
	return v.self.isContinuous && !slices.ContainsFunc(v.members, func(member memberView) bool {
		return member.peer != v.self.peer && member.isContinuous && member.state == stateComplete
	})
}

// AcceptLoss declares that the absent holders will not return: it creates the unreachable buckets again, and makes the
// members of the recreated ones continuous. It deletes nothing, and the blocks of a holder that does return are merged.
func (s *Service) AcceptLoss(ctx context.Context) error {
	census, err := s.takeCensus(ctx)
	if err != nil {
		return err
	}
	lost := census.listLostBuckets()
	if err := s.routeCreation(ctx, lost, false); err != nil {
		return err
	}
	payload, _ := (&replicationpb.AcceptLossRequest{Buckets: encodeBuckets(lost)}).MarshalVT() // cannot fail
	if _, err := s.config.Overlay.Multicast(ctx, acceptLossTopic, payload); err != nil {
		return err
	}
	if census, err = s.takeCensus(ctx); err != nil {
		return err
	}
	if count := len(census.listLostBuckets()); count > 0 {
		return errkind.Unavailable.Errorf("the absent holders of %d buckets have not been declared dead yet; try again in 15 minutes", count)
	}
	return nil
}

func (s *Service) handleAcceptLoss(_ context.Context, payload []byte) []byte {
	var request replicationpb.AcceptLossRequest
	if request.UnmarshalVT(payload) != nil {
		return nil
	}
	buckets, _ := s.layout.decodeBuckets(request.Buckets) // a malformed request names no bucket
	for _, b := range buckets {
		s.holdings.markContinuous(b)
	}
	return nil
}
