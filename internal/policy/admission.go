package policy

import (
	"context"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/policy/policypb"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// Entry is a name in a directory. The zero value is none.
type Entry struct {
	Directory id.Identity
	Name      string
}

// Effect is what a mutation is about to do to one file or directory.
type Effect struct {
	UID  uint32
	User string
	// Before does not exist if the node is new. After is nil if it is deleted; its link count and parent may not be final.
	Before tree.Node
	After  *version.Root
	// From is the entry that the node loses, and To the one that it gains.
	From, To Entry
	// Directory has a name of the node, if the caller knows one. It stands in for a parent that Before does not record.
	Directory id.Identity
}

func (e *Effect) getRoot() *version.Root {
	if e.After != nil {
		return e.After
	}
	return e.Before.Root
}

func (e *Effect) isDirectory() bool { return e.getRoot().Kind == version.KindDirectory }

// admission has the decisions about one transaction. It implements tree.Supervisor.
type admission struct {
	enforcer *Enforcer
	table    *Table
	// mutations has the effects of each admitted mutation, for a decision on a newer table.
	mutations [][]Effect
	// isConfirmed is set once the table has been refreshed for a refusal, and isOutdated if that has reversed an admission.
	isConfirmed, isOutdated bool
	sendTime                time.Duration
	decisions
}

// decisions follow from the table and the admitted effects.
type decisions struct {
	edit           Edit
	newDirectories map[id.Identity]scope
	fileCheckouts  map[id.Identity]*policypb.Checkout // for layout.files
	deltas         []Delta
	growth         growthList
}

// Admit is the last check of a mutation. It makes the commit of change conditional on its decision, and records
// nothing if it refuses.
func (e *Enforcer) Admit(ctx context.Context, change *tree.Change, effects []Effect) error {
	a, _ := change.Supervisor.(*admission)
	if a == nil {
		a = &admission{enforcer: e, table: e.table.Load()}
		change.Supervisor = a
	}
	err := a.decide(ctx, effects)
	if isRefusal(err) && !a.isConfirmed {
		a.isConfirmed = true
		return e.confirmRefusal(ctx, func(table *Table) error {
			a.isOutdated = a.decideAgain(ctx, table) != nil
			return a.decide(ctx, effects)
		})
	}
	e.countRefusal(err)
	return err
}

// decide checks all effects before it records any.
func (a *admission) decide(ctx context.Context, effects []Effect) error {
	if a.table.revision != 0 {
		verdicts := make([]verdict, len(effects))
		for index := range effects {
			if err := a.judge(ctx, &effects[index], &verdicts[index]); err != nil {
				return err
			}
		}
		if err := a.checkGrowth(effects[0].UID, verdicts); err != nil {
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
	// source and destination are the scopes of the node's directories before and after. Without a move they are equal.
	source, destination scope
	// fileCheckout is that of a file before the effect, where that matters.
	fileCheckout *policypb.Checkout
	charge
}

func (a *admission) findScope(ctx context.Context, directory id.Identity) (scope, error) {
	if found, isNew := a.newDirectories[directory]; isNew || directory.IsZero() || len(a.table.checkouts)+len(a.table.quotas) == 0 {
		return found, nil
	}
	return a.table.layout.findScope(ctx, a.enforcer.tree, directory)
}

func (a *admission) judge(ctx context.Context, effect *Effect, v *verdict) (err error) {
	source, destination := effect.getDirectories()
	if v.source, err = a.findScope(ctx, source); err != nil {
		return err
	}
	if v.destination = v.source; destination != source {
		if v.destination, err = a.findScope(ctx, destination); err != nil {
			return err
		}
	}
	if err := a.checkCheckouts(ctx, effect, v); err != nil {
		return err
	}
	if err := a.table.checkQuotaDirectory(effect); err != nil || !a.table.IsAccounting() {
		return err
	}
	v.charge, err = computeCharge(ctx, a.enforcer.tree.Versions, effect)
	return err
}

func (a *admission) record(effect *Effect, v *verdict) {
	identity := effect.getRoot().Identity
	switch after := v.destination.enter(effect.To.Name); {
	case !effect.isDirectory():
		a.recordFileCheckout(effect, v)
	case !effect.Before.Exists():
		a.newDirectories = setValue(a.newDirectories, identity, after)
	case effect.To != Entry{} && !after.equals(v.source.enter(effect.From.Name)):
		a.edit.hasMove = true
	}
	if a.table.IsAccounting() {
		a.deltas = v.appendDeltas(a.deltas, effect)
		a.growth = v.addGrowth(a.growth)
	}
}

func setValue[Value any](values map[id.Identity]Value, key id.Identity, value Value) map[id.Identity]Value {
	if values == nil {
		values = map[id.Identity]Value{}
	}
	values[key] = value
	return values
}

// AppendWrites implements tree.Supervisor.
func (a *admission) AppendWrites(writes []pointer.RecordWrite) ([]pointer.RecordWrite, error) {
	if a.sendTime = a.enforcer.readClock(); a.isOutdated {
		return nil, tree.ErrRetry
	}
	return a.edit.appendWrites(writes, a.table), nil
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
	for file, checkout := range a.fileCheckouts {
		if saved := change.GetResult(file); saved.Exists() {
			a.table.layout.files.Set(saved.Pointer.Version, checkout)
		}
	}
	for _, grown := range a.growth {
		a.table.quotas[grown.quota].addOwnBytes(grown.byteCount)
	}
	if len(a.deltas) > 0 {
		a.enforcer.report(commit.Index, a.deltas)
	}
}
