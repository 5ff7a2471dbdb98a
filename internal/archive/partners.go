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

const capabilityProbeTimeout = time.Second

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

// probeResult is a partner's answer to a survey without buckets.
type probeResult struct{ isUnanswered, isSilent, isRefused, hasNewBlocks bool }

func (p *peer) probePartners(ctx context.Context, partners []overlay.Contact, method *rpc.Method, timeout time.Duration) map[overlay.ID]probeResult {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var mutex sync.Mutex
	results := make(map[overlay.ID]probeResult, len(partners))
	goroutine.RunInParallel(partners, func(partner overlay.Contact) {
		var response archivepb.SurveyResponse
		err := p.Transport.Call(ctx, partner.Address, method, &archivepb.SurveyRequest{Target: partner.ID[:]}, &response)
		isLate := err != nil && ctx.Err() != nil
		isUnanswered := isLate || errors.Is(err, rpc.ErrTransport)
		// A partner whose other data is still arriving has a full link. If it has just failed, the next probe shows that
		// no later than it shows a failure that follows an answer.
		isBusy := isLate && time.Since(p.Transport.GetLastReceiveTime(partner.Address)) < timeout/2
		mutex.Lock()
		defer mutex.Unlock()
		results[partner.ID] = probeResult{
			isUnanswered: isUnanswered, isSilent: isUnanswered && !isBusy, isRefused: err != nil && !isUnanswered, hasNewBlocks: response.HasNewBlocks || isBusy,
		}
	})
	return results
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
	results := t.probePartners(ctx, unknown, surveyMethod, capabilityProbeTimeout)

	alwaysOnEncodesLast := t.views.get().findings.GetAlwaysOnEncodesLast()
	t.mu.Lock()
	defer t.mu.Unlock()
	for partner, result := range results {
		if result.isRefused { // an upgrade may follow
			t.capabilities[partner] = capability{false, time.Now().Add(t.Delay)}
		} else if !result.isUnanswered {
			t.capabilities[partner] = capability{true, time.Now().Add(surveyLifetime)}
		}
	}
	return slices.DeleteFunc(buckets, func(bucket replication.BucketMembers) bool {
		isLast := func(member overlay.ID) bool {
			return alwaysOnEncodesLast && slices.Contains(bucket.AlwaysOnMembers, member)
		}
		return !bucket.IsComplete || slices.ContainsFunc(bucket.Members, func(member overlay.Contact) bool {
			if isLast(member.ID) != isLast(t.self.ID) {
				return t.capabilities[member.ID].canEncode && isLast(t.self.ID)
			}
			return t.capabilities[member.ID].canEncode && getRank(member.ID, bucket.Bucket) < getRank(t.self.ID, bucket.Bucket)
		})
	})
}
