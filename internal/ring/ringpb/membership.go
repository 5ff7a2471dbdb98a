package ringpb

// FindByName returns the member with the given name, or nil.
func (x *Membership) FindByName(name string) *Member {
	for _, member := range x.GetMembers() {
		if member.Name == name {
			return member
		}
	}
	return nil
}

// FindByID returns the member with the given Raft ID, or nil.
func (x *Membership) FindByID(memberID uint64) *Member {
	for _, member := range x.GetMembers() {
		if member.Id == memberID {
			return member
		}
	}
	return nil
}

// ListVoters returns the Raft IDs of the members that are not learners.
func (x *Membership) ListVoters() []uint64 {
	voters := make([]uint64, 0, len(x.GetMembers()))
	for _, member := range x.GetMembers() {
		if !member.IsLearner {
			voters = append(voters, member.Id)
		}
	}
	return voters
}

// GetMajority returns the number of voters that form a majority.
func (x *Membership) GetMajority() int { return len(x.ListVoters())/2 + 1 }

// MembershipVersionGap is the least amount by which a restore or recovery raises the version of the membership.
const MembershipVersionGap = 1 << 20

// Supersedes reports whether x belongs to a ring that a later restore or recovery formed than that of previous.
func (x *Membership) Supersedes(previous *Membership) bool {
	return x.GetClusterId() != previous.GetClusterId() && x.GetVersion() > max(previous.GetVersion(), MembershipVersionGap)
}

// ListAddresses returns the address of each member.
func (x *Membership) ListAddresses() (addresses []string) {
	for _, member := range x.GetMembers() {
		addresses = append(addresses, member.Address)
	}
	return addresses
}
