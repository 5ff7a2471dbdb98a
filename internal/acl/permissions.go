package acl

import (
	"bytes"

	"github.com/pumalo/pumalo/internal/version"
)

// Permissions decide who has access to a file or directory.
type Permissions struct {
	Mode, UID, GID uint32
	// ACL is the stored access ACL.
	ACL ACL
}

// GetPermissions returns those of root.
func GetPermissions(root *version.Root) Permissions {
	return Permissions{root.Mode, root.UID, root.GID, GetStored(root, AccessName)}
}

// ApplyTo gives root the permissions.
func (p Permissions) ApplyTo(root *version.Root) {
	root.Mode, root.UID, root.GID = p.Mode, p.UID, p.GID
	Store(root, AccessName, p.ACL)
}

// Equal reports whether p and other are the same.
func (p Permissions) Equal(other Permissions) bool {
	return p.Mode == other.Mode && p.UID == other.UID && p.GID == other.GID && bytes.Equal(p.ACL, other.ACL)
}

// isACLInEffect is false under an empty mask, where Linux uses only the mode.
func (p Permissions) isACLInEffect() bool { return len(p.ACL) > 0 && p.Mode&groupBits != 0 }

// Grants reports whether an unprivileged user has every bit of access, which has the values of access(2).
func (p Permissions) Grants(uid uint32, isInGroup func(gid uint32) bool, access uint32) bool {
	includes := func(granted uint32) bool { return access&^granted&allPermissions == 0 }
	switch {
	case uid == p.UID:
		return includes(p.Mode >> 6)
	case !p.isACLInEffect() && isInGroup(p.GID):
		return includes(p.Mode >> 3)
	case !p.isACLInEffect():
		return includes(p.Mode)
	}
	hasMatchingGroup := false
	for next := range p.ACL.listEntries() {
		granted := next.permissions & (p.Mode >> 3)
		switch {
		case next.tag == tagUser && next.id == uid:
			return includes(granted)
		case next.tag == tagOwningGroup && isInGroup(p.GID), next.tag == tagGroup && isInGroup(next.id):
			if hasMatchingGroup = true; includes(granted) {
				return true
			}
		}
	}
	return !hasMatchingGroup && includes(p.Mode)
}

// GetPublicAccess returns the access that every user has.
func (p Permissions) GetPublicAccess() uint32 {
	access := p.Mode >> 6 & (p.Mode >> 3) & p.Mode & allPermissions
	for next := range p.ACL.listEntries() {
		if _, isInMode := p.ACL.getModeShift(next.tag); !isInMode {
			access &= next.permissions
		}
	}
	return access
}

// rules are the effective permissions by user, by group, and for others.
type rules struct {
	users, groups map[uint32]uint32
	others        uint32
}

func (p Permissions) getRules() rules {
	mask := p.Mode >> 3 & allPermissions
	result := rules{map[uint32]uint32{p.UID: p.Mode >> 6}, map[uint32]uint32{}, p.Mode}
	if !p.isACLInEffect() {
		result.groups[p.GID] = mask
		return result
	}
	for next := range p.ACL.listEntries() {
		switch _, isDecided := result.users[next.id]; {
		case next.tag == tagUser && !isDecided:
			result.users[next.id] = next.permissions & mask
		case next.tag == tagOwningGroup:
			result.groups[p.GID] |= next.permissions & mask
		case next.tag == tagGroup:
			result.groups[next.id] |= next.permissions & mask
		}
	}
	return result
}

// getGroupRange returns the access that all, and that some, of the users without an entry of their own have.
func (r rules) getGroupRange() (grantedToAll, grantedToSome uint32) {
	grantedToAll, grantedToSome = r.others, r.others
	for _, granted := range r.groups {
		grantedToAll, grantedToSome = grantedToAll&granted, grantedToSome|granted
	}
	return grantedToAll, grantedToSome
}

// FindLostAccess returns each bit of access that some user, in some set of groups, has under before and lacks under after. That
// leaves out root and the owner under after, who can change the permissions.
func FindLostAccess(before, after Permissions) (lostAccess uint32) {
	if before.Equal(after) {
		return 0
	}
	earlier, later := before.getRules(), after.getRules()
	_, earlierMaximum := earlier.getGroupRange()
	laterMinimum, _ := later.getGroupRange()
	for uid, granted := range earlier.users {
		if remaining, isNamed := later.users[uid]; uid != 0 && uid != after.UID && isNamed {
			lostAccess |= granted &^ remaining
		} else if uid != 0 && !isNamed {
			lostAccess |= granted &^ laterMinimum
		}
	}
	for uid, remaining := range later.users {
		if _, wasNamed := earlier.users[uid]; uid != 0 && uid != after.UID && !wasNamed {
			lostAccess |= earlierMaximum &^ remaining
		}
	}
	for gid, granted := range earlier.groups { // A member may also be in any group that after denies.
		lostAccess |= granted &^ later.groups[gid] &^ laterMinimum
	}
	for gid, remaining := range later.groups {
		if _, wasNamed := earlier.groups[gid]; !wasNamed {
			lostAccess |= earlier.others &^ remaining
		}
	}
	return (lostAccess | earlier.others&^later.others) & allPermissions
}

// FindDeniedMode returns the bits of the mode that would give some user more without the ACL. The group's bits are the mask, and
// a user whom an entry names would fall back on the group or on others.
func (p Permissions) FindDeniedMode() (deniedMode uint32) {
	for next := range p.ACL.listEntries() {
		deniedBits := othersBits &^ (next.permissions & (p.Mode >> 3))
		switch {
		case next.tag == tagUser && next.id != p.UID:
			deniedMode |= deniedBits<<3 | deniedBits
		case next.tag == tagOwningGroup:
			deniedMode |= deniedBits << 3
		case next.tag == tagGroup: // A member of the file's group keeps that group's rights.
			deniedMode |= deniedBits
		}
	}
	return deniedMode & p.Mode
}
