package archive

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/pumalo/pumalo/internal/archive/archivepb"
	"github.com/pumalo/pumalo/internal/archive/fragment"
	"github.com/pumalo/pumalo/internal/archive/fragmentstore"
	"github.com/pumalo/pumalo/internal/blockstore"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/overlay"
	"github.com/pumalo/pumalo/internal/rpc"
)

const (
	surveyTimeout  = 5 * time.Second
	requestTimeout = 15 * time.Second
	// An ordinary round has few calls in flight, so that it takes no core from the foreground for long.
	maxConcurrentCalls, maxConcurrentUrgentCalls = 8, 128
	maxRemovalBytes                              = 512 << 10
	// After maxAwaitedFailures rounds, a holder that keeps failing no longer makes the new blocks count as unarchived.
	maxAwaitedFailures = 3
	// maxRecordedOrphans bounds the memory of a bucket's record.
	maxRecordedOrphans = 1 << 16
)

// roundOptions select the work of a round. Every round but an urgent one removes garbage.
type roundOptions struct {
	isSelected func(current *view, bucket uint32) bool // nil: all
	isForced   bool                                    // see isDue
	restores   bool
	limiter    *rate.Limiter // nil: send no fragment
	deadline   time.Time     // for restoring and sending

	isForMirrors bool // see runMirrorRound

	// An urgent round sends only the blocks that have too few fragments, and skips the peers in isSilent.
	isUrgent      bool
	isSilent      map[overlay.ID]bool
	surveyTimeout time.Duration
}

// remoteHolder is a peer that a round has asked for its fragments.
type remoteHolder struct {
	id      overlay.ID
	address string
	buckets []uint32

	response  *archivepb.SurveyResponse // nil if the survey failed
	hasFailed bool
}

// remoteSet is one holder's fragments of one bucket, as far as the round knows.
type remoteSet struct {
	fragmentstore.Set
	holder *remoteHolder
	digest uint64
}

// round is one comparison of some buckets with their fragments, and the work that follows from it.
type round struct {
	*encoder
	roundOptions
	view    *view
	code    fragment.Code
	buckets []*comparison
	holders []*remoteHolder
}

func newRound(e *encoder, current *view, buckets []uint32, options roundOptions) *round {
	r := &round{encoder: e, roundOptions: options, view: current, code: current.plan.Code}
	for _, number := range buckets {
		compared := &comparison{number: number, slots: make([]*remoteSet, r.code.Width)}
		if !options.isForMirrors {
			compared.vacantCount = current.plan.CountVacancies(r.getGroup(number))
		}
		r.buckets = append(r.buckets, compared)
	}
	return r
}

func (r *round) run(ctx context.Context) {
	r.surveyHolders(ctx)
	runConcurrently(r.buckets, r.getConcurrency(), func(compared *comparison) { r.compareBucket(ctx, compared) })
	r.removeFragments(ctx)
	if r.restores {
		r.restoreBlocks(ctx)
	}
	if r.limiter != nil {
		r.sendFragments(ctx)
	}
	for _, compared := range r.buckets {
		compared.hasFailure = compared.hasFailure || slices.ContainsFunc(compared.slots, func(set *remoteSet) bool { return set != nil && set.holder.hasFailed })
	}
}

func (r *round) getConcurrency() int {
	if r.isUrgent {
		return maxConcurrentUrgentCalls
	}
	return maxConcurrentCalls
}

// waitToRestore waits for the peer's throttle and the urgent limiter. It reports false if ctx ended.
func (r *round) waitToRestore(ctx context.Context, byteCount int) bool {
	return r.Replicas.GetThrottle().WaitForBytes(ctx, byteCount) && goroutine.WaitForTokens(ctx, r.urgentLimiter, byteCount)
}

func runConcurrently[Item any](items []Item, limit int, run func(Item)) {
	var group errgroup.Group
	group.SetLimit(limit)
	for _, item := range items {
		group.Go(func() error { run(item); return nil })
	}
	_ = group.Wait() // no function returns an error
}

