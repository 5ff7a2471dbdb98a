package placement

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/archive/fragment"
	"github.com/pumalo/pumalo/internal/overlay"
	"github.com/pumalo/pumalo/internal/sliceutil"
)

const (
	// AbsenceGraceFactor times the repair grace period, an hour by default, is how long a slot waits for its peer.
	AbsenceGraceFactor = 60

	// A peer that has more than overloadFactor times its share of the slots, plus one, starts a rebalancing.
	overloadFactor = 1.25
)

// Peer is a peer that answered a census.
type Peer struct {
	Member
	Machine string // equal for peers that may not share a group
	// SpareBytes is how many more bytes of fragments the peer accepts.
	CapacityBytes, SpareBytes, FragmentBytes int64
	IsDraining                               bool
	// SupportsMirrors is false for release 1b1435e, which also drops them from a plan that it stores or announces.
	SupportsMirrors bool
}

// Census is the input of Revise.
type Census struct {
	Time  time.Time
	Peers []Peer
	// Absences is the result of UpdateAbsences.
	Absences map[overlay.ID]time.Duration
	// MayGrow permits a wider code. It is false while peers are still arriving.
	MayGrow bool
	// AcceptsLoss declares that the absent peers will not return.
	AcceptsLoss bool
	// HasDivergentPlan is set if a peer has the current plan's ID with other mirrors, so that the plan needs a new ID.
	HasDivergentPlan bool
	// Revoked has every node that was ever revoked.
	Revoked []overlay.ID
}

// Policy has the cluster's settings.
type Policy struct {
	GroupCount        int
	RepairGracePeriod time.Duration
}

// UpdateAbsences returns, for each member of plan that is not among peers, for how long it has been overdue. last is the
// result of the call elapsed ago. A peer that is not always on is not overdue during a shortage, so the last to arrive in
// the morning have a whole grace period.
func UpdateAbsences(plan *Plan, peers []Peer, last map[overlay.ID]time.Duration, elapsed time.Duration) map[overlay.ID]time.Duration {
	absences := map[overlay.ID]time.Duration{}
	for _, member := range plan.ListMembers() {
		if duration, wasAbsent := last[member.ID]; wasAbsent && (member.IsAlwaysOn || !plan.IsShortage()) {
			absences[member.ID] = duration + elapsed
		} else {
			absences[member.ID] = 0
		}
	}
	for _, peer := range peers {
		delete(absences, peer.ID)
	}
	return absences
}

// candidate is a present peer with its load.
type candidate struct {
	Peer
	slotCount, mirrorCount int
	fragmentLimitBytes     int64 // FragmentBytes plus SpareBytes, as of the census
}

func (c *candidate) getLoad(addedCount int) float64 {
	return float64(c.slotCount+addedCount) / float64(max(c.CapacityBytes, 1))
}

// revision is the state of one call of Revise.
type revision struct {
	Policy
	Census
	plan       *Plan
	present    map[overlay.ID]*candidate // without the revoked peers that still answer
	isRevoked  map[overlay.ID]bool
	candidates []*candidate // the peers that are not draining, in random order
	slotBytes  int64        // the mean size of a slot
}

// Revise returns the plan that should follow current, or current itself. machineCount counts the machines that are
// present or expected back.
func (p Policy) Revise(current *Plan, census Census) (revised *Plan, machineCount int) {
	r := newRevision(p, current, census)
	r.plan.applyCensus(census, len(r.candidates), r.recordDrainingPeers(), p.RepairGracePeriod)
	r.vacateRevokedSlots()
	machineCount = r.countMachines(func(Member) bool { return true })
	r.assignNightSlots() // first, so that the lost slots move only once
	code := fragment.ChooseCode(machineCount)
	switch {
	case code.Width > current.Code.Width && census.MayGrow && code == fragment.ChooseCode(countMachines(r.candidates)):
		r.assignAllSlots(code)
	case r.replaceFailedMembers():
		r.rebalance()
	case code.Width > 0 && code.Width < current.Code.Width && !r.plan.IsShortage():
		r.assignAllSlots(code)
	}
	r.assignMirrors()
	isUnchanged := r.plan.Presence == current.Presence && slices.EqualFunc(r.plan.Groups, current.Groups, slices.Equal) &&
		slices.EqualFunc(r.plan.Mirrors, current.Mirrors, slices.Equal) && slices.Equal(r.plan.drainingPeers, current.drainingPeers)
	if r.plan.Code.Width == 0 || isUnchanged && !census.HasDivergentPlan {
		return current, machineCount
	}
	r.plan.ID = PlanID{current.ID.Version + 1, rand.Uint64()}
	return r.plan, machineCount
}

