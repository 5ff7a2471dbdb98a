package policy

import (
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pumalo/pumalo/internal/policy/policypb"
)

// A transaction charges a quota, which is to add its growth to the record, if that and the peer's earlier uncharged growth exceed
// 1/unchargedDivisor of the free space. The head orders such transactions, so they exceed no limit, whatever the accountant knows.
const (
	unchargedDivisor = 128
	// maxChargeCount bounds a record while no accountant removes charges.
	maxChargeCount = 256
)

// localUsage is this peer's growth of one quota, across the revisions of its record.
type localUsage struct {
	mu sync.Mutex
	// sentBytes is the growth by all transactions without a charge that may have committed. inFlightBytes of it have no outcome yet.
	sentBytes, inFlightBytes int64
	// chargedBytes is the value of sentBytes that the last charge has included.
	chargedBytes int64
	// failureTime is when the accountant has last failed to answer.
	failureTime time.Time
}

// getLocalUsage accepts a nil q.
func (q *quotaState) getLocalUsage() *localUsage {
	if q == nil {
		return &localUsage{}
	}
	return q.localUsage
}

// reservation is the growth of one quota by one attempt to commit.
type reservation struct {
	quota *quotaState
	// charged is the new record, which includes sentBytes. If it is nil, the attempt has added byteCount to localUsage.
	charged              *policypb.Quota
	sentBytes, byteCount int64
}

func (q *quotaState) isSignificantLocked(byteCount int64) bool {
	return byteCount > (q.LimitBytes-q.getUsedBytesLocked())/unchargedDivisor
}

// reserveBytes fails unless requiredBytes of byteCount still fit.
func (q *quotaState) reserveBytes(byteCount, requiredBytes int64) (reserved reservation, doesFit bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	knownBytes, ownBytes := q.splitUsedBytesLocked()
	if requiredBytes > 0 && requiredBytes > q.LimitBytes-knownBytes-ownBytes {
		return reservation{}, false
	}
	if !q.isSignificantLocked(max(q.sentBytes-q.chargedBytes, 0) + byteCount) {
		q.sentBytes, q.inFlightBytes = q.sentBytes+byteCount, q.inFlightBytes+byteCount
		return reservation{quota: q, byteCount: byteCount}, true
	}
	charged := proto.CloneOf(q.Quota)
	charged.UsedBytes = knownBytes + ownBytes + byteCount
	if charged.Charges = append(charged.Charges, &policypb.Charge{ByteCount: ownBytes + byteCount}); len(charged.Charges) > maxChargeCount {
		charged.Charges[1].ByteCount += charged.Charges[0].ByteCount
		charged.Charges = charged.Charges[1:]
	}
	return reservation{quota: q, charged: charged, sentBytes: q.sentBytes}, true
}

func (r reservation) commit() {
	r.quota.mu.Lock()
	defer r.quota.mu.Unlock()
	if r.quota.inFlightBytes -= r.byteCount; r.charged != nil {
		r.quota.chargedBytes = min(r.sentBytes, r.quota.sentBytes)
	}
}

// abort keeps the growth if the attempt may have committed.
func (r reservation) abort(mayHaveCommitted bool) {
	r.quota.mu.Lock()
	defer r.quota.mu.Unlock()
	if r.quota.inFlightBytes -= r.byteCount; !mayHaveCommitted {
		r.quota.sentBytes -= r.byteCount
		r.quota.chargedBytes = min(r.quota.chargedBytes, r.quota.sentBytes)
	}
}

// releaseBytes records that a commit has freed byteCount, and reports whether other peers must know of it before it returns.
func (q *quotaState) releaseBytes(byteCount int64) (isSignificant bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.correctionTime = time.Time{} // The next refusal asks the accountant.
	return q.isSignificantLocked(byteCount)
}
