package ring

import (
	"context"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/ring/insync"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
)

const (
	// maxClockSkew is how far a time may be ahead of the ring's and still be waited for.
	maxClockSkew     = 2 * time.Second
	tickWaitTimeout  = 100 * time.Millisecond
	tickPollInterval = 2 * time.Millisecond
)

// newHeader reads the role before the state, so the state has everything that was acknowledged up to that term.
func (r *replica) newHeader() *ringpb.Header {
	current := r.role.Load()
	summary := r.store.GetSummary()
	return &ringpb.Header{
		ClusterId: r.clusterID, MemberId: r.memberID, Term: current.term, IsLeader: current.isLeader, IsCurrent: current.isCurrent(),
		MembershipVersion: r.store.GetMembership().Version, CommitIndex: uint64(summary.CommitIndex), CommitUnixNano: summary.CommitUnixNano,
		ElapsedNanoseconds: int64(summary.Elapsed), Epoch: uint32(summary.Epoch), RetentionNanoseconds: int64(summary.Retention),
		UnixNano: summary.UnixNano, IsStandby: current.isStandby, HasUndecided: current.hasUndecided, HasFeed: summary.HasFeed,
		RequestRate: r.requestMeter.GetRate(), SlowMemberIds: r.getSlowMemberIDs(),
	}
}

func (r *replica) answerProbe(request *ringpb.ProbeRequest) *ringpb.ProbeResponse {
	r.pacer.otherCount.Add(1)
	r.requestMeter.RecordRequest()
	response := &ringpb.ProbeResponse{Header: r.newHeader()}
	if leaderID := r.role.Load().leaderID; leaderID != r.memberID {
		response.Header.LeaderId = leaderID
	}
	if membership := r.store.GetMembership(); membership.Version > request.MembershipVersion {
		response.Membership = membership
	}
	return response
}

// queryHandler fills in answer from the applied state.
type queryHandler func(r *replica, ctx context.Context, query *ringpb.Query, answer *ringpb.Answer) error

// answerQuery checks the preconditions that every query has. A leader's answer is linearizable once the client has
// seen that no majority had left the header's term when the read began.
func (handle queryHandler) answerQuery(r *replica, ctx context.Context, query *ringpb.Query) (*ringpb.Answer, error) { //nolint:revive // has the signature of a method expression
	r.pacer.otherCount.Add(1)
	r.requestMeter.RecordRequest()
	answer := &ringpb.Answer{Header: r.newHeader()}
	if query.RequiresLeader && !answer.Header.IsLeader {
		return nil, r.newNotLeaderError()
	}
	if answer.Header.CommitIndex < query.MinimumIndex {
		return nil, errkind.Unavailable.Errorf("ring member %s has applied commit index %d, expected %d", r.config.Name, answer.Header.CommitIndex, query.MinimumIndex)
	}
	return answer, handle(r, ctx, query, answer)
}

func (r *replica) readCurrent(_ context.Context, query *ringpb.Query, answer *ringpb.Answer) error {
	identities, err := ringpb.UnpackIdentities(query.Identities)
	if err != nil {
		return err
	}
	undecided, err := r.findUndecidedAsLeader(answer.Header.Term)
	if err != nil {
		return err
	}
	if leases := r.leases.Load(); leases != nil && query.Lease != nil {
		answer.Lease = leases.Grant(answer.Header.Term, query.Lease, identities)
	}
	if err := r.readPointers(identities, undecided, answer); err != nil {
		return err
	}
	r.checkNames(identities, query.Lease.GetParts(), answer)
	answer.Owners = r.owners.ListOwners(identities)
	return nil
}

// readPointers answers from the applied state, and marks what undecided, which may be nil, can have changed.
func (r *replica) readPointers(identities []id.Identity, undecided *insync.Undecided, answer *ringpb.Answer) error {
	pointers, index, err := r.store.Read(identities)
	answer.Pointers, answer.Index = pointers, uint64(index)
	if undecided != nil && undecided.HasTransactions {
		answer.HasUndecided, answer.Index = true, 0
		for i, identity := range identities {
			if undecided.Keys[identity] {
				answer.UndecidedIndexes = append(answer.UndecidedIndexes, uint32(i))
			}
		}
	}
	r.metrics.pointerReads.Add(float64(len(identities)))
	return err
}

