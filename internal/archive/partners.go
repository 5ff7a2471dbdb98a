package archive

import (
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/archive/archivepb"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/overlay"
	"github.com/pumalo/pumalo/internal/replication"
	"github.com/pumalo/pumalo/internal/rpc"
)

const (
	// A block that is not yet archived is lost if its other two holders fail before they have noticed the first failure and
	// sent its fragments. That risk grows with the square of these times (journal/archive-policy.md).
	probeInterval, probeTimeout = 500 * time.Millisecond, 500 * time.Millisecond
	// partnerListLifetime is how long the watch uses one list of the partners.
	partnerListLifetime = 5 * time.Second

	maxUrgentRoundCount = 3
	urgentRoundDuration = 5 * time.Second
	urgentBurstCost     = 64 << 20
)

type capability struct {
	canEncode bool
	expiry    time.Time
}

// partnerTable knows which of the other members of this peer's buckets run a release with the archive.
type partnerTable struct {
	*peer
	mu           sync.Mutex
	capabilities map[overlay.ID]capability
}

func newPartnerTable(p *peer) *partnerTable {
	return &partnerTable{peer: p, capabilities: map[overlay.ID]capability{}}
}

// listPartners returns the distinct partners of buckets.
func listPartners(buckets []replication.BucketMembers) (partners []overlay.Contact) {
	isListed := map[overlay.ID]bool{}
	for _, bucket := range buckets {
		for _, member := range bucket.Partners {
			if !isListed[member.ID] {
				isListed[member.ID], partners = true, append(partners, member)
			}
		}
	}
	return partners
}

// probePartners records the capabilities of partners, and returns those that did not answer, and whether any other
// has blocks left to encode.
func (t *partnerTable) probePartners(ctx context.Context, partners []overlay.Contact, timeout time.Duration) (isSilent map[overlay.ID]bool, hasNewBlocks bool) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	isSilent = map[overlay.ID]bool{}
	goroutine.RunInParallel(partners, func(partner overlay.Contact) {
		var response archivepb.SurveyResponse
		err := t.Transport.Call(ctx, partner.Address, surveyMethod, &archivepb.SurveyRequest{Target: partner.ID[:]}, &response)
		t.mu.Lock()
		defer t.mu.Unlock()
		switch {
		case errors.Is(err, rpc.ErrTransport) || err != nil && ctx.Err() != nil:
			isSilent[partner.ID] = true
		case err == nil:
			hasNewBlocks = hasNewBlocks || response.HasNewBlocks
			t.capabilities[partner.ID] = capability{true, time.Now().Add(surveyLifetime)}
		default: // an upgrade may follow
			t.capabilities[partner.ID] = capability{false, time.Now().Add(t.Delay)}
		}
	})
	return isSilent, hasNewBlocks
}

// getRank orders the members of a bucket. It differs between buckets, so that the members share the work.
func getRank(member overlay.ID, bucket uint32) uint64 {
	rank := (binary.BigEndian.Uint64(member[:]) ^ uint64(bucket)*0x9e3779b97f4a7c15) * 0xbf58476d1ce4e5b9
	return (rank ^ rank>>31) * 0x94d049bb133111eb
}

// selectOwnBuckets returns those of buckets in which this peer has the lowest rank among the complete members that can encode.
func (t *partnerTable) selectOwnBuckets(ctx context.Context, buckets []replication.BucketMembers) []replication.BucketMembers {
	partners, now := listPartners(buckets), time.Now()
	t.mu.Lock()
	maps.DeleteFunc(t.capabilities, func(partner overlay.ID, _ capability) bool {
		return !slices.ContainsFunc(partners, func(contact overlay.Contact) bool { return contact.ID == partner })
	})
	unknown := slices.DeleteFunc(partners, func(partner overlay.Contact) bool { return now.Before(t.capabilities[partner.ID].expiry) })
	t.mu.Unlock()
	t.probePartners(ctx, unknown, 2*probeTimeout)

	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.DeleteFunc(buckets, func(bucket replication.BucketMembers) bool {
		return !bucket.IsComplete || slices.ContainsFunc(bucket.Members, func(member overlay.Contact) bool {
			return t.capabilities[member.ID].canEncode && getRank(member.ID, bucket.Bucket) < getRank(t.self.ID, bucket.Bucket)
		})
	})
}

// runPartnerWatch probes the partners while this peer may have blocks that are not yet archived. When one falls silent,
// every remaining holder archives the new blocks of the shared buckets at once.
func (e *encoder) runPartnerWatch() {
	changeSignal := e.Store.Subscribe()
	for watchedState := int64(0); changeSignal.Wait(e.lifetime); {
		for e.views.get().plan.Code.Width == 0 {
			if !e.views.watchSignal.Wait(e.lifetime) {
				return
			}
		}
		if e.getStoreState() != watchedState {
			watchedState = e.watchPartners()
		}
	}
}

// watchPartners returns once this peer and its partners have encoded the blocks of the store state that it returns.
func (e *encoder) watchPartners() (storeState int64) {
	var buckets []replication.BucketMembers
	var partners []overlay.Contact
	var wasSilent map[overlay.ID]bool
	ticker := time.NewTicker(probeInterval)
	defer ticker.Stop()
	for listExpiry := time.Now(); e.lifetime.Err() == nil; waitForTick(e.lifetime, ticker) {
		// The old list is probed once more, because the new one omits a partner that has just failed.
		probed, probedBuckets := partners, buckets
		if len(partners) == 0 || !time.Now().Before(listExpiry) {
			buckets, listExpiry = e.Replicas.ListHeldBuckets(), time.Now().Add(partnerListLifetime)
			probedBuckets = slices.Concat(probedBuckets, buckets)
			partners, probed = listPartners(buckets), listPartners(probedBuckets)
		}
		storeState = e.getStoreState()
		isSilent, hasNewBlocks := e.partners.probePartners(e.lifetime, probed, probeTimeout)
		var endangered []uint32
		for index := 0; index < len(probedBuckets) && len(isSilent) > 0; index++ {
			if slices.ContainsFunc(probedBuckets[index].Partners, func(partner overlay.Contact) bool { return isSilent[partner.ID] && !wasSilent[partner.ID] }) {
				endangered = append(endangered, probedBuckets[index].Bucket)
			}
		}
		slices.Sort(endangered)
		e.runUrgentRounds(slices.Compact(endangered), isSilent)
		if wasSilent = isSilent; !hasNewBlocks && storeState == e.encodedState.Load() {
			break
		}
	}
	return storeState
}

func waitForTick(ctx context.Context, ticker *time.Ticker) {
	select {
	case <-ticker.C:
	case <-ctx.Done():
	}
}

// runUrgentRounds sends the fragments of the blocks that have too few. It does not wait long for any holder at first.
func (e *encoder) runUrgentRounds(buckets []uint32, isSilent map[overlay.ID]bool) {
	for attempt := range maxUrgentRoundCount {
		current := e.views.get()
		if buckets = slices.DeleteFunc(buckets, func(bucket uint32) bool { return !e.isDue(current, bucket, false) }); len(buckets) == 0 {
			return
		}
		r := newRound(e, current, buckets, roundOptions{
			limiter: e.urgentLimiter, isUrgent: true, deadline: time.Now().Add(urgentRoundDuration), surveyTimeout: probeTimeout << attempt, isSilent: isSilent,
		})
		r.run(e.lifetime)
		buckets = nil
		for _, compared := range r.buckets {
			if compared.hasFailure {
				buckets = append(buckets, compared.number)
			}
		}
	}
}
