package policy

import (
	"context"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/version"
)

// A restored file shares the blocks of a retained version. If that counts as history in a quota, the restore adds nothing there.

const (
	// reportDelay exceeds the time from another peer's commit until the accountant has its deltas.
	reportDelay = time.Second
	// The accountant is asked about the first maxOriginQueryCount files of a transaction, and then about one in each
	// 1/sampleDivisor of the quota. The others are assumed to be in its history if the last of those was.
	maxOriginQueryCount = 16
	sampleDivisor       = 128
)

// restoreUsages has the accountant's answers for one transaction. A nil value stands for none.
type restoreUsages struct {
	byQuota  map[id.Identity]*Usage
	byOrigin map[originKey]*Usage
}

// restoreSample describes the last file of one quota about which the accountant has answered.
type restoreSample struct {
	isOutsideHistory bool
	// laterBytes is the size of the files after it.
	laterBytes int64
}

type originKey struct {
	quota  id.Identity
	origin version.Origin
}

// measureRestore sets the restoredBytes of v.otherGrowth.
func (a *admission) measureRestore(ctx context.Context, effect *Effect, v *verdict) {
	r := &a.restoreUsages
	for _, quota := range v.after.quotas {
		if !v.addsData && slices.Contains(v.before.quotas, quota) {
			continue
		}
		key := originKey{quota, effect.After.Origin}
		total, hasTotal := r.byQuota[quota]
		usage, isExact := r.byOrigin[key]
		q, sample := a.table.quotas[quota], a.restoreSamples[quota]
		sample.laterBytes += v.afterBytes
		isImportant := len(r.byOrigin) < maxOriginQueryCount || sample.laterBytes > q.LimitBytes/sampleDivisor
		if !hasTotal || total != nil && !isExact && isImportant && key.origin != (version.Origin{}) {
			query := UsageQuery{Directory: quota, Origin: key.origin, Charges: q.Charges, WaitsForCount: a.isConfirmed}
			if read, isKnown := a.enforcer.readUsage(ctx, query); isKnown {
				usage = &read
			}
			r.byQuota, r.byOrigin = setValue(r.byQuota, quota, usage), setValue(r.byOrigin, key, usage)
		}
		restoredBytes := v.afterBytes
		if usage != nil && key.origin != (version.Origin{}) {
			restoredBytes = min(restoredBytes, usage.OriginBytes)
			sample = restoreSample{isOutsideHistory: restoredBytes == 0 && effect.After.Content.GetStoredBytes() > 0}
		} else if sample.isOutsideHistory {
			restoredBytes = 0
		}
		a.restoreSamples = setValue(a.restoreSamples, quota, sample)
		v.otherGrowth = v.otherGrowth.add([]id.Identity{quota}, quotaGrowth{restoredBytes: restoredBytes})
	}
}

// admitsRestore reports whether growth fits once the restored bytes have left the quota's history.
func (a *admission) admitsRestore(growth quotaGrowth) bool {
	usage := a.restoreUsages.byQuota[growth.quota]
	if usage == nil {
		return false
	}
	limitBytes, byteCount := a.table.quotas[growth.quota].LimitBytes, a.getNetBytes(growth)
	return (growth.currentBytes <= 0 || usage.CurrentBytes+growth.currentBytes <= limitBytes) &&
		(byteCount <= 0 || usage.getTotalBytes()+byteCount <= limitBytes)
}

// getNetBytes returns the total of growth without what a restore takes from history.
func (a *admission) getNetBytes(growth quotaGrowth) int64 {
	if usage := a.restoreUsages.byQuota[growth.quota]; usage != nil && growth.totalBytes > 0 {
		return growth.totalBytes - min(growth.totalBytes, growth.restoredBytes, usage.HistoryBytes)
	}
	return growth.totalBytes
}