func (r *replica) readAt(_ context.Context, query *ringpb.Query, answer *ringpb.Answer) error {
	identities, err := ringpb.UnpackIdentities(query.Identities)
	if err == nil {
		answer.Pointers, err = r.store.ReadAt(id.CommitIndex(query.MinimumIndex), identities)
	}
	return err
}

func (r *replica) readHistory(_ context.Context, query *ringpb.Query, answer *ringpb.Answer) error {
	identity, err := id.IdentityFromBytes(query.Identities)
	if err == nil {
		answer.Pointers, err = r.store.ReadHistory(identity, id.CommitIndex(query.MinimumIndex), int(min(query.Limit, ringpb.MaxHistoryLimit)))
	}
	return err
}

func (r *replica) readRecords(_ context.Context, query *ringpb.Query, answer *ringpb.Answer) error {
	answer.Records = r.store.ReadRecords(query.Keys)
	return nil
}

func (r *replica) listRecords(_ context.Context, query *ringpb.Query, answer *ringpb.Answer) error {
	answer.Records, answer.NextCursor = r.store.ListRecords(query.Prefix, query.Cursor)
	return nil
}

func (r *replica) scanRetained(_ context.Context, query *ringpb.Query, answer *ringpb.Answer) (err error) {
	// A peer of release 0.3.0 scans its own ring for a collection that a peer of another ring coordinates.
	if restoredIndex := r.store.GetMembership().GetRestoredIndex(); query.MinimumIndex != 0 && query.MinimumIndex < restoredIndex {
		return errkind.Invalid.Errorf("the scan is for commit index %d, but this ring was restored at %d", query.MinimumIndex, restoredIndex)
	}
	answer.Versions, answer.RestoredHistory, answer.NextCursor, err = r.store.ScanRetained(query.Partition, query.PartitionCount, query.Cursor)
	if err == nil && len(query.Cursor) == 0 {
		pinned := r.store.ListPinnedVersions(query.Partition, query.PartitionCount)
		answer.Versions, answer.PinnedCount = append(pinned, answer.Versions...), uint32(len(pinned)/ringpb.VersionSize)
	}
	return err
}

func (r *replica) scanIdentities(_ context.Context, query *ringpb.Query, answer *ringpb.Answer) (err error) {
	answer.Identities, answer.NextCursor, err = r.store.ScanIdentities(query.Cursor)
	return err
}

// resolveTime answers only after an entry with a later time is applied, so that the answer never changes.
func (r *replica) resolveTime(ctx context.Context, query *ringpb.Query, answer *ringpb.Answer) error {
	ctx, cancel := context.WithTimeout(ctx, tickWaitTimeout)
	defer cancel()
	timestamp := time.Unix(0, query.UnixNano).UTC()
	for r.store.GetSummary().UnixNano <= query.UnixNano {
		if now, isKnown := r.getPresentTime(); isKnown && timestamp.Sub(now) > maxClockSkew {
			return errkind.Invalid.Errorf("%s is in the future: the ring's time is %s", timestamp.Format(time.RFC3339), now.UTC().Format(time.RFC3339))
		}
		if r.requestTick(); !goroutine.Sleep(ctx, tickPollInterval) {
			return errkind.Unavailable.Errorf("ring member %s knows no commit time after %s", r.config.Name, timestamp.Format(time.RFC3339))
		}
	}
	index, err := r.store.ResolveTime(query.UnixNano)
	answer.Index = uint64(index)
	return err
}

// getPresentTime returns the time of an entry that began now. Only a leader knows it: the applied entries of any other member
// may be old, and its own clock wrong.
func (r *replica) getPresentTime() (now time.Time, isKnown bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.leadership == nil {
		return time.Time{}, false
	}
	clock, medianUnixNano := r.leadership.clock, r.getMedianTimeLocked()
	unixNano, _ := clock.advance(medianUnixNano, r.config.Now().UnixNano())
	return time.Unix(0, unixNano), medianUnixNano != 0
}
