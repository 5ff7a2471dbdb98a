package replication

import (
	"slices"
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/blockstore"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
)

// holding is this peer's state of one bucket.
type holding struct {
	state bucketState
	// memberSince orders the members of a bucket, in Unix seconds. The newest is the first to resign as a surplus.
	memberSince  int64
	isContinuous bool    // see continuity.go
	partners     []*peer // other peers that are or may be members; the slice is immutable
	isSettled    bool    // the last survey found exactly CopyCount members, all complete and staying

	blockCount  int
	byteCount   int64
	digest      uint64
	writeCount  int  // stores in progress, which keep an empty partial bucket from being withdrawn
	isReleasing bool // see handOverBucket

	publication
}

// addPartner records that partner may be a member, if this peer holds the bucket.
func (h *holding) addPartner(partner *peer) {
	if h.state != stateNone && !slices.Contains(h.partners, partner) {
		h.partners = append(slices.Clip(h.partners), partner)
	}
}

// holdings is this peer's state of all buckets.
type holdings struct {
	layout       bucketLayout
	isRestarted  bool             // the peer started with buckets
	saveSignal   goroutine.Signal // the content of the bucket state file changed
	changeSignal goroutine.Signal // a member changed its state

	mu            sync.Mutex
	buckets       []holding
	stateCounts   [stateCount]int
	isDraining    bool
	isInitialized bool // see continuity.go
}

func newHoldings(layout bucketLayout) *holdings {
	return &holdings{
		layout: layout, saveSignal: goroutine.NewSignal(), changeSignal: goroutine.NewSignal(),
		buckets: make([]holding, layout.count), stateCounts: [stateCount]int{stateNone: layout.count},
	}
}

func (h *holdings) getState(b bucket) bucketState {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.buckets[b].state
}

func (h *holdings) getStateCounts() (counts [stateCount]int, isDraining bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.stateCounts, h.isDraining
}

// selectBuckets returns the buckets for which isSelected, which runs under the lock, returns true.
func (h *holdings) selectBuckets(isSelected func(*holding) bool) []bucket {
	h.mu.Lock()
	defer h.mu.Unlock()
	var selected []bucket
	for index := range h.buckets {
		if isSelected(&h.buckets[index]) {
			selected = append(selected, bucket(index))
		}
	}
	return selected
}

func (h *holdings) setStateLocked(b bucket, state bucketState) {
	held := &h.buckets[b]
	if held.state.isMember() != state.isMember() {
		held.memberSince, held.isContinuous = time.Now().Unix(), false
		h.saveSignal.Notify()
	}
	if held.state.isMember() || state.isMember() {
		h.changeSignal.Notify()
	}
	h.stateCounts[held.state]--
	h.stateCounts[state]++
	held.state = state
}

// changeState has no effect unless b is still in the state from.
func (h *holdings) changeState(b bucket, from, to bucketState) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.buckets[b].state == from {
		h.setStateLocked(b, to)
	}
}

// withdrawIfEmpty ends the holding of a partial bucket without blocks, and reports whether it did.
func (h *holdings) withdrawIfEmpty(b bucket) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	held := &h.buckets[b]
	isEmpty := held.state == statePartial && held.blockCount == 0 && held.writeCount == 0
	if isEmpty {
		h.setStateLocked(b, stateNone)
		held.partners = nil
	}
	return isEmpty
}

func (h *holdings) addPartner(buckets []bucket, partner *peer) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, b := range buckets {
		h.buckets[b].addPartner(partner)
	}
}

func (h *holdings) recordSurvey(b bucket, isSettled bool, formerPartners []*peer) {
	h.mu.Lock()
	defer h.mu.Unlock()
	held := &h.buckets[b]
	if held.isSettled = isSettled; len(formerPartners) > 0 {
		held.partners = filterSlice(held.partners, func(partner *peer) bool { return !slices.Contains(formerPartners, partner) })
	}
}

// observeBlock is the block store's observer.
func (h *holdings) observeBlock(entry blockstore.Entry, isAdded bool) {
	b := h.layout.getBucket(entry.Hash)
	h.mu.Lock()
	defer h.mu.Unlock()
	held := &h.buckets[b]
	held.digest ^= getFingerprint(entry.Hash)
	if !isAdded {
		held.blockCount, held.byteCount = held.blockCount-1, held.byteCount-int64(entry.Size)
		return
	}
	held.blockCount, held.byteCount = held.blockCount+1, held.byteCount+int64(entry.Size)
	if held.state == stateNone {
		h.setStateLocked(b, statePartial)
	}
}

// beginWrite makes this peer a holder of buckets until endWrite. It returns those that must be published before the
// write is acknowledged, and whether the peer is not a member of some.
func (h *holdings) beginWrite(buckets []bucket) (unpublished []bucket, isSubstitute bool, err error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, b := range buckets {
		isSubstitute = isSubstitute || !h.buckets[b].state.isMember()
	}
	if isSubstitute && h.isDraining {
		return nil, false, errkind.Unavailable.Errorf("the peer is draining")
	}
	for _, b := range buckets {
		held := &h.buckets[b]
		if held.writeCount++; held.state == stateNone {
			h.setStateLocked(b, statePartial)
		}
		if !held.isLocatable {
			unpublished = append(unpublished, b)
		}
	}
	return unpublished, isSubstitute, nil
}

func (h *holdings) endWrite(buckets []bucket) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, b := range buckets {
		h.buckets[b].writeCount--
	}
}

// joinBuckets makes this peer a member of buckets in the given state, unless it is draining or is already a member
// of more than maxBucketCount.
func (h *holdings) joinBuckets(buckets []bucket, state bucketState, isContinuous bool, partners []*peer, maxBucketCount int) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.isDraining || h.stateCounts[stateJoining]+h.stateCounts[stateComplete] > maxBucketCount {
		return false
	}
	for _, b := range buckets {
		if current := h.buckets[b].state; current == stateLeaving {
			h.setStateLocked(b, stateComplete)
		} else if !current.isMember() {
			h.setStateLocked(b, state)
			h.buckets[b].isContinuous = isContinuous
		}
		for _, partner := range partners {
			h.buckets[b].addPartner(partner)
		}
	}
	return true
}
