package repair

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/replication/bucket"
	"github.com/pumalo/pumalo/internal/replication/holdings"
	"github.com/pumalo/pumalo/internal/replication/peers"
	"github.com/pumalo/pumalo/internal/replication/replicationpb"
	"github.com/pumalo/pumalo/internal/rpc"
)

// surveyTimeout lets a partner answer over a saturated link. The transport fails a call to a silent one after rpc.SilenceTimeout.
const surveyTimeout = 15 * time.Second

// surveyBuckets asks the partners of buckets for their states, with one request to each peer.
func (m *Maintainer) surveyBuckets(buckets []bucket.Number) []*bucketView {
	views, viewsByPartner := make([]*bucketView, len(buckets)), map[*peers.Peer][]*bucketView{}
	for index, b := range buckets {
		held := m.Holdings.GetHolding(b)
		view := &bucketView{bucket: b, self: memberView{m.Peers.Self, held.State, held.Digest, held.MemberSince, held.IsContinuous, held.LastMembers}, byteCount: held.ByteCount}
		if views[index] = view; held.State.IsMember() {
			view.members = append(make([]memberView, 0, bucket.CopyCount), view.self)
		}
		for _, partner := range held.Partners {
			viewsByPartner[partner] = append(viewsByPartner[partner], view)
		}
	}

	var mutex sync.Mutex
	goroutine.RunInParallel(slices.Collect(maps.Keys(viewsByPartner)), func(partner *peers.Peer) {
		shared := viewsByPartner[partner]
		response, err := m.surveyPartner(partner, shared)
		mutex.Lock()
		defer mutex.Unlock()
		for index, view := range shared {
			if err != nil {
				view.unreachable = append(view.unreachable, partner)
			} else if state := bucket.State(response.States[index]); state.IsMember() {
				isContinuous := !slices.Contains(response.DiscontinuousBuckets, uint32(view.bucket))
				view.members = append(view.members, memberView{partner, state, response.Digests[index], response.MemberSince[index], isContinuous,
					replicationpb.DecodeNodeIDs(response.LastMembers[uint32(view.bucket)])})
			} else {
				view.nonMembers = append(view.nonMembers, partner)
			}
		}
	})
	for _, view := range views {
		slices.SortFunc(view.members, func(a, b memberView) int {
			return cmp.Or(cmp.Compare(a.memberSince, b.memberSince), peers.Compare(a.Peer, b.Peer))
		})
		// A node that restarted in another zone answers under both of its contacts.
		view.members = slices.CompactFunc(view.members, func(a, b memberView) bool { return a.ID == b.ID })
	}
	return views
}

func (m *Maintainer) recordSurvey(view *bucketView) {
	removed := view.nonMembers
	if m.Peers.CountCopies(view.listMembers()) >= bucket.CopyCount {
		removed = append(removed, view.unreachable...) // a member that returns introduces itself
	}
	complete := view.listSuccessors()
	if len(complete) == 0 {
		complete = view.listCompleteMembers()
	}
	m.Holdings.RecordSurvey(view.bucket, holdings.SurveyResult{
		Members: view.listMembers(), CompleteMembers: complete,
		IsSettled:        len(view.members) == bucket.CopyCount && len(view.listSuccessors()) == bucket.CopyCount,
		IsRepairDeferred: view.isRepairDeferred,
	}, removed)
}

func (m *Maintainer) surveyPartner(partner *peers.Peer, views []*bucketView) (*replicationpb.SurveyResponse, error) {
	ctx, cancel := context.WithTimeout(m.Lifetime, surveyTimeout)
	defer cancel()
	request := &replicationpb.SurveyRequest{Target: partner.ID[:], Sender: m.Peers.Self.Encoded, IsClusterInitialized: m.Holdings.IsClusterInitialized()}
	for _, view := range views {
		request.Buckets, request.States = append(request.Buckets, uint32(view.bucket)), append(request.States, byte(view.self.state))
	}
	var response replicationpb.SurveyResponse
	if err := m.Peers.CallPeer(ctx, partner, replicationpb.SurveyMethod, request, &response); err != nil {
		return nil, err
	}
	if count := len(views); len(response.States) != count || len(response.Digests) != count || len(response.MemberSince) != count {
		return nil, errkind.Invalid.Errorf("peer %s did not describe each of %d buckets", partner.Name, count)
	}
	// Readers find a peer only at the address that it advertises, although it may still listen at a former one.
	if response.Address != "" && response.Address != partner.Address {
		return nil, errkind.Unavailable.Errorf("peer %s has changed its address from %s to %s", partner.Name, partner.Address, response.Address)
	}
	m.Holdings.ObserveInitialization(response.IsClusterInitialized)
	partner.IsAlwaysOn.Store(response.IsAlwaysOn)
	return &response, nil
}

func (m *Maintainer) handleSurvey(_ context.Context, _ *rpc.Caller, request *replicationpb.SurveyRequest) (*replicationpb.SurveyResponse, error) {
	if err := m.Peers.CheckTarget(request.Target); err != nil {
		return nil, err
	}
	sender, err := m.Peers.DecodePeer(request.Sender)
	if err != nil {
		return nil, err
	}
	buckets, err := m.Layout.DecodeNumbers(request.Buckets)
	if err != nil {
		return nil, err
	}
	count := len(buckets)
	if len(request.States) != count {
		return nil, errkind.Invalid.Errorf("survey has %d states for %d buckets", len(request.States), count)
	}
	response := &replicationpb.SurveyResponse{States: make([]byte, count), Digests: make([]uint64, count), MemberSince: make([]int64, count),
		LastMembers: map[uint32][]byte{}, Address: m.Peers.Self.Address}
	m.Holdings.ObserveInitialization(request.IsClusterInitialized)
	response.IsClusterInitialized, response.IsAlwaysOn = m.Holdings.IsClusterInitialized(), m.Peers.Self.IsAlwaysOn.Load()
	for index, b := range buckets {
		held := m.Holdings.GetHolding(b)
		response.States[index], response.Digests[index], response.MemberSince[index] = byte(held.State), held.Digest, held.MemberSince
		if held.State.IsMember() && !held.IsContinuous {
			response.DiscontinuousBuckets = append(response.DiscontinuousBuckets, uint32(b))
		}
		if held.IsUnverified() {
			response.LastMembers[uint32(b)] = replicationpb.EncodeNodeIDs(held.LastMembers)
		}
		if bucket.State(request.States[index]).IsMember() {
			m.Holdings.AddPartner(buckets[index:index+1], sender)
		}
	}
	return response, nil
}
