// Package placement decides which peers store fragments. It uses no network and no clock.
//
// The hash space is divided into groups. A group has one slot for each fragment index, and the peer in slot i stores
// fragment i of every block of the group. A plan is only a hint to readers, because fragments describe themselves.
package placement

import (
	"cmp"
	"slices"

	"github.com/pumalo/pumalo/internal/archive/archivepb"
	"github.com/pumalo/pumalo/internal/archive/fragment"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/overlay"
)

// MaxGroupBits is the length of the hash prefix that selects a group, unless a bucket's is shorter. Fewer groups make
// a loss less likely, and more groups balance the peers better.
const MaxGroupBits = 5

// Member is the peer in a slot. The zero value is a vacancy.
type Member struct {
	ID         overlay.ID
	Address    string
	IsAlwaysOn bool
}

// IsVacant reports whether m names no peer.
func (m Member) IsVacant() bool { return m.ID == overlay.ID{} }

// PlanID orders plans. The zero value precedes all.
type PlanID struct{ Version, Nonce uint64 }

// Compare returns a positive number if i is newer than other, and a negative one if it is older.
func (i PlanID) Compare(other PlanID) int {
	return cmp.Or(cmp.Compare(i.Version, other.Version), cmp.Compare(i.Nonce, other.Nonce))
}

// Encode returns the wire form of i.
func (i PlanID) Encode() *archivepb.PlanID {
	return &archivepb.PlanID{Version: i.Version, Nonce: i.Nonce}
}

// DecodePlanID is the inverse of PlanID.Encode.
func DecodePlanID(message *archivepb.PlanID) PlanID {
	return PlanID{message.GetVersion(), message.GetNonce()}
}

// Plan assigns the slots. It is immutable. The zero value has no slots.
type Plan struct {
	ID     PlanID
	Code   fragment.Code
	Groups [][]Member
	// Mirrors is nil, or has the shape of Groups. A mirror is an always-on peer that stores the fragments of a slot too.
	Mirrors [][]Member

	Presence
	// drainingPeers are those of the last census, in ascending order. Presence no longer counts them.
	drainingPeers []overlay.ID
}

// IsDraining reports whether the last census found peer draining.
func (p *Plan) IsDraining(peer overlay.ID) bool { return slices.Contains(p.drainingPeers, peer) }

// CountVacancies returns the number of slots of a group that have no peer.
func (p *Plan) CountVacancies(group int) int {
	return len(p.GetSlots(group)) - countOccupied(p.GetSlots(group))
}

// GetSlots returns the members of a group by index.
func (p *Plan) GetSlots(group int) []Member {
	if group >= len(p.Groups) {
		return nil
	}
	return p.Groups[group]
}

// IsAssigned reports whether peer has the slot for the given width and index in group.
func (p *Plan) IsAssigned(peer overlay.ID, group int, width, index uint8) bool {
	slots := p.GetSlots(group)
	return len(slots) == int(width) && index < width && slots[index].ID == peer
}

// ListMembers returns the distinct members, in the order of their first slots, and then the other mirrors.
func (p *Plan) ListMembers() (members []Member) {
	isListed := map[overlay.ID]bool{{}: true}
	for _, member := range slices.Concat(slices.Concat(p.Groups, p.Mirrors)...) {
		if !isListed[member.ID] {
			isListed[member.ID], members = true, append(members, member)
		}
	}
	return members
}

// Encode returns the wire form of p.
func (p *Plan) Encode() *archivepb.Plan {
	message := &archivepb.Plan{
		Id: p.ID.Encode(), Width: uint32(p.Code.Width), UsualPeerCount: uint32(p.usualPeerCount), RecentPeerCount: uint32(p.recentPeerCount),
		ShortageStartUnix: p.shortageStartUnix, TransitionTimeUnix: p.transitionTimeUnix,
	}
	if p.hasRevokedCount {
		message.RevokedCount = new(uint32(p.revokedCount))
	}
	for _, peer := range p.drainingPeers {
		message.DrainingPeers = append(message.DrainingPeers, peer[:])
	}
	numbers := map[overlay.ID]uint32{}
	for _, member := range p.ListMembers() {
		message.Members = append(message.Members, &archivepb.Member{Id: member.ID[:], Address: member.Address, IsAlwaysOn: member.IsAlwaysOn})
		numbers[member.ID] = uint32(len(message.Members))
	}
	for _, member := range slices.Concat(p.Groups...) {
		message.Slots = append(message.Slots, numbers[member.ID])
	}
	for _, member := range slices.Concat(p.Mirrors...) {
		message.Mirrors = append(message.Mirrors, numbers[member.ID])
	}
	return message
}

// DecodePlan is the inverse of Plan.Encode, for a plan with groupCount groups.
func DecodePlan(message *archivepb.Plan, groupCount int) (*Plan, error) {
	plan := &Plan{ID: DecodePlanID(message.Id), Code: fragment.ChooseCode(int(message.Width)), Presence: Presence{
		usualPeerCount: int(message.UsualPeerCount), recentPeerCount: int(message.RecentPeerCount),
		shortageStartUnix: message.ShortageStartUnix, transitionTimeUnix: message.TransitionTimeUnix,
		revokedCount: int(message.GetRevokedCount()), hasRevokedCount: message.RevokedCount != nil,
	}}
	if plan.Code.Width == 0 || plan.Code.Width != int(message.Width) || len(message.Slots) != groupCount*plan.Code.Width {
		return nil, errkind.Invalid.Errorf("archive plan has %d slots of width %d, expected %d groups of a known width", len(message.Slots), message.Width, groupCount)
	}
	if len(message.Mirrors) != 0 && len(message.Mirrors) != len(message.Slots) {
		return nil, errkind.Invalid.Errorf("archive plan has %d mirrors, expected 0 or %d", len(message.Mirrors), len(message.Slots))
	}
	for _, peer := range message.DrainingPeers {
		if len(peer) != len(overlay.ID{}) {
			return nil, errkind.Invalid.Errorf("archive plan has a draining peer whose node ID has %d bytes", len(peer))
		}
		plan.drainingPeers = append(plan.drainingPeers, overlay.ID(peer))
	}
	slots := make([]Member, len(message.Slots)+len(message.Mirrors))
	for position, number := range slices.Concat(message.Slots, message.Mirrors) {
		if number == 0 {
			continue
		}
		if int(number) > len(message.Members) || len(message.Members[number-1].GetId()) != len(overlay.ID{}) {
			return nil, errkind.Invalid.Errorf("archive plan refers to member %d of %d, which has no node ID", number, len(message.Members))
		}
		member := message.Members[number-1]
		slots[position] = Member{overlay.ID(member.Id), member.Address, member.IsAlwaysOn}
	}
	plan.Groups = slices.Collect(slices.Chunk(slots[:len(message.Slots)], plan.Code.Width))
	plan.Mirrors = slices.Collect(slices.Chunk(slots[len(message.Slots):], plan.Code.Width))
	return plan, nil
}
