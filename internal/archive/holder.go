package archive

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/pumalo/pumalo/internal/archive/archivepb"
	"github.com/pumalo/pumalo/internal/archive/fragment"
	"github.com/pumalo/pumalo/internal/archive/fragmentstore"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/overlay"
	"github.com/pumalo/pumalo/internal/replication/purgefence"
	"github.com/pumalo/pumalo/internal/rpc"
)

const (
	// Fragments are refused when less than two margins would remain for whole copies, and evicted below one. A margin is a
	// sixteenth of the capacity, at most maxSpaceMargin, and outlasts spaceCheckInterval at the rate of a peer's link.
	maxSpaceMargin     = 2 << 30
	spaceCheckInterval = 250 * time.Millisecond

	// After a disk error a peer counts as full for a backoff, so that its slots can go to others. The backoff doubles until a
	// write succeeds, and starts short because a small cluster has no other peer for those slots.
	minWriteFailureBackoff, maxWriteFailureBackoff = 10 * time.Second, 5 * time.Minute

	overlayTimeout = 5 * time.Second
)

// holder serves this peer's fragments.
type holder struct {
	*peer
	session      uint64
	isDraining   atomic.Bool
	writeBackoff atomic.Pointer[backoff] // nil unless the last write failed
	// rejectionCount counts the fragments that readers have found wrong.
	rejectionCount  atomic.Int64
	publishedGroups atomic.Uint32
	// hasReportedFull is set from a survey that finds no space until a census finds some, which spaceRecoveryCount counts.
	// The group tokens then differ from all earlier ones, also if no census or no round saw the shortage.
	hasReportedFull    atomic.Bool
	spaceRecoveryCount atomic.Int64
}

// backoff is a period in which a holder refuses fragments.
type backoff struct {
	startTime time.Time
	duration  time.Duration
}

func (b *backoff) isActive() bool { return b != nil && time.Since(b.startTime) < b.duration }

func newHolder(p *peer) *holder {
	h := &holder{peer: p, session: rand.Uint64()}
	rpc.Handle(p.Transport, surveyMethod, h.handleSurvey)
	rpc.Handle(p.Transport, probeMethod, h.handleProbe)
	rpc.Handle(p.Transport, listMethod, h.handleList)
	rpc.Handle(p.Transport, addMethod, h.handleAdd)
	rpc.Handle(p.Transport, removeMethod, h.handleRemove)
	rpc.Handle(p.Transport, fetchMethod, h.handleFetch)
	return h
}

// getSpace returns how many more bytes of fragments this peer accepts, and how many it must evict.
func (h *holder) getSpace() (spareBytes, excessBytes int64) {
	usage := h.Store.GetUsage()
	margin := min(usage.Capacity/16, maxSpaceMargin)
	// The block store keeps the last eighth of its capacity for metadata, and does not count the fragments.
	freeBytes := min(usage.FreeBytes, usage.Capacity/8*7-usage.DiskBytes-h.fragments.GetDiskBytes())
	if h.writeBackoff.Load().isActive() {
		return 0, margin - freeBytes
	}
	return freeBytes - 2*margin, margin - freeBytes
}

func (h *holder) isAssigned(current *view, set fragmentstore.Set) bool {
	group := h.getGroup(set.Bucket)
	return current.plan.IsAssigned(h.self.ID, group, set.Width, set.Index) || current.plan.IsMirror(h.self.ID, group, set.Width, set.Index)
}

// describeSelf returns this peer's reply to a census.
func (h *holder) describeSelf() *archivepb.CensusReply {
	current := h.views.get()
	reply := &archivepb.CensusReply{
		PlanId: current.plan.ID.Encode(), Session: h.session,
		CapacityBytes: h.Store.GetUsage().Capacity, FragmentBytes: h.fragments.GetDiskBytes(),
		IsDraining: h.isDraining.Load(), IsAlwaysOn: h.Replicas.IsAlwaysOn(), MirrorCount: new(uint32(current.plan.CountMirrors())),
	}
	if reply.SpareBytes, _ = h.getSpace(); reply.SpareBytes > 0 && h.hasReportedFull.Swap(false) {
		h.spaceRecoveryCount.Add(1)
	}
	reply.LossCount = h.fragments.GetLossCount() + h.rejectionCount.Load() + h.spaceRecoveryCount.Load()
	for _, set := range h.fragments.ListSets() {
		if (*bitmap)(&reply.ArchivedBuckets).add(set.Bucket); !h.isAssigned(current, set) {
			reply.MovingGroups |= 1 << h.getGroup(set.Bucket)
		}
	}
	return reply
}

