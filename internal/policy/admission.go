package policy

import (
	"context"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/policy/policypb"
	"github.com/pumalo/pumalo/internal/tree"
)

// admission has the decisions about one transaction. It implements tree.Supervisor.
type admission struct {
	enforcer *Enforcer
	change   *tree.Change
	table    *Table
	// mutations has the effects of each admitted mutation, for a decision on a newer table.
	mutations [][]Effect
	// isConfirmed is set once the table has been refreshed for a refusal, and isOutdated if that has reversed an admission.
	isConfirmed, isOutdated bool
	isSent                  bool
	sendTime                time.Duration
	restoreUsages           restoreUsages
	// isCorrected has the quotas about which the accountant has been asked.
	isCorrected map[*quotaState]bool
	// reservations are those of the attempt to commit that is in flight.
	reservations []reservation
	decisions
}

// decisions follow from the table and the admitted effects.
type decisions struct {
	edit Edit
	// extendsCheckout states that a directory moves into a checkout, which other peers learn only from the new table.
	extendsCheckout bool
	newDirectories  map[id.Identity]scope
	// nameCheckouts has those of the drafted files, as far as that can matter.
	nameCheckouts map[id.Identity][]*policypb.Checkout
	deltas        []Delta
	growth        growthList
	// checkedBytes has the growth that each quota has been found to have space for.
	checkedBytes   map[id.Identity]int64
	restoreSamples map[id.Identity]restoreSample // by quota
}

// Admit is the last check of a mutation by caller. It makes the commit of change conditional on its decision, and records
// nothing if it refuses.
func (e *Enforcer) Admit(ctx context.Context, caller Caller, change *tree.Change, effects []Effect) error {
	a, _ := change.Supervisor.(*admission)
	if a == nil {
		a = &admission{enforcer: e, change: change, table: e.table.Load()}
		change.Supervisor = a
	}
	err := a.decide(ctx, effects)
	if isRefusal(err) && !a.isConfirmed {
		if a.isConfirmed = true; effects[0].IsRestore && errkind.Of(err) == errkind.QuotaExceeded {
			goroutine.Sleep(ctx, reportDelay) // Another peer may have just deleted the files.
			a.restoreUsages = restoreUsages{}
		}
		return e.confirmRefusal(ctx, caller, func(table *Table) error {
			a.isOutdated = a.decideAgain(ctx, table) != nil
			return a.decide(ctx, effects)
		})
	}
	e.countRefusal(err)
	return e.DescribeRefusal(ctx, caller, err)
}

// decide checks all effects before it records any.
func (a *admission) decide(ctx context.Context, effects []Effect) error {
	if a.table.revision != 0 {
		verdicts := make([]verdict, len(effects))
		for index := range effects {
			var partner id.Identity // in an exchange
			if len(effects) == 2 && effects[1].gainsName() {
				partner = effects[1-index].Before.Identity
			}
			if err := a.judge(ctx, &effects[index], &verdicts[index], partner); err != nil {
				return err
			}
		}
		if err := a.checkGrowth(ctx, effects, verdicts); err != nil {
			return err
		}
		for index := range effects {
			a.record(&effects[index], &verdicts[index])
		}
	}
	a.mutations = append(a.mutations, effects)
	return nil
}

func (a *admission) decideAgain(ctx context.Context, table *Table) error {
	mutations := a.mutations
	if table != a.table {
		a.restoreUsages = restoreUsages{} // They lack the new charges.
	}
	a.table, a.mutations, a.decisions = table, nil, decisions{}
	for _, effects := range mutations {
		if err := a.decide(ctx, effects); err != nil {
			return err
		}
	}
	return nil
}

// verdict is what is known about an admissible effect.
type verdict struct {
	before, after placement
	listings      []listing
	// isRecorded states that a new link leaves the file's record complete.
	isRecorded bool
	// movesQuota states that a directory with a quota gets other ancestors.
	movesQuota bool
	charge
}

func (a *admission) findScope(ctx context.Context, directory id.Identity) (scope, error) {
	if found, isNew := a.newDirectories[directory]; isNew || len(a.table.checkouts)+len(a.table.quotas) == 0 {
		return found, nil
	}
	return a.table.layout.findScope(ctx, a.enforcer.tree, directory)
}

func (a *admission) judge(ctx context.Context, effect *Effect, v *verdict, partner id.Identity) (err error) {
	v.isRecorded = !effect.hasUnrecordedNames() && a.enforcer.tree.RecordsLinks()
	if effect.hasUnrecordedNames() || effect.movesDirectory() {
		a.enforcer.RepairCheckouts(ctx, a.table) // A repair changes the head, so the commit then decides again.
	}
	v.before.directories, v.after.directories = effect.getDirectories()
	if err := v.before.findScopes(ctx, a.findScope); err != nil {
		return err
	}
	if slices.Equal(v.before.directories, v.after.directories) {
		v.after = v.before
	} else if err := v.after.findScopes(ctx, a.findScope); err != nil {
		return err
	}
	if err := a.checkCheckouts(ctx, effect, v); err != nil {
		return err
	}
	if err := a.checkQuotaDirectory(ctx, effect, v); err != nil || !a.table.IsAccounting() {
		return err
	}
	if v.charge, err = computeCharge(ctx, a.enforcer.tree.Versions, effect); err != nil {
		return err
	}
	if effect.movesDirectory() {
		return a.measureMove(ctx, effect, v, partner)
	}
	if effect.IsRestore && (v.addsData || effect.gainsName()) {
		a.measureRestore(ctx, effect, v)
	}
	return nil
}

