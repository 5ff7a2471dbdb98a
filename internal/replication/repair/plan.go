package repair

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/pumalo/pumalo/internal/blockstore"
	"github.com/pumalo/pumalo/internal/replication/bucket"
	"github.com/pumalo/pumalo/internal/replication/peers"
	"github.com/pumalo/pumalo/internal/replication/placement"
	"github.com/pumalo/pumalo/internal/replication/reconcile"
	"github.com/pumalo/pumalo/internal/sliceutil"
)

const (
	// urgentRepairDelay replaces the grace period when at most one complete member is reachable. It spans two surveys.
	urgentRepairDelay = 3 * time.Second

	// One surplus member of a bucket with at least TrivialBytes stays for surplusPeriod, so that the next absence of
	// the member that it replaced needs no repair.
	surplusPeriod = 24 * time.Hour
)

type recruitmentKey struct {
	members                            peers.SetKey
	replacesSelf, expectsAbsentMembers bool
}

// roundPlan decides what this peer does about each of its buckets. It changes local states at once, and collects the
// work that needs the network.
type roundPlan struct {
	*Config
	now             time.Duration
	isDraining      bool
	hasDiskFailed   bool
	hasSurplusSpace bool

	isArchiveActive, expectsAbsentPeers, suspectsShortage bool

	transfers    []reconcile.Transfer
	recruitments map[recruitmentKey]*placement.Recruitment
}

func newRoundPlan(config *Config, views []*bucketView) *roundPlan {
	load, archive := config.Holdings.GetLoad(), config.GetArchive()
	return &roundPlan{
		Config: config, now: config.Peers.GetUptime(), isDraining: load.IsDraining, hasSurplusSpace: load.FreeBytes > load.LiveBytes/3,
		hasDiskFailed:   load.DiskError != "",
		isArchiveActive: archive.IsActive(), expectsAbsentPeers: archive.ExpectsAbsentPeers(), suspectsShortage: suspectsShortage(views, config.Peers.Self),
		recruitments: map[recruitmentKey]*placement.Recruitment{},
	}
}

func (p *roundPlan) planBucket(view *bucketView, history *bucketHistory) {
	staying := view.selectMembers(func(member memberView) bool { return member.state != bucket.Leaving })
	hasDeficit, hasSurplus := p.Peers.CountCopies(staying) < bucket.CopyCount, len(staying) > bucket.CopyCount
	if isVacant := len(view.members) == 0; hasDeficit != history.hasDeficit || hasSurplus != history.hasSurplus || isVacant != history.isVacant {
		history.hasDeficit, history.hasSurplus, history.isVacant, history.changeTime = hasDeficit, hasSurplus, isVacant, p.now
		history.nextLocateTime, history.locateInterval = 0, 0
	}
	age := p.now - history.changeTime
	expectsAbsentMembers := hasDeficit && p.expectsAbsentMembers(view, age)
	view.isRepairDeferred = expectsAbsentMembers && p.Peers.CountCopies(view.listSuccessors()) > 1

	switch state := view.self.state; {
	case state == bucket.Partial:
		if hasDeficit && !expectsAbsentMembers && age >= p.RepairGracePeriod && age < 2*p.RepairGracePeriod {
			// The members now recruit a peer, which only a lookup tells this one of.
			history.nextLocateTime = min(history.nextLocateTime, p.now+maximumRoundInterval)
		}
		p.planPartial(view, history, age)
		return
	case p.hasDiskFailed:
		p.planFailedMember(view)
		return
	case state == bucket.Leaving:
		p.planLeaving(view, hasDeficit && age >= 2*p.RepairGracePeriod)
	case hasSurplus && age > 0 && p.shouldResign(view, age):
		p.Holdings.ChangeState(view.bucket, state, bucket.Partial)
	case state == bucket.Joining:
		p.planJoining(view, age)
	case p.isDraining:
		p.planReplacement(view, staying)
		return
	default:
		p.planReconciliation(view, history)
		if !hasDeficit && p.Holdings.GetHolding(view.bucket).IsBehind {
			p.planReplacement(view, staying)
		}
	}
	if hasDeficit && (!expectsAbsentMembers || p.Peers.LacksAlwaysOnCopy(staying)) && p.shouldRecruit(view, age) {
		p.addRecruitment(view, placement.Recruitment{Members: staying, ExpectsAbsentMembers: expectsAbsentMembers})
	}
}