// runSpaceChecks yields space to whole copies as they arrive.
func (h *holder) runSpaceChecks() {
	for changeSignal := h.Store.Subscribe(); changeSignal.Wait(h.lifetime); goroutine.Sleep(h.lifetime, spaceCheckInterval) {
		h.evictExcess()
	}
}

func (h *holder) evictExcess() {
	if _, excessBytes := h.getSpace(); excessBytes > 0 && h.fragments.GetDiskBytes() > 0 {
		h.Logger.Warn("evicting fragments to leave space for saves", "excess_bytes", excessBytes)
		_ = h.fragments.Evict(excessBytes) // fails only once the store is closed
	}
}

// runHousekeeping follows each announcement, so that an idle peer needs no timer of its own.
func (h *holder) runHousekeeping() {
	for isRunning := true; isRunning; isRunning = h.views.holderSignal.Wait(h.lifetime) {
		h.evictExcess() // another program may have filled the file system
		h.views.savePlan()
		h.publishGroups()
	}
}

func (h *holder) publishGroups() {
	heldGroups := h.fragments.GetPrefixMask(h.groupBits)
	changedGroups := heldGroups ^ h.publishedGroups.Swap(heldGroups)
	var published []overlay.Publication
	var withdrawn []overlay.ID
	for group := range 1 << h.groupBits {
		if isHeld := heldGroups>>group&1 == 1; changedGroups>>group&1 == 0 {
			continue
		} else if isHeld {
			published = append(published, overlay.Publication{Key: getGroupKey(group)})
		} else {
			withdrawn = append(withdrawn, getGroupKey(group))
		}
	}
	// After an error the overlay refreshes or expires the keys by itself.
	ctx, cancel := context.WithTimeout(h.lifetime, overlayTimeout)
	defer cancel()
	if len(published) > 0 {
		_ = h.Overlay.Publish(ctx, published)
	}
	if len(withdrawn) > 0 {
		_ = h.Overlay.Unpublish(ctx, withdrawn)
	}
}

func (h *holder) handleProbe(ctx context.Context, caller *rpc.Caller, request *archivepb.SurveyRequest) (*archivepb.SurveyResponse, error) {
	return h.handleSurvey(ctx, caller, &archivepb.SurveyRequest{Target: request.Target})
}

func (h *holder) handleSurvey(_ context.Context, _ *rpc.Caller, request *archivepb.SurveyRequest) (*archivepb.SurveyResponse, error) {
	if !bytes.Equal(request.Target, h.self.ID[:]) {
		return nil, errkind.Unavailable.Errorf("the request is for node %x, but %s is node %s", request.Target, h.self.Address, h.self.ID)
	}
	if err := h.Store.GetDiskFailure(); err != nil {
		return nil, err
	}
	response := &archivepb.SurveyResponse{IsDraining: h.isDraining.Load()}
	if len(request.Buckets) == 0 {
		response.HasNewBlocks = h.hasNewBlocks()
		return response, nil
	}
	spareBytes, _ := h.getSpace()
	if response.HasSpace = spareBytes > 0; !response.HasSpace {
		h.hasReportedFull.Store(true)
	}
	for _, bucket := range request.Buckets {
		for set, digest := range h.fragments.GetDigests(bucket) {
			response.Sets = append(response.Sets, &archivepb.SetSummary{Set: encodeSet(set), Digest: digest})
		}
	}
	return response, nil
}

func (h *holder) handleList(_ context.Context, _ *rpc.Caller, request *archivepb.ListRequest) (*archivepb.ListResponse, error) {
	hashes, err := decodeHashes(request.Hashes, maxListedHashes)
	if err != nil {
		return nil, err
	}
	var headers []fragment.Header
	var digest uint64
	if len(hashes) == 0 {
		headers, digest, err = h.fragments.List(decodeSet(request.Set))
	} else {
		headers, digest, err = h.fragments.Find(decodeSet(request.Set), hashes)
	}
	return &archivepb.ListResponse{Headers: fragment.EncodeHeaders(headers), Digest: digest}, err
}

