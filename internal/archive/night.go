package archive

import (
	"context"
	"slices"

	"github.com/pumalo/pumalo/internal/sliceutil"
)

// This file keeps the fragments on always-on peers sufficient for a night. See journal/always-on-peers.md.

// runMirrorRound follows an ordinary round. For those of buckets that have mirrors, it compares only the always-on
// holders, mirrors included. It leaves the fragments of former slots to the ordinary round.
func (e *encoder) runMirrorRound(ctx context.Context, current *view, buckets []uint32, options roundOptions) *round {
	night := &view{plan: current.plan.GetNightPlan(), findings: current.findings, absences: current.absences}
	options.isForMirrors = true
	mirrored := sliceutil.Filter(buckets, func(bucket uint32) bool { return current.plan.HasMirrors(e.getGroup(bucket)) })
	r := newRound(e, night, mirrored, options)
	r.run(ctx)
	return r
}

// addMirrorResults returns the ordinary round's record of bucket, with what this mirror round has left to do.
func (r *round) addMirrorResults(record bucketRecord, bucket uint32, last bucketRecord) bucketRecord {
	index := slices.IndexFunc(r.buckets, func(compared *comparison) bool { return compared.number == bucket })
	if index < 0 {
		return record
	}
	mirrored := r.buildRecord(r.buckets[index], last)
	record.isSettled = record.isSettled && mirrored.isSettled && record.digest == mirrored.digest
	record.failureCount = max(record.failureCount, mirrored.failureCount)
	record.lacksAlwaysOnFragments = mirrored.lacksAlwaysOnFragments
	if len(mirrored.orphans) > len(record.orphans) {
		record.orphans = mirrored.orphans
	}
	if r.view.hasWriteQuorum(r.getGroup(bucket)) {
		record.unarchivedBytes = max(record.unarchivedBytes, mirrored.unarchivedBytes)
	}
	return record
}

// lacksAlwaysOnFragments reports whether some archived block of a bucket would not survive a night. A move of many
// slots makes archived blocks look unarchived, so a bucket that wasLacking counts those too.
func (r *round) lacksAlwaysOnFragments(compared *comparison, wasLacking bool) bool {
	lackingMasks := map[uint64]bool{0: true}
	for _, work := range compared.work {
		if wasLacking || !compared.isUnarchived(work.lackingMask, r.code) {
			lackingMasks[work.lackingMask] = true
		}
	}
	for lackingMask := range lackingMasks {
		if !r.view.plan.SurvivesNight(r.getGroup(compared.number), compared.answeredMask&^lackingMask) {
			return compared.storedBytes > 0 && !compared.isUnknown
		}
	}
	return false
}
