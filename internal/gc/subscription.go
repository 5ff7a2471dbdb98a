package gc

import (
	"cmp"
	"context"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/pumalo/pumalo/internal/blockstore"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/gc/gcpb"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/replication/purgefence"
	"github.com/pumalo/pumalo/internal/rpc"
)

// A peer accepts minMarksPerBucket marks for a bucket, plus marksPerStoredBlock for each block that it stores there.
// That keeps its memory proportional to its store. A bucket with more marks is one of which the peer has a small part
// to hand over, and is not swept.
const (
	minMarksPerBucket   = 1024
	marksPerStoredBlock = 4
)

// pendingMark collects the marks that this peer receives in the newest cycle.
type pendingMark struct {
	mu           sync.Mutex
	cycle        uint64
	subscription *gcpb.Subscription // nil between cycles
	buckets      map[uint32]*pendingBucket
	// fenceToken is the token that this peer required before it listed the buckets.
	fenceToken purgefence.Token
}

type pendingBucket struct {
	fingerprints  []uint64
	distinctCount int // the length after the last deduplication
	limit         int
	hasOldBlock   bool
}

func (b *pendingBucket) removeDuplicates() {
	slices.Sort(b.fingerprints)
	b.fingerprints = slices.Compact(b.fingerprints)
	b.distinctCount = len(b.fingerprints)
}

func (c *Collector) getBucket(fingerprint uint64) uint32 { return uint32(fingerprint >> c.bucketShift) }

func (c *Collector) handleBegin(ctx context.Context, payload []byte) []byte {
	var request gcpb.BeginRequest
	if request.UnmarshalVT(payload) != nil {
		return nil
	}
	if request.RingId != 0 {
		if ringID := c.confirmRingID(ctx, request.RingId); ringID == 0 || ringID != request.RingId && c.cacheEraser != nil {
			return nil // This peer counts as absent.
		} else if ringID != request.RingId {
			reply, _ := (&gcpb.BeginResponse{UsesOtherRing: true}).MarshalVT() // a boolean always encodes
			return reply
		}
	} else if isReached, err := c.hasReachedEpoch(ctx, id.Epoch(request.EpochLimit)); err != nil {
		return nil
	} else if !isReached {
		// A coordinator of 0.3.0 or earlier names no ring, and ignores UsesOtherRing. An old upload makes its erasure fail.
		reply, _ := (&gcpb.BeginResponse{BlockCount: new(int64), OldestUploadEpoch: new(uint32)}).MarshalVT() // integers always encode
		return reply
	}
	var response gcpb.BeginResponse
	if heldEpoch, hasHold, _ := c.config.Blocks.GetEpochHolds().GetLowestEpoch(); request.IsErasing || hasHold && uint32(heldEpoch)+maxUploadEpochLag < request.EpochLimit {
		// In an erasure the epoch has just advanced, so every upload in progress would otherwise hold the limit below the purged
		// blocks. An upload without local copies would hold it for as long as it is open.
		confirmContext, cancel := context.WithTimeout(ctx, beginTimeout/2)
		c.config.Blocks.ReconfirmUploads(confirmContext, id.Epoch(request.EpochLimit+1))
		cancel()
	}
	var blockCount int64
	fenceToken := c.eraser.fence.GetRequiredToken()
	buckets := map[uint32]*pendingBucket{}
	addBlock := func(entry blockstore.Entry) {
		number := c.getBucket(getFingerprint(entry.Hash))
		bucket := buckets[number]
		if bucket == nil {
			bucket = &pendingBucket{limit: minMarksPerBucket}
			buckets[number] = bucket
		}
		if request.IsErasing {
			bucket.limit = math.MaxInt / 2 // No bucket may go unswept.
		}
		bucket.limit += marksPerStoredBlock
		bucket.hasOldBlock = bucket.hasOldBlock || request.IsErasing || uint32(entry.Epoch) < request.EpochLimit
	}
	for entry := range c.config.Store.All() {
		addBlock(entry)
		blockCount++
	}
	for _, entry := range slices.Concat(c.config.Archive.ListOrphans(), c.config.Store.ListQuarantined()) {
		addBlock(entry)
	}
	if request.IsErasing && c.config.Archive.VisitFragments(addBlock) != nil {
		return nil // This peer starts another cycle later.
	}
	if response.BlockCount, response.IsStorageless = &blockCount, c.cacheEraser != nil; !response.IsStorageless {
		response.Subscription = c.subscribe(&request, buckets, fenceToken)
	}
	if epoch, hasUpload := c.config.Blocks.GetOldestUploadEpoch(); hasUpload {
		response.OldestUploadEpoch = new(uint32(epoch))
	}
	if !request.AppliesEpochHolds {
		c.reportEpochHolds(ctx, &response)
	}
	reply, _ := response.MarshalVT() // Without a reply this peer only skips the cycle.
	return reply
}

