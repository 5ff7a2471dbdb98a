package archive

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/archive/archivepb"
	"github.com/pumalo/pumalo/internal/archive/fragment"
	"github.com/pumalo/pumalo/internal/archive/placement"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/overlay"
	"github.com/pumalo/pumalo/internal/sliceutil"
)

// census is the replies to one announcement, and what follows from them.
type census struct {
	*peer
	time         time.Time
	reachedCount int // includes the peers of an earlier release
	peers        []placement.Peer
	replies      map[overlay.ID]*archivepb.CensusReply

	newestPlanID    placement.PlanID
	hasOutdatedPeer bool
	// growthTime is when the number of peers last grew.
	growthTime time.Time
	// hasReadableGroup is set if the present holders of some group have fragments and can reconstruct every block.
	hasReadableGroup bool
}

func (p *peer) getMachine(contact overlay.Contact) string {
	if p.AllowSameMachine || contact.Machine == "" {
		return contact.ID.String()
	}
	return contact.Machine
}

func (c *census) addReply(reply overlay.Reply, announcedID placement.PlanID) {
	message, contact := &archivepb.CensusReply{}, reply.Contact
	if c.replies[contact.ID] != nil || message.UnmarshalVT(reply.Payload) != nil {
		return
	}
	c.replies[contact.ID] = message
	c.peers = append(c.peers, placement.Peer{
		Member: placement.Member{ID: contact.ID, Address: contact.Address, IsAlwaysOn: message.IsAlwaysOn}, Machine: c.getMachine(contact),
		CapacityBytes: message.CapacityBytes, SpareBytes: message.SpareBytes, FragmentBytes: message.FragmentBytes, IsDraining: message.IsDraining,
		SupportsMirrors: message.MirrorCount != nil,
	})
	planID := placement.DecodePlanID(message.PlanId)
	if c.hasOutdatedPeer = c.hasOutdatedPeer || planID != announcedID; planID.Compare(c.newestPlanID) > 0 {
		c.newestPlanID = planID
	}
}

// hasLostPeer reports whether a peer may have vanished or restarted since last, which may be nil.
func (c *census) hasLostPeer(last *census) bool {
	if last == nil || c.reachedCount < last.reachedCount {
		return true
	}
	return slices.ContainsFunc(last.peers, func(former placement.Peer) bool {
		return c.replies[former.ID].GetSession() != last.replies[former.ID].Session
	})
}

// hasDivergentPlan reports whether a peer has plan with other mirrors, as after an upgrade from a release without them.
func (c *census) hasDivergentPlan(plan *placement.Plan) bool {
	mirrorCount := uint32(plan.CountMirrors())
	for _, reply := range c.replies {
		if reply.MirrorCount != nil && *reply.MirrorCount != mirrorCount && placement.DecodePlanID(reply.PlanId) == plan.ID {
			return true
		}
	}
	return false
}

