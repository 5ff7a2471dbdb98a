package transfer

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/localapi/localapipb"
)

const testOwnerID = 1000

func TestPOSIXACLClearsWhatItDeniesToAnyUser(t *testing.T) {
	type aclEntry struct {
		Tag, Rights uint16
		ID          uint32
	}
	const namedUser, group, namedGroup = 0x02, 0x04, 0x08
	for name, test := range map[string]struct {
		entries            []aclEntry
		mode, expectedMode uint32
	}{
		"mask above the group":     {[]aclEntry{{namedUser, 6, 7}, {group, 0, 0}}, 0o660, 0o600},
		"user without access":      {[]aclEntry{{namedUser, 0, 7}, {group, 4, 0}}, 0o644, 0o600},
		"group without access":     {[]aclEntry{{group, 5, 0}, {namedGroup, 0, 7}}, 0o755, 0o750},
		"user limited by the mask": {[]aclEntry{{namedUser, 6, 7}, {group, 6, 0}}, 0o646, 0o644},
		"entry of the owner":       {[]aclEntry{{namedUser, 0, testOwnerID}, {group, 4, 0}}, 0o644, 0o644},
		"additional rights":        {[]aclEntry{{namedUser, 7, 7}, {group, 5, 0}}, 0o775, 0o755},
	} {
		acl, err := binary.Append([]byte{2, 0, 0, 0}, binary.LittleEndian, test.entries)
		require.NoError(t, err)
		entry := &localapipb.TransferEntry{Mode: test.mode, Uid: testOwnerID}
		entry.SetACL("system.posix_acl_access", acl)
		require.Equal(t, test.expectedMode, entry.Mode, name)
	}
	malformed := Entry{TransferEntry: &localapipb.TransferEntry{Mode: 0o777}}
	require.NoError(t, malformed.readACL("system.posix_acl_access", func(buffer []byte) (int, error) { return max(copy(buffer, "\x02\x00\x00"), 3), nil }))
	require.EqualValues(t, 0o700, malformed.Mode)
}

func TestNFS4ACLClearsWhatItDeniesToAnyUser(t *testing.T) {
	type aclEntry struct {
		entryType, flags, rights uint32
		who                      string
	}
	const allow, deny, inheritOnly, read, write, execute = 0, 1, 0x08, 0x01, 0x02, 0x20
	for name, test := range map[string]struct {
		entries      []aclEntry
		expectedMode uint32
	}{
		"plain mode":         {[]aclEntry{{deny, 0, execute, "OWNER@"}, {allow, 0, read | execute, "GROUP@"}, {allow, 0, read, "EVERYONE@"}}, 0o754},
		"only a named user":  {[]aclEntry{{allow, 0, read | write, "ana@studio"}}, 0o700},
		"denial first":       {[]aclEntry{{deny, 0, write, "ben"}, {allow, 0, read | write, "EVERYONE@"}}, 0o744},
		"denial in between":  {[]aclEntry{{allow, 0, read, "GROUP@"}, {deny, 0, read, "ben"}, {allow, 0, read, "EVERYONE@"}}, 0o740},
		"denial for a child": {[]aclEntry{{deny, inheritOnly, read, "ben"}, {allow, 0, read, "EVERYONE@"}}, 0o744},
	} {
		acl := binary.BigEndian.AppendUint32(nil, uint32(len(test.entries)))
		for _, entry := range test.entries {
			acl, _ = binary.Append(acl, binary.BigEndian, []uint32{entry.entryType, entry.flags, entry.rights, uint32(len(entry.who))})
			acl = append(append(acl, entry.who...), make([]byte, -len(entry.who)&3)...)
		}
		require.Equal(t, test.expectedMode, 0o777&^decodeNFS4Denials(acl), name)
		for length := range acl {
			require.Zero(t, 0o777&^decodeNFS4Denials(acl[:length])&^test.expectedMode, "%s, cut to %d bytes", name, length)
		}
	}
}
