package replication

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// urgentRepairDelay replaces the grace period when at most one complete member is reachable. It spans two surveys.
	urgentRepairDelay = 3 * time.Second

	// One surplus member of a bucket with at least trivialBytes stays for surplusPeriod, so that the next absence of
	// the member that it replaced needs no repair.
	surplusPeriod = 24 * time.Hour
	trivialBytes  = 1 << 20
)

type recruitmentKey struct {
	members      memberSetKey
	replacesSelf bool
}

// roundPlan decides what this peer does about each of its buckets. It changes local states at once, and collects the
// work that needs the network.
type roundPlan struct {
	*Service
	now             time.Duration
	isDraining      bool
	hasSurplusSpace bool

	transfers    []transfer
	recruitments map[recruitmentKey]*recruitment
}

func newRoundPlan(s *Service) *roundPlan {
	load := s.getLoad()
	return &roundPlan{
		Service: s, now: s.getUptime(), isDraining: load.IsDraining, hasSurplusSpace: load.FreeBytes > load.LiveBytes/3,
		recruitments: map[recruitmentKey]*recruitment{},
	}
}

func (p *roundPlan) planBucket(view *bucketView, history *bucketHistory) {
	staying := view.selectMembers(func(member memberView) bool { return member.state != stateLeaving })
	hasDeficit, hasSurplus := p.countCopies(staying) < CopyCount, len(staying) > CopyCount
	if hasDeficit != history.hasDeficit || hasSurplus != history.hasSurplus {
		history.hasDeficit, history.hasSurplus, history.changeTime = hasDeficit, hasSurplus, p.now
		history.nextLocateTime, history.locateInterval = 0, 0
	}
	age := p.now - history.changeTime
	if slices.ContainsFunc(view.members, func(member memberView) bool { return member.isContinuous && member.digest == view.self.digest }) {
		p.holdings.markContinuous(view.bucket)
	}

	switch state := view.self.state; {
	case state == statePartial:
		p.planPartial(view, age)
		return
	case state == stateLeaving:
		p.planLeaving(view, hasDeficit && age >= 2*p.config.RepairGracePeriod)
	case hasSurplus && age > 0 && p.shouldResign(view, age):
		p.holdings.changeState(view.bucket, state, statePartial)
	case state == stateJoining:
		p.planJoining(view, age)
	case p.isDraining:
		p.addRecruitment(view, slices.DeleteFunc(staying, func(member *peer) bool { return member == p.self }), true)
		return
	default:
		p.planReconciliation(view, history)
	}
	if hasDeficit && p.shouldRecruit(view, age) {
		p.addRecruitment(view, staying, false)
	}
}

// listSuccessors returns the complete members that are not leaving.
func (v *bucketView) listSuccessors() []*peer {
	return v.selectMembers(func(member memberView) bool { return member.state == stateComplete })
}

func (p *roundPlan) planPartial(view *bucketView, age time.Duration) {
	successors := view.listSuccessors()
	switch {
	case p.holdings.withdrawIfEmpty(view.bucket):
	case p.countCopies(successors) >= CopyCount:
		p.transfers = append(p.transfers, transfer{view.bucket, CopyCount, func(ctx context.Context) error {
			return p.handOverBucket(ctx, view.bucket, successors)
		}})
	case len(view.members) == 0 && age >= p.config.RepairGracePeriod:
		p.holdings.changeState(view.bucket, statePartial, stateJoining) // no member is left to repair these blocks
		if !p.holdings.isClusterInitialized() {
			p.holdings.markContinuous(view.bucket)
		}
	}
}

func (p *roundPlan) planLeaving(view *bucketView, isIrreplaceable bool) {
	if p.countCopies(view.listSuccessors()) >= CopyCount && !view.isOnlyContinuousMember() {
		p.holdings.changeState(view.bucket, stateLeaving, statePartial)
	} else if isIrreplaceable {
		p.holdings.changeState(view.bucket, stateLeaving, stateComplete)
	}
}

// shouldResign reports whether enough older members are complete without this peer.
func (p *roundPlan) shouldResign(view *bucketView, age time.Duration) bool {
	var older []*peer
	for _, member := range view.members {
		if member.peer == p.self {
			break
		}
		if member.state == stateComplete {
			older = append(older, member.peer)
		}
	}
	isWorthKeeping := view.self.state == stateComplete && view.byteCount >= trivialBytes && age < surplusPeriod && p.hasSurplusSpace
	return p.countCopies(older) >= CopyCount && (len(older) > CopyCount || !isWorthKeeping) && !view.isOnlyContinuousMember()
}

// planJoining catches up from one complete member. If there is none, as after a restart of the whole cluster, it
// catches up from all others.
func (p *roundPlan) planJoining(view *bucketView, age time.Duration) {
	completeCount := len(view.listCompleteMembers())
	sources := view.selectMembers(func(member memberView) bool {
		return member.digest != view.self.digest && (completeCount == 0 || member.state.isComplete())
	})
	switch {
	case len(view.members) == 1 && age < p.config.RepairGracePeriod:
		return
	case len(sources) == 0 || len(sources) < completeCount:
		p.holdings.changeState(view.bucket, stateJoining, stateComplete)
		return
	case completeCount > 0:
		sources = []*peer{sources[rand.IntN(len(sources))]}
	}
	p.addPull(view, sources)
}

// planReconciliation pulls from the complete members whose digests differ in two consecutive rounds. A single
// difference is usually a write in flight.
func (p *roundPlan) planReconciliation(view *bucketView, history *bucketHistory) {
	sources := view.selectMembers(func(member memberView) bool { return member.state.isComplete() && member.digest != view.self.digest })
	if len(sources) > 0 && history.hadMismatch {
		p.addPull(view, sources)
	}
	history.hadMismatch = len(sources) > 0
}

func (p *roundPlan) addPull(view *bucketView, sources []*peer) {
	p.transfers = append(p.transfers, transfer{view.bucket, len(view.listCompleteMembers()), func(ctx context.Context) error {
		return p.pullBucket(ctx, view.bucket, sources, view.listContinuousMembers())
	}})
}

// shouldRecruit reports whether this peer must now repair a deficit of the given age. The oldest complete member does.
func (p *roundPlan) shouldRecruit(view *bucketView, age time.Duration) bool {
	complete := view.listCompleteMembers()
	delay := p.config.RepairGracePeriod
	if isRestarting := p.holdings.isRestarted && p.now < delay; len(complete) <= 1 && !isRestarting {
		delay = min(delay, urgentRepairDelay)
	}
	return len(complete) > 0 && complete[0] == p.self && age >= delay
}

func (p *roundPlan) addRecruitment(view *bucketView, members []*peer, replacesSelf bool) {
	key := recruitmentKey{getMemberSetKey(members), replacesSelf}
	r := p.recruitments[key]
	if r == nil {
		r = &recruitment{members: members, replacesSelf: replacesSelf}
		p.recruitments[key] = r
	}
	r.addBucket(view.bucket, view.byteCount)
}
