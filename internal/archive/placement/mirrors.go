package placement

import (
	"slices"

	"github.com/pumalo/pumalo/internal/overlay"
	"github.com/pumalo/pumalo/internal/sliceutil"
)

// GetMirrors returns the mirrors of a group by index, or nil.
func (p *Plan) GetMirrors(group int) []Member {
	if group >= len(p.Mirrors) {
		return nil
	}
	return p.Mirrors[group]
}

func countOccupied(slots []Member) int {
	return len(sliceutil.Filter(slots, func(member Member) bool { return !member.IsVacant() }))
}

// HasMirrors reports whether some slot of group has a mirror.
func (p *Plan) HasMirrors(group int) bool { return countOccupied(p.GetMirrors(group)) > 0 }

// CountMirrors returns the number of slots that have a mirror.
func (p *Plan) CountMirrors() int { return countOccupied(slices.Concat(p.Mirrors...)) }

// IsMirror reports whether peer mirrors the slot for the given width and index in group.
func (p *Plan) IsMirror(peer overlay.ID, group int, width, index uint8) bool {
	mirrors := p.GetMirrors(group)
	return len(mirrors) == int(width) && index < width && mirrors[index].ID == peer
}

// GetNightPlan returns the plan in which each slot belongs to its mirror, else to its peer if that is always on.
func (p *Plan) GetNightPlan() *Plan {
	night := &Plan{ID: p.ID, Code: p.Code, Groups: make([][]Member, len(p.Groups))}
	for group, slots := range p.Groups {
		night.Groups[group] = make([]Member, len(slots))
		for index, member := range slots {
			if mirrors := p.GetMirrors(group); mirrors != nil && !mirrors[index].IsVacant() {
				member = mirrors[index]
			}
			if member.IsAlwaysOn {
				night.Groups[group][index] = member
			}
		}
	}
	return night
}

// assignMirrors runs after the slots are final.
func (r *revision) assignMirrors() {
	mayAdd, mirrors := r.hasEnoughAlwaysOnMachines(), make([][]Member, len(r.plan.Groups))
	for group, slots := range r.plan.Groups {
		mirrors[group] = make([]Member, len(slots))
		if (mayAdd || r.plan.HasMirrors(group)) && r.countNightSlots(slots) < r.plan.Code.DataCount {
			for index, member := range r.reviseNightHolders(group, mayAdd) {
				if member.ID != slots[index].ID {
					mirrors[group][index] = member
				}
			}
		}
	}
	if r.plan.Mirrors = mirrors; r.plan.CountMirrors() == 0 {
		r.plan.Mirrors = nil
	}
}

// reviseNightHolders returns the slots of group with mirrors in the place of their peers. It returns nil if too few are
// always on to be sent any fragment.
func (r *revision) reviseNightHolders(group int, mayAdd bool) []Member {
	holders := slices.Clone(r.plan.Groups[group])
	for index, mirror := range r.plan.GetMirrors(group) {
		if c := r.present[mirror.ID]; c != nil {
			mirror = c.Member // the address may be new
		}
		if r.isNightHolder(mirror) && !r.isNightHolder(holders[index]) {
			holders[index] = mirror
		}
	}
	if mayAdd && r.countNightSlots(holders) < r.plan.Code.DataCount {
		for index, member := range r.addNightHolders(holders, true) {
			if member.ID != holders[index].ID {
				holders[index] = member
				r.present[member.ID].mirrorCount++
			}
		}
	}
	if len(sliceutil.Filter(holders, r.isNightHolder)) < r.plan.Code.GetWriteQuorum() {
		return nil
	}
	return holders
}