func newRevision(policy Policy, current *Plan, census Census) *revision {
	r := &revision{Policy: policy, Census: census, plan: new(*current), present: map[overlay.ID]*candidate{}, isRevoked: map[overlay.ID]bool{}}
	for _, peer := range census.Revoked {
		r.isRevoked[peer] = true
	}
	var fragmentBytes, slotCount int64
	for _, position := range rand.Perm(len(census.Peers)) {
		c := &candidate{Peer: census.Peers[position]}
		if r.isRevoked[c.ID] {
			continue
		}
		c.fragmentLimitBytes = c.FragmentBytes + c.SpareBytes
		if r.present[c.ID] = c; !c.IsDraining {
			r.candidates = append(r.candidates, c)
		}
		fragmentBytes += c.FragmentBytes
	}
	r.plan.Groups = make([][]Member, len(current.Groups))
	for group, slots := range current.Groups {
		r.plan.Groups[group] = slices.Clone(slots)
		for index, member := range slots {
			if c := r.present[member.ID]; c != nil {
				r.plan.Groups[group][index] = c.Member // the address may be new
				c.slotCount++
				slotCount++
			}
		}
	}
	for _, member := range slices.Concat(current.Mirrors...) {
		if c := r.present[member.ID]; c != nil {
			c.mirrorCount++
			slotCount++
		}
	}
	r.slotBytes = fragmentBytes / max(slotCount, 1)
	return r
}

// recordDrainingPeers returns the number of peers that have begun to drain.
func (r *revision) recordDrainingPeers() (newCount int) {
	var draining []overlay.ID
	for _, peer := range r.Peers {
		if peer.IsDraining {
			if draining = append(draining, peer.ID); !r.plan.IsDraining(peer.ID) {
				newCount++
			}
		}
	}
	slices.SortFunc(draining, func(a, b overlay.ID) int { return bytes.Compare(a[:], b[:]) })
	r.plan.drainingPeers = draining
	return newCount
}

func (r *revision) vacateRevokedSlots() {
	for _, slots := range r.plan.Groups {
		for index, member := range slots {
			if r.isRevoked[member.ID] {
				slots[index] = Member{}
			}
		}
	}
}

// isLost reports whether member is a vacancy, or a peer that is no longer expected back.
func (r *revision) isLost(member Member) bool {
	switch {
	case r.present[member.ID] != nil:
		return false
	case member.IsVacant() || r.AcceptsLoss || r.isRevoked[member.ID]:
		return true
	}
	return r.Absences[member.ID] >= AbsenceGraceFactor*r.RepairGracePeriod && (member.IsAlwaysOn || !r.plan.IsShortage())
}

func countMachines(candidates []*candidate) int {
	machines := map[string]bool{}
	for _, c := range candidates {
		machines[c.Machine] = true
	}
	return len(machines)
}

// countMachines counts those of the selected peers that are present or expected back.
func (r *revision) countMachines(isSelected func(Member) bool) int {
	count := countMachines(sliceutil.Filter(r.candidates, func(c *candidate) bool { return isSelected(c.Member) }))
	for _, member := range r.plan.ListMembers() {
		if r.present[member.ID] == nil && !r.isLost(member) && isSelected(member) {
			count++
		}
	}
	return count
}

// assignAllSlots starts again with another code. A full peer gets a slot if no other is left.
func (r *revision) assignAllSlots(code fragment.Code) {
	for _, c := range r.candidates {
		c.slotCount, c.mirrorCount = 0, 0
	}
	r.plan.Code, r.plan.Groups, r.plan.Mirrors = code, make([][]Member, r.GroupCount), nil
	for group := range r.plan.Groups {
		slots := make([]Member, code.Width)
		r.plan.Groups[group] = slots
		for index := range slots {
			if !r.fillSlot(slots, index, r.hasSpace) {
				r.fillSlot(slots, index, func(*candidate) bool { return true })
			}
		}
		rand.Shuffle(len(r.candidates), func(i, j int) { r.candidates[i], r.candidates[j] = r.candidates[j], r.candidates[i] })
	}
	r.assignNightSlots()
}

