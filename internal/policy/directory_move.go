package policy

import (
	"context"
	"errors"
	"io/fs"
	"slices"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/location"
	"github.com/pumalo/pumalo/internal/tree"
)

// maxMeasuredFileCount is the number of files from which a moved directory's usage, as the accountant has it, is good enough.
const maxMeasuredFileCount = 10_000

// measureMove sets v.otherGrowth for the quotas that a directory enters or, in an exchange with partner, leaves.
func (a *admission) measureMove(ctx context.Context, effect *Effect, v *verdict, partner id.Identity) error {
	for _, quota := range slices.Concat(v.before.quotas, v.after.quotas) {
		m := directoryMove{admission: a, effect: effect, partner: partner, quota: quota, isEntering: slices.Contains(v.after.quotas, quota)}
		if m.isEntering && slices.Contains(v.before.quotas, quota) {
			continue
		}
		var byteCount int64
		if m.isEntering || !partner.IsZero() {
			var err error
			if byteCount, err = m.countBytes(ctx); err != nil {
				return err
			}
		}
		if !m.isEntering {
			byteCount = -byteCount
		}
		v.otherGrowth = v.otherGrowth.add([]id.Identity{quota}, quotaGrowth{totalBytes: byteCount})
	}
	return nil
}

// directoryMove is a directory's move into or out of one quota.
type directoryMove struct {
	*admission
	effect         *Effect
	partner, quota id.Identity
	isEntering     bool
}

// countBytes returns what the move brings or takes. It asks the accountant, and also reads the current files, because other
// peers may have just saved some.
func (m *directoryMove) countBytes(ctx context.Context) (int64, error) {
	moved := m.effect.Before.Identity
	usage, isKnown := m.enforcer.readUsage(ctx, UsageQuery{Directory: moved, Excluded: appendMissing([]id.Identity{m.quota}, m.partner)})
	snapshot, err := m.enforcer.tree.Pin(ctx)
	if err != nil {
		return 0, err
	}
	directory, err := snapshot.Load(ctx, moved)
	if err != nil {
		return 0, err
	}
	var byteCount int64
	isMeasured := map[id.Identity]bool{}
	err = location.VisitFiles(ctx, snapshot, directory, func(file tree.Node) error {
		if isKnown && len(isMeasured) == maxMeasuredFileCount || m.partner.IsZero() && byteCount > m.table.quotas[m.quota].LimitBytes {
			return fs.SkipAll
		}
		if isMeasured[file.Identity] {
			return nil
		}
		isMeasured[file.Identity] = true
		isUnaffected, err := m.hasOtherName(ctx, snapshot, file)
		if !isUnaffected {
			byteCount += GetFileBytes(file.Root)
		}
		return err
	})
	if errors.Is(err, fs.SkipAll) {
		err = nil
	}
	return max(max(byteCount, usage.CurrentBytes)+usage.HistoryBytes, 1), err
}

// hasOtherName reports whether file is in the quota through a name outside the moved directory, or gets there with the partner.
func (m *directoryMove) hasOtherName(ctx context.Context, snapshot *tree.Snapshot, file tree.Node) (bool, error) {
	isPartner := file.Identity == m.partner // The charge of its own move does not know about this one.
	if isPartner && !m.isEntering {
		return true, nil
	}
	for _, link := range file.Root.Links {
		if isPartner && link.Directory == m.effect.To.Directory && link.NameCount == 1 { // The exchange removes that name.
			continue
		}
		isMoved, err := location.IsWithin(ctx, snapshot, link.Directory, m.effect.Before.Identity)
		for _, top := range appendMissing([]id.Identity{m.quota}, m.partner) {
			if err == nil && !isMoved {
				var isWithin bool
				if isWithin, err = location.IsWithin(ctx, snapshot, link.Directory, top); isWithin {
					return true, nil
				}
			}
		}
		if err != nil {
			return false, err
		}
	}
	return false, nil
}
