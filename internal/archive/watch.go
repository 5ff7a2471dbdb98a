package archive

import (
	"context"
	"maps"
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
	// lateAnswerTimeout is the time from the start of a probe within which its answer still cancels the urgent rounds.
	lateAnswerTimeout = 3 * time.Second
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
			w.runUrgentRounds(w.lifetime, buckets, w.getSilentPartners())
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
	probeCtx, cancelProbes := context.WithTimeout(w.lifetime, lateAnswerTimeout)
	defer cancelProbes()
	results, lateCalls := w.probePartners(probeCtx, probed, probeMethod, probeTimeout)
	isSilent, wasSilent, hasNewBlocks, hasRecoveredPartner := map[overlay.ID]bool{}, w.getSilentPartners(), false, false
	for partner, result := range results {
		if result.isSilent {
			isSilent[partner] = true
		}
		hasRecoveredPartner = hasRecoveredPartner || wasSilent[partner] && !result.isSilent
		// A partner of the previous release lacks probeMethod, and may have new blocks.
		hasNewBlocks = hasNewBlocks || result.hasNewBlocks || result.isRefused
	}
	// Earlier rounds skipped a recovered partner, and may have lacked a write quorum. So they are repeated for the others.
	isNewlySilent := maps.Clone(isSilent)
	maps.DeleteFunc(isNewlySilent, func(partner overlay.ID, _ bool) bool { return wasSilent[partner] && !hasRecoveredPartner })
	w.silentPartners.Store(&isSilent)
	if len(isNewlySilent) > 0 && w.protectSharedBuckets(probedBuckets, isNewlySilent, lateCalls) {
		// The next probe that one of these partners misses must start urgent rounds again.
		isStillSilent := maps.Clone(isSilent)
		maps.DeleteFunc(isStillSilent, func(partner overlay.ID, _ bool) bool { return isNewlySilent[partner] })
		w.silentPartners.Store(&isStillSilent)
		return true
	}
	return hasNewBlocks || w.storeState != w.encodedState.Load()
}

// protectSharedBuckets runs urgent rounds for the buckets that have a partner in isNewlySilent. They start at once, and
// are canceled if all of those partners answer late, because they were only slow. It reports whether that happened.
func (w *watch) protectSharedBuckets(buckets []replication.BucketMembers, isNewlySilent map[overlay.ID]bool, lateCalls <-chan probeCall) (isCanceled bool) {
	var endangered []uint32
	for _, bucket := range buckets {
		if slices.ContainsFunc(bucket.Partners, func(partner overlay.Contact) bool { return isNewlySilent[partner.ID] }) {
			endangered = append(endangered, bucket.Bucket)
		}
	}
	slices.Sort(endangered)
	ctx, cancel := context.WithCancel(w.lifetime)
	haveAnswered := make(chan bool, 1)
	go func() {
		defer cancel()
		haveAnswered <- w.waitForLateAnswers(ctx, isNewlySilent, lateCalls)
	}()
	w.runUrgentRounds(ctx, slices.Compact(endangered), w.getSilentPartners())
	cancel()
	return <-haveAnswered
}

// waitForLateAnswers reports whether every partner in isNewlySilent has answered before ctx ended. The answer of one that
// has left w.partners does not count, because no later probe would detect its failure.
func (w *watch) waitForLateAnswers(ctx context.Context, isNewlySilent map[overlay.ID]bool, lateCalls <-chan probeCall) bool {
	for answerCount := 0; answerCount < len(isNewlySilent); {
		select {
		case call := <-lateCalls:
			if call.err == nil && isNewlySilent[call.partner] &&
				slices.ContainsFunc(w.partners, func(partner overlay.Contact) bool { return partner.ID == call.partner }) {
				answerCount++
			}
		case <-ctx.Done():
			return false
		}
	}
	return true
}

// runUrgentRounds sends the fragments of the blocks that have too few. It does not wait long for any holder at first.
func (w *watch) runUrgentRounds(ctx context.Context, buckets []uint32, isSilent map[overlay.ID]bool) {
	for attempt, conflictCount := 0, 0; attempt < maxUrgentRoundCount && conflictCount <= maxConflictRoundCount; {
		current := w.views.get()
		buckets = slices.DeleteFunc(buckets, func(bucket uint32) bool {
			return ctx.Err() != nil || !current.hasWriteQuorum(w.getGroup(bucket)) || !w.isDue(current, bucket, false)
		})
		if len(buckets) == 0 {
			return
		}
		r := newRound(w.encoder, current, buckets, roundOptions{
			limiter: w.urgentLimiter, isUrgent: true, deadline: time.Now().Add(urgentRoundDuration), surveyTimeout: probeTimeout << attempt, isSilent: isSilent,
		})
		r.run(ctx)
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
