package placement

import (
	"cmp"
	"maps"
	"slices"

	"github.com/pumalo/pumalo/internal/overlay"
	"github.com/pumalo/pumalo/internal/sliceutil"
)

// On MinAlwaysOnCount or more always-on machines, each group has enough slots there to restore a block after any
// toleratedFailureCount of them have failed. Where the machines are too few for one slot each, they get mirrors instead:
// several slots on one machine would weaken the code against other failures. See journal/always-on-peers.md.

const (
	// MinAlwaysOnCount is the number of always-on machines from which the archive alone outlasts a night.
	MinAlwaysOnCount = 12

	toleratedFailureCount = 2
)

// ShouldAlwaysOnEncodeLast reports whether the busiest encoder has less work if the always-on peers leave it to the others.
// They hold two of each bucket's three copies, so that holds while they are under two fifths of the peers.
func ShouldAlwaysOnEncodeLast(alwaysOnCount, peerCount int) bool {
	return 5*alwaysOnCount < 2*peerCount
}

// SurvivesNight reports whether the fragments of a group's slots in slotMask restore a data block while only always-on
// peers run, after any two of those have failed.
func (p *Plan) SurvivesNight(group int, slotMask uint64) bool {
	var holders []Member
	for index, member := range p.GetSlots(group) {
		if member.IsAlwaysOn && slotMask>>index&1 == 1 {
			holders = append(holders, member)
		}
	}
	return countSurvivingSlots(holders) >= p.Code.DataCount
}

// countSurvivingSlots returns len(slots) without the slots of the toleratedFailureCount members that have the most.
func countSurvivingSlots(slots []Member) int {
	countsByID := make(map[overlay.ID]int, len(slots))
	for _, member := range slots {
		countsByID[member.ID]++
	}
	survivingCount := 0
	counts := slices.Sorted(maps.Values(countsByID))
	for _, count := range counts[:max(len(counts)-toleratedFailureCount, 0)] {
		survivingCount += count
	}
	return survivingCount
}

// isNightHolder reports whether member is always on, is present or expected back, and takes new fragments.
func (r *revision) isNightHolder(member Member) bool {
	c := r.present[member.ID]
	return member.IsAlwaysOn && !r.isLost(member) && (c == nil || !c.IsDraining && c.SpareBytes > 0)
}

// countNightSlots returns the slots of night holders that remain after the worst toleratedFailureCount failures.
func (r *revision) countNightSlots(slots []Member) int {
	return countSurvivingSlots(sliceutil.Filter(slots, r.isNightHolder))
}

// getNightSlotTarget exceeds the required count, because moving one slot reads as much as moving several.
func (r *revision) getNightSlotTarget() int {
	return r.plan.Code.DataCount + r.plan.Code.GetRepairThreshold()/2
}

// hasEnoughAlwaysOnMachines counts those that are present or expected back.
func (r *revision) hasEnoughAlwaysOnMachines() bool {
	return r.countMachines(func(member Member) bool { return member.IsAlwaysOn }) >= MinAlwaysOnCount
}

// assignNightSlots moves slots to always-on machines, one to each, in the groups that then survive a night.
func (r *revision) assignNightSlots() {
	if !r.hasEnoughAlwaysOnMachines() {
		return
	}
	for _, slots := range r.plan.Groups {
		if r.countNightSlots(slots) >= r.plan.Code.DataCount {
			continue
		}
		for index, member := range r.addNightHolders(slots, false) {
			if member.ID != slots[index].ID {
				r.assignSlot(slots, index, r.present[member.ID])
			}
		}
	}
}

// addNightHolders returns a copy of slots that survives a night, or nil if the always-on peers are too few or too full.
// With areMirrors a peer may get several slots, but no more than each of MinAlwaysOnCount peers needs.
func (r *revision) addNightHolders(slots []Member, areMirrors bool) []Member {
	slots, requiredCount := slices.Clone(slots), r.plan.Code.DataCount
	for survivingCount := r.countNightSlots(slots); survivingCount < r.getNightSlotTarget(); survivingCount = r.countNightSlots(slots) {
		maxSlotCount := 1
		if areMirrors && survivingCount < requiredCount {
			maxSlotCount = (requiredCount-1)/(MinAlwaysOnCount-toleratedFailureCount) + 1
		}
		recipient, index := r.chooseNightHolder(slots, maxSlotCount, areMirrors), r.chooseDonatedSlot(slots)
		if recipient == nil || index < 0 {
			if survivingCount < requiredCount {
				return nil
			}
			break
		}
		slots[index] = recipient.Member
	}
	return slots
}

// chooseNightHolder returns the always-on peer with the fewest of slots, below maxSlotCount, and then the least load, or nil.
func (r *revision) chooseNightHolder(slots []Member, maxSlotCount int, isMirror bool) (chosen *candidate) {
	slotCounts, isTaken := map[*candidate]int{}, map[string]bool{}
	for _, member := range slots {
		if c := r.present[member.ID]; c != nil {
			slotCounts[c], isTaken[c.Machine] = slotCounts[c]+1, true
		}
	}
	getLoad := func(c *candidate) float64 { return c.getLoad(c.mirrorCount + 1) }
	for _, c := range r.candidates {
		count := slotCounts[c]
		// Slots that earlier revisions assigned may still be empty, so SpareBytes alone would overcommit the peer.
		hasSpace := c.SpareBytes > 0 && c.fragmentLimitBytes > int64(c.slotCount+c.mirrorCount+count+1)*r.slotBytes
		isEligible := c.IsAlwaysOn && hasSpace && (c.SupportsMirrors || !isMirror) && count < maxSlotCount && (count > 0 || !isTaken[c.Machine])
		if isEligible && (chosen == nil || cmp.Or(count-slotCounts[chosen], cmp.Compare(getLoad(c), getLoad(chosen))) < 0) {
			chosen = c
		}
	}
	return chosen
}

// chooseDonatedSlot returns the index of a slot that no night holder has, or -1. It prefers one that needs another peer
// anyway, and then the most loaded peer's.
func (r *revision) chooseDonatedSlot(slots []Member) int {
	chosenIndex, greatestLoad := -1, -1.0
	for index, member := range slots {
		var load float64
		switch c := r.present[member.ID]; {
		case r.isNightHolder(member):
			continue
		case r.isLost(member) || c != nil && (c.IsDraining || c.SpareBytes <= 0):
			return index
		case c != nil:
			load = c.getLoad(0)
		}
		if load > greatestLoad {
			chosenIndex, greatestLoad = index, load
		}
	}
	return chosenIndex
}

// countReservedNightSlots returns how many of their slots the always-on peers must keep, in all groups.
func (r *revision) countReservedNightSlots() (count int) {
	for _, slots := range r.plan.Groups {
		count += len(sliceutil.Filter(slots, r.isNightHolder)) - max(r.countNightSlots(slots)-r.getNightSlotTarget(), 0)
	}
	return count
}
