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
