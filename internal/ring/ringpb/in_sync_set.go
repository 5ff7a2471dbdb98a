package ringpb

import "github.com/pumalo/pumalo/internal/ring/recovery"

// GetPosition returns the position of the set's log entry.
func (x *InSyncSet) GetPosition() recovery.Position {
	return recovery.Position{Term: x.GetLogTerm(), Index: x.GetLogIndex()}
}

// FindMember returns the listed member with the given Raft ID, or nil.
func (x *InSyncSet) FindMember(memberID uint64) *Participant {
	for _, member := range x.GetMembers() {
		if member.MemberId == memberID {
			return member
		}
	}
	return nil
}
