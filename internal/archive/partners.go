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

// probeCall is a probe that has returned.
type probeCall struct {
	partner      overlay.ID
	hasNewBlocks bool
	err          error
}

// probeWithRepeats makes one probe, and another after each repeatInterval until that one returns. The answers of a partner
// behind a long queue then arrive within each timeout, even while the queue grows, so that probePartners counts it as busy.
func (p *peer) probeWithRepeats(ctx context.Context, partner overlay.Contact, method *rpc.Method, repeatInterval time.Duration) probeCall {
	sendProbe := func() probeCall {
		var response archivepb.SurveyResponse
		err := p.Transport.Call(ctx, partner.Address, method, &archivepb.SurveyRequest{Target: partner.ID[:]}, &response)
		return probeCall{partner.ID, response.HasNewBlocks, err}
	}
	repeatCtx, stopRepeats := context.WithCancel(ctx)
	defer stopRepeats()
	defer time.AfterFunc(repeatInterval, func() {
		for ; repeatCtx.Err() == nil; goroutine.Sleep(repeatCtx, repeatInterval) {
			go sendProbe()
		}
	}).Stop()
	return sendProbe()
}

// probePartners returns the results after at most timeout. The calls that are late continue until ctx ends, and lateCalls
// receives each when it returns.
func (p *peer) probePartners(ctx context.Context, partners []overlay.Contact, method *rpc.Method, timeout time.Duration) (results map[overlay.ID]probeResult, lateCalls <-chan probeCall) {
	timeoutCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	calls := make(chan probeCall, len(partners))
	for _, partner := range partners {
		go func() { calls <- p.probeWithRepeats(ctx, partner, method, timeout*7/20) }()
	}
	results = make(map[overlay.ID]probeResult, len(partners))
	for len(results) < len(partners) && timeoutCtx.Err() == nil {
		select {
		case call := <-calls:
			if call.err == nil || timeoutCtx.Err() == nil {
				isUnanswered := errors.Is(call.err, rpc.ErrTransport)
				results[call.partner] = probeResult{
					isUnanswered: isUnanswered, isSilent: isUnanswered, isRefused: call.err != nil && !isUnanswered, hasNewBlocks: call.hasNewBlocks,
				}
			}
		case <-timeoutCtx.Done():
		}
	}
	for _, partner := range partners {
		if _, hasReturned := results[partner.ID]; !hasReturned {
			// A partner from which data has arrived during the probe has a full link. If it has just failed, the next probe
			// shows that no later than it shows a failure that follows an answer.
			isBusy := time.Since(p.Transport.GetLastReceiveTime(partner.Address)) < timeout
			results[partner.ID] = probeResult{isUnanswered: true, isSilent: !isBusy, hasNewBlocks: isBusy}
		}
	}
	return results, calls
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
	ctx, cancelProbes := context.WithCancel(ctx)
	results, _ := t.probePartners(ctx, unknown, surveyMethod, capabilityProbeTimeout)
	cancelProbes()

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
