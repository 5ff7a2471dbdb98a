package archive

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/pumalo/pumalo/internal/archive/fragment"
	"github.com/pumalo/pumalo/internal/blockstore"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/replication"
	"github.com/pumalo/pumalo/internal/replication/bucket"
)

const (
	// BackgroundRateDivisor divides the repair rate for ordinary rounds: 6.25 MiB/s by default. Twice that slows shot loads
	// by over a tenth, and half of it falls behind the studio's peak (journal/archive-policy.md).
	BackgroundRateDivisor = 8
	backgroundBurstCost   = 256 << 10
	// minRoundDuration is the least time for which a round sends before it compares again, to find the newer blocks.
	minRoundDuration = 30 * time.Second
	// surveyLifetime is how long a bucket goes without a survey although nothing seems to have changed.
	surveyLifetime = 6 * time.Hour
)

// bucketRecord is the result of the last comparison of a bucket with its fragments.
type bucketRecord struct {
	digest, token uint64
	time          time.Time
	isSettled     bool // nothing remains to do until the digest or the token changes

	failureCount int // of the consecutive comparisons in which a holder failed

	storedBytes, unarchivedBytes int64
	orphans                      []blockstore.Entry
	lacksAlwaysOnFragments       bool
}

// encoder keeps the fragments of buckets in line with this peer's whole copies.
type encoder struct {
	*peer
	reader           *reader
	partnerTable     *partnerTable
	holderClient     *holderClient
	garbagePredicate atomic.Pointer[func(blockstore.Entry) bool]
	// backgroundLimiter paces encoding. urgentLimiter paces the work for blocks that have lost whole copies.
	backgroundLimiter, urgentLimiter *rate.Limiter

	mu      sync.Mutex
	records map[uint32]bucketRecord
}

func newEncoder(p *peer) *encoder {
	client := newHolderClient(p)
	return &encoder{
		peer: p, reader: newReader(p, client), partnerTable: newPartnerTable(p), holderClient: client, records: map[uint32]bucketRecord{},
		backgroundLimiter: rate.NewLimiter(rate.Limit(p.RepairBytesPerSecond)/BackgroundRateDivisor, backgroundBurstCost),
		urgentLimiter:     rate.NewLimiter(rate.Limit(p.RepairBytesPerSecond), urgentBurstCost),
	}
}

func (e *encoder) isGarbage(entry blockstore.Entry) bool {
	predicate := e.garbagePredicate.Load()
	return predicate != nil && (*predicate)(entry)
}

func (e *encoder) getRecord(bucket uint32) (bucketRecord, bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	record, isKnown := e.records[bucket]
	return record, isKnown
}

func (e *encoder) listOrphans() (orphans []blockstore.Entry) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, record := range e.records {
		orphans = append(orphans, record.orphans...)
	}
	return orphans
}

// scanBucket passes the blocks of a bucket that are not garbage to visit, in hash order, and returns their digest.
func (e *encoder) scanBucket(number uint32, visit func(blockstore.Entry)) (digest uint64, err error) {
	first, last := e.layout.GetRange(bucket.Number(number)).GetBounds()
	err = e.Store.Scan(first, last, func(entry blockstore.Entry) bool {
		if !e.isGarbage(entry) {
			digest += fragment.GetDigestTerm(entry.Hash, entry.Epoch)
			visit(entry)
		}
		return true
	})
	return digest, err
}

// runRounds starts an ordinary round after each delay. After an announcement it only restores, or helps a drain.
func (e *encoder) runRounds() {
	// The first round is spread over most of a period, because peers that start together would otherwise stay in phase.
	for nextRoundTime := e.getNextRoundTime().Add(-rand.N(e.Delay/2 + 1)); e.views.encoderSignal.WaitWithTimeout(e.lifetime, time.Until(nextRoundTime)); {
		options := roundOptions{restores: true, limiter: e.backgroundLimiter, deadline: time.Now().Add(max(e.Delay, minRoundDuration))}
		if time.Now().Before(nextRoundTime) {
			if options.isSelected = e.needsPromptRound; e.views.get().findings.GetDrainingGroups() == 0 {
				options.limiter = nil
			}
			e.runRound(e.lifetime, options)
			continue
		}
		nextRoundTime = e.getNextRoundTime()
		if storeState := e.getStoreState(); e.runRound(e.lifetime, options) {
			e.encodedState.Store(storeState)
		}
	}
}

// getNextRoundTime is random, so that the peers do not send at once.
func (e *encoder) getNextRoundTime() time.Time {
	return time.Now().Add(goroutine.AddJitter(e.Delay * 3 / 4))
}

// needsPromptRound selects the buckets that a draining peer waits for, and those that may have blocks to restore.
func (e *encoder) needsPromptRound(current *view, bucket uint32) bool {
	if current.findings.GetDrainingGroups()>>e.getGroup(bucket)&1 == 1 {
		return true
	}
	record, isKnown := e.getRecord(bucket)
	return bitmap(current.findings.GetArchivedBuckets()).contains(bucket) && (!isKnown || len(record.orphans) > 0)
}

// listOwnBuckets returns the buckets that this peer encodes, and forgets the records of all others.
func (e *encoder) listOwnBuckets(ctx context.Context) []replication.BucketMembers {
	own := e.partnerTable.selectOwnBuckets(ctx, e.Replicas.ListHeldBuckets())
	isOwn := make(map[uint32]bool, len(own))
	for _, bucket := range own {
		isOwn[bucket.Bucket] = true
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	maps.DeleteFunc(e.records, func(bucket uint32, _ bucketRecord) bool { return !isOwn[bucket] })
	return own
}

// isDue reports whether a bucket may differ from its fragments. isForced distrusts the record of the last comparison.
func (e *encoder) isDue(current *view, bucket uint32, isForced bool) bool {
	digest, err := e.scanBucket(bucket, func(blockstore.Entry) {})
	record, _ := e.getRecord(bucket)
	// The findings may be older than the bucket's first fragments.
	isEmpty := digest == 0 && record.digest == 0 && len(record.orphans) == 0 && !bitmap(current.findings.GetArchivedBuckets()).contains(bucket)
	if err != nil || isEmpty {
		return false
	}
	group := e.getGroup(bucket)
	return isForced || !record.isSettled || record.digest != digest || record.token != current.getToken(group) ||
		current.findings.GetMovingGroups()>>group&1 == 1 || time.Since(record.time) > surveyLifetime
}

// runRound compares the due buckets that this peer encodes with their fragments, and acts on the differences. It
// reports whether it left no new block that it could have sent.
func (e *encoder) runRound(ctx context.Context, options roundOptions) (isFinished bool) {
	current := e.views.get()
	if current.plan.Code.Width == 0 || current.findings == nil {
		return false
	}
	var buckets []uint32
	for _, own := range e.listOwnBuckets(ctx) {
		if (options.isSelected == nil || options.isSelected(current, own.Bucket)) && e.isDue(current, own.Bucket, options.isForced) {
			buckets = append(buckets, own.Bucket)
		}
	}
	if len(buckets) == 0 {
		return true
	}
	r := newRound(e, current, buckets, options)
	r.run(ctx)
	mirrorRound := e.runMirrorRound(ctx, current, buckets, options)
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, compared := range r.buckets {
		last := e.records[compared.number]
		e.records[compared.number] = mirrorRound.addMirrorResults(r.buildRecord(compared, last), compared.number, last)
	}
	return !slices.ContainsFunc(r.buckets, (*comparison).hasUnsentNewBlock)
}