// callHolder makes a call, unless an earlier one has failed. Only one goroutine at a time may call a holder.
func (r *round) callHolder(ctx context.Context, holder *remoteHolder, method *rpc.Method, request, response rpc.Message) bool {
	if holder.hasFailed {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if err := r.holderClient.callHolder(ctx, holder.id, holder.address, method, request, response); err != nil {
		r.Logger.Debug("a fragment holder failed", "address", holder.address, "error", err)
		holder.hasFailed = true
	}
	return !holder.hasFailed
}

// locateFormerHolders returns the publishers of the groups in which some peer has fragments outside its slots.
func (r *round) locateFormerHolders(ctx context.Context) map[int][]overlay.Location {
	var groups []int
	var keys []overlay.ID
	for _, compared := range r.buckets {
		if group := r.getGroup(compared.number); r.view.findings.GetMovingGroups()>>group&1 == 1 && !slices.Contains(groups, group) {
			groups, keys = append(groups, group), append(keys, getGroupKey(group))
		}
	}
	if len(groups) == 0 || r.isUrgent || r.isForMirrors {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, overlayTimeout)
	defer cancel()
	located, _ := r.Overlay.LocateManyAtRoots(ctx, keys) // a moving group is due in every round
	publishers := map[int][]overlay.Location{}
	for index, locations := range located {
		publishers[groups[index]] = locations
	}
	return publishers
}

// surveyHolders asks each present holder for the digests of its sets, with one request.
func (r *round) surveyHolders(ctx context.Context) {
	publishers, holders := r.locateFormerHolders(ctx), map[overlay.ID]*remoteHolder{}
	addBucket := func(peer overlay.ID, address string, bucket uint32) {
		if address == "" || r.view.isAbsent(peer) || r.isSilent[peer] {
			return
		}
		if holders[peer] == nil {
			holders[peer] = &remoteHolder{id: peer, address: address}
			r.holders = append(r.holders, holders[peer])
		}
		if holder := holders[peer]; len(holder.buckets) == 0 || holder.buckets[len(holder.buckets)-1] != bucket {
			holder.buckets = append(holder.buckets, bucket)
		}
	}
	byNumber := make(map[uint32]*comparison, len(r.buckets))
	for _, compared := range r.buckets {
		byNumber[compared.number] = compared
		for _, member := range r.view.plan.GetSlots(r.getGroup(compared.number)) {
			addBucket(member.ID, member.Address, compared.number)
		}
		for _, location := range publishers[r.getGroup(compared.number)] {
			addBucket(location.Contact.ID, location.Contact.Address, compared.number)
		}
	}
	// Peers that have failed since the last census each hold a call until its timeout, so the limit is wider.
	runConcurrently(r.holders, 4*r.getConcurrency(), func(holder *remoteHolder) {
		ctx, cancel := context.WithTimeout(ctx, cmp.Or(r.surveyTimeout, surveyTimeout))
		defer cancel()
		if response := new(archivepb.SurveyResponse); r.callHolder(ctx, holder, surveyMethod, &archivepb.SurveyRequest{Target: holder.id[:], Buckets: holder.buckets}, response) {
			holder.response = response
		}
	})

	for _, compared := range r.buckets {
		for index, member := range r.view.plan.GetSlots(r.getGroup(compared.number)) {
			if holder := holders[member.ID]; holder != nil && holder.response != nil {
				compared.slots[index] = &remoteSet{Set: fragmentstore.Set{Bucket: compared.number, Width: uint8(r.code.Width), Index: uint8(index)}, holder: holder}
			} else if holder != nil {
				compared.hasFailure = true
			}
		}
	}
	for _, holder := range r.holders {
		for _, summary := range holder.response.GetSets() {
			set := decodeSet(summary.GetSet())
			if compared := byNumber[set.Bucket]; compared == nil {
				continue
			} else if r.view.plan.IsAssigned(holder.id, r.getGroup(set.Bucket), set.Width, set.Index) {
				compared.slots[set.Index].digest = summary.GetDigest()
			} else if !r.isForMirrors && !r.view.plan.IsMirror(holder.id, r.getGroup(set.Bucket), set.Width, set.Index) {
				compared.formerSets = append(compared.formerSets, &remoteSet{set, holder, summary.GetDigest()})
			}
		}
	}
}

// removeFragments sends the removals that the comparisons have found.
func (r *round) removeFragments(ctx context.Context) {
	removals := map[*remoteHolder][]*removal{}
	for _, compared := range r.buckets {
		for _, found := range compared.removals {
			for position, set := range found.sets {
				removals[set.holder] = append(removals[set.holder], &removal{found.headers, found.sets[position : position+1], found.isMoved})
			}
		}
		compared.removals = nil
	}
	runConcurrently(r.holders, r.getConcurrency(), func(holder *remoteHolder) {
		request := &archivepb.RemoveRequest{}
		for _, found := range removals[holder] {
			set := found.sets[0]
			for _, h := range found.headers {
				set.digest -= fragment.GetDigestTerm(h.Hash, h.Epoch)
				if h.Index = set.Index; found.isMoved {
					request.MovedHeaders = fragment.AppendHeader(request.MovedHeaders, h)
				} else {
					request.GarbageHeaders = fragment.AppendHeader(request.GarbageHeaders, h)
				}
				if request.SizeVT() >= maxRemovalBytes {
					r.callHolder(ctx, holder, removeMethod, request, &archivepb.Empty{})
					request = &archivepb.RemoveRequest{}
				}
			}
		}
		if request.SizeVT() > 0 {
			r.callHolder(ctx, holder, removeMethod, request, &archivepb.Empty{})
		}
	})
}

// restoreBlocks stores the orphans that have enough fragments, with their stamps. The other members then copy them.
func (r *round) restoreBlocks(ctx context.Context) {
	const restoredPerBatch = 2 * blocksPerFetch
	var restorable []blockstore.Entry
	for _, compared := range r.buckets {
		compared.isIncomplete = compared.isIncomplete || len(compared.restorable) > 0
		restorable = append(restorable, compared.restorable...)
	}
	var mutex sync.Mutex
	restoredCount := 0
	runConcurrently(slices.Collect(slices.Chunk(restorable, restoredPerBatch)), 2, func(entries []blockstore.Entry) {
		hashes, size := make([]id.Hash, len(entries)), 0
		for index, entry := range entries {
			hashes[index], size = entry.Hash, size+int(entry.Size)
		}
		if time.Now().After(r.deadline) || r.Store.GetUsage().FreeBytes < int64(size) || !r.waitToRestore(ctx, 2*size) {
			return
		}
		var blocks []blockstore.Block
		size = 0
		reconstructed, tokens := r.reader.reconstructBlocks(ctx, hashes)
		write := r.Replicas.GetFence().BeginWrite()
		defer write.End()
		for index, data := range reconstructed {
			if data != nil && !r.isGarbage(entries[index]) && write.Admits(tokens[index], hashes[index], entries[index].Epoch) {
				blocks, size = append(blocks, blockstore.Block{Hash: hashes[index], Data: data, Epoch: entries[index].Epoch}), size+len(data)
			}
		}
		if err := r.Store.Put(ctx, blocks); err != nil {
			r.Logger.Warn("cannot store blocks that were restored from the archive", "error", err)
			return
		}
		r.metrics.restoredBytes.Add(float64(size))
		mutex.Lock()
		defer mutex.Unlock()
		restoredCount += len(blocks)
	})
	if restoredCount > 0 {
		r.Logger.Info("restored blocks from the archive", "block_count", restoredCount, "remaining_count", len(restorable)-restoredCount)
		r.views.encoderSignal.Notify()
	}
}

// buildRecord summarizes what the round has left to do in a bucket.
func (r *round) buildRecord(compared *comparison, last bucketRecord) bucketRecord {
	record := bucketRecord{
		digest: compared.digest, token: r.view.getToken(r.getGroup(compared.number)), time: time.Now(), storedBytes: compared.storedBytes,
		orphans: compared.orphans[:min(len(compared.orphans), maxRecordedOrphans)],
	}
	if compared.hasFailure {
		record.failureCount = last.failureCount + 1
	}
	awaitsHolder, hasWork := compared.hasFailure && record.failureCount <= maxAwaitedFailures, false
	for _, work := range compared.work {
		hasWork = hasWork || work.sendMask != 0
		// A new block counts as archived only once every present holder has had the chance to take it.
		if compared.isUnarchived(work.lackingMask, r.code) || work.isNew && (work.sendMask != 0 && !compared.hasFailure || awaitsHolder) {
			record.unarchivedBytes += int64(work.Size)
		}
	}
	if compared.isUnknown {
		record.unarchivedBytes = last.unarchivedBytes + max(0, compared.storedBytes-last.storedBytes)
	} else if awaitsHolder {
		record.unarchivedBytes = max(record.unarchivedBytes, last.unarchivedBytes)
	}
	record.unarchivedBytes = min(record.unarchivedBytes, record.storedBytes)
	record.lacksAlwaysOnFragments = compared.isUnknown && last.lacksAlwaysOnFragments ||
		r.lacksAlwaysOnFragments(compared, last.lacksAlwaysOnFragments)
	record.isSettled = !hasWork && !compared.hasFailure && !compared.isIncomplete && len(compared.restorable) == 0
	return record
}