func (h *holder) handleAdd(_ context.Context, _ *rpc.Caller, request *archivepb.AddRequest) (*archivepb.AddResponse, error) {
	if spareBytes, _ := h.getSpace(); spareBytes <= 0 {
		return nil, errkind.NoSpace.Errorf("peer %s keeps its remaining space for whole copies", h.self.Name)
	}
	current, isAdded := h.views.get(), map[fragmentstore.Set]bool{}
	additions := make([]fragmentstore.Addition, len(request.Additions))
	write, token := h.Replicas.GetFence().BeginWrite(), purgefence.DecodeToken(request.PurgeToken)
	defer write.End()
	for position, message := range request.Additions {
		addition, err := h.decodeAddition(message)
		if err != nil {
			return nil, err
		}
		if !h.isAssigned(current, addition.Set) || h.isDraining.Load() {
			return nil, errkind.Stale.Errorf("peer %s does not have slot %d of %d for bucket %d", h.self.Name, addition.Set.Index, addition.Set.Width, addition.Set.Bucket)
		}
		if slices.ContainsFunc(addition.Fragments, func(f fragment.Fragment) bool { return !write.Admits(token, f.Hash, f.Epoch) }) {
			return nil, purgefence.ErrRefused
		}
		if isAdded[addition.Set] {
			return nil, errkind.Invalid.Errorf("request has two additions for bucket %d", addition.Set.Bucket)
		}
		additions[position], isAdded[addition.Set] = addition, true
	}
	digests, err := h.fragments.Add(additions)
	if err != nil && h.lifetime.Err() == nil { // The transport outlives the store at a shutdown.
		h.Logger.Error("cannot store fragments", "error", err)
	}
	h.updateWriteBackoff(err)
	if slices.ContainsFunc(additions, func(addition fragmentstore.Addition) bool {
		return h.publishedGroups.Load()>>h.getGroup(addition.Set.Bucket)&1 == 0
	}) {
		h.views.holderSignal.Notify()
	}
	return &archivepb.AddResponse{Digests: digests}, err
}

// updateWriteBackoff ignores the results of writes that were in progress when the backoff began.
func (h *holder) updateWriteBackoff(writeErr error) {
	switch last := h.writeBackoff.Load(); {
	case last.isActive():
	case writeErr == nil:
		h.writeBackoff.CompareAndSwap(last, nil)
	case last == nil:
		h.writeBackoff.CompareAndSwap(last, &backoff{time.Now(), minWriteFailureBackoff})
	default:
		h.writeBackoff.CompareAndSwap(last, &backoff{time.Now(), min(2*last.duration, maxWriteFailureBackoff)})
	}
}

func (h *holder) decodeAddition(message *archivepb.Addition) (addition fragmentstore.Addition, err error) {
	addition.ExpectedDigest = message.GetExpectedDigest()
	for _, encoded := range message.GetFragments() {
		f, err := fragment.Parse(encoded)
		if err != nil {
			h.metrics.wrongFragments.Inc()
			return addition, err
		}
		if set := h.fragments.GetSet(f.Header); len(addition.Fragments) == 0 {
			addition.Set = set
		} else if set != addition.Set {
			return addition, errkind.Invalid.Errorf("one addition has fragments of the sets %v and %v", addition.Set, set)
		}
		addition.Fragments = append(addition.Fragments, f)
	}
	return addition, nil
}

func (h *holder) handleRemove(_ context.Context, _ *rpc.Caller, request *archivepb.RemoveRequest) (*archivepb.Empty, error) {
	garbage, garbageErr := fragment.DecodeHeaders(request.GarbageHeaders)
	moved, movedErr := fragment.DecodeHeaders(request.MovedHeaders)
	wrong, wrongErr := fragment.DecodeHeaders(request.WrongHeaders)
	if err := errors.Join(garbageErr, movedErr, wrongErr); err != nil {
		return nil, err
	}
	current := h.views.get()
	moved = slices.DeleteFunc(moved, func(header fragment.Header) bool { return h.isAssigned(current, h.fragments.GetSet(header)) })
	removedCount, err := h.fragments.Remove(slices.Concat(garbage, moved, wrong))
	h.metrics.removedFragments.Add(float64(removedCount))
	h.rejectionCount.Add(int64(len(wrong)))
	return &archivepb.Empty{}, err
}

func (h *holder) handleFetch(ctx context.Context, _ *rpc.Caller, request *archivepb.FetchRequest) (*archivepb.FetchResponse, error) {
	hashes, err := decodeHashes(request.Hashes, blocksPerFetch)
	if err != nil {
		return nil, err
	}
	response := &archivepb.FetchResponse{PurgeToken: h.Replicas.GetFence().GetToken().Encode()}
	for _, hash := range hashes {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		fragments, err := h.fragments.Get(hash)
		if err != nil {
			return nil, err
		}
		for _, f := range fragments {
			response.Fragments = append(response.Fragments, f.Encoded)
		}
	}
	return response, nil
}