// planFailedMember resigns, so that the others replace this peer as they would an absent one. It first stops being
// complete, and resigns only if a later survey finds a complete member. So if all disks fail for a while, one member stays.
func (p *roundPlan) planFailedMember(view *bucketView) {
	if state := view.self.state; state != bucket.Joining {
		p.Holdings.ChangeState(view.bucket, state, bucket.Joining)
	} else if len(view.listSuccessors()) > 0 {
		p.Holdings.ChangeState(view.bucket, state, bucket.Partial)
	}
}

// planReplacement has another peer take this one's place among staying.
func (p *roundPlan) planReplacement(view *bucketView, staying []*peers.Peer) {
	template := placement.Recruitment{Members: sliceutil.Filter(staying, func(member *peers.Peer) bool { return member != p.Peers.Self }), ReplacesSelf: true}
	if !p.isDraining {
		template.ExtraBytes = blockstore.MaxBlockSize // this peer's count of bytes omits the blocks that it lacks
	}
	p.addRecruitment(view, template)
}

// listSuccessors returns the complete members that are not leaving.
func (v *bucketView) listSuccessors() []*peers.Peer {
	return v.selectMembers(func(member memberView) bool { return member.state == bucket.Complete })
}

func (p *roundPlan) planPartial(view *bucketView, history *bucketHistory, age time.Duration) {
	successors := view.listSuccessors()
	switch {
	case p.Holdings.WithdrawIfEmpty(view.bucket):
	case p.Peers.CountCopies(successors) >= bucket.CopyCount:
		p.transfers = append(p.transfers, reconcile.Transfer{Bucket: view.bucket, CompleteCount: bucket.CopyCount, Run: func(ctx context.Context) error {
			return p.Copier.HandOverBucket(ctx, view.bucket, successors)
		}})
	case len(successors) > 0 && view.self.digest != history.pushedDigest.Load() && p.now-max(history.pushTime, history.changeTime) >= p.RepairGracePeriod:
		// The members must have these blocks to archive them, although they are too few to take them over.
		history.pushTime = p.now
		p.transfers = append(p.transfers, reconcile.Transfer{Bucket: view.bucket, CompleteCount: bucket.CopyCount, Run: func(ctx context.Context) error {
			err := p.Copier.PushBucket(ctx, view.bucket, successors)
			if err == nil {
				history.pushedDigest.Store(view.self.digest)
			}
			return err
		}})
	case len(view.members) == 0 && age >= p.RepairGracePeriod && !p.hasDiskFailed:
		p.Holdings.ChangeState(view.bucket, bucket.Partial, bucket.Joining) // no member is left to repair these blocks
		if !p.Holdings.IsClusterInitialized() {
			p.Holdings.MarkContinuous(view.bucket)
		}
	}
}

func (p *roundPlan) planLeaving(view *bucketView, isIrreplaceable bool) {
	if successors := view.listSuccessors(); p.Peers.CountCopies(successors) >= bucket.CopyCount && !view.isNeededForContinuity(successors) {
		p.Holdings.ChangeState(view.bucket, bucket.Leaving, bucket.Partial)
	} else if isIrreplaceable {
		p.Holdings.ChangeState(view.bucket, bucket.Leaving, bucket.Complete)
	}
}