func (r *revision) hasSpace(c *candidate) bool { return c.SpareBytes > r.slotBytes }

// fillSlot gives a slot to the least loaded eligible candidate whose machine is not in the group, if there is one.
func (r *revision) fillSlot(slots []Member, index int, isEligible func(*candidate) bool) bool {
	isTaken := make(map[string]bool, len(slots))
	for _, member := range slots {
		if c := r.present[member.ID]; c != nil {
			isTaken[c.Machine] = true
		}
	}
	var chosen *candidate
	for _, c := range r.candidates {
		if (chosen == nil || c.getLoad(1) < chosen.getLoad(1)) && isEligible(c) && !isTaken[c.Machine] {
			chosen = c
		}
	}
	if chosen != nil {
		r.assignSlot(slots, index, chosen)
	}
	return chosen != nil
}

func (r *revision) assignSlot(slots []Member, index int, chosen *candidate) {
	if former := r.present[slots[index].ID]; former != nil {
		former.slotCount--
	}
	slots[index] = chosen.Member
	chosen.slotCount++
	chosen.SpareBytes -= r.slotBytes
}

// replaceFailedMembers replaces the lost and the full members of each group that has enough of them, and every draining
// one. It reports false if some group still has too many lost members.
func (r *revision) replaceFailedMembers() bool {
	hasEnoughPeers, threshold := true, r.plan.Code.GetRepairThreshold()
	for _, slots := range r.plan.Groups {
		var failed []int
		hasDrainingMember := false
		for index, member := range slots {
			c := r.present[member.ID]
			if c != nil && c.IsDraining {
				hasDrainingMember, slots[index] = true, Member{}
			}
			if r.isLost(slots[index]) || c != nil && c.SpareBytes <= 0 {
				failed = append(failed, index)
			}
		}
		if len(failed) < threshold && !hasDrainingMember {
			continue
		}
		lostCount := 0
		for _, index := range failed {
			if !r.fillSlot(slots, index, r.hasSpace) && r.isLost(slots[index]) {
				lostCount++
			}
		}
		hasEnoughPeers = hasEnoughPeers && lostCount < threshold
	}
	return hasEnoughPeers
}

// rebalance moves slots from the peers above their share to those below it, once some peer is far above it. Moving a
// single slot reads its whole group, and repair fills new peers anyway.
func (r *revision) rebalance() {
	keepsNightSlots := r.hasEnoughAlwaysOnMachines()
	var alwaysOnBytes, otherBytes float64
	for _, c := range r.candidates {
		if c.IsAlwaysOn {
			alwaysOnBytes += float64(c.CapacityBytes)
		} else {
			otherBytes += float64(c.CapacityBytes)
		}
	}
	slotCount := float64(r.GroupCount * r.plan.Code.Width)
	alwaysOnSlotCount := slotCount * alwaysOnBytes / (alwaysOnBytes + otherBytes)
	if keepsNightSlots {
		alwaysOnSlotCount = max(alwaysOnSlotCount, float64(r.countReservedNightSlots()))
	}
	getShare := func(c *candidate) float64 {
		if c.IsAlwaysOn {
			return alwaysOnSlotCount * float64(c.CapacityBytes) / alwaysOnBytes
		}
		return (slotCount - alwaysOnSlotCount) * float64(c.CapacityBytes) / otherBytes
	}
	isOverloaded := func(c *candidate) bool { return float64(c.slotCount) > overloadFactor*getShare(c)+1 }
	if r.plan.IsShortage() || !r.MayGrow || !slices.ContainsFunc(r.candidates, isOverloaded) {
		return
	}
	for _, position := range rand.Perm(len(r.plan.Groups) * r.plan.Code.Width) {
		slots, index := r.plan.Groups[position/r.plan.Code.Width], position%r.plan.Code.Width
		if donor := r.present[slots[index].ID]; donor != nil && float64(donor.slotCount) > getShare(donor)+1 {
			needsAlwaysOn := keepsNightSlots && donor.IsAlwaysOn && r.countNightSlots(slots) <= r.getNightSlotTarget()
			r.fillSlot(slots, index, func(c *candidate) bool {
				return r.hasSpace(c) && float64(c.slotCount) < getShare(c) && c.getLoad(1) < donor.getLoad(0) && (c.IsAlwaysOn || !needsAlwaysOn)
			})
		}
	}
}
