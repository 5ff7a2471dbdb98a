package replication

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/replication/replicationpb"
	"github.com/pumalo/pumalo/internal/rpc"
)

const surveyTimeout = 3 * time.Second

// memberView is one holder's state of a bucket.
type memberView struct {
	*peer
	state        bucketState
	digest       uint64
	memberSince  int64
	isContinuous bool
}

// bucketView is what one survey has learned of a bucket that this peer holds.
type bucketView struct {
	bucket      bucket
	self        memberView
	byteCount   int64
	members     []memberView // the reachable members, possibly with this peer, from the oldest to the newest
	unreachable []*peer
	nonMembers  []*peer
}

func (v *bucketView) selectMembers(isSelected func(memberView) bool) []*peer {
	var selected []*peer
	for _, member := range v.members {
		if isSelected(member) {
			selected = append(selected, member.peer)
		}
	}
	return selected
}

func (v *bucketView) listMembers() []*peer {
	return v.selectMembers(func(memberView) bool { return true })
}

func (v *bucketView) listCompleteMembers() []*peer {
	return v.selectMembers(func(member memberView) bool { return member.state.isComplete() })
}

// surveyBuckets asks the partners of buckets for their states, with one request to each peer.
func (s *Service) surveyBuckets(buckets []bucket) []*bucketView {
	views, viewsByPartner := make([]*bucketView, len(buckets)), map[*peer][]*bucketView{}
	s.holdings.mu.Lock()
	for index, b := range buckets {
		held := &s.holdings.buckets[b]
		view := &bucketView{bucket: b, self: memberView{s.self, held.state, held.digest, held.memberSince, held.isContinuous}, byteCount: held.byteCount}
		if views[index] = view; held.state.isMember() {
			view.members = append(make([]memberView, 0, CopyCount), view.self)
		}
		for _, partner := range held.partners {
			viewsByPartner[partner] = append(viewsByPartner[partner], view)
		}
	}
	s.holdings.mu.Unlock()

	var mutex sync.Mutex
	goroutine.RunInParallel(slices.Collect(maps.Keys(viewsByPartner)), func(partner *peer) {
		shared := viewsByPartner[partner]
		response, err := s.surveyPartner(partner, shared)
		mutex.Lock()
		defer mutex.Unlock()
		for index, view := range shared {
			if err != nil {
				view.unreachable = append(view.unreachable, partner)
			} else if state := bucketState(response.States[index]); state.isMember() {
				isContinuous := !slices.Contains(response.DiscontinuousBuckets, uint32(view.bucket))
				view.members = append(view.members, memberView{partner, state, response.Digests[index], response.MemberSince[index], isContinuous})
			} else {
				view.nonMembers = append(view.nonMembers, partner)
			}
		}
	})
	for _, view := range views {
		slices.SortFunc(view.members, func(a, b memberView) int {
			return cmp.Or(cmp.Compare(a.memberSince, b.memberSince), comparePeers(a.peer, b.peer))
		})
		// A node that restarted in another zone answers under both of its contacts.
		view.members = slices.CompactFunc(view.members, func(a, b memberView) bool { return a.ID == b.ID })
		removed := view.nonMembers
		if s.countCopies(view.listMembers()) >= CopyCount {
			removed = append(removed, view.unreachable...) // a member that returns introduces itself
		}
		s.holdings.recordSurvey(view.bucket, len(view.members) == CopyCount && len(view.listSuccessors()) == CopyCount, removed)
	}
	return views
}

func (s *Service) surveyPartner(partner *peer, views []*bucketView) (*replicationpb.SurveyResponse, error) {
	ctx, cancel := context.WithTimeout(s.lifetime, surveyTimeout)
	defer cancel()
	request := &replicationpb.SurveyRequest{Target: partner.ID[:], Sender: s.self.encoded, IsClusterInitialized: s.holdings.isClusterInitialized()}
	for _, view := range views {
		request.Buckets, request.States = append(request.Buckets, uint32(view.bucket)), append(request.States, byte(view.self.state))
	}
	var response replicationpb.SurveyResponse
	if err := s.callPeer(ctx, partner, surveyMethod, request, &response); err != nil {
		return nil, err
	}
	if count := len(views); len(response.States) != count || len(response.Digests) != count || len(response.MemberSince) != count {
		return nil, errkind.Invalid.Errorf("peer %s did not describe each of %d buckets", partner.Name, count)
	}
	s.holdings.observeInitialization(response.IsClusterInitialized)
	return &response, nil
}

func (s *Service) handleSurvey(_ context.Context, _ *rpc.Caller, request *replicationpb.SurveyRequest) (*replicationpb.SurveyResponse, error) {
	if err := s.checkTarget(request.Target); err != nil {
		return nil, err
	}
	sender, err := s.decodePeer(request.Sender)
	if err != nil {
		return nil, err
	}
	buckets, err := s.layout.decodeBuckets(request.Buckets)
	if err != nil {
		return nil, err
	}
	count := len(buckets)
	if len(request.States) != count {
		return nil, errkind.Invalid.Errorf("survey has %d states for %d buckets", len(request.States), count)
	}
	response := &replicationpb.SurveyResponse{States: make([]byte, count), Digests: make([]uint64, count), MemberSince: make([]int64, count)}
	s.holdings.observeInitialization(request.IsClusterInitialized)
	s.holdings.mu.Lock()
	defer s.holdings.mu.Unlock()
	response.IsClusterInitialized = s.holdings.isInitialized
	for index, b := range buckets {
		held := &s.holdings.buckets[b]
		response.States[index], response.Digests[index], response.MemberSince[index] = byte(held.state), held.digest, held.memberSince
		if held.state.isMember() && !held.isContinuous {
			response.DiscontinuousBuckets = append(response.DiscontinuousBuckets, uint32(b))
		}
		if bucketState(request.States[index]).isMember() {
			held.addPartner(sender)
		}
	}
	return response, nil
}
