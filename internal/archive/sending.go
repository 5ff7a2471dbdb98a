package archive

import (
	"context"
	"math/bits"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/archive/archivepb"
	"github.com/pumalo/pumalo/internal/archive/fragment"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/replication/purgefence"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/version"
)

const (
	// The cost of a block is the bytes of its fragments that are sent, with fragmentCost for the work on each. batchCost
	// bounds the memory of a batch.
	batchCost    = 4 << 20
	fragmentCost = 256
	// ReadCostDivisor divides the size of a block to give its least cost.
	ReadCostDivisor = 4

	// maxSmallBlockSize is the largest data block that gets the redundancy of metadata.
	maxSmallBlockSize = 16 << 10
)

// delivery is the part of a batch for one set.
type delivery struct {
	set      *remoteSet
	addition archivepb.Addition
	digest   uint64 // afterwards
	work     []*blockWork
}

// batch is the fragments of some blocks, by holder.
type batch struct {
	token      purgefence.Token // from before the blocks were read
	cost       int
	isDepleted bool // see round.isDepleted
	holders    []*remoteHolder
	deliveries map[*remoteHolder][]*delivery
	bySet      map[*remoteSet]*delivery
}

// sendFragments encodes and sends the lacking fragments until the deadline, those of the most endangered blocks first.
func (r *round) sendFragments(ctx context.Context) {
	var queue []*blockWork
	for _, compared := range r.buckets {
		queue = append(queue, compared.work...)
	}
	queue = slices.DeleteFunc(queue, func(work *blockWork) bool { return work.sendMask == 0 })
	slices.SortStableFunc(queue, func(a, b *blockWork) int { return bits.OnesCount64(b.lackingMask) - bits.OnesCount64(a.lackingMask) })
	for isFirst := true; len(queue) > 0 && ctx.Err() == nil && (isFirst || time.Now().Before(r.deadline)); isFirst = false {
		next := &batch{token: r.Replicas.GetFence().GetToken(), deliveries: map[*remoteHolder][]*delivery{}, bySet: map[*remoteSet]*delivery{}}
		for ; len(queue) > 0 && next.cost < batchCost; queue = queue[1:] {
			r.encodeBlock(queue[0], next)
		}
		r.sendBatch(ctx, next)
	}
}

func (r *round) encodeBlock(work *blockWork, target *batch) {
	indexMask := work.sendMask
	for index, set := range work.bucket.slots {
		if set == nil || set.holder.hasFailed {
			indexMask &^= 1 << index
		}
	}
	if indexMask == 0 || r.isGarbage(work.Entry) {
		return
	}
	data, err := r.Store.Get(work.Hash)
	if err != nil {
		return // the block was deleted or quarantined, so the bucket is due again
	}
	h := fragment.Header{Hash: work.Hash, Epoch: work.Epoch, Width: uint8(r.code.Width), DataCount: uint8(r.code.DataCount)}
	if len(data) <= maxSmallBlockSize || version.IsMetadata(data) {
		h.DataCount = uint8(r.code.SmallDataCount)
	}
	sendingCost := 0
	for _, f := range fragment.Encode(h, data, indexMask) {
		set := work.bucket.slots[f.Index]
		d := target.bySet[set]
		if d == nil {
			d = &delivery{set: set, addition: archivepb.Addition{ExpectedDigest: set.digest}, digest: set.digest}
			if target.bySet[set] = d; target.deliveries[set.holder] == nil {
				target.holders = append(target.holders, set.holder)
			}
			target.deliveries[set.holder] = append(target.deliveries[set.holder], d)
		}
		d.addition.Fragments, d.work = append(d.addition.Fragments, f.Encoded), append(d.work, work)
		d.digest += fragment.GetDigestTerm(f.Hash, f.Epoch)
		sendingCost += len(f.Encoded) + fragmentCost
	}
	target.cost += max(sendingCost, len(data)/ReadCostDivisor)
	target.isDepleted = target.isDepleted || r.isDepleted(work)
}

// isDepleted reports whether a block has fragments, but has lost over half of its parity. Its repair gets the full
// repair rate, because at several times the usual churn the background rate falls behind for good (journal/next-limits.md).
func (r *round) isDepleted(work *blockWork) bool {
	fragmentCount := bits.OnesCount64(work.bucket.answeredMask &^ work.lackingMask)
	return !r.isForMirrors && fragmentCount > 0 && fragmentCount < r.code.GetSafeCount()
}

// waitToSend waits for a limiter and, unless the round is urgent, for the peer's loads and throttle. It reports false if ctx ended.
func (r *round) waitToSend(ctx context.Context, byteCount int, isDepleted bool) bool {
	limiter := r.limiter
	if isDepleted {
		limiter = r.urgentLimiter
	}
	return (r.isUrgent || r.Replicas.GetThrottle().WaitForDeferrableBytes(ctx, byteCount)) && goroutine.WaitForTokens(ctx, limiter, byteCount)
}

// selectAddMethod keeps an urgent round off the connections for blocks, where it could wait behind this peer's uploads.
func (r *round) selectAddMethod(holder *remoteHolder) *rpc.Method {
	if !r.isUrgent && r.Replicas.IsConnected(holder.id, holder.address) {
		return bulkAddMethod
	}
	return addMethod
}

// sendBatch paces each request, because a whole batch would keep a gigabit link from the foreground for 30 ms.
func (r *round) sendBatch(ctx context.Context, sent *batch) {
	responses := make(map[*remoteHolder]*archivepb.AddResponse, len(sent.holders))
	for _, holder := range sent.holders {
		responses[holder] = &archivepb.AddResponse{}
	}
	runConcurrently(sent.holders, r.getConcurrency(), func(holder *remoteHolder) {
		request := &archivepb.AddRequest{PurgeToken: sent.token.Encode()}
		for _, d := range sent.deliveries[holder] {
			request.Additions = append(request.Additions, &d.addition)
		}
		if r.waitToSend(ctx, sent.cost/len(sent.holders), sent.isDepleted) && r.callHolder(ctx, holder, r.selectAddMethod(holder), request, responses[holder]) {
			r.metrics.sentBytes.Add(float64(request.SizeVT()))
		}
	})
	for holder, deliveries := range sent.deliveries {
		for position, d := range deliveries {
			// The digest also matches if another member has just sent the same fragments.
			if digests := responses[holder].Digests; position >= len(digests) || digests[position] != d.digest {
				compared := d.work[0].bucket
				compared.slots[d.set.Index], compared.hasFailure = nil, true
				compared.hasConflict = compared.hasConflict || position < len(digests)
				continue
			}
			d.set.digest = d.digest
			for _, work := range d.work {
				work.lackingMask, work.sendMask = work.lackingMask&^(1<<d.set.Index), work.sendMask&^(1<<d.set.Index)
			}
		}
	}
}