// subscribe starts to collect the marks of those buckets that have an old block, and of those of which this peer is a
// member. It returns nil if it has no old block, and the cycle is an ordinary one.
func (c *Collector) subscribe(request *gcpb.BeginRequest, buckets map[uint32]*pendingBucket, fenceToken purgefence.Token,
) *gcpb.Subscription {
	pending := &c.pendingMark
	pending.mu.Lock()
	defer pending.mu.Unlock()
	if pending.cycle == request.Cycle {
		return pending.subscription // The multicast was delivered twice.
	}
	subscription := &gcpb.Subscription{Address: c.config.Transport.Address(), Session: rand.Uint64(), BucketBits: uint32(c.config.Blocks.GetBucketBits())}
	if slices.ContainsFunc(slices.Collect(maps.Values(buckets)), func(bucket *pendingBucket) bool { return bucket.hasOldBlock }) {
		// The new mark replaces the last one, and must still refuse the garbage of a holder that missed that sweep.
		for _, held := range c.config.Blocks.ListHeldBuckets() {
			if held.IsMember {
				buckets[held.Bucket] = cmp.Or(buckets[held.Bucket], &pendingBucket{limit: minMarksPerBucket})
				buckets[held.Bucket].hasOldBlock = true
			}
		}
	}
	for number, bucket := range buckets {
		if bucket.hasOldBlock {
			subscription.Buckets = append(subscription.Buckets, number)
		} else {
			delete(buckets, number)
		}
	}
	if len(buckets) == 0 && !request.IsErasing {
		subscription = nil
	}
	pending.cycle, pending.subscription, pending.buckets, pending.fenceToken = request.Cycle, subscription, buckets, fenceToken
	return subscription
}

func (p *pendingMark) checkSessionLocked(session uint64) error {
	if p.subscription == nil || p.subscription.Session != session {
		return errkind.Expired.Errorf("mark session %016x is unknown: the peer restarted, or another cycle began", session)
	}
	return nil
}

func (c *Collector) handleAddMarks(_ context.Context, _ *rpc.Caller, request *gcpb.AddMarksRequest) (*gcpb.Empty, error) {
	pending := &c.pendingMark
	pending.mu.Lock()
	defer pending.mu.Unlock()
	if err := pending.checkSessionLocked(request.Session); err != nil {
		return nil, err
	}
	for _, fingerprint := range request.Fingerprints {
		number := c.getBucket(fingerprint)
		bucket := pending.buckets[number]
		if bucket == nil {
			continue
		}
		bucket.fingerprints = append(bucket.fingerprints, fingerprint)
		if len(bucket.fingerprints) > 2*bucket.distinctCount+minMarksPerBucket {
			if bucket.removeDuplicates(); bucket.distinctCount > bucket.limit {
				delete(pending.buckets, number)
			}
		}
	}
	return &gcpb.Empty{}, nil
}

// finishMark ends a session whose mark the coordinator has declared complete.
func (p *pendingMark) finishMark(request *gcpb.SweepRequest) (_ *gcpb.Mark, fenceToken purgefence.Token, _ error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if err := p.checkSessionLocked(request.Session); err != nil {
		return nil, 0, err
	}
	mark := &gcpb.Mark{EpochLimit: request.EpochLimit, BucketBits: p.subscription.BucketBits, Buckets: make(map[uint32]*gcpb.Fingerprints, len(p.buckets))}
	for number, bucket := range p.buckets {
		bucket.removeDuplicates()
		mark.Buckets[number] = &gcpb.Fingerprints{Sorted: slices.Clone(bucket.fingerprints)}
	}
	p.subscription, p.buckets = nil, nil
	return mark, p.fenceToken, nil
}
