package acl

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pumalo/pumalo/internal/errkind"
)

const idCount = 3

func newACL(entries ...entry) ACL {
	created := newHeader()
	for _, next := range entries {
		created = created.appendEntry(next)
	}
	return created
}

func TestParseRefusesWhatTheKernelRefuses(t *testing.T) {
	owner, user, group, mask, others := entry{tag: tagOwner}, entry{tag: tagUser, id: 7}, entry{tag: tagOwningGroup}, entry{tag: tagMask}, entry{tag: tagOthers}
	valid := newACL(owner, user, user, group, mask, others)
	parsed, err := Parse(valid)
	require.NoError(t, err)
	require.Equal(t, valid, parsed)
	for name, value := range map[string]ACL{
		"no mask":             newACL(owner, user, group, others),
		"no owner":            newACL(group, others),
		"two masks":           newACL(owner, group, mask, mask, others),
		"user after group":    newACL(owner, group, user, mask, others),
		"unknown tag":         newACL(owner, group, others, entry{tag: 64}),
		"two tags":            newACL(entry{tag: tagOwner | tagOwningGroup}, others),
		"no tag":              newACL(entry{}, owner, group, others),
		"unknown permission":  newACL(owner, group, entry{tag: tagOthers, permissions: 8}),
		"undefined ID":        newACL(owner, entry{tag: tagUser, id: undefinedID}, group, mask, others),
		"partial entry":       valid[:len(valid)-1],
		"partial header":      valid[:2],
		"other format number": slices.Concat(ACL{1}, valid[1:]),
	} {
		_, err := Parse(value)
		require.ErrorIs(t, err, errkind.Invalid, name)
	}
	_, err = Parse(newACL(slices.Concat([]entry{owner}, slices.Repeat([]entry{user}, 508), []entry{group, mask, others})...))
	require.ErrorIs(t, err, errkind.TooLarge)
}

func drawPermissions(t *rapid.T) Permissions {
	drawID, drawAccess := rapid.Uint32Range(1, idCount), rapid.Uint32Range(0, allPermissions)
	drawn := Permissions{Mode: rapid.Uint32Range(0, permissionBits).Draw(t, "mode"), UID: drawID.Draw(t, "uid"), GID: drawID.Draw(t, "gid")}
	drawEntries := func(tag uint16, minCount, maxCount int) []entry {
		return rapid.SliceOfN(rapid.Custom(func(t *rapid.T) entry {
			return entry{tag, drawAccess.Draw(t, "permissions"), drawID.Draw(t, "id")}
		}), minCount, maxCount).Draw(t, "entries")
	}
	if rapid.IntRange(0, 3).Draw(t, "has ACL") > 0 {
		drawn.ACL = newACL(slices.Concat([]entry{{tag: tagOwner}}, drawEntries(tagUser, 0, 2), drawEntries(tagOwningGroup, 1, 1), drawEntries(tagGroup, 0, 3),
			[]entry{{tag: tagMask}, {tag: tagOthers}})...)
	}
	return drawn
}

// visitUsers passes the single bits of access that each user, in each set of groups, has under any permissions.
func visitUsers(visit func(uid uint32, getAccess func(Permissions) uint32)) {
	for uid := uint32(1); uid <= idCount+1; uid++ {
		for groups := range uint32(1 << idCount) {
			visit(uid, func(p Permissions) (access uint32) {
				for _, bit := range []uint32{1, 2, 4} {
					if p.Grants(uid, func(gid uint32) bool { return groups>>(gid-1)&1 != 0 }, bit) {
						access |= bit
					}
				}
				return access
			})
		}
	}
}

func TestLostAccessIsThatOfSomeUser(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		before, after := drawPermissions(t), drawPermissions(t)
		var expected uint32
		visitUsers(func(uid uint32, getAccess func(Permissions) uint32) {
			if uid != after.UID {
				expected |= getAccess(before) &^ getAccess(after)
			}
		})
		require.Equal(t, expected, FindLostAccess(before, after))
	})
}

func TestPublicAccessAndReducedModeGrantNoMoreThanTheACL(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		drawn := drawPermissions(t)
		reduced := Permissions{Mode: drawn.Mode &^ drawn.FindDeniedMode(), UID: drawn.UID, GID: drawn.GID}
		visitUsers(func(_ uint32, getAccess func(Permissions) uint32) {
			require.Zero(t, (drawn.GetPublicAccess()|getAccess(reduced))&^getAccess(drawn))
		})
	})
}
