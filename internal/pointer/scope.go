package pointer

import (
	"encoding/binary"
	"slices"
	"sort"

	"github.com/pumalo/pumalo/internal/id"
)

// ScopeKeyPrefix starts the keys of the records whose PinnedIndex retains only the identities of the Scope in their value. For
// the others that index expires as usual. Such a record is never rewritten. It needs format level 4.
const ScopeKeyPrefix = "scope/"

const (
	scopeFormatVersion = 1
	scopeMemberSize    = 8
)

// ScopeMember is the start of an identity. Another identity with the same start is only retained needlessly.
type ScopeMember uint64

// GetScopeMember returns what stands for identity in a Scope.
func GetScopeMember(identity id.Identity) ScopeMember {
	return ScopeMember(binary.BigEndian.Uint64(identity[:]))
}

// Scope is an encoded set of identities: a format version, and its members in ascending order.
type Scope []byte

// EncodeScope takes distinct members in ascending order.
func EncodeScope(members []ScopeMember) Scope {
	scope := append(slices.Grow(Scope(nil), 1+len(members)*scopeMemberSize), scopeFormatVersion)
	for _, member := range members {
		scope = binary.BigEndian.AppendUint64(scope, uint64(member))
	}
	return scope
}

// GetMemberCount returns the size of the set.
func (s Scope) GetMemberCount() int { return len(s) / scopeMemberSize }

// GetMember returns the member at position.
func (s Scope) GetMember(position int) ScopeMember {
	return ScopeMember(binary.BigEndian.Uint64(s[1+position*scopeMemberSize:]))
}

// IsValid reports whether s can be a result of EncodeScope. The other methods require that.
func (s Scope) IsValid() bool {
	isValid := len(s)%scopeMemberSize == 1 && s[0] == scopeFormatVersion
	for position := 1; isValid && position < s.GetMemberCount(); position++ {
		isValid = s.GetMember(position-1) < s.GetMember(position)
	}
	return isValid
}

// Contains reports whether member is in s.
func (s Scope) Contains(member ScopeMember) bool {
	count := s.GetMemberCount()
	if count == 0 || member < s.GetMember(0) || member > s.GetMember(count-1) {
		return false
	}
	return s.GetMember(sort.Search(count, func(position int) bool { return s.GetMember(position) >= member })) == member
}
