package archive

import (
	"math/bits"
	"slices"
	"sync/atomic"
	"time"

	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/overlay"
	"github.com/pumalo/pumalo/internal/replication"
)

const (
	// A block that is not yet archived is lost if its other two holders fail before they have noticed the first failure and
	// sent its fragments. That risk grows with the square of these times (journal/archive-policy.md).
	probeInterval, probeTimeout = 500 * time.Millisecond, 500 * time.Millisecond
	// partnerListLifetime is how long the watch uses one list of the partners while no block arrives.
	partnerListLifetime = 2 * time.Second

	// substituteRoundPause collects the blocks of a busy substitute into one round.
	substituteRoundPause = 250 * time.Millisecond

	maxUrgentRoundCount = 3
	// maxConflictRoundCount further rounds follow conflicts with the other senders to a bucket, one of which wins each time.
	maxConflictRoundCount = 8
	urgentRoundDuration   = 5 * time.Second
	urgentBurstCost       = 64 << 20
)

// watch protects the blocks that wait for their encoder's next round. While this peer may have any, it probes the other
// members of its buckets. When one falls silent, every remaining holder archives the new blocks of the shared buckets at
// once. So does a substitute with each block that it takes, because no member watches it.
type watch struct {
	*encoder
	silentPartners atomic.Pointer[map[overlay.ID]bool] // in the last probe; the map is immutable

	// These belong to runProbes.
	storeState int64
	buckets    []replication.BucketMembers
	partners   []overlay.Contact
	listExpiry time.Time
}

func (w *watch) getSilentPartners() map[overlay.ID]bool {
	if isSilent := w.silentPartners.Load(); isSilent != nil {
		return *isSilent
	}
	return nil
}

func (w *watch) runSubstituteRounds() {
	for goroutine.Sleep(w.lifetime, substituteRoundPause) {
		buckets, isRunning := w.Replicas.WaitForSubstitutions(w.lifetime)
		if isRunning && w.views.get().plan.Code.Width != 0 {
			w.runUrgentRounds(buckets, w.getSilentPartners())
		}
	}
}

func (w *watch) runProbes() {
	for changeSignal := w.Store.Subscribe(); changeSignal.Wait(w.lifetime); {
		for w.views.get().plan.Code.Width == 0 {
			if !w.views.watchSignal.Wait(w.lifetime) {
				return
			}
		}
		for isNeeded := w.getStoreState() != w.storeState; isNeeded; {
			startTime := time.Now()
			isNeeded = w.checkPartners()
			if !goroutine.Sleep(w.lifetime, probeInterval-time.Since(startTime)) {
				return
			}
		}
		w.buckets, w.partners = nil, nil
		w.silentPartners.Store(nil)
	}
}

// checkPartners reports whether this peer or a partner still has blocks to encode.
func (w *watch) checkPartners() bool {
	probedBuckets, probed := w.buckets, w.partners
	if storeState := w.getStoreState(); storeState != w.storeState || !time.Now().Before(w.listExpiry) {
		w.storeState, w.buckets, w.listExpiry = storeState, w.Replicas.ListHeldBuckets(), time.Now().Add(partnerListLifetime)
		w.partners = listPartners(w.buckets)
		// The old list is probed once more, because the new one omits a partner that has just failed.
		probedBuckets = slices.Concat(probedBuckets, w.buckets)
		probed = listPartners(probedBuckets)
	}
	isSilent, hasNewBlocks := map[overlay.ID]bool{}, false
	for partner, result := range w.probePartners(w.lifetime, probed, probeMethod, probeTimeout) {
		if result.isSilent {
			isSilent[partner] = true
		}
		// A partner of the previous release lacks probeMethod, and may have new blocks.
		hasNewBlocks = hasNewBlocks || result.hasNewBlocks || result.isRefused
	}
	wasSilent := w.getSilentPartners()
	w.silentPartners.Store(&isSilent)
	var endangered []uint32
	for index := 0; index < len(probedBuckets) && len(isSilent) > 0; index++ {
		if slices.ContainsFunc(probedBuckets[index].Partners, func(partner overlay.Contact) bool { return isSilent[partner.ID] && !wasSilent[partner.ID] }) {
			endangered = append(endangered, probedBuckets[index].Bucket)
		}
	}
	slices.Sort(endangered)
	w.runUrgentRounds(slices.Compact(endangered), isSilent)
	return hasNewBlocks || w.storeState != w.encodedState.Load()
}

// runUrgentRounds sends the fragments of the blocks that have too few. It does not wait long for any holder at first.
func (w *watch) runUrgentRounds(buckets []uint32, isSilent map[overlay.ID]bool) {
	for attempt, conflictCount := 0, 0; attempt < maxUrgentRoundCount && conflictCount <= maxConflictRoundCount; {
		current := w.views.get()
		buckets = slices.DeleteFunc(buckets, func(bucket uint32) bool {
			return !current.hasWriteQuorum(w.getGroup(bucket)) || !w.isDue(current, bucket, false)
		})
		if len(buckets) == 0 {
			return
		}
		r := newRound(w.encoder, current, buckets, roundOptions{
			limiter: w.urgentLimiter, isUrgent: true, deadline: time.Now().Add(urgentRoundDuration), surveyTimeout: probeTimeout << attempt, isSilent: isSilent,
		})
		r.run(w.lifetime)
		buckets = nil
		hasConflict := false
		for _, compared := range r.buckets {
			if compared.hasRefusedNewBlock(r.code) {
				buckets, hasConflict = append(buckets, compared.number), true
			} else if compared.hasFailure && (bits.OnesCount64(compared.answeredMask) < r.code.GetSafeCount() || compared.hasUnsentNewBlock()) {
				buckets = append(buckets, compared.number)
			}
		}
		if hasConflict {
			conflictCount++
		} else {
			attempt++
		}
	}
}