func (a *admission) record(effect *Effect, v *verdict) {
	identity := effect.getRoot().Identity
	switch target := v.after.enter(effect.To); {
	case !effect.isDirectory():
		if v.before.hasCheckedOutSibling() || v.after.hasCheckedOutSibling() {
			a.nameCheckouts = setValue(a.nameCheckouts, identity, v.after.nameCheckouts)
		}
	case !effect.Before.Exists():
		a.newDirectories = setValue(a.newDirectories, identity, target)
	case effect.gainsName() && (v.movesQuota || !target.equals(v.before.enter(effect.From))):
		a.edit.hasMove, a.extendsCheckout = true, a.extendsCheckout || target.checkout != nil || target.node != nil
	}
	for _, added := range v.listings {
		a.edit.applyNestedListing(a.table, added)
	}
	if a.table.IsAccounting() {
		a.deltas = v.appendDeltas(a.deltas, effect)
		a.growth = v.addGrowth(a.growth)
	}
}

func setValue[Key comparable, Value any](values map[Key]Value, key Key, value Value) map[Key]Value {
	if values == nil {
		values = map[Key]Value{}
	}
	values[key] = value
	return values
}

// AppendWrites implements tree.Supervisor.
func (a *admission) AppendWrites(writes []pointer.RecordWrite) ([]pointer.RecordWrite, error) {
	if a.isSent, a.sendTime = true, a.enforcer.readClock(); a.isOutdated {
		return nil, tree.ErrRetry
	}
	edit := a.edit
	for _, grown := range a.growth {
		byteCount := a.getNetBytes(grown)
		if byteCount <= 0 {
			continue
		}
		reserved, doesFit := a.table.quotas[grown.quota].reserveBytes(byteCount, min(byteCount, a.checkedBytes[grown.quota]))
		if !doesFit { // Another commit of this peer has taken the space since the decision.
			a.ObserveFailure(tree.ErrRetry)
			return nil, tree.ErrRetry
		}
		if a.reservations = append(a.reservations, reserved); reserved.charged != nil {
			edit.SetQuota(grown.quota, reserved.charged)
		}
	}
	return edit.appendWrites(writes, a.table), nil
}

// ObserveFailure implements tree.Supervisor.
func (a *admission) ObserveFailure(err error) {
	isUnknown := errkind.Of(err) == errkind.OutcomeUnknown
	for _, reserved := range a.reservations {
		reserved.abort(isUnknown)
	}
	if a.reservations = nil; isUnknown && len(a.deltas) > 0 {
		a.enforcer.reportDeltas(0, []Delta{NewCountRequest()})
	}
}

// ResolveConflict implements tree.Supervisor. A large change that was built again after each checkout might never commit.
func (a *admission) ResolveConflict(ctx context.Context, conflict *pointer.ConflictError) (isResolved bool, err error) {
	if !slices.Contains(conflict.RecordKeys, headKey) {
		return false, nil
	}
	table, err := a.enforcer.Refresh(ctx)
	if err == nil {
		if err = a.decideAgain(ctx, table); isRefusal(err) {
			err = tree.ErrRetry
		}
	}
	return true, err
}

// ObserveCommit implements tree.Supervisor.
func (a *admission) ObserveCommit(change *tree.Change, commit pointer.Commit) {
	if a.enforcer.recordConfirmation(a.sendTime); a.table.revision == 0 {
		return
	}
	for directory, created := range a.newDirectories {
		a.table.layout.scopes.Set(directory, created)
	}
	for file, checkouts := range a.nameCheckouts {
		if saved := change.GetResult(file); saved.Exists() {
			a.table.layout.files.Set(saved.Pointer.Version, checkouts)
		}
	}
	var changed []*quotaState
	for _, reserved := range a.reservations {
		if reserved.charged != nil {
			changed, a.deltas[len(a.deltas)-1].CompletesCharge = append(changed, reserved.quota), true
		}
	}
	if len(a.deltas) > 0 {
		a.enforcer.reportDeltas(commit.Index, a.deltas)
	}
	for _, reserved := range a.reservations { // A correction that starts from now on includes the deltas.
		reserved.commit()
	}
	a.reservations = nil
	for _, grown := range a.growth {
		q, byteCount := a.table.quotas[grown.quota], a.getNetBytes(grown)
		if byteCount < 0 && q.releaseBytes(-byteCount) || byteCount <= 0 && a.edit.hasMove { // A directory leaves unmeasured.
			changed = append(changed, q)
		}
	}
	for _, q := range changed {
		q.announceUsage(context.Background(), a.enforcer)
	}
	if a.extendsCheckout {
		WaitForPeers(context.Background())
	}
}