// evaluate returns the plan and the findings to announce. last is this coordinator's previous census, or nil.
func (c *census) evaluate(current *view, last *census, acceptsLoss bool) (*placement.Plan, *archivepb.Findings) {
	var elapsed time.Duration
	if c.growthTime = c.time; last != nil {
		if elapsed = c.time.Sub(last.time); len(c.peers) <= len(last.peers) {
			c.growthTime = last.growthTime
		}
	}
	absences := placement.UpdateAbsences(current.plan, c.peers, current.absences, elapsed)
	policy := placement.Policy{GroupCount: 1 << c.groupBits, RepairGracePeriod: c.RepairGracePeriod}
	plan, machineCount := policy.Revise(current.plan, placement.Census{
		Time: c.time, Peers: c.peers, Absences: absences, MayGrow: c.time.Sub(c.growthTime) >= minCensusInterval, AcceptsLoss: acceptsLoss,
		HasDivergentPlan: c.hasDivergentPlan(current.plan), Revoked: c.ListRevokedPeers(),
	})

	alwaysOnCount := len(sliceutil.Filter(c.peers, func(present placement.Peer) bool { return present.IsAlwaysOn }))
	// A peer of release 1b1435e would rank the encoders differently, and a bucket could have none.
	areAllUpgraded := !slices.ContainsFunc(c.peers, func(present placement.Peer) bool { return !present.SupportsMirrors })
	findings := &archivepb.Findings{AlwaysOnEncodesLast: areAllUpgraded && placement.ShouldAlwaysOnEncodeLast(alwaysOnCount, len(c.peers))}
	for position, member := range plan.ListMembers() {
		if duration, isAbsent := absences[member.ID]; isAbsent {
			findings.Absences = append(findings.Absences, &archivepb.Absence{Member: uint32(position), DurationMilliseconds: duration.Milliseconds()})
		}
	}
	for _, reply := range c.replies {
		(*bitmap)(&findings.ArchivedBuckets).addAll(reply.ArchivedBuckets)
		if findings.MovingGroups |= reply.MovingGroups; reply.IsDraining {
			findings.DrainingGroups |= reply.MovingGroups
		}
	}
	findings.GroupTokens = c.computeTokens(plan)
	findings.State = c.getState(plan, machineCount, len(findings.ArchivedBuckets) > 0)
	return plan, findings
}

// computeTokens hashes, for each group, what its encoders must react to.
func (c *census) computeTokens(plan *placement.Plan) (tokens []uint64) {
	for group, slots := range plan.Groups {
		var text []byte
		for _, member := range slices.Concat(slots, plan.GetMirrors(group)) {
			reply := c.replies[member.ID]
			text = fmt.Appendln(append(text, member.ID[:]...), reply.GetSession(), reply.GetLossCount(), reply.GetSpareBytes() > 0,
				member.IsAlwaysOn)
		}
		hash := id.HashBlock(text)
		tokens = append(tokens, binary.BigEndian.Uint64(hash[:]))
	}
	return tokens
}

// getState describes the worst group.
func (c *census) getState(plan *placement.Plan, machineCount int, hasFragments bool) archivepb.State {
	state := archivepb.State_STATE_STARTING
	hasAbsentMember := slices.ContainsFunc(plan.ListMembers(), func(member placement.Member) bool { return c.replies[member.ID] == nil })
	for group, slots := range plan.Groups {
		presentCount, acceptingCount, mirroredCount := 0, 0, 0
		toleratedCount, vacantCount := plan.Code.Width-plan.Code.GetArchivedCount(), plan.CountVacancies(group)
		for index, member := range slots {
			if reply := c.replies[member.ID]; reply != nil {
				if presentCount++; reply.SpareBytes > 0 {
					acceptingCount++
				}
			} else if mirrors := plan.GetMirrors(group); mirrors != nil && c.replies[mirrors[index].ID] != nil {
				mirroredCount++
			}
		}
		c.hasReadableGroup = c.hasReadableGroup || hasFragments && presentCount+mirroredCount >= plan.Code.DataCount
		switch quorum := plan.Code.GetWriteQuorum(); {
		case presentCount < quorum || vacantCount > toleratedCount && (plan.IsShortage() || hasAbsentMember):
			state = archivepb.State_STATE_PEERS_ABSENT
		case acceptingCount < quorum || presentCount-acceptingCount+vacantCount > toleratedCount:
			state = max(state, archivepb.State_STATE_TOO_FULL)
		default:
			state = max(state, archivepb.State_STATE_ACTIVE)
		}
	}
	if machineCount < fragment.MinWidth {
		return archivepb.State_STATE_TOO_SMALL
	}
	return state
}

// hasNews reports whether the peers should hear of next before the next census.
func hasNews(last, next *archivepb.Findings) bool {
	return last.GetState() != next.State || !slices.Equal(last.GetGroupTokens(), next.GroupTokens) || last.GetMovingGroups() != next.MovingGroups ||
		last.GetDrainingGroups() != next.DrainingGroups || last.GetAlwaysOnEncodesLast() != next.AlwaysOnEncodesLast ||
		!bytes.Equal(last.GetArchivedBuckets(), next.ArchivedBuckets)
}
