package policy

import (
	"context"
	"slices"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/policy/policypb"
	"github.com/pumalo/pumalo/internal/version"
)

// Usage is that of a directory with everything below it. HistoryBytes includes snapshots, and OriginBytes.
type Usage struct {
	CurrentBytes, HistoryBytes int64
	// OriginBytes stop counting as history if a file is restored from the given origin.
	OriginBytes int64
}

func (u Usage) getTotalBytes() int64 { return u.CurrentBytes + u.HistoryBytes }

// UsageQuery selects a Usage. Only Directory is required.
type UsageQuery struct {
	Directory id.Identity
	Origin    version.Origin
	// A version does not count if it also has a name outside Directory that is below one of Excluded.
	Excluded []id.Identity
	// UpdatesRecords makes the accountant first rewrite the records of quotas that are out of tolerance.
	UpdatesRecords bool
	// Charges are those of the quota of Directory. The ones that the accountant lacks count as CurrentBytes.
	Charges []*policypb.Charge
	// WaitsForCount makes the query wait through a change of the accountant, and for its first count.
	WaitsForCount bool
}

// Accountant is this peer's connection to the accounting of usage.
type Accountant interface {
	// ReportDeltas receives the usage of each commit, and no deltas after a refusal for a quota. It must not block.
	ReportDeltas(index id.CommitIndex, deltas []Delta)
	// ReadUsage includes every commit that this peer has reported. It gives up within seconds, unless query.WaitsForCount is set.
	ReadUsage(ctx context.Context, query UsageQuery) (usage Usage, isKnown bool)
}

// checkSpace fails unless byteCount fits each quota of s. It is for opens and writes, which are many and commit nothing.
func (e *Enforcer) checkSpace(ctx context.Context, table *Table, uid uint32, s scope, byteCount int64) error {
	for _, directory := range s.quotas {
		q := table.quotas[directory]
		err := q.checkSpace(uid, byteCount, false)
		if err != nil && q.isNearLimit(byteCount) {
			q.correctUsage(ctx, e, correctionInterval)
			err = q.checkSpace(uid, byteCount, false)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (t *Table) recordRefusal(uid uint32, quotas []id.Identity, byteCount int64) {
	for _, directory := range quotas {
		t.quotas[directory].recordRefusal(uid, byteCount)
	}
}

// checkQuotaDirectory keeps a script that removes or renames its output directory, or one above it, and creates it again,
// within its quota. It sets v.movesQuota.
func (a *admission) checkQuotaDirectory(ctx context.Context, effect *Effect, v *verdict) error {
	if len(a.table.quotas) == 0 || !effect.isDirectory() || !effect.losesName() {
		return nil
	}
	quota := a.table.quotas[effect.Before.Identity]
	if quota == nil && effect.gainsName() {
		ancestors, err := a.table.layout.findQuotaAncestors(ctx, a.enforcer.tree)
		if err != nil {
			return err
		}
		quota = a.table.quotas[ancestors[effect.Before.Identity]]
	}
	if quota == nil || effect.gainsName() && effect.UID == 0 {
		v.movesQuota = quota != nil && effect.From.Directory != effect.To.Directory
		return nil
	}
	const rule = "has a quota, so only root may rename it or a directory above it, and nobody may remove it before `pumalo quota remove`"
	return &refusal{error: errkind.NotPermitted.Errorf("a directory that you may not list " + rule), quota: quota.Quota, details: rule}
}

// checkGrowth refuses a mutation that adds data to a quota, or brings more into one than it takes out, unless that fits.
func (a *admission) checkGrowth(ctx context.Context, effects []Effect, verdicts []verdict) error {
	growth, movesDirectory := make(growthList, 0, 8), false
	for index := range verdicts {
		growth, movesDirectory = verdicts[index].addGrowth(growth), movesDirectory || effects[index].movesDirectory()
	}
	for index := range verdicts {
		effect, v := &effects[index], &verdicts[index]
		for _, quota := range v.after.quotas {
			earlier, added := a.growth.get(quota), growth.get(quota)
			if !v.addsData && (added.totalBytes <= 0 || slices.Contains(v.before.quotas, quota)) ||
				effect.IsRestore && a.admitsRestore(earlier.add(added)) {
				continue
			}
			q, byteCount := a.table.quotas[quota], earlier.totalBytes+max(added.totalBytes, 1)
			if !a.isCorrected[q] && q.isNearLimit(byteCount) {
				q.correctUsage(ctx, a.enforcer, 0)
				a.isCorrected = setValue(a.isCorrected, q, true)
			}
			if err := q.checkSpace(effect.UID, byteCount, movesDirectory); err != nil {
				if a.isConfirmed && v.addsData && !effect.IsRestore { // Nothing else has uploaded blocks.
					a.table.recordRefusal(effect.UID, v.after.quotas, added.totalBytes)
				}
				return err
			}
			a.checkedBytes = setValue(a.checkedBytes, quota, byteCount)
		}
	}
	return nil
}