// shouldResign reports whether enough older members are complete without this peer. The oldest always-on members, up
// to bucket.AlwaysOnCopyCount, count as the oldest of all.
func (p *roundPlan) shouldResign(view *bucketView, age time.Duration) bool {
	var alwaysOn, others []memberView
	for _, member := range view.members {
		if len(alwaysOn) < bucket.AlwaysOnCopyCount && member.state != bucket.Leaving && member.IsAlwaysOn.Load() {
			alwaysOn = append(alwaysOn, member)
		} else {
			others = append(others, member)
		}
	}
	var older []*peers.Peer
	for _, member := range append(alwaysOn, others...) {
		if member.Peer == p.Peers.Self {
			break
		}
		if member.state == bucket.Complete {
			older = append(older, member.Peer)
		}
	}
	if p.Peers.Self.IsAlwaysOn.Load() && p.Peers.LacksAlwaysOnCopy(older) {
		return false
	}
	isWorthKeeping := view.self.state == bucket.Complete && view.byteCount >= placement.TrivialBytes && age < surplusPeriod &&
		p.hasSurplusSpace && !p.Placer.IsAlwaysOnMovePending(view.listMembers())
	return p.Peers.CountCopies(older) >= bucket.CopyCount && (len(older) > bucket.CopyCount || !isWorthKeeping) && !view.isNeededForContinuity(older)
}

// planJoining catches up from one complete member. If there is none, as after a restart of the whole cluster, it
// catches up from all others.
func (p *roundPlan) planJoining(view *bucketView, age time.Duration) {
	completeCount := len(view.listCompleteMembers())
	sources := view.selectMembers(func(member memberView) bool {
		return member.digest != view.self.digest && (completeCount == 0 || member.state.IsComplete())
	})
	switch {
	case len(view.members) == 1 && age < p.RepairGracePeriod:
		return
	case len(sources) == 0 || len(sources) < completeCount:
		p.Holdings.ChangeState(view.bucket, bucket.Joining, bucket.Complete)
		return
	case completeCount > 0:
		sources = []*peers.Peer{sources[rand.IntN(len(sources))]}
	}
	p.addPull(view, sources)
}

// planReconciliation pulls from the complete members whose digests differ in two consecutive rounds. A single
// difference is usually a write in flight.
func (p *roundPlan) planReconciliation(view *bucketView, history *bucketHistory) {
	sources := view.selectMembers(func(member memberView) bool { return member.state.IsComplete() && member.digest != view.self.digest })
	if len(sources) > 0 && history.hadMismatch {
		p.addPull(view, sources)
	}
	if history.hadMismatch = len(sources) > 0; len(sources) == 0 {
		p.Holdings.SetBehind(view.bucket, false)
	}
}

func (p *roundPlan) addPull(view *bucketView, sources []*peers.Peer) {
	p.transfers = append(p.transfers, reconcile.Transfer{Bucket: view.bucket, CompleteCount: len(view.listCompleteMembers()), Run: func(ctx context.Context) error {
		return p.Copier.PullBucket(ctx, view.bucket, sources, view.listContinuousMembers())
	}})
}

// shouldRecruit reports whether this peer must now repair a deficit of the given age. The oldest complete member does.
func (p *roundPlan) shouldRecruit(view *bucketView, age time.Duration) bool {
	complete := view.listCompleteMembers()
	delay := p.RepairGracePeriod
	if isRestarting := p.Holdings.IsRestarted && p.now < delay; len(complete) <= 1 && !isRestarting {
		delay = min(delay, urgentRepairDelay)
	}
	return len(complete) > 0 && complete[0] == p.Peers.Self && age >= delay
}

func (p *roundPlan) addRecruitment(view *bucketView, template placement.Recruitment) {
	key := recruitmentKey{peers.GetSetKey(template.Members), template.ReplacesSelf, template.ExpectsAbsentMembers}
	r := p.recruitments[key]
	if r == nil {
		r = new(template)
		p.recruitments[key] = r
	}
	r.AddBucket(view.bucket, view.byteCount)
}
